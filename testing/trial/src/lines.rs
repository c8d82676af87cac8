//! Slow lines, one for each device, between two tun devices. `bench/lines` makes those, and starts this.
//!
//! Packets are delayed one by one, so TCP's handshake, slow start and pacing cost what they really do. A line belongs to
//! an address at the far end, and no device waits for another's packets.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use clap::Args;

/// As in a home router, a packet is dropped if the queue before it is longer than both of these.
const LONGEST_QUEUE: Duration = Duration::from_millis(100);
const LONGEST_QUEUE_BYTES: usize = 64 << 10;
/// Where an IPv4 packet has its addresses.
const SOURCE: Range<usize> = 12..16;
const DESTINATION: Range<usize> = 16..20;
/// A packet that leaves this long after it was due shows that the machine was short of processor.
const LATE: Duration = Duration::from_millis(2);
const REPORT_EVERY: Duration = Duration::from_secs(10);

/// The near tun device is standard input, and the far one standard output.
#[derive(Args)]
pub struct Lines {
    down_mbit_s: f64,
    up_mbit_s: f64,
    round_trip_ms: f64,
}

/// One direction of every line.
struct Direction {
    mbit_s: f64,
    delay: Duration,
    /// When each device's line will have sent all that is queued for it.
    free_at: HashMap<[u8; 4], Instant>,
}

/// Ordered by when it is due at the other end.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct InFlight {
    due: Instant,
    packet: Vec<u8>,
}

impl Lines {
    /// Returns once either tun device fails.
    pub fn run(self) -> io::Result<()> {
        let near = File::from(io::stdin().as_fd().try_clone_to_owned()?);
        let far = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let delay = Duration::from_secs_f64(self.round_trip_ms / 2000.0);
        let (down, up) = (Direction::new(self.down_mbit_s, delay), Direction::new(self.up_mbit_s, delay));
        let (to_near, to_far) = (near.try_clone()?, far.try_clone()?);
        thread::spawn(move || up.carry("up", far, to_near, SOURCE));
        down.carry("down", near, to_far, DESTINATION)
    }
}

impl Direction {
    fn new(mbit_s: f64, delay: Duration) -> Self {
        Self { mbit_s, delay, free_at: HashMap::new() }
    }

    /// When a packet that comes `now` reaches the other end of this device's line. `None` if it is dropped.
    fn admit(&mut self, device: [u8; 4], bytes: usize, now: Instant) -> Option<Instant> {
        let sending = |bytes: usize| Duration::from_secs_f64(bytes as f64 * 8e-6 / self.mbit_s);
        let free_at = self.free_at.entry(device).or_insert(now);
        if free_at.saturating_duration_since(now) > LONGEST_QUEUE.max(sending(LONGEST_QUEUE_BYTES)) {
            return None;
        }
        *free_at = now.max(*free_at) + sending(bytes);
        Some(*free_at + self.delay)
    }

    fn carry(mut self, name: &'static str, mut from: File, to: File, address: Range<usize>) -> io::Result<()> {
        let (send, sent) = mpsc::channel();
        thread::spawn(move || deliver(name, sent, to));
        let mut buffer = vec![0; 1 << 16];
        loop {
            let length = from.read(&mut buffer)?;
            let device = buffer[address.clone()].try_into().expect("an address has 4 bytes");
            if let Some(due) = self.admit(device, length, Instant::now()) {
                send.send(InFlight { due, packet: buffer[..length].to_vec() }).map_err(io::Error::other)?;
            }
        }
    }
}

/// Writes each packet when it is due, and says now and then how well it keeps up.
fn deliver(name: &str, sent: mpsc::Receiver<InFlight>, mut to: File) {
    let mut in_flight = BinaryHeap::<Reverse<InFlight>>::new();
    let (mut packets, mut late, mut reported) = (0u64, 0u64, Instant::now());
    loop {
        let next = in_flight.peek().map(|Reverse(first)| first.due.saturating_duration_since(Instant::now()));
        match sent.recv_timeout(next.unwrap_or(REPORT_EVERY)) {
            Ok(new) => in_flight.push(Reverse(new)),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        while in_flight.peek().is_some_and(|Reverse(first)| first.due <= Instant::now()) {
            let Reverse(InFlight { due, packet }) = in_flight.pop().expect("there is a first");
            packets += 1;
            late += u64::from(due.elapsed() > LATE);
            // A packet that the system will not take is lost, like any other.
            _ = to.write(&packet);
        }
        if reported.elapsed() >= REPORT_EVERY {
            eprintln!("lines {name}: {late} of {packets} packets were over {LATE:?} late");
            (packets, late, reported) = (0, 0, Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_waits_for_its_own_packets_alone_and_a_full_queue_drops() {
        let (ms, now) = (Duration::from_millis, Instant::now());
        // A packet of 1,500 bytes takes a millisecond.
        let mut direction = Direction::new(12.0, ms(15));
        let dues: Vec<_> = (0..200).map_while(|_| direction.admit([10, 0, 0, 1], 1500, now)).collect();
        assert_eq!((dues[0] - now, dues[1] - now, dues.len()), (ms(16), ms(17), 101));
        assert_eq!(direction.admit([10, 0, 0, 2], 1500, now), Some(now + ms(16)));
    }
}
