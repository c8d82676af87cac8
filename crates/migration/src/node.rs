//! An operator's part in migrating a real library: switching one stopped node over.
//!
//! This is the fence. A node that has seen anything later than the tenant's export does not switch. A write is acknowledged
//! once a quorum has it, so the new library cannot begin without it. And a node that has switched no longer starts with the
//! earlier version, so by the time that the new library takes a write, too few are left to answer from the old.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use lanternfold_disk::{claim, sync_everything};
use lanternfold_format3 as old;
use lanternfold_node::genesis::{Founders, Genesis, has_moved_on};
use lanternfold_node::settings::{NodeSettings, create_folder, read_binary, read_roster, write};
use lanternfold_node::{bad_input, membership, require};
use lanternfold_operations::operator;
use lanternfold_protocol::trust::{EpochCause, PublicKey, Role, Roster};
use lanternfold_server::Mark;
use lanternfold_server::store::{File, parse_head};

use crate::{BEFORE, WORK, begin_register, register_in, rename, roster, tenant};

/// In [`BEFORE`], until the new files are all in place.
const UNFINISHED: &str = "unfinished";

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
    let (before, moving) = (data.join(BEFORE), data.join(WORK));
    let has_this_epoch = settings.load_roster().is_ok_and(|(_, own)| own.epochs.starts_with(&new.epochs));
    if has_this_epoch && before.exists() && !before.join(UNFINISHED).exists() {
        return Ok(Some(role));
    }
    new.share_of(&key).map(|share| Founders::shard_for(&genesis, &genesis_file, share)).transpose()?;

    let claimed = claim_stopped(settings)?;
    if before.exists() {
        // It was cut short, or the tenant has migrated again.
        check(settings, &new, &before.join("roster"), vec![before.clone()])?;
        let heads = [false, true].map(|which| fs::read(data.join(File::Head(which).to_string())).unwrap_or_default());
        let register = if role == Role::Librarian { settings.register()?.read().await? } else { None };
        let mut reached = heads.iter().filter_map(|file| parse_head(file)).map(|head| head.id).chain(register);
        require!(reached.all(|id| id.number <= genesis.head.id.number), "this node has served a migrated library");
        write(&before.join(UNFINISHED), b"")?;
        operator::join(settings, &roster_file, None).await?;
        stored_files(data)?.into_iter().try_for_each(fs::remove_file)?;
    } else {
        let kept = moving.join("roster");
        let own = if kept.exists() && settings.load_roster().is_ok() { &kept } else { &settings.roster };
        check(settings, &new, own, vec![data.clone(), moving.clone()])?;
        create_folder(&moving)?;
        write(&kept, &fs::read(own)?)?;
        write(&moving.join(UNFINISHED), b"")?;
        // From here on the earlier version does not start.
        operator::join(settings, &roster_file, None).await?;
        for file in stored_files(data)? {
            fs::rename(&file, moving.join(file.file_name().unwrap_or_default()))?;
        }
        sync_everything(data)?;
        rename(&moving, &before)?;
    }
    drop(claimed);

    // One that comes late copies from its peers.
    if !has_moved_on(&membership(settings, &keys)?.members()).await {
        operator::join(settings, &roster_file, Some(&genesis_file)).await?;
        begin_register(settings, genesis.head.id).await?;
    }
    fs::remove_file(before.join(UNFINISHED))?;
    sync_everything(data)?;
    Ok(Some(role))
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
    create_folder(&before)?;
    write(&before.join("roster"), &fs::read(own)?)?;
    // From here on the earlier version does not start.
    [settings.given_roster(), settings.roster.clone()]
        .iter()
        .filter(|file| file.exists())
        .try_for_each(fs::remove_file)?;
    for file in stored_files(data)? {
        fs::rename(&file, before.join(file.file_name().unwrap_or_default()))?;
    }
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
