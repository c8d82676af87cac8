//! Sealing keys change and are erased, and whatever goes wrong with that costs only time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use lanternfold_client::Options;
use lanternfold_history::Outcome;
use lanternfold_protocol::messages::*;
use lanternfold_protocol::timing::{KEY_PERIOD, PIN_LIFETIME};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Issue, KeyOffer, OpeningKey, Role, SealingKey};
use lanternfold_protocol::{Peer, Refusal};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::attacks::{holds_once, real_code};
use crate::faults::{MachineFault, inject, restore};
use crate::following::Reader;
use crate::library::Library;
use crate::load::{Load, Person};
use crate::machine::{Machine, WallClock};
use crate::readers::tapped_with;
use crate::regressions::holds;
use crate::shape::Shape;
use crate::{dice, report, tenant};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const GLANCE: Duration = Duration::from_millis(250);

/// Fails the run if any server holds a key two periods after it was first seen anywhere. It never returns.
pub async fn see_keys_erased(library: &Library) {
    let mut first_seen = BTreeMap::new();
    loop {
        for machine in library.servers().iter().filter(|machine| machine.is_running()) {
            for key in keys_of(machine) {
                let since = first_seen.entry(key).or_insert_with(|| {
                    report::count("sealing keys made");
                    Instant::now()
                });
                if since.elapsed() > 2 * library.shape.key_period {
                    report::violation(format!("Erasure: {} holds a key after {:?}", machine.name, since.elapsed()));
                    std::future::pending::<()>().await;
                }
            }
        }
        sleep(GLANCE).await;
    }
}

/// What a thief would find there.
fn keys_of(machine: &Machine) -> Vec<SealingKey> {
    let server = machine.state.lock().server.clone();
    server.map_or(Vec::new(), |server| server.held_keys())
}

/// Sets the clocks of some servers, or of all, again and again until `end`. That excuses nothing.
pub async fn upset_clocks(library: &Library, end: Instant) {
    while Instant::now() < end {
        sleep(dice::millis(2000..=8000)).await;
        let servers = library.servers();
        for machine in dice::some(dice::pick(&[1, 3, servers.len()]), servers) {
            report::count("clocks set wrongly");
            let now = machine.clock.lock().now();
            let time = dice::pick(&[now + SECOND, now + 3 * HOUR, now - HOUR, SystemTime::UNIX_EPOCH + 24 * HOUR]);
            *machine.clock.lock() = WallClock::showing(time, dice::pick(&[0, 1, 1, 2]));
        }
    }
}

fn offer_of(machine: &Machine) -> KeyOffer {
    let server = machine.state.lock().server.clone();
    server.unwrap().status().sealing_key.unwrap()
}

fn reader(load: &Load, direct: bool) -> Person {
    let options = Options { direct, follow: false, ..Options::default() };
    Person { number: 200 + u32::from(direct), client: load.library.client(Role::Reader, options) }
}

async fn assert_reads(load: &Load, reader: &Person) {
    let outcome = load.get(reader, load.name(0)).await;
    assert!(matches!(outcome, Outcome::Read { .. }), "{outcome:?}");
}

async fn restart(load: &Load, servers: &[Arc<Machine>]) {
    servers.iter().for_each(|server| inject(&load.library, server, MachineFault::Kill));
    servers.iter().for_each(|server| restore(&load.library, server));
    while !servers.iter().all(|server| crate::outages::is_sound(server)) {
        sleep(SECOND / 100).await;
    }
}

#[test]
fn an_open_reader_needs_one_round_trip_and_one_more_set_an_hour_however_long_it_has_been_idle() {
    holds_once(Shape { relays: 1, librarians: 1, ..Shape::small() }.followed(), async |load| {
        let reader = Reader::honest(load).await;
        let first = offer_of(&load.library.machine("server-0"));
        // Just after the first keys have been erased.
        sleep(2 * KEY_PERIOD + 10 * SECOND).await;
        assert!(!keys_of(&load.library.machine("server-0")).contains(&first.issue.key));
        assert_eq!(reader.count("Prepare"), 3);
        reader.assert_one_round_trip(load).await;
    });
}

#[test]
fn an_open_reader_prepares_anew_at_its_next_pin_after_a_restart() {
    holds_once(Shape { relays: 1, ..Shape::small() }.followed(), async |load| {
        let reader = Reader::honest(load).await;
        restart(load, &load.library.servers()).await;
        sleep(PIN_LIFETIME).await;
        reader.assert_one_round_trip(load).await;
    });
}

#[test]
fn six_servers_down_and_all_other_keys_lost_cost_one_more_try() {
    for fault in [MachineFault::Kill, MachineFault::Pause] {
        holds_once(real_code(100, 1).followed(), async |load| {
            let (open, others) = (Reader::honest(load).await, [reader(load, false), reader(load, true)]);
            for reader in &others {
                assert_reads(load, reader).await;
            }
            let servers = &load.library.servers();
            servers[..6].iter().for_each(|server| inject(&load.library, server, fault));
            // Three are one too many for the spare answers, and then the rest.
            for restarted in [&servers[6..9], &servers[9..]] {
                restart(load, restarted).await;
                let before = open.count("Retrieve");
                for reader in [&open.person].into_iter().chain(&others) {
                    let began = Instant::now();
                    assert_reads(load, reader).await;
                    assert!(began.elapsed() < SECOND, "{:?} with {fault:?}", began.elapsed());
                }
                assert!(open.count("Retrieve") <= before + 2);
                sleep(2 * SECOND).await;
            }
        });
    }
}

/// Five servers are down, and the others restart in turn. As a page does, the reader reaches the relay alone, 600 ms away.
fn read_on_a_long_line_while_servers_restart_every(period: Duration) {
    holds_once(real_code(100, 1), async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        let reader = reader(load, false).client;
        reader.get(&load.name(0)).await.unwrap();
        servers.iter().for_each(|server| inject(library, server, MachineFault::CutFrom(&[Role::Reader])));
        servers[..5].iter().for_each(|server| inject(library, server, MachineFault::Kill));
        let outdated = Arc::new(Mutex::new(0));
        let counter = outdated.clone();
        library.machine("relay-0").misbehave(move |honest, request| {
            let counter = counter.clone();
            async move {
                sleep(SECOND * 3 / 10).await;
                let reply = honest.handle(request).await;
                sleep(SECOND * 3 / 10).await;
                reply.inspect_err(|why| *counter.lock() += u32::from(*why == Refusal::UnknownKey))
            }
        });
        let restarts = async {
            for server in servers[5..].iter().cycle() {
                inject(library, server, MachineFault::Kill);
                restore(library, server);
                inject(library, server, MachineFault::CutFrom(&[Role::Reader]));
                sleep(period).await;
                while server.state.lock().server.as_ref().is_none_or(|it| it.status().state != State::Ready) {
                    sleep(SECOND / 100).await;
                }
            }
        };
        let reads = async {
            for _ in 0..4 {
                sleep(SECOND).await;
                let read = reader.get(&load.name(0)).await.map(drop);
                let outdated = std::mem::take(&mut *outdated.lock());
                assert!(read.is_ok() || outdated < 2, "keys changed faster than a read could learn them");
                read.unwrap();
            }
        };
        tokio::select! {
            biased;
            () = reads => {}
            () = restarts => unreachable!(),
        }
    });
}

#[test]
fn a_reader_on_a_long_line_is_refused_nothing_while_a_server_restarts_each_second() {
    read_on_a_long_line_while_servers_restart_every(SECOND);
}

#[test]
#[should_panic(expected = "keys changed faster than a read could learn them")]
fn known_bug_715_a_reader_on_a_long_line_is_refused_nothing_while_servers_restart_in_quick_turn() {
    read_on_a_long_line_while_servers_restart_every(SECOND / 8);
}

/// A jump forward erases every key at once, so for a moment a server has none to offer.
#[test]
fn six_servers_down_and_a_jump_of_the_others_clocks_cost_less_than_a_second() {
    for kind in ["direct", "relayed", "open"] {
        holds_once(real_code(100, 1).followed(), async |load| {
            let (open, other) = (Reader::honest(load).await, reader(load, kind == "direct"));
            let reader = if kind == "open" { &open.person } else { &other };
            assert_reads(load, reader).await;
            let servers = &load.library.servers();
            servers[..6].iter().for_each(|server| inject(&load.library, server, MachineFault::Kill));
            // The jumps fall at every point between two of a server's looks at its keys.
            for (turn, jumping) in [&servers[6..9], &servers[6..]].repeat(5).into_iter().enumerate() {
                sleep(3 * SECOND + turn as u32 * SECOND / 10).await;
                for server in jumping {
                    let later = server.clock.lock().now() + 5 * HOUR;
                    *server.clock.lock() = WallClock::showing(later, 1);
                }
                let began = Instant::now();
                assert_reads(load, reader).await;
                assert!(began.elapsed() < SECOND, "{:?} for the {kind} reader", began.elapsed());
            }
        });
    }
}

/// With no answer to spare, a key that a server lacked for a moment would cost a second try.
#[test]
fn servers_change_keys_and_no_retrieval_notices() {
    let settings = lanternfold_scheme::Settings { silent: 2, lanes: 1, seats: 6, ..*Shape::small().scheme };
    let shape = Shape { scheme: settings.try_into().unwrap(), relays: 2, ..Shape::small() };
    holds_once(Shape { key_period: 8 * SECOND, ..shape }, async |load| {
        let (library, tries) = (&load.library, Arc::new(Mutex::new(0)));
        library.servers()[..2].iter().for_each(|it| inject(library, it, MachineFault::Kill));
        let counted = tries.clone();
        let client = tapped_with(load, Options { follow: false, ..Options::default() }, move |_, request, reply| {
            *counted.lock() += usize::from(matches!(request, Request::Retrieve(_)));
            reply
        });
        let (reader, first) = (Person { number: 100, client }, offer_of(&library.servers()[9]));
        for _ in 0..300 {
            assert_reads(load, &reader).await;
            sleep(SECOND / 10).await;
        }
        assert_eq!(*tries.lock(), 300);
        assert!(!keys_of(&library.servers()[9]).contains(&first.issue.key));
    });
}

#[test]
fn a_clock_that_is_set_back_or_stands_still_keeps_no_key_and_a_suspended_machine_erases_on_waking() {
    holds(Shape { relays: 1, key_period: 4 * SECOND, ..Shape::small() }, async |load| {
        let [stopped, suspended] = [0, 1].map(|share| load.library.servers()[share].clone());
        let [early, earlier] = [&suspended, &stopped].map(|server| offer_of(server).issue.key);
        *stopped.clock.lock() = WallClock::showing(SystemTime::UNIX_EPOCH, 0);
        let later = suspended.clock.lock().now() + 3 * HOUR;
        *suspended.clock.lock() = WallClock::showing(later, 1);
        sleep(SECOND / 4).await;
        assert!(!keys_of(&suspended).contains(&early));
        assert_reads(load, &reader(load, false)).await;
        sleep(7 * SECOND).await;
        assert!(!keys_of(&stopped).contains(&earlier));
    });
}

#[test]
fn a_relay_that_withholds_replays_or_forges_keys_is_left_and_gets_nothing_that_it_can_open() {
    for trick in ["withholds", "replays", "forges"] {
        holds(Shape { relays: 2, key_period: 4 * SECOND, ..Shape::small() }, async |load| {
            let (library, own, relay) =
                (&load.library, OpeningKey::generate().public(), load.library.machine("relay-0"));
            let old = Vec::from_iter(library.servers().iter().map(|server| offer_of(server)).enumerate());
            let (tenant, signer) = (library.network_of(Role::Reader).0.library, relay.key.clone());
            let keys_for = move |nonce| {
                let forge = |&(share, old): &(usize, KeyOffer)| {
                    (share, KeyOffer::new(tenant, share, Issue { key: own, ..old.issue }, nonce, &signer))
                };
                match trick {
                    "withholds" => Vec::new(),
                    "replays" => old.clone(),
                    _ => old.iter().map(forge).collect(),
                }
            };
            relay.misbehave(move |honest, request| {
                if let Request::Retrieve(Retrieve { queries: Queries::Enclosed(sealed), .. }) = &request {
                    assert!(sealed.iter().all(|query| SealingKey::named_in(query) != own));
                }
                let keys = if let Request::Pin(pin) = &request { Some(keys_for(pin.nonce)) } else { None };
                let (is_pin, keys) = (keys.is_some(), keys.unwrap_or_default());
                let with_keys = move |reply: bytes::Bytes| Pin::reply(Ok(PinRound { keys, ..decode(&reply)? }));
                honest.handle(request).map(move |reply| if is_pin { with_keys(reply?) } else { reply })
            });
            sleep(8 * SECOND).await;
            let client = tapped_with(load, Options { home: 0, follow: false, ..Options::default() }, |_, _, it| it);
            assert_reads(load, &Person { number: 100, client }).await;
        });
    }
}

/// The thief has the secret half of the old key, and can sign offers of it.
#[test]
fn once_a_stolen_server_is_replaced_nothing_is_sealed_to_a_key_that_it_had() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let library = &load.library;
        let stolen = offer_of(&library.servers()[3]);
        let was_used = Arc::new(Mutex::new(false));
        let (noted, offer) = (was_used.clone(), offering(load, 3, stolen.issue));
        let client = tapped_with(load, Options { follow: false, ..Options::default() }, move |_, request, reply| {
            match request {
                Request::Pin(pin) => {
                    let stolen = offer(pin.nonce);
                    let replay = async move { Pin::reply(Ok(with_offer(decode(&reply.await?)?, 3, stolen))) };
                    return replay.boxed();
                }
                Request::Retrieve(Retrieve { queries: Queries::Enclosed(sealed), .. }) => {
                    *noted.lock() = SealingKey::named_in(&sealed[3]) == stolen.issue.key;
                }
                _ => {}
            }
            reply
        });
        let reader = Person { number: 100, client };
        assert_reads(load, &reader).await;
        assert!(*was_used.lock());

        tenant::replace_server(library, 3, "heir").await;
        sleep(3 * SECOND).await;
        assert_reads(load, &reader).await;
        assert!(!*was_used.lock());
    });
}

/// Has the server of this share sign for any nonce that it offers this key.
fn offering(load: &Load, share: usize, issue: Issue) -> impl Fn([u8; 16]) -> KeyOffer + use<> {
    let (tenant, signer) = (load.library.network_of(Role::Reader).0.library, load.library.servers()[share].key.clone());
    move |nonce| KeyOffer::new(tenant, share, issue, nonce, &signer)
}

fn with_offer(mut round: PinRound, share: usize, offer: KeyOffer) -> PinRound {
    round.keys.retain(|&(other, _)| other != share);
    round.keys.push((share, offer));
    round
}

/// Every query under the key that it gave the relay could be a probe, so it answers those rightly.
#[test]
fn a_liar_that_gives_the_relay_a_key_of_its_own_is_caught() {
    holds_once(Shape { relays: 1, key_period: 300 * SECOND, ..Shape::small() }, async |load| {
        let (liar, relay) = (load.library.machine("server-3"), load.library.machine("relay-0"));
        let old = offer_of(&liar);
        let offer = offering(load, 3, old.issue);
        let client = tapped_with(load, Options { follow: false, ..Options::default() }, move |_, request, reply| {
            let Request::Pin(pin) = request else { return reply };
            let old = offer(pin.nonce);
            async move { Pin::reply(Ok(with_offer(decode(&reply.await?)?, 3, old))) }.boxed()
        });
        sleep(320 * SECOND).await;
        assert!(offer_of(&liar) != old);
        liar.misbehave(move |honest, request| async move {
            let lies = matches!(&request, Request::Ask(ask) if SealingKey::named_in(&ask.sealed) == old.issue.key);
            let reply = honest.handle(request).await?;
            if !lies {
                return Ok(reply);
            }
            let mut answer: Answer = decode(&reply)?;
            answer.sums.0.iter_mut().for_each(|sum| sum.masked = crate::hostile::garble(&sum.masked));
            Ask::reply(Ok(answer))
        });
        let (relay, mut is_caught) = (Peer::new(relay.node(), load.library.network_of(Role::Reader).1), false);
        for _ in 0..300 {
            _ = client.get(&load.name(0)).await;
            is_caught |= relay.call(GetStatus).await.unwrap().liars == [liar.key.public()];
            sleep(SECOND / 10).await;
        }
        assert!(is_caught);
    });
}
