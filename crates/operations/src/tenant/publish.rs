//! Putting a signed roster in force. Nodes pass a roster on among themselves, so it cannot be called back from even
//! one: whatever could go wrong is looked for before the first is offered it.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::StreamExt;
use lanternfold_net::gather::newest_held;
use lanternfold_net::transport::Dialer;
use lanternfold_node::bad_input;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{GetRoster, GetStatus, OfferRoster, Status};
use lanternfold_protocol::timing::{CONNECT_LIMIT, NODE_PATIENCE};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{
    Cell, Charters, Credential, Node, PublicKey, Role, Roster, Signed, SigningKey, unix_seconds,
};
use lanternfold_protocol::{Membership, Network, Peer, Refusal};
use lanternfold_scheme::Scheme;
use tokio::time::{Instant, sleep, timeout};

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
        let started = Instant::now();
        let statuses = loop {
            let servers = old.cells.iter().chain(&new.cells).flat_map(|cell| &cell.servers);
            let statuses = ask(&network, servers, async |peer| peer.call(GetStatus).await).await;
            // A cell that was just added is ready a moment before the librarian's first commit lets it speak for the library.
            if check_cells(old, &new, gone, &statuses).is_ok() || started.elapsed() > NODE_PATIENCE {
                break statuses;
            }
            sleep(Duration::from_millis(200)).await;
        };
        let ahead = new.nodes().map(|(_, node)| node);
        let ahead = ahead.filter(|node| statuses.get(&node.key).is_some_and(|status| status.roster >= new.version));
        self.holders(&network, ahead, &signed, new.version).await?;
        // An old copy of this folder may have signed so often that its versions have overtaken the real ones.
        let servers = old.cells.iter().flat_map(|cell| &cell.servers);
        let ahead = servers.filter(|node| statuses.get(&node.key).is_some_and(|status| status.roster > old.version));
        self.holders(&network, ahead, &signed, old.version + 1).await?;
        check_cells(old, &new, gone, &statuses)?;
        check_departures(old, &new, gone, |key| statuses.contains_key(key))?;

        self.release(&new)?;
        let offer = async |peer: &Peer| peer.call(OfferRoster(signed.clone())).await;
        // These first: they must stop attesting before a librarian stops waiting for them.
        let leaving = old.cells.iter().flat_map(|cell| departed(cell, cell_of(&new, cell.id)));
        let told = ask(&network, leaving, offer).await;
        check_departures(old, &new, gone, |key| told.get(key).is_some_and(|&held| held >= new.version))?;
        // Librarians last: they commit under it at once, which takes servers that have let the new nodes in.
        let servers = new.cells.iter().flat_map(|cell| &cell.servers);
        ask(&network, servers, offer).await;
        ask(&network, new.relays.iter().chain(&new.librarians).chain(&old.relays), offer).await;

        let holders = self.holders(&network, new.nodes().map(|(_, node)| node), &signed, new.version).await?;
        for Cell { id, servers, .. } in &new.cells {
            let reached = servers.iter().filter(|node| holders.contains(&node.key)).count();
            let why = format!("only {reached} servers of cell {id} have roster {} so far", new.version);
            let again = crate::unavailable(format!("{why}; run `lanternfold tenant publish` when more are up"));
            ensure!(reached >= new.scheme.write_quorum(), again);
        }
        let unreached = new.nodes().filter(|(_, node)| !holders.contains(&node.key));
        let unreached = unreached.map(|(role, node)| (role, node.address.clone())).collect();
        Ok(Published { version: new.version, reached: holders.len(), unreached })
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
            let is_rival = !is_ours && held.open(&self.library()).map(|it| it.version >= lowest && !it.is_draft)?;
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

    /// Under a key and credential made for the occasion, so that the tenant's own key signs no handshake.
    pub(super) fn dialer(&self) -> Arc<dyn Network> {
        let key = SigningKey::generate();
        let credential = Credential {
            charters: self.charters.clone(),
            holder: "the tenant".into(),
            key: key.public(),
            role: Role::Reader,
            expires_unix_seconds: unix_seconds() + 3600,
            retrievals_per_second: 10,
        };
        Arc::new(Dialer::new(key, Some(Signed::new(&credential, self.key()))))
    }
}

/// Every commit will wait for each new cell, and a slice that loses one must have another that is whole.
fn check_cells(old: &Roster, new: &Roster, gone: bool, statuses: &BTreeMap<PublicKey, Status>) -> Result<()> {
    let quorum = new.scheme.write_quorum();
    let heard = |cell: &Cell| cell.servers.iter().filter_map(|node| statuses.get(&node.key)).collect::<Vec<_>>();
    for cell in &new.cells {
        let (id, running) = (cell.id, heard(cell).len());
        let why = format!("only {running} servers of cell {id} are running, and every write would wait for {quorum}");
        let has_newcomers = cell_of(old, id).is_none_or(|before| before.servers != cell.servers);
        ensure!(!has_newcomers || running >= quorum, crate::unavailable(format!("{why}; start the new ones first")));
        if let Some(before) = cell_of(old, id) {
            check_replacements(&new.scheme, before, cell, gone, statuses)?;
        }
    }
    let is_whole = |cell: &Cell| {
        let speaks = |status: &Status| status.head.is_some_and(|head| head.roster >= cell.since);
        heard(cell).iter().filter(|status| holds_its_shard(status) && speaks(status)).count() >= quorum
    };
    for Cell { id, slice, .. } in old.cells.iter().filter(|cell| cell_of(new, cell.id).is_none()) {
        ensure!(
            new.cells.iter().any(|cell| cell.slice == *slice && is_whole(cell)),
            crate::unavailable(format!(
                "cell {id} cannot retire until another cell of slice {slice} has {quorum} ready servers"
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

/// A server that has left without knowing it goes on attesting to an ever older head, and readers who have not heard
/// of the new roster believe it. Too few of them may be left to make a pin, even with the colluders' help.
fn check_departures(old: &Roster, new: &Roster, gone: bool, knows: impl Fn(&PublicKey) -> bool) -> Result<()> {
    for cell in old.cells.iter().filter(|_| !gone) {
        let unaware = departed(cell, cell_of(new, cell.id)).filter(|node| !knows(&node.key)).count();
        ensure!(
            unaware + old.scheme.colluders < old.scheme.pin_quorum(),
            crate::unavailable(format!(
                "{unaware} servers of cell {} cannot be told that they retire, and could pass an old snapshot off as \
                 the newest; bring them back, or if they will never run again, publish with --gone",
                cell.id
            ))
        );
    }
    Ok(())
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
