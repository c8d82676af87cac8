use std::time::Duration;

use futures::future::join_all;
use lanternfold_client::Error;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Change, Commit, Head, Manifest, WriteId};
use lanternfold_protocol::messages::*;
use lanternfold_protocol::trust::Role::{self, *};
use lanternfold_protocol::trust::{Credential, Digest, Roster, Signed, SigningKey, unix_seconds};
use tokio::time::{Instant, sleep};

use crate::{Caller, KINDS_OF_NODE, Tenancy, is_denied, sealing_key_of};

/// One harmless request of each kind, and who should be able to send it.
fn requests(head: Head, roster: Signed<Roster>) -> Vec<(Request, &'static [Role])> {
    const EVERYONE: &[Role] = &[Backup, Reader, Writer, Admin, Relay, Librarian, Server];
    let digest = Digest::default();
    let write = |change| {
        let name = "never stored".parse().unwrap();
        Write {
            id: WriteId(rand::random()),
            after: 0,
            name,
            change,
            is_provisional: false,
            is_by_omission: false,
            seen: None,
            warrant: Default::default(),
            by: None,
        }
        .into()
    };
    vec![
        (GetStatus.into(), EVERYONE),
        (GetRoster::newer_than(0).into(), EVERYONE),
        (OfferRoster(roster).into(), EVERYONE),
        (GetManifests { newest: head.id, above: 0 }.into(), EVERYONE),
        (GetBlob { checkpoint: 0, digest }.into(), EVERYONE),
        (GetFronts(GetManifests { newest: head.id, above: 0 }).into(), EVERYONE),
        (GetOutline(head.id).into(), EVERYONE),
        (GetAncestry { earlier: 1, later: head.id }.into(), EVERYONE),
        (GetTile(digest).into(), &[Server, Librarian, Admin]),
        (Remake { named_by: head.id, digest }.into(), &[Server]),
        (GetCatalogs.into(), &[Librarian, Admin]),
        (CheckDisk.into(), &[Server, Relay, Librarian, Admin]),
        (GetHeld::NEWEST.into(), EVERYONE),
        (GetHoldings(head.id).into(), EVERYONE),
        (GetErased.into(), &[Admin]),
        (Hold { id: 1, snapshot: None }.into(), &[Admin, Backup]),
        (Attest(digest).into(), &[Reader, Writer, Admin, Relay, Librarian, Backup]),
        (
            Ask::new(head, "".into(), "".into(), 0, [1].into_iter().collect()).into(),
            &[Reader, Writer, Admin, Relay, Librarian],
        ),
        (GetOffer([0; 16]).into(), &[Reader, Writer, Admin, Relay, Librarian]),
        (GetVote(head).into(), &[Reader, Writer, Admin, Relay, Librarian, Backup]),
        (CallRoll([0; 16]).into(), &[Reader, Writer, Admin]),
        (SignRoll(digest).into(), &[Reader, Writer, Admin, Relay, Librarian]),
        (Certify(head).into(), &[Reader, Writer, Admin]),
        (Pin::new([0; 16]).into(), &[Reader, Writer, Admin]),
        (
            Retrieve {
                head,
                queries: Queries::Enclosed(Vec::new()),
                aim: "".into(),
                span: Default::default(),
                axes: Default::default(),
                time_left_ms: 4400,
                has_seen_quorum: false,
            }
            .into(),
            &[Reader, Writer, Admin],
        ),
        (GetPiece::new(digest, 0).into(), &[Server, Librarian, Admin, Backup]),
        (GetBands { root: digest, share: 0, bands: None }.into(), &[Admin, Backup]),
        (NoteBackup.into(), &[Admin, Backup]),
        (Stage { manifest: "".into(), pieces: Vec::new() }.into(), &[Librarian]),
        (Publish { head, is_settled: true }.into(), &[Librarian]),
        (
            Compact {
                snapshot: head.id,
                checkpoint: Default::default(),
                runs: Default::default(),
                signatures: Vec::new(),
                pause_ms: 0,
            }
            .into(),
            &[Librarian],
        ),
        (CountersignRuns(head.id).into(), &[Librarian]),
        (GetRun(Default::default()).into(), &[Server]),
        (write(Change::Delete), &[Writer]),
        (write(Change::Describe(Default::default())), &[Writer]),
        (write(Change::Restore(None)), &[Admin]),
        (write(Change::Purge), &[Admin]),
        (write(Change::PurgeAgain(Vec::new())), &[Admin]),
        (write(Change::GiveUp(Vec::new())), &[Admin]),
        (ReadRegister.into(), &[Server]),
        (Remind(head).into(), &[Relay, Librarian]),
        (Rebuild(GetPiece::new(digest, 0)).into(), &[Server]),
        (GetSigners.into(), &[Relay]),
        (GetLacking { after: None }.into(), &[Admin]),
        (GetUnheld { snapshot: 0, keys: ShortKeys(Vec::new()) }.into(), &[Writer, Admin]),
        (Settle(1).into(), &[Writer, Admin]),
        (GetProof { snapshot: 1, is_settled: false, with_manifests: false }.into(), &[Writer, Admin]),
        (GetClearance.into(), &[Writer, Admin]),
        (GetStamp.into(), &[Librarian]),
        (Countersign(Default::default()).into(), &[Librarian]),
        (GetPledge { head, since: 1, is_settled: false }.into(), &[Librarian]),
        (GetNews { after: 0, parked: None }.into(), &[Reader, Writer, Admin]),
        (GetCatchUp { after: 0, part: 0 }.into(), &[Reader, Writer, Admin]),
        (Park { id: [0; 16], first: 0, sealed: Vec::new() }.into(), &[Reader, Writer, Admin]),
        (
            Prepare { id: [0; 16], sealed: Vec::new(), warm_up: false, look_up: Vec::new() }.into(),
            &[Reader, Writer, Admin],
        ),
    ]
}

#[tokio::test]
async fn each_role_may_send_its_own_requests_and_no_others() {
    let mut tenancy = Tenancy::start(3).await;
    let requests = requests(tenancy.head().await, Signed::new(&tenancy.roster, &tenancy.tenant));
    for role in [Reader, Writer, Admin, Backup, Relay, Librarian, Server] {
        for node in KINDS_OF_NODE {
            let link = tenancy.caller(role).link(tenancy.node(node));
            for (request, senders) in &requests {
                let denied = is_denied(&link, request.clone()).await;
                assert_eq!(denied, !senders.contains(&role), "{} from a {role} to a {node}", request.name());
            }
        }
    }
    tenancy.assert_serves().await;
}

#[tokio::test]
async fn a_stranger_gets_nothing_whatever_it_shows() {
    let tenancy = Tenancy::start(3).await;
    let (key, server) = (SigningKey::generate(), tenancy.caller(Server).key);
    let own = Credential {
        key: key.public(),
        ..tenancy.caller(Writer).credential.unwrap().open(&tenancy.tenant.public()).unwrap()
    };
    let strangers = [
        Caller { key: key.clone(), credential: None },
        Caller { key: key.clone(), credential: Some(Signed::new(&own, &key)) },
        Caller { key: key.clone(), credential: Some(Signed::new(&own, &server)) },
        // Somebody else's credential, without its key.
        Caller { key, credential: tenancy.caller(Writer).credential },
        // Only the roster makes a node.
        tenancy.person(Librarian, |_| {}),
        tenancy.person(Reader, |credential| credential.expires_unix_seconds = unix_seconds() - 1),
    ];
    let requests = requests(tenancy.head().await, Signed::new(&tenancy.roster, &tenancy.tenant));
    for (at, stranger) in strangers.iter().enumerate() {
        for node in KINDS_OF_NODE {
            for (request, _) in &requests {
                let denied = is_denied(&stranger.link(tenancy.node(node)), request.clone()).await;
                assert!(denied, "{} from stranger {at} to a {node}", request.name());
            }
        }
    }
}

#[tokio::test]
async fn no_server_relay_or_person_can_forge_a_snapshot_or_a_roster() {
    let mut tenancy = Tenancy::start(3).await;
    let (head, library) = (tenancy.head().await, tenancy.tenant.public());
    let next =
        Manifest::new(Commit { number: head.number() + 1, parent: head.id.manifest, roster: 1, ..Commit::default() });
    let (reader, target) = (tenancy.caller(Reader), tenancy.node(Server));
    for forger in [Server, Relay, Writer, Admin].map(|role| tenancy.caller(role).key) {
        // A query carries a head, which is the one way in that needs no librarian's role.
        let forged = Head::sign(&library, &next, &forger);
        let context = Ask::context(&library, 0);
        let sealed = sealing_key_of(&reader.peer(target)).await.seal(&context, &vec![0; 8].into()).0;
        let asked = reader.peer(target).call(Ask::new(forged, sealed, "".into(), 0, [1].into_iter().collect())).await;
        assert_eq!(asked.err(), Some(Refusal::Malformed));
        assert_eq!(
            tenancy.caller(Librarian).peer(target).call(Publish { head: forged, is_settled: true }).await,
            Err(Refusal::Malformed)
        );

        let mut roster = Roster { version: 2, ..tenancy.roster.clone() };
        roster.librarians[0].key = SigningKey::generate().public();
        let offered = reader.peer(target).call(OfferRoster(Signed::new(&roster, &forger))).await;
        assert_eq!(offered, Err(Refusal::Malformed));
    }
    assert_eq!(tenancy.head().await, head);
    tenancy.assert_serves().await;
}

#[tokio::test]
async fn a_revoked_librarians_key_moves_no_server_to_a_new_head() {
    let tenancy = Tenancy::start(3).await;
    let (head, library, stolen) = (tenancy.head().await, tenancy.tenant.public(), tenancy.caller(Librarian).key);
    let revoking = Roster { version: 2, revoked: [stolen.public()].into(), ..tenancy.roster.clone() };
    let server = tenancy.caller(Reader).peer(tenancy.node(Server));
    assert_eq!(server.call(OfferRoster(Signed::new(&revoking, &tenancy.tenant))).await, Ok(2));

    let forged =
        Head::sign(&library, &Manifest::new(Commit { number: head.number() + 9, ..Commit::default() }), &stolen);
    let context = Ask::context(&library, 0);
    let sealed = sealing_key_of(&server).await.seal(&context, &vec![0; 8].into()).0;
    assert!(server.call(Ask::new(forged, sealed, "".into(), 0, [1].into_iter().collect())).await.is_err());
    assert!(server.call(GetStatus).await.unwrap().head.unwrap().number() < forged.number());
}

#[tokio::test]
async fn expiry_reaches_connections_that_are_already_open() {
    let tenancy = Tenancy::start(3).await;
    let expiry = unix_seconds() + 6;
    let reader = tenancy.person(Reader, |credential| credential.expires_unix_seconds = expiry);
    let links = KINDS_OF_NODE.map(|node| reader.link(tenancy.node(node)));
    let denials = async || join_all(links.iter().map(|link| is_denied(link, GetStatus))).await;
    assert_eq!(denials().await, [false; 3]);
    while unix_seconds() < expiry {
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(denials().await, [true; 3]);
}

#[tokio::test]
async fn a_revocation_told_to_one_server_reaches_every_open_connection_and_outlasts_a_restart() {
    let mut tenancy = Tenancy::start(3).await;
    let (reader, original) = (tenancy.caller(Reader), Signed::new(&tenancy.roster, &tenancy.tenant));
    let links: Vec<_> = tenancy.roster.nodes().map(|(_, node)| reader.link(node)).collect();
    let denials = async || join_all(links.iter().map(|link| is_denied(link, GetStatus))).await;
    assert!(!denials().await.contains(&true));

    let revoking = Roster { version: 2, revoked: [reader.key.public()].into(), ..tenancy.roster.clone() };
    let server = tenancy.caller(Admin).peer(tenancy.node(Server));
    assert_eq!(server.call(OfferRoster(Signed::new(&revoking, &tenancy.tenant))).await, Ok(2));
    assert!(is_denied(&links[0], GetStatus).await);
    assert_eq!(server.call(OfferRoster(original)).await, Ok(2), "an older roster does not undo it");
    let deadline = Instant::now() + Duration::from_secs(120);
    while denials().await.contains(&false) {
        assert!(Instant::now() < deadline, "the revocation does not spread");
        sleep(Duration::from_millis(200)).await;
    }
    for direct in [false, true] {
        let refused = tenancy.client(reader.clone(), direct).get(&"any".parse().unwrap()).await;
        assert!(matches!(refused, Err(Error::NotAuthorised(_))), "{refused:?}");
    }
    tenancy.assert_serves().await;

    // Alone, it has no peer to learn from again.
    tenancy.library.nodes.iter_mut().for_each(|node| node.kill());
    tenancy.library.nodes[0].start().unwrap();
    while server.call(GetStatus).await.is_err() {
        assert!(Instant::now() < deadline, "the server does not come back");
    }
    assert!(is_denied(&reader.link(tenancy.node(Server)), GetStatus).await);
}

#[tokio::test]
async fn a_credential_over_its_rate_is_held_to_it_and_starves_nobody() {
    let mut tenancy = Tenancy::start(3).await;
    let (head, greedy) =
        (tenancy.head().await, tenancy.person(Reader, |credential| credential.retrievals_per_second = 2));
    let (server, relay) = (tenancy.node(Server).clone(), tenancy.node(Relay).clone());
    let (started, taken) = (Instant::now(), &[0, 0].map(std::cell::Cell::new));
    // More connections buy no more. The limit comes before the query is looked at, so these need not be real ones.
    let flood = async |_| {
        let (server, relay) = (greedy.peer(&server), greedy.peer(&relay));
        loop {
            let asked = server.call(Ask::new(head, "".into(), "".into(), 0, [1].into_iter().collect())).await.err();
            let retrieved = relay
                .call(Retrieve {
                    head,
                    queries: Queries::Enclosed(Vec::new()),
                    aim: "".into(),
                    span: Default::default(),
                    axes: Default::default(),
                    time_left_ms: 4400,
                    has_seen_quorum: false,
                })
                .await
                .err();
            for (taken, refusal) in taken.iter().zip([asked, retrieved]) {
                taken.update(|count| count + u32::from(refusal != Some(Refusal::Throttled)));
            }
        }
    };
    tokio::select! {
        _ = join_all((0..8).map(flood)) => {}
        () = async { sleep(Duration::from_secs(1)).await; tenancy.assert_serves().await } => {}
    }
    // Five seconds' worth may come in a burst.
    let allowed = (2.0 * (5.0 + started.elapsed().as_secs_f64())) as u32;
    assert!(taken.iter().all(|taken| (10..=allowed).contains(&taken.get())), "{taken:?} of {allowed}");
}
