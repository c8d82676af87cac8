//! Making sure, at a start, that the whole cell has not come back from old copies of its disks.
//!
//! Nothing on those disks tells that from a power cut. Every acknowledged head is in each cell, whatever its slice, so the others can.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lanternfold_net::gather::history::{self, Progress};
use lanternfold_net::gather::quorum::of_cell;
use lanternfold_protocol::catalog::{Head, Part, Summary};
use lanternfold_protocol::messages::{GetStatus, Lacking, OfferRoster, State};
use lanternfold_protocol::timing::{CHORE_PAUSE, CONNECT_LIMIT, LINK_PATIENCE, RETRY_PAUSE};
use lanternfold_protocol::{Members, Peer, Refusal};
use tokio::time::{sleep, timeout};

use crate::Server;
use crate::inventory::Inventory;
use crate::store::File;

/// What a server, or a quorum of a cell, says.
pub(crate) struct Word {
    /// None for empty disks.
    head: Option<Head>,
    /// Whether it has made sure of that head since its own start.
    is_running: bool,
}

impl Word {
    pub fn or_newer(&self, known: Head) -> Head {
        self.head.filter(|head| head.number() > known.number()).unwrap_or(known)
    }
}

impl Server {
    /// Returns the newest head, once every other cell has shown its own, or one that runs has, or our cell
    /// runs. A replica that is lost for good must be retired first, which is the tenant's word that nothing newer is left.
    pub(crate) async fn hear_the_other_replicas(&self, mut newest: Head, mut heard: BTreeSet<u32>) -> Head {
        let mut round = 0;
        loop {
            let members = &*self.members();
            let (own, id) = (self.own_cell(members), |at: usize| members.roster.cells[at].id);
            let unheard = Vec::from_iter((0..members.cells.len()).filter(|&at| !heard.contains(&id(at))));
            self.inventory.lock().awaited_replica = unheard.first().map(|&at| id(at));
            if unheard.is_empty() {
                return newest;
            }
            // A sibling speaks for its cell, since too few can be behind or lie to mislead a quorum of ours. For one that
            // is silent its cell is asked, but only one cell at a time, as there may be many.
            let in_turn = unheard[(self.share + round as usize) % unheard.len()];
            let ask = async |at: usize| {
                let sibling = &members.cells[at][self.share];
                if at == own || (at == in_turn && sibling.health().is_doubtful()) {
                    word_of_cell(members, at, self.scheme.pin_quorum(), at == own).await
                } else {
                    word_of(members, sibling).await
                }
            };
            let in_time = async |at: usize| (at, timeout(CONNECT_LIMIT, ask(at)).await);
            let mut words: FuturesUnordered<_> = unheard.iter().copied().chain([own]).map(in_time).collect();
            while let Some((at, word)) = words.next().await {
                let Ok(Ok(word)) = word else { continue };
                newest = word.or_newer(newest);
                heard.insert(id(at));
                if word.is_running || unheard.iter().all(|&at| heard.contains(&id(at))) {
                    return newest;
                }
            }
            round = u32::saturating_add(round, 1);
            sleep(CHORE_PAUSE.min(RETRY_PAUSE * round)).await;
        }
    }

    /// The id of a cell that was added without our knowing, if there is one. The copies may be from before that, and
    /// their roster gave us nobody to wait for. So we vouch for no head until we have made sure again.
    pub(crate) fn unknown_cell(&self, members: &Members, inventory: &Inventory) -> Option<u32> {
        let mut ids = members.roster.cells.iter().map(|cell| cell.id);
        let unknown = ids.find(|&id| !inventory.known_cells.contains(&id) && !self.membership.saw_added(id));
        unknown.filter(|_| inventory.informed && members.role_of(&self.key.public()).is_some())
    }

    /// Makes sure again, as at a start, whenever a roster brings such a cell.
    pub(crate) async fn hear_unknown_cells(self: &Arc<Self>) {
        loop {
            let own = self.until(|inventory| inventory.head.filter(|_| inventory.informed)).await;
            let members = self.members();
            if self.unknown_cell(&members, &self.inventory.lock()).is_none() {
                self.membership.until_replaced(&members).await;
                continue;
            }
            let known = self.inventory.lock().known_cells.clone();
            let newest = self.hear_the_other_replicas(own, known).await;
            if self.learn(newest).await.is_err() {
                sleep(CHORE_PAUSE).await;
                continue;
            }
            self.change(|inventory| {
                inventory.known_cells.extend(members.roster.cells.iter().map(|cell| cell.id));
                // Or a pin would still admit the snapshot of the copies.
                inventory.settled = inventory.head.map_or(0, |head| head.number());
            });
        }
    }

    /// Passes a roster that adds a cell on to the rest of our own at once. A reader that gets it from us counts none of them
    /// until they have it too, and their asking in turn takes longer than a read may.
    pub(crate) async fn tell_of_added_cells(&self) {
        let (me, mut before) = (self.key.public(), self.membership.given().roster.version);
        loop {
            let members = self.members();
            let tell = async |peer: &Peer| {
                if members.is_unaware(peer.call(GetStatus).await?.roster) {
                    peer.call(OfferRoster(members.signed.clone())).await?;
                }
                Ok::<_, Refusal>(())
            };
            if members.is_unaware(before) && members.role_of(&me).is_some() {
                let others = members.cells[self.own_cell(&members)].iter().filter(|peer| peer.node.key != me);
                join_all(Vec::from_iter(others.map(|peer| timeout(LINK_PATIENCE, tell(peer))))).await;
            }
            before = members.roster.version;
            self.membership.until_replaced(&members).await;
        }
    }

    /// What the disk lacks of its own head, while we wait for another replica and so apply nothing. The tenant must know
    /// that before it retires the other.
    pub(crate) async fn lacking_while_waiting(&self) -> Result<Lacking, Refusal> {
        let head = {
            let inventory = self.inventory.lock();
            inventory.head.filter(|_| !inventory.informed && inventory.awaited_replica.is_some())
        };
        let (head, progress) = (head.ok_or(Refusal::Behind)?, Progress::default());
        let update = history::fetch::<Summary>(&self.history(), None, head.id, &progress).await?;
        let mut summary = update.checkpoint.expect("who has nothing gets a checkpoint");
        update.manifests.iter().try_for_each(|manifest| summary.apply(manifest))?;

        let volumes = summary.archive().volumes().filter_map(|volume| volume.coded.roots.get(self.slice).copied());
        let volumes = Vec::from_iter(volumes);
        // The reading goes on after this call, and what it has not reached counts as lacking.
        self.change(|inventory| inventory.volumes.check(&volumes));
        _ = self.soon(|inventory| (inventory.volumes.unchecked() == 0).then_some(())).await;

        let on_disk = self.store.list().await.map_err(|_| Refusal::Behind)?;
        let is_held = |file: &File| on_disk.binary_search(file).is_ok() && !self.store.is_set_aside(file);
        let stripes = summary.stripes().iter().flatten().filter_map(|stripe| stripe.roots.get(self.slice));
        let stripes = stripes.filter(|&&root| !is_held(&File::Piece(root)));
        let inventory = self.inventory.lock();
        let volumes =
            volumes.iter().filter(|&&root| !is_held(&File::Volume(root)) || inventory.volumes.is_unread(&root));
        Ok(Lacking(stripes.chain(volumes).copied().take(Lacking::MOST).collect()))
    }
}

/// The word of as many servers of `cell` as are `needed`. If they `must_run`, those that are starting do not count.
pub(crate) async fn word_of_cell(
    members: &Members,
    cell: usize,
    needed: usize,
    must_run: bool,
) -> Result<Word, Refusal> {
    let servers = &members.cells[cell];
    let ask = async |share: usize| {
        let word = word_of(members, &servers[share]).await?;
        if must_run && !word.is_running { Err(Refusal::Missing) } else { Ok(word.head) }
    };
    let heads = of_cell(servers, needed, None, ask).await?;
    Ok(Word { head: heads.into_iter().filter_map(|(_, head)| head).max_by_key(Head::number), is_running: must_run })
}

async fn word_of(members: &Members, server: &Peer) -> Result<Word, Refusal> {
    let status = server.call(GetStatus).await?;
    // It may be of a librarian that our roster, being as old as our disk, does not list yet.
    status.head.iter().try_for_each(|head| members.verify(head))?;
    // One that is blocked may be starting too. It applies nothing before it has made sure.
    let is_running = status.state != State::Starting && status.applied > 0;
    // One that has not heard of some cell has not waited for it either.
    Ok(Word { head: status.head, is_running: is_running && members.are_all_cells_in(status.roster) })
}
