//! When a server's answer will come, as its last ones foretell. There is no I/O here, and no clock. Times are in seconds.
//!
//! The scan is foretold by what the server says of its load, which is fresh but may be false, plus how much longer than that
//! it has lately taken, which is true but a whole scan old. The rest of a wait is the link's: its round trip, and a time for
//! each sum. That time grows when the link or the gatherer's own intake fills, so a jam makes sums dearer and cannot feed itself.

use std::time::Duration;

use lanternfold_protocol::messages::{Answer, Load};
use lanternfold_protocol::timing::BEAT;

/// How late a server's answers are is a mean over about so many.
const ANSWERS_FOR_A_SPREAD: f32 = 32.0;
/// Near its limit a batch grows without end, and a query costs the others so many times what the server has worked out.
const NEAR_THE_LIMIT: f32 = 4.0;
/// A full batch gives a toll of so many waits. No more is believed.
const HIGHEST_TOLL: f32 = 4.0;
/// No server is taken to be more punctual than this.
pub const LEAST_SPREAD: f32 = 0.002;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Forecast {
    /// Until the answer, were its sums to take no time.
    pub wait: f32,
    pub each_sum: f32,
    /// By how much a late answer is late. The chance that it is still out falls by e in this time.
    pub spread: f32,
    /// What one more query adds to the waits of all the others at this server.
    pub toll: f32,
    pub round_trip: f32,
}

/// What an answer says of its server.
#[derive(Clone, Copy)]
pub struct Report {
    pub load: Load,
    pub took: f32,
    toll: f32,
}

/// What has been learned of one server.
#[derive(Default)]
pub struct Forecaster {
    pub load: Load,
    toll: f32,
    /// Beyond what it promised. That takes in its stalls and its lies.
    excess: f32,
    /// The least that a call has lately spent on the link.
    round_trip: Option<f32>,
    each_sum: f32,
    /// The means of how late its answers were, and of the square of that.
    lateness: [f32; 2],
}

impl Forecast {
    /// Servers are compared by answers of so many sums, before it is settled how many they are asked for.
    pub const USUAL_SUMS: usize = 2;

    /// When an answer of so many sums is as likely to have come as not.
    pub fn due(&self, sums: usize) -> f32 {
        self.wait + self.each_sum * sums as f32
    }

    /// Whether a server that has been silent for so long has missed a beat. It may have stopped.
    pub fn has_missed_a_beat(round_trip: f32, silence: Duration) -> bool {
        silence.as_secs_f32() > 1.25 * (BEAT.as_secs_f32() + round_trip)
    }

    /// When it has very likely come. The best server has the least.
    pub fn rank(&self) -> f32 {
        self.due(Self::USUAL_SUMS) + self.spread
    }

    /// The chance that such an answer is still out `at` this time.
    pub fn is_out(&self, sums: usize, at: f32) -> f32 {
        1.0 / (1.0 + ((at - self.due(sums)) / self.spread.max(LEAST_SPREAD)).exp())
    }
}

impl From<&Answer> for Report {
    fn from(answer: &Answer) -> Self {
        Self { load: answer.load, took: seconds(answer.took_ms), toll: seconds(answer.toll_ms) }
    }
}

impl Forecaster {
    /// Old news fades, so that a server that was left out for being slow gets to show whether it still is. After an `age`
    /// of 1 its load counts for half. The rest lasts twice as long, since being left out does not cure it.
    pub fn forecast(&self, age: f32) -> Forecast {
        let (load, fresh) = (seconds(self.load.wait_ms) / (1.0 + age), 1.0 / (1.0 + age / 2.0));
        let (round_trip, [late, squared]) = (self.round_trip.unwrap_or(0.0), self.lateness);
        Forecast {
            wait: (load + self.excess * fresh).max(0.0) + round_trip * fresh,
            each_sum: self.each_sum * fresh,
            // Exact if lateness is exponential, however seldom an answer is late. Rare long stalls weigh most.
            spread: fresh * squared / (2.0 * late + LEAST_SPREAD),
            toll: self.toll * if self.load.crowded { NEAR_THE_LIMIT } else { 1.0 },
            round_trip,
        }
    }

    pub fn note_round_trip(&mut self, took: f32) {
        // It creeps up, in case the route has changed.
        self.round_trip = Some(self.round_trip.map_or(took, |least| took.min(least + (took - least) / 1024.0)));
    }

    /// An answer of so many sums has come. The server had `promised` a wait when it was asked.
    pub fn note_answer(&mut self, report: Report, promised: Option<Load>, sums: usize, waited: f32, weight: f32) {
        let took = report.took.min(waited);
        self.note_round_trip(waited - took);
        let sending = waited - took - self.round_trip.unwrap_or(0.0);
        approach(&mut self.each_sum, sending / sums.max(1) as f32, weight);
        approach(&mut self.excess, beyond(promised.unwrap_or(report.load), took), weight);
        (self.load, self.toll) = (report.load, report.toll.min(HIGHEST_TOLL * waited));
    }

    /// Of a query that went unanswered we know only that it would have taken longer. Returns whether that is news.
    pub fn note_no_answer(&mut self, promised: Option<Load>, sums: usize, waited: f32, weight: f32) -> bool {
        let link = self.round_trip.unwrap_or(0.0) + self.each_sum * sums as f32;
        let excess = beyond(promised.unwrap_or_default(), waited * 1.25 - link);
        let is_news = excess >= self.excess;
        if is_news {
            approach(&mut self.excess, excess, weight);
        }
        is_news
    }

    /// An answer was so much later than foretold, beyond what the other servers' were.
    pub fn note_lateness(&mut self, late: f32) {
        let (late, weight) = (late.max(0.0), 1.0 / ANSWERS_FOR_A_SPREAD);
        approach(&mut self.lateness[0], late, weight);
        approach(&mut self.lateness[1], late * late, weight);
    }
}

/// How much longer than `promised` a scan `took`. A promise of over twice that earns no more credit, which would outlast the
/// promise and hide any stall.
fn beyond(promised: Load, took: f32) -> f32 {
    took - seconds(promised.wait_ms).min(2.0 * took.max(0.0))
}

fn approach(mean: &mut f32, sample: f32, weight: f32) {
    *mean += (sample - *mean) * weight;
}

fn seconds(milliseconds: u16) -> f32 {
    f32::from(milliseconds) / 1000.0
}
