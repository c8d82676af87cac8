//! An operator's part in migrating a real library: switching one stopped node over.
//!
//! This is the fence. A node that has seen anything later than the tenant's export does not switch. A write is acknowledged
//! once a quorum has it, so the new library cannot begin without it. And a node that has switched no longer starts with the
//! earlier version, so by the time that the new library takes a write, too few are left to answer from the old.
//!
//! Whether a node has switched is told by the formats of its roster and heads, never by a folder's being there.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use lanternfold_disk::{claim, create_folder_for_owner, replace_for_owner, sync_everything};
use lanternfold_format3 as old;
use lanternfold_librarian::register;
use lanternfold_node::genesis::{Founders, Genesis, can_be_copied, has_moved_on};
use lanternfold_node::settings::{NodeSettings, read_binary, read_roster};
use lanternfold_node::{bad_input, membership, require};
use lanternfold_operations::operator;
use lanternfold_protocol::catalog::SnapshotId;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{EpochCause, PublicKey, Role, Roster};
use lanternfold_server::Mark;
use lanternfold_server::store::{File, parse_head};

use crate::{BEFORE, WORK, begin_register, register_in, rename, roster, tenant};

/// In [`BEFORE`], until the new files are all in place.
const UNFINISHED: &str = "unfinished";
/// In [`BEFORE`], for what lay in the way of a second parcel.
const SET_ASIDE: &str = "set-aside";
/// The formats of a server's folder that the earlier version wrote. A head's file begins with one.
const OLD_FOLDERS: [u8; 2] = [3, 4];

/// Switches a node to the new library. `parcel` has the new tenant's `roster` and `genesis`, and a server's own folder of
/// `shards`. Returns the node's role, unless it is a server that is no longer needed. A run that was cut short can be
/// repeated, and one after success changes nothing.
pub async fn migrate(settings: &NodeSettings, parcel: &Path) -> Result<Option<Role>> {
    require!(!parcel.with_file_name(tenant::UNFINISHED).exists(), "the tenant's migration has not finished");
    let (keys, data) = (settings.load_keys()?, &settings.data);
    let (key, roster_file, genesis_file) = (keys.signing.public(), parcel.join("roster"), parcel.join("genesis"));
    let ((_, new), genesis) = (read_roster(&roster_file, &settings.library)?, read_binary::<Genesis>(&genesis_file)?);
    let role = new.nodes().find(|(_, node)| node.key == key).map(|(role, _)| role);
    let Some(role) = role else { return retire(settings, &new, &key).map(|()| None) };
    let (before, own) = (data.join(BEFORE), settings.load_roster().ok().map(|(_, own)| own));
    let is_new = own.is_some() && !has_old_files(data);
    // It may have been started after a run that was cut short, and have caught up by itself.
    let has_begun = is_new && new_snapshots(data).next().is_some();
    if has_begun && data.join(WORK).exists() {
        rename(&data.join(WORK), &before)?;
    }
    let has_switched = is_new && !data.join(WORK).exists();
    let has_this_parcel = own.is_some_and(|own| is_from_parcel(settings, &own, &new, &genesis));
    if has_switched && has_this_parcel && (has_begun || !before.join(UNFINISHED).exists()) {
        return finish(data).map(|()| Some(role));
    }
    let by_parcel = NodeSettings { roster: roster_file.clone(), ..settings.clone() };
    let shard = new.share_of(&key).map_or(Ok(None), |share| Founders::shard_for(&genesis, &genesis_file, share));
    let copies = shard.is_err() && can_be_copied(&membership(&by_parcel, &keys)?.members()).await;
    let shard = if copies { None } else { shard? };

    let claimed = claim_stopped(settings)?;
    if has_switched {
        // It was cut short, or the tenant has migrated again.
        let register =
            if role == Role::Librarian && !has_this_parcel { settings.register()?.read().await? } else { None };
        require!(
            before.exists() && new_snapshots(data).chain(register).all(|id| id.number <= genesis.head.id.number),
            "nothing was changed: this node has served a migrated library"
        );
        check(settings, &new, &before.join("roster"), vec![before.clone()])?;
        replace_for_owner(&before.join(UNFINISHED), b"")?;
        operator::join(settings, &roster_file, None).await?;
        make_room(data, &genesis, shard.as_deref())?;
    } else {
        switch(settings, &new, &roster_file).await?;
    }
    drop(claimed);

    // One that comes late copies from its peers.
    if !copies && !has_moved_on(&membership(settings, &keys)?.members()).await {
        operator::join(settings, &roster_file, Some(&genesis_file)).await?;
        begin_register(settings, genesis.head.id).await?;
    }
    finish(data).map(|()| Some(role))
}

fn finish(data: &Path) -> Result<()> {
    let unfinished = data.join(BEFORE).join(UNFINISHED);
    if unfinished.exists() {
        fs::remove_file(unfinished)?;
    }
    Ok(sync_everything(data)?)
}

/// Gives the node the new roster, and moves its old files into [`BEFORE`]. A node that has gone back may have left that
/// folder behind, with any part of what it held.
async fn switch(settings: &NodeSettings, new: &Roster, roster_file: &Path) -> Result<()> {
    let (data, before, moving) = (&settings.data, settings.data.join(BEFORE), settings.data.join(WORK));
    require!(
        new_snapshots(data).next().is_none() && !(before.exists() && moving.exists()),
        "nothing was changed: {} has files of a migrated library too. Finish going back first, as docs/migrating.md says",
        data.display()
    );
    let rosters = [settings.roster.clone(), moving.join("roster"), before.join("roster")];
    let own = rosters.iter().find(|file| roster::read(&settings.library, file).is_ok()).unwrap_or(&settings.roster);
    check(settings, new, own, vec![data.clone(), moving.clone(), before.clone()])?;
    let own = fs::read(own)?;
    if before.exists() {
        rename(&before, &moving)?;
    }
    create_folder_for_owner(&moving)?;
    replace_for_owner(&moving.join("roster"), &own)?;
    replace_for_owner(&moving.join(UNFINISHED), b"")?;
    // From here on the earlier version does not start.
    operator::join(settings, roster_file, None).await?;
    // While an old head is here this version does not start either, and so takes no old piece for a leftover.
    let (last, first) = stored_files(data)?.into_iter().partition(|file| heads(data).contains(file));
    for files in [first, last] {
        move_into(&moving, files)?;
        sync_everything(data)?;
    }
    rename(&moving, &before)
}

/// Empties the folder for a genesis. It removes only what that brings again. The rest may be another parcel's, or the old
/// library's if going back was begun, and nothing tells which.
fn make_room(data: &Path, genesis: &Genesis, shard: Option<&Path>) -> Result<()> {
    let own = Vec::from_iter(genesis.files().into_iter().map(|(name, _)| name));
    let comes_again = |file: &PathBuf| {
        let name = file.file_name().unwrap_or_default().to_string_lossy();
        own.iter().any(|own| *own == name)
            || shard.is_some_and(|shard| shard.join(&*name).exists())
            || Mark::parse(&name).is_some()
            || new_snapshot(file).is_some()
    };
    let (needless, others): (Vec<_>, Vec<_>) = stored_files(data)?.into_iter().partition(comes_again);
    if !others.is_empty() {
        move_into(&data.join(BEFORE).join(SET_ASIDE), others)?;
    }
    Ok(needless.into_iter().try_for_each(fs::remove_file)?)
}

fn move_into(folder: &Path, files: Vec<PathBuf>) -> Result<()> {
    create_folder_for_owner(folder)?;
    Ok(files.iter().try_for_each(|file| fs::rename(file, folder.join(file.file_name().unwrap_or_default())))?)
}

/// A corrected parcel has the same version and epoch as the first.
fn is_from_parcel(settings: &NodeSettings, own: &Roster, new: &Roster, genesis: &Genesis) -> bool {
    let given = read_roster(&settings.given_roster(), &settings.library).ok().map(|(_, given)| given);
    own.epochs.starts_with(&new.epochs)
        && given.iter().chain([own]).all(|it| it.version > new.version || encode(it) == encode(new))
        && new_snapshots(&settings.data).all(|id| id.number > genesis.head.id.number || id == genesis.head.id)
}

/// Whether a head or the register in this folder is of the format before.
fn has_old_files(data: &Path) -> bool {
    let is_old = |file: Vec<u8>| parse_head(&file).is_none() && file.first().is_some_and(|it| OLD_FOLDERS.contains(it));
    heads(data).iter().flat_map(fs::read).any(is_old) || register_in(&data.join("register")).is_some()
}

/// What those of this version's format say.
fn new_snapshots(data: &Path) -> impl Iterator<Item = SnapshotId> {
    heads(data).into_iter().chain([data.join("register")]).filter_map(|file| new_snapshot(&file))
}

fn new_snapshot(file: &Path) -> Option<SnapshotId> {
    match file.file_name()?.to_str()? {
        "register" => register::from_text(&fs::read(file).ok()?).ok()?,
        name if name.starts_with("head-") => Some(parse_head(&fs::read(file).ok()?)?.id),
        _ => None,
    }
}

fn heads(data: &Path) -> [PathBuf; 2] {
    [false, true].map(|which| data.join(File::Head(which).to_string()))
}

/// For a server of a cell that does not stay. Left as it is, that cell could go on answering from the old library.
fn retire(settings: &NodeSettings, new: &Roster, key: &PublicKey) -> Result<()> {
    let (data, before) = (&settings.data, settings.data.join(BEFORE));
    let own = if settings.roster.exists() { settings.roster.clone() } else { before.join("roster") };
    let cells = roster::read(&settings.library, &own).map(|roster| roster.cells).unwrap_or_default();
    let has_served = cells.iter().flat_map(|cell| &cell.servers).any(|server| server.key == key.0);
    require!(has_served, "the new roster does not list this node");
    let _claim = claim_stopped(settings)?;
    check(settings, new, &own, vec![data.clone(), before.clone()])?;
    create_folder_for_owner(&before)?;
    replace_for_owner(&before.join("roster"), &fs::read(own)?)?;
    // From here on the earlier version does not start.
    [settings.given_roster(), settings.roster.clone()]
        .iter()
        .filter(|file| file.exists())
        .try_for_each(fs::remove_file)?;
    move_into(&before, stored_files(data)?)?;
    sync_everything(&settings.roster.with_file_name("."))?;
    Ok(sync_everything(data)?)
}

fn claim_stopped(settings: &NodeSettings) -> Result<fs::File> {
    // A relay and a librarian hold no folder, but every node holds its port.
    let running = |error| bad_input!("this node seems to be running ({error}); stop it first");
    std::net::TcpListener::bind(settings.listen).map_err(running)?;
    Ok(claim(&settings.data).map_err(running)?)
}

/// Fails if the node's old roster, or the heads and the register in its old `folders`, have anything that `new` lacks.
fn check(settings: &NodeSettings, new: &Roster, old_roster: &Path, folders: Vec<PathBuf>) -> Result<()> {
    let own = roster::read(&settings.library, old_roster)?;
    require!(
        own.version < new.version && own.revoked.iter().all(|key| new.revoked.contains(&PublicKey(*key))),
        "nothing was changed: this node has roster {}, which the tenant's folder lacked. Send the tenant {} for its \
         folder `published`; it must then migrate again",
        own.version,
        old_roster.display()
    );
    let migration = new.epochs.iter().rfind(|epoch| epoch.cause == EpochCause::Migration);
    let kept = migration.ok_or_else(|| bad_input!("this roster is not that of a migrated library"))?.kept;
    let registers = Vec::from_iter(folders.iter().filter_map(|folder| register_in(&folder.join("register"))));
    for seen in old::heads_in(&settings.library.0, &own, folders).into_iter().chain(registers).map(roster::snapshot) {
        require!(
            seen.number < kept.number || seen == kept,
            "nothing was changed: this node has a snapshot {} that the migration lacks, which ends with snapshot {}. A \
             librarian has run since the copies were made, so the tenant must migrate again",
            seen.number,
            kept.number
        );
    }
    Ok(())
}

/// A shard's files and its mark, or a librarian's register. The folder may hold other things too.
fn stored_files(data: &Path) -> Result<Vec<PathBuf>> {
    let is_stored =
        |name: &str| old::is_stored_file(name) || File::parse(name).is_some() || Mark::parse(name).is_some();
    let files = fs::read_dir(data)?.collect::<Result<Vec<_>, _>>()?.into_iter();
    Ok(files.filter(|file| file.file_name().to_str().is_some_and(is_stored)).map(|file| file.path()).collect())
}
