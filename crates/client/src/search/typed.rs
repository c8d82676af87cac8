//! Understands what was typed: which of it is words of a name, and which a citation, a docket number or a year.

use super::words::{self, is_number, marker};

/// Terms and references beyond these are ignored. By then the others have long singled out a case.
pub const MAX_TERMS: usize = 16;
pub const MAX_REFERENCES: usize = 8;
const MAX_CHARACTERS: usize = 1100;

/// Words that one writer puts in a case's name and another leaves out.
const OPTIONAL: &str = "v of the and for in re ex rel parte matter et al ux vir no nos docket case see cf eg city town \
    inc incorporated co company corp corporation llc llp lp ltd na plc petitioner petitioners respondent respondents \
    plaintiff plaintiffs defendant defendants appellant appellants appellee appellees";
/// Short words that stand between two numbers without being part of a citation or a docket number.
const NEVER_IN_A_REFERENCE: &str = "v no nos at and of to in";
/// Words in a reporter's name that have over three letters. Others count only when they are typed with a period.
const LONG_REPORTER_WORDS: &str =
    "supp fsupp appx fappx lexis rptr dist misc mass wash mich conn minn ohio iowa utah idaho";
/// Reporters that are recognised without a page, as in `566 U.S. ___`.
const WELL_KNOWN_REPORTERS: &str = "#us #sct #led2d #f2d #f3d #f4th";

#[derive(Default)]
pub struct Typed {
    pub terms: Vec<Term>,
    pub references: Vec<Reference>,
    /// Each citation whose last number opens a parenthesis, as in `5 U.S. (1 Cranch) 137`, and the term after it, by their places.
    pub interrupted: Vec<(usize, usize)>,
}

/// A word of a name.
pub struct Term {
    pub text: String,
    /// It was typed with a period, so it may stand for a longer word.
    pub is_shortened: bool,
    /// A document without it is still found.
    pub is_optional: bool,
    /// The citation's page that it is the letter of, as in `1201(A)` and `110001-U`.
    pub page: Option<String>,
}

/// A citation, a docket number or a year. It is never matched loosely, since the next number is another case.
pub struct Reference {
    /// A document holds the reference if it has the words of one of these in a row.
    pub spellings: Vec<Vec<String>>,
    /// The marker in a document that has a reference of this kind, whether this one or another.
    pub kind: String,
    /// Whether it names one case, as a year or a whole volume does not.
    pub identifies: bool,
}

/// A word, and the spaces and punctuation after it.
struct Token {
    word: String,
    gap: String,
}

impl Typed {
    pub fn new(text: &str) -> Self {
        let text: String = text.chars().take(MAX_CHARACTERS).collect();
        let mut typed = Self::default();
        match around_year(&text) {
            None => typed.add(&tokens(&text), false),
            Some((before, year, after)) => {
                typed.add(&tokens(before), false);
                // What follows the year is a parallel citation or a remark, such as "(per curiam)".
                typed.add(&tokens(after), true);
                let spellings = vec![vec![year]];
                typed.references.push(Reference { spellings, kind: marker::YEAR.into(), identifies: false });
            }
        }
        typed.terms.truncate(MAX_TERMS);
        typed.references.truncate(MAX_REFERENCES);
        typed.mark_optional_words();
        typed
    }

    fn add(&mut self, mut rest: &[Token], is_remark: bool) {
        let (mut follows_citation, mut follows_no, mut lettered_page) = (false, false, None);
        while let [Token { word, gap }, ..] = rest {
            let page = lettered_page.take();
            let length = if let Some((length, citation)) = citation(rest) {
                if citation.identifies && rest[length - 2].gap.contains('(') {
                    self.interrupted.push((self.references.len(), self.terms.len()));
                }
                if let [page, letter, ..] = &rest[length - 1..]
                    && citation.identifies
                    && (page.gap == "-" || page.gap.trim() == "(" && letter.gap.starts_with(')'))
                {
                    lettered_page = Some(page.word.clone());
                }
                self.references.push(citation);
                follows_citation = true;
                length
            } else if follows_citation && (is_number(word) && !is_year(word) || is_among("at n nn", word)) {
                // The page that a citation points at, as in "566 U.S. 156, 162-63", is of no use here.
                1
            } else if let Some((length, docket)) = docket(rest, follows_no) {
                self.references.push(docket);
                length
            } else {
                // Initials in a row are one term: "U. S." is "us".
                let initials = rest.iter().take_while(|token| is_initial(&token.word)).count();
                let (text, is_shortened) = (joined(&rest[..initials.max(1)]), initials == 0 && gap.starts_with('.'));
                let page = page.filter(|_| initials == 1);
                self.terms.push(Term { text, is_shortened, is_optional: is_remark, page });
                follows_citation = false;
                initials.max(1)
            };
            follows_no = is_among("no nos", word);
            rest = &rest[length..];
        }
    }

    /// Something must be left to look for, so a search for "in re" alone finds those words.
    fn mark_optional_words(&mut self) {
        let is_telling = |term: &Term| !term.is_optional && !is_among(OPTIONAL, &term.text);
        if self.terms.iter().any(is_telling) || self.references.iter().any(|one| one.kind != marker::YEAR) {
            self.terms.iter_mut().for_each(|term| term.is_optional = !is_telling(term));
        }
    }
}

/// Splits at the first parenthesis that follows a word and ends in a year: `(2012)`, `(9th Cir. 2012)`, `(03/21/12)`.
fn around_year(text: &str) -> Option<(&str, String, &str)> {
    text.match_indices('(').find_map(|(at, _)| {
        let (inside, after) = text[at + 1..].split_once(')').filter(|(inside, _)| !inside.contains('('))?;
        let year = match inside.split_whitespace().last()?.split(['/', '-']).collect::<Vec<_>>()[..] {
            [year] => year.into(),
            [month, day, year] if [month, day].iter().all(|part| part.parse::<u8>().is_ok()) => match year.len() {
                2 => format!("{}{year}", if year < "50" { 20 } else { 19 }),
                _ => year.into(),
            },
            _ => return None,
        };
        (is_year(&year) && !tokens(&text[..at]).is_empty()).then_some((&text[..at], year, after))
    })
}

/// A volume, a reporter and a page at the start of `tokens`, and how many tokens they take.
fn citation(tokens: &[Token]) -> Option<(usize, Reference)> {
    let (volume, rest) = tokens.split_first().filter(|(volume, _)| is_number(&volume.word))?;
    let is_piece = |Token { word, gap }: &&Token| {
        let is_short = word.len() <= 3 || word.len() <= 6 && gap.starts_with('.');
        (is_short || is_among(LONG_REPORTER_WORDS, word)) && !is_number(word) && !is_among(NEVER_IN_A_REFERENCE, word)
    };
    let (pieces, rest) = rest.split_at(rest.iter().take_while(is_piece).count());
    let (reporter, before_page) = (joined(pieces), &tokens[..=pieces.len()]);
    let kind = marker::reporter(&reporter);
    let page = rest.first().filter(|page| is_number(&page.word) && !before_page[pieces.len()].gap.contains(','));
    // "19-cv-1234" is a docket number, and in "162 n. 3" the first number is a page.
    let is_broken = tokens[..pieces.len()].iter().any(|token| token.gap.contains(['-', ':', ','])) || reporter == "n";
    if pieces.is_empty() || is_broken || page.is_none() && !is_among(WELL_KNOWN_REPORTERS, &kind) {
        return None;
    }
    let spelled = |reporter: Vec<String>| {
        [volume.word.clone()].into_iter().chain(reporter).chain(page.map(|page| page.word.clone())).collect()
    };
    // The first is how the index keeps a citation. The others are for a citation within a name or a title.
    let by_letter = reporter.chars().map(String::from).collect();
    let spellings = [vec![kind.clone()], words_of(pieces), vec![reporter], by_letter].map(spelled).into();
    Some((before_page.len() + usize::from(page.is_some()), Reference { spellings, kind, identifies: page.is_some() }))
}

/// Numbers and short words that are joined without spaces, such as `10-209` or `1:19-cv-01234`, or a number after "No.".
fn docket(tokens: &[Token], follows_no: bool) -> Option<(usize, Reference)> {
    let goes_on = |[Token { gap, .. }, Token { word, .. }]: &&[Token; 2]| {
        matches!(&**gap, "" | "-" | ":" | "/")
            && (is_number(word) || word.len() <= 4 && !is_among(NEVER_IN_A_REFERENCE, word))
    };
    let whole = &tokens[..=tokens.array_windows().take_while(goes_on).count()];
    let first = Some(&*whole[0].word).filter(|first| is_number(first))?;
    let numbered = &whole[..=whole.iter().rposition(|token| is_number(&token.word))?];
    let owned = |words: &[&str]| words.iter().map(|&word| word.to_owned()).collect();
    let spellings = match numbered {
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
        // Some states cite their cases as "2012-Ohio-1234".
        [_, state, last] if !is_number(&state.word) => {
            vec![words_of(numbered), owned(&[first, &marker::reporter(&state.word), &last.word])]
        }
        _ => vec![words_of(numbered)],
    };
    // A district court's number may end in its judge's initials, which are often left out.
    let length = if numbered.len() > 2 { whole.len() } else { numbered.len() };
    Some((length, Reference { spellings, kind: marker::DOCKET.into(), identifies: true }))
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

fn is_initial(word: &str) -> bool {
    word.len() == 1 && word != "v" && !is_number(word)
}

fn is_year(word: &str) -> bool {
    word.len() == 4 && word.parse().is_ok_and(|year: u16| (1600..2100).contains(&year))
}

fn is_among(list: &str, word: &str) -> bool {
    list.split(' ').any(|listed| listed == word)
}
