//! Sealing afresh, by an admin's `reseal` or as the end of a removal. docs/collections.md is its guide.

use std::path::Path;

use anyhow::{Context, Result, bail};
use lanternfold_client::Client;
use lanternfold_intake::indexer::{Error, Goal};
use lanternfold_node::stop_signal;
use lanternfold_operations::tenant::{Exposed, Tenant};

use crate::session::{Session, online};
use crate::terminal::bar;

pub fn run(session: &Session) -> Result<()> {
    online(reseal(session, &[session.reader(false)?], true))?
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
        tokio::select! { outcome = reseal(&session, &clients, false) => outcome, _ = stopped => bail!("interrupted") }
    };
    online(work)?.with_context(|| format!("the roster is in force, but {}", what_is_left(&exposed)))?;
    Tenant::open(dir)?.note_resealed(&exposed)
}

pub fn what_is_left(exposed: &Exposed) -> String {
    let titles = Vec::from_iter(exposed.keys().map(|title| format!("{title:?}"))).join(", ");
    format!("a leaver's keys still open the earlier documents of {titles}. `lanternfold tenant publish` closes them")
}

/// Each of the `clients` stands for its collection. Unless this `was_asked_for`, it leaves out what would harm the library.
async fn reseal(session: &Session, clients: &[Client], was_asked_for: bool) -> Result<()> {
    for client in clients {
        let progress = bar("Sealing afresh", "{human_pos} of {human_len}", 0);
        let show = |done, total| {
            progress.set_length(total as u64);
            progress.set_position(done as u64);
        };
        // A full archive stops every replacement and deletion.
        let left = client.admin().reseal_within(if was_asked_for { u64::MAX } else { 50 }, show).await?;
        progress.finish_and_clear();
        eprintln!("{} documents are sealed under the newest keys.", progress.position());
        if left > 0 {
            eprintln!(
                "warning: a leaver's keys still open {left} long documents of {:?}, since their earlier versions would fill \
                 over half of the archive. Raise restore_gigabytes, and have an admin run `lanternfold reseal`",
                client.keyring().title(client.scope()).unwrap_or_default()
            );
        }
    }
    if let Some(client) = clients.first()
        && client.steps().text_index().await?.exists()
    {
        let why = "the index of the text is still under earlier keys; run this again when that is mended";
        let goal = if was_asked_for { Goal::Resealed } else { Goal::ResealedWithScans };
        match crate::index::bring_to(goal, None, session).await {
            Ok(()) => eprintln!("So is the index of the text."),
            Err(error) if matches!(error.downcast_ref(), Some(Error::Scans)) => eprintln!(
                "warning: a leaver's keys still open the index of the text, since {error}. Run `lanternfold index --rebuild` \
                 where the indexer runs"
            ),
            Err(error) => return Err(error.context(why)),
        }
    }
    Ok(())
}
