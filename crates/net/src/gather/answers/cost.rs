//! What a way of asking costs, all in seconds of waiting: the retrieval's own wait, what its queries add to the waits of
//! other retrievals, and its bytes at the tenant's price. journal/decisions/priced-spares.md has the figures behind it.
//!
//! Sums bear a *surcharge* where one wait is bought many times over, as for each set of a search, and where the servers send much
//! already. It is also due on those that a second round trip would fetch.

use std::time::Duration;

use lanternfold_protocol::timing::LARGE_CALL;
use serde::{Deserialize, Serialize};

use crate::gather::forecast::{Forecast, LEAST_SPREAD};

/// However quick the servers are, one more sum from each must save this much.
const LEAST_FOR_A_SUM: f32 = 0.008;
/// Sending a sum takes this part of a scan from its server.
const SCANS_IN_A_SUM: f32 = 0.02;
/// A scan that delays nobody is still not free.
const LEAST_FOR_A_SCAN: f32 = 0.0012;
/// When a sum takes so long on a link, it costs other retrievals as much time as its own.
const A_FULL_LINK: f32 = 0.005;
/// When the servers each send so many megabytes a second, which is a gigabit, sums cost twice as much. That goes by this power.
const A_BUSY_SERVER: (f32, i32) = (120.0, 6);
/// The chance of a wait is worked out at so many times, each further from the last by this factor.
const STEPS: (usize, f32) = (32, 1.2);

/// The part of the servers' usual wait that one more sum from each of them must save, to be asked for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct TrafficPrice(f64);

/// What sums cost for one set of queries.
#[derive(Clone, Copy, Default)]
pub struct Price {
    tenants: TrafficPrice,
    /// The surcharge, as a multiple of that.
    markup: f32,
    /// The part of the markup that is for what the servers send.
    of_sending: f32,
}

/// The servers that may be asked, the best first.
pub struct Market {
    servers: Vec<Forecast>,
    /// For asking each, apart from its sums.
    tolls: Vec<f32>,
    /// For one sum from one server.
    sum: f32,
    fewest: usize,
    /// For one sum from each of the fewest.
    surcharge: f32,
}

impl Price {
    /// For one of so many `sets` that a reader waits for together, while the servers are each sending so much.
    pub fn new(tenants: TrafficPrice, sets: usize, sending_mb: u16) -> Self {
        let of_sending = (f32::from(sending_mb) / A_BUSY_SERVER.0).powi(A_BUSY_SERVER.1);
        Self { tenants, markup: (sets - 1) as f32 + of_sending, of_sending }
    }
}

impl Default for TrafficPrice {
    fn default() -> Self {
        Self(0.25)
    }
}

impl TryFrom<f64> for TrafficPrice {
    type Error = &'static str;

    fn try_from(price: f64) -> Result<Self, Self::Error> {
        (0.0..=100.0).contains(&price).then_some(Self(price)).ok_or("traffic_price is a number from 0 to 100")
    }
}

impl From<TrafficPrice> for f64 {
    fn from(price: TrafficPrice) -> Self {
        price.0
    }
}

impl Market {
    /// There are more `servers` than the `fewest` that decode, and so many may be `liars`.
    pub fn new(mut servers: Vec<Forecast>, fewest: usize, liars: usize, price: Price) -> Self {
        // A server has had too few answers for a rare stall to show, so half of its spread is the others'.
        let usual = servers[..fewest].iter().map(|it| it.spread).sum::<f32>() / fewest as f32;
        servers.iter_mut().for_each(|it| it.spread = it.spread.midpoint(usual).max(LEAST_SPREAD));
        // A longer scan delays only the retrievals that wait for this server last.
        let end = when_one_is_out(&servers[..=fewest]);
        // To spare one takes more sums from all the others. Where they send much already, that adds to the waits what it saves.
        let toll = |it: &Forecast| it.toll * it.is_out(Forecast::USUAL_SUMS, end) / (1.0 + price.of_sending);
        let tolls = servers.iter().map(toll).collect();
        // Sums that queue at the gatherer, or on a link that no retrieval can do without, hold up the others too, the more so
        // the longer that queue is. Liars can make their own links look full.
        let mut each_sum = Vec::from_iter(servers[..fewest].iter().map(|it| it.each_sum));
        let jam = each_sum.select_nth_unstable_by(fewest - 1 - liars, f32::total_cmp).1.powi(2) / A_FULL_LINK;
        let wait = servers[fewest / 2].wait;
        let usual = price.tenants.0 as f32 * wait;
        // No late answer is waited for any longer, so a higher one would only put the sums off to a second round trip.
        let surcharge = (price.markup * usual).min(wait).min(LARGE_CALL.as_secs_f32());
        Self { servers, tolls, sum: (usual + LEAST_FOR_A_SUM + jam) / fewest as f32, fewest, surcharge }
    }

    /// How much longer a late answer is worth waiting for, before further sums are bought.
    pub fn slack(&self) -> Duration {
        Duration::from_secs_f32(self.surcharge)
    }

    /// For each number of the best servers from `needed` on, the surcharge on all that they are likely to send. Each is asked for
    /// `sums`, and if only so many have answered when the rest are `late`, it has sent `in_all` by the end.
    pub fn surcharges(&self, needed: usize, sums: usize, late: Duration, in_all: impl Fn(usize) -> usize) -> Vec<f32> {
        // The chance that just so many of the servers so far have answered.
        let mut chances = vec![1.0];
        let each = self.servers.iter().zip(1usize..).filter_map(|(server, asked)| {
            let (is_out, mut one_fewer) = (server.is_out(sums, late.as_secs_f32()), 0.0);
            chances.push(0.0);
            for chance in &mut chances {
                let new = *chance * is_out + one_fewer * (1.0 - is_out);
                // As below, tinier chances would be slow to work with.
                (*chance, one_fewer) = (if new < 1e-9 { 0.0 } else { new }, *chance);
            }
            let sent =
                || chances.iter().zip(0..).map(|(chance, answered)| chance * in_all(answered) as f32).sum::<f32>();
            (asked >= needed).then(|| self.surcharge / self.fewest as f32 * asked as f32 * sent())
        });
        each.collect()
    }

    /// For each number of the best servers from `needed` on, the cost of asking them for `sums` and waiting for `needed`.
    pub fn costs(&self, needed: usize, sums: usize) -> impl Iterator<Item = (usize, f32)> {
        (needed..).zip(self.waits(needed, sums)).map(move |(asked, wait)| {
            let tolls = self.tolls[..asked].iter().sum::<f32>() * (1.0 + SCANS_IN_A_SUM * sums as f32);
            (asked, wait + tolls + asked as f32 * (LEAST_FOR_A_SCAN + self.sum * sums as f32))
        })
    }

    /// By the number of spares. A mean is the sum over all times of the chance of still waiting. This sums the root of
    /// that chance, so that a tail counts double and a rare one more.
    fn waits(&self, needed: usize, sums: usize) -> Vec<f32> {
        let spares = self.servers.len() - needed;
        // Until then too many are out, whoever is asked.
        let mut soonest = Vec::from_iter(self.servers.iter().map(|it| it.due(sums) - 2.0 * it.spread));
        let mut at = soonest.select_nth_unstable_by(needed - 1, f32::total_cmp).1.max(0.0);
        let (mut waits, mut step) = (vec![at; spares + 1], self.servers[needed - 1].spread / 2.0);
        // The chance that more than so many of the servers so far are out.
        let mut more_than = vec![0.0; spares + 1];
        for _ in 0..STEPS.0 {
            more_than.fill(0.0);
            for (count, server) in (1usize..).zip(&self.servers) {
                let (is_out, mut one_fewer) = (server.is_out(sums, at + step / 2.0), 1.0);
                // Products of tinier chances would be slow to work out.
                for chance in more_than.iter_mut().filter(|_| is_out > 1e-6) {
                    (*chance, one_fewer) = (*chance + (one_fewer - *chance) * is_out, *chance);
                }
                if let Some(spare) = count.checked_sub(needed) {
                    waits[spare] += step * f32::sqrt(more_than[spare]);
                }
            }
            (at, step) = (at + step, step * STEPS.1);
        }
        waits
    }
}

/// The time at which one of these is expected to be still out.
fn when_one_is_out(servers: &[Forecast]) -> f32 {
    let (mut early, mut late) = (0.0, servers.iter().map(|it| it.rank() + 8.0 * it.spread).fold(0.0, f32::max));
    for _ in 0..12 {
        let middle = f32::midpoint(early, late);
        let out: f32 = servers.iter().map(|it| it.is_out(Forecast::USUAL_SUMS, middle)).sum();
        *if out > 1.0 { &mut early } else { &mut late } = middle;
    }
    late
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn the_waits_are_those_of_answers_drawn_at_random() {
        const DRAWS: usize = 4000;
        for seed in 0..12 {
            let mut rng = StdRng::seed_from_u64(seed);
            let mut forecast = |_| {
                let [wait, each_sum, spread] = [0.1..0.25, 0.0..0.005, 0.003..0.03].map(|it| rng.random_range(it));
                Forecast { wait, each_sum, spread, ..Forecast::default() }
            };
            let mut servers = Vec::from_iter((0..34 + seed % 7).map(&mut forecast));
            servers.sort_by(|one, other| one.rank().total_cmp(&other.rank()));
            let (market, needed) = (Market::new(servers, 32, 4, Price::default()), 32 + seed as usize % 3);
            for (asked, worked_out) in (needed..).zip(market.waits(needed, 3)) {
                let mut waits = Vec::from_iter((0..DRAWS).map(|_| {
                    let answer = |it: &Forecast| it.due(3) - it.spread * (1.0 / rng.random::<f32>() - 1.0).ln();
                    let mut answers = Vec::from_iter(market.servers[..asked].iter().map(answer));
                    *answers.select_nth_unstable_by(needed - 1, f32::total_cmp).1
                }));
                waits.sort_by(|one, other| other.total_cmp(one));
                let root = |longer: usize| (longer as f32 / DRAWS as f32).sqrt();
                let drawn: f32 = waits.iter().enumerate().map(|(at, wait)| wait * (root(at + 1) - root(at))).sum();
                assert!((worked_out - drawn).abs() < 0.006, "seed {seed}, {needed} of {asked}: {worked_out}, {drawn}");
            }
        }
    }

    #[test]
    fn a_price_is_a_number_in_its_range() {
        assert!([-0.1, 101.0, f64::NAN].iter().all(|&price| TrafficPrice::try_from(price).is_err()));
        assert_eq!(TrafficPrice::try_from(0.25), Ok(TrafficPrice::default()));
    }
}
