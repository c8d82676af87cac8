//! What one gatherer has found each server to be like. It steers whom to ask, and never affects what is believed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lanternfold_protocol::Peer;
use lanternfold_trust::PublicKey;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A server that answered wrongly stays out for this long, and after that until it answers a probe rightly.
const SENTENCE: Duration = Duration::from_secs(30);
/// After this long without an answer, a server's wait counts for half.
const FADING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Standings {
    servers: Mutex<BTreeMap<PublicKey, Arc<Mutex<Standing>>>>,
}

#[derive(Default)]
pub(crate) struct Standing {
    /// A moving average of the time to answer, and when it last moved.
    wait: Option<(Duration, Instant)>,
    queries_out: u32,
    unready: bool,
    convicted: Option<Instant>,
}

/// Lower is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    /// A server that seems to be down or behind is asked only when the others will not do.
    pub troubled: bool,
    pub wait: Duration,
    pub queries_out: u32,
}

/// A query that is out. However it ends, the standing learns from it.
pub(crate) struct Outstanding {
    standing: Arc<Mutex<Standing>>,
    since: Instant,
    answered: bool,
}

impl Standings {
    pub fn set_ready(&self, peer: &Peer, ready: bool) {
        self.of(peer).lock().unready = !ready;
    }

    /// Records whether a server's answer to a probe was right. Returns whether that is news of a liar.
    pub fn judge(&self, peer: &Peer, right: bool) -> bool {
        let standing = self.of(peer);
        let convicted = &mut standing.lock().convicted;
        let news = !right && convicted.is_none();
        *convicted = if right { convicted.filter(|at| at.elapsed() < SENTENCE) } else { Some(Instant::now()) };
        news
    }

    pub fn liars(&self) -> Vec<PublicKey> {
        self.servers.lock().iter().filter(|(_, standing)| standing.lock().is_convicted()).map(|(&key, _)| key).collect()
    }

    /// The positions of the `count` best among `servers`.
    pub(crate) fn quickest(&self, servers: &[Arc<Peer>], count: usize) -> Vec<usize> {
        let mut order: Vec<usize> = (0..servers.len()).collect();
        order.sort_by_cached_key(|&at| self.of(&servers[at]).lock().rank(&servers[at]));
        order.truncate(count);
        order
    }

    pub(crate) fn of(&self, peer: &Peer) -> Arc<Mutex<Standing>> {
        self.servers.lock().entry(peer.node.key).or_default().clone()
    }
}

impl Standing {
    pub fn is_convicted(&self) -> bool {
        self.convicted.is_some()
    }

    pub fn usual_wait(&self) -> Duration {
        self.wait.map_or(Duration::ZERO, |(wait, _)| wait)
    }

    pub fn rank(&self, peer: &Peer) -> Rank {
        // Old news fades, so that a server that was left out for being slow gets to show whether it still is.
        let wait =
            self.wait.map_or(Duration::ZERO, |(wait, at)| wait.div_f32(1.0 + at.elapsed().div_duration_f32(FADING)));
        let health = peer.health();
        // A server that has just stopped looks as quick as ever, but for its silence.
        Rank {
            troubled: self.unready || health.is_doubtful(),
            wait: wait.max(health.silence),
            queries_out: self.queries_out,
        }
    }
}

impl Outstanding {
    pub fn new(standing: Arc<Mutex<Standing>>) -> Self {
        standing.lock().queries_out += 1;
        Self { standing, since: Instant::now(), answered: false }
    }

    pub fn answered(mut self) {
        self.answered = true;
    }
}

impl Drop for Outstanding {
    fn drop(&mut self) {
        let (standing, waited) = (&mut *self.standing.lock(), self.since.elapsed());
        standing.queries_out -= 1;
        // Of a query that went unanswered we know only that it would have taken longer.
        let sample = if self.answered { waited } else { waited.mul_f32(1.25) };
        let wait = match standing.wait {
            Some((wait, _)) if !self.answered && sample < wait => return,
            Some((wait, at)) if at.elapsed() < Duration::from_secs(1) => (wait * 3 + sample) / 4,
            Some((wait, _)) => (wait + sample) / 2,
            None => sample,
        };
        standing.wait = Some((wait, Instant::now()));
    }
}
