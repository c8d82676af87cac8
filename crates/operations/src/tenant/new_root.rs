//! Replacing the root key. The new one signs the last roster in this folder again, so whatever else the old one signed
//! stops counting, apart from the credentials that this folder issued, and [what it takes over](super::undone).

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use lanternfold_node::settings::write_toml;
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::messages::{GetRoster, GetStatus, State};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{
    Annex, Charter, Charters, Digest, Node, PublicKey, Recovery, Roster, Signed, SigningKey,
};
use lanternfold_protocol::{Network, Peer, Refusal};

use super::credentials::Record;
use super::key_file::{KeyFile, PENDING, RecoveryKey, RecoveryPlan};
use super::publish::{ask, ask_strangers};
use super::{KEYS, PUBLISHED, Surroundings, Tenant, Undone, departures, succession};

/// At 32 bytes each, these leave a roster short enough for a node to take from the tenant.
const MOST_KEPT: usize = 20_000;

/// What a change of root key does with the past.
pub struct Replaced {
    /// The keys that the last change of key had left revoked, and that are let in again.
    pub readmitted: BTreeSet<PublicKey>,
    /// The credentials that go on working.
    pub kept: Vec<Record>,
    /// Those for which the roster has no room, and which must be issued again. They are the oldest.
    pub dropped: Vec<Record>,
    /// What became of the rosters that this folder did not publish.
    pub undone: Option<Undone>,
}

/// The tenant's word that a roster which this folder does not know of is a thief's.
#[derive(Clone, Copy)]
pub struct Theft {
    /// Even one that retired this folder's servers, which may lack whatever was written afterwards.
    pub abandon_writes: bool,
    /// Every revocation in such rosters is the thief's too.
    pub readmit: bool,
}

/// Why the root key is replaced.
#[derive(Clone, Copy)]
pub enum Occasion {
    /// It is old, or lost.
    Routine,
    /// It was stolen.
    Theft(Theft),
    /// The revocations that this very folder took over at the last change of key were a thief's after all.
    Readmission,
}

/// What the nodes hold that this folder did not publish.
pub(super) struct Unknown {
    /// Oldest first.
    later: Vec<Roster>,
    /// Whether later commits may not have waited for our servers, or too few of those are left.
    pub(super) is_left_behind: bool,
    /// Whether too few servers showed which roster they have. It could be one that replaced the others.
    pub(super) is_unheard: bool,
    /// Whether enough servers reply to hold the documents.
    is_held: bool,
    /// Whether too few of them have made sure that they are no old copies, which would know of no later roster.
    is_in_doubt: bool,
    /// The librarians that only they list, and whose heads our servers hold.
    signers: Vec<Node>,
}

impl Tenant {
    /// Gives their names to the recovery keys that an interrupted command left in `folder`, if the last published roster
    /// names them. Returns whether there are others.
    pub fn confirm_recovery_keys(&self, folder: &Path) -> Result<bool> {
        let charters = self.last_published()?.1.charters;
        charters.last().map_or(Ok(false), |last| RecoveryPlan::confirm(folder, &last.recovery))
    }

    /// Opens a folder with a new root key, which the `recovery` keys appoint. The old one need not be there. Nothing new
    /// is written yet. Also returns the new recovery keys, if the `plan` asks for some.
    fn with_new_root(
        dir: &Path,
        recovery: &[PathBuf],
        plan: Option<&RecoveryPlan>,
        surroundings: Arc<dyn Surroundings>,
    ) -> Result<(Self, Vec<SigningKey>)> {
        let files = recovery.iter().map(|file| RecoveryKey::load(file)).collect::<Result<Vec<_>>>()?;
        let Some(library) = files.first().map(|file| file.library) else { bail!(bad_input!("name the keys")) };
        require!(
            dir.join(PUBLISHED).exists(),
            "{} is not a tenant's folder; restore it from your backup",
            dir.display()
        );
        let mut tenant = Self {
            dir: dir.into(),
            library,
            charters: Charters::default(),
            key: None,
            recovery: Vec::new(),
            readmits: false,
            accepts_losses: false,
            surroundings,
            _turn: super::take_turn(dir)?,
        };
        let last_published = tenant.last_published()?.1;
        let advice = match last_published.has_a_new_root() {
            true => {
                ". The last change of root key was interrupted: finish it with `lanternfold tenant publish`. If it \
                 made new recovery keys, those are the only valid ones"
            }
            false => "",
        };
        let Roster { charters: old, version: after, .. } = last_published;
        // An earlier run may have been interrupted before it filed its roster, or just after.
        if let Some((plan, last)) = plan.zip(old.last()) {
            require!(
                !RecoveryPlan::confirm(&plan.folder, &last.recovery)?,
                "{} holds keys that an interrupted command made, and that this folder's roster does not name. Keep \
                 the keys that you have, and repeat this command with a new folder",
                plan.folder.display()
            );
        }
        let signers = Vec::from_iter(files.into_iter().map(|file| file.recovery_key));
        let then =
            |old: &Charters, charter| old.then(&library, charter, &signers).map_err(|it| bad_input!("{it}{advice}"));
        // A test library begins without a charter.
        let implied = Charter { root: library, after: 0, recovery: Recovery { keys: vec![library], threshold: 1 } };
        let old = if old.last().is_some() { old } else { then(&old, implied)? };
        let last = old.last().expect("there is one now");

        let generated = plan.map_or(Ok((last.recovery.clone(), Vec::new())), RecoveryPlan::generate);
        let (next, new_keys) = generated.map_err(|it| bad_input!("{it}{advice}"))?;
        let root = tenant.surroundings.new_key();
        tenant.charters = then(&old, Charter { root: root.public(), after, recovery: next })?;
        (tenant.key, tenant.recovery) = (Some(root), signers);
        Ok((tenant, new_keys))
    }

    /// Puts a new root key into the folder, and signs its first roster. [`Self::publish`] comes next.
    pub async fn replace_root(
        dir: &Path,
        recovery: &[PathBuf],
        new_recovery: Option<&RecoveryPlan>,
        occasion: Occasion,
        passphrase: impl FnOnce() -> Result<String>,
        surroundings: Arc<dyn Surroundings>,
    ) -> Result<(Self, Replaced)> {
        let (mut tenant, mut new_keys) = Self::with_new_root(dir, recovery, new_recovery, surroundings.clone())?;
        // Before any node is asked, since a person may take any time over it.
        let passphrase = passphrase()?;
        if tenant.finds_that_its_last_roster_lost().await? {
            drop(tenant);
            (tenant, new_keys) = Self::with_new_root(dir, recovery, new_recovery, surroundings)?;
        }
        let theft = if let Occasion::Theft(theft) = occasion { Some(theft) } else { None };
        tenant.readmits = theft.is_some_and(|theft| theft.readmit);
        let old = tenant.last_published()?.1;
        let abandons_writes = theft.is_some_and(|theft| theft.abandon_writes);
        let Unknown { later, is_left_behind, is_unheard, is_held, is_in_doubt, signers } =
            tenant.unknown_roster(&tenant.dialer(), &old).await?;
        let undone = later.last().map(|unknown| succession::changes(&old, unknown));
        require!(
            !is_left_behind || abandons_writes,
            "nothing was changed: a later roster than this folder's has replaced or moved many of its \
             servers, and going back to them could lose everything that was written since, or leave too \
             few to serve.\n{}\n\
             If you made that change, use a newer backup, or copy the last roster that you published into {}: the \
             `roster` file of a server that it replaced is that one, if that still ran then, and so is any node's if \
             no thief has published since. Only if a thief made it, add --stolen --abandon-writes",
            undone.unwrap_or_default().join("\n"),
            dir.join(PUBLISHED).display()
        );
        ensure!(
            is_held,
            crate::unavailable(format!(
                "nothing was changed: fewer than {} servers of this folder's roster reply. If they are only down, try \
                 again when they are up. If you have replaced them since this backup, leave them off, and use a newer \
                 backup, or copy the last roster that you published into {}",
                old.scheme.seats,
                dir.join(PUBLISHED).display()
            ))
        );
        if let Some(changes) = undone.as_ref().filter(|_| theft.is_none()) {
            bail!(bad_input!(
                "nothing was changed: the nodes hold a roster that this folder did not publish.\n{}\n\
                 If that is yours, copy a node's `roster` file into {}. If it is a thief's, add --stolen",
                changes.join("\n"),
                dir.join(PUBLISHED).display()
            ));
        }
        ensure!(
            !is_unheard || abandons_writes,
            crate::unavailable(format!(
                "nothing was changed: too few of the newest roster's servers reply. The library may have moved to them \
                 since this backup, and going back could then lose everything that was written since.\n{}\n\
                 Try again when they are up. Only if they are a thief's, or you never replaced the servers that do \
                 reply, add --stolen --abandon-writes",
                undone.unwrap_or_default().join("\n")
            ))
        );
        ensure!(
            !is_in_doubt || abandons_writes,
            crate::unavailable(
                "nothing was changed: the servers have just started, and cannot tell that their disks are no old copies. \
                 The library may have moved to others since this backup. Start a librarian, and try again. Only if you \
                 have replaced no servers since, add --stolen --abandon-writes"
                    .to_owned()
            )
        );

        let is_clear = later.is_empty() && !old.has_a_new_root();
        let rosters = if is_clear { Vec::new() } else { tenant.undone_rosters(later.clone()).await? };
        departures::add_strangers(dir, &old, &later)?;
        let overruled = tenant.overruled()?;
        // A backup, or another unknown roster, means another theft. What is said of that does not hold for the one before.
        let is_same_theft = rosters.is_empty() && !tenant.is_a_copy();
        let inherited = if is_same_theft { tenant.notes().inherited } else { BTreeSet::new() };
        let is_a_readmission = matches!(occasion, Occasion::Readmission);
        require!(
            !is_a_readmission || !inherited.is_empty(),
            "nothing was changed: this very folder has taken over no revocation. After a theft, add --stolen"
        );
        // So does the tenant's word that there is one, unless the command for the last was interrupted.
        let lets_in = is_a_readmission || tenant.readmits && old.has_a_new_root();
        let is_over = theft.is_some() && !old.has_a_new_root();
        let (readmitted, inherited) = inherited.into_iter().filter(|_| !is_over).partition(|_| lets_in);
        let (roster, replaced) = tenant.first_roster(old, &rosters, signers, readmitted)?;

        // In this order, so that no charter can reach a node before all of its keys are on disk.
        let file = KeyFile::encrypt(tenant.library, tenant.charters.clone(), tenant.key(), &passphrase)?;
        new_recovery.map(|plan| plan.write(tenant.library, new_keys, PENDING)).transpose()?;
        tenant.describe(&roster)?;
        write_toml(&dir.join(KEYS), &file)?;
        tenant.release(&roster)?;
        tenant.note(|notes| notes.inherited = inherited)?;
        tenant.note_as_original()?;
        tenant.note(|notes| notes.absorbed.extend(overruled.iter().map(|it| Digest::of(&encode(it)))))?;
        replaced.undone.iter().try_for_each(|undone| tenant.note_taken_over(undone))?;
        new_recovery
            .zip(tenant.charters.last())
            .map(|(plan, charter)| RecoveryPlan::confirm(&plan.folder, &charter.recovery))
            .transpose()?;
        Ok((tenant, Replaced { undone: replaced.undone.filter(|_| !rosters.is_empty()), ..replaced }))
    }

    /// A roster that never came into force must not be signed again: its secrets and collections are not the library's.
    async fn finds_that_its_last_roster_lost(&self) -> Result<bool> {
        if self.notes().unconfirmed_from.is_none() && self.overruled()?.is_empty() {
            return Ok(false);
        }
        self.set_losers_aside(&self.shown_by(&self.dialer(), self.last_published()?.1.servers.iter()).await)
    }

    /// The new key's first roster, from the folder's last.
    fn first_roster(
        &self,
        old: Roster,
        undone: &[Roster],
        signers: Vec<Node>,
        readmitted: BTreeSet<PublicKey>,
    ) -> Result<(Roster, Replaced)> {
        let mut vault = old.keys.recover(&self.recovery)?;
        // Their credentials end with the old root key.
        vault.collections.unrecorded.clear();
        // A change of root key may be among the rosters that a loss gave up.
        let skipped = Charters::skipped_before(old.version);
        let mut roster = Roster {
            keeps_checking: old.checks_commits(),
            charters: self.charters.clone(),
            version: self.charters.era() * Charters::VERSIONS + skipped + 1,
            annex: Annex {
                dismissed: old.annex.dismissed.clone(),
                untold: departures::untold_servers(&self.dir, &old)?,
                ..Annex::default()
            },
            ..old
        };
        roster.revoked = &roster.revoked - &readmitted;
        self.carry_on(&mut roster, &mut vault)?;
        let undone = Some(self.take_over(&mut roster, &mut vault, undone)?);
        let mut kept = self.live_credentials(&roster)?;
        let dropped = kept.drain(..kept.len().saturating_sub(MOST_KEPT)).collect();
        roster.kept_credentials = kept.iter().map(|record| record.digest).collect();
        // Readers have no other head until the second roster. The old root key can sign them one until then, too.
        roster.list_as_revoked(signers);
        Ok((self.with_keys(roster, vault)?, Replaced { kept, dropped, undone, readmitted }))
    }

    /// Asks our nodes for any roster that `ours` would undo.
    pub(super) async fn unknown_roster(&self, network: &Arc<dyn Network>, ours: &Roster) -> Result<Unknown> {
        let version = async |peer: &Peer| match peer.call(GetStatus).await {
            Err(Refusal::Denied(_)) => Ok(None),
            reply => reply.map(|status| Some((status.roster, status.head, status.state))),
        };
        let replies = ask(network, ours.nodes().map(|(_, node)| node), version).await;
        // Relays are trusted with nothing.
        let denials = ours.servers.iter().filter(|node| replies.get(&node.key) == Some(&None)).count();
        require!(
            denials <= ours.scheme.colluders,
            "nothing was changed: the servers of {denials} shares know of a later root key than this folder does; \
             restore a newer backup, or copy a node's `roster` file into {}",
            self.dir.join(PUBLISHED).display()
        );
        let version_at = |node: &Node| Some(replies.get(&node.key)?.as_ref()?.0);
        let is_ahead = |node: &Node| version_at(node).is_some_and(|version| version > ours.version);
        let newer = async |peer: &Peer| peer.call(GetRoster::newer_than(0)).await;
        let mut shown =
            ask(network, ours.nodes().map(|(_, node)| node).filter(|node| version_at(node).is_some()), newer).await;
        shown.retain(|key, roster| roster.is_some() || ours.nodes().any(|(_, it)| it.key == *key && is_ahead(it)));
        // Servers that were declared gone never got the roster that replaced them. But the newest that they have may
        // list others, who did.
        let known: BTreeSet<_> = ours.nodes().map(|(_, node)| node.key).collect();
        if let Some(newest) = self.later_rosters(&shown, ours).last() {
            let added = newest.nodes().map(|(_, node)| node).filter(|node| !known.contains(&node.key));
            shown.extend(ask_strangers(network, added, newer).await);
        }
        let later = self.later_rosters(&shown, ours);

        // An old backup may list servers that have long been replaced, and the new key would put them back. A write is
        // on a quorum of the servers of its day, and enough of those must be ours.
        let has_left = |node: &&Node| {
            let hides_its_roster = is_ahead(node) && !shown.contains_key(&node.key);
            hides_its_roster || later.iter().any(|roster| roster.share_of(&node.key) != ours.share_of(&node.key))
        };
        let (seats, quorum) = (ours.scheme.seats, ours.scheme.write_quorum());
        // Those that were replaced and switched off, or have moved, would count as down for good.
        let has_moved = |node: &Node| later.iter().any(|roster| roster.nodes().all(|(_, listed)| listed != node));
        let is_gone = |node: &&Node| (has_left(node) || has_moved(node)) && version_at(node).is_none();
        let is_left_behind = ours.servers.iter().filter(has_left).count() + seats > quorum
            || ours.servers.iter().filter(is_gone).count() > ours.scheme.silent;
        let is_held = ours.servers.iter().filter_map(version_at).count() >= seats;
        let is_heard = |node: &&Node| match shown.get(&node.key) {
            Some(roster) => roster.is_some(),
            None => version_at(node).is_some() && !is_ahead(node),
        };
        let is_unheard =
            [ours].into_iter().chain(later.last()).any(|it| it.servers.iter().filter(is_heard).count() < seats);
        let is_sure =
            |node: &&Node| replies.get(&node.key).is_some_and(|it| it.is_some_and(|it| it.2 != State::Starting));
        let is_in_doubt = ours.servers.iter().filter(is_sure).count() <= ours.scheme.colluders;
        let servers = ours.servers.iter();
        let heads: Vec<_> = servers.filter_map(|node| replies.get(&node.key)?.as_ref()?.1).collect();
        let signers = ours.strange_signers(&self.library(), &later, &heads);
        Ok(Unknown { later, is_left_behind, is_unheard, is_held, is_in_doubt, signers })
    }

    /// Those of the rosters that nodes have `shown` which are valid, and later than `ours` or unknown to it, oldest first.
    fn later_rosters(&self, shown: &BTreeMap<PublicKey, Option<Signed<Roster>>>, ours: &Roster) -> Vec<Roster> {
        let distinct: BTreeMap<_, _> = shown.values().flatten().map(|signed| (encode(signed), signed)).collect();
        let opened = distinct.into_values().filter_map(|signed| self.open_sound(signed));
        let (is_late, overruled) = (self.is_late(ours), self.overruled().unwrap_or_default());
        let is_unknown = |it: &Roster| {
            let is_beside =
                (it.version > ours.version || it.rivals(ours)) && overruled.iter().all(|lost| lost.id() != it.id());
            it.charters.follow(&ours.charters) && is_beside || is_late(it)
        };
        let mut later: Vec<_> = opened.filter(is_unknown).collect();
        later.sort_by_key(|roster| roster.version);
        later
    }
}
