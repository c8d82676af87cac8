//! Replacing the root key. The new one signs the last roster in this folder again, so whatever else the old one signed
//! stops counting, apart from the credentials that this folder issued.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use lanternfold_disk::take_turn;
use lanternfold_node::settings::write_toml;
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::messages::GetRoster;
use lanternfold_protocol::trust::{Charter, Charters, PublicKey, Recovery, Roster, SigningKey};
use lanternfold_protocol::{Network, Peer, Refusal};

use super::credentials::Record;
use super::key_file::{KeyFile, RecoveryKey, RecoveryPlan};
use super::publish::ask;
use super::{KEYS, PUBLISHED, Tenant, succession};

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
}

impl Tenant {
    /// Opens a folder with a new root key, which the `recovery` keys appoint. The old one need not be there. Nothing is
    /// written yet. Also returns the new recovery keys, if the `plan` asks for some.
    fn with_new_root(dir: &Path, recovery: &[PathBuf], plan: Option<&RecoveryPlan>) -> Result<(Self, Vec<SigningKey>)> {
        let files = recovery.iter().map(|file| RecoveryKey::load(file)).collect::<Result<Vec<_>>>()?;
        let Some(library) = files.first().map(|file| file.library) else { bail!(bad_input!("name the keys")) };
        require!(
            dir.join(PUBLISHED).exists(),
            "{} is not a tenant's folder; restore it from your backup",
            dir.display()
        );
        let mut tenant =
            Self { dir: dir.into(), library, charters: Charters::default(), key: None, _turn: take_turn(dir)? };
        let Roster { charters: old, version: after, .. } = tenant.last_published()?.1;
        let signers = Vec::from_iter(files.into_iter().map(|file| file.recovery_key));
        let then = |old: &Charters, charter| old.then(&library, charter, &signers).map_err(|it| bad_input!("{it}"));
        // A test library begins without a charter.
        let implied = Charter { root: library, after: 0, recovery: Recovery { keys: vec![library], threshold: 1 } };
        let old = if old.last().is_some() { old } else { then(&old, implied)? };
        let last = old.last().expect("there is one now");

        let (next, new_keys) = plan.map_or(Ok((last.recovery.clone(), Vec::new())), RecoveryPlan::generate)?;
        let root = SigningKey::generate();
        tenant.charters = then(&old, Charter { root: root.public(), after, recovery: next })?;
        tenant.key = Some(root);
        Ok((tenant, new_keys))
    }

    /// Puts a new root key into the folder, and signs its first roster. [`Self::publish`] comes next.
    /// `is_stolen` is the tenant's word that a roster which this folder does not know of is a thief's.
    pub async fn replace_root(
        dir: &Path,
        recovery: &[PathBuf],
        new_recovery: Option<&RecoveryPlan>,
        is_stolen: bool,
        passphrase: impl FnOnce() -> Result<String>,
    ) -> Result<(Self, Replaced)> {
        let (tenant, new_keys) = Self::with_new_root(dir, recovery, new_recovery)?;
        let old = tenant.last_published()?.1;
        let undone =
            tenant.unknown_roster(&tenant.dialer(), &old).await?.map(|unknown| succession::changes(&old, &unknown));
        if let Some(changes) = undone.as_ref().filter(|_| !is_stolen) {
            bail!(bad_input!(
                "nothing was changed: the nodes hold a roster that this folder did not publish.\n{}\n\
                 If that is yours, copy a node's `roster` file into {}. If it is a thief's, add --stolen",
                changes.join("\n"),
                dir.join(PUBLISHED).display()
            ));
        }

        let mut kept = tenant.live_credentials(&old)?;
        let dropped = kept.drain(..kept.len().saturating_sub(MOST_KEPT)).collect();
        let mut roster = Roster {
            charters: tenant.charters.clone(),
            version: tenant.charters.era() * Charters::VERSIONS + 1,
            kept_credentials: kept.iter().map(|record| record.digest).collect(),
            ..old
        };
        if is_stolen {
            // The thief's roster may have listed servers of its own, and ours would have given those their keys.
            roster.shares.iter_mut().for_each(|share| share.keys_since = roster.version);
        }

        // In this order, so that no charter can reach a node before all of its keys are on disk.
        let file = KeyFile::encrypt(tenant.library, tenant.charters.clone(), tenant.key(), &passphrase()?)?;
        new_recovery.map(|plan| plan.write(tenant.library, new_keys)).transpose()?;
        write_toml(&dir.join(KEYS), &file)?;
        tenant.release(&roster)?;
        Ok((tenant, Replaced { kept, dropped, undone }))
    }

    /// The newest roster at any of our nodes that is later than `ours`.
    pub(super) async fn unknown_roster(&self, network: &Arc<dyn Network>, ours: &Roster) -> Result<Option<Roster>> {
        let newer = async |peer: &Peer| match peer.call(GetRoster { newer_than: ours.version }).await {
            Err(Refusal::Denied(_)) => Ok(Err(())),
            reply => Ok(Ok(reply?.and_then(|signed| signed.open(&self.library).ok()))),
        };
        let replies = ask(network, ours.nodes().map(|(_, node)| node), newer).await;
        // By share, since relays are trusted with nothing and one operator has a server in every cell.
        let denies = |share: &usize| {
            ours.cells.iter().any(|cell| replies.get(&cell.servers[*share].key).is_some_and(Result::is_err))
        };
        let denials = (0..ours.scheme.servers).filter(denies).count();
        require!(
            denials <= ours.scheme.colluders,
            "nothing was changed: the servers of {denials} shares know of a later root key than this folder does; \
             restore a newer backup, or copy a node's `roster` file into {}",
            self.dir.join(PUBLISHED).display()
        );
        let replies: BTreeMap<PublicKey, _> =
            replies.into_iter().filter_map(|(key, it)| Some((key, it.ok()?))).collect();

        // An old backup may list servers that have long been replaced, and the new key would put them back.
        let (seats, mut slices) = (ours.scheme.seats, 0..ours.scheme.slices);
        let is_held = |slice| {
            let mut cells = ours.cells.iter().filter(|cell| cell.slice == slice);
            cells.any(|cell| cell.servers.iter().filter(|node| replies.contains_key(&node.key)).count() >= seats)
        };
        ensure!(
            slices.all(is_held),
            crate::unavailable(format!(
                "nothing was changed: fewer than {seats} servers of this folder's roster reply; \
                 bring them back, or restore a newer backup"
            ))
        );
        let later = replies.into_values().flatten().filter(|roster| roster.version > ours.version && !roster.is_draft);
        Ok(later.max_by_key(|roster| roster.version))
    }
}
