//! A device that is far away, or on a slow line, has yet to hear of the newest roster.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanternfold_client::{Client, Error, Options};
use lanternfold_history::Outcome;
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::timing::REFUSAL_DUE;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Node, Role};
use lanternfold_protocol::{Health, Link, Network, Refusal};
use tokio::time::{Instant, sleep};

use crate::faults::{MachineFault, inject, restore};
use crate::load::Load;
use crate::regressions::holds;
use crate::shape::Shape;
use crate::tenant;
use crate::tenant::replace_root;

fn one_librarian() -> Shape {
    Shape { librarians: 1, ..Shape::small() }
}

/// The newest head is then one that the first roster cannot verify.
async fn replace_the_librarian(load: &Load) {
    let library = &load.library;
    let second = library.add_machine("librarian-1".into(), Role::Librarian).node();
    inject(library, &library.machine("librarian-0"), MachineFault::Kill);
    tenant::change(library, |roster| roster.librarians.push(second)).await;
    sleep(Duration::from_secs(3)).await;
    let outcome = load.write(&load.person(Role::Writer), load.name(0), true).await;
    assert!(matches!(outcome, Outcome::Acknowledged { .. }), "{outcome:?}");
    sleep(Duration::from_secs(3)).await;
}

/// How many milliseconds later the reply to this request comes from the node at this address.
type Lateness = fn(&str, &Request) -> u64;

struct SlowNetwork(Arc<dyn Network>, Lateness);
struct SlowLink(Arc<dyn Link>, String, Lateness);

impl Network for SlowNetwork {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        Arc::new(SlowLink(self.0.link(node), node.address.clone(), self.1))
    }
}

#[async_trait::async_trait]
impl Link for SlowLink {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        let lateness = Duration::from_millis(self.2(&self.1, &decode(&request).unwrap()));
        let reply = self.0.call(request).await;
        sleep(lateness).await;
        reply
    }

    fn health(&self) -> Health {
        self.0.health()
    }
}

fn rosters_take<const MILLIS: u64>(_: &str, request: &Request) -> u64 {
    if matches!(request, Request::GetRoster(_)) { MILLIS } else { 0 }
}

/// It has the first roster, and begins with the first server.
fn device(load: &Load, role: Role, lateness: Lateness) -> Client {
    let (profile, network) = load.library.network_of(role);
    let options = Options { direct: true, home: 0, ..Options::default() };
    load.library.open_at_home(&profile, options, Arc::new(SlowNetwork(network, lateness)))
}

#[test]
fn a_direct_read_goes_on_under_a_roster_that_came_while_it_pinned() {
    holds(one_librarian(), async |load| {
        replace_the_librarian(load).await;
        let reader = device(load, Role::Reader, |address, request| match request {
            Request::GetRoster(_) | Request::Attest(_) if address != "server-0" => 700,
            _ => 0,
        });
        reader.get(&load.name(0)).await.unwrap();
    });
}

#[test]
fn a_distant_direct_reader_learns_of_a_new_librarian() {
    holds(one_librarian(), async |load| {
        replace_the_librarian(load).await;
        device(load, Role::Reader, rosters_take::<600>).get(&load.name(0)).await.unwrap();
    });
}

#[test]
fn a_distant_writer_learns_of_a_new_librarian() {
    holds(one_librarian(), async |load| {
        replace_the_librarian(load).await;
        let mut writer = load.person(Role::Writer);
        writer.client = device(load, Role::Writer, rosters_take::<600>);
        let outcome = load.write(&writer, load.name(0), true).await;
        assert!(matches!(outcome, Outcome::Acknowledged { .. }), "{outcome:?}");
    });
}

#[test]
fn a_roster_that_does_not_come_in_time_is_no_failure_of_verification() {
    holds(one_librarian(), async |load| {
        replace_the_librarian(load).await;
        let error = device(load, Role::Reader, rosters_take::<10_000>).get(&load.name(0)).await.unwrap_err();
        assert_eq!(error.to_string(), Error::from(Refusal::TimedOut).to_string());
    });
}

#[test]
fn a_roster_that_takes_a_second_to_arrive_is_fetched() {
    holds(one_librarian(), async |load| {
        let library = &load.library;
        tenant::rename(library).await;
        let read = device(load, Role::Reader, rosters_take::<1000>).get(&load.name(0)).await;
        assert!(read.is_ok(), "the roster never came");
    });
}

#[test]
fn servers_whose_roster_is_refused_fail_verification_also_from_far_away() {
    holds(one_librarian(), async |load| {
        let library = &load.library;
        let (mut profile, network) = library.network_of(Role::Reader);
        profile.roster = tenant::roster_of_another_root(library).await;
        sleep(Duration::from_secs(1)).await;
        replace_root(library, false).await;
        replace_the_librarian(load).await;
        let network = Arc::new(SlowNetwork(network, rosters_take::<1500>));
        let reader = library.open(&profile, Options { direct: true, ..Options::default() }, network);
        let error = reader.get(&load.name(0)).await.unwrap_err();
        assert!(matches!(error, Error::Verification(_)), "{error}");
    });
}

#[test]
fn a_distant_writer_that_learns_of_a_new_librarian_in_an_outage_is_refused_in_time() {
    holds(one_librarian(), async |load| {
        replace_the_librarian(load).await;
        let down = &load.library.servers()[..3];
        down.iter().for_each(|server| inject(&load.library, server, MachineFault::Pause));
        let began = Instant::now();
        device(load, Role::Writer, |_, _| 800).put(load.name(0), vec![7]).await.unwrap_err();
        assert!(began.elapsed() < REFUSAL_DUE, "the refusal came late: {:?}", began.elapsed());
        down.iter().for_each(|server| restore(&load.library, server));
    });
}
