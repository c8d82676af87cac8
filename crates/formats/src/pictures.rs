//! Tells the pictures that may have words in them from seals, logos, signatures and rules.

/// Whether one that is shown so many points wide and high is more than an ornament: five square inches, and no strip.
pub fn is_large(width: f64, height: f64) -> bool {
    width * height >= 5.0 * 72.0 * 72.0 && width.min(height) >= 54.0
}

/// A length as style sheets and OpenDocument write it, in points. A bare number counts pixels.
pub fn points(length: &str) -> Option<f64> {
    let length = length.trim();
    let (number, unit) = length.split_at(length.find(char::is_alphabetic).unwrap_or(length.len()));
    let unit = match unit {
        "" | "px" => 0.75,
        "pt" => 1.0,
        "pc" | "em" | "rem" => 12.0,
        "in" => 72.0,
        "cm" => 72.0 / 2.54,
        "mm" => 72.0 / 25.4,
        _ => return None,
    };
    Some(number.parse::<f64>().ok()? * unit)
}

/// The width and height of a picture's file, in points on a screen.
pub fn size_of(file: &[u8]) -> Option<[f64; 2]> {
    imagesize::blob_size(file).ok().map(|size| [size.width, size.height].map(|pixels| pixels as f64 * 0.75))
}
