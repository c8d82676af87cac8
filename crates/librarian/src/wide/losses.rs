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
    pub names: Vec<Name>,
}

impl LostRow {
    /// The first few rows that have any of these roots, and whether there are more.
    pub fn claimed(catalog: &Catalog, roots: &BTreeSet<&Digest>, has_room: bool) -> (Vec<Self>, bool) {
        let (mut lost, mut size) = (Vec::new(), 0);
        for (id, row) in catalog.wide().iter().filter(|(_, row)| row.roots.iter().any(|root| roots.contains(root))) {
            if size >= SIZE_OF_A_COMMIT || !has_room {
                return (lost, true);
            }
            let keys = Vec::from_iter(row.lodgers.iter().filter(|_| row.kept_by.is_none()).map(|lodger| lodger.key));
            let names = catalog.iter().filter(|(name, entry)| entry.is_long() && keys.contains(&key_of(catalog, name)));
            lost.push(Self { id, row: row.clone(), saved: Vec::new(), names: names.map(|(name, _)| name).collect() });
            size += row.roots.len() + row.lodgers.len();
        }
        (lost, false)
    }

    /// Saves what it can. Returns `false` unless the servers themselves show the row to be lost or spoiled.
    pub async fn establish(&mut self, members: &Members, catalog: &Catalog, past: &Past) -> Result<bool, Refusal> {
        if !is_row_lost(members, &self.row).await? && !is_row_spoiled(members, &self.row).await? {
            return Ok(false);
        }
        let saved = past.long_documents(members, &self.row.lodgers).await?;
        self.names.retain(|name| saved.keys().all(|lodger| lodger.key != key_of(catalog, name)));
        self.saved = saved.into_iter().map(|(lodger, stored)| (lodger, stored.into())).collect();
        Ok(true)
    }

    /// The entry of the log whose version goes with it.
    pub fn lost_version(&self) -> Option<u64> {
        self.row.kept_by.filter(|_| self.saved.is_empty())
    }

    pub fn add_to(self, plan: &mut WidePlan) {
        plan.lose(self.id, &self.row, self.saved);
    }
}

fn key_of(catalog: &Catalog, name: &Name) -> u64 {
    catalog.keyring().tag(name).short()
}
