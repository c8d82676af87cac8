//! No call of a reader's shows which collections it holds, or that it lacked a key.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lanternfold_client::{Client, Options};
use lanternfold_operations::tenant::People;
use lanternfold_planted as planted;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::keyring::Right;
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::trust::{Node, PublicKey, Role};
use tokio::time::{Instant, sleep};

use super::{A, add, create, person, remove};
use crate::library::Library;
use crate::readers::Taps;
use crate::run::run;
use crate::shape::Shape;
use crate::tenant::{have_issued, sign_and_publish};
use crate::wide_rows::name;
use crate::wiretap::{Sighting, Wiretap};

type Seen = Vec<Sighting>;

fn tapped_reader(library: &Arc<Library>, notes: Arc<Wiretap>) -> (Client, PublicKey) {
    let (profile, network) = library.network_of(Role::Reader);
    let tap = Taps(
        network,
        Arc::new(move |node: &Node, request: Request, reply| {
            notes.note(node, &request);
            let (notes, node, is_for_keys) = (notes.clone(), node.clone(), request.name() == "GetKeys");
            let note = move |what, bytes| notes.note_bytes(&node, what, bytes);
            reply
                .inspect(move |reply| reply.iter().filter(|_| is_for_keys).for_each(|it| note("keys", it.len())))
                .boxed()
        }),
    );
    let reader = library.open(&profile, Options { follow: false, ..Options::default() }, Arc::new(tap));
    (reader, profile.secret_key.public())
}

/// A reader gets its keys, they are turned, no librarian hands over the new ones, and it twice asks for `wanted` in the
/// collection. Returns its calls, and whether it read anything. The dice fall the same in every visit.
fn visit(is_member: bool, wanted: &'static str) -> (Seen, bool) {
    let (mut seen, mut has_read) = (None, false);
    let report = run(1, Shape::small, async |load| {
        let (library, notes) = (&load.library, seen.insert(Wiretap::start()).clone());
        sleep(Duration::from_secs(1)).await;
        let ((writer, writers), (_, other)) = (person(library, Role::Writer), person(library, Role::Reader));
        let (reader, readers) = tapped_reader(library, notes);
        create(library).await;
        add(library, writers, Right::Write).await;
        let member = if is_member { readers } else { other };
        add(library, member, Right::Read).await;
        writer.put(name("earlier").within(A), "earlier").await.unwrap();
        reader.refresh().await.unwrap();
        // The roster then has no spare of the collection's new key for it.
        fill_the_spares(library).await;
        remove(library, member).await;
        add(library, member, Right::Read).await;
        writer.put(name("later").within(A), "later").await.unwrap();
        for librarian in library.machines_of(&library.roster().librarians) {
            librarian.misbehave(|honest, request| match request {
                Request::GetKeys(_) => std::future::ready(Err(Refusal::Broken)).boxed(),
                request => honest.handle(request),
            });
        }
        for _ in 0..2 {
            has_read = reader.get(&name(wanted).within(A)).await.is_ok_and(|it| it.bytes.is_some());
        }
    });
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    (seen.expect("the story has begun").take(), has_read)
}

/// Newer credentials take all the room that a roster has for memberships.
async fn fill_the_spares(library: &Arc<Library>) {
    have_issued(library, 26);
    let titles = Vec::from_iter((0..100).map(|number| number.to_string()));
    let people = People { holders: vec!["somebody".into()], ..People::default() };
    sign_and_publish(library, |tenant| tenant.create_collections(&titles)).await;
    sign_and_publish(library, |tenant| tenant.add_members(&titles, &people, Right::Read)).await;
}

fn visits() -> Vec<Seen> {
    let cases = [(true, "earlier"), (true, "later"), (true, "missing"), (false, "earlier")];
    let (seen, have_read): (Vec<_>, Vec<_>) =
        cases.into_iter().map(|(is_member, wanted)| visit(is_member, wanted)).unzip();
    assert_eq!(have_read, [true, false, false, false]);
    assert!(seen[0].iter().any(|call| call.kind == "keys"));
    seen
}

#[test]
fn a_readers_calls_are_the_same_whether_or_not_it_is_a_member_or_has_the_key() {
    visits().windows(2).for_each(|pair| assert_eq!(pair[0], pair[1]));
}

#[test]
#[ignore = "needs the planted build"]
fn keys_that_are_fetched_on_demand_or_not_padded_are_caught() {
    for bug in [planted::KEYS_ON_DEMAND, planted::UNPADDED_KEYS] {
        let _bug = planted::plant(bug);
        assert!(visits().windows(2).any(|pair| pair[0] != pair[1]), "{bug}");
    }
}

#[test]
#[ignore = "needs the planted build"]
#[should_panic(expected = "a ticket went with two aims")]
fn a_ticket_that_is_not_drawn_anew_is_caught() {
    let _bug = planted::plant(planted::REUSED_TICKET);
    visit(true, "earlier");
}

#[derive(Clone, Copy, PartialEq)]
enum Who {
    Leaver,
    Stayer,
    Stranger,
}

/// Somebody leaves the collection while no librarian hands over keys, so the reader goes by the roster's spares. It twice
/// asks for `wanted` in the collection, and once more when the librarians are back.
fn visit_after_a_removal(who: Who, wanted: &'static str) -> Seen {
    let mut seen = None;
    let report = run(1, Shape::small, async |load| {
        let (library, notes) = (&load.library, seen.insert(Wiretap::start()).clone());
        sleep(Duration::from_secs(1)).await;
        let (reader, readers) = tapped_reader(library, notes);
        let (writer, writers) = person(library, Role::Writer);
        let [leaver, stayer] = [Who::Leaver, Who::Stayer].map(|part| {
            let (_, other) = person(library, Role::Reader);
            if part == who { readers } else { other }
        });
        create(library).await;
        for (key, right) in [(writers, Right::Write), (leaver, Right::Read), (stayer, Right::Read)] {
            add(library, key, right).await;
        }
        writer.put(name("earlier").within(A), "earlier").await.unwrap();
        reader.refresh().await.unwrap();
        assert_eq!(reader.keyring().holds(A), who != Who::Stranger);
        let edition = reader.keyring().edition();

        remove(library, leaver).await;
        let back = Instant::now() + Duration::from_secs(60);
        for librarian in library.machines_of(&library.roster().librarians) {
            librarian.misbehave(move |honest, request| match request {
                Request::GetKeys(_) if Instant::now() < back => std::future::ready(Err(Refusal::Broken)).boxed(),
                request => honest.handle(request),
            });
        }
        for is_back in [false, false, true] {
            sleep(Duration::from_secs(if is_back { 60 } else { 0 })).await;
            let has_read = reader.collection("A").get(&name(wanted)).await.is_ok_and(|it| it.bytes.is_some());
            assert_eq!(has_read, who == Who::Stayer && wanted == "earlier");
            let ring = reader.keyring();
            assert_eq!((ring.holds(A), ring.edition() > edition), (who == Who::Stayer, is_back));
        }
    });
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    seen.expect("the story has begun").take()
}

#[test]
fn nor_do_they_show_that_the_device_has_let_go_of_a_collection() {
    let expected = visit_after_a_removal(Who::Stayer, "earlier");
    for (who, wanted) in [(Who::Leaver, "earlier"), (Who::Leaver, "missing"), (Who::Stranger, "earlier")] {
        assert_eq!(visit_after_a_removal(who, wanted), expected);
    }
}

#[test]
#[ignore = "needs the planted build"]
fn a_device_that_asks_again_because_it_has_let_go_of_a_collection_is_caught() {
    let _bug = planted::plant(planted::LEAVER_ASKS_AGAIN);
    assert!(visit_after_a_removal(Who::Leaver, "earlier") != visit_after_a_removal(Who::Stayer, "earlier"));
}
