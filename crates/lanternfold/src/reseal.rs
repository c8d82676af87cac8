//! An admin's `reseal`. docs/collections.md is its guide.

use anyhow::{Context, Result};
use lanternfold_intake::indexer::Goal;

use crate::session::{Session, online};
use crate::terminal::bar;

pub fn run(session: &Session) -> Result<()> {
    let (client, progress) = (session.reader(false)?, bar("Sealing afresh", "{human_pos} of {human_len}", 0));
    let show = |done, total| {
        progress.set_length(total as u64);
        progress.set_position(done as u64);
    };
    online(async {
        client.admin().reseal(show).await?;
        progress.finish_and_clear();
        eprintln!("{} documents are sealed under the newest keys.", progress.position());
        if client.steps().text_index().await?.exists() {
            let why = "the index of the text is still under earlier keys; run this again when that is mended";
            crate::index::bring_to(Goal::Resealed, None, session).await.context(why)?;
            eprintln!("So is the index of the text.");
        }
        Ok(())
    })?
}
