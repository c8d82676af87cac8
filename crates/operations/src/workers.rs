//! What an operator does to give a server more machines, or fewer. Nobody else takes part.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternfold_disk::{replace_for_owner, take_turn};
use lanternfold_node::require;
use lanternfold_node::settings::{NodeKeys, NodeSettings, create_folder, write_toml};
use lanternfold_node::workers::{WorkerList, WorkerSettings};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::GetStatus;
use lanternfold_protocol::scanning::{Scanning, WorkerState};
use lanternfold_protocol::timing::{CHORE_PAUSE, NODE_PATIENCE, RETRY_PAUSE};
use lanternfold_protocol::trust::{PublicKey, Role, SigningKey};
use tokio::time::{Instant, sleep, timeout};

use crate::operator::own_node;
use crate::unavailable;

/// Writes a new worker's keys and settings into `dir`, and returns its key.
pub fn create(dir: &Path, settings: &WorkerSettings) -> Result<PublicKey> {
    let is_used =
        [WorkerSettings::KEYS, WorkerSettings::FILE, NodeSettings::FILE].iter().any(|it| dir.join(it).exists());
    require!(!is_used, "{} already holds a node; name a new folder", dir.display());
    let signing = SigningKey::generate();
    create_folder(dir)?;
    write_toml(&dir.join(WorkerSettings::FILE), settings)?;
    write_toml(&dir.join(WorkerSettings::KEYS), &NodeKeys { signing: signing.clone() })?;
    Ok(signing.public())
}

/// Changes a server's list of workers, and returns the new one.
pub fn change(server: &NodeSettings, change: impl FnOnce(&mut WorkerList) -> Result<()>) -> Result<WorkerList> {
    let (path, key) = (server.worker_list(), server.load_keys()?.signing.public());
    if let Ok((_, roster)) = server.load_roster() {
        let is_other = roster.nodes().any(|(role, node)| node.key == key && role != Role::Server);
        require!(!is_other, "only a server has workers");
    }
    let _turn = take_turn(&std::path::absolute(&path)?.with_file_name(""), NODE_PATIENCE)?;
    let mut list = WorkerList::load(&path)?;
    change(&mut list)?;
    list.check()?;
    let written = replace_for_owner(&path, toml::to_string_pretty(&list)?.as_bytes());
    written.with_context(|| format!("cannot write {}", path.display()))?;
    Ok(list)
}

/// What a server of this machine says of its scan, unless it is not running.
pub async fn scanning(server: &NodeSettings) -> Result<Option<Scanning>> {
    match timeout(NODE_PATIENCE, own_node(server)?.call(GetStatus)).await.unwrap_or(Err(Refusal::TimedOut)) {
        Ok(status) => Ok(status.scan),
        Err(Refusal::Unreachable) => Ok(None),
        Err(refusal) => Err(unavailable(format!("the server does not reply: {refusal}")).into()),
    }
}

/// As [`scanning`], once the server has gone over to `list` as far as it can.
pub async fn until_followed(server: &NodeSettings, list: &WorkerList, patience: Duration) -> Result<Option<Scanning>> {
    let (began, crew) = (Instant::now(), list.crew());
    loop {
        let Some(scan) = scanning(server).await? else { return Ok(None) };
        let has_read_it = (scan.workers.len(), scan.slices) == (crew.workers.len(), crew.slices());
        let has_had_time = began.elapsed() > NODE_PATIENCE + CHORE_PAUSE;
        let why = "the list is changed, but the server does not take it up; its log says why";
        ensure!(has_read_it || !has_had_time, unavailable(why.to_owned()));
        // What nobody is loading will not get better by waiting.
        let is_stuck = scan.count(WorkerState::Loading) == 0
            && scan.count(WorkerState::Serving) < scan.workers.len()
            && has_had_time;
        let is_done = !scan.is_moving && scan.count(WorkerState::Serving) == scan.workers.len();
        if has_read_it && (is_done || is_stuck) {
            return Ok(Some(scan));
        }
        let why = format!("the list is changed, but the server has yet to go over to it ({})", scan.counts());
        ensure!(began.elapsed() < patience, unavailable(why));
        sleep(RETRY_PAUSE).await;
    }
}
