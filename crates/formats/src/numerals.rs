//! Writes the numbers of paragraphs and notes. The formats have Word's names.

const CARDINALS: &str = "zero one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen \
    sixteen seventeen eighteen nineteen twenty thirty forty fifty sixty seventy eighty ninety";
const ORDINAL_ENDINGS: [(&str, &str); 8] = [
    ("one", "first"),
    ("two", "second"),
    ("three", "third"),
    ("ve", "fth"),
    ("eight", "eighth"),
    ("nine", "ninth"),
    ("y", "ieth"),
    ("", "th"),
];

/// The format that web pages and OpenDocument name by its first number.
pub fn beginning_with(first: &str) -> &'static str {
    match first.split(',').next().unwrap_or_default() {
        "" | "none" => "none",
        "1" | "decimal" => "decimal",
        "01" | "decimal-leading-zero" => "decimalZero",
        "a" | "lower-alpha" | "lower-latin" => "lowerLetter",
        "A" | "upper-alpha" | "upper-latin" => "upperLetter",
        "i" | "lower-roman" => "lowerRoman",
        "I" | "upper-roman" => "upperRoman",
        "1st" => "ordinal",
        "One" => "cardinalText",
        "First" => "ordinalText",
        _ => "unknown",
    }
}

/// As [`spelled`], but after `z` and `aa` comes `ab`, where Word has `bb`.
pub fn spelled_in_columns(number: u32, format: &str) -> Option<String> {
    if format.ends_with("Letter") && number > 26 {
        return Some(spelled_in_columns((number - 1) / 26, format)? + &spelled((number - 1) % 26 + 1, format)?);
    }
    spelled(number, format)
}

/// `None` if the format is not known, or has no such number.
pub fn spelled(number: u32, format: &str) -> Option<String> {
    let small = (1..4000).contains(&number).then_some(number as usize);
    let repeated = |signs: &str| {
        let count = signs.chars().count();
        Some(signs.chars().nth((small? - 1) % count)?.to_string().repeat(small?.div_ceil(count)))
    };
    let capitalised = |words: String| words[..1].to_uppercase() + &words[1..];
    let lower = match format {
        "none" | "bullet" => String::new(),
        "decimal" | "decimalHalfWidth" | "decimalFullWidth" | "" => number.to_string(),
        "decimalZero" => format!("{number:02}"),
        "decimalEnclosedParen" => format!("({number})"),
        "decimalEnclosedFullstop" => format!("{number}."),
        "decimalEnclosedCircle" => ('①'..='⑳').nth(small? - 1).map_or(number.to_string(), String::from),
        "numberInDash" => format!("- {number} -"),
        "lowerLetter" | "upperLetter" => repeated("abcdefghijklmnopqrstuvwxyz")?,
        "chicago" => repeated("*†‡§")?,
        "lowerRoman" | "upperRoman" => roman(small?),
        "cardinalText" => capitalised(cardinal(small?)),
        "ordinalText" => capitalised(ordinal(small?)?),
        "ordinal" => ordinal(small?).map(|words| format!("{number}{}", &words[words.len() - 2..]))?,
        // As in `001, 002, 003, ...`.
        _ if format.starts_with('0') => format!("{number:0width$}", width = format.find(',')?.min(9)),
        _ => return None,
    };
    Some(if format.starts_with("upper") { lower.to_uppercase() } else { lower })
}

fn roman(number: usize) -> String {
    const DIGITS: [&str; 10] = ["", "0", "00", "000", "01", "1", "10", "100", "1000", "02"];
    let letters = |place: usize| {
        let digit = DIGITS[number / 10_usize.pow(place as u32) % 10].bytes();
        digit.map(move |sign| char::from(b"ivxlcdm"[2 * place + usize::from(sign - b'0')]))
    };
    (0..4).rev().flat_map(letters).collect()
}

fn cardinal(number: usize) -> String {
    let word = |at| CARDINALS.split(' ').nth(at).unwrap_or_default().to_owned();
    let (first, joint, rest) = match number {
        ..20 => (word(number), "", 0),
        20..100 => (word(18 + number / 10), "-", number % 10),
        100..1000 => (word(number / 100) + " hundred", " ", number % 100),
        _ => (cardinal(number / 1000) + " thousand", " ", number % 1000),
    };
    if rest == 0 { first } else { first + joint + &cardinal(rest) }
}

fn ordinal(number: usize) -> Option<String> {
    let words = cardinal(number);
    ORDINAL_ENDINGS.iter().find_map(|(end, ending)| Some(words.strip_suffix(end)?.to_owned() + ending))
}
