//! A commit's part in the wide rows: reading back those that change, and coding the new ones.

mod chunks;
mod company;
mod losses;
mod plan;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lanternfold_net::gather::read_row;
use lanternfold_protocol::catalog::{
    ArchiveChanges, Arrival, CommitAttempt, Lodger, NameTag, Piece, RowId, Shelf, Splice, WideChanges, WideRow,
};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Refusal, offload};

pub use self::chunks::{see_that_they_are_shelved, store_chunk};
pub use self::company::Company;
pub use self::losses::LostRow;
use self::plan::Standing;
pub use self::plan::{Long, Supply, WidePlan};

const ROWS_AT_ONCE: usize = 4;

/// A commit's changes to the wide rows.
#[derive(Default)]
pub struct Widened {
    pub changes: WideChanges,
    /// Of each stripe that is staged, by share.
    pub pieces: Vec<Vec<Piece>>,
}

/// Carries out the plan of a commit that makes these changes to the archive.
pub async fn write(
    members: &Members,
    attempt: CommitAttempt,
    plan: &WidePlan<'_>,
    archived: &ArchiveChanges,
) -> Result<Widened, Refusal> {
    let (scheme, mut widened) = (members.roster.scheme, Widened::default());
    let loses_versions = !archived.purged.is_empty() || archived.splices.iter().any(Splice::drops_items);
    if plan.is_empty() && !loses_versions {
        return Ok(widened);
    }
    let mut archive = plan.catalog.archive().clone();
    archive.apply(archived);
    let volumes = Vec::from_iter(archive.shelf(Shelf::Versions).iter().filter(|volume| !volume.versions.is_empty()));
    let is_kept = |entry: u64| {
        let after = volumes.partition_point(|volume| volume.versions[0].entry <= entry);
        volumes[..after].last().is_some_and(|volume| volume.has_version(entry)) || archive.holder_of(entry).is_some()
    };
    // A row names only the last entry that displaced its document. Any earlier version of the name may have the same bytes,
    // and outlives that one if its volume is given up.
    let heir = |entry: u64| {
        volumes.first().filter(|oldest| oldest.versions[0].entry < entry)?;
        // If it has the purged bytes, they must go all the same.
        (!archived.purged.contains(&NameTag::of_entry(entry))).then_some(())?;
        let gone = plan.catalog.archive().versions().find(|kept| kept.entry == entry)?;
        archive.versions().rfind(|kept| kept.tag == gone.tag && kept.entry < entry)
    };
    let fate = |lodger: &Lodger, before: Standing| match plan.standing_of(lodger).unwrap_or(before) {
        Standing::Kept(entry) if !is_kept(entry) => heir(entry).map_or(Standing::Gone, |it| Standing::Kept(it.entry)),
        standing => standing,
    };

    // A row of one document keeps its pieces whatever becomes of that. A shared one must be coded anew, or readers could
    // go on fetching what has left it.
    let (mut rewritten, mut uncoded) = (Vec::new(), BTreeMap::new());
    for (id, row) in plan.rows_in_question(loses_versions) {
        let before = Standing::of(row);
        if plan.has_lost(id) {
            widened.changes.dropped.push(id);
        } else if let Some(lodger) = plan.renamed(row) {
            widened.changes.dropped.push(id);
            widened.add(vec![lodger], row.roots.clone(), Standing::Live, Arrival::Held);
        } else if let Some(after) = row.lodgers.iter().map(|it| fate(it, before)).find(|&after| after != before) {
            // So many versions that expire at once can wait for the next that does.
            let has_expired = before != Standing::Live && after == Standing::Gone;
            if has_expired && 2 * widened.changes.dropped.len() > WideChanges::MOST_DROPPED {
                continue;
            }
            widened.changes.dropped.push(id);
            match row.is_shared() {
                true => rewritten.push((id, row.clone())),
                false => widened.add(row.lodgers.clone(), row.roots.clone(), after, Arrival::Held),
            }
        }
    }
    uncoded.extend(read(members, rewritten).await?);
    for (lodger, supply) in plan.arrivals() {
        match supply {
            Supply::Enclosed(stored) => _ = uncoded.insert(lodger, stored.clone()),
            Supply::Shelved(roots) => {
                widened.add(vec![lodger], roots.clone(), fate(&lodger, Standing::Live), Arrival::Shelved)
            }
            Supply::Held => {}
        }
    }

    let (mut live, left): (Vec<_>, Vec<_>) =
        uncoded.into_iter().partition(|(lodger, _)| fate(lodger, Standing::Live) == Standing::Live);
    // Rows that cannot be read stay as they are, and do not stop the commit.
    let joining = plan.rows_to_join(live.iter().map(|(lodger, _)| lodger), &widened.changes.dropped);
    if let Ok(documents) = read(members, joining.clone()).await {
        widened.changes.dropped.extend(joining.iter().map(|(id, _)| id));
        live.extend(documents);
    }
    for documents in WideRow::arrange(&scheme, live).into_iter().chain(left.into_iter().map(|one| vec![one])) {
        let standing = fate(&documents[0].0, Standing::Live);
        if standing != Standing::Gone {
            let stripes = (widened.pieces.len() as u32..).zip(WideRow::lay_out(&scheme, &documents));
            let code =
                |(nth, ranges): (u32, Vec<Bytes>)| offload(move || WideRow::encode(&scheme, attempt, nth, &ranges));
            let pieces = join_all(stripes.map(code)).await;
            let roots = pieces.iter().map(|by_share| by_share[0].label.root()).collect();
            widened.add(documents.iter().map(|(lodger, _)| *lodger).collect(), roots, standing, Arrival::Staged);
            widened.pieces.extend(pieces);
        }
    }
    Ok(widened)
}

impl Widened {
    fn add(&mut self, lodgers: Vec<Lodger>, roots: Vec<Digest>, standing: Standing, arrival: Arrival) {
        let kept_by = match standing {
            Standing::Live => None,
            Standing::Kept(entry) => Some(entry),
            Standing::Gone => return,
        };
        self.changes.added.push((WideRow { lodgers, roots, kept_by }.into(), arrival));
    }
}

/// The documents in these rows.
pub async fn read(members: &Members, rows: Vec<(RowId, Arc<WideRow>)>) -> Result<Vec<(Lodger, Bytes)>, Refusal> {
    let of_row = |(_, row): (RowId, Arc<WideRow>)| async move {
        let documents = row.lodgers.iter().zip(read_row(members, &row).await?);
        let verified = documents.map(|(&lodger, stored)| Some((lodger, Bytes::from(stored?))));
        verified.collect::<Option<Vec<_>>>().ok_or(Refusal::Malformed)
    };
    stream::iter(Vec::from_iter(rows.into_iter().map(of_row))).buffered(ROWS_AT_ONCE).try_concat().await
}
