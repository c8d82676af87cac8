//! Migrating the folder of a library that `up` made.
//!
//! The new library is built whole in `migrating/new`, and the old one is not touched meanwhile. Moving the old plan aside is
//! the one commit point: no version starts a library without its plan. Before it, a second run begins again, since the
//! earlier version may have taken more writes. After it, a second run only finishes the moves.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use lanternfold_disk::{claim, sync_everything};
use lanternfold_format3 as old;
use lanternfold_node::bad_input;
use lanternfold_node::genesis::{Founders, Genesis};
use lanternfold_node::settings::{
    NodeKeys, NodeSettings, create_folder, read_secret_toml, read_toml, require_empty, write, write_binary, write_toml,
};
use lanternfold_protocol::catalog::Sizing;
use lanternfold_protocol::keyring::{Claimant, Keyring, Vault};
use lanternfold_protocol::trust::{Profile, PublicKey, Signed};

use crate::{
    BEFORE, Carried, WORK, begin_register, cells, copy_folder, exporting, register_in, remove_folder, rename, roster,
};

const PLAN: &str = "library.toml";

/// Migrates the library in `dir` if it is in format 3, or finishes a migration that was cut short. Returns what this
/// call has carried over.
pub async fn migrate(dir: &Path, progress: &ProgressBar) -> Result<Option<Carried>> {
    let (work, before) = (dir.join(WORK), dir.join(BEFORE));
    if old_roster(dir).is_none() && !work.exists() {
        return Ok(None);
    }
    let busy = |folder: &Path, error| bad_input!("cannot use {}: {error}; stop the library first", folder.display());
    let _claim = claim(dir).map_err(|error| busy(dir, error))?;
    let mut carried = None;
    if let Some((library, in_force)) = old_roster(dir) {
        let nodes: Vec<_> =
            folders_in(&dir.join("nodes")).map(|node| NodeSettings::load(&node)).collect::<Result<_>>()?;
        let mut folders: Vec<_> = nodes.into_iter().map(|node| node.data).filter(|data| data.is_dir()).collect();
        folders.dedup_by_key(|data| data.canonicalize().ok());
        // A server that was started by hand outlives `up`.
        let claims = folders.iter().map(|data| claim(data).map_err(|error| busy(data, error)));
        let _claims = claims.collect::<Result<Vec<_>, _>>()?;
        require_empty(&before)?;
        remove_folder(&work)?;
        let built = build(dir, library, in_force, folders, progress).await.inspect_err(|_| _ = remove_folder(&work));
        carried = Some(built.with_context(|| format!("cannot migrate {}; nothing was changed", dir.display()))?);
        create_folder(&before)?;
        sync_everything(dir)?;
        rename(&dir.join(PLAN), &before.join(PLAN))?;
    }
    if before.join(PLAN).exists() {
        let new = work.join("new");
        if !dir.join(PLAN).exists() {
            let names = fs::read_dir(&new)?.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()?;
            for name in names.into_iter().filter(|name| name != PLAN).chain([PLAN.into()]) {
                if dir.join(&name).exists() {
                    rename(&dir.join(&name), &before.join(&name))?;
                }
                rename(&new.join(&name), &dir.join(&name))?;
            }
        }
        remove_folder(&work)?;
    }
    Ok(carried)
}

/// The library's key, its roster and the next version, if `dir` has a whole library of format 3.
fn old_roster(dir: &Path) -> Option<(PublicKey, (old::Roster, u64))> {
    dir.join(PLAN).exists().then_some(())?;
    let library = read_toml::<NodeKeys>(&dir.join("tenant.toml")).ok()?.signing.public();
    Some((library, roster::in_force(&library, folders_in(&dir.join("nodes")).map(|node| node.join("roster")))?))
}

async fn build(
    dir: &Path,
    library: PublicKey,
    (in_force, version): (old::Roster, u64),
    folders: Vec<PathBuf>,
    progress: &ProgressBar,
) -> Result<Carried> {
    let tenant = read_secret_toml::<NodeKeys>(&dir.join("tenant.toml"))?.signing;
    let register = folders.iter().filter_map(|data| register_in(&data.join("register"))).max();
    let old = old::Library::open(&library.0, &in_force, folders, register)?;
    let cell = in_force.cells.first().context("its roster has no cell")?.id;
    let mut roster = roster::convert(in_force, cell, version, old.snapshot())?;
    let export = exporting::export(library, &old, &roster, &dir.join(WORK).join("export"), progress)?;
    Vault::founding(&tenant).lock(&mut roster, &tenant, &[])?;
    roster.validate()?;

    let (new, signed, mut nodes) = (dir.join(WORK).join("new"), Signed::new(&roster, &tenant), Vec::new());
    copy_folder(&dir.join("nodes"), &new.join("nodes"), |file| file.ends_with("roster.given"))?;
    for node in folders_in(&new.join("nodes")) {
        let key = NodeSettings::load(&node)?.load_keys()?.signing.public();
        if roster.nodes().all(|(_, listed)| listed.key != key) {
            remove_folder(&node)?;
            continue;
        }
        // Wherever its data was, the new lies in the library's folder, and moves with it.
        let settings: NodeSettings = read_toml(&node.join(NodeSettings::FILE))?;
        let data = Path::new("../../data").join(settings.data.file_name().unwrap_or_default());
        write_toml(&node.join(NodeSettings::FILE), &NodeSettings { data, ..settings })?;
        write_binary(&node.join("roster"), &signed)?;
        let settings = NodeSettings::load(&node)?;
        create_folder(&settings.data)?;
        nodes.push(settings);
    }
    let founders = Founders::open(&nodes).await?;
    let catalog = export.found(&roster, &Keyring::founding(&tenant), &founders, progress)?;
    let genesis = Genesis::of(&library, &tenant, version, Sizing::usual(roster.scheme), catalog);
    founders.install(&genesis).await?;
    for node in &nodes {
        begin_register(node, genesis.head.id).await?;
    }

    // People keep their keys and credentials.
    let vault = roster.keys.open(&tenant)?;
    for file in fs::read_dir(dir)?.flatten().filter(|file| file.path().extension().is_some_and(|end| end == "toml")) {
        if let Some(profile) = read_toml::<Profile>(&file.path()).ok().filter(|profile| profile.library == library) {
            let credential = profile.credential.open(&library).ok().filter(|it| !roster.revoked.contains(&it.key));
            let person = credential.map(|it| Claimant { key: it.key, role: it.role, groups: Vec::new() });
            let keys = person.map(|person| vault.keyring_of(&person)).unwrap_or_default();
            write(
                &new.join(file.file_name()),
                Profile { roster: signed.clone(), keys, ..profile }.to_toml().as_bytes(),
            )?;
        }
    }
    fs::copy(dir.join(PLAN), new.join(PLAN))?;
    cells::drop_from_plan(&new.join(PLAN))?;
    Ok(Carried::of(&export))
}

/// In the order of their names.
fn folders_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = walkdir::WalkDir::new(folder).min_depth(1).max_depth(1).sort_by_file_name().into_iter();
    entries.flatten().map(walkdir::DirEntry::into_path).filter(|path| path.is_dir())
}
