//! Keeps the catalog and the status current, by the clock. It never waits for the caller, so nothing that the caller's
//! thread does with a document can delay or stop it.

use std::cell::Cell;
use std::rc::Rc;

use lanternfold_protocol::timing::WATCH_PAUSE;
use serde_json::json;
use tokio::sync::{Mutex, Notify};

use crate::half::Half;
use crate::timers::{in_ms, now, roughly, sleep};

/// Until there is a listing nothing can be searched, so the first one is tried for more often.
const FIRST_LISTING_RETRY_MS: f64 = 5000.0;
/// Between two rounds it looks so often whether the listing has fallen behind.
const LOOKS_IN_A_ROUND: f64 = 60.0;
/// So that a page does not go on reporting an outage long after its end.
const OUTAGE_RETRY_MS: f64 = 30_000.0;

pub struct Upkeep {
    half: Rc<Half>,
    /// Whether the caller allows asking for news.
    follows: Rc<Cell<bool>>,
    is_held: Cell<bool>,
    next_round: Cell<f64>,
    hastened: Notify,
    /// Locked while the clock has something under way.
    turn: Mutex<()>,
}

impl Upkeep {
    pub fn new(half: Rc<Half>, follows: Rc<Cell<bool>>) -> Self {
        let (is_held, hastened, turn) = Default::default();
        Self { half, follows, is_held, next_round: now().into(), hastened, turn }
    }

    pub async fn run(self: Rc<Self>, every_ms: f64) {
        let look_ms = (every_ms / LOOKS_IN_A_ROUND).max(in_ms(WATCH_PAUSE));
        let (mut next_catch_up, mut gap_ms) = (f64::NEG_INFINITY, look_ms);
        loop {
            if self.is_held.get() {
                sleep(roughly(OUTAGE_RETRY_MS.min(every_ms))).await;
                continue;
            }
            let turn = self.turn.lock().await;
            if now() >= self.next_round.get() {
                let wait = if self.check_all().await { every_ms } else { OUTAGE_RETRY_MS };
                let can_search = self.half.client().is_large() || self.half.apart.has_listing().await;
                let wait = if can_search { wait } else { FIRST_LISTING_RETRY_MS };
                self.next_round.set(now() + roughly(wait.min(every_ms)));
            } else if now() >= next_catch_up && self.half.apart.is_listing_behind(self.follows.get()).await {
                // Each costs a pin, for every open page. So while writes or failures go on, they thin out to one a round.
                let was_calm = now() - next_catch_up > every_ms;
                gap_ms = if was_calm { look_ms } else { (2.0 * gap_ms).min(every_ms) };
                self.check_listing().await;
                next_catch_up = now() + roughly(gap_ms);
            }
            drop(turn);
            tokio::select! {
                () = sleep(roughly(look_ms).min(self.next_round.get() - now())) => {}
                () = self.hastened.notified() => {}
            }
        }
    }

    /// Somebody else has found one, and the clock looks again as soon as if it had done so itself.
    pub fn note_outage(&self) {
        self.next_round.set(self.next_round.get().min(now() + roughly(OUTAGE_RETRY_MS)));
        self.hastened.notify_one();
    }

    /// While it is held the clock starts nothing. Resolves once what it had started is over.
    pub async fn hold(&self, is_held: bool) {
        self.is_held.set(is_held);
        drop(self.turn.lock().await);
    }

    /// Returns whether the listing is now current, or the library is large and needs none.
    pub async fn check_listing(&self) -> bool {
        let refresh = async {
            match self.half.client().refresh_listing_unless_large().await? {
                Some(snapshot) => Ok(snapshot),
                // Only with the index does the caller learn that the library is large.
                None => self.half.client().refresh().await,
            }
        };
        let outcome = self.half.run(refresh).await;
        let check = match &outcome {
            Ok(snapshot) => json!({ "of": "listing", "snapshot": snapshot }),
            Err(problem) => json!({ "of": "listing", "problem": problem }),
        };
        self.half.tell(json!({ "check": check }));
        outcome.is_ok()
    }

    /// Returns whether all is well.
    async fn check_all(&self) -> bool {
        let index = || self.half.run(self.half.client().refresh());
        let catalog = async {
            if self.half.apart.has_listing().await {
                return tokio::join!(self.check_listing(), index()).0;
            }
            // On a first visit the index, which only retrievals need, leaves the line to the listing.
            (self.check_listing().await, index().await).0
        };
        let (is_current, is_answering) = tokio::join!(catalog, self.check_status());
        is_current && is_answering
    }

    /// Returns whether the library can answer.
    async fn check_status(&self) -> bool {
        let (check, is_answering) = match self.half.status().await {
            Ok((status, is_answering)) => (json!({ "of": "status", "status": status }), is_answering),
            Err(problem) => (json!({ "of": "status", "problem": problem }), false),
        };
        self.half.tell(json!({ "check": check }));
        is_answering
    }
}
