//! A server whose invitation names the tenant's [desk](crate::tenant::Desk) gets its first roster there by itself, and its shard
//! if the library begins with documents.

use std::path::Path;

use anyhow::{Context, Result};
use bytes::Bytes;
use lanternfold_net::transport::Dialer;
use lanternfold_node::genesis::{can_be_copied, has_moved_on, shard};
use lanternfold_node::membership;
use lanternfold_node::settings::{NodeSettings, create_folder, read_secret_toml, write, write_binary};
use lanternfold_protocol::timing::CHORE_PAUSE;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::{Link, Network, Refusal};
use lanternfold_server::store::File;
use serde::de::DeserializeOwned;

use crate::operator::{CARD, join};
use crate::tenant::{Errand, Files, Invitation, Papers};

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
    let turned_away = || format!("the tenant's desk at {} turned this server away", desk.address);
    let Papers { roster, mut genesis, founds_with_pieces } =
        until_listed(&*link, card.into()).await.with_context(turned_away)?;

    let (roster_file, genesis_file) = (settings.given_roster(), settings.roster.with_file_name("genesis"));
    write_binary(&roster_file, &roster)?;
    let (as_given, keys) = (NodeSettings { roster: roster_file.clone(), ..settings.clone() }, settings.load_keys()?);
    let members = founds_with_pieces.then(|| membership(&as_given, &keys)).transpose()?.map(|it| it.members());
    let share = members.as_ref().and_then(|members| members.roster.share_of(&keys.signing.public()));
    let shard = share.map(|share| shard(&genesis_file, share));
    if let Some((members, shard)) = members.zip(shard.as_ref())
        && !can_be_copied(&members).await
    {
        let advice = "this library begins with documents, and too few servers run to copy them from. Get your folder of \
                      them from the tenant, for `node join`, or start again once the others run";
        match fetch_shard(&*link, shard).await.context(advice) {
            Ok(fetched) => genesis = Some(fetched.into()),
            Err(error) => return std::fs::remove_file(&roster_file).map_err(Into::into).and(Err(error)),
        }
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
    // No purge would reach this copy.
    Ok(shard.filter(|shard| shard.exists()).map_or(Ok(()), std::fs::remove_dir_all)?)
}

async fn until_listed(desk: &dyn Link, card: Bytes) -> Result<Papers> {
    let mut has_said = false;
    loop {
        if let Some(papers) = until_answered(desk, Errand::Card(card.clone())).await? {
            return Ok(papers);
        }
        if !std::mem::replace(&mut has_said, true) {
            let why = "the tenant has this server's card, and has yet to sign a roster with it";
            tracing::info!(why, "waiting for a roster");
        }
        tokio::time::sleep(CHORE_PAUSE).await;
    }
}

/// Returns the genesis, against which joining checks every file.
async fn fetch_shard(desk: &dyn Link, folder: &Path) -> Result<Bytes> {
    tracing::info!("fetching the shard from the tenant's desk");
    create_folder(folder)?;
    let mut count = 0;
    loop {
        let files: Files = until_answered(desk, Errand::Shard(count)).await?;
        if files.is_empty() {
            return until_answered(desk, Errand::Genesis).await;
        }
        count += files.len();
        for (file, bytes) in files.iter().filter_map(|(name, bytes)| Some((File::parse(name)?, bytes))) {
            let path = folder.join(file.to_string());
            lanternfold_disk::replace_unsynced(&path, bytes)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
    }
}

/// It fails only if the desk says no.
async fn until_answered<T: DeserializeOwned>(desk: &dyn Link, errand: Errand) -> Result<T> {
    let (request, mut last_said) = (Bytes::from(encode(&errand)), String::new());
    loop {
        let why = match desk.call(request.clone()).await.and_then(|reply| Ok(decode(&reply)?)) {
            Ok(reply) => return Ok(reply),
            Err(refusal @ Refusal::Denied(_)) => return Err(lanternfold_client::Error::from(refusal).into()),
            Err(refusal) => format!("the tenant's desk does not answer: {refusal}"),
        };
        if why != last_said {
            tracing::info!(why, "waiting for a roster");
            last_said = why;
        }
        tokio::time::sleep(CHORE_PAUSE).await;
    }
}
