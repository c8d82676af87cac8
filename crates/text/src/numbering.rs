//! Lists name documents by their serials, which every listing has and which are never given twice. So whatever has come
//! and gone since an index was built, a serial means the document that it meant, or none.

use crate::header::Header;

/// The listed documents that an index may know, in the order of their serials.
pub struct Numbering {
    serials: Vec<u64>,
    /// For each, its position in the listing, and which part of the index speaks for it.
    pub(crate) places: Vec<(u32, u8)>,
}

impl Numbering {
    /// `serials` are those of the listing, in its order. Nothing here depends on what was typed.
    pub fn new(header: &Header, serials: impl Iterator<Item = u64>) -> Self {
        let mut listed: Vec<(u64, u32)> = serials.zip(0..).collect();
        listed.sort_unstable();
        let is_recent = |serial| serial > header.parts[0].last_serial || header.outdated.binary_search(&serial).is_ok();
        let (serials, places) =
            listed.into_iter().map(|(serial, at)| (serial, (at, u8::from(is_recent(serial))))).unzip();
        Self { serials, places }
    }

    pub(crate) fn serial(&self, number: usize) -> u64 {
        self.serials[number]
    }

    /// For ascending serials, each with a score, the numbers of those that are listed and belong to this part.
    pub(crate) fn numbers(
        &self,
        part: usize,
        postings: impl Iterator<Item = (u64, f64)>,
    ) -> impl Iterator<Item = (usize, f64)> {
        let mut at = 0;
        postings.filter_map(move |(serial, score)| {
            // By doubling steps, since the next is near in a long list and far in a short one.
            let rest = &self.serials[at..];
            let reach = (0..)
                .map(|doublings| 1 << doublings)
                .find(|&reach| rest.get(reach).is_none_or(|&far| far >= serial))?;
            at += rest[..reach.min(rest.len())].partition_point(|&near| near < serial);
            (self.serials.get(at) == Some(&serial) && usize::from(self.places[at].1) == part).then_some((at, score))
        })
    }
}
