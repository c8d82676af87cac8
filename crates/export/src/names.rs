//! What an export's names become in a library. Two of them may be one name by today's rules, and both must survive.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use lanternfold_protocol::catalog::Name;

use crate::{Export, LogItem};

/// Ends the name of a long PDF's text.
const TEXT: &str = ".txt";

/// Who has the better right to a name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    /// A text is of no use unless it lies beside its PDF.
    Text,
    Document,
    /// Only the log or an earlier version has it.
    Past,
}

/// The name in the library of each name in the export. No two get the same.
pub struct Names<'a> {
    given: BTreeMap<&'a str, Name>,
    /// Those that had to give way to another.
    pub renamed: Vec<(String, Name)>,
}

impl<'a> Names<'a> {
    pub fn of(export: &'a Export) -> Result<Self> {
        let writes = export.log.iter().flat_map(|item| match item {
            LogItem::Page { writes, .. } => &writes[..],
            LogItem::Loss { .. } => &[],
        });
        let past = writes.map(|write| &*write.name).chain(export.versions.iter().map(|version| &*version.name));
        let documents = export.documents.iter();
        let documents = documents.map(|it| (&*it.name, if it.is_text() { Claim::Text } else { Claim::Document }));
        let documents = BTreeMap::from_iter(documents);
        ensure!(documents.len() == export.documents.len(), "the export's index has a name twice");
        Self::assign(past.map(|name| (name, Claim::Past)).chain(documents).collect(), |text| {
            Name::try_from(text.to_owned()).ok()
        })
    }

    /// `parse` has the library's rules.
    fn assign(claims: BTreeMap<&'a str, Claim>, parse: impl Fn(&str) -> Option<Name>) -> Result<Self> {
        let mut claims = Vec::from_iter(claims.into_iter().map(|(text, claim)| (text, claim, parse(text))));
        // A PDF comes before its text, and of two equals the one that is spelled as the library spells it.
        claims.sort_by_cached_key(|(text, claim, own)| {
            let depth = std::iter::successors(Some(*text), |text| text.strip_suffix(TEXT)).count();
            (depth, *claim, own.as_ref().is_none_or(|own| own.to_stored() != *text))
        });
        let wanted: BTreeSet<_> = claims.iter().filter_map(|(.., own)| own.clone()).collect();
        let (mut names, mut taken) = (Self { given: BTreeMap::new(), renamed: Vec::new() }, BTreeSet::new());
        for (text, _, own) in claims {
            let moved_pdf = text.strip_suffix(TEXT).and_then(|pdf| {
                names.given.get(pdf).filter(|&given| parse(pdf).as_ref() != Some(given)).and_then(Name::of_text)
            });
            let name = match moved_pdf.or(own.clone()).filter(|name| !taken.contains(name)) {
                Some(name) => name,
                None => {
                    let is_free = |name: &Name| !wanted.contains(name) && !taken.contains(name);
                    let mut numbered = (2..1000).filter_map(|number| Name::numbered(text, number, &parse));
                    let free = numbered.find(|name| is_free(name) && name.of_text().is_none_or(|it| is_free(&it)));
                    free.ok_or_else(|| anyhow::anyhow!("the export's {text:?} cannot be a name"))?
                }
            };
            if own.as_ref() != Some(&name) {
                names.renamed.push((text.into(), name.clone()));
            }
            taken.insert(name.clone());
            names.given.insert(text, name);
        }
        Ok(names)
    }

    pub fn get(&self, text: &str) -> &Name {
        &self.given[text]
    }
}

#[cfg(test)]
mod tests {
    use super::Claim::{Document, Past, Text};
    use super::*;

    /// Under a rule that makes more names equal than the library's does.
    fn assigned<const N: usize>(claims: [(&str, Claim); N]) -> [String; N] {
        let names = Names::assign(claims.into(), |text| Name::new(&text.to_lowercase()).ok()).unwrap();
        claims.map(|(text, _)| names.get(text).as_str().into())
    }

    #[test]
    fn of_two_names_that_become_one_the_other_gets_a_number_that_nobody_has() {
        assert_eq!(assigned([("A.pdf", Document), ("a.pdf", Document)]), ["a (2).pdf", "a.pdf"]);
        assert_eq!(assigned([("A", Document), ("a", Document), ("A (2)", Past)]), ["a (3)", "a", "a (2)"]);
    }

    #[test]
    fn a_document_keeps_its_name_against_one_that_was_deleted() {
        assert_eq!(assigned([("A", Document), ("a", Past)]), ["a", "a (2)"]);
    }

    #[test]
    fn a_text_goes_with_its_pdf() {
        let both = [("A.pdf", Document), ("a.pdf", Document), ("A.pdf.txt", Text)];
        assert_eq!(assigned(both), ["a (2).pdf", "a.pdf", "a (2).pdf.txt"]);
        let uploaded = [("A.pdf", Document), ("A.pdf.txt", Text), ("a.pdf.txt", Document)];
        assert_eq!(assigned(uploaded), ["a.pdf", "a.pdf.txt", "a.pdf (2).txt"]);
    }

    #[test]
    fn a_name_that_grows_past_the_limit_is_cut_short() {
        let grows = "İ".repeat(Name::MAX_BYTES / 2);
        let [name] = assigned([(&grows, Document)]);
        assert!(name.starts_with("i\u{307}") && name.ends_with(" (2)"));
    }
}
