use bytes::Bytes;
use lanternfold_protocol::catalog::{Commit, Manifest};
use lanternfold_protocol::messages::{Call, Request};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::{Health, Link};
use parking_lot::Mutex;

use super::*;

/// Stands for every node at once. All are ready under roster 2, and the first commit under that comes at `commit`.
#[derive(Clone)]
struct Nodes {
    commit: Instant,
    offered: Arc<Mutex<Option<Signed<Roster>>>>,
}

impl Network for Nodes {
    fn link(&self, _: &Node) -> Arc<dyn Link> {
        Arc::new(self.clone())
    }
}

#[async_trait::async_trait]
impl Link for Nodes {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        match decode(&request)? {
            Request::GetStatus(_) => {
                let (key, roster) = (SigningKey::generate(), if Instant::now() < self.commit { 1 } else { 2 });
                let head = Head::sign(&key.public(), &Manifest::new(Commit { roster, ..Commit::default() }), &key);
                GetStatus::reply(Ok(Status { state: State::Ready, roster: 2, head: Some(head), ..Status::default() }))
            }
            Request::OfferRoster(OfferRoster(roster)) => {
                *self.offered.lock() = Some(roster);
                OfferRoster::reply(Ok(3))
            }
            Request::GetRoster(_) => GetRoster::reply(Ok(self.offered.lock().clone())),
            other => panic!("the tenant sent {}", other.name()),
        }
    }

    fn health(&self) -> Health {
        Health::default()
    }
}

/// Publishes roster 3, which retires cell 0 in favour of the cell that roster 2 added. Also says if any node got it.
async fn retire_when_the_commit_comes_after(wait: Duration) -> (Result<Published>, bool) {
    let dir = tempfile::tempdir().unwrap();
    let tenant = Tenant::create(dir.path(), "Test", 1).unwrap();
    let roles = std::iter::repeat_n(Role::Server, 80).chain([Role::Librarian]);
    let nodes: Vec<_> = roles.map(|role| (role, "host:1".into())).collect();
    let mut both = Roster { version: 2, ..crate::deploy::test_library::enlist("Test", Default::default(), &nodes).0 };
    both.cells[1].since = 2;
    tenant.record(&tenant.seal(&both).unwrap(), 2).unwrap();
    tenant.seal(&Roster { version: 3, cells: both.cells[1..].to_vec(), ..both }).unwrap();

    let nodes = Nodes { commit: Instant::now() + wait, offered: Arc::default() };
    (tenant.publish_over(Arc::new(nodes.clone()), false).await, nodes.offered.lock().is_some())
}

#[tokio::test(start_paused = true)]
async fn a_cell_can_be_retired_right_after_its_successor_became_ready() {
    let (outcome, _) = retire_when_the_commit_comes_after(Duration::from_secs(1)).await;
    assert_eq!(outcome.unwrap().reached, 41);
}

#[tokio::test(start_paused = true)]
async fn a_cell_is_not_retired_for_a_successor_that_no_commit_lets_speak() {
    let (outcome, was_offered) = retire_when_the_commit_comes_after(Duration::from_secs(60)).await;
    assert!(outcome.is_err_and(|error| error.to_string().contains("cell 0 cannot retire")) && !was_offered);
}
