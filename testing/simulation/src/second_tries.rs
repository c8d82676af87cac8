//! A read that has to begin again ends rightly, and makes the same calls for every name.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lanternfold_client::{Change, Class, Client, Options, Testing};
use lanternfold_protocol::catalog::WriteId;
use lanternfold_protocol::keyring::{NoKey, Right};
use lanternfold_protocol::messages::{Ask, Request};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Node, PublicKey, Role};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::attacks::holds_once;
use crate::collections::{A, add, create, person};
use crate::dice;
use crate::load::Load;
use crate::ranges::range_of;
use crate::readers::{Reply, Taps};
use crate::shape::Shape;
use crate::wide_rows::{name, put, shape};

const SECOND: Duration = Duration::from_secs(1);

/// When, to whom, what, and how many bytes.
type Calls = Vec<(Duration, String, &'static str, usize)>;

struct Device {
    client: Client,
    key: PublicKey,
    calls: Arc<Mutex<Calls>>,
}

impl Device {
    fn new(load: &Load, hook: impl Fn(&Node, Request, Reply) -> Reply + Send + Sync + 'static) -> Self {
        let ((profile, network), began) = (load.library.network_of(Role::Reader), Instant::now());
        let calls = Arc::<Mutex<Calls>>::default();
        let notes = calls.clone();
        let tap = move |node: &Node, request: Request, reply| {
            // A ticket is random, and so is the length of its encoding.
            let request = if let Request::Ask(ask) = request { Ask { ticket: 0, ..ask }.into() } else { request };
            notes.lock().push((began.elapsed(), node.address.clone(), kind_of(&request), encode(&request).len()));
            hook(node, request, reply)
        };
        let network = Arc::new(Taps(network, Arc::new(tap)));
        let client = load.library.open_at_home(&profile, Options { home: 0, ..Options::default() }, network);
        Self { client, key: profile.secret_key.public(), calls }
    }

    fn count(&self, kind: &str) -> usize {
        self.calls.lock().iter().filter(|call| call.2 == kind).count()
    }
}

fn kind_of(request: &Request) -> &'static str {
    match request {
        _ if range_of(request) == Some(0) => "first range",
        _ => request.name(),
    }
}

/// Tells the story for a long document, a short one and an absent one, each with its bytes. The dice fall the same each time.
fn is_the_same_for_every_name(relays: usize, story: impl AsyncFn(&Load, &str, Option<Vec<u8>>) -> Device) {
    let visits = Mutex::new(Vec::new());
    for wanted in ["long", "short", "absent"] {
        holds_once(Shape { relays, librarians: 1, ..shape().followed() }, async |load| {
            let (writer, mut due) = (load.person(Role::Writer).client, None);
            for (text, slots) in [("long", 9), ("short", 1), ("other", 16)] {
                let document = put(&writer, text, slots).await;
                due = due.or((text == wanted).then_some(document));
            }
            let device = story(load, wanted, due).await;
            visits.lock().push(device.calls.lock().clone());
        });
    }
    visits.into_inner().windows(2).for_each(|pair| assert_eq!(pair[0], pair[1]));
}

fn after(delay: Duration, reply: Reply) -> Reply {
    reply.then(move |reply| sleep(delay).map(|()| reply)).boxed()
}

/// Bug 1367.
#[test]
fn a_long_read_just_after_a_purge() {
    is_the_same_for_every_name(1, async |load, wanted, due| {
        let device = Device::new(load, |_, request, reply| {
            sleep(SECOND * u32::from(range_of(&request).is_some()) / 2).then(|()| reply).boxed()
        });
        let (admin, wanted) = (load.person(Role::Admin).client, name(wanted));
        device.client.get(&load.name(0)).await.unwrap();
        let purge = Testing(&admin).change(WriteId(dice::array()), name("other"), Change::Purge);
        let (read, purged) = tokio::join!(biased; device.client.get_as(&wanted, Class::Sixteen), purge);
        assert!(purged.is_ok() && read.unwrap().bytes == due);
        assert_eq!(device.count("first range"), 2 + load.library.servers().len());
        device
    });
}

/// Bug 1414.
#[test]
fn a_slow_long_read_outlasts_a_run_of_deletions_alike_for_every_name() {
    is_the_same_for_every_name(1, async |load, wanted, due| {
        let (writer, wanted) = (load.person(Role::Writer).client, name(wanted));
        let others = Vec::from_iter((0..12).map(|number| format!("old-{number}")));
        for other in &others {
            put(&writer, other, 16).await;
        }
        let lines = Mutex::new(BTreeMap::<_, Arc<tokio::sync::Mutex<()>>>::new());
        // Each node is asked for one range at a time, and needs 14 s for all.
        let device = Device::new(load, move |node, request, reply| {
            let line = lines.lock().entry(node.key).or_default().clone();
            let slowly = async move {
                if range_of(&request).is_some() {
                    let _turn = line.lock().await;
                    sleep(SECOND * 14 / 16).await;
                }
                reply.await
            };
            slowly.boxed()
        });
        let delete = async {
            for other in &others {
                sleep(4 * SECOND).await;
                Testing(&writer).write(WriteId(dice::array()), name(other), None).await.unwrap();
            }
        };
        let began = Instant::now();
        let read = device.client.get_as(&wanted, Class::Sixteen).map(|read| (read, began.elapsed()));
        let ((read, took), ()) = tokio::join!(biased; read, delete);
        assert!(read.unwrap().bytes == due && took > 50 * SECOND, "{took:?}");
        device
    });
}

/// Documents of over 16 slots are sealed with a truly random salt, so no two runs of this one are alike.
#[test]
fn a_slow_long_read_outlasts_a_run_of_deletions() {
    holds_once(Shape { librarians: 1, ..shape().followed() }, async |load| {
        let (writer, wanted) = (load.person(Role::Writer).client, name("long"));
        let due = Some(put(&writer, "long", 9).await);
        let others = Vec::from_iter((0..12).map(|number| format!("old-{number}")));
        for other in &others {
            put(&writer, other, 64).await;
        }
        let device =
            Device::new(load, |_, request, reply| after(2 * SECOND * u32::from(range_of(&request).is_some()), reply));
        let delete = async {
            for other in &others {
                sleep(4 * SECOND).await;
                Testing(&writer).write(WriteId(dice::array()), name(other), None).await.unwrap();
            }
        };
        let began = Instant::now();
        let read = device.client.get_as(&wanted, Class::SixtyFour).map(|read| (read, began.elapsed()));
        let ((read, took), ()) = tokio::join!(biased; read, delete);
        assert!(read.unwrap().bytes == due && took > 50 * SECOND, "{took:?}");
    });
}

/// Bugs 1412 and 1163.
#[test]
fn a_new_member_is_never_told_that_she_is_none() {
    for (tenths, has_keys) in [(0, true), (28, true), (45, false)] {
        is_the_same_for_every_name(1, async |load, wanted, _| {
            let (library, (writer, writers)) = (&load.library, person(&load.library, Role::Writer));
            let device = Device::new(load, |_, _, reply| reply);
            create(library).await;
            add(library, writers, Right::Write).await;
            Testing(&writer)
                .write(WriteId(dice::array()), name("short").within(A), Some("Settle.".into()))
                .await
                .unwrap();
            device.client.get(&load.name(0)).await.unwrap();
            library.machines_of(&library.roster().librarians)[0].misbehave(move |honest, request| {
                let delay = SECOND * tenths * u32::from(matches!(request, Request::GetKeys(_))) / 10;
                sleep(delay).then(move |()| honest.handle(request))
            });
            add(library, device.key, Right::Read).await;
            match device.client.collection("A").get(&name(wanted)).await {
                Ok(read) => assert!(has_keys && read.bytes == (wanted == "short").then(|| "Settle.".into())),
                Err(error) => assert!(!has_keys && error.to_string().ends_with(&NoKey::Behind.to_string()), "{error}"),
            }
            device
        });
    }
}
