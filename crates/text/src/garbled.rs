//! Tells text that came out as nonsense: from a font that maps to the wrong letters, or from bytes in another code page.

use crate::disguised::is_disguised;
use crate::words::{self, Word};

/// A page is judged in runs of so many words, so that a legible stamp does not excuse the rest.
const RUN_WORDS: usize = 20;
/// These are 55% to 70% of the letters of languages that are written in this alphabet, and about 30% of nonsense.
const USUAL_LETTERS: &[u8] = b"eainorst";
const LEAST_USUAL_PERCENT: usize = 48;

/// Whether a PDF's page came out as nonsense.
pub fn is_garbled(page: &str) -> bool {
    // What a font gives for a letter that it has no name for.
    let is_nameless = |one: &char| matches!(*one, char::REPLACEMENT_CHARACTER | '\u{e000}'..='\u{f8ff}');
    let nameless = page.chars().filter(is_nameless).count();
    if nameless > RUN_WORDS && nameless > page.chars().filter(|one| one.is_alphabetic()).count() {
        return true;
    }
    let mut words = words::split(page);
    words.retain(|word| page[word.range.clone()].bytes().filter(u8::is_ascii_alphabetic).count() >= 2);
    let runs = words.chunks_exact(RUN_WORDS);
    let nonsense = runs.clone().filter(|run| is_nonsense(run)).count();
    nonsense > 0 && 2 * nonsense >= runs.len() || is_disguised(page)
}

/// A list of names has no common word either, but its letters are the usual ones.
fn is_nonsense(run: &[Word]) -> bool {
    let letters = run.iter().flat_map(|word| word.text.bytes()).filter(u8::is_ascii_lowercase);
    let usual = letters.clone().filter(|letter| USUAL_LETTERS.contains(letter)).count();
    let common = run.iter().filter(|word| words::is_common(&word.text)).count();
    common <= 1 && 100 * usual < LEAST_USUAL_PERCENT * letters.count()
}

/// Whether a word has a sign, a capital or another alphabet where nobody writes one.
pub fn is_misspelt(word: &str) -> bool {
    const WITHIN_WORDS: &str = "’‘´–—…·\u{a0}\u{ad}";
    const AFTER_WORDS: &str = "”“»«®™©°†¹²³";
    word.char_indices().filter(|(_, one)| !one.is_ascii()).any(|(at, one)| {
        let before =
            Vec::from_iter(word[..at].chars().rev().take(words::MOST_CHARACTERS).take_while(|it| it.is_alphabetic()));
        let after =
            Vec::from_iter(word[at..].chars().skip(1).take(words::MOST_CHARACTERS).take_while(|it| it.is_alphabetic()));
        let is_upper = |letter: Option<&char>| letter.is_some_and(|it| it.is_uppercase());
        let is_lower = |letter: Option<&char>| letter.is_some_and(|it| it.is_lowercase());
        let is_in_name = is_upper(before.last()) && is_lower(after.first());
        let is_vowel = |letter: Option<&char>| letter.is_some_and(|it| !it.is_ascii() || "aeiouyAEIOUY".contains(*it));
        let ends_as =
            |endings: &str| !before.is_empty() && endings.split(' ').any(|it| it.chars().eq(after.iter().copied()));
        match one {
            '\u{80}'..='\u{9f}' | '¤' | 'ƒ' | 'ˆ' | char::REPLACEMENT_CHARACTER => true,
            // A Macintosh has its ñ, ó and í where Windows has these three.
            '–' => is_in_name && before.len().min(after.len()) <= 3 || ends_as("o os or ora ores ol ana"),
            '—' => {
                is_in_name && (before.len() == 1 && !"AI".contains(before[0]) || after.len() == 1 && after != ['a'])
                    || ends_as("n")
            }
            '’' => {
                // Unlike `Ass’n` and `Comm’n`, and unlike `O’er` and `P’ship`.
                let is_no_contraction = after == ['n']
                    && before.first().is_some_and(|last| "alrtu".contains(*last))
                    && !before.starts_with(&['l', 'b'])
                    || matches!(before[..], [first] if after.len() > 2 && "RV".contains(first));
                is_in_name
                    && ("ao".contains(after[0]) && after.len() <= 2 || after.ends_with(&['z']) || is_no_contraction)
            }
            // And its ë, ö and ú.
            '‘' => {
                is_upper(before.last())
                    && before.first().is_some_and(|last| "ao".contains(*last))
                    && !is_vowel(after.first())
            }
            'š' => {
                !before.is_empty()
                    && !after.is_empty()
                    && !is_vowel(before.first())
                    && !is_vowel(after.first())
                    && before[0] != 'r'
            }
            'œ' => !before.is_empty() && after.first().is_none_or(|next| "bclmrs".contains(*next)),
            // MS-DOS has its á here.
            '\u{a0}' => is_in_name && (ends_as("n s") || after.ends_with(&['e', 'z'])),
            '\u{370}'..='\u{1dff}' | '\u{3040}'.. => {
                one.is_alphabetic() && [before.first(), after.first()].into_iter().flatten().any(char::is_ascii)
            }
            _ if one.is_uppercase() => {
                is_lower(before.first()) && before != ['c', 'M']
                    || is_upper(after.first()) && is_lower(after.get(1))
                    || is_upper(before.first()) && is_lower(after.first())
            }
            _ if one.is_alphabetic() || before.is_empty() || WITHIN_WORDS.contains(one) => false,
            _ => !(after.is_empty() && AFTER_WORDS.contains(one)),
        }
    })
}

/// Whether it ends in a `’` that can be no apostrophe, as those of `tenants’`, `goin’` and `po’` are. A Macintosh has its í there.
/// In a text whose quotes `may_open_alike`, an English word may well have it.
pub fn must_close_a_quote(word: &str, may_open_alike: bool) -> bool {
    let stem = word.trim_end_matches(['.', ':', '?', '!', ')']).strip_suffix('’');
    stem.is_some_and(|stem| {
        let stem = stem.trim_start_matches(['(', '¿', '¡', 'À', 'Á']);
        // A verb, such as `recibí`. `Tver’` and `mat’` are Russian.
        let is_a_verb =
            stem.len() > 2 && stem.ends_with(['b', 'c', 'd', 'g', 'v']) && stem.chars().all(char::is_lowercase);
        let is_among = |words: &str| words.split(' ').any(|it| stem.eq_ignore_ascii_case(it));
        stem.len() > 2 && stem.ends_with("qu")
            || is_among("all ah")
            || !may_open_alike && (is_a_verb || is_among("as s sal le cre"))
    })
}

/// Whether it looks like an English possessive, but is `país` or one of its few kin from a Macintosh, after a Spanish word.
pub fn is_a_spanish_noun(before: &str, word: &str) -> bool {
    let is_among = |word: &str, all: &str| all.split(' ').any(|it| word.eq_ignore_ascii_case(it));
    word.trim_end_matches(['.', ':', '?', '!', ')'])
        .strip_suffix("’s")
        .is_some_and(|stem| is_among(stem, "pa par an as sol lu"))
        && is_among(before, "en de del el al un su mi este ese otro nuestro desde hasta para por con y sr. sra.")
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENGLISH: &str = "The widow kept the orchard for eleven years after her husband died, and nobody from the bank \
        came to look at it until the county had sold the neighbouring land at auction. We hold that her possession was open.";

    #[test]
    fn text_whose_letters_are_shifted_or_nameless_is_garbled_even_under_a_stamp() {
        let letters = |to: &dyn Fn(char) -> char| -> String {
            ENGLISH.chars().map(|one| if one.is_alphabetic() { to(one) } else { one }).collect()
        };
        for shift in (1..26).chain([-29, -3, -1, 0xf000]) {
            let page = letters(&|one| match shift {
                1..26 => char::from(b'a' + (one.to_ascii_lowercase() as u8 - b'a' + shift as u8) % 26),
                _ => char::from_u32(u32::from(one).wrapping_add_signed(shift)).unwrap(),
            });
            assert!(is_garbled(&format!("Case 1:20-cv-7 Document 3 Filed by the clerk\n{page}")), "{page}");
        }
        assert!(is_garbled(&letters(&|_| char::REPLACEMENT_CHARACTER)));
    }

    #[test]
    fn english_in_the_letters_of_another_alphabet_is_garbled() {
        let page = format!("{ENGLISH} The rest of the claim goes back to the court that heard it.");
        for alphabet in ["αβχδεφγηιϕκλμνοπθρστυϖωξψζ", "абцдефгхийклмнопярстувшжыз", "ქწერტყუიოპასდფგჰჯკლზხცვბნმ"]
        {
            let letter = |one: char| alphabet.chars().nth(usize::from(one.to_ascii_lowercase() as u8).wrapping_sub(97));
            assert!(is_garbled(&String::from_iter(page.chars().map(|one| letter(one).unwrap_or(one)))), "{alphabet}");
        }
        for shift in [0x350, 0x3cf, 0x56f, 0x2500, 0x4e00] {
            for kept in [" ,.", ""] {
                let shifted = |one| char::from_u32(u32::from(one) + if kept.contains(one) { 0 } else { shift });
                let page = String::from_iter(ENGLISH.chars().filter_map(shifted));
                assert!(is_garbled(&format!("Case 1:20-cv-7 Document 3 Filed by the clerk\n{page}")), "{page}");
            }
        }
    }

    #[test]
    fn other_languages_lists_and_tables_are_not_garbled() {
        for page in [
            ENGLISH,
            "La viuda cuidó el huerto durante once años tras la muerte de su marido, y nadie del banco vino nunca",
            "Die Witwe pflegte den Obstgarten elf Jahre lang, nachdem ihr Mann gestorben war, und niemand kam vorbei",
            "Вдова ухаживала за садом одиннадцать лет после смерти мужа, и никто из банка не приходил",
            "Η χήρα κράτησε το περιβόλι για έντεκα χρόνια και οι γείτονες από την πόλη την είδαν με την κόρη της",
            "האלמנה שמרה על הפרדס אחת עשרה שנים אחרי מות בעלה, ואיש מן הבנק לא בא לראות את זה",
            "احتفظت الأرملة بالبستان لمدة أحد عشر عاما بعد وفاة زوجها ولم يأت أحد من البنك إلى هناك",
            "Alvarez, Maria; Brown, Thomas; Nguyen, Linh; Okafor, Grace; Peterson, Daniel; Rossi, Elena;",
            "Rent 1,200.00 Deposit 950.00 Late fee 75.00 Water 31.20 Total 2,256.20",
        ] {
            assert!(!is_garbled(&[page; 5].join("\n")), "{page}");
        }
    }
}
