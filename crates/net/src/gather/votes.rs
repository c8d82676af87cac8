//! Collecting a certificate, which anyone can do.

use lanternfold_protocol::catalog::{Certificate, Head, Vote};
use lanternfold_protocol::messages::GetVote;
use lanternfold_protocol::runtime::{sleep, timeout};
use lanternfold_protocol::timing::{RETRY_PAUSE, STRAGGLER_LIMIT, USUAL_CALL};
use lanternfold_protocol::{Members, Peer, Refusal};

use crate::gather::quorum::{any_of, of_cell};

/// The valid votes of a quorum of shares for `head`. As for a retrieval, any server of a share among `cells` will do.
pub async fn certify(members: &Members, cells: &[usize], head: Head) -> Result<Certificate, Refusal> {
    let (roster, scheme) = (&members.roster, members.roster.scheme);
    let servers_of = |share: usize| Vec::from_iter(cells.iter().map(|&cell| members.cells[cell][share].clone()));
    let shares = Vec::from_iter((0..scheme.servers).map(servers_of));
    // A share is given up when the likeliest of its servers is.
    let likeliest = shares.iter().filter_map(|servers| servers.iter().min_by_key(|it| it.health().is_doubtful()));
    let likeliest = Vec::from_iter(likeliest.cloned());
    let ask = |share: usize| any_of(&shares[share], USUAL_CALL, move |server| vote_of(members, server, share, head));
    let votes = timeout(STRAGGLER_LIMIT, of_cell(&likeliest, scheme.vote_quorum(), None, ask)).await;
    Ok(Certificate { roster: roster.version, votes: votes.unwrap_or(Err(Refusal::TimedOut))? })
}

async fn vote_of(members: &Members, server: &Peer, share: usize, head: Head) -> Result<Vote, Refusal> {
    // It asks again by itself, or one reset connection would leave its share waiting for a sibling that is silent.
    let vote = loop {
        match server.call(GetVote(head)).await {
            Err(refusal) if refusal.is_passing() => sleep(RETRY_PAUSE).await,
            outcome => break outcome?,
        }
    };
    vote.verify(&members.library, &members.roster, share, head.id)?;
    Ok(vote)
}
