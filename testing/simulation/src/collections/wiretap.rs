//! No call of a reader's shows which collections it holds, or that it lacked a key.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lanternfold_client::Options;
use lanternfold_operations::tenant::People;
use lanternfold_planted as planted;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::keyring::Right;
use lanternfold_protocol::messages::{Ask, Request};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Node, Role};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{A, add, create, person, remove};
use crate::library::Library;
use crate::readers::Taps;
use crate::run::run;
use crate::shape::Shape;
use crate::tenant::{have_issued, sign_and_publish};
use crate::wide_rows::name;

/// When, to whom, what, and how many bytes.
type Seen = Vec<(Duration, String, &'static str, usize)>;

/// A reader gets its keys, they are turned, no librarian hands over the new ones, and it twice asks for `wanted` in the
/// collection. Returns its calls, and whether it read anything. The dice fall the same in every visit.
fn visit(is_member: bool, wanted: &'static str) -> (Seen, bool) {
    let (seen, mut has_read) = (Arc::<Mutex<Seen>>::default(), false);
    let report = run(1, Shape::small, async |load| {
        let (library, began, notes) = (&load.library, Instant::now(), seen.clone());
        sleep(Duration::from_secs(1)).await;
        let (profile, network) = library.network_of(Role::Reader);
        let ((writer, writers), (_, other)) = (person(library, Role::Writer), person(library, Role::Reader));
        let tap = Taps(
            network,
            Arc::new(move |node: &Node, request: Request, reply| {
                let (notes, address, is_for_keys) = (notes.clone(), node.address.clone(), request.name() == "GetKeys");
                let note = move |what, bytes| notes.lock().push((began.elapsed(), address.clone(), what, bytes));
                // A ticket is random, and so is the length of its encoding.
                let request = if let Request::Ask(ask) = request { Ask { ticket: 0, ..ask }.into() } else { request };
                note(request.name(), encode(&request).len());
                reply
                    .inspect(move |reply| reply.iter().filter(|_| is_for_keys).for_each(|it| note("keys", it.len())))
                    .boxed()
            }),
        );
        let reader = library.open(&profile, Options { follow: false, ..Options::default() }, Arc::new(tap));
        create(library).await;
        add(library, writers, Right::Write).await;
        let member = if is_member { profile.secret_key.public() } else { other };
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
    (std::mem::take(&mut *seen.lock()), has_read)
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
    assert!(seen[0].iter().any(|call| call.2 == "keys"));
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
