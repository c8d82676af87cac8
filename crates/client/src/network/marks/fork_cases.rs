//! Holds the reader to `docs/vectors/forks.json`.

use std::collections::HashMap;
use std::future::pending;

use lanternfold_protocol::catalog::{Index, ReadersPart, SealedListing};
use serde::Deserialize;

use super::histories::{Histories, library, roster};
use super::*;
use crate::network::mirror::Mirror;
use crate::state::open_folder;
use crate::store::MARKS;

#[derive(Deserialize)]
struct Case {
    name: String,
    checkpoint: u64,
    steps: Vec<Step>,
}

#[derive(Deserialize)]
struct Step {
    process: u32,
    part: String,
    pin: String,
    #[serde(default)]
    withheld: bool,
    #[serde(default)]
    head_lost: bool,
    outcome: String,
}

struct Process {
    marks: Marks,
    index: Mirror<Index>,
    listing: Mirror<SealedListing>,
}

impl Process {
    fn new(state: State) -> Self {
        let lineage = Arc::<Lineage>::default();
        let (index, listing) =
            (Mirror::new(state.clone(), lineage.clone()), Mirror::new(state.clone(), lineage.clone()));
        Self { marks: Marks::new(state, lineage), index, listing }
    }

    /// Returns the snapshot that the part is then at.
    async fn list(
        &self,
        mirror: &Mirror<impl ReadersPart>,
        pin: Head,
        source: &Histories,
    ) -> Result<SnapshotId, Objection> {
        let head = self.marks.admit(pin, Evidence { roster: &roster(), source }).await?;
        mirror.load().await;
        mirror.drop_unless_related(source, head.id).await.map_err(Objection::Unproven)?;
        // The first try may only find that the copy is of another history.
        _ = mirror.advance(source, head.id, pending()).await;
        mirror.advance(source, head.id, pending()).await.map_err(Objection::Unproven)?;
        Ok(mirror.id().unwrap())
    }
}

#[tokio::test]
async fn the_reader_refuses_the_forks_that_every_reader_must() {
    let cases: Vec<Case> = serde_json::from_str(include_str!("../../../../../docs/vectors/forks.json")).unwrap();
    let (nothing, mut failures) = (Histories::default(), Vec::new());
    for case in cases {
        let (folder, histories) = (tempfile::tempdir().unwrap(), Histories::new(case.checkpoint));
        let (open, mut processes) = (|| open_folder(folder.path(), &library()).unwrap(), HashMap::new());
        for (at, step) in case.steps.iter().enumerate() {
            if step.head_lost {
                open().store().remove_all(MARKS).await.unwrap();
            }
            let process = processes.entry(step.process).or_insert_with(|| Process::new(open()));
            let (source, pin) = (if step.withheld { &nothing } else { &histories }, histories.head(&step.pin));
            let outcome = match step.part.as_str() {
                "index" => process.list(&process.index, pin, source).await,
                "listing" => process.list(&process.listing, pin, source).await,
                _ => Ok(process.marks.add(pin, Evidence { roster: &roster(), source }).await.map(|()| pin.id).unwrap()),
            };
            let outcome = match outcome {
                Ok(id) => histories.manifests.iter().find(|(_, it)| it.0.id() == id).unwrap().0,
                Err(Objection::Final(Error::Verification(_))) => "fork",
                Err(Objection::Unproven(Refusal::Missing)) => "refused",
                Err(other) => panic!("{}: {other:?}", case.name),
            };
            if outcome != step.outcome {
                failures.push(format!("{}: step {at} gave {outcome}", case.name));
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}
