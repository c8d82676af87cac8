//! The kinds, counts and sizes of what any program sends for one errand, whichever interface it uses.
//!
//! A busy machine adds retries to a visit. So errands are repeated until all that should look alike have had one transcript
//! in common, which a leak in these never allows.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use lanternfold_client::{Class, Name};
use lanternfold_protocol::messages::Request;

use crate::words::Words;
use crate::{Bench, Event, Post, Route, Stage, What};

/// What a program is to do, before it leaves. It comes to a document's length, a search's total, or nothing.
pub enum Errand {
    Get(Name, Class),
    Search(String),
}

/// Runs an errand with this profile and this state folder.
pub type Program<'a> = &'a dyn Fn(&Path, &Path, &Errand) -> Option<usize>;

/// To whom, what, and how many bytes. Calls that are made side by side arrive in any order, so it is sorted.
type Transcript = Vec<(Post, &'static str, usize)>;

/// Of plain reads, long reads and searches.
pub const GROUPS: usize = 3;

/// For each group whose errands had no transcript in common in so many rounds, their transcripts. The stage must have
/// [everything](Stage::start_with_everything).
pub fn differences(stage: &Stage, rounds: usize, program: Program) -> Result<Vec<String>> {
    let (bench, mut differences) = (Bench::new(stage, Route::Relayed, 0)?, Vec::new());
    let visit = |errand| {
        let (events, outcome) = bench.run_any(|profile, state| program(profile, state, errand))?;
        anyhow::Ok((transcript(stage, &events), outcome))
    };
    'groups: for group in &groups(stage) {
        // For each errand, all its transcripts, and those of visits that came to the right outcome.
        let [mut all, mut right] = [(); 2].map(|()| vec![BTreeSet::new(); group.len()]);
        for _ in 0..rounds {
            for (at, (errand, expected)) in group.iter().enumerate() {
                let (sent, outcome) = visit(errand)?;
                let is_right = outcome == *expected && sent.iter().any(|call| call.1 == "Retrieve");
                right[at].extend(is_right.then(|| sent.clone()));
                all[at].insert(sent);
            }
            if have_one_in_common(&right) {
                continue 'groups;
            }
        }
        ensure!(!have_one_in_common(&all), "the program does not come to the right outcomes: {right:?}");
        differences.push(format!("{all:?}"));
    }
    Ok(differences)
}

fn groups(stage: &Stage) -> [Vec<(Errand, Option<usize>)>; GROUPS] {
    let names = &stage.names;
    let reads = |class, too_long: &Name| {
        let fitting = [&names.first, &names.empty, &names.compressed, &names.missing];
        let fitting = fitting.into_iter().chain((class != Class::Plain).then_some(&names.four_slots));
        let fitting = fitting.map(|name| (Errand::Get(name.clone(), class), stage.document(name).map(<[u8]>::len)));
        fitting.chain([(Errand::Get(too_long.clone(), class), None)]).collect()
    };
    let searches = [(Words::Rare, 1), (Words::Common, crate::words::TEXTS), (Words::Absent, 0)];
    [
        reads(Class::Plain, &names.four_slots),
        reads(Class::Four, &names.sixteen_slots),
        searches.map(|(words, total)| (Errand::Search(words.query().text), Some(total))).into(),
    ]
}

/// Without what an open reader sends by its clock.
fn transcript(stage: &Stage, events: &[Event]) -> Transcript {
    let own = events.iter().filter(|event| event.caller == stage.reader.secret_key.public());
    let mut calls = Vec::from_iter(own.filter_map(|event| match &event.what {
        What::Call(request, _) if matches!(**request, Request::GetNews(_) | Request::Prepare(_)) => None,
        What::Call(request, bytes) => Some((event.post, request.name(), bytes.len())),
        _ => None,
    }));
    calls.sort();
    calls
}

fn have_one_in_common(each: &[BTreeSet<Transcript>]) -> bool {
    each[0].iter().any(|transcript| each.iter().all(|others| others.contains(transcript)))
}
