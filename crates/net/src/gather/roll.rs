//! The servers' own word that they are there. No route's view settles an outage, but signatures add up across routes.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lanternfold_protocol::messages::{Present, SignRoll};
use lanternfold_protocol::runtime::{Instant, sleep, timeout};
use lanternfold_protocol::timing::{LARGE_CALL, LINK_PATIENCE, POLL_PAUSE, RETRY_PAUSE};
use lanternfold_protocol::trust::{Digest, Signature};
use lanternfold_protocol::{Members, Refusal};

/// Asks the server of `share` until it signs, and calls `is_starting` whenever it says so.
pub async fn until_signed(members: &Members, share: usize, challenge: Digest, is_starting: impl Fn()) -> Signature {
    loop {
        match members.servers[share].call(SignRoll(challenge)).await {
            Ok(signature) if is_present(members, share, challenge, &signature) => return signature,
            // A reset says nothing of the server, and the link paces its own dialling.
            Err(Refusal::Broken) => sleep(RETRY_PAUSE / 10).await,
            outcome => {
                matches!(outcome, Err(Refusal::Behind)).then(&is_starting);
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

/// Whether the server of `share` has signed that it was there after `challenge` was drawn.
pub fn is_present(members: &Members, share: usize, challenge: Digest, signature: &Signature) -> bool {
    let present = Present { library: members.library, challenge };
    members.roster.servers.get(share).is_some_and(|server| server.key.verify(&present, signature).is_ok())
}

/// For a relay: the signatures of a write quorum, or else of those that it hears from. A server that dawdles is waited for
/// only a little longer than most have taken.
pub async fn signatures(members: &Members, challenge: Digest) -> Vec<(usize, Signature)> {
    let (scheme, began) = (members.roster.scheme, Instant::now());
    let sign = async |share| (share, until_signed(members, share, challenge, || ()).await);
    let mut calls = FuturesUnordered::from_iter((0..scheme.servers).map(sign));
    let (mut signed, mut awaited, mut limit) = (Vec::new(), BTreeSet::from_iter(0..scheme.servers), 2 * LINK_PATIENCE);
    let may_sign = |&share: &usize| members.servers[share].health().silence <= LARGE_CALL;
    while signed.len() < scheme.write_quorum() && began.elapsed() < limit && awaited.iter().any(may_sign) {
        if let Ok(Some((share, signature))) = timeout(POLL_PAUSE, calls.next()).await {
            awaited.remove(&share);
            signed.push((share, signature));
            if signed.len() == scheme.pin_quorum() {
                limit = 2 * began.elapsed() + LARGE_CALL;
            }
        }
    }
    signed
}
