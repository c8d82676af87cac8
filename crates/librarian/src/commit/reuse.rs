//! Writes that rest on what is stored already: a put that changes nothing, and a long document that a row has.
//!
//! Their receipts must mean as much as any other. So the servers are asked first, and what too few hold is coded anew.

use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::catalog::{Lodger, Name, RowId, WideRow};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Refusal};

use crate::scarcity::scarce_among;
use crate::seating::{Put, Seating, SeatingPlan};
use crate::wide::{self, Long, Supply};

/// As many as a shared row has. A longer row is left to the servers' own repair.
const MOST_STRIPES_READ: usize = 16;
const UNHELD: &str = "too few servers hold this document's pieces. Try again once `lanternfold status` shows that none \
                      is missing; if they are lost, an admin must first run `lanternfold give-up`";

/// What one write rests on.
#[derive(Default)]
pub struct Reuse {
    stripes: Vec<(usize, Digest)>,
    row: Option<(RowId, Arc<WideRow>)>,
}

/// The part of that which is to be coded anew.
pub struct Renewal {
    stripes: Vec<usize>,
    row: Option<(RowId, Arc<WideRow>)>,
    documents: Vec<(Lodger, Bytes)>,
}

impl Reuse {
    /// For leaving the `standing` document as it is.
    pub fn of_leaving(seating: &Seating, standing: &Put) -> Self {
        let rows = seating.catalog.wide();
        let lodger = standing.occupants().find(|it| it.entry.is_long()).and_then(|it| rows.standing(it.key()));
        let stripes = standing.occupants().filter_map(|it| seating.stripe_of(it.entry.slot)).collect();
        Self { stripes, ..Self::of_lodger(seating, lodger) }
    }

    /// For storing or restoring one.
    pub fn of_storing(seating: &Seating, put: Option<&Put>) -> Self {
        Self::of_lodger(seating, put.and_then(Put::long).map(|long| long.lodger))
    }

    /// For moving the document of this name, which may stay in its row.
    pub fn of_moving(seating: &Seating, name: &Name) -> Self {
        let (catalog, is_long) = (&seating.catalog, seating.catalog.get(name).is_some_and(|entry| entry.is_long()));
        Self::of_lodger(seating, is_long.then(|| catalog.wide().standing(catalog.keyring().tag(name))).flatten())
    }

    fn of_lodger(seating: &Seating, lodger: Option<Lodger>) -> Self {
        let row = lodger.and_then(|lodger| seating.catalog.wide().holder_of(lodger));
        Self { stripes: Vec::new(), row: row.map(|(id, row)| (id, row.clone())) }
    }

    /// Whether other documents lie in its row. To take one out, a commit must read them all.
    pub fn is_shared(&self) -> bool {
        self.row.as_ref().is_some_and(|(_, row)| row.is_shared())
    }

    /// Asks the servers. Of a row that too few hold, it returns one root.
    pub async fn scarce(members: &Members, all: &[Self]) -> Result<Vec<Digest>, Refusal> {
        let stripes = all.iter().flat_map(|it| &it.stripes).map(|(_, root)| std::slice::from_ref(root));
        let units = Vec::from_iter(stripes.chain(all.iter().flat_map(|it| &it.row).map(|(_, row)| &row.roots[..])));
        let scarce = scarce_among(members, units.concat().into_iter().collect()).await?;
        Ok(units.iter().filter_map(|roots| roots.iter().copied().find(|root| scarce.contains(root))).collect())
    }

    /// Finds the documents of a `scarce` row, in the write's own `put` or on the servers. An error is that write's alone.
    pub async fn renewal(
        &self,
        members: &Members,
        plan: &SeatingPlan<'_>,
        scarce: &[Digest],
        put: Option<&Put>,
    ) -> Result<Renewal, Refusal> {
        let is_scarce = |row: &WideRow| row.roots.iter().any(|root| scarce.contains(root));
        let row = self.row.clone().filter(|(id, row)| is_scarce(row) && !plan.wide.has_lost(*id));
        let documents = match (&row, put.and_then(Put::long)) {
            (None, _) => Some(Vec::new()),
            (Some((_, row)), Some(Long { lodger, supply: Supply::Enclosed(stored), .. }))
                if row.lodgers == [*lodger] =>
            {
                Some(vec![(*lodger, stored.clone())])
            }
            (Some(row), _) if row.1.roots.len() <= MOST_STRIPES_READ => {
                wide::read(members, vec![row.clone()]).await.ok()
            }
            _ => None,
        };
        let stripes =
            self.stripes.iter().filter(|(_, root)| scarce.contains(root)).map(|&(number, _)| number).collect();
        Ok(Renewal { stripes, row, documents: documents.ok_or_else(|| Refusal::Invalid(UNHELD.into()))? })
    }
}

impl Renewal {
    pub fn add_to(self, plan: &mut SeatingPlan) {
        self.stripes.into_iter().for_each(|stripe| plan.rewrite(stripe));
        if let Some((id, row)) = self.row {
            plan.wide.lose(id, &row, self.documents);
        }
    }
}
