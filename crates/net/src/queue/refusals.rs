//! Whom a queue has lately turned away. A queue that sheds is short, so this is what shows each line's demand.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lanternfold_protocol::runtime::Instant;

pub struct Refusals<L> {
    in_order: VecDeque<(Instant, L)>,
    by_line: BTreeMap<L, usize>,
}

impl<L: Ord + Copy> Refusals<L> {
    pub fn new() -> Self {
        Self { in_order: VecDeque::new(), by_line: BTreeMap::new() }
    }

    pub fn note(&mut self, line: L, now: Instant) {
        self.in_order.push_back((now, line));
        *self.by_line.entry(line).or_default() += 1;
    }

    /// Drops those of this `age` or more.
    pub fn forget(&mut self, now: Instant, age: Duration) {
        while let Some((_, line)) = self.in_order.pop_front_if(|(at, _)| now - *at >= age) {
            let count = self.by_line.get_mut(&line).expect("each refusal is counted");
            *count -= 1;
            if *count == 0 {
                self.by_line.remove(&line);
            }
        }
    }

    pub fn count(&self) -> usize {
        self.in_order.len()
    }

    pub fn of(&self, line: &L) -> usize {
        self.by_line.get(line).copied().unwrap_or(0)
    }
}
