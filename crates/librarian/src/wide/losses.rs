//! Going on without wide rows that are lost.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_net::gather::{Past, is_row_lost, is_row_spoiled};
use lanternfold_protocol::catalog::{Catalog, Lodger, Name, RowId, WideRow};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Refusal};

use super::WidePlan;

/// A commit takes no further row once it has this many stripes and documents together. The admin asks again for the rest.
const SIZE_OF_A_COMMIT: usize = 16;

pub struct LostRow {
    id: RowId,
    row: Arc<WideRow>,
    /// What could still be read, here or in an earlier row.
    saved: Vec<(Lodger, Bytes)>,
    /// The names of the other documents, unless the row held only an earlier version.
    names: Vec<Name>,
}

impl LostRow {
    /// The first few rows that have any of these roots. `None` unless the servers themselves show each to be lost or spoiled.
    pub async fn establish(
        members: &Members,
        catalog: &Catalog,
        past: &Past,
        claimed: &BTreeSet<&Digest>,
    ) -> Result<Option<Vec<Self>>, Refusal> {
        let rows = catalog.wide().iter().filter(|(_, row)| row.roots.iter().any(|root| claimed.contains(root)));
        let (mut lost, mut size) = (Vec::new(), 0);
        for (id, row) in Vec::from_iter(rows) {
            if !is_row_lost(members, row).await? && !is_row_spoiled(members, row).await? {
                return Ok(None);
            }
            let saved = past.long_documents(members, &row.lodgers).await?;
            let gone = row.lodgers.iter().filter(|lodger| row.kept_by.is_none() && !saved.contains_key(lodger));
            let gone = Vec::from_iter(gone.map(|lodger| lodger.key));
            let names = catalog
                .iter()
                .filter(|(name, entry)| entry.is_long() && gone.contains(&catalog.keyring().tag(name).short()));
            let names = names.map(|(name, _)| name).collect();
            let saved = saved.into_iter().map(|(lodger, stored)| (lodger, stored.into())).collect();
            lost.push(Self { id, row: row.clone(), saved, names });
            size += row.roots.len() + row.lodgers.len();
            if size >= SIZE_OF_A_COMMIT {
                break;
            }
        }
        Ok(Some(lost))
    }

    /// Returns the names that are left without their documents.
    pub fn add_to(self, plan: &mut WidePlan) -> Vec<Name> {
        plan.lose(self.id, &self.row, self.saved);
        self.names
    }
}
