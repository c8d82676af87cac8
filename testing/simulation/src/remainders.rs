//! What is left of bugs that are mostly fixed, where one device cannot read or write. Each story ends with what should hold.

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use lanternfold_client::{Options, Store};
use lanternfold_protocol::keyring::Right;
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::trust::{Node, Role};
use lanternfold_protocol::{Link, Network};
use tokio::time::{sleep, timeout};

use crate::attacks::holds_once;
use crate::collections::{add, create};
use crate::faults::{MachineFault, inject};
use crate::readers::{Reply, Taps};
use crate::shape::Shape;
use crate::tenant::replace_server;

const SECOND: Duration = Duration::from_secs(1);
/// No operation may wait for longer.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// A page's network, which leads to no server.
pub struct OfAPage(pub Taps);

impl Network for OfAPage {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        self.0.link(node)
    }

    fn reaches_servers(&self) -> bool {
        false
    }

    fn may_send_twice(&self) -> bool {
        true
    }
}

/// Other programs keep the line's queue full, which the reader cannot see.
#[test]
#[should_panic(expected = "a healthy library was refused")]
fn known_bug_1153_a_read_completes_on_a_line_that_other_programs_fill() {
    holds_once(Shape { relays: 1, ..Shape::small() }, async |load| {
        let (library, (profile, network)) = (&load.library, load.library.network_of(Role::Reader));
        let machine = library.machine(&profile.credential.open(&profile.library).unwrap().holder);
        let reader = library.open(&profile, Options::default(), network);
        reader.get(&load.name(0)).await.unwrap();
        machine.replug(|cable| cable.delay = 3000);
        for _ in 0..5 {
            reader.get(&load.name(0)).await.expect("a healthy library was refused");
        }
    });
}

/// Connecting and asking take three round trips, and each command begins anew.
#[test]
#[should_panic(expected = "she never got her keys")]
fn known_bug_1163_a_new_members_command_gets_her_keys_from_a_distant_librarian() {
    holds_once(Shape { relays: 1, librarians: 1, ..Shape::small() }, async |load| {
        let (library, (profile, network)) = (&load.library, load.library.network_of(Role::Reader));
        create(library).await;
        add(library, profile.secret_key.public(), Right::Read).await;
        let command = async |round_trip: Duration| {
            let tap = move |_: &Node, request, reply: Reply| {
                sleep(3 * round_trip * u32::from(matches!(request, Request::GetKeys(_)))).then(|()| reply).boxed()
            };
            let reader = library.open(&profile, Options::default(), Arc::new(Taps(network.clone(), Arc::new(tap))));
            reader.collection("A").get(&load.name(0)).await
        };
        command(SECOND / 2).await.unwrap();
        command(SECOND * 3 / 2).await.expect("she never got her keys");
    });
}

#[test]
#[should_panic(expected = "it was not stored")]
fn known_bug_1363_three_librarians_store_a_write_that_takes_105_s_to_arrive() {
    for (librarians, failure) in [(2, "the line is too slow for any library"), (3, "it was not stored")] {
        holds_once(Shape { librarians, ..Shape::small() }, async |load| {
            let (profile, network) = load.library.network_of(Role::Writer);
            let tap = |_: &Node, request, reply: Reply| {
                sleep(105 * SECOND * u32::from(matches!(request, Request::Write(_)))).then(|()| reply).boxed()
            };
            let writer = load.library.open(&profile, Options::default(), Arc::new(Taps(network, Arc::new(tap))));
            writer.put(load.name(0), vec![7]).await.expect(failure);
        });
    }
}

/// The browser's other connections show that the librarian is alive.
#[test]
#[should_panic(expected = "the write still waits")]
fn known_bug_1440_a_pages_write_that_goes_into_a_dead_connection_ends_in_time() {
    holds_once(Shape { relays: 1, ..Shape::small() }, async |load| {
        let ((profile, network), is_dead) = (load.library.network_of(Role::Writer), AtomicBool::new(true));
        let tap = move |_: &Node, request, reply: Reply| match request {
            Request::Write(_) if is_dead.swap(false, Relaxed) => pending().boxed(),
            _ => reply,
        };
        let writer = load.library.open(&profile, Options::default(), Arc::new(OfAPage(Taps(network, Arc::new(tap)))));
        _ = timeout(LONGEST_WAIT, writer.put(load.name(0), vec![7])).await.expect("the write still waits");
    });
}

#[test]
#[should_panic(expected = "it did not follow")]
fn known_bug_705_a_direct_reader_outlives_all_the_servers_of_its_profile() {
    holds_once(Shape { relays: 1, ..Shape::small() }, async |load| {
        let (library, first) = (&load.library, load.library.servers());
        let [relayed, direct] =
            [false, true].map(|direct| library.client(Role::Reader, Options { direct, ..Options::default() }));
        for (share, server) in first.iter().enumerate() {
            replace_server(library, share, &format!("successor-{share}")).await;
            sleep(5 * SECOND).await;
            inject(library, server, MachineFault::Kill);
        }
        relayed.get(&load.name(0)).await.unwrap();
        direct.get(&load.name(0)).await.expect("it did not follow");
    });
}

#[derive(Debug)]
struct Hung;

#[async_trait::async_trait]
impl Store for Hung {
    async fn get(&self, _: &str) -> io::Result<Option<Bytes>> {
        pending().await
    }

    async fn get_all(&self, _: &str) -> io::Result<Vec<Bytes>> {
        pending().await
    }

    async fn put(&self, _: &str, _: Bytes) -> io::Result<()> {
        pending().await
    }

    async fn put_durably(&self, _: &str, _: Bytes) -> io::Result<()> {
        pending().await
    }

    async fn remove_all(&self, _: &str) -> io::Result<()> {
        pending().await
    }
}

#[test]
#[should_panic(expected = "the read still waits")]
fn known_bug_1762_a_read_ends_although_the_devices_storage_hangs() {
    holds_once(Shape { relays: 1, ..Shape::small() }, async |load| {
        let reader = load.library.client(Role::Reader, Options { store: Some(Arc::new(Hung)), ..Options::default() });
        _ = timeout(LONGEST_WAIT, reader.get(&load.name(0))).await.expect("the read still waits");
    });
}
