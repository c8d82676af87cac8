//! Made-up traffic: Poisson arrivals, Zipf popularity and a mix of writes, all from one seed.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternfold_client::{Class, Name};
use lanternfold_scheme::Scheme;
use lanternfold_testbed::generated::{Generated, Sizes};
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};

use crate::trace::{Request, Verb};

/// This share of the reads goes to a name among the last few written, where a stale or torn read would show.
const READS_OF_RECENT: f64 = 0.1;
const RECENT: usize = 8;
const NEW_NAMES: f64 = 0.45;
const REPLACEMENTS: f64 = 0.45;
/// Of the puts, and of the reads of recent writes.
const LONG: f64 = 0.5;
/// A long document is sought among so many, drawn at random.
const MOST_DRAWS: usize = 100_000;

pub struct Workload {
    pub gets_per_s: f64,
    pub writes_per_s: f64,
    pub seconds: f64,
    pub clients: u32,
    pub generated: Generated,
    /// Puts have the sizes of the generated documents, up to 16 slots of this size.
    pub slot_bytes: usize,
    /// With these, some puts are of long documents and some reads of recent writes are long retrievals.
    pub long_sizes: Option<RangeInclusive<usize>>,
    pub seed: u64,
}

impl Workload {
    pub fn requests(&self) -> impl Iterator<Item = Request> {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        // In an empty library every read is of one missing name.
        let ranks = Zipf::new(self.generated.documents.max(1) as f64, 1.0).expect("there is at least one rank");
        let per_s = self.gets_per_s + self.writes_per_s;
        let mut written: Vec<Name> = Vec::new();
        let mut at = 0.0;
        std::iter::from_fn(move || {
            at += rng.sample::<f64, _>(Exp1) / per_s;
            if at >= self.seconds {
                return None;
            }
            let popular = self.generated.name(rng.sample(ranks) as usize - 1);
            let recent = written[written.len().saturating_sub(RECENT)..].choose(&mut rng).unwrap_or(&popular).clone();
            let long_sizes = self.long_sizes.as_ref().filter(|_| rng.random_bool(LONG));
            let size = match (long_sizes, self.generated.sizes) {
                (Some(long_sizes), _) => rng.random_range(long_sizes.clone()),
                (_, Sizes::Mixed) => rng.random_range(0..=self.slot_bytes),
                (_, Sizes::Full) => rng.random_range(self.slot_bytes..=self.slot_bytes),
                (_, sizes) => sizes.length(self.slot_bytes, rng.random()).min(Class::Sixteen.slots() * self.slot_bytes),
            };
            let put = Verb::Put { size };
            let get = if long_sizes.is_some() { Verb::GetLong } else { Verb::Get };
            let (verb, name) = match (rng.random_bool(self.gets_per_s / per_s), rng.random::<f64>()) {
                (true, draw) if draw < READS_OF_RECENT => (get, recent),
                (true, _) => (Verb::Get, popular),
                (false, draw) if draw < NEW_NAMES => {
                    (put, format!("new/{:x}-{}", self.seed, written.len()).parse().expect("a valid name"))
                }
                (false, draw) if draw < NEW_NAMES + REPLACEMENTS => (put, popular),
                (false, _) => (Verb::Delete, recent),
            };
            if verb.is_write() {
                written.push(name.clone());
            }
            Some(Request { at: Duration::from_secs_f64(at), client: rng.random_range(0..self.clients), name, verb })
        })
    }

    /// Long retrievals by these clients, of generated documents that need one. Half are of those that have no copies in their
    /// rows, where a read of the wrong seat would show.
    pub fn long_reads(&self, scheme: &Scheme, per_s: f64, clients: &[u32]) -> Result<Vec<Request>> {
        let (generated, sizes) = (self.generated, scheme.slot_bytes + 1..=Class::Sixteen.slots() * scheme.slot_bytes);
        self.stream(1, per_s, clients, |rng| {
            let may_be_a_copy = rng.random_bool(0.5);
            let drawn = (0..MOST_DRAWS).map(|_| rng.random_range(0..generated.documents.max(1)));
            let mut long =
                drawn.filter(|&at| at < generated.documents && sizes.contains(&generated.length(scheme, at)));
            let first = long.next().context("long reads need long documents; make the library with --sizes stored")?;
            let own = if may_be_a_copy { None } else { long.find(|&at| !generated.is_a_copy(scheme, at)) };
            Ok((generated.name(own.unwrap_or(first)), Verb::GetLong))
        })
    }

    /// Searches by these clients, of the `whole` library.
    pub fn searches(&self, scheme: &Scheme, whole: Generated, per_s: f64, clients: &[u32]) -> Result<Vec<Request>> {
        self.stream(2, per_s, clients, |rng| {
            let has_index = whole.documents > 0 && whole.index(scheme).is_some();
            ensure!(has_index, "searches need documents, and an index of noise; make the library with --index-bytes");
            Ok((Name::new("the index")?, Verb::Search(whole, rng.random())))
        })
    }

    /// Poisson arrivals that are independent of those of any other `kind`, and of any other clients.
    fn stream(
        &self,
        kind: u64,
        per_s: f64,
        clients: &[u32],
        draw: impl Fn(&mut ChaCha8Rng) -> Result<(Name, Verb)>,
    ) -> Result<Vec<Request>> {
        let (mut rng, mut requests, mut at) = (ChaCha8Rng::seed_from_u64(self.seed), Vec::new(), 0.0);
        rng.set_stream(kind << 32 | u64::from(clients.first().copied().unwrap_or_default()));
        loop {
            at += rng.sample::<f64, _>(Exp1) / per_s;
            let Some(&client) = clients.choose(&mut rng).filter(|_| at < self.seconds) else { return Ok(requests) };
            let (name, verb) = draw(&mut rng)?;
            requests.push(Request { at: Duration::from_secs_f64(at), client, name, verb });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_gives_the_same_skewed_traffic_at_the_rates_asked_for() {
        let workload = Workload {
            gets_per_s: 600.0,
            writes_per_s: 10.0,
            seconds: 100.0,
            clients: 60_000,
            generated: "20000:mixed:1".parse().unwrap(),
            slot_bytes: 100,
            long_sizes: None,
            seed: 1,
        };
        let requests: Vec<_> = workload.requests().collect();
        assert!(workload.requests().eq(requests.iter().cloned()));
        let (gets, writes): (Vec<_>, Vec<_>) = requests.iter().partition(|request| request.verb == Verb::Get);
        assert!((59_000..61_000).contains(&gets.len()) && (880..1120).contains(&writes.len()));
        assert!(writes.iter().any(|write| write.verb == Verb::Delete));
        // The first of 20,000 ranks draws 1 / H(20,000) = 9.5%.
        let favourite = gets.iter().filter(|get| get.name == workload.generated.name(0)).count();
        assert!((4_800..6_200).contains(&favourite), "{favourite}");
    }
}
