//! Letting old nights go, and erasing all that only they had.

use anyhow::{Context, Result};
use lanternfold_disk::DRAFT_PREFIX;
use rayon::prelude::*;

use crate::folder::name_of;
use crate::needs::number_of_stripe;
use crate::stripes::{STRIPES, Versions};
use crate::{Backup, Damaged};

impl Backup {
    /// Keeps only so many of the newest nights, and at least one. Returns how many went. If it is stopped, those nights are
    /// whole, and the next call erases the rest.
    pub async fn keep(&mut self, count: u64) -> Result<u64> {
        let (first, last) = self.numbers().into_inner();
        let kept = first.max((last + 1).saturating_sub(count.max(1)))..=last;
        let needs = self.needs(kept.clone()).await;
        if !needs.flaws.is_empty() {
            return Err(Damaged(needs.flaws)).context("no night was let go, since nothing tells what the others need");
        }
        self.list(self.night(last)?.library, kept.clone())?;

        let goes = |file: &String| {
            name_of(file).starts_with(DRAFT_PREFIX) || number_of_stripe(file).is_none() && needs.leave_over(file)
        };
        self.files().filter(goes).try_for_each(|file| self.folder.remove(&file))?;
        let numbers = Vec::from_iter(self.folder.list(STRIPES).iter().filter_map(|folder| number_of_stripe(folder)));
        let retain = |&number: &u32| {
            Versions::of(&self.folder, needs.scheme, number).retain(|digest| needs.has_stripe(number, digest))
        };
        // One that is damaged must not keep the others from being erased.
        let failure = numbers.par_iter().map(retain).reduce(|| Ok(()), Result::and);
        failure.context("some of what the old nights had is not erased yet").map(|()| kept.start() - first)
    }
}
