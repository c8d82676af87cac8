//! Putting a signed roster in force. Nodes pass a roster on among themselves, so it cannot be called back from even
//! one: whatever could go wrong is looked for before the first is offered it.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::StreamExt;
use lanternfold_net::gather::{newest_held, newest_held_by_any_cell};
use lanternfold_net::transport::Dialer;
use lanternfold_node::bad_input;
use lanternfold_protocol::catalog::{Head, SnapshotId};
use lanternfold_protocol::messages::{
    GetLacking, GetManifests, GetRoster, GetStatus, Lacking, OfferRoster, State, Status,
};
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
        let published = self.publish_through(network.clone(), gone).await?;
        if !self.in_force()?.1.awaits_endorsement() {
            return Ok(published);
        }
        self.endorse(network.clone()).await?;
        self.publish_through(network, gone).await
    }

    /// Signs the second roster of a revocation, a change of root key or a loss. The servers have the first by now, so no
    /// write that it shuts out can be acknowledged beyond the snapshot that it endorses.
    async fn endorse(&self, network: Arc<dyn Network>) -> Result<()> {
        let (signed, roster) = self.in_force()?;
        let members = Membership::new(self.library(), signed, network, |_| Ok(()))?.members();
        let held =
            if self.accepts_losses { newest_held_by_any_cell(&members).await } else { newest_held(&members).await };
        let held = held.ok_or_else(|| {
            let meanwhile = match roster.is_declaring_a_loss() {
                true => "writes are stopped, but nothing is given up yet",
                false => "the old key is shut out, but readers still accept what it signed",
            };
            crate::unavailable(format!(
                "{meanwhile}, because too few servers say \
                 which snapshot they hold; run `lanternfold tenant publish` when more are up. A cell that waits for \
                 another, or is behind it, does not count, since it may be from old copies. Only if the other cannot be \
                 brought back, add --gone --accept-losses, which drops every write that only it holds",
            ))
        })?;
        // No node would take that roster, nor any that follows it.
        let why = format!(
            "the servers hold snapshot {}, which an earlier loss gave up for good. Put back the disks that the library \
             went on with, and run `lanternfold tenant publish`",
            held.id.number
        );
        ensure!(!roster.has_lost(held.id, held.committed_under), crate::unavailable(why));
        let head = Head::sign_for(&self.library(), held.id, held.committed_under, self.key());
        self.draft(&roster.endorsing(head, self.next_version()?))
    }

    async fn publish_through(&self, network: Arc<dyn Network>, gone: bool) -> Result<Published> {
        self.require_current_draft()?;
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
            let retiring = old.cells.iter().filter(|cell| cell_of(&new, cell.id).is_none());
            if let Some(since) = retiring.map(|cell| cell.since).max().filter(|_| !self.accepts_losses) {
                let newest = Newest::shown_in(&statuses, &self.library(), old, &new);
                note_outdated(&network, &new, newest, since, &mut statuses).await;
                if gone {
                    note_unfilled(&network, &new, newest, &mut statuses).await;
                }
            }
            // A cell that was just added is ready a moment before the librarian's first commit lets it speak for the library.
            if check_cells(old, &new, gone, self.accepts_losses, &statuses).is_ok() || started.elapsed() > NODE_PATIENCE
            {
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
        let is_filed = published.iter().any(|(filed, _)| encode(filed) == encode(&signed));
        if !is_filed {
            check_librarians(&network, old, &new, &statuses).await?;
        }
        check_cells(old, &new, gone, self.accepts_losses, &statuses)?;
        // This roster would also put in force what an interrupted command left undone.
        if let Some(before) = departures.unfinished().filter(|_| !gone) {
            check_cells(before, &new, gone, self.accepts_losses, &statuses)?;
        }
        // The list was saved before the roster was filed. Whoever has come off it since may have been switched off.
        departures.begin(old, |key| !is_filed || statuses.contains_key(key));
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
        ask(&network, new.cells.iter().flat_map(|cell| &cell.servers), offer).await;
        ask(&network, new.relays.iter().chain(&new.librarians).chain(&old.relays), offer).await;

        let holders = self.holders(&network, new.nodes().map(|(_, node)| node), &signed, new.version).await?;
        for cell @ Cell { id, servers, .. } in &new.cells {
            let reached = servers.iter().filter(|node| holders.contains(&node.key)).count();
            let why = format!("only {reached} servers of cell {id} have roster {} so far", new.version);
            let again = crate::unavailable(format!("{why}; run `lanternfold tenant publish` when more are up"));
            let ends_a_loss = gone && old.cells.iter().any(|cell| cell_of(&new, cell.id).is_none());
            let needed = if ends_a_loss { new.scheme.seats } else { fewest_running(old, cell, gone) };
            ensure!(reached >= needed, again);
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
            let held = peer.call(GetRoster::newer_than(version - 1)).await?.ok_or(Refusal::Behind)?;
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

/// A mistyped address must not take the place of the only one at which a librarian answers.
async fn check_librarians(
    network: &Arc<dyn Network>,
    old: &Roster,
    new: &Roster,
    statuses: &BTreeMap<PublicKey, Status>,
) -> Result<()> {
    let Some(added) = new.librarians.iter().find(|node| !old.librarians.contains(node)) else { return Ok(()) };
    if new.librarians.iter().any(|node| statuses.contains_key(&node.key)) {
        return Ok(());
    }
    let former = old.librarians.iter().filter(|node| !new.librarians.contains(node));
    let why = format!(
        "nothing was published: no librarian of this roster answers, so every write would fail. Start the one at {}, or \
         mend its address and sign again",
        added.address
    );
    ensure!(ask(network, former, async |peer| peer.call(GetStatus).await).await.is_empty(), crate::unavailable(why));
    Ok(())
}

/// How many of a cell's servers must take a roster. One that has lost more machines than may be replaced at once comes
/// back to a write quorum only over several rosters.
fn fewest_running(old: &Roster, cell: &Cell, gone: bool) -> usize {
    let replaces_some = cell_of(old, cell.id).is_some_and(|before| departed(before, Some(cell)).next().is_some());
    if gone && replaces_some { old.scheme.seats } else { old.scheme.write_quorum() }
}

/// The newest snapshot that anybody knows to be committed. A cell that is all old copies cannot say that it lacks it.
#[derive(Clone, Copy)]
struct Newest(SnapshotId);

impl Newest {
    /// By the librarians' registers and by every valid head. None unless a librarian has shown one or the other.
    fn shown_in(
        statuses: &BTreeMap<PublicKey, Status>,
        library: &PublicKey,
        old: &Roster,
        new: &Roster,
    ) -> Option<Self> {
        let is_valid = |head: &Head| head.verify(library, old).is_ok() && !head.signer_is_revoked(new);
        let signed = |status: &Status| status.head.filter(is_valid).map(|head| head.id);
        let librarians = old.librarians.iter().filter(|node| !new.revoked.contains(&node.key));
        let librarians = librarians.filter_map(|node| statuses.get(&node.key));
        let known = librarians.filter_map(|status| status.committed.or_else(|| signed(status))).max()?;
        Some(Self(statuses.values().filter_map(signed).fold(known, Ord::max)))
    }

    /// Whether a server with this `head` has it. The power may have failed when it was committed and not yet published.
    async fn is_with(self, server: &Peer, head: Head) -> bool {
        let Self(newest) = self;
        match newest.number.saturating_sub(head.number()) {
            0 => true,
            1 => server.call(GetManifests { newest, above: head.number() }).await.is_ok(),
            _ => false,
        }
    }
}

/// Servers from copies that are older than a cell do not wait for it, and say that they are ready. Those that lack the `newest`
/// snapshot are marked as catching up. If nobody shows that, so are those with no commit `since` the retiring cells were added.
async fn note_outdated(
    network: &Arc<dyn Network>,
    new: &Roster,
    newest: Option<Newest>,
    since: u64,
    statuses: &mut BTreeMap<PublicKey, Status>,
) {
    let is_in_doubt = |head: Head| newest.map_or(head.roster < since, |Newest(id)| head.number() < id.number);
    let is_doubted = |status: &Status| status.state == State::Ready && status.head.is_some_and(is_in_doubt);
    let servers = new.cells.iter().flat_map(|cell| &cell.servers);
    let doubted = Vec::from_iter(servers.filter(|node| statuses.get(&node.key).is_some_and(is_doubted)));
    // Asked again, since any number of commits may have come between its status and the librarian's.
    let has_it = async |peer: &Peer| match newest.zip(peer.call(GetStatus).await?.head) {
        Some((newest, head)) if newest.is_with(peer, head).await => Ok(()),
        _ => Err(Refusal::Behind),
    };
    let current = ask(network, doubted.iter().copied(), has_it).await;
    for node in doubted.into_iter().filter(|node| !current.contains_key(&node.key)) {
        statuses.entry(node.key).and_modify(|status| status.state = State::CatchingUp);
    }
}

/// The status of a server that has yet to make sure that it is current does not say what it holds. Those of a cell that could not rebuild
/// all of its pieces alone are marked as catching up, which they would be if they ran.
async fn note_unfilled(
    network: &Arc<dyn Network>,
    new: &Roster,
    newest: Option<Newest>,
    statuses: &mut BTreeMap<PublicKey, Status>,
) {
    for cell in &new.cells {
        let is_starting = |node: &&Node| statuses.get(&node.key).is_some_and(|it| it.state == State::Starting);
        let starting = Vec::from_iter(cell.servers.iter().filter(is_starting));
        if starting.is_empty() {
            continue;
        }
        // An old copy lacks nothing of its own snapshot. One that more servers have than may lie counts whoever signed it.
        let head_of = |node: &Node| statuses.get(&node.key)?.head;
        let mut numbers = Vec::from_iter(cell.servers.iter().filter_map(head_of).map(|head| head.number()));
        numbers.sort();
        let usual = numbers.into_iter().nth_back(new.scheme.colluders).unwrap_or(0);
        let speaks = |node: &&Node| head_of(node).is_some_and(|it| it.roster >= cell.since && it.number() >= usual);
        let lacks = async |peer: &Peer| match newest.zip(head_of(&peer.node)) {
            Some((newest, head)) if newest.is_with(peer, head).await => peer.call(GetLacking).await,
            _ => Err(Refusal::Behind),
        };
        let lists = ask(network, cell.servers.iter().filter(speaks), lacks).await;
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
fn check_cells(
    old: &Roster,
    new: &Roster,
    gone: bool,
    accepts_losses: bool,
    statuses: &BTreeMap<PublicKey, Status>,
) -> Result<()> {
    let quorum = new.scheme.write_quorum();
    let heard = |cell: &Cell| cell.servers.iter().filter_map(|node| statuses.get(&node.key)).collect::<Vec<_>>();
    for cell in &new.cells {
        if let Some(before) = cell_of(old, cell.id) {
            check_replacements(&new.scheme, before, cell, gone, accepts_losses, statuses)?;
        }
        let (id, running) = (cell.id, heard(cell).len());
        let why = format!("only {running} servers of cell {id} are running, and every write would wait for {quorum}");
        let has_newcomers = cell_of(old, id).is_none_or(|before| before.servers != cell.servers);
        let are_enough = !has_newcomers || running >= fewest_running(old, cell, gone);
        ensure!(are_enough, crate::unavailable(format!("{why}; start the new ones first")));
    }
    let holders = |cell: &Cell, other_is_lost: bool| {
        let speaks = |status: &Status| status.head.is_some_and(|head| head.roster >= cell.since);
        let will_do = |status: &Status| other_is_lost && (accepts_losses || status.state == State::Starting);
        heard(cell).iter().filter(|status| (holds_its_shard(status) || will_do(status)) && speaks(status)).count()
    };
    for retiring @ Cell { id, slice, .. } in old.cells.iter().filter(|cell| cell_of(new, cell.id).is_none()) {
        // A cell that has started all at once may not be ready, for want of a librarian or of the newest snapshot.
        // And with too few to rebuild the rest, this one cannot be mended.
        let is_lost = gone && heard(retiring).len() < new.scheme.pin_quorum().max(new.scheme.seats);
        // So few can rebuild the others, but may be unable to begin until this roster comes.
        let needed = if is_lost { new.scheme.seats } else { quorum };
        let other_way = match is_lost && !accepts_losses {
            true => {
                ". If the others run, they may lack what only this cell can rebuild, or be from old copies. It takes a \
                 librarian that runs, with its register, to rule that out. Only if what is missing cannot be brought back, add \
                 --accept-losses, and then run `lanternfold give-up`"
            }
            false if !accepts_losses => ". Those that may be from old copies do not count",
            false => "",
        };
        ensure!(
            new.cells.iter().any(|cell| cell.slice == *slice && holders(cell, is_lost) >= needed),
            crate::unavailable(format!(
                "cell {id} cannot retire until another cell of slice {slice} has {needed} ready servers{other_way}"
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
    accepts_losses: bool,
    statuses: &BTreeMap<PublicKey, Status>,
) -> Result<()> {
    let leaving: Vec<_> = departed(before, Some(after)).collect();
    let staying = || after.servers.iter().filter_map(|node| statuses.get(&node.key));
    let holding = staying().filter(|status| holds_its_shard(status)).count();
    let (quorum, seats) = (scheme.write_quorum(), scheme.seats);
    let are_silent = leaving.iter().all(|node| !statuses.contains_key(&node.key));
    // A stripe can be given up only on the word of servers that lack it, so the gone ones must be replaced first.
    let is_accepted = accepts_losses && staying().filter(|status| status.head.is_some()).count() >= seats;
    if leaving.is_empty() || holding >= quorum || (gone && are_silent && (holding >= seats || is_accepted)) {
        return Ok(());
    }
    let other_way = match are_silent {
        true if holding >= seats => ". If the old servers' disks are lost already, publish with --gone",
        true if !accepts_losses => {
            ". Only if too many disks are lost for good, publish with --gone --accept-losses, and then run \
             `lanternfold give-up`"
        }
        _ => "",
    };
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
