//! A server whose invitation names the tenant's [desk](crate::tenant::Desk) gets its first roster there by itself.

use std::path::Path;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use lanternfold_net::transport::Dialer;
use lanternfold_node::genesis::{can_be_copied, has_moved_on};
use lanternfold_node::settings::{NodeSettings, read_secret_toml, write, write_binary};
use lanternfold_node::{bad_input, membership};
use lanternfold_protocol::timing::CHORE_PAUSE;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::{Link, Network, Refusal};

use crate::operator::{CARD, join};
use crate::tenant::{Invitation, Papers};

/// The name of the invitation in a node's folder.
pub const FILE: &str = "invitation.toml";

/// Returns at once if the server in `dir` has a roster. Otherwise it waits for as long as the tenant takes to sign one.
pub async fn fetch_first_roster(dir: &Path) -> Result<()> {
    let settings = NodeSettings::load(dir)?;
    if settings.roster.exists() {
        return Ok(());
    }
    let Invitation { desk, secret_key, .. } = read_secret_toml(&dir.join(FILE))?;
    let Some(desk) = desk else { return Ok(()) };
    let card = std::fs::read(dir.join(CARD)).with_context(|| format!("cannot read {}", dir.join(CARD).display()))?;
    let link = Dialer::new(secret_key, None).link(&desk);
    let Papers { roster, genesis, founds_with_pieces } = until_listed(&*link, card.into())
        .await
        .map_err(lanternfold_client::Error::from)
        .with_context(|| format!("the tenant's desk at {} turned this server away", desk.address))?;

    let (roster_file, genesis_file) = (settings.given_roster(), settings.roster.with_file_name("genesis"));
    write_binary(&roster_file, &roster)?;
    let as_given = NodeSettings { roster: roster_file.clone(), ..settings.clone() };
    if founds_with_pieces && !can_be_copied(&membership(&as_given, &settings.load_keys()?)?.members()).await {
        std::fs::remove_file(&roster_file)?;
        bail!(bad_input!(
            "this library begins with documents, and too few servers run to copy them from. On its first day, get your \
             folder of them from the tenant, for `node join`. Otherwise start again once the others run"
        ));
    }
    join(&settings, &roster_file, None).await?;
    if let Some(genesis) = genesis
        && !has_moved_on(&membership(&settings, &settings.load_keys()?)?.members()).await
    {
        write(&genesis_file, &genesis)?;
        // The library may have begun this very moment. The server then copies its shard, as any later one does.
        if let Err(error) = join(&settings, &roster_file, Some(&genesis_file)).await {
            tracing::warn!(error = format!("{error:#}"), "starting without the genesis");
        }
        std::fs::remove_file(genesis_file)?;
    }
    Ok(())
}

async fn until_listed(desk: &dyn Link, card: Bytes) -> Result<Papers, Refusal> {
    let mut last_said = String::new();
    loop {
        let why = match desk.call(card.clone()).await.and_then(|reply| Ok(decode(&reply)?)) {
            Ok(Some(papers)) => return Ok(papers),
            Ok(None) => "the tenant has this server's card, and has yet to sign a roster with it".into(),
            Err(refusal @ Refusal::Denied(_)) => return Err(refusal),
            Err(refusal) => format!("the tenant's desk does not answer: {refusal}"),
        };
        if why != last_said {
            tracing::info!(why, "waiting for a roster");
            last_said = why;
        }
        tokio::time::sleep(CHORE_PAUSE).await;
    }
}
