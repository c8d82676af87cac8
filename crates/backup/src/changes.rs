//! Fetching a stripe of which an earlier version is at hand, in about as many bytes as have changed.
//!
//! One server, the *witness*, sends a short hash of each [band](Bands) of its piece, which shows the bands that differ. Few seats
//! have changed in any one band, and the pieces of that many servers give the change, if it is known which seats they are.
//! So guesses of one seat are tried against the witness's hash, then of two, and so on. Only the rest takes a server for every seat.
//!
//! Most bytes that differ have only moved up within their seat. So a sample of the bands comes first, which shows by how much.
//! If no guess fits those, all servers are asked for a few of them, which shows the seats to guess at.
//! No server is believed: the result must have the stripe's digest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use lanternfold_net::gather::call_in_time;
use lanternfold_net::gather::quorum::first_of;
use lanternfold_protocol::catalog::{Bands, Seats, Stripe};
use lanternfold_protocol::messages::GetBands;
use lanternfold_protocol::timing::{LINK_PATIENCE, STRAGGLER_LIMIT};
use lanternfold_protocol::{Members, Refusal, offload};
use lanternfold_scheme::{Changes, Scheme};

/// Up to so many seats at once, any are guessed at. Beyond it, only those that are known to have changed somewhere.
const FREELY_GUESSED: usize = 2;
/// Of one size. A size that has more is passed over.
const MOST_GUESSES: usize = 300;
/// Once more bands than this, and than have been solved, fit no guess, the rest are not tried.
const MOST_MISSES: usize = 32;
/// One band in so many is in the sample.
const STRIDE: usize = 16;

/// An earlier version on its way to the new one. No I/O.
struct Update {
    scheme: Scheme,
    changes: Changes,
    stripe: Stripe,
    earlier: Seats,
    seats: Vec<Vec<u8>>,
    /// The witness's share, and its hashes.
    witness: (usize, Bytes),
    /// The bands that differ and are not in the sample, until that is solved.
    later: Option<Vec<usize>>,
    /// Those that are being solved, each with what the `shares` have of it.
    open: Open,
    shares: Vec<usize>,
    /// Both of those for most of the sample, while all servers are asked for the rest. That is done once.
    put_aside: Option<(Open, Vec<usize>)>,
    may_put_aside: bool,
    /// The seats that are known to have changed.
    changed: BTreeSet<usize>,
}

type Open = BTreeMap<usize, Vec<Bytes>>;

enum Step {
    /// So many shares for these bands, and `not` these.
    Ask { count: usize, bands: Bytes, not: Vec<usize> },
    /// Without the stripe if a server has lied.
    Done(Option<Seats>),
}

/// Where a seat's new bytes in a band come from.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Zeros,
    /// From so many bytes further on in that seat.
    Further(usize),
}

/// It fails if any server that it asked lies. The stripe must then be fetched whole.
pub async fn fetch(members: &Members, stripe: &Stripe, earlier: Seats) -> Result<Seats, Refusal> {
    let (scheme, root, stripe) = (members.roster.scheme, stripe.root, stripe.clone());
    let witness = ask(members, GetBands { root, share: 0, bands: None }, 1, &[]).await?.remove(0);
    let mut update = offload(move || Update::new(scheme, stripe, earlier, witness)).await?;
    let mut replies = Vec::new();
    loop {
        let step;
        (step, update) = offload(move || update.take(replies).map(|()| (update.next(), update))).await?;
        replies = match step {
            Step::Done(seats) => return seats.ok_or(Refusal::Malformed),
            Step::Ask { count, bands, not } => {
                ask(members, GetBands { root, share: 0, bands: Some(bands) }, count, &not).await?
            }
        };
    }
}

/// The replies of any `count` shares but those.
async fn ask(members: &Members, wanted: GetBands, count: usize, not: &[usize]) -> Result<Vec<(usize, Bytes)>, Refusal> {
    let mut shares = Vec::from_iter((0..members.servers.len()).filter(|share| !not.contains(share)));
    let first = usize::from(wanted.root.0[0]) % shares.len();
    shares.rotate_left(first);
    shares.sort_by_cached_key(|&share| members.servers[share].health().is_doubtful());
    let late = |at: usize, waited| waited > LINK_PATIENCE / 2 || members.servers[shares[at]].health().is_doubtful();
    let call = |at: usize| {
        let (share, wanted) = (shares[at], wanted.clone());
        async move { Ok((share, call_in_time(&members.servers[share], GetBands { share, ..wanted }).await?)) }
    };
    first_of(shares.len(), count, Some(STRAGGLER_LIMIT), late, call).await
}

impl Update {
    fn new(scheme: Scheme, stripe: Stripe, earlier: Seats, witness: (usize, Bytes)) -> Result<Self, Refusal> {
        let (count, width) = (Bands::of(&scheme).count(scheme.capacity(stripe.width)), stripe.width as usize);
        let is_a_width = width <= scheme.answer_bytes() && width.is_multiple_of(Scheme::DEALT_BYTES);
        if !is_a_width || witness.1.len() != count * Bands::HASH_BYTES {
            return Err(Refusal::Malformed);
        }
        let mut seats = Vec::from_iter(earlier.bytes().map(Vec::from));
        seats.iter_mut().for_each(|seat| seat.resize(scheme.capacity(stripe.width), 0));
        let (changes, (later, open, shares, put_aside, changed)) = (Changes::new(scheme), Default::default());
        let mut update = Self {
            scheme,
            changes,
            stripe,
            earlier,
            seats,
            witness,
            later,
            open,
            shares,
            put_aside,
            may_put_aside: true,
            changed,
        };
        let differing = (0..count).filter(|&band| !update.is_right(band));
        let (sample, later): (Vec<_>, _) =
            differing.partition(|&band| band % STRIDE == 0 && band >= update.first_to_guess());
        (update.open, update.later) = (sample.into_iter().map(|band| (band, Vec::new())).collect(), Some(later));
        Ok(update)
    }

    fn next(&mut self) -> Step {
        if let Some(rest) = self.put_aside.take_if(|_| self.open.is_empty()) {
            (self.open, self.shares) = rest;
        }
        if let Some(later) = self.later.take_if(|_| self.open.is_empty()) {
            self.follow_the_sample(&later);
            self.open = later.into_iter().filter(|&band| !self.is_right(band)).map(|band| (band, Vec::new())).collect();
            self.shares.clear();
        }
        let (had, all) = (self.shares.len(), self.scheme.seats);
        let size = if self.open.range(self.first_to_guess()..).next().is_some() {
            (had + 1..all).find(|&size| (1..=MOST_GUESSES).contains(&self.guesses(size).take(MOST_GUESSES + 1).count()))
        } else {
            // It may be that nothing but paths has changed in the bands that are left.
            let seats = Seats::verify(&self.scheme, self.stripe.width, self.stripe.digest, self.seats.clone()).ok();
            if seats.is_some() || self.open.is_empty() {
                return Step::Done(seats);
            }
            None
        };
        if size.is_none() && self.later.is_some() && std::mem::take(&mut self.may_put_aside) {
            let few = Vec::from_iter(self.open.keys().copied().step_by(STRIDE));
            let rest = self.open.extract_if(.., |band, _| !few.contains(band)).collect();
            self.put_aside = Some((rest, self.shares.clone()));
        }
        let not = self.shares.iter().copied().chain(size.map(|_| self.witness.0)).collect();
        Step::Ask { count: size.unwrap_or(all) - had, bands: Bands::choose(self.open.keys().copied()), not }
    }

    /// Takes the replies to the last step, and settles the bands that it now can.
    fn take(&mut self, replies: Vec<(usize, Bytes)>) -> Result<(), Refusal> {
        let lengths = Vec::from_iter(self.open.keys().map(|&band| self.range(band).len()));
        for (share, mut reply) in replies {
            if reply.len() != lengths.iter().sum::<usize>() {
                return Err(Refusal::Malformed);
            }
            self.open.values_mut().zip(&lengths).for_each(|(held, &length)| held.push(reply.split_to(length)));
            self.shares.push(share);
        }
        if self.shares.is_empty() {
            return Ok(());
        }
        let mut guesses =
            Vec::from_iter(self.guesses(self.shares.len()).map(|it| self.changes.guess(it, &self.shares)));
        let (is_certain, mut solved, mut missed) = (self.shares.len() == self.scheme.seats, 0, 0);
        let first = if is_certain { 0 } else { self.first_to_guess() };
        for band in Vec::from_iter(self.open.range(first..).map(|(&band, _)| band)) {
            let differences = self.shares.iter().zip(&self.open[&band]).map(|(&share, new)| {
                let mut difference = self.coded(share, band);
                add(&mut difference, new);
                difference
            });
            let (differences, before) = (Vec::from_iter(differences), self.coded(self.witness.0, band));
            let fits = |changed: &[(usize, Vec<u8>)]| {
                let mut after = before.clone();
                self.changes.add_coded(self.witness.0, changed, &mut after);
                is_certain || self.is_witnessed(band, &after)
            };
            match guesses.iter().map(|guess| guess.solve(&differences)).find_position(|changed| fits(changed)) {
                Some((nth, changed)) => {
                    for (seat, change) in changed.into_iter().filter(|(_, change)| change.iter().any(|&byte| byte != 0))
                    {
                        let range = self.range(band);
                        add(&mut self.seats[seat][range], &change);
                        self.changed.insert(seat);
                    }
                    // The next band is most likely of the same documents.
                    guesses[..=nth].rotate_right(1);
                    self.open.remove(&band);
                    solved += 1;
                }
                None if missed > MOST_MISSES.max(solved) => break,
                None => missed += 1,
            }
        }
        Ok(())
    }

    fn guesses(&self, size: usize) -> impl Iterator<Item = Vec<usize>> {
        let is_free = size <= FREELY_GUESSED || size == self.scheme.seats;
        (0..self.scheme.seats).filter(move |seat| is_free || self.changed.contains(seat)).combinations(size)
    }

    /// Does to these bands what has been done to the sample on both sides, and what on one side if that makes them right.
    /// A mistake here is only one more change to find.
    fn follow_the_sample(&mut self, bands: &[usize]) {
        for bands in bands.chunk_by(|one, next| one / STRIDE == next / STRIDE) {
            let before = bands[0] / STRIDE * STRIDE;
            let origins = |&seat: &usize| (seat, [before, before + STRIDE].map(|band| self.origin(seat, band)));
            let (both, one): (Vec<_>, Vec<_>) = self.changed.iter().map(origins).partition(|(_, [a, b])| a == b);
            for &band in bands {
                both.iter()
                    .for_each(|&(seat, [origin, _])| origin.into_iter().for_each(|it| self.fill(seat, band, it)));
                for (seat, origin) in
                    one.iter().flat_map(|&(seat, origins)| origins.into_iter().flatten().map(move |it| (seat, it)))
                {
                    let range = self.range(band);
                    let was = self.seats[seat][range.clone()].to_vec();
                    self.fill(seat, band, origin);
                    if !self.is_right(band) {
                        self.seats[seat][range].copy_from_slice(&was);
                    }
                }
            }
        }
    }

    /// For a band of the sample. Bytes that are new have none, nor do those that have not changed.
    fn origin(&self, seat: usize, band: usize) -> Option<Origin> {
        let range = Some(self.range(band)).filter(|range| !range.is_empty() && band >= self.first_to_guess())?;
        let (new, old) = (&self.seats[seat][range.clone()], self.earlier.bytes().nth(seat)?.get(range.start..)?);
        match old.starts_with(new) {
            true => None,
            false if new.iter().all(|&byte| byte == 0) => Some(Origin::Zeros),
            false => old.windows(new.len()).position(|it| it[0] == new[0] && it == new).map(Origin::Further),
        }
    }

    fn fill(&mut self, seat: usize, band: usize, origin: Origin) {
        let range = self.range(band);
        let old = match origin {
            Origin::Zeros => None,
            Origin::Further(by) => self.earlier.bytes().nth(seat).and_then(|old| old.get(range.start + by..)),
        };
        let old = old.unwrap_or_default().iter().copied().chain(std::iter::repeat(0));
        self.seats[seat][range].iter_mut().zip(old).for_each(|(byte, old)| *byte = old);
    }

    /// Every seat's path changes with any document, so no guess fits the bands that have those.
    fn first_to_guess(&self) -> usize {
        Bands::of(&self.scheme).count(self.scheme.path_bytes())
    }

    fn range(&self, band: usize) -> Range<usize> {
        Bands::of(&self.scheme).range(band, self.scheme.capacity(self.stripe.width))
    }

    /// A band of a share's piece, as the seats are now.
    fn coded(&self, share: usize, band: usize) -> Vec<u8> {
        let seats = Vec::from_iter(self.seats.iter().map(|seat| &seat[self.range(band)]).enumerate());
        let mut coded = vec![0; self.range(band).len()];
        self.changes.add_coded(share, &seats, &mut coded);
        coded
    }

    fn is_right(&self, band: usize) -> bool {
        self.is_witnessed(band, &self.coded(self.witness.0, band))
    }

    fn is_witnessed(&self, band: usize, coded: &[u8]) -> bool {
        self.witness.1.as_chunks().0[band] == Bands::hash(coded)
    }
}

fn add(bytes: &mut [u8], other: &[u8]) {
    bytes.iter_mut().zip(other).for_each(|(byte, other)| *byte ^= other);
}

#[cfg(test)]
mod tests {
    use lanternfold_protocol::catalog::{CommitAttempt, NameKey, Piece, Seated};
    use lanternfold_scheme::Settings;
    use rand::prelude::*;

    use super::*;
    use crate::stripes::tests::Changing;

    /// The new version and the bytes that it took. The first share is the witness.
    fn updated(scheme: Scheme, stripe: &Stripe, earlier: &Seats, pieces: &[Piece]) -> (Option<Seats>, usize) {
        let reply = |share: usize, bands| (share, Bands::of(&scheme).reply(&scheme, &pieces[share].data, bands));
        let mut update = Update::new(scheme, stripe.clone(), earlier.clone(), reply(0, None)).unwrap();
        let mut bytes = update.witness.1.len();
        loop {
            match update.next() {
                Step::Done(seats) => return (seats, bytes),
                Step::Ask { count, bands, not } => {
                    let shares = (0..scheme.servers).filter(|share| !not.contains(share)).take(count);
                    let replies = Vec::from_iter(shares.map(|share| reply(share, Some(bands.clone()))));
                    bytes += replies.iter().map(|(_, reply)| reply.len()).sum::<usize>();
                    update.take(replies).unwrap();
                }
            }
        }
    }

    #[test]
    fn records_that_only_move_up_are_hardly_fetched() {
        only_a_little_is_fetched(&[(3, 3), (20, 20)]);
        only_a_little_is_fetched(&[(3, 3), (11, 11), (20, 20)]);
        // No band then has fewer than all of them.
        only_a_little_is_fetched(&[(3, 0), (11, 0), (20, 0)]);
        only_a_little_is_fetched(&[(1, 0), (3, 0), (11, 0), (17, 0), (20, 0)]);
    }

    /// With each seat that changes, the first record that it loses.
    #[track_caller]
    fn only_a_little_is_fetched(losses: &[(usize, usize)]) {
        let (scheme, mut dice) = (Scheme::default(), StdRng::seed_from_u64(1));
        let mut record = |length| Seated {
            name: NameKey::of(&dice.random::<u64>().to_string()),
            bytes: (0..length).map(|_| dice.random::<u8>()).collect(),
        };
        let mut seats = Vec::from_iter((0..scheme.seats).map(|_| Vec::from_iter((0..250).map(|_| record(1000)))));
        let width = scheme.width_for(250 * 1036) as u32;
        let earlier = Seats::lay_out(&scheme, width, &seats, &Seats::default());
        // No gap is long enough for the new record, so all after the first are closed.
        for &(seat, first) in losses {
            [200, 100, first].into_iter().for_each(|nth| drop(seats[seat].remove(nth)));
            seats[seat].push(record(3000));
        }
        let new = Seats::lay_out(&scheme, width, &seats, &earlier);
        let (stripe, pieces) = new.encode(&scheme, CommitAttempt::default(), 0);
        let (seats, bytes) = updated(scheme, &stripe, &earlier, &pieces);
        assert!(seats.unwrap().documents().eq(new.documents()));
        let differing = |(old, new): (&[u8], &[u8])| old.iter().zip(new).filter(|(old, new)| old != new).count();
        let moved: usize = earlier.bytes().zip(new.bytes()).map(differing).sum();
        assert!(4 * bytes < moved, "{bytes} of {moved}");
    }

    #[test]
    fn any_change_is_found_and_a_small_one_takes_few_bytes() {
        let pilot =
            Settings { servers: 10, seats: 4, colluders: 2, silent: 2, lanes: 2, axes: 2, slot_bytes: 32 << 10 };
        for settings in [pilot, Settings { slot_bytes: 32 << 10, ..Settings::default() }] {
            let (scheme, mut dice) = (Scheme::try_from(settings).unwrap(), StdRng::seed_from_u64(1));
            let mut stripe = Changing::new(scheme);
            stripe.write(1, &mut dice);
            for count in [1, 300, 1, 2, 3, 1, 10, 1, 0, 50, 1] {
                let earlier = stripe.seats.clone();
                stripe.write(count, &mut dice);
                let (new, mut pieces) = stripe.seats.encode(&scheme, CommitAttempt::default(), 0);
                let (seats, bytes) = updated(scheme, &new, &earlier, &pieces);
                assert!(seats.unwrap().documents().eq(stripe.seats.documents()));
                let piece = pieces[0].data.len();
                assert!(bytes <= scheme.seats * piece + piece / 64);
                if count == 1 && new.width == earlier.width() {
                    assert!(bytes <= piece + piece / 64 + scheme.seats * 384, "{bytes}");
                }

                // A liar can make it fail, and nothing else.
                let before = earlier.encode(&scheme, CommitAttempt::default(), 0).1;
                for liar in [0, 1] {
                    let mut stale = before[liar].data.to_vec();
                    stale.resize(piece, 0);
                    for lie in [pieces[liar].data.iter().map(|byte| byte ^ 1).collect(), stale.into()] {
                        let truth = std::mem::replace(&mut pieces[liar].data, lie);
                        let (seats, _) = updated(scheme, &new, &earlier, &pieces);
                        assert!(seats.is_none_or(|seats| seats.documents().eq(stripe.seats.documents())));
                        pieces[liar].data = truth;
                    }
                }
            }
        }
    }
}
