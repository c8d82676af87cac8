//! Citations and docket numbers as words of the index, both where a document has them and where they are typed.

use lanternfold_text::{Citation, Cited, Docket};

use super::words::marker;

/// A citation, a docket number or a year. It is never matched loosely, since the next number is another case.
pub struct Reference {
    /// A document holds the reference if it has the words of one of these in a row.
    pub spellings: Vec<Spelling>,
    /// The markers in a document that has a reference of this kind, whether this one or another.
    pub kinds: Vec<String>,
    /// Whether it names one case, as a year or a whole volume does not.
    pub identifies: bool,
}

pub struct Spelling {
    pub words: Vec<String>,
    /// The other half of `5 U.S. (1 Cranch) 137`, which a document must not contradict.
    pub other_half: Option<Vec<String>>,
}

impl Reference {
    pub fn new(spellings: impl IntoIterator<Item = Vec<String>>, kind: &str, identifies: bool) -> Self {
        let spellings = spellings.into_iter().map(|words| Spelling { words, other_half: None }).collect();
        Self { spellings, kinds: vec![kind.into()], identifies }
    }

    pub fn of_citation(cited: &Cited) -> Self {
        let mut reference = Self::new([], "", cited.citations().all(|half| half.page.is_some()));
        reference.kinds = cited.citations().map(marker::reporter).collect();
        for half in cited.citations() {
            let (words, other_half) = (words_of(half), cited.citations().find(|other| *other != half).map(words_of));
            let with = |last: &str| [&words[..], &[last.into()]].concat();
            let spellings = match (&cited.suffix, half.page) {
                // The library may have left the letter out, but another letter is another ruling.
                (Some(suffix), _) => vec![with(suffix), with(marker::END)],
                (None, Some(_)) => vec![words],
                (None, None) => {
                    reference.kinds.push(marker::unprinted(half));
                    vec![vec![words[0].clone(), marker::unprinted(half)], words]
                }
            };
            reference
                .spellings
                .extend(spellings.into_iter().map(|words| Spelling { words, other_half: other_half.clone() }));
        }
        reference
    }

    /// Either side may leave the office out, but another office has another case.
    pub fn of_docket(docket: &Docket) -> Self {
        let [own, without] = [docket.office, None].map(|office| words_of_docket(&Docket { office, ..docket.clone() }));
        let spellings = if docket.office.is_some() { vec![own, without] } else { vec![own[1..].into()] };
        Self::new(spellings, marker::DOCKET, true)
    }
}

/// How the index keeps each half of a citation: `566 #us 156`.
pub fn words_of_citation(cited: &Cited) -> impl Iterator<Item = Vec<String>> {
    cited.citations().map(|half| match half.page {
        Some(_) => words_of(half).into_iter().chain(cited.suffix.clone()).collect(),
        None => vec![half.volume.number.to_string(), marker::unprinted(half)],
    })
}

/// `1 22 #-cv 8841`.
pub fn words_of_docket(Docket { office, year, kind, serial, .. }: &Docket) -> Vec<String> {
    let office = office.map_or(marker::NO_OFFICE.into(), |office| office.to_string());
    vec![office, year.to_string(), [marker::DOCKET, kind].concat(), serial.to_string()]
}

fn words_of(citation: &Citation) -> Vec<String> {
    let volume = [citation.volume.number.to_string(), marker::reporter(citation)];
    volume.into_iter().chain(citation.page_word()).collect()
}
