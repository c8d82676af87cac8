//! Keeping an eye on the servers: which are ready, and which answer wrongly.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lanternfold_catalog::Head;
use lanternfold_gather::{Breadth, Gathering};
use lanternfold_protocol::messages::{Ask, GetManifests, GetStatus, State, Sum};
use lanternfold_protocol::{Fleet, Peer, Refusal, offload};
use tokio::time::{sleep, timeout};

use crate::{RETRIEVAL_LIMIT, Relay};

const WATCH_PAUSE: Duration = Duration::from_millis(500);
const PROBE_PAUSE: Duration = Duration::from_secs(1);

impl Relay {
    /// Also keeps the connections open, so that no retrieval waits for one.
    pub(crate) async fn watch_servers(&self) {
        loop {
            let fleet = self.membership.fleet();
            let scheme = fleet.roster.scheme;
            let look = async |peer: &Peer| {
                let status = timeout(WATCH_PAUSE, peer.call(GetStatus)).await.ok().and_then(Result::ok);
                let status = status.filter(|status| status.state == State::Ready);
                self.standings.set_ready(peer, status.is_some());
                status?.head
            };
            let look_at_slice = async |slice| {
                let cells = self.cells(&fleet, slice);
                let look_at_share = |share: usize| {
                    join_all(cells.iter().map(|&cell| look(&fleet.cells[cell][share])).collect::<Vec<_>>())
                };
                let shares = join_all((0..scheme.servers).map(look_at_share)).await;
                shares.into_iter().filter_map(|replicas| replicas.into_iter().flatten().next()).collect::<Vec<Head>>()
            };
            let (slices, ()) =
                tokio::join!(biased; join_all((0..scheme.slices).map(look_at_slice)), sleep(WATCH_PAUSE));

            let ready = slices.iter().map(Vec::len).min().unwrap_or(0);
            let mut heads = slices.concat();
            heads.sort_by_key(Head::number);
            // Not the newest, which might be a liar's, or so new that few have applied it.
            let head = heads.get(heads.len() / 2).copied().filter(|head| fleet.verify(head).is_ok());
            let mut status = self.status.lock();
            status.trouble =
                (ready < scheme.write_quorum()).then(|| format!("only {ready} shares are ready, as seen from here"));
            status.state = if status.trouble.is_none() { State::Ready } else { State::Blocked };
            status.head = head.or(status.head);
            status.applied = status.head.map_or(0, |head| head.number());
        }
    }

    /// A relay cannot check masked answers, and readers must not report failures. So it makes retrievals of its own.
    pub(crate) async fn probe_servers(&self) {
        for turn in 0.. {
            let fleet = self.membership.fleet();
            // However many relays there are, a cell is probed no more than a few times a second.
            let sharing = fleet.relays.len() * fleet.roster.scheme.slices / fleet.cells.len();
            sleep(PROBE_PAUSE + PROBE_PAUSE / 4 * sharing as u32).await;
            let Some(head) = self.status.lock().head else { continue };
            let probe_slice = async |slice| {
                let cells = self.cells(&fleet, slice);
                timeout(RETRIEVAL_LIMIT, self.probe(&fleet, cells[turn % cells.len()], head)).await
            };
            join_all((0..fleet.roster.scheme.slices).map(probe_slice)).await;
        }
    }

    /// To as few servers as can lie, a probe is like any retrieval, and it touches every byte of their shards. It asks for
    /// the stripe that is always empty: knowing the outcome leaves enough spare answers to name all of them.
    async fn probe(&self, fleet: &Arc<Fleet>, cell: usize, head: Head) -> Result<(), Refusal> {
        let (scheme, slice) = (fleet.roster.scheme, fleet.roster.cells[cell].slice);
        let manifest = self.manifests(GetManifests { newest: head.id, above: head.number() - 1 }).await?;
        let stripes = manifest[0].stripe_count as usize;
        let queries = scheme.query(scheme.slot(stripes, 0), Ask::stripes(stripes), &mut rand::rng());
        let (sealed, masks) = Ask::seal(fleet, head.id, queries);
        let mut gathering =
            Gathering::new(fleet, &[cell], &self.standings, Breadth::Everyone, head, &sealed, rand::random());
        gathering.enough().await?;
        let (answers, servers) = gathering.with_spares().await;

        let wrong = offload(move || {
            let width = answers.widths().next()?;
            let sums = Sum::unmask_all(&masks, slice, &answers.of_width(width));
            scheme.locate_liars(&sums.iter().map(|(share, sum)| (*share, &sum[..])).collect::<Vec<_>>(), width, None)
        });
        let Some(wrong) = wrong.await else {
            tracing::error!(cell = fleet.roster.cells[cell].id, "too many servers answer wrongly to tell which");
            return Ok(());
        };
        for (share, server) in servers {
            if self.standings.judge(&server, !wrong.contains(&share)) {
                tracing::error!(share, address = server.node.address, "a server answers wrongly, and is left out");
            }
        }
        Ok(())
    }
}
