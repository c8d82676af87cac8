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
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{GetStatus, OfferRoster, Status};
use lanternfold_protocol::timing::{CONNECT_LIMIT, NODE_PATIENCE};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Credential, EpochCause, Node, PublicKey, Role, Roster, Signed, unix_seconds};
use lanternfold_protocol::{Membership, Network, Peer, Refusal};
use tokio::time::{Instant, sleep};

use super::departures::Departures;
use super::succession::departed;
use super::{Tenant, Undone};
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
    /// What a new root key took over from rosters that the old one signed at the last moment.
    pub undone: Option<Undone>,
}

impl Tenant {
    /// Offers the newest signed roster to its nodes, and to those that it replaces. It can be repeated.
    /// `gone` is the tenant's word that the servers which leave and cannot be reached will never run again.
    pub async fn publish(&self, gone: bool) -> Result<Published> {
        if self.pending_draft()?.is_none() && !self.overruled()?.is_empty() {
            let (roster, vault) = self.next()?;
            self.draft_next(roster, vault)?;
        }
        let (published, first) = (self.publish_one(gone).await?, self.in_force()?.1);
        if !first.awaits_endorsement() {
            return Ok(published);
        }
        let undone = if first.has_a_new_root() { self.take_over_late_rosters().await? } else { None };
        if undone.is_some() {
            self.publish_one(gone).await?;
        }
        self.endorse().await?;
        Ok(Published { undone, ..self.publish_one(gone).await? })
    }

    /// The same, but it stops at the first of two rosters.
    pub async fn publish_one(&self, gone: bool) -> Result<Published> {
        self.publish_through(self.dialer(), gone).await
    }

    /// Signs the second roster of a revocation, a change of root key or a loss. The servers have the first by now, so no
    /// write that it shuts out can be acknowledged beyond the snapshot that it endorses.
    pub async fn endorse(&self) -> Result<()> {
        let (signed, mut roster) = self.in_force()?;
        let members = Membership::new(self.library(), signed, self.dialer(), |_| Ok(()))?.members();
        let held = newest_held(&members).await.ok_or_else(|| {
            let meanwhile = match roster.is_declaring_a_loss() {
                true => "writes are stopped, but nothing is given up yet",
                false => "the old key is shut out, but readers still accept what it signed",
            };
            crate::unavailable(format!(
                "{meanwhile}, because too few servers say \
                 which snapshot they hold; run `lanternfold tenant publish` when more are up",
            ))
        })?;
        // A loss that was taken over from an undone roster, and that the servers belie, is a thief's.
        let endorsed = roster.endorsement.map_or(0, |it| it.since);
        roster.epochs.retain(|epoch| {
            let is_taken_over =
                epoch.cause == EpochCause::Loss && epoch.since > endorsed && self.charters.disown(epoch.since);
            !(is_taken_over && epoch.drops_snapshot(held.id, held.committed_under))
        });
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
        let (new, mut published) = (self.to_publish()?, self.published()?);
        self.describe(&self.last_published()?.1)?;
        published.retain(|(_, filed)| !new.annex.ancestors.reject(filed.id()));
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
            let statuses = ask(&network, nodes, async |peer| peer.call(GetStatus).await).await;
            // Those that the last roster added may be about to hold their shards.
            if check_servers(old, &new, gone, self.accepts_losses, &statuses).is_ok()
                || started.elapsed() > NODE_PATIENCE
            {
                break statuses;
            }
            sleep(Duration::from_millis(200)).await;
        };
        let nodes = old.nodes().filter(|(_, node)| !staying.contains(&node.key)).chain(new.nodes());
        let shown = self.shown_by(&network, nodes.map(|(_, it)| it).filter(|it| statuses.contains_key(&it.key))).await;
        self.require_no_rival(&shown, &new)?;
        if shown.0.iter().map(|(held, _)| held).any(self.is_late(&new)) {
            self.require_recovery_keys()?;
        }
        check_in_touch(old, gone, |key| statuses.contains_key(key))?;
        check_places(old, &new, &statuses)?;
        let is_filed = published.iter().any(|(filed, _)| encode(filed) == encode(&signed));
        if !is_filed {
            check_librarians(&network, old, &new, &statuses).await?;
        }
        check_servers(old, &new, gone, self.accepts_losses, &statuses)?;
        // The list was saved before the roster was filed. Whoever has come off it since may have been switched off.
        departures.begin(old, |key| !is_filed || statuses.contains_key(key));
        departures.check(gone, |key| statuses.contains_key(key))?;

        departures.save()?;
        self.release(&new)?;
        let offer = async |peer: &Peer| peer.call(OfferRoster(signed.clone())).await;
        // These first: they must stop attesting before a librarian stops waiting for them.
        let leaving: Vec<_> = departures.untold().filter(|node| statuses.contains_key(&node.key)).collect();
        let held = ask(&network, leaving.into_iter(), offer).await;
        let told = BTreeSet::from_iter(held.into_iter().filter(|&(_, held)| held >= new.version).map(|(key, _)| key));
        let put_out = ask_strangers(&network, departures.strangers(), offer).await;
        let strangers = departures.end(|key| gone || told.contains(key) || put_out.contains_key(key))?;
        // Librarians last: they commit under it at once, which takes servers that have let the new nodes in.
        let is_refused = async |peer: &Peer| match offer(peer).await {
            Err(Refusal::Invalid(_)) => Ok(true),
            reply => reply.map(|_| false),
        };
        let refusals = ask(&network, new.servers.iter(), is_refused).await.into_values().filter(|&it| it).count();
        // A rival has come in between. A librarian that took the loser could commit nothing.
        if refusals <= new.scheme.silent.max(new.scheme.colluders) {
            ask(&network, new.relays.iter().chain(&new.librarians).chain(&old.relays), offer).await;
        }

        let shown = self.shown_by(&network, new.nodes().map(|(_, node)| node)).await;
        self.require_no_rival(&shown, &new)?;
        let holders = BTreeSet::from_iter(shown.holders_of(&new));
        let reached = new.servers.iter().filter(|node| holders.contains(&node.key)).count();
        let why = format!("only {reached} servers have roster {} so far", new.version);
        let again = crate::unavailable(format!("{why}; run `lanternfold tenant publish` when more are up"));
        ensure!(reached >= fewest_running(old, &new, gone), again);
        self.note(|notes| notes.unconfirmed_from = None)?;
        let unreached = new.nodes().filter(|(_, node)| !holders.contains(&node.key));
        let unreached = unreached.map(|(role, node)| (role, node.address.clone())).collect();
        Ok(Published { version: new.version, reached: holders.len(), unreached, strangers, undone: None })
    }

    /// Under a key and credential made for the occasion, so that the tenant's own key signs no handshake.
    pub(super) fn dialer(&self) -> Arc<dyn Network> {
        self.surroundings.dial(&|key| Signed::new(&self.own_credential(key), self.key()))
    }

    pub(super) fn own_credential(&self, key: PublicKey) -> Credential {
        Credential {
            charters: self.charters.clone(),
            // No name that could have been revoked.
            holder: format!("the tenant {key:.16}"),
            key,
            role: Role::Admin,
            expires_unix_seconds: unix_seconds() + 3600,
            retrievals_per_second: 10,
            standing: 0,
        }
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
    _ = network.clock().within(NODE_PATIENCE, ask(network, strangers, note)).await;
    replies.into_inner().expect("nothing panics under it")
}

/// An old copy of this folder would file one roster after another, until its versions had overtaken the real ones. A few
/// replies do not rule that out: [`Departures::check`] lets some servers leave untold, and no librarian is told.
fn check_in_touch(old: &Roster, gone: bool, answers: impl Fn(&PublicKey) -> bool) -> Result<()> {
    let needed = old.scheme.pin_quorum() - old.scheme.colluders;
    let needed = if gone { needed.min(old.scheme.seats) } else { needed };
    let heard = old.servers.iter().filter(|node| answers(&node.key)).count();
    let why = format!(
        "nothing was published: fewer than {needed} servers answer this folder. If they are only down, run \
         `lanternfold tenant publish` when they are up. If you have replaced them since this backup, leave them off"
    );
    ensure!(heard >= needed, crate::unavailable(why));
    Ok(())
}

/// A new server keeps the share that its draft gave it until it is joined and started again.
fn check_places(old: &Roster, new: &Roster, statuses: &BTreeMap<PublicKey, Status>) -> Result<()> {
    let newcomers = departed(new, old);
    let places = |node: &'_ Node| Some((statuses.get(&node.key)?.share?, new.share_of(&node.key)?));
    let misplaced: Vec<_> = newcomers.filter(|node| places(node).is_some_and(|(own, due)| own != due)).collect();
    let Some((own, due)) = misplaced.first().and_then(|node| places(node)) else { return Ok(()) };
    Err(crate::unavailable(format!(
        "nothing was published: the server at {} was started with an earlier draft, for share {own}, and would not hold \
         share {due}. Have these run `lanternfold node join` with the newest roster, and restart: {}",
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

/// How many servers must take a roster. A library that has lost more machines than may be replaced at once comes back to a
/// write quorum only over several rosters.
fn fewest_running(old: &Roster, new: &Roster, gone: bool) -> usize {
    if gone && departed(old, new).next().is_some() { old.scheme.seats } else { old.scheme.write_quorum() }
}

/// Enough servers must hold the documents, and enough of the new roster's must run.
fn check_servers(
    old: &Roster,
    new: &Roster,
    gone: bool,
    accepts_losses: bool,
    statuses: &BTreeMap<PublicKey, Status>,
) -> Result<()> {
    check_replacements(old, new, gone, accepts_losses, statuses)?;
    let (quorum, running) =
        (new.scheme.write_quorum(), new.servers.iter().filter(|node| statuses.contains_key(&node.key)).count());
    let why = format!("only {running} servers are running, and every write would wait for {quorum}");
    let are_enough = old.servers == new.servers || running >= fewest_running(old, new, gone);
    ensure!(are_enough, crate::unavailable(format!("{why}; start the new ones first")));
    Ok(())
}

/// A new server runs long before it holds anything. So servers leave only while a write quorum holds
/// the documents without them. If they are gone for good, nothing is lost by saying so while the rest can rebuild them.
fn check_replacements(
    before: &Roster,
    after: &Roster,
    gone: bool,
    accepts_losses: bool,
    statuses: &BTreeMap<PublicKey, Status>,
) -> Result<()> {
    let leaving: Vec<_> = departed(before, after).collect();
    let staying = || after.servers.iter().filter_map(|node| statuses.get(&node.key));
    let holding = staying().filter(|status| holds_its_shard(status)).count();
    let (quorum, seats) = (after.scheme.write_quorum(), after.scheme.seats);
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
        "there would be only {holding} servers that hold the documents, and with fewer than {seats} they \
         are lost for good. Keep the old servers' disks, and publish again when {quorum} of those that stay are \
         ready{other_way}"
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
            match peer.clock().within(NODE_PATIENCE, call(&peer)).await? {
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
