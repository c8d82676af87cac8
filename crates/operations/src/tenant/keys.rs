//! Carrying the library's keys from one roster into the next.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use lanternfold_node::bad_input;
use lanternfold_node::settings::{read_binary, read_roster};
use lanternfold_protocol::Peer;
use lanternfold_protocol::keyring::{Member, Vault};
use lanternfold_protocol::messages::GetKeptRoster;
use lanternfold_protocol::timing::NODE_PATIENCE;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Digest, Roster};
use tokio::time::Instant;

use super::publish::ask;
use super::{BASIS, ROSTER, RecoveryKey, Tenant};

impl Tenant {
    /// The keys and collections of the roster in force.
    pub(super) fn vault_in_force(&self) -> Result<Vault> {
        Ok(self.in_force()?.1.keys.open(self.key())?)
    }

    /// The same without whatever a draft takes away, for the roster that will replace that.
    pub(super) fn vault(&self) -> Result<Vault> {
        let mut vault = self.vault_in_force()?;
        if let Some(draft) = self.current_draft().and_then(|draft| draft.keys.open(self.key()).ok()) {
            vault.supersede(&draft);
        }
        Ok(vault)
    }

    /// `roster` with the keys of `vault`, turned if it shuts anybody out.
    pub(super) fn with_keys(&self, mut roster: Roster, vault: Vault) -> Result<Roster> {
        let credentials = Vec::from_iter(self.live_credentials(&roster)?.iter().map(|record| record.key));
        vault.lock(&mut roster, self.key(), &credentials).map_err(|error| bad_input!("{error}"))?;
        Ok(roster)
    }

    /// For a new root key's `first` roster: the keys of the last in this folder, and of all `later` ones that it undoes.
    /// Also returns a line for each right that those took away, and that stays away, since the tenant may have done it.
    pub(super) async fn recovered_vault(
        &self,
        first: &Roster,
        later: &[Roster],
        recovery: &[PathBuf],
    ) -> Result<(Vault, Vec<String>)> {
        let recovery = recovery.iter().map(|file| Ok(RecoveryKey::load(file)?.recovery_key));
        let recovery = recovery.collect::<Result<Vec<_>>>()?;
        let mut vault = first.keys.recover(&recovery)?;
        if let Some(draft) = self.current_draft().and_then(|draft| draft.keys.recover(&recovery).ok()) {
            vault.supersede(&draft);
        }
        // Their credentials end with the old root key.
        vault.collections.unrecorded.clear();
        let own = vault.collections.clone();
        let mut undone = if later.is_empty() { BTreeMap::new() } else { self.kept_rosters().await? };
        undone.extend(later.iter().map(|roster| (in_order(roster), roster.clone())));
        let undone = undone.into_values().filter(|roster| roster.version < first.version);
        for roster in undone {
            roster.revoked.iter().for_each(|&key| vault.collections.expel(&Member::Key(key)));
            if let Ok(later) = roster.keys.recover(&recovery) {
                vault.absorb(later);
            }
        }

        let (titles, mut lost) = (BTreeMap::from_iter(own.iter()), Vec::new());
        for (id, member, right) in
            own.rights().filter(|&(id, it, right)| vault.collections.right(id, it) != Some(right))
        {
            let who = match member {
                Member::Key(key) => key.to_string(),
                Member::Group(group) => format!("the group {group:?}"),
            };
            lost.push(format!("{who} may no longer {} {:?}", format!("{right:?}").to_lowercase(), titles[&id]));
        }
        Ok((vault, lost))
    }

    /// A node shows only its newest roster, but servers keep those that changed the keys or the members. Each of those
    /// reached a write quorum, so enough servers must show all that they have.
    async fn kept_rosters(&self) -> Result<BTreeMap<(u64, Digest), Roster>> {
        let (ours, network, mut kept) = (self.last_published()?.1, self.dialer(), BTreeMap::new());
        let (mut reached, mut finished) =
            (BTreeMap::from_iter(ours.servers.iter().map(|it| (it.key, ours.version))), 0);
        // A server that works with the thief could show new ones for ever.
        let mut enough_since = None;
        while !reached.is_empty() {
            if finished >= ours.scheme.seats && enough_since.get_or_insert_with(Instant::now).elapsed() > NODE_PATIENCE
            {
                break;
            }
            let asked = std::mem::take(&mut reached);
            let next = async |server: &Peer| server.call(GetKeptRoster { after: asked[&server.node.key] }).await;
            for (server, signed) in
                ask(&network, ours.servers.iter().filter(|it| asked.contains_key(&it.key)), next).await
            {
                // What follows a roster of another root key is no concern of this one's.
                let roster = signed.and_then(|signed| self.open_published(&signed, &ours.charters));
                if let Some(roster) = roster.filter(|it| it.version > asked[&server]) {
                    reached.insert(server, roster.version);
                    kept.insert(in_order(&roster), roster);
                } else {
                    finished += 1;
                }
            }
        }
        ensure!(
            finished >= ours.scheme.seats,
            crate::unavailable(format!(
                "nothing was changed: only {finished} servers have shown the rosters that they keep, and those say \
                 whom you have removed. Try again"
            ))
        );
        Ok(kept)
    }

    /// A draft that was made from the last published roster. A command that was refused has left its change nowhere else.
    fn current_draft(&self) -> Option<Roster> {
        let draft = read_roster(&self.dir.join(ROSTER), &self.library).ok()?.1;
        let is_current = read_binary::<Digest>(&self.dir.join(BASIS)).ok()? == self.basis_of(&draft).ok()?;
        (draft.is_draft && is_current).then_some(draft)
    }
}

/// A thief can sign a second roster of any version, and that must not take the place of the tenant's.
fn in_order(roster: &Roster) -> (u64, Digest) {
    (roster.version, Digest::of(&encode(roster)))
}
