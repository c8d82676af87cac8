//! Sealing afresh, by an admin's `reseal` or as the end of a removal. docs/collections.md is its guide.

use std::path::Path;

use anyhow::{Context, Result, bail};
use lanternfold_client::{Client, SiftedCatalog};
use lanternfold_intake::indexer::{Error, Goal};
use lanternfold_node::stop_signal;
use lanternfold_operations::tenant::{Exposed, Tenant};

use crate::exit::{Code, Failure};
use crate::session::{Session, online};
use crate::terminal::bar;
use crate::words_kept::Scratch;

pub fn run(session: &Session) -> Result<()> {
    let client = session.reader(false)?;
    online(async {
        reseal_documents(&client, None).await?;
        let why = "the index of the text is still under earlier keys; run this again when that is mended";
        reseal_index(session, &client, Goal::Resealed, None).await.context(why)
    })?
}

/// Closes the earlier documents to those whom the tenant's rosters have shut out. It fails if any stay open.
pub fn after_leavers(tenant: Tenant, dir: &Path) -> Result<()> {
    let (exposed, resealed_by) = (tenant.exposed(), tenant.resealed_by());
    if exposed.is_empty() {
        return Ok(());
    }
    let Some(profile) = online(tenant.profile_for_resealing())?? else {
        eprintln!("warning: no librarian takes writes, so {}", what_is_left(&exposed));
        return Ok(());
    };
    // This may take hours, in which neither the root key should be in memory nor a revocation wait for the folder.
    drop(tenant);
    let state = Scratch::new()?;
    let session = Session::with(profile, state.path());
    let client = session.reader(true)?;
    let reseal = async {
        if resealed_by.is_none() {
            let catalog = &mut client.admin().sifted_catalog().await?;
            for collection in exposed.keys().map(|title| client.collection(title)) {
                client.admin().refresh(catalog).await?;
                if has_documents(catalog, &collection)? {
                    reseal_documents(&collection, Some(catalog)).await?;
                }
            }
        }
        match reseal_index(&session, &client, Goal::ResealedWithScans, resealed_by).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::Scans)) => {
                if resealed_by.is_none() {
                    // An indexer may be building under the earlier keys.
                    let overtaken = client.admin().overtake_indexers().await?;
                    Tenant::open(dir)?.note_resealed_by(&exposed, overtaken)?;
                }
                let advice = "First run `lanternfold index --rebuild` where the indexer runs";
                bail!(Failure(Code::Blocked, format!("the index of their text is left, since {error}. {advice}")))
            }
            outcome => outcome?,
        }
        Ok(client.refresh().await?)
    };
    let work = async {
        // Or the documents' text would stay in the state folder.
        let stopped = stop_signal()?;
        tokio::select! { outcome = reseal => outcome, _ = stopped => bail!("interrupted") }
    };
    let snapshot = online(work)?.with_context(|| format!("the roster is in force, but {}", what_is_left(&exposed)))?;
    Tenant::open(dir)?.note_resealed(&exposed, snapshot)
}

pub fn what_is_left(exposed: &Exposed) -> String {
    const MOST_NAMED: usize = 10;
    let mut titles = Vec::from_iter(exposed.keys().take(MOST_NAMED).map(|title| format!("{title:?}"))).join(", ");
    if exposed.len() > MOST_NAMED {
        titles += &format!(" and {} more", exposed.len() - MOST_NAMED);
    }
    format!("a leaver's keys open earlier documents of {titles} until `lanternfold tenant publish` has closed them")
}

fn has_documents(catalog: &SiftedCatalog, collection: &Client) -> Result<bool> {
    let first =
        catalog.pages(collection.scope()).find(|page| !page.as_ref().is_ok_and(|it| it.iter().next().is_none()));
    Ok(first.transpose()?.is_some())
}

async fn reseal_documents(collection: &Client, catalog: Option<&mut SiftedCatalog>) -> Result<()> {
    let progress = bar("Sealing afresh", "{human_pos} of {human_len}", 0);
    let show = |done, total| {
        progress.set_length(total as u64);
        progress.set_position(done as u64);
    };
    match catalog {
        Some(catalog) => collection.admin().reseal_by(catalog, show).await?,
        None => collection.admin().reseal(show).await?,
    }
    progress.finish_and_clear();
    eprintln!("{} documents are sealed under the newest keys.", progress.position());
    Ok(())
}

/// An index that was wholly made since the snapshot `resealed_by` will do.
async fn reseal_index(session: &Session, client: &Client, goal: Goal, resealed_by: Option<u64>) -> Result<()> {
    let index = client.steps().text_index().await?;
    if index.exists() && !resealed_by.is_some_and(|snapshot| index.is_made_since(snapshot)) {
        crate::index::bring_to(goal, None, session).await?;
        eprintln!("The index of the text is sealed under the newest keys.");
    }
    Ok(())
}
