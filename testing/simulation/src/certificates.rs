//! A device goes by a head only once so many servers have voted for it that no revocation will drop it.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_client::{Options, Profile};
use lanternfold_protocol::catalog::{Certificate, Head, Manifest};
use lanternfold_protocol::messages::{Call, Certify, GetManifests, GetVote, Publish, Request};
use lanternfold_protocol::timing::RETENTION;
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::{Peer, Refusal};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::attacks::{holds_once, real_code};
use crate::faults::{MachineFault, inject, restore};
use crate::late_heads::{status, tell};
use crate::shape::Shape;
use crate::stolen_librarian::{next_commit, plant, revoke, steal};
use crate::tenant;

const SECOND: Duration = Duration::from_secs(1);

/// The thief's commit is on the servers of one site, which are cut off from the rest. A device asks them all.
#[test]
fn a_revocation_drops_only_a_thiefs_head_that_no_device_could_list_or_read() {
    for (reached, is_kept) in [(10, false), (31, true), (32, true), (40, true)] {
        holds_once(Shape { librarians: 2, ..real_code(100, 0) }, async |load| {
            let (library, servers) = (&load.library, &load.library.servers());
            steal(load);
            inject(library, &library.machine("librarian-1"), MachineFault::Kill);
            let device = library.client(Role::Reader, Options { direct: true, ..Options::default() });
            let before = device.refresh_listing().await.unwrap();
            let (site, rest) = servers.split_at(reached);
            rest.iter().for_each(|server| inject(library, server, MachineFault::CutFrom(&[Role::Server])));
            let manifest = Manifest::new(next_commit(load));
            join_all(site.iter().map(|server| plant(load, server, &manifest, Vec::new()))).await;
            // So that the device's pin has the site.
            rest.iter().skip(11).for_each(|server| inject(library, server, MachineFault::Cut));
            let listed = device.refresh_listing().await;
            assert_eq!(listed.is_ok(), reached >= 32, "{reached}: {listed:?}");

            // The site is held back until the tenant has heard everyone, and so cannot spread it.
            for server in rest {
                restore(library, server);
                inject(library, server, MachineFault::CutFrom(&[Role::Server]));
            }
            revoke(load).await;
            servers.iter().for_each(|server| restore(library, server));
            sleep(10 * SECOND).await;
            let read = device.get(&load.name(0)).await.expect("the device has nothing to forget");
            assert_eq!(read.snapshot, before + u64::from(is_kept));
        });
    }
}

/// Every server has a head that the tenant's second roster gives up. A device reads with that roster, just before the servers
/// have it or just after, when they have yet to drop the head.
#[test]
fn a_read_while_the_servers_drop_a_head_that_the_tenant_gave_up_is_no_failed_verification() {
    for (direct, is_ahead) in [(true, false), (false, false), (true, true), (false, true)] {
        tell(2, Shape { librarians: 2, relays: 1, ..Shape::small() }, async |load| {
            let (library, servers) = (&load.library, &load.library.servers());
            steal(load);
            inject(library, &library.machine("librarian-1"), MachineFault::Kill);
            let kept = status(&servers[0]).head.unwrap().number();
            let head =
                Head::sign(&library.key(), &Manifest::new(next_commit(load)), &library.machine("librarian-0").key);
            let services = servers.iter().map(|server| server.state.lock().service.clone().expect("it runs"));
            join_all(services.map(|it| it.handle(Publish { head, is_settled: false }.into()))).await;
            assert!(servers.iter().all(|server| status(server).head == Some(head)));

            let (drafted, roster) = tokio::sync::oneshot::channel();
            let pause = async {
                _ = drafted.send(tenant::next_roster(library));
                sleep(SECOND / 5).await
            };
            let read = async {
                let (roster, (profile, network)) = (roster.await.unwrap(), library.network_of(Role::Reader));
                let version = roster.open(&library.key()).unwrap().version;
                while !is_ahead && servers.iter().any(|server| status(server).roster < version) {
                    sleep(SECOND / 1000).await;
                }
                let device =
                    library.open(&Profile { roster, ..profile }, Options { direct, ..Options::default() }, network);
                device.get(&load.name(0)).await.map(|read| read.snapshot)
            };
            let revoke = tenant::revoke_around(library, library.roster().librarians[0].key, pause);
            let ((), read) = tokio::join!(biased; revoke, read);
            assert!(matches!(read, Ok(snapshot) if snapshot == kept), "{direct} {is_ahead}: {read:?}");
        });
    }
}

#[test]
fn a_relay_that_drops_repeats_or_reuses_votes_gets_no_head_remembered() {
    type Trick = fn(&mut Certificate, &Certificate);
    let tricks: [Trick; 3] = [
        |certificate, _| _ = certificate.votes.pop(),
        |certificate, _| certificate.votes[1] = certificate.votes[0],
        |certificate, earlier| *certificate = earlier.clone(),
    ];
    for trick in tricks {
        tell(1, Shape { relays: 1, ..Shape::small() }, async |load| {
            let (library, earlier) = (&load.library, Arc::new(Mutex::new(None)));
            library.machine("relay-0").misbehave(move |honest, request| {
                let earlier = earlier.clone();
                async move {
                    let Request::Certify(_) = request else { return honest.handle(request).await };
                    let mut certificate: Certificate = decode(&honest.handle(request).await?)?;
                    let first = earlier.lock().replace(certificate.clone());
                    first.inspect(|first| trick(&mut certificate, first));
                    Certify::reply(Ok(certificate))
                }
            });
            let (profile, network) = library.network_of(Role::Reader);
            let device = library.open(&profile, Options::default(), network);
            device.get(&load.name(0)).await.unwrap();
            load.person(Role::Writer).client.put(load.name(0), vec![7]).await.unwrap();
            // It has no other way to the servers.
            for server in &library.servers() {
                inject(library, server, MachineFault::CutFrom(&[Role::Reader]));
            }
            assert!(device.get(&load.name(0)).await.is_err());
        });
    }
}

/// As many as a retrieval can spare.
#[test]
fn reads_go_on_with_six_servers_down_and_two_more_that_withhold_their_votes() {
    tell(1, real_code(100, 1), async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        load.person(Role::Writer).client.put(load.name(0), vec![7]).await.unwrap();
        servers[..6].iter().for_each(|server| inject(library, server, MachineFault::Kill));
        for server in &servers[6..8] {
            server.misbehave(|honest, request| match request {
                Request::GetVote(_) => ready(Err(Refusal::Behind)).boxed(),
                request => honest.handle(request),
            });
        }
        let head = status(&servers[9]).head.unwrap();
        for direct in [false, true] {
            let device = library.client(Role::Reader, Options { direct, ..Options::default() });
            assert_eq!(device.get(&load.name(0)).await.unwrap().snapshot, head.number());
        }
    });
}

/// The purge takes the manifests away before the servers are asked for their votes.
#[test]
fn a_read_whose_snapshot_a_purge_overtakes_is_certified_or_starts_afresh() {
    tell(1, Shape { relays: 1, ..Shape::small() }, async |load| {
        let (library, server) = (&load.library, load.library.nodes().remove(0));
        load.person(Role::Writer).client.put(load.name(0), vec![7]).await.unwrap();
        let (head, network) = (status(&server).head.unwrap(), library.network_of(Role::Reader).1);
        let [server, relay] = [server, library.machine("relay-0")].map(|it| Peer::new(it.node(), network.clone()));
        load.person(Role::Admin).client.admin().purge(load.name(1)).await.unwrap();
        while server.call(GetManifests { newest: head.id, above: 0 }).await.is_ok() {
            sleep(SECOND / 10).await;
        }
        relay.call(Certify(head)).await.unwrap();
        sleep(2 * RETENTION).await;
        assert!(matches!(server.call(GetVote(head)).await, Err(Refusal::Expired(_))));
    });
}
