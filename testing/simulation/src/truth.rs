//! What was really committed, which no client can see, and what each outcome of a write says about that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_history::Micros;
use lanternfold_protocol::catalog::{Archive, Coded, Commit, History, Manifest, Receipt, SnapshotId, WriteId};
use lanternfold_protocol::messages::Write;
use lanternfold_protocol::trust::{Digest, PublicKey};
use lanternfold_protocol::warrant::AnyWrite;
use lanternfold_server::store::File;

use crate::library::Library;
use crate::machine::Machine;
use crate::report::{self, now, seconds};

#[derive(Default)]
pub struct Truth {
    staged: BTreeMap<Bytes, Arc<Manifest>>,
    /// Snapshot 1 first.
    pub committed: Vec<Arc<Manifest>>,
    /// When each of those went into the register.
    pub committed_at: Vec<Micros>,
    /// At the newest of them.
    archive: Archive,
    applied: BTreeMap<WriteId, Receipt>,
    refused: BTreeSet<WriteId>,
    /// For each write that was sent, the ids that its tries would be listed under.
    listed: BTreeMap<WriteId, BTreeSet<WriteId>>,
    /// The snapshots whose writes were found durable when they were first acknowledged.
    pub acknowledged: BTreeSet<u64>,
}

impl Truth {
    pub fn note_staged(&mut self, bytes: Bytes) {
        self.staged.entry(bytes.clone()).or_insert_with(|| Arc::new(Manifest::parse(bytes).expect("a valid manifest")));
    }

    pub fn note_swapped(&mut self, to: SnapshotId) {
        let manifest = self.staged.values().find(|manifest| manifest.id() == to).expect("it was staged").clone();
        if self.committed.last().is_some_and(|newest| newest.id() != manifest.parent_id()) {
            // A swap on a register that was rolled back commits nothing.
            return;
        }
        tracing::info!(writes = manifest.writes.len(), "committed snapshot {}", to.number);
        report::trace(to.manifest.0);
        for &(write, existed) in &manifest.writes {
            if let Some(first) = self.applied.insert(write, Receipt { snapshot: to.number, existed }) {
                report::violation(format!("AtMostOnce: a write is in snapshots {} and {}", first.snapshot, to.number));
            }
        }
        if self.committed.last().is_some_and(|newest| newest.checkpoint != manifest.checkpoint) {
            report::count("checkpoints");
        }
        if manifest.writes.is_empty() && !manifest.moves.is_empty() {
            report::count("sparse stripes emptied");
        }
        self.archive.apply(&manifest.archive);
        self.committed_at.push(now());
        self.committed.push(manifest);
    }

    /// The register was lowered to this snapshot.
    pub fn note_lowered(&mut self, to: SnapshotId) {
        if self.acknowledged.last().is_some_and(|&newest| newest > to.number) {
            report::violation(format!("Durability: the register went below an acknowledged write, to {}", to.number));
        }
        self.committed.truncate(to.number as usize);
    }

    /// The same on the tenant's word. A write that is given up may be tried again.
    pub fn note_lost(&mut self, kept: SnapshotId) {
        self.note_lowered(kept);
        self.acknowledged.retain(|&number| number <= kept.number);
        self.applied.retain(|_, receipt| receipt.snapshot <= kept.number);
    }

    pub fn note_sent(&mut self, library: PublicKey, write: Write) {
        self.listed.entry(write.id).or_default().insert(AnyWrite::from(write).intent(library).listed);
    }

    pub fn note_refused(&mut self, write: WriteId) {
        self.refused.extend(self.listed.get(&write).into_iter().flatten());
    }

    pub fn newest(&self) -> Arc<Manifest> {
        self.committed.last().expect("there is a genesis").clone()
    }

    /// The [`Commit::history`] of a commit that follows the newest, and then `more`.
    pub fn history_after(&self, more: &[Manifest]) -> Digest {
        let mut history = History::default();
        for manifest in self.committed.iter().map(|manifest| &**manifest).chain(more) {
            history.apply(manifest).expect("each has the history before it");
        }
        history.root()
    }

    /// A commit that follows the newest, and changes nothing.
    pub fn next_commit(&self) -> Commit {
        let parent = self.newest();
        Commit {
            history: self.history_after(&[]),
            number: parent.number + 1,
            parent: parent.id().manifest,
            roster: parent.roster,
            checkpoint: parent.checkpoint,
            stripe_count: parent.stripe_count,
            documents: parent.documents,
            directory: parent.directory.unchanged(),
            ..Commit::default()
        }
    }

    pub fn check_that_refused_writes_vanished(&self) {
        for receipt in self.refused.iter().filter_map(|write| self.applied.get(write)) {
            report::violation(format!("RefusedWritesVanish: a refused write is in snapshot {}", receipt.snapshot));
        }
    }
}

/// The write with this listed id must be committed as its receipt says. Were the power to fail everywhere now, a write quorum
/// must still have its head, and likewise its manifest and those of its pieces that nothing has replaced since.
pub fn check_acknowledgment(library: &Library, write: WriteId, receipt: Receipt) {
    let (mut truth, number, when) = (library.truth.lock(), receipt.snapshot, seconds(now()));
    if truth.applied.get(&write) != Some(&receipt) {
        return report::violation(format!(
            "Durability: at {when}, {receipt:?} is for a write that was not committed so"
        ));
    }
    if !truth.acknowledged.insert(number) {
        return;
    }
    let (manifest, later) = truth.committed[number as usize - 1..].split_first().expect("it was committed");
    let is_replaced = |stripe: u32| {
        later.iter().any(|next| next.stripe_count <= stripe || next.stripes.iter().any(|&(other, _)| other == stripe))
    };
    let live = manifest.stripes.iter().filter(|&&(stripe, _)| !is_replaced(stripe));
    let live: Vec<_> = live.filter_map(|(_, stripe)| stripe.as_ref()).collect();
    let is_live = |coded: &&Coded| truth.archive.volumes().any(|volume| volume.coded == **coded);
    let volumes: Vec<_> = manifest.archive.written().filter(is_live).collect();
    let is_logged = truth.newest().checkpoint.number < number;

    // A commit answers to the roster that it was made under, and a later librarian's acknowledgment to a later one.
    let rosters = library.rosters.lock().clone();
    let rosters = &rosters[rosters.partition_point(|roster| roster.version <= manifest.roster) - 1..];
    let holders = |holds: &dyn Fn(&Machine) -> bool| {
        // Nobody can tell that a hostile server's acknowledgment is false. The quorums leave room for that.
        let counts = |machine: Arc<Machine>| holds(&machine) || machine.state.lock().pretends;
        let has_it =
            |share: &usize| rosters.iter().any(|roster| counts(library.machine(&roster.servers[*share].address)));
        (0..library.shape.scheme.servers).filter(has_it).count()
    };
    let pieces = live.iter().map(|stripe| File::Piece(stripe.root));
    let pieces = pieces.chain(volumes.iter().map(|coded| File::Volume(coded.root)));
    let files: Vec<_> = pieces.chain(is_logged.then_some(File::Manifest(manifest.id()))).collect();
    let data = holders(&|machine| files.iter().all(|&file| machine.drive.has_durably(file)));
    let heads = holders(&|machine| machine.drive.durable_head() >= number);
    if data.min(heads) < library.shape.scheme.write_quorum() {
        report::violation(format!(
            "Durability: at {when}, snapshot {number} was acknowledged with its data on {data} disks \
                 and its head on {heads}"
        ));
    }
}
