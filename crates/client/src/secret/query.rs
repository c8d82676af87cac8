//! The only code that holds the wanted slot: it aims the queries, and turns what comes back into a document.

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{BlockNumber, Head, Limits, Location, Name, NameKey, TextIndex};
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
    /// The scheme as wide as each slot that was fetched.
    narrow: Scheme,
    pub limits: Limits,
    head: Head,
    /// One for a document, and several for blocks, whose answers lie side by side.
    locations: Vec<Location>,
    /// One for each share.
    masks: Vec<Mask>,
}

/// Some shares, each with its sum of one width, unmasked.
type PlainSums = Vec<(usize, Vec<u8>)>;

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
            let locations = self.find(&order);
            let Order { head, scheme, narrow, limits, secrets, .. } = order;
            let (bytes, masks) = secrets.aim(head.id, &Vec::from_iter(locations.iter().map(|location| location.slot)));
            _ = reply.send(Aim { number: openers.len(), bytes });
            openers.push(Opener { scheme, narrow, limits, head, locations, masks });
        }
        openers
    }

    /// The slots to fetch, found in the same time for every name. A name or a part that does not exist gets an empty one.
    fn find(&self, Order { part, head, index, scheme, .. }: &Order) -> Vec<Location> {
        let find = |name| index.find(scheme, name, head.id).ok().flatten().expect("an order's index covers its head");
        let slots = self.purpose.span().slots();
        self.parts[part * slots..][..slots].iter().map(|name| find(name).location).collect()
    }
}

impl Opener {
    /// Each slot's outcome, from all the sums of each slice, of which the spare ones correct any that are wrong.
    pub fn open_answers(&self, slices: &[Answers]) -> Vec<Result<Retrieved, Error>> {
        let unmask = |(slice, (sums, _)): (usize, &Answers)| -> Vec<_> {
            let widths = self.scheme.soundest_widths(|width| sums.of_width(width).len());
            widths.into_iter().map(|w| (w, Sum::unmask_all(&self.masks, slice, w, &sums.of_width(w)))).collect()
        };
        let plain: Vec<_> = slices.iter().enumerate().map(unmask).collect();
        let open = |(position, location): (usize, &Location)| {
            let corrected = plain.iter().map(|sums| self.correct(sums, position));
            let (lanes, wrong): (Vec<_>, Vec<_>) = corrected.collect::<Option<_>>().ok_or(Refusal::Malformed)?;
            // Until the document has verified, liars could be blaming honest servers for one seat alone.
            let retrieved = self.verify(location, &lanes)?;
            let liars = slices.iter().zip(&wrong).flat_map(|((_, servers), wrong)| {
                servers.iter().filter(|(share, _)| wrong[*share]).map(|(_, address)| address.clone())
            });
            Ok(Retrieved { liars: liars.collect(), ..retrieved })
        };
        self.locations.iter().enumerate().map(open).collect()
    }

    /// One slice's lanes of the slot in this position, and by share whose sums were wrong.
    fn correct(&self, sums: &[(usize, PlainSums)], position: usize) -> Option<(Vec<u8>, Vec<bool>)> {
        let (start, length) = (position * self.narrow.answer_bytes(), self.narrow.answer_bytes());
        let of_width = sums.iter().map(|(width, sums)| OfWidth {
            width: *width,
            answers: sums.iter().map(|(share, sum)| (*share, &sum[start..][..length])).collect(),
        });
        let slot = self.locations[position].slot;
        let corrected = self.narrow.correct(&of_width.collect::<Vec<_>>(), slot, &mut rand::rng());
        corrected.map(|corrected| (corrected.lanes, corrected.wrong))
    }

    /// Each slot's outcome, from a relay's fold of each slice's masked answers.
    pub fn open_folds(&self, folds: &[Fold]) -> Vec<Result<Retrieved, Error>> {
        let Self { scheme, narrow, masks, .. } = self;
        let unmask = |(slice, fold): (usize, &Fold)| {
            let (shares, Fold { steps, masked }) = (fold.shares(), fold);
            (scheme.are_steps(&shares) && masked.len() == scheme.lanes * scheme.answer_bytes()).then(|| {
                let (mut fold, widths) = (masked.to_vec(), scheme.widths_of_steps(&shares));
                scheme.add_fold(&mut fold, &shares, |step, at, keystream| {
                    let (share, nonce) = &steps[step].0[at];
                    masks[*share].apply(slice, widths[step], nonce, keystream)
                });
                (shares, fold)
            })
        };
        let plain: Option<Vec<_>> = folds.iter().enumerate().take(scheme.slices).map(unmask).collect();
        let open = |(position, location): (usize, &Location)| {
            let plain = plain.as_ref().filter(|plain| plain.len() == scheme.slices).ok_or(Refusal::Malformed)?;
            let unfold = |(shares, fold): &(Vec<_>, Vec<u8>)| {
                narrow.unfold(shares, &scheme.columns_of(narrow, position, fold), location.slot)
            };
            self.verify(location, &plain.iter().map(unfold).collect::<Vec<_>>())
        };
        self.locations.iter().enumerate().map(open).collect()
    }

    /// The one way to a [`Retrieved`]. Its bytes are those of one slot, yet to be unpacked.
    fn verify(&self, location: &Location, slices: &[Vec<u8>]) -> Result<Retrieved, Error> {
        let bytes = location.open_narrow(&self.scheme, &self.narrow, slices).map_err(|_| {
            Error::Verification("the answers do not add up to the document; a server or relay is at fault".into())
        })?;
        Ok(Retrieved { snapshot: self.head.number(), bytes, liars: Vec::new(), course: Default::default() })
    }
}

#[cfg(test)]
mod known_answers;
