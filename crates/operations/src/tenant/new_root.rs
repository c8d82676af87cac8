//! Replacing the root key. The new one signs the last roster in this folder again, so whatever else the old one signed
//! stops counting, apart from the credentials that this folder issued.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use lanternfold_node::settings::write_toml;
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::catalog::Keeping;
use lanternfold_protocol::messages::{GetRoster, GetStatus};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Charter, Charters, Node, PublicKey, Recovery, Roster, Signed, SigningKey};
use lanternfold_protocol::{Network, Peer, Refusal};

use super::credentials::Record;
use super::key_file::{KeyFile, PENDING, RecoveryKey, RecoveryPlan};
use super::publish::{ask, ask_strangers};
use super::{KEYS, PUBLISHED, Surroundings, Tenant, departures, succession};

/// At 32 bytes each, these leave a roster short enough for a node to take from the tenant.
const MOST_KEPT: usize = 20_000;

/// What a change of root key does with the past.
pub struct Replaced {
    /// The credentials that go on working.
    pub kept: Vec<Record>,
    /// Those for which the roster has no room, and which must be issued again. They are the oldest.
    pub dropped: Vec<Record>,
    /// How the newest roster that a node held, and that this folder did not publish, differed from this folder's.
    pub undone: Option<Vec<String>>,
    /// The settings of such rosters that stay, as lines for the description.
    pub retained: Vec<String>,
    /// The rights in collections that such rosters took away, and that are not given back.
    pub removed: Vec<String>,
}

/// The tenant's word that a roster which this folder does not know of is a thief's.
#[derive(Clone, Copy)]
pub struct Theft {
    /// Even one that retired this folder's servers, which may lack whatever was written afterwards.
    pub abandon_writes: bool,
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
    /// The nodes that they list, and ours does not.
    strangers: BTreeSet<Node>,
    /// The librarians among those whose heads our servers hold.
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
        tenant.key = Some(root);
        Ok((tenant, new_keys))
    }

    /// Puts a new root key into the folder, and signs its first roster. [`Self::publish`] comes next.
    pub async fn replace_root(
        dir: &Path,
        recovery: &[PathBuf],
        new_recovery: Option<&RecoveryPlan>,
        theft: Option<Theft>,
        passphrase: impl FnOnce() -> Result<String>,
        surroundings: Arc<dyn Surroundings>,
    ) -> Result<(Self, Replaced)> {
        let (tenant, new_keys) = Self::with_new_root(dir, recovery, new_recovery, surroundings)?;
        let mut old = tenant.last_published()?.1;
        let abandons_writes = theft.is_some_and(|theft| theft.abandon_writes);
        let Unknown { later, is_left_behind, is_unheard, is_held, strangers, signers } =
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

        // The tenant may have raised these after the backup. To lower the first would erase kept versions at once, a
        // smaller archive may be full and refuse writes, and readers hide the time that expanding takes only where
        // the roster has long documents.
        let mut retained = Vec::new();
        let most = |of: fn(Keeping) -> f64| later.iter().chain([&old]).map(|it| of(it.keeping)).fold(0.0, f64::max);
        let (days, gigabytes) = (most(|it| it.days()), most(|it| it.gigabytes()));
        if days > old.keeping.days() || gigabytes > old.keeping.gigabytes() {
            old.keeping = Keeping::new(days, gigabytes);
            retained.push(format!("restore_days = {}", old.keeping.days()));
            retained.push(format!("restore_gigabytes = {}", old.keeping.gigabytes()));
        }
        if !old.long_documents && later.iter().any(|roster| roster.long_documents) {
            old.long_documents = true;
            retained.push("long_documents = true".into());
        }
        old.keeps_checking = old.checks_commits();
        old.revoked.extend(tenant.pending_revocations());
        let mut kept = tenant.live_credentials(&old)?;
        let dropped = kept.drain(..kept.len().saturating_sub(MOST_KEPT)).collect();
        let mut roster = Roster {
            charters: tenant.charters.clone(),
            version: tenant.charters.era() * Charters::VERSIONS + 1,
            kept_credentials: kept.iter().map(|record| record.digest).collect(),
            ..old
        };
        // Readers have no other head until the second roster. The old root key can sign them one until then, too.
        roster.list_as_revoked(signers);
        let (vault, removed) = tenant.recovered_vault(&roster, &later, recovery).await?;
        let roster = tenant.with_keys(roster, vault)?;

        // In this order, so that no charter can reach a node before all of its keys are on disk.
        let file = KeyFile::encrypt(tenant.library, tenant.charters.clone(), tenant.key(), &passphrase()?)?;
        new_recovery.map(|plan| plan.write(tenant.library, new_keys, PENDING)).transpose()?;
        departures::add_strangers(dir, strangers)?;
        write_toml(&dir.join(KEYS), &file)?;
        tenant.release(&roster)?;
        new_recovery
            .zip(tenant.charters.last())
            .map(|(plan, charter)| RecoveryPlan::confirm(&plan.folder, &charter.recovery))
            .transpose()?;
        Ok((tenant, Replaced { kept, dropped, undone, retained, removed }))
    }

    /// Asks our nodes for any roster that is later than `ours`.
    pub(super) async fn unknown_roster(&self, network: &Arc<dyn Network>, ours: &Roster) -> Result<Unknown> {
        let version = async |peer: &Peer| match peer.call(GetStatus).await {
            Err(Refusal::Denied(_)) => Ok(None),
            reply => reply.map(|status| Some((status.roster, status.head))),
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
        let newer = async |peer: &Peer| peer.call(GetRoster::newer_than(ours.version)).await;
        let mut shown = ask(network, ours.nodes().map(|(_, node)| node).filter(|node| is_ahead(node)), newer).await;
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
        let theirs = later.iter().flat_map(Roster::nodes).map(|(_, node)| node);
        let strangers = theirs.filter(|node| !known.contains(&node.key)).cloned().collect();
        let servers = ours.servers.iter();
        let heads: Vec<_> = servers.filter_map(|node| replies.get(&node.key)?.as_ref()?.1).collect();
        let signers = ours.strange_signers(&self.library(), &later, &heads);
        Ok(Unknown { later, is_left_behind, is_unheard, is_held, strangers, signers })
    }

    /// Those of the rosters that nodes have `shown` which are valid and later than `ours`, oldest first.
    fn later_rosters(&self, shown: &BTreeMap<PublicKey, Option<Signed<Roster>>>, ours: &Roster) -> Vec<Roster> {
        let distinct: BTreeMap<_, _> = shown.values().flatten().map(|signed| (encode(signed), signed)).collect();
        let opened = distinct.into_values().filter_map(|signed| self.open_published(signed, &ours.charters));
        let mut later: Vec<_> = opened.filter(|roster| roster.version > ours.version).collect();
        later.sort_by_key(|roster| roster.version);
        later
    }
}
