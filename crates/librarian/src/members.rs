//! Holding writers to their collections, and vouching at relays for those who have signed in.

use lanternfold_protocol::catalog::Person;
use lanternfold_protocol::keyring::{Claimant, CollectionId};
use lanternfold_protocol::messages::GetTicket;
use lanternfold_protocol::trust::{Credential, Role, Ticket};
use lanternfold_protocol::warrant::AnyWrite;
use lanternfold_protocol::{Members, Refusal};

use crate::Librarian;

impl Librarian {
    /// Refuses a write to a collection unless whoever signed it may write there, and a member's that names none. This comes
    /// before anything whose outcome would tell of the collection's names. The signature itself is checked later, with the
    /// write's hash.
    pub(crate) async fn check_member(
        &self,
        members: &Members,
        by: Option<&Person>,
        write: &AnyWrite,
    ) -> Result<(), Refusal> {
        for destination in write.destinations() {
            self.check_member_of(members, by, write, destination).await?;
        }
        Ok(())
    }

    async fn check_member_of(
        &self,
        members: &Members,
        by: Option<&Person>,
        write: &AnyWrite,
        destination: Option<CollectionId>,
    ) -> Result<(), Refusal> {
        if destination.map_or(members.roster.keys.collection_count() == 0, |it| it == CollectionId::EVERYBODY) {
            return Ok(());
        }
        let Some(autograph) = &write.warrant().autograph else {
            let sender = by.filter(|_| destination.is_none());
            let sender = sender.map(|sender| Claimant { key: sender.key, role: Role::Writer, groups: Vec::new() });
            return self.may_write(sender, destination);
        };
        let (Credential { key, role, .. }, groups) = self.signer(members, autograph).await?;
        let signer = by.filter(|sender| sender.key == key).map(|_| Claimant { key, role, groups });
        self.may_write(signer, destination)
    }

    pub(crate) fn may_write(&self, person: Option<Claimant>, destination: Option<CollectionId>) -> Result<(), Refusal> {
        let collections = &self.vault()?.collections;
        match (person, destination) {
            (Some(person), Some(collection)) if collections.may_write(&person, collection) => Ok(()),
            (Some(person), None) if collections.held_by(&person).into_iter().any(CollectionId::is_titled) => {
                Err(Refusal::NoDestination)
            }
            (Some(_), None) => Ok(()),
            _ => Err(Refusal::Denied("you may not write to this collection".into())),
        }
    }

    pub(crate) fn ticket(&self, GetTicket { by }: GetTicket) -> Result<Ticket, Refusal> {
        let (person, signed_in) = *by.ok_or_else(|| Refusal::Invalid("a credential needs no ticket".into()))?;
        let members = self.membership.members();
        Ok(Ticket::new(&person, &signed_in, (&members.library, &members.roster), &self.key))
    }
}
