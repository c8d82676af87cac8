//! What a library in which two librarians sign each commit asks of its servers, in place of one librarian's word.

use lanternfold_protocol::catalog::{CheckpointId, Manifest};
use lanternfold_protocol::messages::{Call, GetBlob, GetManifests, GetPledge};
use lanternfold_protocol::runtime::timeout;
use lanternfold_protocol::timing::{STRAGGLER_LIMIT, USUAL_CALL};
use lanternfold_protocol::trust::Signature;
use lanternfold_protocol::{Members, Refusal};

use crate::gather::quorum::{first_of, of_cell};

/// Fails if one librarian alone may have made `manifest`. What passes vouches for all its ancestors.
///
/// The present roster cannot judge all signatures: the genesis has none, and librarians come and go. So a manifest also
/// passes if more servers hold it than can lie, or have been away since one signature was enough.
pub async fn check_countersigned(members: &Members, manifest: &Manifest) -> Result<(), Refusal> {
    if !members.roster.checks_commits() || manifest.is_countersigned(&members.library, &members.roster) {
        return Ok(());
    }
    let needed = members.roster.scheme.colluders + members.roster.scheme.silent + 1;
    let held = enough_grant(members, needed, GetManifests { newest: manifest.id(), above: manifest.number - 1 });
    held.await.map_err(|refusal| match refusal {
        Refusal::Missing => Refusal::Invalid(format!("two librarians must sign snapshot {}", manifest.number)),
        other => other,
    })
}

/// Fails unless a write quorum has built this checkpoint, which a server does only of its own history and of runs that two
/// librarians have signed. It writes the contents last.
pub async fn check_built(members: &Members, id: CheckpointId) -> Result<(), Refusal> {
    let contents = GetBlob { checkpoint: id.number, digest: id.contents };
    enough_grant(members, members.roster.scheme.write_quorum(), contents).await
}

async fn enough_grant(members: &Members, needed: usize, call: impl Call + Clone) -> Result<(), Refusal> {
    let mut servers = Vec::from_iter(members.servers.iter());
    servers.sort_by_cached_key(|server| server.health().is_doubtful());
    let late = |_, waited| waited > USUAL_CALL;
    first_of(servers.len(), needed, Some(STRAGGLER_LIMIT), late, |at| servers[at].call(call.clone())).await.map(drop)
}

/// The valid pledges of enough servers, each with its share.
pub async fn pledges(members: &Members, wanted: GetPledge) -> Result<Vec<(usize, Signature)>, Refusal> {
    let (servers, statement) = (&members.servers, wanted.statement(members.library));
    let ask = async |share: usize| {
        let signature = servers[share].call(wanted).await?;
        Ok(servers[share].node.key.verify(&statement, &signature).map(|()| signature)?)
    };
    let pledges = timeout(STRAGGLER_LIMIT, of_cell(servers, members.roster.scheme.pledge_quorum(), None, ask)).await;
    pledges.unwrap_or(Err(Refusal::TimedOut))
}

/// Whether these are such pledges.
pub fn are_pledged(members: &Members, wanted: GetPledge, pledges: &[(usize, Signature)]) -> bool {
    let (statement, servers) = (wanted.statement(members.library), &members.servers);
    let has_pledged = |&share: &usize| {
        let pledge = pledges.iter().find(|(other, _)| *other == share);
        pledge.is_some_and(|(_, signature)| servers[share].node.key.verify(&statement, signature).is_ok())
    };
    (0..servers.len()).filter(has_pledged).count() >= members.roster.scheme.pledge_quorum()
}
