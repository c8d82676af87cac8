//! Who gets which keys as members, librarians and root keys come and go, and who may write.

mod wiretap;

use std::sync::Arc;

use futures::FutureExt;
use lanternfold_client::{Client, Error, Options};
use lanternfold_operations::tenant::People;
use lanternfold_protocol::keyring::{CollectionId, Collections, Keyring, Member, NoKey, Right};
use lanternfold_protocol::messages::{Call, GetKeys, OfferRoster, Request};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Ancestors, Annex, PublicKey, Role, Roster, Signed};
use lanternfold_server::store::File;

use crate::faults::{MachineFault, inject, restore};
use crate::library::Library;
use crate::regressions::holds;
use crate::shape::Shape;
use crate::tenant::{self, sign_and_publish};
use crate::wide_rows::name;

pub const A: CollectionId = CollectionId(1);

pub fn person(library: &Arc<Library>, role: Role) -> (Client, PublicKey) {
    library.client_and_key(role, Options { follow: false, ..Options::default() })
}

pub fn people(key: PublicKey) -> People {
    People { holders: vec![key.to_string()], ..People::default() }
}

pub async fn create(library: &Arc<Library>) {
    sign_and_publish(library, |tenant| tenant.create_collections(&["A".into()])).await;
}

pub async fn add(library: &Arc<Library>, key: PublicKey, right: Right) {
    sign_and_publish(library, |tenant| tenant.add_members(&["A".into()], &people(key), right)).await;
}

pub async fn remove(library: &Arc<Library>, key: PublicKey) {
    sign_and_publish(library, |tenant| tenant.remove_members(&["A".into()], &people(key))).await;
}

async fn assert_reads(reader: &Client, text: &str) {
    assert_eq!(reader.get(&name(text)).await.unwrap().bytes, Some(text.into()));
}

#[test]
fn a_removed_member_gets_no_key_to_what_is_written_afterwards() {
    holds(Shape::small(), async |load| {
        let library = &load.library;
        let [(leaver, leavers), (stayer, stayers)] = [(); 2].map(|()| person(library, Role::Reader));
        create(library).await;
        add(library, leavers, Right::Read).await;
        add(library, stayers, Right::Read).await;
        leaver.refresh().await.unwrap();
        let kept = leaver.keyring();
        assert_eq!(kept.find("A"), Some(A));

        remove(library, leavers).await;
        let opens = |ring: &Keyring| ring.sealer_at(A, library.keyring().generation()).map(drop);
        tokio::try_join!(biased; leaver.refresh(), stayer.refresh()).unwrap();
        let outcomes = [&kept, &leaver.keyring(), &stayer.keyring()].map(|ring| opens(ring));
        assert_eq!(outcomes, [Err(NoKey::Behind), Err(NoKey::NotAMember), Ok(())]);
    });
}

#[test]
fn only_those_who_may_write_to_a_collection_do() {
    for librarians in [1, 3] {
        holds(Shape { librarians, ..Shape::small() }, async |load| {
            let (library, (writer, key)) = (&load.library, person(&load.library, Role::Writer));
            let is_refused = async || match writer.delete(name("brief").within(A)).await {
                Err(Error::NotAuthorised(_)) => true,
                outcome => outcome.map(|_| false).unwrap(),
            };
            create(library).await;
            assert!(is_refused().await);
            add(library, key, Right::Read).await;
            assert!(is_refused().await);
            add(library, key, Right::Write).await;
            assert!(!is_refused().await);
            remove(library, key).await;
            assert!(is_refused().await);
        });
    }
}

#[test]
fn a_new_device_with_an_old_profile_reads_every_era_while_no_librarian_runs() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let library = &load.library;
        let [(writer, _), (reader, _)] = [Role::Writer, Role::Reader].map(|role| person(library, role));
        let write = async |text: &'static str| _ = writer.put(name(text), text).await.unwrap();
        write("first").await;
        tenant::revoke(library, person(library, Role::Reader).1).await;
        write("second").await;
        let (old, new) = (library.machine("librarian-0"), library.add_machine("heir".into(), Role::Librarian));
        tenant::change(library, |roster| roster.librarians.push(new.node())).await;
        tenant::revoke(library, old.key.public()).await;
        assert!(library.roster().keys.open(&old.key).is_err());
        write("third").await;
        tenant::replace_root(library, false).await;
        write("fourth").await;

        old.kill();
        new.kill();
        for text in ["first", "second", "third", "fourth"] {
            assert_reads(&reader, text).await;
        }
        let (version, signed) = (library.roster().version, Signed::new(&*library.roster(), &library.root()));
        let is_stored = |files: crate::disk::Files| {
            files.get(&File::Keys(version).to_string()).is_some_and(|file| *file == encode(&signed))
        };
        assert!(library.servers().iter().all(|server| is_stored(server.drive.files())));
    });
}

#[test]
fn what_was_written_under_a_thiefs_secret_opens_although_its_last_roster_lacks_that() {
    holds(Shape { librarians: 2, ..Shape::small() }, async |load| {
        let library = &load.library;
        let [(writer, _), (reader, _)] = [Role::Writer, Role::Reader].map(|role| person(library, role));
        tenant::rename(library).await;
        let (honest, root) = (library.roster(), library.root());
        let publish = async |roster: Roster| {
            for node in writer.members().peers() {
                node.call(OfferRoster(Signed::new(&roster, &root))).await.unwrap();
            }
        };
        let mut with_a_secret = Roster { version: honest.version + 1, ..Roster::clone(&honest) };
        with_a_secret.librarians.push(library.machine_for(Role::Admin).node());
        lanternfold_testbed::rekey(&mut with_a_secret, &root, &[]).unwrap();
        with_a_secret.librarians.pop();
        lanternfold_testbed::rekey(&mut with_a_secret, &root, &[]).unwrap();
        assert!(with_a_secret.keys.has_later_secrets());
        publish(with_a_secret).await;
        writer.put(name("brief"), "brief").await.unwrap();
        publish(Roster { version: honest.version + 2, ..Roster::clone(&honest) }).await;

        tenant::replace_root(library, true).await;
        assert_reads(&reader, "brief").await;
    });
}

#[test]
fn members_read_their_collections_after_a_removal_while_no_librarian_runs() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let library = &load.library;
        let [(writer, writers), (leaver, leavers), (stayer, stayers)] = [(); 3].map(|()| person(library, Role::Writer));
        create(library).await;
        for key in [writers, leavers, stayers] {
            add(library, key, Right::Write).await;
        }
        remove(library, leavers).await;
        writer.collection("A").put(name("offer"), "half").await.unwrap();
        library.machine("librarian-0").kill();
        assert_eq!(stayer.collection("A").get(&name("offer")).await.unwrap().bytes, Some("half".into()));
        assert!(matches!(leaver.collection("A").get(&name("offer")).await, Err(Error::NotAuthorised(_))));
    });
}

/// The tenant's folder is a backup from before both changes.
#[test]
fn a_right_that_a_thief_gave_back_does_not_outlast_its_root_key() {
    type Change = fn(&mut Roster, &mut Collections, PublicKey);
    let ways: [(Change, _); 3] = [
        (|_, collections, key| _ = collections.remove(A, &Member::Key(key)), None),
        (|_, collections, key| collections.add(A, Member::Key(key), Right::Read).unwrap(), Some(Right::Read)),
        (|roster, _, key| roster.revoked.extend([key]), None),
    ];
    for (take_away, left) in ways {
        holds(Shape::small(), async |load| {
            let library = &load.library;
            let [(stayer, stayers), (_, leavers)] = [(); 2].map(|()| person(library, Role::Writer));
            create(library).await;
            add(library, stayers, Right::Write).await;
            add(library, leavers, Right::Write).await;
            let (mut roster, root) = (Roster::clone(&library.roster()), library.root());
            let give_back =
                |_: &mut Roster, it: &mut Collections, key| it.add(A, Member::Key(key), Right::Write).unwrap();
            for change in [take_away, give_back, give_back] {
                let mut vault = roster.keys.open(&root).unwrap();
                roster.version += 1;
                change(&mut roster, &mut vault.collections, leavers);
                vault.lock(&mut roster, &root, &[]).unwrap();
                for node in stayer.members().peers() {
                    node.call(OfferRoster(Signed::new(&roster, &root))).await.unwrap();
                }
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            }

            tenant::replace_root(library, true).await;
            let collections = library.roster().keys.open(&library.root()).unwrap().collections;
            let rights = [stayers, leavers].map(|key| collections.right(A, &Member::Key(key)));
            assert_eq!(rights, [Some(Right::Write), left]);
        });
    }
}

#[test]
fn a_device_passes_over_a_librarian_that_hands_out_false_keys() {
    holds(Shape { librarians: 3, ..Shape::small() }, async |load| {
        let (library, (reader, key)) = (&load.library, person(&load.library, Role::Reader));
        person(library, Role::Writer).0.put(name("brief"), "brief").await.unwrap();
        create(library).await;
        add(library, key, Right::Read).await;
        for stolen in ["librarian-0", "librarian-1"] {
            library.machine(stolen).misbehave(|honest, request| {
                let is_for_keys = matches!(request, Request::GetKeys(_));
                let falsify = |reply: bytes::Bytes| {
                    let mut ring: Vec<u8> = decode(&reply)?;
                    // This lies in everybody's naming key.
                    ring[10] ^= 1;
                    GetKeys::reply(Ok(ring.into()))
                };
                honest.handle(request).map(move |reply| if is_for_keys { falsify(reply?) } else { reply })
            });
        }
        assert_reads(&reader, "brief").await;
        assert!(reader.keyring().holds(A));
    });
}

/// The librarian would otherwise hear of the roster only from the next server that it happens to ask.
#[test]
fn a_librarian_that_slept_through_a_removal_commits_nothing_under_the_roster_before() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, librarian) = (&load.library, load.library.machine("librarian-0"));
        let [(writer, writers), (_, leavers)] = [(); 2].map(|()| person(library, Role::Writer));
        create(library).await;
        add(library, writers, Right::Write).await;
        add(library, leavers, Right::Read).await;
        writer.collection("A").put(name("advice"), "settle").await.unwrap();
        inject(library, &librarian, MachineFault::Pause);
        remove(library, leavers).await;
        let before = library.truth.lock().committed.len();
        restore(library, &librarian);
        writer.collection("A").put(name("offer"), "half").await.unwrap();
        let version = library.roster().version;
        assert!(library.truth.lock().committed[before..].iter().all(|manifest| manifest.roster == version));
    });
}

/// One server alone has a roster, and a twin of the tenant's folder then goes on without knowing of it.
#[test]
fn a_node_refuses_a_rival_of_its_roster_until_most_servers_hold_that() {
    holds(Shape::small(), async |load| {
        let (library, reader) = (&load.library, person(&load.library, Role::Reader).0);
        let (first, servers) = (library.roster(), reader.members().servers.clone());
        let child = |version| {
            let annex = Annex { ancestors: Ancestors::new(version, &first, []), ..Annex::default() };
            Roster { version, annex, ..Roster::clone(&first) }
        };
        let (machines, [second, third]) = (library.servers(), [2, 3].map(child));
        let (stray, others) =
            (&machines[0], Vec::from_iter(library.nodes().into_iter().filter(|it| it.name != machines[0].name)));
        others.iter().for_each(|machine| inject(library, machine, MachineFault::Kill));
        servers[0].call(OfferRoster(Signed::new(&second, &library.root()))).await.unwrap();
        let third = library.issue(third);
        assert!(servers[0].call(OfferRoster(third.clone())).await.is_err());

        inject(library, stray, MachineFault::Kill);
        others.iter().for_each(|machine| restore(library, machine));
        while servers[1].call(OfferRoster(third.clone())).await.is_err() {}
        tokio::time::sleep(std::time::Duration::from_secs(60)).await;
        restore(library, stray);
        tokio::time::sleep(std::time::Duration::from_secs(10)).await;
        assert_eq!(crate::late_heads::status(stray).roster, 3);
    });
}
