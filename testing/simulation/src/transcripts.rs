//! Every kind of request that a reader or a writer may send, in one long visit. Its transcript must be the same to the
//! byte and the instant, whatever is read in between.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lanternfold_client::Testing;
use lanternfold_client::{Class, Options};
use lanternfold_planted as planted;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::WriteId;
use lanternfold_protocol::keyring::{CollectionId, Right};
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::trust::{Node, Role};
use tokio::time::sleep;

use crate::collections::{A, add, create, person};
use crate::dice;
use crate::faults::{MachineFault, inject, restore};
use crate::few_whole::{move_the_outage_for_good, with_relays};
use crate::readers::Taps;
use crate::run::run;
use crate::shape::Shape;
use crate::tenant::sign_and_publish;
use crate::wide_rows::{name, put};
use crate::wiretap::{Sighting, Wiretap};

const SECOND: Duration = Duration::from_secs(1);
/// Nodes would answer these, but only nodes and the tenant have code that sends them. No visit may have one.
const NEVER_SENT: [&str; 4] = ["OfferRoster", "GetOffer", "GetHeld", "GetHoldings"];
/// Only a page sends this. `web/reader/test/collections.test.ts` compares its transcripts.
const OF_A_PAGE: &str = "GetTicket";
const FOUND: Wanted = (A, "brief");
const MISSING: Wanted = (CollectionId::EVERYBODY, "a name that no document has");
const FORBIDDEN: Wanted = (CollectionId::NONE, "brief");

type Wanted = (CollectionId, &'static str);
type Transcript = Vec<Sighting>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Following,
    ThroughARelay,
    Direct,
    DirectToALargeLibrary,
    WhileFewAreWhole,
    WhileTheRelayMissesServers,
}

const WAYS: [Way; 6] = [
    Way::Following,
    Way::ThroughARelay,
    Way::Direct,
    Way::DirectToALargeLibrary,
    Way::WhileFewAreWhole,
    Way::WhileTheRelayMissesServers,
];

/// The dice fall the same in every visit. Requests of the `leaky` kind leave later once a document has been found.
fn visit(way: Way, wanted: Wanted, leaky: Option<&'static str>) -> Transcript {
    let mut seen = None;
    let usual = Shape { librarians: 3, relays: 1, long_documents: true, ..Shape::small() }.followed();
    let shape = || match way {
        Way::DirectToALargeLibrary => Shape { large_from: Some(0), ..usual },
        Way::WhileFewAreWhole => with_relays(4000),
        _ => usual,
    };
    let direct = matches!(way, Way::Direct | Way::DirectToALargeLibrary);
    let report = run(1, shape, async |load| {
        let (library, notes) = (&load.library, seen.insert(Wiretap::start()).clone());
        sleep(SECOND).await;
        let ((profile, network), (other, others)) = (library.network_of(Role::Writer), person(library, Role::Writer));
        let note = move |node: &Node, request: Request, reply| {
            notes.note(node, &request);
            reply
        };
        let tap = Arc::new(Taps(network, Arc::new(note)));
        let new_device = || {
            planted::LATE_AFTER_FINDING.set(leaky);
            let options = Options { follow: way == Way::Following, direct, ..Options::default() };
            library.open(&profile, options, tap.clone())
        };
        let write = async |writer: &_, text: &str| {
            let document = Some(dice::bytes(20).into());
            Testing(writer).write(WriteId(dice::array()), name(text).within(A), document).await.unwrap()
        };
        create(library).await;
        add(library, others, Right::Write).await;
        add(library, profile.secret_key.public(), Right::Write).await;
        write(&other, "brief").await;
        let read = async |device: &lanternfold_client::Client, class| {
            let outcome = device.get_as(&name(wanted.1).within(wanted.0), class).await;
            assert_eq!(outcome.ok().map(|it| it.bytes.is_some()), (wanted != FORBIDDEN).then_some(wanted == FOUND));
        };

        planted::HAS_FOUND.set(false);
        let device = new_device();
        read(&device, Class::default()).await;
        if way == Way::WhileFewAreWhole {
            move_the_outage_for_good(load, false).await;
            return read(&device, Class::default()).await;
        }
        if way == Way::WhileTheRelayMissesServers {
            let missed = library.servers()[..3].iter().map(|server| server.name.clone()).collect();
            library.machine("relay-0").replug(|cable| cable.misses = missed);
            sleep(3 * SECOND).await;
            return read(&device, Class::default()).await;
        }
        let first_head = device.steps().newest_head().unwrap();
        device.settle(write(&device.provisional(), "reply").await.snapshot).await.unwrap();
        read(&device, Class::Four).await;
        device.status().await.unwrap();
        device.refresh_listing().await.unwrap();
        let newest = device.steps().newest_head().unwrap().number();
        assert!(device.not_held(vec![name("reply").within(A)], newest).await.unwrap().is_empty());

        sign_and_publish(library, |tenant| tenant.turn_keys()).await;
        // These bring a checkpoint, so that an old mark needs a proof.
        for number in 0..150 {
            write(&other.provisional(), &format!("later {number}")).await;
        }
        for server in &library.servers()[..2] {
            inject(library, server, MachineFault::Kill);
        }
        read(&device, Class::default()).await;
        library.servers()[..2].iter().for_each(|server| restore(library, server));
        sleep(10 * SECOND).await;
        read(&device, Class::default()).await;
        read(&new_device(), Class::default()).await;
        let without_a_catalog = new_device();
        Testing(&without_a_catalog).mark(first_head).await.unwrap();
        read(&without_a_catalog, Class::default()).await;
        // The others are then asked for further sums.
        for server in &library.servers()[..3] {
            server.misbehave(|honest, request| match request {
                Request::Ask(_) => Box::pin(std::future::ready(Err(Refusal::Busy))),
                request => honest.handle(request),
            });
        }
        read(&device, Class::default()).await;
        put(&device.everybodys(), "long", 20).await;
    });
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    let mut seen = seen.expect("the story has begun").take();
    // The long upload has a salt that is not the dice's, so no two visits are alike after its first chunk.
    seen.truncate(seen.iter().position(|call| call.kind == "StoreChunk").map_or(usize::MAX, |first| first + 1));
    seen
}

fn kinds_in(transcript: &Transcript) -> BTreeSet<&'static str> {
    transcript.iter().map(|call| call.kind).collect()
}

/// From the table of requests itself, so that a new kind cannot be forgotten.
fn kinds_allowed() -> BTreeSet<&'static str> {
    let rows = include_str!("../../../crates/protocol/src/messages.rs").lines().filter_map(|line| {
        let (call, senders) = line.trim().split_once(", from ")?;
        Some((call.split_once(" -> ")?.0, senders))
    });
    let is_a_persons = |senders: &str| ["_,", "Reader", "Writer"].iter().any(|role| senders.contains(role));
    rows.filter(|(_, senders)| is_a_persons(senders)).map(|(kind, _)| kind).collect()
}

#[test]
fn no_kind_of_request_shows_what_was_read() {
    let mut sent = BTreeSet::from([OF_A_PAGE]);
    for way in WAYS {
        let expected = visit(way, FOUND, None);
        for other in [MISSING, FORBIDDEN].map(|wanted| visit(way, wanted, None)) {
            expected.iter().zip(&other).for_each(|(one, other)| assert_eq!(one, other, "{way:?}"));
            assert_eq!(expected.len(), other.len(), "{way:?}");
        }
        sent.extend(kinds_in(&expected));
    }
    assert_eq!(&kinds_allowed() ^ &sent, NEVER_SENT.into(), "a visit must send every other kind");
}

#[test]
#[ignore = "needs the planted build"]
fn a_leak_through_any_one_kind_of_request_is_caught() {
    let mut caught = BTreeSet::new();
    for way in WAYS {
        let expected = visit(way, MISSING, None);
        for kind in &kinds_in(&expected) - &caught {
            assert!(visit(way, FOUND, Some(kind)) != expected, "{kind}, {way:?}");
            caught.insert(kind);
        }
    }
}
