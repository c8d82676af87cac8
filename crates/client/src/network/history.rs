//! Fetching history by a route. The deadline waits for a download, so a relay must not be able to draw one out.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use lanternfold_net::gather::history::{Peers, Source, check_page, page};
use lanternfold_protocol::catalog::{Contents, Head, Manifest, SnapshotId};
use lanternfold_protocol::messages::{GetBlob, GetManifests, GetNews, News, ParkingId};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Network, Peer, Refusal};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::NetworkHalf;
use super::route::Route;

/// The time that relays may spend on pages of history that are neither full nor the last.
const SHORT_PAGES_LIMIT: Duration = Duration::from_secs(1);
/// A download has stalled if so long brings fewer bytes than the slowest link that we expect would carry. Replies do
/// not count: a few small ones, well spaced, would run out the deadline.
const STALL: Duration = Duration::from_secs(2);
const LEAST_BYTES: u64 = 32 << 10;
/// Every call gets this long, in case it was the device that spent the time before it.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);

/// A source of history that gives up on relays which stall or drip.
pub struct History<'a> {
    peers: Peers,
    at_hand: AtHand,
    /// `None` for the servers, of which another is asked when one is slow.
    pace: Option<Pace<'a>>,
}

/// What a relay has sent already, checked against the head that came with it. It is only ever looked up by hash.
#[derive(Default)]
pub struct AtHand {
    /// A chain, newest first.
    pub manifests: Vec<Arc<Manifest>>,
    /// Plain bytes.
    pub blobs: BTreeMap<Digest, Vec<u8>>,
}

/// A relay's news, once it has been checked.
pub struct Heard {
    pub head: Head,
    pub is_parked: bool,
}

struct Pace<'a> {
    network: &'a dyn Network,
    /// Since when the bytes are being counted, and how many had come by then. The first call sets it.
    counted_from: Mutex<Option<(Instant, u64)>>,
    on_short_pages: Mutex<Duration>,
}

impl NetworkHalf {
    /// A download is never hedged as a whole, so each call of it may turn to other relays.
    pub(super) fn history(&self, route: &Route, is_download: bool) -> History<'_> {
        let members = self.members();
        let Route::Relay(relay) = route else {
            return History {
                peers: Peers::new(members.servers(), self.options.home),
                at_hand: AtHand::default(),
                pace: None,
            };
        };
        let others = if is_download { self.relays.others(&members, relay) } else { Vec::new() };
        let (counted_from, on_short_pages) = Default::default();
        let pace = Pace { network: &*self.network, counted_from, on_short_pages };
        History {
            peers: Peers::new([relay].into_iter().chain(&others), 0),
            at_hand: AtHand::default(),
            pace: Some(pace),
        }
    }

    /// The relay's newest head. The manifests that come with it are left in `history`, and a newer roster is taken up.
    pub(super) async fn news(
        &self,
        relay: &Peer,
        history: &mut History<'_>,
        parked: Option<ParkingId>,
    ) -> Result<Heard, Refusal> {
        let after = self.index.id().map_or(0, |id| id.number);
        let pace = history.pace.as_ref().expect("news comes from a relay");
        let News { head, manifests, roster, is_parked } =
            pace.unless_stalled(relay.call(GetNews { after, parked })).await?;
        if roster > self.members().roster.version {
            self.membership.learn_from(relay).await?;
        }
        self.members().verify(&head)?;
        history.at_hand.manifests = check_page(&GetManifests { newest: head.id, above: after }, manifests)?;
        Ok(Heard { head, is_parked })
    }
}

#[async_trait::async_trait]
impl Source for History<'_> {
    async fn manifests(&self, wanted: GetManifests) -> Result<Vec<Arc<Manifest>>, Refusal> {
        if let Ok(page) = page(&wanted, |id| self.at_hand.manifest(id)) {
            return Ok(page);
        }
        let Some(pace) = &self.pace else { return self.peers.manifests(wanted).await };
        let (above, started) = (wanted.above, Instant::now());
        let page = pace.unless_stalled(self.peers.manifests(wanted)).await?;
        let is_full = page.iter().map(|manifest| manifest.bytes().len()).sum::<usize>() >= GetManifests::PAGE_BYTES;
        if !is_full && page.last().is_some_and(|oldest| oldest.number > above + 1) {
            *pace.on_short_pages.lock() += started.elapsed();
        }
        Ok(page)
    }

    async fn blob(&self, wanted: GetBlob) -> Result<Vec<u8>, Refusal> {
        if let Some(plain) = self.at_hand.blobs.get(&wanted.digest) {
            return Ok(plain.clone());
        }
        let Some(pace) = &self.pace else { return self.peers.blob(wanted).await };
        pace.unless_stalled(self.peers.blob(wanted)).await
    }

    async fn outline(&self, newest: SnapshotId) -> Result<(Arc<Manifest>, Option<Contents>), Refusal> {
        if let Some(manifest) = self.at_hand.manifest(newest) {
            return Ok((manifest, None));
        }
        let Some(pace) = &self.pace else { return self.peers.outline(newest).await };
        pace.unless_stalled(self.peers.outline(newest)).await
    }
}

impl History<'_> {
    pub fn starting_with(self, at_hand: AtHand) -> Self {
        Self { at_hand, ..self }
    }

    pub fn into_at_hand(self) -> AtHand {
        self.at_hand
    }
}

impl AtHand {
    fn manifest(&self, id: SnapshotId) -> Option<Arc<Manifest>> {
        let behind = self.manifests.first()?.number.checked_sub(id.number)?;
        self.manifests.get(behind as usize).filter(|manifest| manifest.id() == id).cloned()
    }
}

impl Pace<'_> {
    async fn unless_stalled<T>(&self, call: impl Future<Output = Result<T, Refusal>>) -> Result<T, Refusal> {
        let (mut call, received) = (pin!(call), || self.network.received_bytes().unwrap_or(0));
        let earliest_end = Instant::now() + LEAST_PATIENCE;
        while *self.on_short_pages.lock() < SHORT_PAGES_LIMIT {
            let (since, bytes) = *self.counted_from.lock().get_or_insert_with(|| (Instant::now(), received()));
            if let Ok(reply) = timeout_at(earliest_end.max(since + STALL), &mut call).await {
                return reply;
            }
            if received() < bytes + LEAST_BYTES {
                break;
            }
            // Unless another call has begun the next count already.
            self.counted_from.lock().take_if(|&mut (from, _)| from == since);
        }
        Err(Refusal::Broken)
    }
}
