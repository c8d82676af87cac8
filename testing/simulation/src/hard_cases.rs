//! Slow servers, thin links and greedy neighbours under a steady load, each against its control in the same run.
//! journal/decisions/the-last-hard-cases.md has the figures.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use lanternfold_client::{Client, Options};
use lanternfold_protocol::trust::Role;
use tokio::time::sleep;

use crate::attacks::{holds_once, real_code};
use crate::faults::{MachineFault, inject};
use crate::load::Load;
use crate::overload::{Read, offer, p99};
use crate::wide_rows::name;

const SECOND: Duration = Duration::from_secs(1);

async fn readers(load: &Load, direct: bool) -> Vec<Client> {
    let reader = |home| load.library.client(Role::Reader, Options { home, direct, ..Options::default() });
    let readers = Vec::from_iter((0..9).map(reader));
    for reader in &readers {
        reader.get(&load.name(0)).await.unwrap();
    }
    readers
}

fn set_speed(load: &Load, shares: Range<usize>, queries_a_second: u32) {
    for server in &load.library.servers()[shares] {
        server.state.lock().time_for_a_query = SECOND / queries_a_second;
    }
}

async fn pause_six(load: &Load) {
    load.library.servers()[..6].iter().for_each(|server| inject(&load.library, server, MachineFault::Pause));
    sleep(3 * SECOND).await;
}

/// The median wait of the reads that began in these seconds. No read at all may have been refused.
fn median(reads: &[Read], seconds: Range<u32>) -> Duration {
    reads.iter().for_each(|read| assert!(read.outcome.is_ok(), "{:?}", read.outcome));
    let span = SECOND * seconds.start..SECOND * seconds.end;
    let counted = || reads.iter().filter(|read| span.contains(&(read.ended - read.took)));
    let mut waits = Vec::from_iter(counted().map(|read| read.took));
    waits.sort_unstable();
    println!("{seconds:?} s: {:?} / {:?}", waits[waits.len() / 2], p99(counted()));
    waits[waits.len() / 2]
}

/// Decoding takes 32, so of twelve, four have to be waited for.
#[test]
fn eight_servers_at_a_fifth_of_their_speed_are_left_out_and_twelve_cost_no_more_than_their_scan() {
    holds_once(real_code(100, 3), async |load| {
        let readers = readers(load, false).await;
        set_speed(load, 0..40, 100);
        let control = median(&offer(load, &readers, &[(20.0, 3)]).await, 1..3);
        for (slow, times) in [(8, 2), (12, 5)] {
            set_speed(load, 0..slow, 20);
            assert!(median(&offer(load, &readers, &[(20.0, 6)]).await, 3..6) <= control * times, "with {slow}");
        }
    });
}

/// The links need 3 s to work off the burst.
#[test]
fn with_six_down_seven_thin_links_double_no_wait_and_do_not_jam_again_after_a_burst() {
    holds_once(real_code(32 << 10, 3), async |load| {
        let (readers, rate) = (readers(load, false).await, 20.0);
        set_speed(load, 0..40, 150);
        pause_six(load).await;
        let control = median(&offer(load, &readers, &[(rate, 5)]).await, 1..5);
        // Two sums for each read, and for each of the relays' five probes a second.
        let needed = (rate as u64 + 5) * 2 * load.library.shape.scheme.answer_bytes() as u64;
        for server in &load.library.servers()[6..13] {
            server.replug(|cable| cable.bytes_a_second = Some(2 * needed));
        }
        let reads = offer(load, &readers, &[(rate, 6), (4.0 * rate, 2), (rate, 14)]).await;
        let waits = [2..6, 12..14, 14..18, 18..22].map(|seconds| median(&reads, seconds));
        assert!(waits[0] <= 2 * control && waits[1..].iter().all(|&wait| wait <= 2 * waits[0]), "{waits:?}");
    });
}

#[test]
fn readers_without_a_relay_hold_the_others_up_little_more_than_relayed_ones_do() {
    holds_once(real_code(100, 3), async |load| {
        let (usual, crowds) = (readers(load, false).await, [readers(load, false).await, readers(load, true).await]);
        set_speed(load, 0..40, 100);
        pause_six(load).await;
        let mut waits = Vec::new();
        for crowd in &crowds {
            let (own, theirs) =
                tokio::join!(biased; offer(load, &usual, &[(55.0, 4)]), offer(load, crowd, &[(30.0, 4)]));
            waits.push([own, theirs].map(|reads| median(&reads, 2..4)));
        }
        assert!(waits[1].iter().all(|&wait| wait <= waits[0][0] * 3 / 2), "{waits:?}");
    });
}

/// Staging takes no processor time here, so this shows only that reads do not wait for the commits.
#[test]
fn a_thousand_uploads_a_second_are_acknowledged_and_hold_up_no_read() {
    holds_once(real_code(100, 3), async |load| {
        let readers = readers(load, false).await;
        set_speed(load, 0..40, 100);
        pause_six(load).await;
        let control = median(&offer(load, &readers, &[(30.0, 3)]).await, 1..3);
        let writers = Vec::from_iter((0..20).map(|_| load.person(Role::Writer).client));
        let upload = async |(number, writer): (u32, &Client)| {
            sleep(SECOND / 1000 * number).await;
            writer.put(name(&format!("flood {number}")), vec![0; 20]).await.unwrap();
        };
        let flood = join_all((0..2000).zip(writers.iter().cycle()).map(upload));
        let (reads, _) = tokio::join!(biased; offer(load, &readers, &[(30.0, 2)]), flood);
        assert!(median(&reads, 0..2) <= control * 3 / 2);
    });
}
