//! Learning the newest head.
//!
//! The replies must all come from one cell: an acknowledged head is on 34 servers of each, but replicas may lag on
//! different shares, and mixed replies could be all laggards.

use std::time::Duration;

use lanternfold_catalog::Head;
use lanternfold_protocol::messages::{Attest, Attestation, Attested, GetStatus, Pinned};
use lanternfold_protocol::{Fleet, Refusal};
use lanternfold_trust::{Cell, Digest, PublicKey};

use crate::quorum::{first_of, of_cell, of_cell_and_more};

/// How long one cell has to itself before the next is asked too.
const CELL_PATIENCE: Duration = Duration::from_millis(200);

/// Collects attestations from the first of `cells` that has enough. It takes a few more than a reader needs, so that
/// servers who sign nonsense spoil nothing although nobody on the way checks signatures.
pub async fn attestations(fleet: &Fleet, cells: &[usize], challenge: Digest) -> Result<Pinned, Refusal> {
    let scheme = fleet.roster.scheme;
    from_one_cell(fleet, cells, async |at| {
        let (cell, servers) = (&fleet.roster.cells[at], &fleet.cells[at]);
        let (needed, wanted) = (scheme.pin_quorum(), scheme.pin_quorum() + scheme.colluders);
        let attestations =
            of_cell_and_more(servers, needed, wanted, |share| servers[share].call(Attest(challenge))).await?;
        newest_in(cell, attestations.iter().map(|(_, attestation)| attestation.head))?;
        Ok(Pinned { cell: cell.id, attestations })
    })
    .await
}

/// The newest head, if a quorum of the cell's servers validly attested to a valid one after `challenge` was drawn.
pub fn verify_pin(fleet: &Fleet, pinned: &Pinned, challenge: Digest) -> Result<Head, Refusal> {
    let cell = fleet.roster.cells.iter().find(|cell| cell.id == pinned.cell).ok_or(Refusal::Malformed)?;
    let mut unheard: Vec<_> = cell.servers.iter().map(Some).collect();
    let mut heads: Vec<Head> = Vec::new();
    for &(share, Attestation { head, roster, signature }) in &pinned.attestations {
        let server = unheard.get_mut(share).and_then(Option::take).ok_or(Refusal::Malformed)?;
        let attested = Attested { library: fleet.library, challenge, head: head.id, roster };
        if server.key.verify(&attested, &signature).is_ok() && (heads.contains(&head) || fleet.verify(&head).is_ok()) {
            heads.push(head);
        }
        if heads.len() == fleet.roster.scheme.pin_quorum() {
            return newest_without_fork(cell, &heads);
        }
    }
    Err(Refusal::Malformed)
}

/// The newest head among a quorum of one cell's servers whose disks are not empty, `me` apart. For nodes: it works
/// while the servers are still starting, and so rests on what their disks say.
pub async fn newest_head(fleet: &Fleet, me: &PublicKey) -> Result<Head, Refusal> {
    let mut cells: Vec<usize> = (0..fleet.cells.len()).collect();
    cells.sort_by_key(|&at| fleet.cells[at].iter().all(|peer| peer.node.key != *me));
    from_one_cell(fleet, &cells, async |at| {
        let servers = &fleet.cells[at];
        let head_of = async |share: usize| {
            if servers[share].node.key == *me {
                return Err(Refusal::Missing);
            }
            let head = servers[share].call(GetStatus).await?.head.ok_or(Refusal::Behind)?;
            fleet.verify(&head)?;
            Ok(head)
        };
        let heads = of_cell(servers, fleet.roster.scheme.pin_quorum(), head_of).await?;
        newest_without_fork(&fleet.roster.cells[at], &heads.into_iter().map(|(_, head)| head).collect::<Vec<_>>())
    })
    .await
}

async fn from_one_cell<T, F>(fleet: &Fleet, cells: &[usize], ask: impl Fn(usize) -> F) -> Result<T, Refusal>
where
    F: Future<Output = Result<T, Refusal>>,
{
    let sound = |at: usize| fleet.cells[at].iter().filter(|peer| !peer.health().is_doubtful()).count();
    let mut cells = cells.to_vec();
    cells.sort_by_cached_key(|&at| sound(at) < fleet.roster.scheme.pin_quorum());
    Ok(first_of(cells.len(), 1, |_, waited| waited > CELL_PATIENCE, |at| ask(cells[at])).await?.remove(0))
}

fn newest_without_fork(cell: &Cell, heads: &[Head]) -> Result<Head, Refusal> {
    let newest = newest_in(cell, heads.iter().copied())?;
    match heads.iter().any(|head| head.number() == newest.number() && head.id != newest.id) {
        true => Err(Refusal::Fork(newest.number())),
        false => Ok(newest),
    }
}

/// A cell that was added later speaks for the library only once it holds a commit that waited for it.
fn newest_in(cell: &Cell, heads: impl Iterator<Item = Head>) -> Result<Head, Refusal> {
    heads.filter(|head| head.roster >= cell.since).max_by_key(Head::number).ok_or(Refusal::Behind)
}
