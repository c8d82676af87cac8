//! Texts that are as long as published opinions, and compress about as well: threefold.

use std::f64::consts::TAU;
use std::sync::LazyLock;

const MEDIAN_BYTES: f64 = 8000.0;
/// Of the logarithm of the length.
const SIGMA: f64 = 1.17;
/// Of 256 words, so many are numbers.
const NUMBERS: u8 = 64;

static WORDS: LazyLock<Vec<&str>> = LazyLock::new(|| {
    "the that and which under because without whether against between court appeal motion judgment district circuit \
     petitioner respondent plaintiff defendant statute evidence hearing counsel record opinion finding argument question \
     federal contract property damages sentence verdict witness testimony authority standard review reasonable affirmed \
     reversed remanded granted denied requires provides concluded therefore however although pursuant jurisdiction \
     constitution amendment proceeding complaint discretion government agreement liability provision trial"
        .split(' ')
        .collect()
});

/// A lognormal length, from two uniform draws.
pub fn length(draws: [u32; 2]) -> usize {
    lognormal(MEDIAN_BYTES, SIGMA, draws)
}

/// Likewise for the PDFs beside them.
pub fn length_of_pdf(draws: [u32; 2]) -> usize {
    lognormal(200e3, 1.5, draws).min(200_000_000)
}

fn lognormal(median: f64, sigma: f64, draws: [u32; 2]) -> usize {
    let [radius, angle] = draws.map(|draw| (f64::from(draw) + 0.5) / 2f64.powi(32));
    (median * (sigma * (-2.0 * radius.ln()).sqrt() * (TAU * angle).cos()).exp()) as usize
}

/// A text as long as `noise`, of words and of numbers.
pub fn text(noise: &[u8]) -> Vec<u8> {
    let (mut text, mut draws) = (Vec::new(), noise.iter().copied().cycle());
    while let Some(draw) = draws.next().filter(|_| text.len() < noise.len()) {
        match draw {
            ..NUMBERS => text.extend(draws.by_ref().take(6).map(|draw| b'0' + draw % 10)),
            _ => text.extend(WORDS[usize::from(draw) % WORDS.len()].bytes()),
        }
        text.push(b' ');
    }
    text.truncate(noise.len());
    text
}

#[cfg(test)]
mod tests {
    use lanternfold_scheme::Scheme;

    use crate::generated::Generated;

    #[test]
    fn texts_have_a_median_of_8_kb_and_compress_threefold() {
        let (generated, scheme) = ("2000:texts:1".parse::<Generated>().unwrap(), Scheme::default());
        let mut lengths = Vec::from_iter((0..2000).map(|index| generated.document(&scheme, index).len()));
        lengths.sort();
        assert!((7400..8600).contains(&lengths[1000]));
        let stored: usize = (0..2000).map(|index| generated.packed(&scheme, index).stored().len()).sum();
        let ratio = lengths.iter().sum::<usize>() as f64 / stored as f64;
        assert!((2.7..3.4).contains(&ratio), "{ratio}");
    }
}
