//! The collections whose earlier documents still lie under keys that a leaver has.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use lanternfold_protocol::keyring::{Claimant, Collections, Member};
use lanternfold_protocol::messages::{GetStatus, State};
use lanternfold_protocol::trust::{
    Credential, HolderTag, Profile, PublicKey, Role, Roster, Signed, SigningKey, unix_seconds,
};

use super::Tenant;
use super::publish::ask;

/// Their titles, each with the version of the last roster that shut somebody out of it.
pub type Exposed = BTreeMap<String, u64>;

impl Tenant {
    /// Those that have yet to be sealed afresh.
    pub fn exposed(&self) -> Exposed {
        self.notes().exposed
    }

    /// The snapshot by which their documents were, if only the index of the text is left.
    pub fn resealed_by(&self) -> Option<u64> {
        self.notes().resealed_by
    }

    /// Sets [`Self::resealed_by`], unless somebody else has left since.
    pub fn note_resealed_by(&self, done: &Exposed, snapshot: u64) -> Result<()> {
        self.note(|notes| notes.resealed_by = (notes.exposed == *done).then_some(snapshot))
    }

    /// These have been, by that snapshot, unless somebody else has left them since.
    pub fn note_resealed(&self, done: &Exposed, snapshot: u64) -> Result<()> {
        self.note(|notes| {
            notes.exposed.retain(|title, version| done.get(title) != Some(version));
            notes.closed.extend(done.keys().map(|title| (title.clone(), snapshot)));
        })
    }

    /// An admin's profile to do that with, if any librarian takes writes. It is on no record, and must never be stored.
    pub async fn profile_for_resealing(&self) -> Result<Option<Profile>> {
        let (signed, roster) = self.in_force()?;
        let statuses = ask(&self.dialer(), roster.librarians_in_office(), async |it| it.call(GetStatus).await).await;
        if statuses.values().all(|status| status.state == State::Blocked) {
            return Ok(None);
        }
        let secret_key = SigningKey::generate();
        // A large library takes hours.
        let credential = Credential {
            expires_unix_seconds: unix_seconds() + 7 * 86_400,
            ..self.own_credential(secret_key.public())
        };
        let claimant = Claimant { key: credential.key, role: credential.role, groups: Vec::new() };
        let (keys, credential) = (self.vault_in_force()?.keyring_of(&claimant), Signed::new(&credential, self.key()));
        Ok(Some(Profile { library: self.library, secret_key, generated: None, credential, roster: signed, keys }))
    }

    /// For a roster that is about to be filed, whichever command has made it.
    pub(super) fn note_leavers(&self, before: &Roster, after: &Roster) -> Result<()> {
        let Some((had, has)) = self.vault_of(before).zip(self.vault_of(after)) else { return Ok(()) };
        let Revoked { keys, held_all, may_have_groups } = self.revoked_between(before, after, &had.collections)?;
        let has_left = |id, member: &Member| {
            has.collections.right(id, member).is_none()
                || match member {
                    Member::Key(key) => keys.contains(key),
                    Member::Group(_) => may_have_groups,
                }
        };
        let left = had.collections.rights().filter(|&(id, member, _)| has_left(id, member));
        let left = BTreeSet::from_iter(left.map(|(id, ..)| id));
        let kept = after.epochs.iter().filter(|epoch| !before.epochs.contains(epoch)).map(|it| it.kept.number).min();
        let closed = self.notes().closed;
        let is_reopened = |title: &str| kept.is_some_and(|kept| closed.get(title).is_some_and(|&by| by > kept));
        let titles = has.collections.iter().filter(|(id, title)| held_all || left.contains(id) || is_reopened(title));
        let titles = Vec::from_iter(titles);
        self.note(|notes| {
            notes.resealed_by.take_if(|by| !titles.is_empty() || kept.is_some_and(|kept| *by > kept));
            notes.exposed.extend(titles.into_iter().map(|(_, title)| (title.into(), after.version)));
        })
    }

    fn revoked_between(&self, before: &Roster, after: &Roster, collections: &Collections) -> Result<Revoked> {
        let (issued, mut keys) = (self.credentials()?, &after.revoked - &before.revoked);
        let subjects = BTreeSet::from_iter(self.revoked_subjects(after)?);
        let mut known = BTreeSet::from_iter(issued.iter().map(|record| record.key).chain(subjects.iter().copied()));
        for roster in self.published()?.iter().map(|(_, roster)| roster).chain([after]) {
            known.extend(roster.nodes().map(|(_, node)| node.key));
        }
        // Another copy of the folder may have issued it, to an admin.
        let has_a_stranger = !keys.is_subset(&known);

        let is_dismissed = |holder: &HolderTag| after.annex.dismissed.get(holder) != before.annex.dismissed.get(holder);
        let dismissed = after.annex.dismissed.keys().copied().filter(is_dismissed);
        keys.extend(dismissed.flat_map(|holder| collections.keys_of(holder)));
        let mut staff = issued.iter().filter(|record| matches!(record.role, Role::Admin | Role::Indexer));
        let has_staff = staff.any(|it| keys.contains(&it.key) || is_dismissed(&HolderTag::of(&it.holder)));
        Ok(Revoked { held_all: has_a_stranger || has_staff, may_have_groups: !keys.is_disjoint(&subjects), keys })
    }
}

/// The people whom one roster revokes.
struct Revoked {
    keys: BTreeSet<PublicKey>,
    /// Whether any may have held every collection.
    held_all: bool,
    /// Whether any signed in. Only the provider knows with which groups.
    may_have_groups: bool,
}
