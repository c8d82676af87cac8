//! Holding writers to their collections, and vouching at relays for those who have signed in.

use lanternfold_protocol::catalog::Person;
use lanternfold_protocol::keyring::{Claimant, CollectionId};
use lanternfold_protocol::messages::GetTicket;
use lanternfold_protocol::trust::{Credential, Ticket};
use lanternfold_protocol::warrant::AnyWrite;
use lanternfold_protocol::{Members, Refusal};

use crate::Librarian;

impl Librarian {
    /// Refuses a write to a collection unless whoever signed it may write there. This comes before anything whose outcome
    /// would tell of the collection's names. The signature itself is checked later, with the write's hash.
    pub(crate) async fn check_member(
        &self,
        members: &Members,
        by: Option<&Person>,
        write: &AnyWrite,
    ) -> Result<(), Refusal> {
        if write.collection() == CollectionId::EVERYBODY {
            return Ok(());
        }
        let Some(autograph) = &write.warrant().autograph else { return self.may_write(None, write.collection()) };
        let (Credential { key, role, .. }, groups) = self.signer(members, autograph).await?;
        let signer = by.filter(|sender| sender.key == key).map(|_| Claimant { key, role, groups });
        self.may_write(signer, write.collection())
    }

    pub(crate) fn may_write(&self, person: Option<Claimant>, collection: CollectionId) -> Result<(), Refusal> {
        let vault = self.vault()?;
        let member = person.filter(|person| vault.collections.may_write(person, collection));
        member.map(drop).ok_or_else(|| Refusal::Denied("you may not write to this collection".into()))
    }

    pub(crate) fn ticket(&self, GetTicket { by }: GetTicket) -> Result<Ticket, Refusal> {
        let (person, signed_in) = *by.ok_or_else(|| Refusal::Invalid("a credential needs no ticket".into()))?;
        let members = self.membership.members();
        Ok(Ticket::new(&person, &signed_in, (&members.library, &members.roster), &self.key))
    }
}
