//! Reading wide rows back, to rewrite one or to export its documents.

use std::sync::Arc;

use futures::{StreamExt, stream};
use lanternfold_protocol::catalog::WideRow;
use lanternfold_protocol::{Members, Refusal, offload};

use crate::gather::pieces::agree;
use crate::gather::{is_lost, stripe_pieces};

/// One is decoded while the next is on its way.
const STRIPES_AT_ONCE: usize = 2;

/// The stored bytes of each of a row's documents, verified, or `None` for one that does not match its stub.
pub async fn read_row(members: &Members, row: &Arc<WideRow>) -> Result<Vec<Option<Vec<u8>>>, Refusal> {
    let (scheme, mut documents) = (members.roster.scheme, vec![Vec::new(); row.lodgers.len()]);
    let mut stripes =
        stream::iter(row.roots.clone()).map(|root| stripe_pieces(members, root)).buffered(STRIPES_AT_ONCE);
    while let Some(pieces) = stripes.next().await {
        let (row, pieces) = (row.clone(), pieces?);
        documents = offload(move || {
            // What a stripe of the wrong shape leaves out is missed below.
            _ = row.decode(&scheme, &pieces, &mut documents);
            documents
        })
        .await;
    }
    let checked = documents.into_iter().zip(row.lodgers.clone());
    Ok(offload(move || checked.map(|(stored, it)| it.stub.is_of(&scheme, &stored).then_some(stored)).collect()).await)
}

/// Whether any of a row's stripes is lost.
pub async fn is_row_lost(members: &Members, row: &WideRow) -> Result<bool, Refusal> {
    let mut verdict = Ok(false);
    for &root in &row.roots {
        match is_lost(members, root).await {
            Ok(true) => return Ok(true),
            other => verdict = verdict.and(other),
        }
    }
    verdict
}

/// Whether a librarian has coded a row wrongly: its pieces are no codeword, so that every retrieval which covers it fails,
/// or it is shared and cannot be coded anew.
pub async fn is_row_spoiled(members: &Members, row: &Arc<WideRow>) -> Result<bool, Refusal> {
    let scheme = members.roster.scheme;
    for &root in &row.roots {
        let pieces = stripe_pieces(members, root).await?;
        if !offload(move || agree(&scheme, &pieces, 0)).await {
            return Ok(true);
        }
    }
    Ok(row.is_shared() && read_row(members, row).await?.contains(&None))
}
