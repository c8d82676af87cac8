//! Collecting a certificate, which anyone can do.

use lanternfold_protocol::catalog::{Certificate, Head, Vote};
use lanternfold_protocol::messages::GetVote;
use lanternfold_protocol::runtime::sleep;
use lanternfold_protocol::timing::{RETRY_PAUSE, STRAGGLER_LIMIT};
use lanternfold_protocol::{Members, Peer, Refusal};

use crate::gather::quorum::of_cell;

/// The valid votes of a quorum of shares for `head`.
pub async fn certify(members: &Members, head: Head) -> Result<Certificate, Refusal> {
    let (roster, scheme) = (&members.roster, members.roster.scheme);
    let ask = |share: usize| vote_of(members, &members.servers[share], share, head);
    let votes = members.servers[0]
        .clock()
        .within(STRAGGLER_LIMIT, of_cell(&members.servers, scheme.vote_quorum(), None, ask))
        .await;
    Ok(Certificate { roster: roster.version, votes: votes.unwrap_or(Err(Refusal::TimedOut))? })
}

async fn vote_of(members: &Members, server: &Peer, share: usize, head: Head) -> Result<Vote, Refusal> {
    let vote = loop {
        match server.call(GetVote(head)).await {
            Err(refusal) if refusal.is_passing() => sleep(RETRY_PAUSE).await,
            outcome => break outcome?,
        }
    };
    vote.verify(&members.library, &members.roster, share, head.id)?;
    Ok(vote)
}
