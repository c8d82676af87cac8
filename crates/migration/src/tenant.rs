//! The tenant's part in migrating a real library. It changes nothing old, so it can be run again at will.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use lanternfold_disk::{claim, sync_everything};
use lanternfold_format3 as old;
use lanternfold_node::settings::{create_folder, require_empty};
use lanternfold_node::{bad_input, require};
use lanternfold_operations::tenant::Tenant;

use crate::{Carried, cells, copy_folder, exporting, register_in, remove_folder, roster};

/// Written first and removed last, so a folder with it holds what an interrupted run left behind.
pub(crate) const UNFINISHED: &str = "unfinished";
/// What the tenant's folder has of the old format, or of changes that were under way.
const LEFT_BEHIND: [&str; 7] = ["roster", "published", "genesis", "shards", "intended", "basis", "untold.toml"];

/// What the tenant has of the old library.
pub struct Sources {
    /// The tenant's own folder.
    pub tenant: PathBuf,
    /// A file with the register's value.
    pub register: PathBuf,
    /// Copies of servers' data folders.
    pub disks: Vec<PathBuf>,
}

/// Fills `output` with `export`, the old library whole, and `tenant`, the tenant's folder for the new one. Returns what was
/// carried over, and how the description and the cards make the new roster differ from the old.
pub fn migrate(
    Sources { tenant, register, disks }: Sources,
    output: &Path,
    passphrase: impl FnOnce() -> Result<String>,
    progress: &ProgressBar,
) -> Result<(Carried, Vec<String>)> {
    let old_tenant = Tenant::open(&tenant)?;
    let library = old_tenant.library();
    let published = fs::read_dir(tenant.join("published")).into_iter().flatten().flatten().map(|file| file.path());
    let (in_force, version) = roster::in_force(&library, published.chain([tenant.join("roster")]))
        .ok_or_else(|| bad_input!("{} has published no roster of format 3", tenant.display()))?;
    let why = "the tenant's root key is not the one that signed its last roster; restore the newer tenant.toml";
    require!(in_force.root(&library.0) == old_tenant.root().0, "{why}");
    let why = "has no register of format 3; if that is lost, run `recover-register` with the earlier version";
    let register = register_in(&register).ok_or_else(|| bad_input!("{} {why}", register.display()))?;
    for disk in &disks {
        require!(disk.is_dir(), "{} is not a folder", disk.display());
    }
    let old = old::Library::open(&library.0, &in_force, disks, Some(register))?;

    let (exported, new) = (output.join("export"), output.join("tenant"));
    if !output.join(UNFINISHED).exists() {
        require_empty(output)?;
    }
    create_folder(output)?;
    let _claim = claim(output).with_context(|| format!("cannot use {}", output.display()))?;
    require!(!output.canonicalize()?.starts_with(tenant.canonicalize()?), "name a folder outside the tenant's");
    // With no draft, which a kill would leave in a folder that is not yet marked as ours.
    fs::File::create(output.join(UNFINISHED))?;
    sync_everything(output)?;
    [&exported, &new].into_iter().try_for_each(|folder| remove_folder(folder))?;
    copy_folder(&tenant, &new, |path| LEFT_BEHIND.iter().any(|name| path == Path::new(name)))?;
    create_folder(&new.join("published"))?;
    let cell = cells::drop_from_tenant(&new, &in_force)?;
    let new_tenant = Tenant::open(&new)?.unlock(passphrase)?;
    // Not by the clock, since a repeated migration must come to the same files.
    if let Ok(filed) = fs::metadata(tenant.join("published")).and_then(|folder| folder.modified()) {
        new_tenant.date_roster(filed)?;
    }

    let earlier = roster::convert(in_force, cell, version, old.snapshot())?;
    let export = exporting::export(library, &old, &earlier, &exported, progress)?;
    let changes = new_tenant.succeed(earlier, &export, progress)?;
    sync_everything(output)?;
    fs::remove_file(output.join(UNFINISHED))?;
    sync_everything(output)?;
    Ok((Carried::of(&export), changes))
}
