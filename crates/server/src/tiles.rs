//! The leaves of the library's [`History`], which a server keeps for good: a device may come back after any time, and
//! ask to be shown that the last snapshot which it saw is still in it.
//!
//! A tile follows from manifests until a checkpoint has passed it, so it is saved before that checkpoint is. A server that
//! lacks it after that copies it from any peer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanternfold_net::gather::history::Update;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Ancestry, Fork, History, Manifest, SnapshotId, Summary, Tile};
use lanternfold_protocol::messages::GetAncestry;
use lanternfold_protocol::timing::CHORE_PAUSE;
use lanternfold_protocol::trust::Digest;
use tokio::time::sleep;

use crate::Server;
use crate::store::File;

/// After each tile that is read back. That is a third of a megabyte a second.
const SCRUB_PAUSE: Duration = Duration::from_millis(100);

/// The history up to the snapshot that was applied last, and where its tiles are.
#[derive(Default)]
pub struct Tiles {
    history: History,
    /// Tiles that were on disk at the start, until the history is known.
    found: BTreeSet<Digest>,
    unsaved: BTreeMap<Digest, Tile>,
    /// Neither there nor on disk.
    lacking: BTreeSet<Digest>,
}

impl Tiles {
    pub fn new(on_disk: &[File]) -> Self {
        let root = |file: &File| if let File::Tile(root) = *file { Some(root) } else { None };
        Self { found: on_disk.iter().filter_map(root).collect(), ..Self::default() }
    }

    /// Fails, and changes nothing, if any of the manifests claims another history than it has.
    pub fn apply(&mut self, update: &Update<Summary>) -> Result<(), Fork> {
        let checkpoint = update.checkpoint.as_ref().map(Summary::history);
        let mut history = checkpoint.unwrap_or(&self.history).clone();
        let completed = update.manifests.iter().map(|manifest| history.apply(manifest));
        let completed: Vec<_> = completed.filter_map(Result::transpose).collect::<Result<_, _>>()?;
        if let Some(checkpoint) = checkpoint {
            let mut held = std::mem::take(&mut self.found);
            held.extend(self.history.tiles().iter().filter(|root| !self.lacking.contains(root)));
            self.lacking = checkpoint.tiles().iter().filter(|root| !held.contains(root)).copied().collect();
        }
        self.unsaved.extend(completed.into_iter().map(|tile| (tile.root(), tile)));
        self.history = history;
        Ok(())
    }

    /// Fails if `manifest` follows the snapshot that was applied last, and claims another history.
    pub fn check_next(&self, manifest: &Manifest) -> Result<(), Refusal> {
        self.history.check(manifest).map_err(|_| Refusal::Invalid("the manifest's root is not its history's".into()))
    }

    /// How many are not on disk.
    pub fn missing(&self) -> usize {
        self.unsaved.len() + self.lacking.len()
    }
}

impl Server {
    /// From what is here alone: whoever asks tries the other servers too.
    pub(crate) async fn prove(&self, GetAncestry { earlier, later }: GetAncestry) -> Result<Ancestry, Refusal> {
        let (manifest, roots) = {
            let inventory = self.inventory.lock();
            (inventory.manifest(later), inventory.tiles.history.tiles_between(earlier, later.number))
        };
        let (manifest, mut tiles) = (manifest.ok_or(Refusal::Missing)?, Vec::new());
        for root in roots {
            tiles.push(self.own_tile(root).await?);
        }
        let inventory = self.inventory.lock();
        inventory.applied().filter(|applied| applied.number + 1 >= later.number).ok_or(Refusal::Behind)?;
        inventory.tiles.history.prove(earlier, &manifest, &tiles).ok_or(Refusal::Missing)
    }

    /// Whether this very snapshot has been applied. `None` if none of its number has yet, or its tile is lacking.
    pub(crate) async fn has_in_history(&self, id: SnapshotId) -> Option<bool> {
        let (history, mut tiles) = (self.inventory.lock().tiles.history.clone(), Vec::new());
        for root in history.tiles_between(id.number, id.number + 1) {
            tiles.push(self.own_tile(root).await.ok()?);
        }
        history.holds(id, &tiles).filter(|_| history.snapshots() >= id.number)
    }

    pub(crate) async fn own_tile(&self, root: Digest) -> Result<Tile, Refusal> {
        if let Some(tile) = self.inventory.lock().tiles.unsaved.get(&root) {
            return Ok(tile.clone());
        }
        let bytes = self.store.read(File::Tile(root)).await.ok_or(Refusal::Missing)?;
        Tile::parse_as(root, &bytes).map_err(|_| Refusal::Missing)
    }

    /// Saves new tiles, and copies those that are lacking, for ever.
    pub(crate) async fn keep_tiles(&self) {
        loop {
            let is_any_missing = |tiles: &Tiles| (tiles.missing() > 0).then(|| tiles.lacking.clone());
            let lacking = self.until(|inventory| is_any_missing(&inventory.tiles)).await;
            let (peers, mut has_failed) = (self.history().peers, self.save_tiles().await.is_err());
            for root in lacking {
                let Ok(tile) = peers.tile(root).await else {
                    has_failed = true;
                    continue;
                };
                self.change(|inventory| {
                    inventory.tiles.lacking.remove(&root);
                    inventory.tiles.unsaved.insert(root, tile);
                });
                if self.save_tiles().await.is_err() {
                    has_failed = true;
                    break;
                }
            }
            if has_failed {
                sleep(CHORE_PAUSE).await;
            }
        }
    }

    pub(crate) async fn save_tiles(&self) -> Result<(), Refusal> {
        let unsaved = self.inventory.lock().tiles.unsaved.clone();
        if !unsaved.is_empty() {
            self.store.write(unsaved.iter().map(|(&root, tile)| (File::Tile(root), tile.to_bytes())).collect()).await?;
            self.inventory.lock().tiles.unsaved.retain(|root, _| !unsaved.contains_key(root));
        }
        Ok(())
    }

    /// Reads every tile back once. One that is damaged is copied again.
    pub(crate) async fn scrub_tiles(&self) {
        let roots = self.inventory.lock().tiles.history.tiles().to_vec();
        for root in roots {
            let stored = self.store.read_uncached(File::Tile(root)).await;
            if stored.is_none_or(|bytes| Tile::parse_as(root, &bytes).is_err()) {
                self.change(|inventory| {
                    if !inventory.tiles.unsaved.contains_key(&root) {
                        inventory.tiles.lacking.insert(root);
                    }
                });
            }
            sleep(SCRUB_PAUSE).await;
        }
    }
}
