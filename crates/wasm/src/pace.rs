//! When a request may leave. The client decides what to send, and two rules hold it back in a page's way.
//!
//! **Sending and drawing are kept apart.** They share no thread, but they share the processors. A relay that holds a reply
//! back until a document is being drawn, and times the request that follows, can tell a PDF from a text. So once a
//! document's answers have come there is a *quiet*, in which no tab of this origin sends anything. Its length is chosen
//! beforehand: waiting for the drawing to end would tell the relay exactly how long it took.
//!
//! **What nobody waits for leaves at the ticks of a clock,** so a relay cannot choose its moment by when it replies.

use std::cell::Cell;
use std::rc::Rc;

use lanternfold_protocol::runtime::{Hold, spawn};
use lanternfold_protocol::timing::NEWS_PAUSE;
use tokio::sync::Notify;

use crate::timers::{in_ms, now, roughly, sleep};

/// The client makes these at ticks of its own.
const AT_TICKS: [&str; 2] = ["GetNews", "Prepare"];

pub struct Pace {
    /// How long a document is given to be drawn. With 0 there is never a quiet.
    quiet_ms: f64,
    /// Until when this tab may be drawing, and until when another may.
    own: Cell<f64>,
    others: Cell<f64>,
    /// Those that somebody is waiting for.
    operations: Cell<usize>,
    next_tick: Cell<f64>,
    changed: Notify,
}

impl Pace {
    pub fn start(quiet_ms: f64) -> Rc<Self> {
        let (never, next_tick) = (Cell::new(f64::NEG_INFINITY), Cell::new(now()));
        let (operations, changed) = Default::default();
        let pace = Rc::new(Self { quiet_ms, own: never.clone(), others: never, operations, next_tick, changed });
        spawn(pace.clone().hold_the_clock());
        pace
    }

    /// Whether somebody is waiting for the library.
    pub fn is_awaited(&self) -> bool {
        self.operations.get() > 0
    }

    /// Resolves once that is so, or is no longer so.
    pub async fn until_awaited(&self, is_awaited: bool) {
        while self.is_awaited() != is_awaited {
            self.changed.notified().await;
        }
    }

    /// Runs something that the caller or its `keepCurrent` has asked for.
    pub async fn awaiting<T>(&self, operation: impl Future<Output = T>) -> T {
        self.change(&self.operations, self.operations.get() + 1);
        let outcome = operation.await;
        self.change(&self.operations, self.operations.get() - 1);
        outcome
    }

    /// When the latest quiet ends, or ended.
    pub fn quiet_until(&self) -> f64 {
        self.own.get().max(self.others.get())
    }

    /// Keeps the quiet while `opening` runs, and for the whole length after it, as long as the document will be drawn. A
    /// relay chooses how many sums there are to unmask, and could otherwise use the quiet up before the drawing begins.
    pub async fn quietly(&self, opening: impl Future, will_be_drawn: impl Fn() -> bool, tell_other_tabs: impl Fn()) {
        let begin = || {
            if self.quiet_ms > 0.0 && will_be_drawn() {
                tell_other_tabs();
                self.change(&self.own, now() + roughly(self.quiet_ms));
            }
        };
        let renew = async {
            loop {
                begin();
                sleep(self.quiet_ms / 4.0).await;
            }
        };
        tokio::select! {
            biased;
            never = renew, if self.quiet_ms > 0.0 => never,
            _ = opening => begin(),
        }
    }

    /// The person has asked for another document in this tab, which ends the drawing of the last.
    pub fn end_own_quiet(&self) {
        self.change(&self.own, self.own.get().min(now()));
    }

    pub fn note_drawing_elsewhere(&self) {
        self.change(&self.others, self.others.get().max(now() + roughly(self.quiet_ms)));
    }

    /// Resolves when a request of this kind may leave.
    pub async fn turn_of(&self, kind: &str) {
        if AT_TICKS.contains(&kind) {
            // A busy processor makes timers late, and the lot hides by how much.
            sleep(rand::random_range(0.0..in_ms(NEWS_PAUSE) / 4.0)).await;
        } else if !self.is_awaited() {
            while self.next_tick.get() <= now() {
                self.next_tick.set(self.next_tick.get() + roughly(in_ms(NEWS_PAUSE)));
            }
            let tick = self.next_tick.get();
            while now() < tick && !self.is_awaited() {
                self.sleep_unless_changed(tick).await;
            }
        }
        self.until_no_quiet().await;
    }

    pub async fn until_no_quiet(&self) {
        while now() < self.quiet_until() {
            self.sleep_unless_changed(self.quiet_until()).await;
        }
    }

    /// While a quiet holds an operation up, the client's clock stands still. So no relay is late through it.
    async fn hold_the_clock(self: Rc<Self>) {
        loop {
            let is_held = || self.is_awaited() && now() < self.quiet_until();
            let hold = is_held().then(Hold::begin);
            while is_held() {
                self.sleep_unless_changed(self.quiet_until()).await;
            }
            drop(hold);
            self.changed.notified().await;
        }
    }

    fn change<T>(&self, cell: &Cell<T>, value: T) {
        cell.set(value);
        self.changed.notify_waiters();
    }

    async fn sleep_unless_changed(&self, until: f64) {
        tokio::select! {
            biased;
            () = self.changed.notified() => {}
            () = sleep(until - now()) => {}
        }
    }
}
