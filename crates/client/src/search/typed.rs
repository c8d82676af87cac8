//! Understands what was typed: which of it is words of a name, and which a citation, a docket number or a year.

use lanternfold_text::{find_dockets, find_typed_citations};

use super::references::Reference;
use super::words::{self, is_number, marker};

/// Terms and references beyond these are ignored. By then the others have long singled out a case.
pub const MAX_TERMS: usize = 16;
pub const MAX_REFERENCES: usize = 8;
const MAX_CHARACTERS: usize = 1100;

/// Words that one writer puts in a case's name and another leaves out.
const OPTIONAL: &str = "v of the and for in re ex rel parte matter et al ux vir no nos docket case see cf eg city town \
    inc incorporated co company corp corporation llc llp lp ltd na plc petitioner petitioners respondent respondents \
    plaintiff plaintiffs defendant defendants appellant appellants appellee appellees";
/// Short words that stand between two numbers without being part of a docket number.
const NEVER_IN_A_DOCKET: &str = "v no nos at and of to in";

#[derive(Default)]
pub struct Typed {
    pub terms: Vec<Term>,
    pub references: Vec<Reference>,
    /// See [`super::Page::not_understood`].
    pub not_understood: Vec<String>,
}

/// A word of a name.
pub struct Term {
    pub text: String,
    /// It was typed with a period, so it may stand for a longer word.
    pub is_shortened: bool,
    /// A document without it is still found.
    pub is_optional: bool,
}

/// A word, and the spaces and punctuation after it.
struct Token {
    word: String,
    gap: String,
}

impl Typed {
    pub fn new(text: &str) -> Self {
        let mut text: String = text.chars().take(MAX_CHARACTERS).collect();
        let mut typed = Self::default();
        typed.take_references(&mut text);
        match around_year(&text, !typed.references.is_empty()) {
            None => typed.add(&tokens(&text), false),
            Some((before, year, after)) => {
                typed.add(&tokens(before), false);
                // What follows the year is a remark, such as "(per curiam)".
                typed.add(&tokens(after), true);
                typed.references.push(Reference::new([vec![year]], marker::YEAR, false));
            }
        }
        // What only looks like a citation keeps its words, though a case's name can do without them.
        let is_named = typed.terms.iter().any(Term::is_telling);
        typed.add(&tokens(&typed.not_understood.join("; ")), is_named);
        typed.terms.truncate(MAX_TERMS);
        typed.references.truncate(MAX_REFERENCES);
        typed.mark_optional_words();
        typed
    }

    /// Blanks out citations with the pages that they point at, and the docket numbers of district courts.
    fn take_references(&mut self, text: &mut String) {
        let blank = |text: &mut String, range: std::ops::Range<usize>| {
            text.replace_range(range.clone(), &";".repeat(range.len()))
        };
        for docket in find_dockets(text) {
            self.references.push(Reference::of_docket(&docket));
            blank(text, docket.range);
        }
        for cited in find_typed_citations(text) {
            let is_known = cited.citations().all(|half| half.is_known());
            // Without spaces, as in "2019-CA-1234", it is far likelier to be a docket number.
            if is_known || cited.written.contains(' ') {
                self.references.push(Reference::of_citation(&cited));
                blank(text, cited.range.start..cited.pinned_end);
                self.not_understood.extend((!is_known).then_some(cited.written));
            }
        }
    }

    fn add(&mut self, mut rest: &[Token], is_remark: bool) {
        let mut follows_no = false;
        while let [Token { word, gap }, ..] = rest {
            let length = if let Some((length, docket)) = docket(rest, follows_no) {
                self.references.push(docket);
                length
            } else {
                // Initials in a row are one term: "U. S." is "us".
                let initials = rest.iter().take_while(|token| is_initial(&token.word)).count();
                let (text, is_shortened) = (joined(&rest[..initials.max(1)]), initials == 0 && gap.starts_with('.'));
                self.terms.push(Term { text, is_shortened, is_optional: is_remark });
                initials.max(1)
            };
            follows_no = is_among("no nos", word);
            rest = &rest[length..];
        }
    }

    /// Something must be left to look for, so a search for "in re" alone finds those words.
    fn mark_optional_words(&mut self) {
        if self.terms.iter().any(Term::is_telling) || self.references.iter().any(|one| one.kinds != [marker::YEAR]) {
            self.terms.iter_mut().for_each(|term| term.is_optional = !term.is_telling());
        }
    }
}

impl Term {
    fn is_telling(&self) -> bool {
        !self.is_optional && !is_optional(&self.text)
    }
}

/// Splits at the first parenthesis that follows something and ends in a year: `(2012)`, `[1st Dept 2012]`, `(03/21/12)`.
fn around_year(text: &str, has_reference: bool) -> Option<(&str, String, &str)> {
    text.match_indices(['(', '[']).find_map(|(at, _)| {
        let (inside, after) =
            text[at + 1..].split_once([')', ']']).filter(|(inside, _)| !inside.contains(['(', '[']))?;
        let year = match inside.split_whitespace().last()?.split(['/', '-']).collect::<Vec<_>>()[..] {
            [year] => year.into(),
            [month, day, year] if [month, day].iter().all(|part| part.parse::<u8>().is_ok()) => match year.len() {
                2 => format!("{}{year}", if year < "50" { 20 } else { 19 }),
                _ => year.into(),
            },
            _ => return None,
        };
        (is_year(&year) && (has_reference || !tokens(&text[..at]).is_empty())).then_some((&text[..at], year, after))
    })
}

/// Numbers and short words that are joined without spaces, such as `10-209` or `2019-CA-1234`, or a number after "No.".
fn docket(tokens: &[Token], follows_no: bool) -> Option<(usize, Reference)> {
    let goes_on = |[Token { gap, .. }, Token { word, .. }]: &&[Token; 2]| {
        matches!(&**gap, "" | "-" | ":" | "/")
            && (is_number(word) || word.len() <= 4 && !is_among(NEVER_IN_A_DOCKET, word))
    };
    let whole = &tokens[..=tokens.array_windows().take_while(goes_on).count()];
    let first = Some(&*whole[0].word).filter(|first| is_number(first))?;
    let numbered = &whole[..=whole.iter().rposition(|token| is_number(&token.word))?];
    let owned = |words: &[&str]| words.iter().map(|&word| word.to_owned()).collect();
    let spellings: Vec<_> = match numbered {
        [_] if follows_no => {
            // "No. 20418" may be 20-418 without its hyphen.
            let parted = first.split_at_checked(2).filter(|(_, serial)| serial.len() >= 3).map(<[_; 2]>::from);
            let numbers = [Some(vec![first]), parted.map(Vec::from)].into_iter().flatten();
            let places: [(_, &[_]); 3] = [("no", &[]), ("nos", &[]), (marker::DOCKET, &[marker::END])];
            numbers
                .flat_map(|number| places.map(|(before, after)| owned(&[&[before], &number[..], after].concat())))
                .collect()
        }
        [_] => return None,
        _ => vec![words_of(numbered)],
    };
    // A longer number may end in its judge's initials, which are often left out.
    let length = if numbered.len() > 2 { whole.len() } else { numbered.len() };
    Some((length, Reference::new(spellings, marker::DOCKET, true)))
}

fn tokens(text: &str) -> Vec<Token> {
    let mut tokens = Vec::new();
    words::split(text, |word, rest| {
        let gap = rest.chars().take_while(|next| !next.is_ascii_alphanumeric()).collect();
        tokens.push(Token { word: word.into(), gap });
    });
    tokens
}

fn words_of(tokens: &[Token]) -> Vec<String> {
    tokens.iter().map(|token| token.word.clone()).collect()
}

fn joined(tokens: &[Token]) -> String {
    words_of(tokens).concat()
}

pub fn is_optional(word: &str) -> bool {
    is_among(OPTIONAL, word)
}

pub fn is_initial(word: &str) -> bool {
    word.len() == 1 && word != "v" && !is_number(word)
}

fn is_year(word: &str) -> bool {
    word.len() == 4 && word.parse().is_ok_and(|year: u16| (1600..2100).contains(&year))
}

fn is_among(list: &str, word: &str) -> bool {
    list.split(' ').any(|listed| listed == word)
}
