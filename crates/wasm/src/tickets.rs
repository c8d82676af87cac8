//! Exchanging a sign-in's tokens for a ticket at a librarian. Relays are shown only that.

use lanternfold_net::gather::quorum::any_of;
use lanternfold_protocol::messages::GetTicket;
use lanternfold_protocol::timing::LARGE_CALL;
use lanternfold_protocol::trust::{PublicKey, Role, Voucher};
use lanternfold_protocol::{Members, Refusal};

use crate::passes::Passes;

impl Passes {
    /// Whether this node is shown a ticket.
    pub fn is_ticketed(&self, members: &Members, node: PublicKey) -> bool {
        let is_librarian = members.role_of(&node) == Some(Role::Librarian) && !members.roster.revoked.contains(&node);
        matches!(self.voucher, Voucher::Provider { .. }) && !is_librarian
    }

    /// What to show to `node`. If that has just `refused` the pass that is at hand, this takes a new ticket first.
    pub async fn for_node(&self, members: &Members, node: PublicKey, refused: &[u8]) -> Result<Vec<u8>, Refusal> {
        if !self.is_ticketed(members, node) {
            return self.made_out(&self.voucher, members.library, node).await;
        }
        let mut held = self.ticket.lock().await;
        if let Some(ticket) = &*held {
            let pass = self.made_out(ticket, members.library, node).await?;
            if pass != refused {
                return Ok(pass);
            }
        }
        let librarians = members.librarians.iter().filter(|librarian| !self.is_ticketed(members, librarian.node.key));
        let ticket = any_of(librarians, LARGE_CALL, |librarian| librarian.call(GetTicket::default())).await;
        let ticket = ticket.map_err(|refusal| match refusal {
            Refusal::Denied(_) => refusal,
            _ => Refusal::Unavailable(format!("signing in takes a librarian, and none replies: {refusal}")),
        })?;
        self.made_out(held.insert(Voucher::Ticket(ticket)), members.library, node).await
    }
}
