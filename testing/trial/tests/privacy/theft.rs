//! A relay records retrievals, and five servers are robbed: of their folders, and of all their memory.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lanternfold_field::{inv, mul};
use lanternfold_protocol::messages::{Ask, Queries, Request, Retrieve};
use lanternfold_protocol::trust::{OpeningKey, SealingKey};
use lanternfold_wiretap::theft::keys_in;
use lanternfold_wiretap::{Bench, Move, Route, Stage};
use rayon::prelude::*;

use crate::{TRIAL, turn};

/// One more than may collude.
const ROBBED: [usize; 5] = [0, 7, 19, 26, 39];
/// An hour, by the servers' shortened clock.
const HOUR: Duration = Duration::from_secs(8);

#[test]
fn five_robbed_servers_name_recorded_retrievals_at_once_and_open_nothing_two_hours_later() {
    let _turn = turn();
    let stage = Stage::start_with_keys_for(Path::new(TRIAL), HOUR).unwrap();
    let bench = Bench::new(&stage, Route::Relayed, 0).unwrap();
    let names = [&stage.names.first, &stage.names.busy, &stage.names.last].map(Clone::clone);
    let visit = bench.visit(&names, Arc::new(|_, request, _| Move::pass(request))).unwrap();
    let recorded = Instant::now();
    // All at once: a key may be erased half an hour after it was last offered.
    let rob_one = |&share: &usize| (stage.rob_folder(share).unwrap(), stage.rob_memory(share).unwrap());
    let rob = || ROBBED.par_iter().map(rob_one).collect::<Vec<_>>();
    let early = rob();
    std::thread::sleep((2 * HOUR).saturating_sub(recorded.elapsed()));
    let late = rob();

    let recording = visit.events.iter().filter_map(|event| match event.request()? {
        Request::Retrieve(Retrieve { queries: Queries::Enclosed(sealed), aim, .. }) => Some((&sealed[..], &aim[..])),
        _ => None,
    });
    let recording: Vec<_> = recording.collect();
    let wanted = recording.iter().flat_map(|(sealed, _)| ROBBED.map(|share| SealingKey::named_in(&sealed[share])));
    let wanted: Vec<_> = wanted.collect();
    let search = |loot: &[Vec<u8>], alignment| -> Vec<OpeningKey> {
        loot.par_iter().flat_map_iter(|part| keys_in(part, alignment, &wanted)).collect()
    };

    let keys: Vec<_> = early.iter().flat_map(|(_, memory)| search(memory, 8)).collect();
    let mut slots: Vec<_> = recording.iter().map(|(sealed, aim)| slot_of(&stage, &keys, sealed, aim)).collect();
    slots.dedup();
    assert_eq!(slots, [Some(0), Some(103), Some(191)]);

    for (share, ((backup, _), (folder, memory))) in ROBBED.into_iter().zip(early.iter().zip(&late)) {
        let found = [search(backup, 1), search(folder, 1), search(memory, 8)].map(|keys| keys.len());
        assert_eq!(found, [0; 3], "keys in the earlier backup, the folder and the memory of server {share}");
    }
}

/// The servers are to have each bug, so it is switched on through the environment that they inherit.
#[test]
#[ignore = "needs the planted build"]
fn the_thief_finds_keys_that_are_out_of_use_but_not_erased() {
    let mut test = std::process::Command::new(std::env::current_exe().unwrap());
    test.arg("five_robbed_servers").env(lanternfold_planted::VARIABLE, lanternfold_planted::UNERASED_KEYS);
    let output = String::from_utf8(test.output().unwrap().stdout).unwrap();
    assert!(output.contains("keys in the earlier backup, the folder and the memory"), "{output}");
}

/// Five finished queries lie on a polynomial whose value at the wanted seat's point is 1 at the stripe's digit, and else 0.
fn slot_of(stage: &Stage, keys: &[OpeningKey], sealed: &[bytes::Bytes], aim: &[u8]) -> Option<usize> {
    let scheme = stage.scheme;
    let side = aim.len() / (scheme.seats + scheme.lanes);
    let finish = |share: usize| {
        let context = Ask::context(&stage.reader.library, share);
        let (prepared, _) = keys.iter().find_map(|key| key.open(&context, &sealed[share]).ok())?;
        Some(((scheme.seats + share) as u8, scheme.finish(share, &prepared, aim, side * side).ok()?))
    };
    let queries: Vec<_> = ROBBED.into_iter().map(finish).collect::<Option<_>>()?;
    let digit = |seat: u8, axis: usize| {
        let mut row = vec![0; side];
        for (point, query) in &queries {
            let others = queries.iter().filter(|(other, _)| other != point);
            let undivided = if axis == 0 { point ^ seat } else { 1 };
            let weight = others.fold(undivided, |all, (other, _)| mul(all, mul(seat ^ other, inv(point ^ other))));
            row.iter_mut().zip(&query.as_bytes()[axis * side..]).for_each(|(sum, &byte)| *sum ^= mul(weight, byte));
        }
        (0..side).find(|&at| row.iter().enumerate().all(|(other, &byte)| byte == u8::from(other == at)))
    };
    (0..scheme.seats as u8)
        .find_map(|seat| Some((digit(seat, 0)? * side + digit(seat, 1)?) * scheme.seats + seat as usize))
}
