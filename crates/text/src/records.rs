//! The second round of a search, for a device that holds no listing. A page of records is byte strings in postcard,
//! end to end, in the order of the documents' numbers. What is in each is the caller's business.

use crate::header::{Keys, Unreadable};
use crate::plan::{Address, SearchPlan};
use crate::rank::Found;

impl SearchPlan {
    /// The block that has the record of a document which this search found.
    pub fn block_of_record(&self, found: &Found) -> Result<Address, Unreadable> {
        let shelf = &self.shelves[usize::from(found.shelf)];
        Ok(shelf.address(shelf.place_of_record(found.number).ok_or(Unreadable::Format)?.0))
    }

    /// Takes the record out of that block.
    pub fn record(&self, found: &Found, block: &[u8], keys: &dyn Keys) -> Result<Vec<u8>, Unreadable> {
        let shelf = &self.shelves[usize::from(found.shelf)];
        let (page, at) = shelf.place_of_record(found.number).ok_or(Unreadable::Format)?;
        let page = shelf.open(page, block, keys)?;
        each(&page).nth(at).map(Vec::from).ok_or(Unreadable::Format)
    }
}

/// Those of a page. The zeros at its end give empty ones.
pub(crate) fn each(page: &[u8]) -> impl Iterator<Item = &[u8]> {
    let take = |bytes| postcard::take_from_bytes::<&[u8]>(bytes).ok();
    std::iter::successors(take(page), move |(_, rest)| take(rest)).map(|(record, _)| record)
}
