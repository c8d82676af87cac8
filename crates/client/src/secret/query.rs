//! The only code that holds the wanted slot: it aims the queries, and turns what comes back into a document.

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{BlockNumber, Found, Head, Limits, Location, Name, NameKey, TextIndex};
use lanternfold_protocol::messages::{Fold, Sum};
use lanternfold_protocol::trust::Mask;
use lanternfold_scheme::{OfWidth, Scheme};

use super::Retrieved;
use crate::Error;
use crate::handover::{Aim, Answers, Class, Order, Orders, Purpose};

/// A name that has been hashed, in a time that depends on its length. Fetching it takes none that depends on it.
#[derive(Clone)]
pub struct Wanted {
    pub(crate) purpose: Purpose,
    /// One for each slot of the class, whether or not the document has such a part.
    parts: Vec<NameKey>,
}

/// What it takes to read the answers to one set of queries.
pub struct Opener {
    pub scheme: Scheme,
    pub limits: Limits,
    head: Head,
    location: Location,
    /// One for each share.
    masks: Vec<Mask>,
}

impl Wanted {
    pub(crate) fn new(name: &Name, class: Class) -> Self {
        let parts = (0..class.slots()).map(|number| name.part(number).key()).collect();
        Self { purpose: Purpose::Document(class), parts }
    }

    /// These blocks, and absent ones to make up the number.
    pub(crate) fn blocks(index: &TextIndex, numbers: &[BlockNumber]) -> Result<Self, Error> {
        if numbers.len() > TextIndex::BLOCKS_IN_A_SEARCH {
            return Err(Error::Input(format!("a search fetches at most {} blocks", TextIndex::BLOCKS_IN_A_SEARCH)));
        }
        let parts = (0..TextIndex::BLOCKS_IN_A_SEARCH).map(|at| index.name_of(numbers.get(at).copied()).key());
        Ok(Self { purpose: Purpose::Search { switched: index.switched }, parts: parts.collect() })
    }

    /// Aims the queries of each order until the network half is done. Returns every set's opener.
    pub(crate) async fn aim_on_order(self, mut orders: Orders) -> Vec<Opener> {
        let mut openers = Vec::new();
        while let Some((order, reply)) = orders.recv().await {
            let Found { location, .. } = self.find(&order);
            let Order { head, scheme, limits, secrets, .. } = order;
            let (bytes, masks) = secrets.aim(head.id, location.slot);
            _ = reply.send(Aim { number: openers.len(), bytes });
            openers.push(Opener { scheme, limits, head, location, masks });
        }
        openers
    }

    /// The slot to fetch, found in the same time for every name. A name or a part that does not exist gets an empty one.
    fn find(&self, Order { part, head, index, scheme, .. }: &Order) -> Found {
        let found = index.find(scheme, &self.parts[*part], head.id).ok().flatten();
        found.expect("an order's index covers its head")
    }
}

impl Opener {
    /// From all the sums of each slice, of which the spare ones correct any that are wrong.
    pub fn open_answers(&self, slices: &[Answers]) -> Result<Retrieved, Error> {
        let correct = |(slice, (sums, _)): (usize, &Answers)| {
            let widths = self.scheme.soundest_widths(|width| sums.of_width(width).len());
            let plain: Vec<_> =
                widths.into_iter().map(|w| (w, Sum::unmask_all(&self.masks, slice, w, &sums.of_width(w)))).collect();
            let of_width = plain.iter().map(|(width, sums)| OfWidth {
                width: *width,
                answers: sums.iter().map(|(share, sum)| (*share, &sum[..])).collect(),
            });
            let corrected = self.scheme.correct(&of_width.collect::<Vec<_>>(), self.location.slot, &mut rand::rng());
            corrected.map(|corrected| (corrected.lanes, corrected.wrong))
        };
        let corrected: Option<(Vec<_>, Vec<_>)> = slices.iter().enumerate().map(correct).collect();
        let (lanes, wrong) = corrected.ok_or(Refusal::Malformed)?;
        // Until the document has verified, liars could be blaming honest servers for one seat alone.
        let retrieved = self.verify(&lanes)?;
        let liars = slices.iter().zip(&wrong).flat_map(|((_, servers), wrong)| {
            servers.iter().filter(|(share, _)| wrong[*share]).map(|(_, address)| address.clone())
        });
        Ok(Retrieved { liars: liars.collect(), ..retrieved })
    }

    /// From a relay's fold of each slice's masked answers.
    pub fn open_folds(&self, folds: &[Fold]) -> Result<Retrieved, Error> {
        let Self { scheme, masks, location, .. } = self;
        let unfold = |(slice, fold): (usize, &Fold)| {
            let (shares, Fold { steps, masked }) = (fold.shares(), fold);
            (scheme.are_steps(&shares) && masked.len() == scheme.lanes * scheme.answer_bytes()).then(|| {
                let (mut fold, widths) = (masked.to_vec(), scheme.widths_of_steps(&shares));
                scheme.add_fold(&mut fold, &shares, |step, at, keystream| {
                    let (share, nonce) = &steps[step].0[at];
                    masks[*share].apply(slice, widths[step], nonce, keystream)
                });
                scheme.unfold(&shares, &fold, location.slot)
            })
        };
        let slices: Option<Vec<_>> = folds.iter().enumerate().take(scheme.slices).map(unfold).collect();
        self.verify(&slices.filter(|slices| slices.len() == scheme.slices).ok_or(Refusal::Malformed)?)
    }

    /// The one way to a [`Retrieved`]. Its bytes are those of one slot, yet to be unpacked.
    fn verify(&self, slices: &[Vec<u8>]) -> Result<Retrieved, Error> {
        let bytes = self.location.open(&self.scheme, slices).map_err(|_| {
            Error::Verification("the answers do not add up to the document; a server or relay is at fault".into())
        })?;
        Ok(Retrieved { snapshot: self.head.number(), bytes, liars: Vec::new(), course: Default::default() })
    }
}

#[cfg(test)]
mod known_answers;
