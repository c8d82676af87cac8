//! The collections whose earlier documents still lie under keys that a leaver has.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use lanternfold_protocol::keyring::{Claimant, Collections, Member};
use lanternfold_protocol::messages::{GetStatus, State};
use lanternfold_protocol::trust::{Credential, Profile, Roster, Signed, SigningKey, unix_seconds};

use super::Tenant;
use super::publish::ask;

/// Their titles, each with the version of the last roster that shut somebody out of it.
pub type Exposed = BTreeMap<String, u64>;

impl Tenant {
    /// Those that have yet to be sealed afresh.
    pub fn exposed(&self) -> Exposed {
        self.notes().exposed
    }

    /// These have been, unless somebody else has left them since.
    pub fn note_resealed(&self, done: &Exposed) -> Result<()> {
        self.note(|notes| notes.exposed.retain(|title, version| done.get(title) != Some(version)))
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
        let members = |collections: &Collections, roster: &Roster| {
            let is_out = |member: &Member| match member {
                Member::Key(key) => roster.revoked.contains(key),
                Member::Group(_) => false,
            };
            let rights = collections.rights().filter(|(_, member, _)| !is_out(member));
            BTreeSet::from_iter(rights.map(|(id, member, _)| (id, member.clone())))
        };
        let left = &members(&had.collections, before) - &members(&has.collections, after);
        let left = BTreeSet::from_iter(left.into_iter().map(|(id, _)| id));
        let titles = has.collections.iter().filter(|(id, _)| left.contains(id));
        self.note(|notes| notes.exposed.extend(titles.map(|(_, title)| (title.into(), after.version))))
    }
}
