//! A visit as the coalition sees it, boiled down to numbers. If any of them tends to be larger for one target than
//! for another, the two can be told apart.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Instant;

use itertools::Itertools;
use lanternfold_field::{inv, mul};
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::queries::Span;
use lanternfold_scheme::Scheme;

use crate::conditions::{alpha, axes_of, beta, vanishing};
use crate::greedy;
use crate::stage::Stage;
use crate::tap::{Event, What};

const STRETCH: usize = 64;
/// Two fresh stretches of that many bytes agree in this many places less than once in 10^23 times.
const SUSPICIOUS_AGREEMENT: usize = 16;

pub type Feature = (&'static str, fn(&View) -> f64);

pub const FEATURES: [Feature; 26] = [
    ("connections opened", |view| view.times(|what| matches!(what, What::Opened)).count() as f64),
    ("calls", |view| view.times(|what| matches!(what, What::Call(..))).count() as f64),
    ("queries", |view| view.queries().count() as f64),
    ("cancellations", |view| view.times(|what| matches!(what, What::Cancelled)).count() as f64),
    ("bytes", |view| view.events.iter().map(|event| outline(event).1).sum::<usize>() as f64),
    ("order at each node", |view| fingerprint(view.events.iter().sorted_by_key(|event| event.post).map(outline))),
    ("order across nodes", |view| fingerprint(view.queries().map(|event| event.post))),
    ("time from connecting to the query", |view| gap(view.start(), view.first_query())),
    ("time from the last reply to the query", |view| gap(view.reply_before(view.first_query()), view.first_query())),
    ("time from the pin to the query", |view| gap(view.pin_before(view.first_query()), view.first_query())),
    ("time from the first query to the last", |view| gap(view.first_query(), view.queries().last().map(|e| e.at))),
    ("time from the last reply to closing", |view| gap(view.reply_before(view.close()), view.close())),
    ("time from hanging up to closing", View::reaction_to_hanging_up),
    ("time in all", |view| gap(view.start(), view.close())),
    ("sum of the query bytes", |view| view.query_bytes().map(f64::from).sum()),
    ("zeros among the query bytes", |view| view.query_bytes().filter(|&byte| byte == 0).count() as f64),
    ("sum of the aim's bytes", |view| view.aims().flatten().map(|&byte| f64::from(byte)).sum()),
    ("zeros in the aim", |view| view.aims().flatten().filter(|&&byte| byte == 0).count() as f64),
    ("where the aim is least", |view| view.aims().last().and_then(|aim| aim.iter().position_min()).unwrap_or(0) as f64),
    ("agreement between servers", |view| view.agreement_between_servers() as f64),
    ("agreement between attempts", |view| view.agreement_between_attempts(usize::MAX) as f64),
    // In a long query, chance would drown that out.
    ("agreement at their start", |view| view.agreement_between_attempts(STRETCH) as f64),
    ("tickets", |view| view.tickets().map(f64::from).sum()),
    ("target by interpolation", View::interpolate),
    ("zeros where masks would cancel", |view| view.zeros_where_masks_would_cancel() as f64),
    // Never on the wire. But a person who meets an error tries again, so the coalition is given it.
    ("failures", |view| view.failures as f64),
];

pub struct View {
    scheme: Scheme,
    /// In order of time.
    events: Vec<Event>,
    /// For each share of the coalition, its distinct sealed queries, opened.
    opened: BTreeMap<usize, Vec<Vec<u8>>>,
    pub failures: usize,
    /// Whether the coalition was asked for more sums than a first answer holds.
    pub saw_further_sums: bool,
}

impl View {
    pub fn new(stage: &Stage, mut events: Vec<Event>, failures: usize) -> Self {
        let is_further =
            |event: &Event| matches!(event.request(), Some(Request::GetSums(_))) || matches!(event.what, What::Took(_));
        let saw_further_sums = events.iter().any(is_further);
        events.retain(|event| event.concerns_reader);
        let opened = stage.opened_queries(&events);
        Self { scheme: stage.scheme, events, opened, failures, saw_further_sums }
    }

    /// The most distinct queries that any one share received.
    pub fn attempts(&self) -> usize {
        self.opened.values().map(Vec::len).max().unwrap_or(0)
    }

    /// Reuse is the same for both targets, so comparing them cannot find it. It leaks as soon as the slot moves.
    pub fn reuses_randomness(&self) -> bool {
        self.attempts_in_pairs().any(|[one, other]| share_randomness(one, other)) || self.reuses_pads()
    }

    /// Whether two sets of queries were aimed under the same pads. Fresh aims agree in one place of 256.
    fn reuses_pads(&self) -> bool {
        let aims = self.aims().unique().collect_vec();
        let are_alike = |[one, other]: [&&[u8]; 2]| 2 * agreement(one, other) > one.len();
        aims.iter().array_combinations().any(are_alike)
    }

    fn aims(&self) -> impl Iterator<Item = &[u8]> {
        let bundles = self.queries().filter_map(|event| match event.request()? {
            Request::Ask(ask) => Some((&ask.aim, ask.span, ask.axes)),
            Request::Retrieve(retrieve) => Some((&retrieve.aim, retrieve.span, retrieve.axes)),
            _ => None,
        });
        bundles.filter(|(aims, ..)| !aims.is_empty()).flat_map(|(aims, span, axes)| {
            let (first, each) = match span {
                Span::Range(range) => {
                    range.bundles(&self.scheme).map(|(_, rows)| axes.scheme(&self.scheme).aim_bytes(rows)).into()
                }
                _ => (aims.len() / span.slots(), aims.len() / span.slots()),
            };
            [&aims[..first]].into_iter().chain(aims[first..].chunks(each))
        })
    }

    fn times(&self, is_wanted: fn(&What) -> bool) -> impl Iterator<Item = Instant> {
        self.events.iter().filter(move |event| is_wanted(&event.what)).map(|event| event.at)
    }

    fn queries(&self) -> impl Iterator<Item = &Event> {
        self.events.iter().filter(|event| event.is_query())
    }

    fn start(&self) -> Option<Instant> {
        self.events.first().map(|event| event.at)
    }

    fn first_query(&self) -> Option<Instant> {
        self.queries().next().map(|event| event.at)
    }

    fn close(&self) -> Option<Instant> {
        self.times(|what| matches!(what, What::Closed)).last()
    }

    fn pin_before(&self, moment: Option<Instant>) -> Option<Instant> {
        let pins = self.times(|what| matches!(what, What::Call(request, _) if matches!(**request, Request::Pin(_))));
        pins.take_while(|&at| Some(at) < moment).last()
    }

    fn reply_before(&self, moment: Option<Instant>) -> Option<Instant> {
        self.times(|what| matches!(what, What::Replied)).take_while(|&at| Some(at) < moment).last()
    }

    fn reaction_to_hanging_up(&self) -> f64 {
        let mut events = self.events.iter().skip_while(|event| !matches!(event.what, What::HungUp));
        let Some(hung_up) = events.next() else { return 0.0 };
        let closed = events.find(|event| event.post == hung_up.post && matches!(event.what, What::Closed));
        gap(Some(hung_up.at), closed.map(|event| event.at))
    }

    fn zeros_where_masks_would_cancel(&self) -> usize {
        let taken =
            self.events.iter().filter_map(|event| if let What::Took(sums) = &event.what { Some(sums) } else { None });
        taken.map(|sums| greedy::zeros_where_masks_would_cancel(&self.scheme, sums)).sum()
    }

    fn query_bytes(&self) -> impl Iterator<Item = u8> {
        self.opened.values().flatten().flatten().copied()
    }

    fn agreement_between_servers(&self) -> usize {
        let last = self.opened.values().filter_map(|queries| queries.last());
        last.array_combinations().map(|[one, other]| agreement(one, other)).sum()
    }

    fn attempts_in_pairs(&self) -> impl Iterator<Item = [&Vec<u8>; 2]> {
        self.opened.values().flat_map(|queries| queries.iter().array_combinations())
    }

    fn agreement_between_attempts(&self, most_bytes: usize) -> usize {
        self.attempts_in_pairs().map(|[one, other]| agreement(&one[..one.len().min(most_bytes)], other)).sum()
    }

    fn tickets(&self) -> impl Iterator<Item = u32> {
        self.queries()
            .filter_map(|event| if let Request::Ask(ask) = event.request()? { Some(ask.ticket) } else { None })
    }

    /// The attack that works for 5 servers: the seat at whose points the last queries look most like unit vectors,
    /// and what they are there.
    fn interpolate(&self) -> f64 {
        let axes = self.queries().last().and_then(Event::request).map(axes_of).unwrap_or_default();
        let scheme = &axes.scheme(&self.scheme);
        let known: Vec<(u8, &Vec<u8>)> =
            self.opened.iter().filter_map(|(&share, queries)| Some((alpha(scheme, share), queries.last()?))).collect();
        let length = known.iter().map(|(_, query)| query.len()).min().unwrap_or(0);
        let secret = |seat, at: usize| {
            let factor = at * scheme.lanes * scheme.axes / length;
            let point = beta(scheme, seat, factor / scheme.axes);
            known.iter().fold(0, |sum, &(x, query)| {
                let others = || known.iter().map(|&(other, _)| other).filter(|&other| other != x);
                let weight = mul(vanishing(point, others()), inv(vanishing(x, others())));
                let scale = if factor.is_multiple_of(scheme.axes) { x ^ point } else { 1 };
                sum ^ mul(mul(weight, scale), query[at])
            })
        };
        let guesses = (0..scheme.seats).map(|seat| (seat, (0..length).map(|at| secret(seat, at)).collect_vec()));
        fingerprint(guesses.max_by_key(|(_, secrets)| secrets.iter().filter(|&&byte| byte <= 1).count()).into_iter())
    }
}

/// An event's kind and size.
fn outline(event: &Event) -> (&'static str, usize) {
    match &event.what {
        What::Opened => ("opened", 0),
        What::Hello(bytes) => ("hello", bytes.len()),
        What::Call(request, bytes) => (request.name(), bytes.len()),
        What::Cancelled => ("cancelled", 0),
        What::Replied => ("replied", 0),
        What::Took(_) => ("took", 0),
        What::HungUp => ("hung up", 0),
        What::Closed => ("closed", 0),
    }
}

/// Puts things that have no order of their own in an arbitrary but fixed one.
fn fingerprint(items: impl Iterator<Item = impl Hash>) -> f64 {
    let mut hasher = DefaultHasher::new();
    items.for_each(|item| item.hash(&mut hasher));
    hasher.finish() as f64
}

fn gap(from: Option<Instant>, to: Option<Instant>) -> f64 {
    from.zip(to).map_or(0.0, |(from, to)| to.saturating_duration_since(from).as_secs_f64())
}

fn agreement(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).filter(|(one, other)| one == other).count()
}

/// Whether they agree too well in any stretch, or all in all. Chance passes the second bound less than once in 10^16 times.
fn share_randomness(one: &[u8], other: &[u8]) -> bool {
    let by_chance = one.len().min(other.len()) as f64 / 256.0;
    let mut stretches = one.chunks(STRETCH).zip(other.chunks(STRETCH));
    stretches.any(|(one, other)| agreement(one, other) >= SUSPICIOUS_AGREEMENT)
        || agreement(one, other) as f64 >= by_chance + 12.0 * by_chance.sqrt() + SUSPICIOUS_AGREEMENT as f64
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn reuse_is_found_wherever_it_lies_in_a_long_query() {
        let mut rng = StdRng::seed_from_u64(0);
        let mut with_the_same = |is_reused: fn(usize) -> bool| {
            let (mut one, mut other) = (vec![0; 20_000], vec![0; 20_000]);
            rng.fill_bytes(&mut one);
            rng.fill_bytes(&mut other);
            (0..one.len()).filter(|&at| is_reused(at)).for_each(|at| other[at] = one[at]);
            share_randomness(&one, &other)
        };
        assert!((0..100).all(|_| !with_the_same(|_| false)));
        assert!(with_the_same(|at| at < 16) && with_the_same(|at| at >= 19_970) && with_the_same(|at| at % 50 == 0));
    }
}
