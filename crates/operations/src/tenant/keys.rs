//! Carrying the library's keys from one roster into the next.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::Result;
use lanternfold_node::bad_input;
use lanternfold_node::settings::{read_binary, read_roster};
use lanternfold_protocol::Peer;
use lanternfold_protocol::keyring::{Member, Vault};
use lanternfold_protocol::messages::GetKeptRoster;
use lanternfold_protocol::trust::{Digest, Roster};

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
        let own = vault.collections.clone();
        let mut undone = if later.is_empty() { BTreeMap::new() } else { self.kept_rosters().await? };
        undone.extend(later.iter().map(|roster| ((roster.version, roster.keys.extent()), roster.clone())));
        let undone = undone.into_values().filter(|roster| roster.version < first.version);
        undone.filter_map(|roster| roster.keys.recover(&recovery).ok()).for_each(|later| vault.absorb(later));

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

    /// A node shows only its newest roster, but servers keep those that brought a secret or a collection.
    async fn kept_rosters(&self) -> Result<BTreeMap<(u64, Digest), Roster>> {
        let (ours, kept) = (self.last_published()?.1, Mutex::new(BTreeMap::new()));
        let collect = async |server: &Peer| {
            let mut after = ours.version;
            while let Some(signed) = server.call(GetKeptRoster { after }).await?
                && let Some(roster) = self.open_published(&signed, &ours.charters).filter(|it| it.version > after)
            {
                after = roster.version;
                kept.lock().expect("nothing panics under it").insert((after, roster.keys.extent()), roster);
            }
            Ok(())
        };
        ask(&self.dialer(), ours.servers.iter(), collect).await;
        Ok(kept.into_inner().expect("nothing panics under it"))
    }

    /// A draft that was made from the last published roster. A command that was refused has left its change nowhere else.
    fn current_draft(&self) -> Option<Roster> {
        let draft = read_roster(&self.dir.join(ROSTER), &self.library).ok()?.1;
        let is_current = read_binary::<Digest>(&self.dir.join(BASIS)).ok()? == self.basis_of(&draft).ok()?;
        (draft.is_draft && is_current).then_some(draft)
    }
}
