//! Lets an indexer go on with the parts that it made before it was stopped.

use std::fs::File;
use std::io;

use itertools::{EitherOrBoth, Itertools};

use super::scratch::Table;
use super::{Contents, Document, hides};
use crate::header::encode;

impl Contents {
    /// Writes its tables into these empty files, and returns the rest of it.
    pub fn write(&self, [documents, cases]: &mut [File; 2]) -> io::Result<Vec<u8>> {
        self.documents.write(documents)?;
        self.cases.write(cases)?;
        Ok(encode(&self.collections))
    }

    /// The inverse of [`Self::write`] under the same [`crate::READING`]. It does not check the files for damage.
    pub fn open([documents, cases]: [File; 2], rest: &[u8]) -> io::Result<Self> {
        let collections = postcard::from_bytes(rest).map_err(io::Error::other)?;
        Ok(Self { documents: Table::open(documents)?, cases: Table::open(cases)?, collections })
    }

    /// Passes on each name for which an index of these parts is not up to date, in one pass over both. The `listing` has
    /// each document's collection, name and [row](Document::row), ascending.
    pub fn compare<'a>(
        parts: &[Self],
        listing: impl Iterator<Item = (u16, &'a str, u64)>,
        mut take: impl FnMut(u16, &str),
    ) -> io::Result<()> {
        let mut tables = parts.iter().map(|part| part.documents.clone()).collect_vec();
        let each = tables.iter_mut().enumerate().map(|(part, table)| {
            table.under(Vec::new()).filter_map_ok(move |(number, _, document)| {
                let is_hidden = parts.iter().any(|later| hides(&later.collections, document.collection, part, number));
                (!is_hidden).then_some(document)
            })
        });
        let all = each.kmerge_by(|one, other| one.as_ref().ok().map(place) < other.as_ref().ok().map(place));
        all.process_results(|indexed| {
            for both in indexed.merge_join_by(listing, |one, other| place(one).cmp(&(other.0, other.1))) {
                match both {
                    EitherOrBoth::Both(indexed, (.., row)) if indexed.row == row && !indexed.is_unread => {}
                    EitherOrBoth::Both(indexed, _) | EitherOrBoth::Left(indexed) => {
                        take(indexed.collection, &indexed.case.name);
                    }
                    EitherOrBoth::Right((collection, name, _)) => take(collection, name),
                }
            }
        })
    }
}

fn place(document: &Document) -> (u16, &str) {
    (document.collection, &document.case.name)
}
