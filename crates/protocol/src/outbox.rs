//! The messages that wait for one connection, and the order in which their bytes leave.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::Priority;

/// A longer message is sent in parts of this size, between which others may pass.
pub const PART_BYTES: usize = 16 << 10;

/// A priority that has waited for this much of other messages sends next, so it gets about an eighth of a full line.
const MOST_PASSED_BYTES: usize = 7 * PART_BYTES;

/// Each priority sends one message at a time, so that the first is whole as soon as it can be. `T` is held until its
/// message has left.
pub struct Outbox<T = ()>([Lane<T>; Priority::ALL.len()]);

struct Lane<T> {
    messages: VecDeque<(u64, Bytes, T)>,
    /// Of the first message.
    sent: usize,
    passed_bytes: usize,
}

/// The next bytes of a message.
#[derive(Debug)]
pub struct Part {
    /// The number of the call that it belongs to.
    pub call: u64,
    /// Where in the message they begin.
    pub offset: usize,
    /// The length of the whole message.
    pub length: usize,
    /// The bytes.
    pub bytes: Bytes,
}

impl Part {
    /// Whether it is all of its message.
    pub fn is_whole(&self) -> bool {
        self.bytes.len() == self.length
    }
}

impl<T> Default for Outbox<T> {
    fn default() -> Self {
        Self(Priority::ALL.map(|_| Lane { messages: VecDeque::new(), sent: 0, passed_bytes: 0 }))
    }
}

impl<T> Outbox<T> {
    /// Puts a message behind those of its priority.
    pub fn push(&mut self, priority: Priority, call: u64, message: Bytes, held: T) {
        self.0[priority as usize].messages.push_back((call, message, held));
    }

    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|lane| lane.messages.is_empty())
    }

    /// Takes the next bytes to send, and with the last of a message what was held for it.
    pub fn next_part(&mut self, most_bytes: usize) -> Option<(Part, Option<T>)> {
        let waiting = || (0..self.0.len()).filter(|&lane| !self.0[lane].messages.is_empty());
        let starved = waiting().rfind(|&lane| self.0[lane].passed_bytes >= MOST_PASSED_BYTES);
        let chosen = starved.or(waiting().next())?;
        let (lane, later) = self.0[chosen..].split_first_mut()?;

        let (call, message, _) = lane.messages.front()?;
        let (offset, length) = (lane.sent, message.len());
        lane.sent += most_bytes.min(length - offset);
        let part = Part { call: *call, offset, length, bytes: message.slice(offset..lane.sent) };
        lane.passed_bytes = 0;
        for lane in later.iter_mut().filter(|lane| !lane.messages.is_empty()) {
            lane.passed_bytes += part.bytes.len();
        }
        let held = if lane.sent == length { lane.take(0) } else { None };
        Some((part, held))
    }

    /// Drops what is left of a call's message. If any was, says how many of its bytes had gone before.
    pub fn remove(&mut self, call: u64) -> Option<usize> {
        self.0.iter_mut().find_map(|lane| {
            let place = lane.messages.iter().position(|message| message.0 == call)?;
            let sent = if place == 0 { lane.sent } else { 0 };
            lane.take(place).map(|_| sent)
        })
    }
}

impl<T> Lane<T> {
    fn take(&mut self, place: usize) -> Option<T> {
        if place == 0 {
            self.sent = 0;
        }
        self.messages.remove(place).map(|(_, _, held)| held)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn on_a_full_line_the_first_passes_and_the_others_get_their_eighth() {
        let mut outbox = Outbox::default();
        for priority in Priority::ALL.into_iter().rev() {
            outbox.push(priority, priority as u64, vec![0; 800 * PART_BYTES].into(), ());
        }
        let calls = Vec::from_iter((0..800).map(|_| outbox.next_part(PART_BYTES).unwrap().0.call));
        assert_eq!(calls[..7], [0; 7]);
        for call in [1, 2] {
            let parts = calls.iter().filter(|&&it| it == call).count();
            assert!((80..=100).contains(&parts), "{call} sent {parts}");
        }
    }

    /// The model is a list for each priority, of which only the first message may move.
    #[test]
    fn messages_come_whole_and_in_the_order_of_their_priority_unless_they_are_removed() {
        for seed in 0..20 {
            let (mut dice, mut outbox) = (StdRng::seed_from_u64(seed), Outbox::default());
            let (mut lists, mut come) = (Priority::ALL.map(|_| Vec::<(u64, Bytes)>::new()), BTreeMap::new());
            for step in 0..2000 {
                match dice.random_range(0..10) {
                    0 | 1 => {
                        let (lane, length) = (dice.random_range(0..3), dice.random_range(0..60));
                        let message = Bytes::from_iter((0..length).map(|_| dice.random::<u8>()));
                        outbox.push(Priority::ALL[lane], step, message.clone(), step);
                        lists[lane].push((step, message));
                    }
                    2 => {
                        let call = step.saturating_sub(dice.random_range(0..20));
                        let waits = lists.iter().flatten().any(|message| message.0 == call);
                        assert_eq!(outbox.remove(call), waits.then(|| come.get(&call).map_or(0, Vec::len)));
                        lists.iter_mut().for_each(|list| list.retain(|message| message.0 != call));
                    }
                    _ => {
                        let Some(list) = lists.iter_mut().find(|list| !list.is_empty()) else {
                            assert!(outbox.is_empty() && outbox.next_part(10).is_none());
                            continue;
                        };
                        let ((part, held), (call, message)) = (outbox.next_part(10).unwrap(), &list[0]);
                        let bytes: &mut Vec<u8> = come.entry(*call).or_default();
                        assert_eq!((part.call, part.offset, part.length), (*call, bytes.len(), message.len()));
                        bytes.extend(part.bytes);
                        assert_eq!(held, (bytes == message).then_some(*call));
                        held.inspect(|_| drop(list.remove(0)));
                    }
                }
            }
        }
    }
}
