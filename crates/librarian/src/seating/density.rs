//! What is scanned, for libraries of real sizes. These tests plan commits, and code nothing.

use lanternfold_protocol::catalog::{Commit, Stripe};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::*;

struct Library {
    seating: Seating,
    rng: SmallRng,
    /// What tidying has done: its commits, the stripes that they wrote, and the names that they moved.
    tidied: [usize; 3],
}

impl Library {
    fn new() -> Self {
        let seating = Seating::new(Scheme::default(), Catalog::empty(super::tests::keyring().into()));
        Self { seating, rng: SmallRng::seed_from_u64(1), tidied: [0; 3] }
    }

    /// Each write is a name's number, and how much is stored or a delete. Returns whether it tidied.
    fn commit(&mut self, writes: &[(usize, Option<usize>)]) -> bool {
        static ZEROS: [u8; 1 << 19] = [0; 1 << 19];
        let mut plan = self.seating.plan();
        for &(number, stored) in writes {
            let name = Name::new(&number.to_string()).unwrap();
            plan.remove(&name);
            if let Some(stored) = stored {
                plan.seat(Occupant::new(
                    plan.catalog().keyring(),
                    name,
                    Bytes::from_static(&ZEROS[..stored]),
                    0,
                    false,
                ));
            }
        }
        let tidied = writes.is_empty() && plan.tidy();
        if tidied {
            let [commits, stripes, names] = self.tidied;
            self.tidied = [commits + 1, stripes + plan.rows.len(), names + plan.names.len()];
        }
        let manifest = manifest_of(plan);
        self.seating.apply(&manifest).unwrap();
        tidied
    }

    /// With tidying between the commits.
    fn write(&mut self, writes: &[(usize, Option<usize>)], in_a_commit: usize) {
        for writes in writes.chunks(in_a_commit) {
            self.commit(writes);
            while self.commit(&[]) {}
        }
    }

    /// The bytes that are scanned for each that is stored, and the stripes for each that would be needed if all were full.
    fn overheads(&self, when: &str) -> (f64, f64) {
        let Seating { scheme, catalog, .. } = &self.seating;
        let stored = catalog.iter().map(|(_, entry)| f64::from(entry.stored)).sum::<f64>();
        let widths = Vec::from_iter(catalog.stripes().iter().flatten().map(|stripe| stripe.width));
        let scanned = (scheme.seats * scheme.capacity(widths.iter().sum())) as f64 / stored;
        let stripes = (widths.len() * scheme.seats * scheme.padded_bytes()) as f64 / stored;
        println!("{when}: scans {scanned:.3} in {} stripes ({stripes:.2}); tidied {:?}", widths.len(), self.tidied);
        (scanned, stripes)
    }

    /// Imports documents, replaces as many at random, deletes two thirds and adds as many new ones. Returns the worst overheads.
    fn live_through(documents: usize, is_sorted: bool, size: fn(&mut SmallRng) -> usize) -> (f64, f64) {
        let (mut library, mut worst) = (Self::new(), (0f64, 0f64));
        let mut sizes = Vec::from_iter((0..documents).map(|_| Some(size(&mut library.rng))));
        if is_sorted {
            sizes.sort();
        }
        let rng = &mut library.rng;
        let replaced = Vec::from_iter((0..documents).map(|_| (rng.random_range(0..documents), Some(size(rng)))));
        let mut deleted = Vec::from_iter((0..documents).map(|number| (number, None)));
        deleted.shuffle(rng);
        deleted.truncate(documents * 2 / 3);
        let added = Vec::from_iter((0..deleted.len()).map(|number| (documents + number, Some(size(rng)))));
        let imported = Vec::from_iter(sizes.into_iter().enumerate());
        let steps =
            [("imported", imported, 128), ("replaced", replaced, 512), ("deleted", deleted, 512), ("added", added, 64)];
        for (when, writes, in_a_commit) in steps {
            library.write(&writes, in_a_commit);
            let (scanned, stripes) = library.overheads(when);
            worst = (worst.0.max(scanned), worst.1.max(stripes));
        }
        worst
    }
}

/// A text's length is lognormal with a median of 8 KB, and it compresses threefold.
fn text(rng: &mut SmallRng) -> usize {
    let normal = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
    ((8000.0 / 3.0 * (1.17 * normal).exp()) as usize).min(256 << 10)
}

pub(super) fn manifest_of(plan: SeatingPlan) -> Manifest {
    let stripe =
        |number| Stripe { width: plan.width(number) as u32, digest: Default::default(), root: Default::default() };
    let stripes = plan.rows.iter().map(|(&number, row)| (number as u32, (!row.is_empty()).then(|| stripe(number))));
    let (stripes, stripe_count, next) = (stripes.collect(), plan.stripe_count() as u32, plan.to_commit().unwrap());
    Manifest::new(Commit { stripe_count, stripes, ..next })
}

#[test]
fn texts_cost_little_more_than_their_bytes_however_they_come_and_go() {
    for is_sorted in [true, false] {
        let (scanned, stripes) = Library::live_through(60_000, is_sorted, text);
        assert!(scanned < 1.15, "{scanned}");
        // Ten million would fill 8,400 stripes, and sealing adds less than 100 bytes to each query.
        let scheme = Scheme::default();
        let stripes = (8400.0 * stripes) as usize;
        assert!(scheme.servers * (scheme.query_bytes(stripes) + 100) + scheme.aim_bytes(stripes) < 100_000);
    }
}

#[test]
fn so_do_documents_of_every_size_and_those_that_fill_their_slots() {
    assert!(Library::live_through(6000, false, |rng| rng.random_range(0..256 << 10)).0 < 1.2);
    assert!(Library::live_through(6000, false, |_| (256 << 10) + Scheme::HEADER_BYTES).0 < 1.08);
}
