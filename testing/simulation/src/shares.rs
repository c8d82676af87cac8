//! What long reads and rebuilds may take from plain reads. A scan's threads are not simulated, so its own tests show the weights.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use lanternfold_client::{Cause, Class, Error, Options};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{Request, State};
use lanternfold_protocol::timing::{QUEUE_WAIT, REFUSAL_DUE};
use lanternfold_protocol::trust::Role;
use lanternfold_scheme::Settings;
use lanternfold_server::store::File;
use tokio::time::{Instant, sleep, timeout};

use crate::attacks::holds_once;
use crate::faults::{MachineFault, inject, restore};
use crate::few_whole::with_relays;
use crate::load::Load;
use crate::ranges::range_of;
use crate::regressions::holds;
use crate::shape::Shape;
use crate::wide_rows::{catalog, name, put, shape};

const SECOND: Duration = Duration::from_secs(1);

/// Empties six servers while so many more are down, and reads without a relay, which asks them too, until they are whole.
/// Returns the part of the pieces that were asked for as urgent.
async fn urgent_part_of_a_rebuild(load: &Load, down: usize) -> f64 {
    let (library, servers) = (&load.library, load.library.servers());
    let reader = library.client(Role::Reader, Options { direct: true, ..Options::default() });
    let counts = Arc::new([0, 0].map(AtomicUsize::new));
    for server in &servers {
        let counts = counts.clone();
        server.misbehave(move |honest, request| {
            if let Request::GetPiece(wanted) = &request {
                counts[usize::from(wanted.can_wait)].fetch_add(1, Relaxed);
            }
            honest.handle(request)
        });
    }
    servers[..6 + down].iter().for_each(|server| inject(library, server, MachineFault::Kill));
    for server in &servers[..6] {
        server.drive.replace(Default::default());
        server.replug(|cable| cable.delay = 40);
        restore(library, server);
    }
    let status = |share: usize| servers[share].state.lock().server.as_ref().map(|it| it.status());
    let began = Instant::now();
    while !(0..6).all(|share| status(share).is_some_and(|it| it.state == State::Ready && it.missing_pieces == 0)) {
        assert!(began.elapsed() < 60 * SECOND, "they never became whole");
        let read = reader.get(&load.name(7)).await.unwrap();
        assert!(read.bytes == Some(library.generated.document(&library.shape.scheme, 7)));
        sleep(SECOND / 10).await;
    }
    let [urgent, leisurely] = [0, 1].map(|kind| counts[kind].load(Relaxed) as f64);
    urgent / (urgent + leisurely)
}

#[test]
fn six_that_return_empty_hurry_only_if_fewer_than_32_are_whole() {
    for (down, expected) in [(0, 0.0..0.1), (2, 0.0..0.1), (3, 0.5..1.01)] {
        holds_once(with_relays(500), async |load| {
            let urgent = urgent_part_of_a_rebuild(load, down).await;
            assert!(expected.contains(&urgent), "{urgent} with {down} down");
        });
    }
}

/// 512 ranges cost 64 retrievals, of which half of a burst, or 10, are there at the start. The plain reads and all
/// the small calls take less than half of the rate.
#[test]
fn long_reads_go_at_their_credentials_rate_and_leave_it_its_plain_ones() {
    for direct in [false, true] {
        holds_once(shape(), async |load| {
            let document = put(&load.person(Role::Writer).client, "long", 40).await;
            let (profile, network) = load.library.network_at_rate(Role::Reader, 4);
            let reader = load.library.open(&profile, Options { direct, ..Options::default() }, network);
            let asked = Arc::new(AtomicUsize::new(0));
            for server in load.library.servers() {
                let asked = asked.clone();
                server.misbehave(move |honest, request| {
                    asked.fetch_add(usize::from(range_of(&request).is_some()), Relaxed);
                    honest.handle(request)
                });
            }
            let (began, long) = (Instant::now(), name("long"));
            let plain = async {
                loop {
                    sleep(SECOND).await;
                    let began = Instant::now();
                    reader.get(&load.name(0)).await.unwrap();
                    assert!(began.elapsed() < SECOND / 2, "{:?}", began.elapsed());
                }
            };
            let reads = join_all([(); 2].map(|()| reader.get_as(&long, Class::TwoFiftySix)));
            let reads = tokio::select! { biased; reads = reads => reads, () = plain => unreachable!() };
            assert!(reads.into_iter().all(|read| read.unwrap().bytes.as_ref() == Some(&document)));
            assert!(asked.load(Relaxed) <= 512 * load.library.servers().len() * 5 / 4, "{asked:?}");
            assert!((13 * SECOND..28 * SECOND).contains(&began.elapsed()), "{:?}", began.elapsed());
        });
    }
}

/// Four readers of eight ranges at once would be 13 s of such servers' work, and a range waits for 3 at most.
#[test]
fn long_reads_end_though_their_share_is_a_few_ranges_a_second() {
    let settings = Settings { slot_bytes: 64 << 10, ..shape().scheme.into() };
    for (relays, direct) in [(1, false), (3, false), (1, true)] {
        holds_once(Shape { scheme: settings.try_into().unwrap(), relays, ..shape() }, async |load| {
            let (document, long) = (put(&load.person(Role::Writer).client, "long", 17).await, name("long"));
            for server in load.library.servers() {
                let line = Arc::new(tokio::sync::Mutex::new(()));
                server.misbehave(move |honest, request| {
                    let line = line.clone();
                    async move {
                        if range_of(&request).is_some() {
                            let _turn = timeout(QUEUE_WAIT, line.lock()).await.map_err(|_| Refusal::Busy)?;
                            sleep(2 * SECOND / 5).await;
                        }
                        honest.handle(request).await
                    }
                });
            }
            let reader = |()| load.library.client(Role::Reader, Options { direct, ..Options::default() });
            let (readers, began) = ([(); 4].map(reader), Instant::now());
            for read in join_all(readers.iter().map(|reader| reader.get_as(&long, Class::SixtyFour))).await {
                assert!(read.unwrap().bytes.as_ref() == Some(&document), "{relays} relays, direct: {direct}");
            }
            // Their 256 ranges are 102 s of work.
            assert!(began.elapsed() < 205 * SECOND, "{:?}", began.elapsed());
        });
    }
}

#[test]
fn a_long_read_whose_every_range_is_turned_away_is_refused_for_overload_at_once() {
    holds_once(shape(), async |load| {
        put(&load.person(Role::Writer).client, "long", 16).await;
        for server in load.library.servers() {
            server.misbehave(|honest, request| async move {
                if range_of(&request).is_some() { Err(Refusal::Busy) } else { honest.handle(request).await }
            });
        }
        let (reader, began) = (load.library.client(Role::Reader, Options::default()), Instant::now());
        let outcome = reader.get_as(&name("long"), Class::Sixteen).await.map(drop);
        assert!(matches!(outcome, Err(Error::Refused(Cause::Overload))), "{outcome:?}");
        assert!(began.elapsed() < REFUSAL_DUE, "{:?}", began.elapsed());
    });
}

#[test]
fn a_wide_piece_that_rots_after_it_was_hashed_makes_no_liar_and_is_mended() {
    holds(shape(), async |load| {
        let document = put(&load.person(Role::Writer).client, "long", 16).await;
        let reader = load.library.client(Role::Reader, Options { direct: true, ..Options::default() });
        let read = async || {
            let read = reader.get_as(&name("long"), Class::Sixteen).await.unwrap();
            assert!(read.bytes.as_ref() == Some(&document) && read.liars.is_empty());
        };
        sleep(2 * SECOND).await;
        read().await;
        let drive = &load.library.servers()[0].drive;
        let rows = catalog(load).await.wide().clone();
        let files =
            Vec::from_iter(rows.iter().flat_map(|(_, row)| &row.roots).map(|&root| File::Volume(root).to_string()));
        let volumes = || Vec::from_iter(drive.files().into_iter().filter(|(name, _)| files.contains(name)));
        let sound = volumes();
        assert!(!sound.is_empty());
        drive.install(sound.iter().map(|(name, bytes)| {
            let mut bytes = bytes.to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            (name.clone(), bytes.into())
        }));
        read().await;
        sleep(3 * SECOND).await;
        assert!(volumes() == sound);
        read().await;
    });
}
