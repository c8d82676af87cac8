//! Connections on which nobody has been let in yet. No account can be charged for them, so they share one allowance of
//! places, memory and processor time.
//!
//! When places or memory run out, an earlier stranger is hung up on. Refusing the newcomer would let whoever holds
//! connections open keep everybody out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lanternfold_protocol::Allowance;
use lanternfold_protocol::timing::POLL_PAUSE;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

const PLACES: usize = 512;
/// A stranger keeps its place for at least this long, while later ones wait in the system's queue. Otherwise a crowd
/// that comes back after a restart can displace each of its members before any has finished.
const GRACE: Duration = Duration::from_millis(250);
/// Buffers that are freed and taken again on many threads cost up to twice their size, so a flood must keep few of them.
const BYTES: usize = 4 << 20;
/// The displaced may hold this much until they are gone. Beyond it, whoever needs more than [`MODEST_BYTES`] goes too.
const LEAVING_BYTES: usize = 2 * BYTES;
/// Room for a call and a usual pass.
const MODEST_BYTES: usize = 16 << 10;
/// For each thread that carries messages, of whose time this is about half.
const HANDSHAKES_PER_SECOND: f64 = 2000.0;

/// The strangers at one listening socket.
pub struct Strangers {
    state: Mutex<State>,
    handshakes: Allowance,
}

/// One connection, which counts as a stranger's until [`Self::note_known`].
pub struct Visitor {
    strangers: Arc<Strangers>,
    number: u64,
    /// Told when the connection must end at once.
    pub hang_up: Arc<Notify>,
}

#[derive(Default)]
struct State {
    /// In order of arrival.
    places: BTreeMap<u64, Place>,
    bytes: usize,
    /// What each of the displaced holds. In a flood it takes them a while to go.
    leaving: BTreeMap<u64, usize>,
    leaving_bytes: usize,
    last: u64,
}

struct Place {
    since: Instant,
    hang_up: Arc<Notify>,
    bytes: usize,
}

impl Strangers {
    /// None yet. Call it on the runtime that will serve them.
    pub fn new() -> Arc<Self> {
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        Arc::new(Self { state: Mutex::default(), handshakes: Allowance::new(HANDSHAKES_PER_SECOND * threads as f64) })
    }

    /// The next connection. If every place is taken, it gets the oldest stranger's.
    pub async fn accept(self: &Arc<Self>, listener: &TcpListener) -> (TcpStream, Visitor) {
        while !self.state.lock().has_room() {
            sleep(POLL_PAUSE).await;
        }
        let stream = loop {
            if let Ok((stream, _)) = listener.accept().await {
                break stream;
            }
            // Out of file descriptors, most likely.
            self.state.lock().displace_the_oldest();
            sleep(POLL_PAUSE).await;
        };
        let (state, hang_up) = (&mut *self.state.lock(), Arc::<Notify>::default());
        if state.places.len() == PLACES {
            state.displace_the_oldest();
        }
        state.last += 1;
        state.places.insert(state.last, Place { since: Instant::now(), hang_up: hang_up.clone(), bytes: 0 });
        (stream, Visitor { strangers: self.clone(), number: state.last, hang_up })
    }
}

impl Visitor {
    /// From now on an account answers for the connection.
    pub fn note_known(&self) {
        let state = &mut *self.strangers.state.lock();
        state.bytes -= state.places.remove(&self.number).map_or(0, |place| place.bytes);
        state.leaving_bytes -= state.leaving.remove(&self.number).unwrap_or(0);
    }

    /// Whether it has been told to hang up, to make room.
    pub fn is_displaced(&self) -> bool {
        self.strangers.state.lock().leaving.contains_key(&self.number)
    }

    /// Notes how much memory its unchecked requests hold now. If strangers then hold too much, those with most go.
    pub fn note_holding(&self, bytes: usize) {
        let state = &mut *self.strangers.state.lock();
        let Some(place) = state.places.get_mut(&self.number) else { return };
        state.bytes = state.bytes + bytes - std::mem::replace(&mut place.bytes, bytes);
        if bytes > MODEST_BYTES && state.leaving_bytes > LEAVING_BYTES {
            state.displace(Some(self.number));
        }
        while state.bytes > BYTES {
            let heaviest = state.places.iter().rev().max_by_key(|(_, place)| place.bytes);
            state.displace(heaviest.map(|(&number, _)| number));
        }
    }

    /// Waits for its turn at work that nobody can be charged for, which takes as long as this many handshakes.
    pub async fn pay(&self, handshakes: f64) {
        self.strangers.handshakes.wait_and_charge(handshakes).await;
    }

    /// As [`Self::pay`], once the other end has begun a handshake. Connections that stay silent cost nothing.
    pub async fn pay_for_handshake(&self, stream: &TcpStream) {
        _ = stream.readable().await;
        self.pay(1.0).await;
    }
}

impl Drop for Visitor {
    fn drop(&mut self) {
        self.note_known();
    }
}

impl State {
    fn has_room(&self) -> bool {
        self.places.len() < PLACES || self.places.values().next().is_some_and(|oldest| oldest.since.elapsed() > GRACE)
    }

    fn displace_the_oldest(&mut self) {
        self.displace(self.places.keys().next().copied());
    }

    fn displace(&mut self, number: Option<u64>) {
        if let Some((number, place)) = number.and_then(|number| self.places.remove_entry(&number)) {
            self.bytes -= place.bytes;
            self.leaving_bytes += place.bytes;
            self.leaving.insert(number, place.bytes);
            place.hang_up.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_crowd_waits_for_the_first_stranger_to_have_had_its_time() {
        let (listener, strangers) = (crate::transport::bind(([127, 0, 0, 1], 0).into()).unwrap(), Strangers::new());
        let (start, mut crowd) = (Instant::now(), Vec::new());
        for _ in 0..=PLACES {
            drop(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
            crowd.push(strangers.accept(&listener).await.1);
        }
        assert!(start.elapsed() > GRACE && crowd[0].is_displaced() && !crowd[1].is_displaced());
    }
}
