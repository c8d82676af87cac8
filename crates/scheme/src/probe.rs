//! How a relay proves which servers answered a query of its own wrongly.
//!
//! A *probe* is a query for an empty slot, so its answers are the values of one polynomial. If they are not, someone
//! lied, but a few spare answers cannot say who: liars can choose errors that look like other servers'.
//!
//! So the relay *examines* the probe. It sends one share's query to every server, and since the answers are then one
//! combination of the stored pieces, they have the code's own dimension: 24, with up to 16 to spare. That shows what
//! each server should answer to that query. The queries themselves are the values of a polynomial of dimension 8, so 8
//! such rounds show what each server should have answered to its own. What the liars do by then is too late to matter.

use lanternfold_field::{inv, mul};

use crate::linear::vanishing;
use crate::locate::locate;
use crate::{Fingerprint, Scheme};

/// The fingerprints of some answers of one width, by share.
pub type Fingerprints = Vec<(usize, Fingerprint)>;

impl Scheme {
    /// Whether these answers to a probe are consistent. Errors that pass this test cancel in a reader's fold too.
    pub fn answers_agree(&self, answers: &[(usize, Fingerprint)]) -> bool {
        let (points, values) = self.points_and_values(answers);
        points.len() <= self.interference() || locate(&points, &values, self.interference(), 0).succeeded.into()
    }

    /// An examination sends the queries of this many shares, from share 0 on, to every server.
    pub fn examination_rounds(&self) -> usize {
        self.axes * self.colluders
    }

    /// The shares whose `answers` to a probe were wrong, given all servers' answers in each round of its examination.
    /// One round is enough if every share was sent that round's query in the first place.
    ///
    /// `None` unless, in every round, `seats + colluders` answers agree. So no `colluders` liars can have an honest
    /// server named, however many servers are down.
    pub fn wrong_answers(&self, answers: &[(usize, Fingerprint)], rounds: &[Fingerprints]) -> Option<Vec<usize>> {
        let rounds: Vec<_> = rounds.iter().map(|round| self.right_answers(round)).collect::<Option<_>>()?;
        let asked: Vec<u8> = (0..rounds.len()).map(|share| self.alpha(share)).collect();
        let is_wrong = |&&(share, answer): &&(usize, Fingerprint)| {
            let point = self.alpha(share);
            let by_round: Vec<_> = rounds.iter().map(|(points, values)| interpolate(points, values, point)).collect();
            answer != interpolate(&asked, &by_round, point)
        };
        Some(answers.iter().filter(is_wrong).map(|&(share, _)| share).collect())
    }

    /// The points and values of `seats` answers to one query that are certain to be right.
    fn right_answers(&self, round: &[(usize, Fingerprint)]) -> Option<(Vec<u8>, Vec<Fingerprint>)> {
        let (points, values) = self.points_and_values(round);
        let beyond_doubt = round.len().checked_sub(self.seats + self.colluders)?;
        let located = locate(&points, &values, self.seats, beyond_doubt.min((round.len() - self.seats) / 2));
        let right = points.into_iter().zip(values).zip(located.wrong).filter(|&(_, wrong)| !bool::from(wrong));
        bool::from(located.succeeded).then(|| right.map(|(right, _)| right).take(self.seats).unzip())
    }

    fn points_and_values(&self, answers: &[(usize, Fingerprint)]) -> (Vec<u8>, Vec<Fingerprint>) {
        answers.iter().map(|&(share, fingerprint)| (self.alpha(share), fingerprint)).unzip()
    }
}

/// The value at `x` of the polynomial that has these values at these points.
fn interpolate(points: &[u8], values: &[Fingerprint], x: u8) -> Fingerprint {
    if let Some(known) = points.iter().position(|&point| point == x) {
        return values[known];
    }
    let whole = vanishing(x, points);
    let weights: Vec<u8> = points.iter().map(|&p| mul(whole, inv(mul(x ^ p, vanishing(p, points))))).collect();
    Fingerprint::combine(&weights, values)
}
