//! What the answers to one retrieval show together: which servers were late, and what delayed them all. Times are in seconds.

use lanternfold_protocol::runtime::Instant;

use crate::gather::forecast::Forecast;

/// One server's query.
#[derive(Clone, Copy)]
pub struct Query {
    forecast: Forecast,
    sums: usize,
    asked: Instant,
    /// How long its answer took in all, and how much of that at the server.
    answer: Option<(f32, f32)>,
}

impl Query {
    pub fn new(forecast: Forecast, sums: usize, asked: Instant) -> Self {
        Self { forecast, sums, asked, answer: None }
    }

    pub fn note_answer(&mut self, took: f32, now: Instant) {
        self.answer = Some(((now - self.asked).as_secs_f32(), took));
    }

    /// Unless nothing was known of its server.
    fn late_after(&self, waited: f32) -> Option<f32> {
        (self.forecast.wait > 0.0).then(|| waited - self.forecast.due(self.sums))
    }
}

/// How much longer than its round trip the middle answer was on its way, if at least so many `answers` tell.
pub fn common_delay(queries: &[Option<Query>], answers: usize) -> Option<f32> {
    let known = queries.iter().flatten().filter(|query| query.forecast.wait > 0.0);
    median(known.filter_map(|it| it.answer.map(|(waited, took)| waited - took - it.forecast.round_trip)), answers)
}

/// How late each query was, by its position. What delayed most of them alike is left out, since no spare helps with that.
pub fn latenesses(queries: &[Option<Query>], answers: usize, now: Instant) -> impl Iterator<Item = (usize, f32)> {
    let common = median(queries.iter().flatten().filter_map(|query| query.late_after(query.answer?.0)), answers);
    queries.iter().enumerate().filter_map(move |(at, query)| {
        let query = query.as_ref()?;
        let late = query.late_after(query.answer.map_or((now - query.asked).as_secs_f32(), |it| it.0))? - common?;
        match query.answer {
            Some(_) => Some((at, late)),
            // It would have been later still, by as much as a late one is.
            None => (late > 0.0).then_some((at, late + query.forecast.spread)),
        }
    })
}

fn median(values: impl Iterator<Item = f32>, fewest: usize) -> Option<f32> {
    let mut values = Vec::from_iter(values);
    let middle = (values.len() >= fewest.max(1)).then_some(values.len() / 2)?;
    Some(*values.select_nth_unstable_by(middle, f32::total_cmp).1)
}
