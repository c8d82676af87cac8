//! What a server says of the history that it holds: to readers in votes, and to a tenant who is choosing a snapshot to keep.
//! The two must agree, so that the tenant keeps every snapshot that was certified.

use std::sync::Arc;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Head, Vote};
use lanternfold_protocol::messages::Held;

use crate::Server;

impl Server {
    /// Returns once `head` is on disk, or a later one, and is in the history that has been applied.
    pub(crate) async fn vote(self: &Arc<Self>, head: Head) -> Result<Vote, Refusal> {
        self.soon(|inventory| inventory.doubt.is_none().then_some(())).await?;
        self.check_not_dropped(&head)?;
        self.learn(head).await?;
        self.soon(|inventory| inventory.applied().filter(|applied| applied.number >= head.number())).await?;
        let members = self.members();
        let (roster, inventory) = (&members.roster, self.inventory.lock());
        inventory.check_applied(head.id)?;
        // The tenant may be about to give up whatever comes after what it was told.
        let may_be_given_up = head.signer_is_revoked(roster) || roster.is_declaring_a_loss();
        let is_untold = inventory.told.is_some_and(|(version, held)| version == roster.version && held < head.number());
        if may_be_given_up && is_untold && roster.awaits_endorsement() || !members.upholds(&head) {
            return Err(Refusal::Behind);
        }
        members.role_of(&self.key.public()).ok_or(Refusal::Retired)?;
        Ok(Vote::sign(&members.library, head.id, &self.key))
    }

    /// A reader may have pinned a head just before its librarian was taken off the roster. It must pin again.
    pub(crate) fn check_not_dropped(&self, head: &Head) -> Result<(), Refusal> {
        let members = self.members();
        if head.signer_is_revoked(&members.roster) && !members.upholds(head) {
            return Err(self.inventory.lock().head.map_or(Refusal::Behind, |own| Refusal::Expired(own.into())));
        }
        Ok(())
    }

    pub(crate) fn held(&self, at_most: u64) -> Result<Held, Refusal> {
        // The roster first: whatever was acknowledged before it came is then among what is held.
        let (roster, mut inventory) = (self.members().roster.version, self.inventory.lock());
        // A server that has just started may have settled more than it has applied so far.
        let is_behind = inventory.applied().is_some_and(|applied| applied.number < inventory.settled);
        let manifest = inventory.held().filter(|_| !is_behind).ok_or(Refusal::Behind)?;
        inventory.told = inventory.told.filter(|&(version, _)| version >= roster).or(Some((roster, manifest.number)));
        let mut ancestors = std::iter::successors(Some(manifest), |one| inventory.manifest(one.parent_id()));
        let manifest = ancestors.find(|one| one.number <= at_most).ok_or(Refusal::Missing)?;
        Ok(Held { id: manifest.id(), committed_under: manifest.roster, roster })
    }
}
