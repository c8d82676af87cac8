//! Sealing afresh, by an admin's `reseal` or as the end of a removal. docs/collections.md is its guide.

use std::path::Path;

use anyhow::{Context, Result, bail};
use lanternfold_client::Client;
use lanternfold_intake::indexer::Goal;
use lanternfold_node::stop_signal;
use lanternfold_operations::tenant::{Exposed, Tenant};

use crate::session::{Session, online};
use crate::terminal::bar;

pub fn run(session: &Session) -> Result<()> {
    online(reseal(session, &[session.reader(false)?]))?
}

/// Closes the earlier documents to those whom the tenant's rosters have shut out.
pub fn after_leavers(tenant: Tenant, dir: &Path) -> Result<()> {
    let exposed = tenant.exposed();
    if exposed.is_empty() {
        return Ok(());
    }
    let Some(profile) = online(tenant.profile_for_resealing())?? else {
        eprintln!("warning: no librarian takes writes, so {}", what_is_left(&exposed));
        return Ok(());
    };
    // This may take hours, in which neither the root key should be in memory nor a revocation wait for the folder.
    drop(tenant);
    let state = tempfile::tempdir()?;
    let session = Session::with(profile, state.path());
    let client = session.reader(true)?;
    let clients = Vec::from_iter(exposed.keys().map(|title| client.collection(title)));
    let work = async {
        // Or the documents' text would stay in the state folder.
        let stopped = stop_signal()?;
        tokio::select! { outcome = reseal(&session, &clients) => outcome, _ = stopped => bail!("interrupted") }
    };
    online(work)?.with_context(|| format!("the roster is in force, but {}", what_is_left(&exposed)))?;
    Tenant::open(dir)?.note_resealed(&exposed)
}

pub fn what_is_left(exposed: &Exposed) -> String {
    let titles = Vec::from_iter(exposed.keys().map(|title| format!("{title:?}"))).join(", ");
    format!("a leaver's keys still open the earlier documents of {titles}. `lanternfold tenant publish` closes them")
}

/// Each of the `clients` stands for its collection.
async fn reseal(session: &Session, clients: &[Client]) -> Result<()> {
    for client in clients {
        let progress = bar("Sealing afresh", "{human_pos} of {human_len}", 0);
        let show = |done, total| {
            progress.set_length(total as u64);
            progress.set_position(done as u64);
        };
        client.admin().reseal(show).await?;
        progress.finish_and_clear();
        eprintln!("{} documents are sealed under the newest keys.", progress.position());
    }
    if let Some(client) = clients.first()
        && client.steps().text_index().await?.exists()
    {
        let why = "the index of the text is still under earlier keys; run this again when that is mended";
        crate::index::bring_to(Goal::Resealed, None, session).await.context(why)?;
        eprintln!("So is the index of the text.");
    }
    Ok(())
}
