//! Turning the replies to one set of queries into verified bytes.

use std::fmt;
use std::sync::Arc;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Berth, Guide, Head, Limits, Location, Opened, Whereabouts};
use lanternfold_protocol::fresh;
use lanternfold_protocol::keyring::{CollectionId, Keyring, Unopened};
use lanternfold_protocol::messages::{Fold, Folded, Sum};
use lanternfold_protocol::queries::{Masks, Span};
use lanternfold_protocol::ranges::Range;
use lanternfold_protocol::trust::{Mask, MaskNonce};
use lanternfold_scheme::{OfWidth, Scheme};

use super::hint::Located;
use crate::handover::{Answers, Course, Replies};
use crate::{Blocks, Error, Mismatch};

/// What it takes to read the answers to one set of queries.
pub struct Opener {
    pub scheme: Scheme,
    /// The scheme as wide as each slot that was fetched.
    pub narrow: Scheme,
    /// No document of one slot is longer at that snapshot.
    pub longest_plain: usize,
    pub head: Head,
    pub keyring: Arc<Keyring>,
    pub collection: CollectionId,
    /// One for a document, and several for blocks, whose answers lie side by side.
    pub locations: Vec<Location>,
    /// For each of those, which of the retrieval's names it is for. A hand that is idle has a number past theirs.
    pub asked: Vec<usize>,
    /// One for each share.
    pub masks: Vec<Mask>,
    /// For a set that fetches ranges, from which each one's [own opener](Self::of_range) follows.
    pub ranges: Option<(Range, Berth, Masks)>,
}

/// Some shares, each with its sum of one width, unmasked.
type PlainSums = Vec<(usize, Vec<u8>)>;

/// The shares in each step, and their fold without its masks. `None` if the fold is malformed.
pub type PlainFold = Option<(Vec<Vec<usize>>, Vec<u8>)>;

/// What the keystream over one sum follows from.
#[derive(Clone, Copy)]
pub struct MaskedSum<'a> {
    pub mask: &'a Mask,
    pub width: usize,
    pub nonce: &'a MaskNonce,
}

/// The verified outcome of a retrieval.
pub struct Retrieved {
    /// The snapshot that was read.
    pub snapshot: u64,
    /// `None` if the snapshot has no such document.
    pub bytes: Option<Vec<u8>>,
    /// The addresses of servers whose wrong answers were corrected.
    pub liars: Vec<String>,
    /// Where the time went.
    pub course: Course,
}

impl Opener {
    /// What unmasks and unfolds one range. `None` unless the set has it.
    pub fn of_range(&self, number: usize) -> Option<Self> {
        let (first, berth, masks) = self.ranges.as_ref().filter(|(first, ..)| number < first.class.slots())?;
        let mut location = self.locations[0];
        location.slot = berth.slot_of(&self.scheme, number);
        let masks = masks.of(Span::Range(Range { number: number as u16, ..*first }));
        let (locations, asked) = (vec![location], self.asked.clone());
        Some(Self { locations, asked, masks, ranges: None, keyring: self.keyring.clone(), ..*self })
    }

    /// Each slot's outcome, from all the sums, of which the spare ones correct any that are wrong.
    pub fn open_answers(&self, answers: &Answers) -> Vec<Result<Retrieved, Error>> {
        let open = |(corrected, location): (Option<(Vec<u8>, _)>, _)| {
            let (lanes, liars) = corrected.ok_or(Refusal::Malformed)?;
            Ok(Retrieved { liars, ..self.verify(location, &lanes)? })
        };
        self.corrected(answers).into_iter().zip(&self.locations).map(open).collect()
    }

    /// Each slot's lanes, and the addresses of those whose sums were wrong. Until the lanes have verified, liars could be
    /// blaming honest servers for one seat alone.
    pub fn corrected(&self, (sums, addresses): &Answers) -> Vec<Option<(Vec<u8>, Vec<String>)>> {
        let widths = self.scheme.soundest_widths(|width| sums.of_width(width).len());
        let plain = Vec::from_iter(widths.into_iter().map(|w| (w, Sum::unmask_all(&self.masks, w, &sums.of_width(w)))));
        let of_slot = |position| {
            let (lanes, wrong) = self.correct(&plain, position)?;
            let liars = addresses.iter().zip(wrong).filter(|&(_, is_wrong)| is_wrong);
            Some((lanes, liars.map(|(address, _)| address.clone()).collect()))
        };
        (0..self.locations.len()).map(of_slot).collect()
    }

    /// The lanes of the slot in this position, and by share whose sums were wrong.
    fn correct(&self, sums: &[(usize, PlainSums)], position: usize) -> Option<(Vec<u8>, Vec<bool>)> {
        let (start, length) = (position * self.narrow.answer_bytes(), self.narrow.answer_bytes());
        let of_width = sums.iter().map(|(width, sums)| OfWidth {
            width: *width,
            answers: sums.iter().map(|(share, sum)| (*share, &sum[start..][..length])).collect(),
        });
        let slot = self.locations[position].slot;
        let corrected = self.narrow.correct(&of_width.collect::<Vec<_>>(), slot, &mut fresh::generator());
        corrected.map(|corrected| (corrected.lanes, corrected.wrong))
    }

    /// Each slot's outcome, from a relay's fold of the masked answers.
    #[cfg(test)]
    pub fn open_folds(&self, fold: &Fold) -> Vec<Result<Retrieved, Error>> {
        self.open_plain(&self.unmask(fold, |sum, keystream| sum.mask.apply(sum.width, sum.nonce, keystream)))
    }

    /// Takes the masks off, in a time that depends on no name. `fill` writes a sum's keystream over zeros.
    pub fn unmask(&self, fold: &Fold, fill: impl Fn(MaskedSum, &mut [u8])) -> PlainFold {
        let (shares, mut plain, sums) = (fold.shares(), fold.masked.to_vec(), self.sums_in(fold)?);
        self.scheme.add_fold(&mut plain, &shares, |step, at, keystream| fill(sums[step][at], keystream));
        Some((shares, plain))
    }

    /// The sums in each step of a fold, if it has a fold's shape.
    pub fn sums_in<'a>(&'a self, fold: &'a Fold) -> Option<Vec<Vec<MaskedSum<'a>>>> {
        let (scheme, shares) = (&self.scheme, fold.shares());
        (scheme.are_steps(&shares) && fold.masked.len() == scheme.lanes * scheme.answer_bytes()).then(|| {
            let sums = |(Folded(sums), width): (&'a Folded, usize)| {
                sums.iter().map(|(share, nonce)| MaskedSum { mask: &self.masks[*share], width, nonce }).collect()
            };
            fold.steps.iter().zip(scheme.widths_of_steps(&shares)).map(sums).collect()
        })
    }

    /// Each slot's outcome, from what [`Self::unmask`] gave.
    pub fn open_plain(&self, plain: &PlainFold) -> Vec<Result<Retrieved, Error>> {
        let Self { scheme, narrow, .. } = self;
        let open = |(position, location): (usize, &Location)| {
            let (shares, fold) = plain.as_ref().ok_or(Refusal::Malformed)?;
            self.verify(location, &narrow.unfold(shares, &scheme.columns_of(narrow, position, fold), location.slot))
        };
        self.locations.iter().enumerate().map(open).collect()
    }

    /// What each bucket of a look-up says of its name. `plain` is what [`Self::unmask`] gave, if the replies are a fold.
    pub fn open_buckets(&self, replies: &Replies, plain: &PlainFold) -> Vec<Whereabouts> {
        let Self { scheme, narrow, locations, .. } = self;
        let unfold = |(position, bucket): (usize, &Location)| {
            let (shares, fold) = plain.as_ref()?;
            Some(narrow.unfold(shares, &scheme.columns_of(narrow, position, fold), bucket.slot))
        };
        let lanes = match replies {
            Replies::Fold(_) => Vec::from_iter(locations.iter().enumerate().map(unfold)),
            Replies::Answers(answers) => self.corrected(answers).into_iter().map(|it| Some(it?.0)).collect(),
        };
        let lanes = lanes.into_iter().map(|lanes| lanes.unwrap_or_else(|| vec![0; narrow.padded_bytes()]));
        let mut all = Vec::from_iter(lanes.zip(locations).map(|(lanes, bucket)| Guide::open(scheme, bucket, &lanes)));
        // One fails them all, or damage aimed at one would find out whether it was needed.
        let is_any_forged = all.iter().fold(false, |any, one| any | one.is_forged);
        all.iter_mut().for_each(|one| one.is_forged = is_any_forged);
        all
    }

    /// The same by documents, for a look-up of results.
    pub fn open_results(&self, replies: &Replies, plain: &PlainFold) -> Result<Vec<Located>, Error> {
        let all = self.open_buckets(replies, plain);
        let located = all.as_chunks().0.iter().map(|pair| (self.head.id, *pair));
        if all[0].is_forged { Err(Error::Verification(Mismatch::Answers)) } else { Ok(located.collect()) }
    }

    /// As [`Self::unmask`], with our own keystreams. Sums keep their masks until they are corrected.
    pub fn unmasked(&self, replies: &Replies) -> PlainFold {
        let Replies::Fold(fold) = replies else { return None };
        self.unmask(fold, |sum, keystream| sum.mask.apply(sum.width, sum.nonce, keystream))
    }

    /// Opens what a verified seat has for the name. Somebody who lacks the collection's key has asked for a tag that no
    /// document has, and must not take that for the document's absence.
    pub fn unseal(&self, seat: Option<&[u8]>) -> Result<Option<Opened>, Unopened> {
        let (limits, name) =
            (Limits { slot_bytes: self.scheme.slot_bytes }, (self.collection, self.locations[0].name()));
        let opened = seat.map(|seat| Opened::by_key(&self.keyring, limits, name, seat));
        // Any member has the first generation. One that lacks the newest still reads what was written before that.
        self.keyring.sealer_at(self.collection, Default::default())?;
        opened.transpose()
    }

    /// The one way to a [`Retrieved`]. Its bytes are those of one slot, yet to be unpacked.
    fn verify(&self, location: &Location, lanes: &[u8]) -> Result<Retrieved, Error> {
        let bytes = location.open(&self.scheme, lanes).map_err(|_| Error::Verification(Mismatch::Answers))?;
        Ok(Retrieved { snapshot: self.head.number(), bytes, liars: Vec::new(), course: Default::default() })
    }
}

/// Puts the slots that a round's sets have brought in the order of its names.
pub fn blocks_in_order<'a>(openers: impl Iterator<Item = &'a Opener>, slots: Vec<Retrieved>) -> Blocks {
    let mut blocks = vec![Vec::new(); slots.len()];
    for (&nth, slot) in openers.flat_map(|opener| &opener.asked).zip(slots) {
        blocks.get_mut(nth).into_iter().zip(slot.bytes).for_each(|(block, bytes)| *block = bytes);
    }
    blocks
}

/// Even a length would tell the document.
impl fmt::Debug for Retrieved {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Retrieved").field("snapshot", &self.snapshot).finish_non_exhaustive()
    }
}
