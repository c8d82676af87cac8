//! The only code that holds the wanted slot: it makes the sealed queries, and turns what comes back into a document.

use bytes::Bytes;
use lanternfold_catalog::{Found, Head, Name, NameKey, Place};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{Ask, Fold, Sum};
use lanternfold_scheme::{OfWidth, Scheme};
use lanternfold_trust::Mask;

use super::Retrieved;
use crate::Error;
use crate::handover::{Answers, Order, Orders, Sealed, SealingKeys};

/// A name that has been hashed, in a time that depends on its length. Fetching it takes none that depends on it.
#[derive(Clone, Copy)]
pub struct Wanted(NameKey);

/// What to fetch. Sealing consumes it, so an attempt's queries cannot be sent in another.
struct Target {
    head: Head,
    stripes: usize,
    place: Place,
}

/// What it takes to read the answers to one set of queries.
pub struct Opener {
    pub scheme: Scheme,
    target: Target,
    /// One for each share.
    masks: Vec<Mask>,
}

impl Wanted {
    pub(crate) fn new(name: &Name) -> Self {
        Self(name.key())
    }

    /// Makes fresh queries for each order until the network half is done. Returns every attempt's openers.
    pub(crate) async fn seal_on_order(self, mut orders: Orders) -> Vec<Vec<Opener>> {
        let mut attempts = Vec::new();
        while let Some((order, reply)) = orders.recv().await {
            let targets = self.targets(&order);
            let (sets, openers) = targets.into_iter().map(|target| target.seal(&order.keys)).unzip();
            _ = reply.send(Sealed { attempt: attempts.len(), sets });
            attempts.push(openers);
        }
        attempts
    }

    /// The slots to fetch, found in the same time for every name. One that does not exist gets an empty slot.
    fn targets(&self, Order { head, index, keys }: &Order) -> Vec<Target> {
        let found = index.find(&keys.scheme(), &self.0, head.id).ok().flatten();
        let Found { place, stripes } = found.expect("an order's index covers its head");
        vec![Target { head: *head, stripes: Ask::stripes(stripes), place }]
    }
}

impl Target {
    /// One sealed query for each share, from fresh randomness.
    fn seal(self, keys: &SealingKeys) -> (Vec<Bytes>, Opener) {
        let scheme = keys.scheme();
        let queries = scheme.query(self.place.slot, self.stripes, &mut rand::rng());
        let (sealed, masks) = keys.seal(self.head.id, queries);
        (sealed, Opener { scheme, target: self, masks })
    }
}

impl Opener {
    /// From all the sums of each slice, of which the spare ones correct any that are wrong.
    pub fn open_answers(&self, slices: &[Answers]) -> Result<Retrieved, Error> {
        let correct = |(slice, (sums, _)): (usize, &Answers)| {
            let plain: Vec<_> =
                sums.widths().map(|w| (w, Sum::unmask_all(&self.masks, slice, &sums.of_width(w)))).collect();
            let of_width = plain.iter().map(|(width, sums)| OfWidth {
                width: *width,
                answers: sums.iter().map(|(share, sum)| (*share, &sum[..])).collect(),
            });
            let corrected =
                self.scheme.correct(&of_width.collect::<Vec<_>>(), self.target.place.slot, &mut rand::rng());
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
        let Self { scheme, masks, target } = self;
        let unfold = |(slice, fold): (usize, &Fold)| {
            let (shares, Fold { steps, masked }) = (fold.shares(), fold);
            (scheme.are_steps(&shares) && masked.len() == scheme.lanes * scheme.answer_bytes()).then(|| {
                let mut fold = masked.to_vec();
                scheme.add_fold(&mut fold, &shares, |step, at, keystream| {
                    let (share, nonce) = &steps[step].0[at];
                    masks[*share].apply(slice, nonce, keystream)
                });
                scheme.unfold(&shares, &fold, target.place.slot)
            })
        };
        let slices: Option<Vec<_>> = folds.iter().enumerate().take(scheme.slices).map(unfold).collect();
        self.verify(&slices.filter(|slices| slices.len() == scheme.slices).ok_or(Refusal::Malformed)?)
    }

    /// The one way to a [`Retrieved`].
    fn verify(&self, slices: &[Vec<u8>]) -> Result<Retrieved, Error> {
        let bytes = self.target.place.open(&self.scheme, slices).map_err(|_| {
            Error::Verification("the answers do not add up to the document; a server or relay is at fault".into())
        })?;
        let snapshot = self.target.head.number();
        let bytes = bytes.map(|slot| lanternfold_catalog::unpack(self.scheme.slot_bytes, &[slot])).transpose();
        let bytes = bytes.map_err(|error| Error::of_unpacking(error, snapshot))?;
        Ok(Retrieved { snapshot, bytes, liars: Vec::new() })
    }
}
