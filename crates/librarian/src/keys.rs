//! The keys that the roster holds for this librarian, and handing people theirs.

use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::keyring::{Keyring, Vault};
use lanternfold_protocol::messages::{GetKeys, HoldsRoster, OfferRoster};
use lanternfold_protocol::timing::NODE_PATIENCE;
use lanternfold_protocol::{Members, Peer, Refusal};
use tokio::time::timeout;

use crate::Librarian;
use crate::delivery::to_a_quorum;

#[derive(Default)]
pub struct Keys {
    /// The last that opened, and the roster that it is from.
    vault: Option<(Arc<Members>, Arc<Vault>)>,
    /// The same for the last that a write quorum of servers is known to have stored.
    stored: Option<(Arc<Members>, Arc<Vault>)>,
    /// Whether a secret has come that the catalog may have been opened without.
    has_late_secret: bool,
}

impl Librarian {
    /// Every collection's keys. They are those of an earlier roster if the newest has none for us, and then we commit nothing.
    pub fn keyring(&self) -> Arc<Keyring> {
        _ = self.vault();
        self.keys.lock().vault.as_ref().map(|(_, vault)| vault.keyring().clone()).unwrap_or_default()
    }

    /// The keys of this very roster, unless a later one has changed them.
    pub(crate) fn keyring_of(&self, members: &Members) -> Result<Arc<Keyring>, Refusal> {
        Some(self.keyring()).filter(|ring| ring.edition() == members.roster.keys.edition).ok_or(Refusal::Behind)
    }

    /// The keys and collections of the newest roster.
    pub(crate) fn vault(&self) -> Result<Arc<Vault>, Refusal> {
        let mut keys = self.keys.lock();
        let members = self.membership.members();
        if let Some((_, vault)) = keys.vault.as_ref().filter(|(from, _)| Arc::ptr_eq(from, &members)) {
            return Ok(vault.clone());
        }
        let vault = members.roster.keys.open(&self.key).ok();
        // A thief of the root key could otherwise have writes acknowledged that nobody can open once it is put out.
        let continues = |vault: &Vault| {
            let has_lost = |from: &Members| members.roster.annex.ancestors.reject(from.id);
            keys.vault.as_ref().filter(|(from, _)| !has_lost(from)).or(keys.stored.as_ref()).is_none_or(
                |(from, last)| {
                    let is_changing_root =
                        from.roster.charters != members.roster.charters || from.roster.has_a_new_root();
                    from.roster.is_draft || is_changing_root || vault.continues(last)
                },
            )
        };
        let vault =
            vault.filter(|it| it.is_recoverable(&members.roster, &members.library) && continues(it)).map(Arc::new);
        let why = "the roster's keys lack earlier ones, or are not wrapped for this librarian and the recovery keys";
        let vault = vault.ok_or_else(|| Refusal::Unavailable(why.into()))?;
        keys.has_late_secret |= keys.vault.as_ref().is_some_and(|(_, last)| !vault.continues(last));
        keys.vault = Some((members, vault.clone()));
        Ok(vault)
    }

    /// Whether what was opened so far must be opened again. It says so once.
    pub(crate) fn takes_late_secret(&self) -> bool {
        _ = self.vault();
        std::mem::take(&mut self.keys.lock().has_late_secret)
    }

    pub(crate) fn hand_out_keys(&self, GetKeys { edition, part, by }: GetKeys) -> Result<Bytes, Refusal> {
        // The person was let in under this roster or an earlier one, and must get no keys of one that shuts them out.
        let (vault, members) = (self.vault()?, self.membership.members());
        let person = by.filter(|person| !members.roster.revoked.contains(&person.key));
        let person = person.ok_or_else(|| Refusal::Denied("this credential was revoked".into()))?;
        match vault.keyring().edition().cmp(&edition) {
            std::cmp::Ordering::Less => Err(Refusal::Behind),
            std::cmp::Ordering::Equal => {
                Ok(GetKeys::part_of(members.roster.keys.pad(&vault.keyring_of(&person)), part))
            }
            std::cmp::Ordering::Greater => Err(Refusal::Changed),
        }
    }

    /// Nothing is committed under a roster before a write quorum of servers has it. So its secrets are stored for the recovery
    /// keys, and of two rival rosters only one is ever written under. They were all given the first.
    pub(crate) async fn store_secrets(&self, members: &Members) -> Result<(), Refusal> {
        self.vault()?;
        let is_stored = self.keys.lock().stored.as_ref().is_some_and(|(stored, _)| stored.id == members.id);
        let opened = self.keys.lock().vault.clone().filter(|(from, _)| from.id == members.id);
        if members.roster.version > 1 && !is_stored {
            let offer = |server: Arc<Peer>, _| {
                let (id, offer) = (members.id, OfferRoster(members.signed.clone()));
                let calls = async move {
                    if server.call(HoldsRoster(id)).await? { Ok(()) } else { server.call(offer).await.map(drop) }
                };
                async move { timeout(NODE_PATIENCE, calls).await.unwrap_or(Err(Refusal::Broken)) }
            };
            to_a_quorum(members, NODE_PATIENCE, NODE_PATIENCE, offer).await?;
        }
        if opened.is_some() {
            self.keys.lock().stored = opened;
        }
        Ok(())
    }
}
