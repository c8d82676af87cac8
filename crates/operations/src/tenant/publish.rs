//! Putting a signed roster in force. Nodes pass a roster on among themselves, so it cannot be called back from even
//! one: whatever could go wrong is looked for before the first is offered it.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::StreamExt;
use lanternfold_net::gather::newest_held;
use lanternfold_net::transport::Dialer;
use lanternfold_node::bad_input;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{GetLacking, GetRoster, GetStatus, Lacking, OfferRoster, State, Status};
use lanternfold_protocol::timing::{CONNECT_LIMIT, NODE_PATIENCE};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{
    Cell, Charters, Credential, Node, PublicKey, Role, Roster, Signed, SigningKey, unix_seconds,
};
use lanternfold_protocol::{Membership, Network, Peer, Refusal};
use lanternfold_scheme::Scheme;
use tokio::time::{Instant, sleep, timeout};

use super::departures::Departures;
use super::succession::{cell_of, departed};
use super::{PUBLISHED, Tenant};
use crate::operator::holds_its_shard;

const NODES_AT_ONCE: usize = 128;

/// How putting a roster in force went.
pub struct Published {
    /// The roster's version.
    pub version: u64,
    /// How many of its nodes hold it.
    pub reached: usize,
    /// The others, who will hear of it from their peers.
    pub unreached: Vec<(Role, String)>,
    /// The addresses of nodes that only an undone roster lists, and that do not know of this one.
    pub strangers: Vec<String>,
}

impl Tenant {
    /// Offers the newest signed roster to its nodes, and to those that it retires. It can be repeated.
    /// `gone` is the tenant's word that the servers which leave and cannot be reached will never run again.
    pub async fn publish(&self, gone: bool) -> Result<Published> {
        let network = self.dialer();
        let published = self.publish_over(network.clone(), gone).await?;
        if !self.in_force()?.1.awaits_endorsement() {
            return Ok(published);
        }
        self.endorse(network.clone()).await?;
        self.publish_over(network, gone).await
    }

    /// Signs the second roster of a revocation or a change of root key. The servers have shut the old keys out by now, so
    /// no write of theirs can be acknowledged beyond the snapshot that it endorses.
    async fn endorse(&self, network: Arc<dyn Network>) -> Result<()> {
        let (signed, roster) = self.in_force()?;
        let members = Membership::new(self.library(), signed, network, |_| Ok(()))?.members();
        let held = newest_held(&members).await.ok_or_else(|| {
            crate::unavailable(
                "the old key is shut out, but readers still accept what it signed, because too few servers say \
                 which snapshot they hold; run `lanternfold tenant publish` when more are up",
            )
        })?;
        let head = Head::sign_for(&self.library(), held.id, held.committed_under, self.key());
        self.draft(&roster.endorsing(head, self.next_version()?))
    }

    async fn publish_over(&self, network: Arc<dyn Network>, gone: bool) -> Result<Published> {
        let (new, published) = (self.signed()?, self.published()?);
        let signed = Signed::new(&new, self.key());
        let old = published.iter().rfind(|(_, old)| old.version < new.version).map_or(&new, |(_, old)| old);
        let earlier = published.iter().map(|(_, roster)| roster).filter(|roster| roster.version < new.version);
        let mut departures = Departures::load(&self.dir, earlier.collect(), &new)?;
        let staying: BTreeSet<_> = new.nodes().map(|(_, node)| node.key).collect();
        let started = Instant::now();
        let statuses = loop {
            // A node that moves counts only if it replies at its new address.
            let leaving = old.nodes().filter(|(_, node)| !staying.contains(&node.key));
            let nodes = leaving.chain(new.nodes()).map(|(_, node)| node).chain(departures.untold());
            let mut statuses = ask(&network, nodes, async |peer| peer.call(GetStatus).await).await;
            if gone && !self.accepts_losses && old.cells.iter().any(|cell| cell_of(&new, cell.id).is_none()) {
                note_unfilled(&network, &new, &mut statuses).await;
            }
            // A cell that was just added is ready a moment before the librarian's first commit lets it speak for the library.
            if check_cells(old, &new, gone, &statuses).is_ok() || started.elapsed() > NODE_PATIENCE {
                break statuses;
            }
            sleep(Duration::from_millis(200)).await;
        };
        let ahead = new.nodes().map(|(_, node)| node);
        let ahead = ahead.filter(|node| statuses.get(&node.key).is_some_and(|status| status.roster >= new.version));
        let have_ours = self.holders(&network, ahead, &signed, new.version).await?;
        // An old copy of this folder may have signed so often that its versions have overtaken the real ones.
        let nodes = old.nodes().map(|(_, node)| node);
        let ahead = nodes.filter(|node| statuses.get(&node.key).is_some_and(|status| status.roster > old.version));
        self.holders(&network, ahead, &signed, old.version + 1).await?;
        // A server in service that is ahead and shows no roster has a notice, and it is not from this folder.
        let filed = published.last().map_or(new.version, |(_, roster)| roster.version);
        let has_notice =
            |key: &_, status: &Status| status.roster > filed && status.applied > 0 && !have_ours.contains(key);
        check_in_touch(old, gone, |key| statuses.get(key).is_some_and(|status| !has_notice(key, status)))?;
        check_places(old, &new, &statuses)?;
        check_cells(old, &new, gone, &statuses)?;
        // This roster would also put in force what an interrupted command left undone.
        if let Some(before) = departures.unfinished().filter(|_| !gone) {
            check_cells(before, &new, gone, &statuses)?;
        }
        departures.begin(old);
        departures.check(gone, |key| statuses.contains_key(key), "nothing was published")?;

        departures.save()?;
        self.file(&new)?;
        let offer = async |peer: &Peer| peer.call(OfferRoster(signed.clone())).await;
        // These first: they must stop attesting before a librarian stops waiting for them.
        let leaving: Vec<_> = departures.untold().filter(|node| statuses.contains_key(&node.key)).collect();
        let tell = async |roster: &Signed<Roster>, servers: &[&Node]| {
            let offer = async |peer: &Peer| peer.call(OfferRoster(roster.clone())).await;
            let held = ask(&network, servers.iter().copied(), offer).await;
            BTreeSet::from_iter(held.into_iter().filter(|&(_, held)| held >= new.version).map(|(key, _)| key))
        };
        // Any one of them could hand the roster to a librarian, so none gets it while the rest could still make a pin.
        if departures.unfinished().is_some() {
            let notice = new.notice_to(departures.untold().map(|node| node.key));
            let warned = tell(&Signed::new(&notice, self.key()), &leaving).await;
            departures.check(gone, |key| warned.contains(key), "this roster is filed, but it is not in force")?;
        }
        let told = tell(&signed, &leaving).await;
        let put_out = ask_strangers(&network, departures.strangers(), offer).await;
        let strangers = departures.end(|key| gone || told.contains(key) || put_out.contains_key(key))?;
        self.release(&new)?;
        // Librarians last: they commit under it at once, which takes servers that have let the new nodes in.
        let servers = new.cells.iter().flat_map(|cell| &cell.servers);
        ask(&network, servers, offer).await;
        ask(&network, new.relays.iter().chain(&new.librarians).chain(&old.relays), offer).await;

        let holders = self.holders(&network, new.nodes().map(|(_, node)| node), &signed, new.version).await?;
        for cell @ Cell { id, servers, .. } in &new.cells {
            let reached = servers.iter().filter(|node| holders.contains(&node.key)).count();
            let why = format!("only {reached} servers of cell {id} have roster {} so far", new.version);
            let again = crate::unavailable(format!("{why}; run `lanternfold tenant publish` when more are up"));
            ensure!(reached >= fewest_running(old, cell, gone), again);
        }
        let unreached = new.nodes().filter(|(_, node)| !holders.contains(&node.key));
        let unreached = unreached.map(|(role, node)| (role, node.address.clone())).collect();
        Ok(Published { version: new.version, reached: holders.len(), unreached, strangers })
    }

    /// Those of `nodes` that hold this very roster. Its version alone would not show that: a folder restored from a
    /// backup signs a version again, and a revocation in it would be lost without a word.
    async fn holders<'a>(
        &self,
        network: &Arc<dyn Network>,
        nodes: impl Iterator<Item = &'a Node>,
        ours: &Signed<Roster>,
        version: u64,
    ) -> Result<BTreeSet<PublicKey>> {
        let ours = encode(ours);
        let compare = async |peer: &Peer| {
            let held = peer.call(GetRoster { newer_than: version - 1 }).await?.ok_or(Refusal::Behind)?;
            let is_ours = encode(&held) == ours;
            // What an earlier root key signed is about to be replaced, whoever held that key.
            let lowest = version.max(self.charters.era() * Charters::VERSIONS);
            let rival = self.open_published(&held, &self.charters).filter(|it| it.version >= lowest);
            let is_rival = !is_ours && rival.is_some();
            Ok((is_ours, is_rival.then(|| peer.node.address.clone())))
        };
        let replies = ask(network, nodes, compare).await;
        if let Some(address) = replies.values().find_map(|(_, rival)| rival.as_ref()) {
            return Err(bad_input!(
                "the node at {address} holds a roster that this folder does not know of; \
                 copy that node's `roster` file into {}, and sign or revoke again",
                self.dir.join(PUBLISHED).display()
            )
            .into());
        }
        Ok(replies.into_iter().filter(|(_, (is_ours, _))| *is_ours).map(|(key, _)| key).collect())
    }

    /// What a node shows, if a node under these `charters` would take it. Any key that was ever the root, and any
    /// recovery keys that were replaced, can sign something that merely opens.
    pub(super) fn open_published(&self, shown: &Signed<Roster>, charters: &Charters) -> Option<Roster> {
        let roster = shown.open(&self.library()).ok()?;
        (roster.validate().is_ok() && !roster.is_draft && roster.charters.follow(charters)).then_some(roster)
    }

    /// Under a key and credential made for the occasion, so that the tenant's own key signs no handshake.
    pub(super) fn dialer(&self) -> Arc<dyn Network> {
        let key = SigningKey::generate();
        let credential = Credential {
            charters: self.charters.clone(),
            holder: "the tenant".into(),
            key: key.public(),
            role: Role::Admin,
            expires_unix_seconds: unix_seconds() + 3600,
            retrievals_per_second: 10,
        };
        Arc::new(Dialer::new(key, Some(Signed::new(&credential, self.key()))))
    }
}

/// As [`ask`], for nodes of a roster that may be a thief's. It may list any number that never reply, so all share one time
/// limit.
pub(super) async fn ask_strangers<'a, T>(
    network: &Arc<dyn Network>,
    strangers: impl Iterator<Item = &'a Node>,
    call: impl AsyncFn(&Peer) -> Result<T, Refusal>,
) -> BTreeMap<PublicKey, T> {
    let replies = Mutex::new(BTreeMap::new());
    let note = async |peer: &Peer| {
        let reply = call(peer).await?;
        replies.lock().expect("nothing panics under it").insert(peer.node.key, reply);
        Ok(())
    };
    _ = timeout(NODE_PATIENCE, ask(network, strangers, note)).await;
    replies.into_inner().expect("nothing panics under it")
}

/// An old copy of this folder would file one roster after another, until its versions had overtaken the real ones. A few
/// replies do not rule that out: [`Departures::check`] lets some servers leave untold, and no librarian is told.
fn check_in_touch(old: &Roster, gone: bool, answers: impl Fn(&PublicKey) -> bool) -> Result<()> {
    let needed = old.scheme.pin_quorum() - old.scheme.colluders;
    let needed = if gone { needed.min(old.scheme.seats) } else { needed };
    let heard = |cell: &Cell| cell.servers.iter().filter(|node| answers(&node.key)).count();
    let why = format!(
        "nothing was published: no cell has {needed} servers that answer this folder. If they are only down, run \
         `lanternfold tenant publish` when they are up. If you have retired them since this backup, leave them off"
    );
    ensure!(old.cells.iter().any(|cell| heard(cell) >= needed), crate::unavailable(why));
    Ok(())
}

/// A new server keeps the place that its draft gave it until it is joined and started again.
fn check_places(old: &Roster, new: &Roster, statuses: &BTreeMap<PublicKey, Status>) -> Result<()> {
    let newcomers = new.cells.iter().flat_map(|cell| departed(cell, cell_of(old, cell.id)));
    let places = |node: &'_ Node| Some((statuses.get(&node.key)?.place?, new.place_of(&node.key)?));
    let misplaced: Vec<_> = newcomers.filter(|node| places(node).is_some_and(|(own, due)| own != due)).collect();
    let Some((own, due)) = misplaced.first().and_then(|node| places(node)) else { return Ok(()) };
    Err(crate::unavailable(format!(
        "nothing was published: the server at {} was started with an earlier draft, for {own}, and would not hold \
         {due}. Have these run `lanternfold node join` with the newest roster, and restart: {}",
        misplaced[0].address,
        misplaced.iter().map(|node| node.address.as_str()).collect::<Vec<_>>().join(", ")
    ))
    .into())
}

/// How many of a cell's servers must take a roster. One that has lost more machines than may be replaced at once comes
/// back to a write quorum only over several rosters.
fn fewest_running(old: &Roster, cell: &Cell, gone: bool) -> usize {
    let replaces_some = cell_of(old, cell.id).is_some_and(|before| departed(before, Some(cell)).next().is_some());
    if gone && replaces_some { old.scheme.seats } else { old.scheme.write_quorum() }
}

/// The status of a server that waits for another replica does not say what it holds. Those of a cell that could not rebuild
/// all of its pieces alone are marked as catching up, which they would be if they ran.
async fn note_unfilled(network: &Arc<dyn Network>, new: &Roster, statuses: &mut BTreeMap<PublicKey, Status>) {
    for cell in &new.cells {
        let is_starting = |node: &&Node| statuses.get(&node.key).is_some_and(|it| it.state == State::Starting);
        let starting = Vec::from_iter(cell.servers.iter().filter(is_starting));
        if starting.is_empty() {
            continue;
        }
        // An old copy lacks nothing of its own snapshot. The newest is one that more servers have than may lie.
        let head_of = |node: &Node| statuses.get(&node.key)?.head;
        let mut numbers = Vec::from_iter(cell.servers.iter().filter_map(head_of).map(|head| head.number()));
        numbers.sort();
        let newest = numbers.into_iter().nth_back(new.scheme.colluders).unwrap_or(0);
        let speaks = |node: &&Node| head_of(node).is_some_and(|it| it.roster >= cell.since && it.number() >= newest);
        let lists = ask(network, cell.servers.iter().filter(speaks), async |peer| peer.call(GetLacking).await).await;
        // A full list may have been cut short.
        let lists =
            Vec::from_iter(lists.into_values().map(|Lacking(roots)| roots).filter(|it| it.len() < Lacking::MOST));
        let mut lacking = BTreeMap::<_, usize>::new();
        lists.iter().flat_map(BTreeSet::from_iter).for_each(|root| *lacking.entry(root).or_default() += 1);
        if lists.len() - lacking.into_values().max().unwrap_or(0) < new.scheme.seats {
            for node in starting {
                statuses.entry(node.key).and_modify(|status| status.state = State::CatchingUp);
            }
        }
    }
}

/// Every commit will wait for each new cell, and a slice that loses one must have another that is whole.
fn check_cells(old: &Roster, new: &Roster, gone: bool, statuses: &BTreeMap<PublicKey, Status>) -> Result<()> {
    let quorum = new.scheme.write_quorum();
    let heard = |cell: &Cell| cell.servers.iter().filter_map(|node| statuses.get(&node.key)).collect::<Vec<_>>();
    for cell in &new.cells {
        if let Some(before) = cell_of(old, cell.id) {
            check_replacements(&new.scheme, before, cell, gone, statuses)?;
        }
        let (id, running) = (cell.id, heard(cell).len());
        let why = format!("only {running} servers of cell {id} are running, and every write would wait for {quorum}");
        let has_newcomers = cell_of(old, id).is_none_or(|before| before.servers != cell.servers);
        let are_enough = !has_newcomers || running >= fewest_running(old, cell, gone);
        ensure!(are_enough, crate::unavailable(format!("{why}; start the new ones first")));
    }
    let is_whole = |cell: &Cell, may_be_waiting: bool| {
        let speaks = |status: &Status| status.head.is_some_and(|head| head.roster >= cell.since);
        let holds = |status: &Status| holds_its_shard(status) || (may_be_waiting && status.state == State::Starting);
        heard(cell).iter().filter(|status| holds(status) && speaks(status)).count() >= quorum
    };
    for retiring @ Cell { id, slice, .. } in old.cells.iter().filter(|cell| cell_of(new, cell.id).is_none()) {
        // A cell that has started all at once is not ready until it hears from this one, or this roster comes.
        let is_lost = gone && heard(retiring).len() < new.scheme.pin_quorum();
        let other_way = match is_lost {
            true => {
                ". If the others run, they may lack what only this cell can rebuild. Only if it cannot be brought back, \
                 add --accept-losses, and then run `lanternfold give-up`"
            }
            false => "",
        };
        ensure!(
            new.cells.iter().any(|cell| cell.slice == *slice && is_whole(cell, is_lost)),
            crate::unavailable(format!(
                "cell {id} cannot retire until another cell of slice {slice} has {quorum} ready servers{other_way}"
            ))
        );
    }
    Ok(())
}

/// A new server runs long before it holds anything. So servers leave a cell only while it has a write quorum that holds
/// the documents without them. If they are gone for good, nothing is lost by saying so while the rest can rebuild them.
fn check_replacements(
    scheme: &Scheme,
    before: &Cell,
    after: &Cell,
    gone: bool,
    statuses: &BTreeMap<PublicKey, Status>,
) -> Result<()> {
    let leaving: Vec<_> = departed(before, Some(after)).collect();
    let holding = after.servers.iter().filter(|node| statuses.get(&node.key).is_some_and(holds_its_shard)).count();
    let (quorum, seats) = (scheme.write_quorum(), scheme.seats);
    let may_be_gone = holding >= seats && leaving.iter().all(|node| !statuses.contains_key(&node.key));
    if leaving.is_empty() || holding >= quorum || (gone && may_be_gone) {
        return Ok(());
    }
    let other_way = if may_be_gone { ". If the old servers' disks are lost already, publish with --gone" } else { "" };
    Err(crate::unavailable(format!(
        "cell {} would be left with only {holding} servers that hold the documents, and with fewer than {seats} they \
         are lost for good. Keep the old servers' disks, and publish again when {quorum} of those that stay are \
         ready{other_way}",
        after.id
    ))
    .into())
}

/// The replies of those nodes that give one.
pub(super) async fn ask<'a, T>(
    network: &Arc<dyn Network>,
    nodes: impl Iterator<Item = &'a Node>,
    call: impl AsyncFn(&Peer) -> Result<T, Refusal>,
) -> BTreeMap<PublicKey, T> {
    let one = async |node: &Node| {
        let peer = Peer::new(node.clone(), network.clone());
        let began = Instant::now();
        for _ in 0..3 {
            match timeout(NODE_PATIENCE, call(&peer)).await.ok()? {
                // One that hangs up may be restarting. One that kept us waiting would only do so again.
                Err(Refusal::Unreachable | Refusal::Broken) if began.elapsed() < CONNECT_LIMIT => {
                    sleep(Duration::from_millis(200)).await
                }
                reply => return Some((node.key, reply.ok()?)),
            }
        }
        None
    };
    let replies = futures::stream::iter(nodes.collect::<BTreeSet<_>>()).map(one).buffer_unordered(NODES_AT_ONCE);
    replies.filter_map(std::future::ready).collect().await
}
