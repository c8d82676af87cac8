//! Getting the roster again when its file is damaged.
//!
//! The one that the node was given by hand will not do by itself, since it may let in those whom a later one revoked. Every
//! roster in force is on a write quorum of servers, so the newest that a pin quorum has is no older.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use lanternfold_protocol::Membership;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Roster, Signed};
use tokio::runtime::Builder;

use crate::settings::{NodeKeys, NodeSettings, read_binary, read_roster};

/// Does nothing unless the file is damaged and the given roster is whole. One of another format is not damaged.
pub fn mend(settings: &NodeSettings, keys: &NodeKeys) -> Result<()> {
    let is_of_a_format = |own: Signed<Roster>| own.other_format(&settings.library).is_some();
    if std::fs::read(&settings.roster).is_err()
        || settings.load_roster().is_ok()
        || read_binary(&settings.roster).is_ok_and(is_of_a_format)
    {
        return Ok(());
    }
    let Ok((given, roster)) = read_roster(&settings.given_roster(), &settings.library) else { return Ok(()) };
    let fetch = async {
        let dialer = Arc::new(crate::dialer(settings, keys, &roster));
        newest(&*Membership::new(settings.library, given, dialer, |_| Ok(()))?).await
    };
    let path = settings.roster.display();
    let why = format!("{path} is damaged; start again when the servers run, or get the tenant's for `node join`");
    let newest = Builder::new_current_thread().enable_all().build()?.block_on(fetch).context(why)?;
    tracing::warn!(%path, "the roster was damaged, and has been fetched again");
    lanternfold_disk::replace_for_owner(&settings.roster, &encode(&newest))
        .with_context(|| format!("cannot write {path}"))
}

async fn newest(membership: &Membership) -> Result<Signed<Roster>> {
    loop {
        let members = membership.members();
        let replies = join_all(members.servers.iter().map(|server| membership.learn_from(server))).await;
        // A later roster may list other servers.
        if membership.members().id == members.id {
            let (heard, needed) = (replies.iter().flatten().count(), members.roster.scheme.pin_quorum());
            ensure!(heard >= needed, "only {heard} servers said which roster is the newest, and {needed} must");
            return Ok(members.signed.clone());
        }
    }
}
