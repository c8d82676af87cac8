//! What the tree over a library's history costs as that grows: `cargo run --release --example history [COMMITS...]`.

use std::collections::BTreeMap;
use std::time::Instant;

use lanternfold_protocol::catalog::{Commit, History, Manifest, Tile};
use lanternfold_protocol::fresh;
use lanternfold_protocol::trust::encoding::encode;
use rand::RngExt;

const PROOFS: u32 = 1000;

fn main() {
    let given: Vec<u64> = std::env::args().skip(1).map(|word| word.parse().expect("a number of commits")).collect();
    for commits in if given.is_empty() { vec![1000, 1_000_000] } else { given } {
        let (mut history, mut tiles, began) = (History::default(), BTreeMap::new(), Instant::now());
        let commit = |number| {
            let manifest = Manifest::new(Commit { number, history: history.root(), ..Commit::default() });
            tiles.extend(history.apply(&manifest).expect("it follows").map(|tile| (tile.root(), tile.to_bytes())));
            manifest
        };
        let newest = (1..=commits).map(commit).reduce(|_, later| later).expect("there is a commit");
        let (each, began) = (began.elapsed().div_f64(commits as f64), Instant::now());

        // As a server does, once it has read the tiles' files.
        let prove = |earlier| {
            let parse = |root| Tile::parse_as(root, &tiles[&root]).expect("it is intact");
            let tiles = Vec::from_iter(history.tiles_between(earlier, commits).into_iter().map(parse));
            (earlier, history.prove(earlier, &newest, &tiles).expect("it is in the history"))
        };
        let proofs = Vec::from_iter((0..PROOFS).map(|_| fresh::generator().random_range(1..commits)).map(prove));
        let (proving, began) = (began.elapsed() / PROOFS, Instant::now());
        assert!(proofs.iter().all(|(earlier, proof)| proof.verify(*earlier, newest.id()).is_ok()));
        let verifying = began.elapsed() / PROOFS;
        let longest = proofs.iter().map(|(_, proof)| encode(proof).len()).max().unwrap_or(0);
        println!(
            "{commits} commits: {each:.1?} for each, {} bytes in a checkpoint; a proof has up to {longest} bytes, and takes \
             {proving:.1?} to make and {verifying:.1?} to check",
            encode(&history).len()
        );
    }
}
