//! The calling end.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;

use crate::messages::Call;
use crate::timing::{BEAT, LINK_PATIENCE, SLOWEST_LINE};
use crate::trust::Node;
use crate::trust::encoding::{decode_sharing, encode};
use crate::{LineClock, Progress, Refusal};

/// A way to reach nodes: TLS over TCP, or a simulation.
pub trait Network: Send + Sync {
    /// A link to `node`, which has yet to connect.
    fn link(&self, node: &Node) -> Arc<dyn Link>;

    /// The bytes that have come over all its links, if it counts them. They tell a slow link from a stalling node.
    fn received_bytes(&self) -> Option<u64> {
        None
    }

    /// The clock of the line that its links share. Without one of its own, only pauses are left out.
    fn clock(&self) -> Arc<LineClock> {
        Arc::default()
    }

    /// Whether its links lead to servers too. A page's lead only to relays and librarians.
    fn reaches_servers(&self) -> bool {
        true
    }

    /// A browser sends a request again by itself if its connection breaks before the reply has begun, and shows only the
    /// second reply. So there, the refusal of a write may be that of a copy of one that was applied.
    fn may_send_twice(&self) -> bool {
        false
    }

    /// Whoever does a relay's work for this device if the roster lists no relay, as `lanternfold open` does for its page.
    fn stand_in(&self) -> Option<Node> {
        None
    }
}

/// An authenticated way to one node, which connects when it is used and again after it breaks.
#[async_trait::async_trait]
pub trait Link: Send + Sync {
    /// Sends the request at most once. Dropping the future cancels the node's work on it.
    /// Fails once the node has been silent for [`LINK_PATIENCE`], but a live node may take any time.
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal>;

    /// As [`Self::call`], and counts its bytes in `progress`. A link that cannot see them move counts them at the end.
    async fn call_watched(&self, request: Bytes, progress: &Progress) -> Result<Bytes, Refusal> {
        let sent = request.len();
        let reply = self.call(request).await?;
        progress.note_sent(sent);
        progress.note_received(reply.len());
        Ok(reply)
    }

    /// What its latest calls have shown.
    fn health(&self) -> Health;
}

/// What the latest calls have shown. An unused link learns nothing, so this may be old news.
#[derive(Clone, Copy, Debug, Default)]
pub struct Health {
    /// The last connection, or the last try at one, failed.
    pub down: bool,
    /// How long ago the oldest request was made that nothing at all has been heard since. A device counts that by its [`LineClock`].
    pub silence: Duration,
    /// How long ago anything was last heard from the node, asked for or not.
    pub unheard: Duration,
}

impl Health {
    /// The silence after which a link is doubtful.
    pub const DOUBTFUL_AFTER: Duration = BEAT.saturating_mul(3);

    /// Whether it is time to ask someone else as well.
    pub fn is_doubtful(&self) -> bool {
        self.down || self.silence > Self::DOUBTFUL_AFTER
    }

    /// Whether the node is known to have been there a moment ago.
    pub fn is_up(&self) -> bool {
        !self.down && self.unheard < LINK_PATIENCE * 3 / 4
    }

    /// Whether the node has been gone for so long that waiting for it is futile.
    pub fn is_lost(&self) -> bool {
        self.silence > LINK_PATIENCE
    }
}

/// Another node of the library.
pub struct Peer {
    /// Its key and address.
    pub node: Node,
    network: Arc<dyn Network>,
    link: OnceLock<Arc<dyn Link>>,
    denies: AtomicBool,
    unanswered: Outstanding,
}

/// The bytes of the requests that may still be on their way.
#[derive(Default)]
pub struct Outstanding(AtomicU64);

impl Outstanding {
    /// So many more count until `call` ends or is dropped.
    pub async fn during<T>(&self, bytes: usize, call: impl Future<Output = T>) -> T {
        struct Counted<'a>(&'a AtomicU64, u64);
        impl Drop for Counted<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(self.1, Relaxed);
            }
        }
        self.0.fetch_add(bytes as u64, Relaxed);
        let _counted = Counted(&self.0, bytes as u64);
        call.await
    }

    /// Of all of them.
    pub fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Peer {
    /// A peer that `network` makes a link to when it is first called.
    pub fn new(node: Node, network: Arc<dyn Network>) -> Self {
        let (link, denies, unanswered) = Default::default();
        Self { node, network, link, denies, unanswered }
    }

    /// Sends one request, and decodes its reply.
    pub async fn call<C: Call>(&self, call: C) -> Result<C::Reply, Refusal> {
        let request = encode(&call.into());
        Ok(decode_sharing(&self.call_encoded(request.into()).await?)?)
    }

    /// As [`Self::call`], and counts its bytes in `progress` as they move.
    pub async fn call_watched<C: Call>(&self, call: C, progress: &Progress) -> Result<C::Reply, Refusal> {
        let request = encode(&call.into());
        Ok(decode_sharing(&self.exchange(request.into(), Some(progress)).await?)?)
    }

    /// As [`Self::call`], or `None` if the node is alive and takes longer than `limit`. That does not count the time which
    /// the slowest line needs for this request, and for ours ahead of it.
    pub async fn call_within<C: Call>(&self, limit: Duration, call: C) -> Option<Result<C::Reply, Refusal>> {
        let request = encode(&call.into());
        let limit = limit + self.time_to_send(request.len());
        let reply = self.clock().within(limit, self.call_encoded(request.into())).await?;
        Some(reply.and_then(|reply| Ok(decode_sharing(&reply)?)))
    }

    /// The longest that a request of so many bytes may need to reach it now.
    pub fn time_to_send(&self, bytes: usize) -> Duration {
        Duration::from_secs((self.unanswered.bytes() + bytes as u64) / SLOWEST_LINE)
    }

    /// For passing on somebody else's request.
    pub async fn call_encoded(&self, request: Bytes) -> Result<Bytes, Refusal> {
        self.exchange(request, None).await
    }

    async fn exchange(&self, request: Bytes, progress: Option<&Progress>) -> Result<Bytes, Refusal> {
        let (link, bytes) = (self.link.get_or_init(|| self.network.link(&self.node)), request.len());
        let call = match progress {
            Some(progress) => link.call_watched(request, progress),
            None => link.call(request),
        };
        let reply = self.unanswered.during(bytes, call).await;
        if matches!(reply, Ok(_) | Err(Refusal::Denied(_))) {
            self.denies.store(reply.is_err(), Relaxed);
        }
        reply
    }

    /// The clock by which to wait for it.
    pub fn clock(&self) -> Arc<LineClock> {
        self.network.clock()
    }

    /// Whether it has denied a call, and has served none since.
    pub fn denies(&self) -> bool {
        self.denies.load(Relaxed)
    }

    /// What the latest calls to it have shown.
    pub fn health(&self) -> Health {
        self.link.get().map_or(Health { unheard: Duration::MAX, ..Health::default() }, |link| link.health())
    }
}
