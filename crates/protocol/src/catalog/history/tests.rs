use super::*;
use crate::catalog::{Commit, CommitAttempt};
use crate::trust::encoding::{decode, encode};

#[derive(Clone, Default)]
struct Library {
    history: History,
    manifests: Vec<Arc<Manifest>>,
    tiles: Vec<Tile>,
}

impl Library {
    /// After a commit by each of `authors`.
    fn after(mut self, authors: impl IntoIterator<Item = u64>) -> Self {
        for author in authors {
            let parent = self.manifests.last().map(|parent| parent.id()).unwrap_or_default();
            let (number, history, attempt) =
                (parent.number + 1, self.history.root(), CommitAttempt { author, count: 0 });
            let manifest =
                Manifest::new(Commit { number, parent: parent.manifest, history, attempt, ..Commit::default() });
            self.tiles.extend(self.history.apply(&manifest).unwrap());
            self.manifests.push(manifest.into());
        }
        self
    }

    fn id(&self, number: u64) -> SnapshotId {
        self.manifests[number as usize - 1].id()
    }

    /// As a server does, which has a checkpoint's history and reads only the tiles that it is told to.
    fn prove(&self, earlier: u64, later: u64) -> Ancestry {
        let history: History = decode(&encode(&self.history)).unwrap();
        let read = |root| Tile::parse_as(root, &self.tiles.iter().find(|it| it.root() == root).unwrap().to_bytes());
        let tiles = Vec::from_iter(history.tiles_between(earlier, later).into_iter().map(|root| read(root).unwrap()));
        history.prove(earlier, &self.manifests[later as usize - 1], &tiles).unwrap()
    }
}

/// Section 2.1.1 of RFC 9162, as it stands there.
fn tree_hash(leaves: &[Digest]) -> Digest {
    match leaves {
        [only] => Digest::of(&[&[0][..], &only.0].concat()),
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            Digest::of(&[&[1][..], &tree_hash(left).0, &tree_hash(right).0].concat())
        }
    }
}

#[test]
fn every_snapshot_is_proved_to_every_later_one_within_and_across_tiles() {
    let library = Library::default().after(0..3 * Tile::LEAVES + 5);
    let leaves = Vec::from_iter(library.manifests.iter().map(|manifest| manifest.id().manifest));
    let edges = (1..=3).flat_map(|tile| tile * Tile::LEAVES - 1..tile * Tile::LEAVES + 3);
    let numbers = Vec::from_iter((1..10).chain([700, 1500]).chain(edges).chain([leaves.len() as u64]));
    for &later in numbers.iter().filter(|&&later| later > 1) {
        assert_eq!(library.manifests[later as usize - 1].history, tree_hash(&leaves[..later as usize - 1]));
        for &earlier in numbers.iter().filter(|&&earlier| earlier < later) {
            let proof = library.prove(earlier, later);
            assert!(proof.verify(earlier, library.id(later)).is_ok() && proof.is_of(library.id(earlier)));
        }
    }
}

#[test]
fn exactly_the_snapshots_after_a_backup_are_found_to_be_left_out_however_often_librarians_have_started_since() {
    let backup = Library::default().after([1, 1, 1]);
    let lost = backup.clone().after([1, 2, 1]);
    for starts in [4, 32, 33, 2000] {
        let library = backup.clone().after(10..10 + starts);
        let is_left_out = |&number: &u64| !library.prove(number, 3 + starts).is_of(lost.id(number));
        assert_eq!(Vec::from_iter((1..=6).filter(is_left_out)), [4, 5, 6]);
    }
}

#[test]
fn a_proof_that_is_changed_or_is_for_other_snapshots_does_not_verify() {
    let library = Library::default().after(0..13);
    let (proof, later) = (library.prove(5, 12), library.id(12));
    let bytes = encode(&proof);
    for at in 0..bytes.len() {
        let changed = [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat();
        assert!(!decode::<Ancestry>(&changed).is_ok_and(|changed| changed.verify(5, later).is_ok()), "{at}");
    }
    assert!((0..20).chain([u64::MAX]).all(|earlier| proof.verify(earlier, later).is_ok() == (earlier == 5)));
    assert!(proof.verify(5, library.id(13)).is_err());
    assert!([0, u64::MAX].into_iter().all(|number| proof.verify(5, SnapshotId { number, ..later }).is_err()));
    // A node passed off as a leaf.
    let above = Ancestry { leaf: node_of(&proof.leaf, &proof.path[0]), path: proof.path[1..].into(), ..proof };
    assert!(above.verify(5, later).is_err());
}

#[test]
fn a_manifest_that_claims_another_history_is_neither_applied_nor_proved() {
    let (ours, other) = (Library::default().after([1, 1, 1]), Library::default().after([1, 2, 2, 2]));
    let parent = ours.id(3).manifest;
    let forged = Manifest::new(Commit { parent, ..Commit::clone(&other.manifests[3]) });
    assert_eq!(ours.history.clone().apply(&forged).err(), Some(Fork(3)));
    assert!(ours.history.prove(1, &forged, &[]).is_none());
}

#[test]
fn a_damaged_tile_is_refused() {
    let tile = Library::default().after(0..Tile::LEAVES).tiles.remove(0);
    let mut bytes = tile.to_bytes().to_vec();
    assert!(Tile::parse_as(tile.root(), &bytes[32..]).is_err());
    bytes[9000] ^= 1;
    assert!(Tile::parse_as(tile.root(), &bytes).is_err());
}
