//! Another node of the library, which only tells the head and its holdings.

use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{Call, GetHoldings, GetStatus, Holdings, Request, State, Status};
use lanternfold_protocol::{Account, Refusal, Service};

pub struct Peer(pub Head);

#[async_trait::async_trait]
impl Service for Peer {
    async fn handle_for(self: Arc<Self>, _: &Arc<Account>, request: Request) -> Result<Bytes, Refusal> {
        match request {
            // They have run on, or the server would wait for a librarian.
            Request::GetStatus(_) => GetStatus::reply(Ok(Status {
                head: Some(self.0),
                state: State::Ready,
                applied: 1,
                ..Status::default()
            })),
            // A server is not ready until it knows that nothing is staged, and removes only what others have replaced.
            Request::GetHoldings(_) => {
                GetHoldings::reply(Ok(Holdings { whole_since: Some(0), staged: Vec::new(), given_up_at: 0 }))
            }
            _ => Err(Refusal::Missing),
        }
    }
}
