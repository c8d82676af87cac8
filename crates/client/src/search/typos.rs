//! Decides whether a typed term is a word with a few slips of the hand.

/// How many slips to forgive in a term. In a short one, a slip would match almost anything.
pub fn allowed(term: &str) -> u32 {
    match term.len() {
        ..=3 => 0,
        4..=7 => 1,
        8.. => 2,
    }
}

/// How much of the word the term has to spell.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    Whole,
    Beginning,
}

/// Whether at most `slips` wrong, extra, missing or swapped characters turn `term` into `word`.
///
/// With two slips at most, trying each kind at the first difference is less work than filling a table of distances.
pub fn within(term: &[u8], word: &[u8], slips: u32, extent: Extent) -> bool {
    let same = term.iter().zip(word).take_while(|(typed, meant)| typed == meant).count();
    let (term, word) = (&term[same..], &word[same..]);
    let then = |typed: usize, meant: usize| within(&term[typed..], &word[meant..], slips - 1, extent);
    match (term, word) {
        ([], _) => extent == Extent::Beginning || word.len() <= slips as usize,
        (_, []) => term.len() <= slips as usize,
        _ if slips == 0 => false,
        ([a, b, ..], [c, d, ..]) if (a, b) == (d, c) && then(2, 2) => true,
        _ => then(1, 1) || then(1, 0) || then(0, 1),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn agrees_with_the_edit_distance(term in "[a-c]{0,7}", word in "[a-c]{0,7}", slips in 0..3u32) {
            let near = |word: &str| strsim::osa_distance(&term, word) <= slips as usize;
            assert_eq!(within(term.as_bytes(), word.as_bytes(), slips, Extent::Whole), near(&word));
            let a_beginning_is_near = (0..=word.len()).any(|end| near(&word[..end]));
            assert_eq!(within(term.as_bytes(), word.as_bytes(), slips, Extent::Beginning), a_beginning_is_near);
        }
    }
}
