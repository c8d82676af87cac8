//! Citations and phrases in a document's text, as the index of the library's text finds them. Places are counted as
//! JavaScript counts them, in UTF-16.

use std::ops::Range;

use lanternfold_text::{Citation, Cited, Forum, find_citations, find_phrase, find_typed_citations};
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Link {
    start: usize,
    end: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    reported: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reporter: Option<String>,
    forum: Forum,
    is_in_table: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    parties: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    year: Option<String>,
}

/// Those of a listed case's details that tell its court.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Listed {
    court: String,
    citations: Vec<String>,
}

impl Listed {
    pub fn is_surely_of(&self, forum: &Forum) -> bool {
        let cited = Vec::from_iter(self.citations.iter().flat_map(|citation| find_typed_citations(citation)));
        Forum::of(cited.iter().flat_map(Cited::citations), &self.court).is_same(forum) == Some(true)
    }
}

/// The citations that could lead to another case, in order and without overlaps.
pub fn links(text: &str) -> impl Iterator<Item = Link> {
    let has_page = |cited: &Cited| cited.citation.as_ref().is_some_and(|citation| citation.page.is_some());
    let leads_on = move |cited: &Cited| {
        !cited.is_own
            && cited.citation.as_ref().is_none_or(Citation::is_known)
            && (has_page(cited) || cited.parties.is_some())
    };
    let mut places = Places::of(text);
    find_citations(text).into_iter().filter(leads_on).map(move |cited| {
        // Parallel citations share a name, which is a part of the first one's link.
        let named = cited.parties.as_ref().map(|parties| parties.range.start).filter(|&start| start >= places.bytes);
        let [start, end] = places.of_range(named.unwrap_or(cited.range.start)..cited.range.end);
        Link {
            start,
            end,
            reported: has_page(&cited).then(|| cited.written.clone()),
            forum: cited.forum,
            is_in_table: cited.is_in_table,
            reporter: cited.citation.map(|citation| citation.volume.reporter),
            parties: cited.parties.map(|parties| parties.text),
            year: cited.year.map(|year| year.to_string()),
        }
    })
}

/// Each place that has `query`, in one piece or several. A citation is found in any spelling.
pub fn matches(text: &str, query: &str) -> impl Iterator<Item = Vec<[usize; 2]>> {
    let is_all_of_it = |cited: &Cited| cited.range.len() == query.trim().len();
    let found = match find_typed_citations(query).into_iter().find(is_all_of_it).and_then(|cited| cited.citation?.key())
    {
        Some(key) => {
            let is_same = |cited: &Cited| cited.citations().any(|citation| citation.key().as_ref() == Some(&key));
            find_citations(text).into_iter().filter(is_same).map(|cited| vec![cited.range]).collect()
        }
        None => find_phrase(text, query),
    };
    let mut places = Places::of(text);
    found.into_iter().map(move |pieces| pieces.into_iter().map(|piece| places.of_range(piece)).collect())
}

/// Turns places in bytes into places in UTF-16, quickly if each is near the last.
struct Places<'text> {
    text: &'text str,
    bytes: usize,
    units: usize,
}

impl<'text> Places<'text> {
    fn of(text: &'text str) -> Self {
        Self { text, bytes: 0, units: 0 }
    }

    fn of_range(&mut self, range: Range<usize>) -> [usize; 2] {
        [range.start, range.end].map(|bytes| {
            let between = self.text[self.bytes.min(bytes)..self.bytes.max(bytes)].encode_utf16().count();
            self.units = if bytes < self.bytes { self.units - between } else { self.units + between };
            self.bytes = bytes;
            self.units
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slice(text: &str, [start, end]: [usize; 2]) -> String {
        String::from_utf16(&text.encode_utf16().collect::<Vec<_>>()[start..end]).unwrap()
    }

    fn linked(text: &str) -> Vec<String> {
        let shown = |link: Link| {
            let known = [link.parties, link.reported, link.year].map(Option::unwrap_or_default);
            format!("{} = {}", slice(text, [link.start, link.end]), known.join("|"))
        };
        links(text).map(shown).collect()
    }

    #[test]
    fn a_link_has_its_cases_name_and_year() {
        assert_eq!(
            linked("“𝔄 § 2” held in Lafler v. Cooper, 566 U. S. 156, 162–163 (2012), that"),
            ["Lafler v. Cooper, 566 U. S. 156 = Lafler v. Cooper|566 U.S. 156|2012"]
        );
        assert_eq!(
            linked("of the States. See Bell Atlantic Corp. v. Twombly, 550 U. S. ___, ___ (2007)"),
            ["Bell Atlantic Corp. v. Twombly, 550 U. S. ___ = Bell Atlantic Corp. v. Twombly||2007"]
        );
        assert_eq!(
            linked("Cf. Mc\u{ad}\nDonald v. Chicago, 130\nS. Ct. 3020."),
            ["Mc\u{ad}\nDonald v. Chicago, 130\nS. Ct. 3020 = McDonald v. Chicago|130 S. Ct. 3020|"]
        );
        assert_eq!(
            linked("under In re Winship, 397 U.S. 358, 90 S. Ct. 1068 (1970); 547 F. 3d 572 (CA6 2008)"),
            [
                "In re Winship, 397 U.S. 358 = In re Winship|397 U.S. 358|1970",
                "90 S. Ct. 1068 = In re Winship|90 S. Ct. 1068|1970",
                "547 F. 3d 572 = |547 F.3d 572|2008"
            ]
        );
        assert_eq!(
            linked("Cite as: 560 U. S. ____ (2010); 28 U. S. C. 2254; 110 Stat. 1214; 441 U. S., at 373"),
            [""; 0]
        );
    }

    #[test]
    fn a_link_leads_only_to_a_case_of_its_own_court() {
        let forum = links("State v. Marrow, 310 Kan. 44 (2019)").next().unwrap().forum;
        let courts = ["Supreme Court of Kansas", "Supreme Court of Ohio", "Supreme Court of the United States", ""];
        let is_meant = |court: &str| Listed { court: court.into(), citations: Vec::new() }.is_surely_of(&forum);
        assert_eq!(courts.map(is_meant), [true, false, false, false]);
    }

    #[test]
    fn a_phrase_is_found_by_its_stems_and_a_citation_in_any_spelling() {
        let text = "“A plea of-\nfer” under 566 U. S. 156, and not 566 U. S. 15.";
        let found = |query| Vec::from_iter(matches(text, query).flatten().map(|piece| slice(text, piece)));
        assert_eq!(found("plea offers"), ["plea of-\nfer"]);
        assert_eq!(found("566 US 156"), ["566 U. S. 156"]);
        assert_eq!(found("plea bargain"), [""; 0]);
    }
}
