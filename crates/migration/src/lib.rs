//! Moving a library from format 3 to this version's.
//!
//! Nothing is converted in place. The old servers' folders are read into a whole [export](lanternfold_export), and that is
//! coded into the genesis of a new library, in new folders. The tenant and the nodes keep their keys, and the new roster
//! begins an epoch that names the old library's last snapshot. Nothing old is deleted.
//!
//! [`local`] does all of it for a library that `up` made. A real one takes [`tenant`] once, and [`node`] on each machine.

#![warn(missing_docs)]

mod cells;
mod exporting;
pub mod local;
pub mod node;
mod roster;
pub mod tenant;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Context, Result};
use lanternfold_export::{Export, LogItem};
use lanternfold_format3 as old;
use lanternfold_node::require;
use lanternfold_node::settings::NodeSettings;
use lanternfold_protocol::catalog::SnapshotId;

/// Where the old files are afterwards: in a local library's folder, or in a node's data.
pub const BEFORE: &str = lanternfold_node::copies::BEFORE_MIGRATION;
/// Beside that, while a migration is under way.
const WORK: &str = "migrating";

/// What a migration carried over.
pub struct Carried {
    documents: usize,
    versions: usize,
    writes: usize,
    snapshot: u64,
}

impl Carried {
    fn of(Export { cover, documents, log, versions, .. }: &Export) -> Self {
        let writes = log.iter().map(|item| if let LogItem::Page { writes, .. } = item { writes.len() } else { 0 });
        Self { documents: documents.len(), versions: versions.len(), writes: writes.sum(), snapshot: cover.snapshot }
    }
}

impl std::fmt::Display for Carried {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { documents, versions, writes, snapshot } = self;
        write!(f, "snapshot {snapshot}: {documents} documents, {versions} earlier versions and {writes} log entries")
    }
}

/// The value of the register in this file, unless there is none or it is damaged.
fn register_in(file: &Path) -> Option<old::SnapshotId> {
    old::SnapshotId::in_register(&fs::read_to_string(file).ok()?)
}

/// A register in etcd outlives a run that was cut short, and may hold the genesis of that.
async fn begin_register(node: &NodeSettings, genesis: SnapshotId) -> Result<()> {
    if node.etcd.is_some() {
        let register = node.register()?;
        let held = register.read().await?;
        require!(
            held.is_none_or(|held| held.number == genesis.number),
            "the register in etcd has gone on from an earlier migration. If that library still runs, start its servers \
             and repeat this. If every node has gone back, run `etcdctl del lanternfold/{}/register-4` first",
            node.library
        );
        register.swap(held, genesis).await?;
    }
    Ok(())
}

/// Copies a folder, without the files and folders below it that `is_left_out`.
fn copy_folder(from: &Path, to: &Path, is_left_out: impl Fn(&Path) -> bool) -> Result<()> {
    let below = |path: &Path| path.strip_prefix(from).expect("it was found there").to_owned();
    let entries = walkdir::WalkDir::new(from).follow_links(true).into_iter();
    for entry in entries.filter_entry(|entry| !is_left_out(&below(entry.path()))) {
        let entry = entry?;
        let copy = to.join(below(entry.path()));
        match entry.file_type().is_dir() {
            true => lanternfold_disk::create_private_folder(&copy),
            false => fs::copy(entry.path(), &copy).map(drop),
        }
        .with_context(|| format!("cannot copy {} to {}", entry.path().display(), copy.display()))?;
    }
    Ok(())
}

/// Renames durably.
fn rename(from: &Path, to: &Path) -> Result<()> {
    let sync = |path: &Path| File::open(path.with_file_name("."))?.sync_all();
    let renamed = fs::rename(from, to).and_then(|()| sync(to)).and_then(|()| sync(from));
    renamed.with_context(|| format!("cannot move {} to {}", from.display(), to.display()))
}

fn remove_folder(folder: &Path) -> Result<()> {
    let is_gone = |error: io::Error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) };
    fs::remove_dir_all(folder).or_else(is_gone).with_context(|| format!("cannot remove {}", folder.display()))
}
