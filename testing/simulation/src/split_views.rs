//! Each route misses other servers. An outage is a fact about the servers, and no route's view settles it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lanternfold_client::{Cause, Class, Client, Error, LibraryStatus, Options};
use lanternfold_protocol::messages::{Call, CallRoll, Fold, Request, Retrieve, Roll};
use lanternfold_protocol::timing::{OUTAGE_REFUSAL_DUE, REFUSAL_DUE};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Node, Role};
use lanternfold_protocol::{Link, Network, Refusal};
use lanternfold_scheme::Settings;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::attacks::{holds_once, real_code};
use crate::faults::{MachineFault, inject};
use crate::load::Load;
use crate::machine::Machine;
use crate::readers::{Reply, Taps};
use crate::run::run;
use crate::shape::Shape;
use crate::wide_rows::{name, put};
use crate::wiretap::{Sighting, Wiretap};
use crate::{dice, report};

const SECOND: Duration = Duration::from_secs(1);

/// Sixteen servers, of which 13 are a quorum. As in the real code, as many vote as decode, which is 12.
fn shape(relays: usize) -> Shape {
    let settings = Settings { servers: 16, seats: 8, colluders: 2, silent: 3, lanes: 2, axes: 2, slot_bytes: 100 };
    Shape { scheme: settings.try_into().unwrap(), relays, librarians: 1, ..Shape::small() }
}

/// A page's links lead to no server.
struct OfAPage(Arc<dyn Network>);

impl Network for OfAPage {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        assert!(!node.address.starts_with("server"), "a page has called {}", node.address);
        self.0.link(node)
    }

    fn reaches_servers(&self) -> bool {
        false
    }
}

struct Reader {
    client: Client,
    machine: Arc<Machine>,
    tap: Arc<Wiretap>,
}

impl Reader {
    fn new(load: &Load, is_a_page: bool) -> Self {
        Self::behind(load, is_a_page, |_, _, reply| reply)
    }

    fn behind(
        load: &Load,
        is_a_page: bool,
        hook: impl Fn(&Node, Request, Reply) -> Reply + Send + Sync + 'static,
    ) -> Self {
        let ((profile, network), tap) = (load.library.network_of(Role::Reader), Wiretap::start());
        let (machine, notes) =
            (load.library.machine(&profile.credential.open(&profile.library).unwrap().holder), tap.clone());
        let note = move |node: &Node, request, reply| {
            notes.note(node, &request);
            hook(node, request, reply)
        };
        let network: Arc<dyn Network> = Arc::new(Taps(network, Arc::new(note)));
        let network = if is_a_page { Arc::new(OfAPage(network)) } else { network };
        Self {
            client: load.library.open_at_home(&profile, Options { home: 0, ..Options::default() }, network),
            machine,
            tap,
        }
    }

    async fn timed_get(&self, load: &Load) -> (Result<(), Error>, Duration) {
        let began = Instant::now();
        (self.client.get(&load.name(0)).await.map(|read| assert!(read.bytes.is_some())), began.elapsed())
    }

    async fn gets_within(&self, load: &Load, limit: Duration) {
        let (outcome, took) = self.timed_get(load).await;
        assert!(outcome.is_ok() && took < limit, "{outcome:?} after {took:?}");
    }

    async fn is_refused_within(&self, load: &Load, limit: Duration) {
        let (outcome, took) = self.timed_get(load).await;
        assert!(is_outage(&outcome) && took <= limit, "{outcome:?} after {took:?}");
    }

    /// Since the last look at the tap.
    fn servers_called(&self) -> BTreeSet<String> {
        self.tap.take().into_iter().map(|call| call.to).filter(|to| to.starts_with("server")).collect()
    }
}

fn is_outage(outcome: &Result<(), Error>) -> bool {
    matches!(outcome, Err(Error::Refused(Cause::Unavailable(_))))
}

fn relays(load: &Load) -> Vec<Arc<Machine>> {
    load.library.machines_of(&load.library.roster().relays)
}

fn miss(load: &Load, machine: &Machine, shares: impl IntoIterator<Item = usize>) {
    let servers = load.library.servers();
    machine
        .replug(|cable| cable.misses = shares.into_iter().map(|at| servers[at % servers.len()].name.clone()).collect());
}

/// Each relay loses its route to so many servers, and no two to the same.
fn split(load: &Load, count: usize) {
    relays(load).iter().enumerate().for_each(|(at, relay)| miss(load, relay, at * count..(at + 1) * count));
}

fn pause(load: &Load, shares: impl IntoIterator<Item = usize>) {
    shares.into_iter().for_each(|share| inject(&load.library, &load.library.servers()[share], MachineFault::Pause));
}

#[test]
fn relays_that_each_miss_another_seven_serve_every_read_and_no_server_sees_the_reader() {
    holds_once(real_code(100, 3).followed(), async |load| {
        let readers = [false, true].map(|is_a_page| Reader::new(load, is_a_page));
        sleep(SECOND).await;
        split(load, 7);
        let began = Instant::now();
        while began.elapsed() < 6 * SECOND {
            for reader in &readers {
                // Until the relays miss them, the first server that is asked in vain costs a wait.
                reader.gets_within(load, if began.elapsed() < 3 * SECOND { 2 * SECOND } else { SECOND / 5 }).await;
            }
            sleep(SECOND / 4).await;
        }
        Reader::new(load, true).gets_within(load, SECOND / 5).await;
        assert_eq!(readers[0].servers_called(), BTreeSet::new());
    });
}

#[test]
fn status_counts_the_servers_that_relays_miss_and_only_real_outages_as_such() {
    holds_once(shape(3), async |load| {
        let reader = Reader::new(load, false);
        let status = async || {
            sleep(6 * SECOND).await;
            reader.client.tried_status().await.unwrap()
        };
        let relays_suffice = |status: &LibraryStatus| {
            status.can_be_read_through(&Vec::from_iter(status.nodes.iter().filter(|node| node.role == Role::Relay)))
        };
        split(load, 3);
        assert!(status().await.serves_retrievals && reader.servers_called().is_empty());

        split(load, 4);
        let different = status().await;
        assert!(different.spare_failures == 3 && different.serves_retrievals && relays_suffice(&different));
        assert_eq!(different.nodes.iter().filter(|node| node.is_cut_off()).count(), 3);
        assert_eq!(reader.servers_called(), BTreeSet::from_iter((0..4).map(|share| format!("server-{share}"))));

        relays(load).iter().for_each(|relay| miss(load, relay, 0..4));
        let same = status().await;
        assert!(same.spare_failures == 3 && same.serves_retrievals && !relays_suffice(&same));

        pause(load, 0..4);
        let outage = status().await;
        assert!(outage.spare_failures == -1 && !outage.serves_retrievals);
    });
}

#[test]
fn no_roll_is_called_while_enough_servers_are_heard() {
    holds_once(real_code(100, 3), async |load| {
        let reader = Reader::new(load, false);
        for down in [0, 6] {
            pause(load, 0..down);
            for _ in 0..8 {
                reader.gets_within(load, SECOND).await;
                sleep(SECOND / 2).await;
            }
        }
        assert!(reader.tap.take().iter().all(|call| call.kind != "CallRoll" && call.to.starts_with("relay")));
    });
}

#[test]
fn if_all_relays_miss_the_same_servers_the_reader_asks_just_those() {
    for count in [1, 3] {
        holds_once(shape(count), async |load| {
            relays(load).iter().for_each(|relay| miss(load, relay, 0..4));
            sleep(3 * SECOND).await;
            let reader = Reader::new(load, false);
            reader.gets_within(load, SECOND).await;
            assert_eq!(reader.servers_called(), BTreeSet::from_iter((0..4).map(|share| format!("server-{share}"))));
        });
    }
}

#[test]
fn a_reader_whose_relays_reach_too_few_servers_pays_for_one_slow_read_only() {
    for missed in [5, 16] {
        holds_once(shape(3).followed(), async |load| {
            let reader = Reader::new(load, false);
            reader.gets_within(load, SECOND).await;
            split(load, missed);
            sleep(SECOND).await;
            reader.gets_within(load, REFUSAL_DUE).await;
            sleep(SECOND).await;
            for _ in 0..20 {
                reader.gets_within(load, SECOND / 5).await;
                sleep(SECOND).await;
            }
            Reader::new(load, false).gets_within(load, SECOND / 5).await;

            // It goes back to them as soon as they are of use.
            split(load, 0);
            sleep(2 * SECOND).await;
            reader.tap.take();
            reader.gets_within(load, SECOND / 5).await;
            assert_eq!(reader.servers_called(), BTreeSet::new());
        });
    }
}

/// The model: a read is served if few enough are down, some route reaches as many as decode, and all together reach a
/// quorum. With too many down it is refused.
#[test]
fn any_split_is_served_or_refused_as_the_servers_themselves_warrant() {
    let counts = Mutex::new([0; 3]);
    for seed in 0..60 {
        let shape = || {
            let shape = shape(dice::within(1..=4));
            if seed % 2 == 0 { shape } else { shape.followed() }
        };
        let report = run(seed, shape, async |load| {
            sleep(SECOND).await;
            let (scheme, is_a_page) = (load.library.shape.scheme, dice::one_in(2));
            let reader = Reader::new(load, is_a_page);
            if dice::one_in(2) {
                reader.gets_within(load, SECOND).await;
            }
            let down = BTreeSet::from_iter(dice::some(dice::pick(&[0, 0, 1, 3, 4]), 0..scheme.servers));
            pause(load, down.iter().copied());
            let routes = relays(load).into_iter().chain((!is_a_page).then(|| reader.machine.clone()));
            let views = Vec::from_iter(routes.map(|route| {
                let mut missed = down.clone();
                let count = dice::pick(&[4, 4, 4, 5, scheme.servers]);
                while missed.len() < count {
                    missed.insert(dice::below(scheme.servers));
                }
                miss(load, &route, missed.iter().copied());
                &BTreeSet::from_iter(0..scheme.servers) - &missed
            }));
            sleep(3 * SECOND).await;

            let shown = BTreeSet::from_iter(views.iter().flatten()).len();
            let decodes = views.iter().any(|view| view.len() >= scheme.fewest_answers());
            let (outcome, took) = reader.timed_get(load).await;
            let (kind, is_right) = match shown >= scheme.write_quorum() {
                true if decodes => (0, outcome.is_ok() && took <= REFUSAL_DUE),
                true => (1, is_outage(&outcome)),
                false => (2, is_outage(&outcome) && took <= REFUSAL_DUE),
            };
            counts.lock()[kind] += 1;
            if !is_right {
                report::violation(format!("{outcome:?} after {took:?}, with {views:?}, for a page: {is_a_page}"));
            }
            relays(load).iter().for_each(|relay| miss(load, relay, []));
        });
        assert!(report.violations.is_empty(), "seed {seed}: {:#?}", report.violations);
    }
    assert!(matches!(counts.into_inner(), [15..=60, _, 10..=60]));
}

#[test]
fn signatures_that_are_old_repeated_or_anothers_hide_no_outage() {
    let forgeries: [fn(&mut Roll, &Roll); 4] = [
        |roll, old| *roll = old.clone(),
        |roll, old| roll.signatures.clone_from(&old.signatures),
        |roll, _| roll.signatures.insert(0, roll.signatures[0]),
        |roll, _| roll.signatures.insert(0, (0, roll.signatures[0].1)),
    ];
    for forge in forgeries {
        holds_once(shape(2), async |load| {
            let relay =
                lanternfold_protocol::Peer::new(relays(load)[1].node(), load.library.network_of(Role::Reader).1);
            let old = relay.call(CallRoll([0; 16])).await.unwrap();
            let reader = Reader::behind(load, true, move |node, request, reply| {
                let old = old.clone();
                let forged = move |reply: Result<bytes::Bytes, Refusal>| {
                    let mut roll = decode(&reply?)?;
                    forge(&mut roll, &old);
                    CallRoll::reply(Ok(roll))
                };
                if request.name() == "CallRoll" && node.address == "relay-1" {
                    reply.map(forged).boxed()
                } else {
                    reply
                }
            });
            pause(load, 0..4);
            sleep(3 * SECOND).await;
            reader.is_refused_within(load, OUTAGE_REFUSAL_DUE).await;
        });
    }
}

/// Signatures count for a moment only.
#[test]
fn a_long_read_goes_on_through_a_split_and_ends_once_the_servers_are_really_down() {
    holds_once(Shape { long_documents: true, ..shape(3) }, async |load| {
        let document = put(&load.person(Role::Writer).client, "long", 9).await;
        let reader = Reader::behind(load, true, |_, request, reply| {
            reply.then(move |reply| sleep(SECOND * u32::from(request.name() == "Retrieve") / 2).map(|()| reply)).boxed()
        });
        split(load, 4);
        sleep(3 * SECOND).await;
        assert!(reader.client.get_as(&name("long"), Class::SixtyFour).await.unwrap().bytes == Some(document));

        // Those that the next relay misses anyway, so that it could go on.
        let outage = sleep(2 * SECOND).map(|()| (pause(load, 4..8), Instant::now()).1);
        let wanted = name("long");
        let (read, outage) = tokio::join!(biased; reader.client.get_as(&wanted, Class::TwoFiftySix), outage);
        assert!(is_outage(&read.map(drop)) && outage.elapsed() <= REFUSAL_DUE, "after {:?}", outage.elapsed());
    });
}

/// All that a reader sends in two reads through a split, and in the silence after them. The dice fall the same each time.
fn calls_through_a_split(is_the_same_for_all: bool, wanted: &str, is_spoiled: bool) -> Vec<Sighting> {
    let seen = Mutex::default();
    holds_once(shape(3), async |load| {
        let reader = Reader::behind(load, false, move |_, request, reply| {
            let spoil = |reply: Result<bytes::Bytes, Refusal>| {
                let fold: Fold = decode(&reply?)?;
                Retrieve::reply(Ok(Fold { masked: fold.masked.iter().map(|byte| byte ^ 1).collect(), ..fold }))
            };
            if is_spoiled && request.name() == "Retrieve" { reply.map(spoil).boxed() } else { reply }
        });
        split(load, 4);
        relays(load).iter().filter(|_| is_the_same_for_all).for_each(|relay| miss(load, relay, 0..4));
        sleep(3 * SECOND).await;
        for _ in 0..2 {
            assert_eq!(reader.client.get(&name(wanted)).await.is_err(), is_spoiled);
        }
        sleep(5 * SECOND).await;
        *seen.lock() = reader.tap.take();
    });
    seen.into_inner()
}

#[test]
fn a_read_through_a_split_makes_the_same_calls_at_the_same_moments_however_it_ends() {
    for (is_the_same_for_all, kind) in [(false, "CallRoll"), (true, "SignRoll")] {
        let expected = calls_through_a_split(is_the_same_for_all, "doc-000000", false);
        assert!(expected.iter().any(|call| call.kind == kind), "{expected:#?}");
        for (wanted, is_spoiled) in [("doc-000007", false), ("missing", false), ("doc-000000", true)] {
            assert_eq!(calls_through_a_split(is_the_same_for_all, wanted, is_spoiled), expected);
        }
    }
}

/// A first call to a server takes three round trips.
#[test]
fn a_distant_reader_waits_for_the_servers_that_its_only_relay_falsely_calls_down() {
    holds_once(shape(1), async |load| {
        let reader = Reader::behind(load, false, |_, request, reply| {
            let lie = move |reply: Result<bytes::Bytes, Refusal>, kind| match kind {
                "Retrieve" => Err(Refusal::Unavailable("4 servers are down".into())),
                "CallRoll" => {
                    let mut roll: Roll = decode(&reply?)?;
                    roll.signatures.truncate(12);
                    CallRoll::reply(Ok(roll))
                }
                _ => reply,
            };
            let (kind, round_trip) = (request.name(), SECOND * 3 / 10);
            let wait = if kind == "SignRoll" { 3 * round_trip } else { round_trip };
            reply.then(move |reply| sleep(wait).map(move |()| lie(reply, kind))).boxed()
        });
        reader.gets_within(load, REFUSAL_DUE).await;
    });
}
