//! Going on without stripes and volumes that are lost, when an admin asks for it.
//!
//! The admin's word only says where to look. The commit makes the library whole, and so lets the servers remove what
//! they have kept of earlier stripes. Whatever those still hold therefore goes into it.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt};
use lanternfold_net::gather::{
    Doubt, Past, Salvaged, is_lost, is_spoiled, is_volume_spoiled, read_spoiled, read_spoiled_volume,
};
use lanternfold_protocol::catalog::{Catalog, GenerationId, Name, Person, Seats, TextIndex};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Refusal};

use crate::archiving::{Archivist, Deeds, Remains};
use crate::seating::{Put, Seating, SeatingPlan};
use crate::stripes::StripeCache;
use crate::wide::LostRow;

/// A commit takes no further stripe once it has this many documents, or stripes. The admin asks again for the rest.
const NAMES_IN_A_COMMIT: usize = 96;
const STRIPES_IN_A_COMMIT: usize = 24;
const VOLUMES_IN_A_COMMIT: usize = 4;
const CHECKED_AT_ONCE: usize = 8;

/// What one commit gives up, and what it saves.
#[derive(Default)]
pub struct Losses {
    stripes: BTreeSet<usize>,
    /// Stripes that the servers have lost and we have not, since we wrote them.
    remembered: BTreeSet<usize>,
    /// Stripes that were coded wrongly, and whose documents could be read all the same.
    mended: BTreeMap<usize, Seats>,
    /// Stripes that are left for a later commit.
    waiting: BTreeSet<usize>,
    /// The documents and blocks in `stripes`.
    names: BTreeMap<Name, Option<Salvaged>>,
    volumes: Vec<Remains>,
    rows: Vec<LostRow>,
}

impl Losses {
    /// Of those with these `roots`. It fails unless the servers themselves show each to be lost or spoiled.
    pub async fn establish(
        members: &Members,
        seating: &Seating,
        remembered: &[Digest],
        archivist: &Archivist,
        roots: &[Digest],
    ) -> Result<Self, Refusal> {
        let (catalog, claimed) = (&seating.catalog, BTreeSet::from_iter(roots));
        let stripes = catalog.stripes().iter().enumerate().filter_map(|(at, one)| Some((at, &one.as_ref()?.root)));
        let stripes: BTreeMap<_, _> = stripes.filter(|(_, root)| claimed.contains(root)).collect();
        let volumes = catalog.archive().volumes().filter(|volume| claimed.contains(&volume.coded.root));
        let volumes: Vec<_> = volumes.take(VOLUMES_IN_A_COMMIT).cloned().collect();

        let mut losses = Self::default();
        for (&number, &&root) in &stripes {
            let taken = losses.stripes.len() + losses.remembered.len();
            if losses.names.len() >= NAMES_IN_A_COMMIT || taken >= STRIPES_IN_A_COMMIT {
                break;
            } else if remembered.contains(&root) {
                losses.remembered.insert(number);
            } else {
                losses.stripes.insert(number);
                losses.names.extend(seating.names_in(number).map(|name| (name, None)));
            }
        }

        let taken = &losses.stripes | &losses.remembered;
        losses.waiting = stripes.keys().filter(|number| !taken.contains(number)).copied().collect();

        let can_be_rebuilt = || Refusal::Invalid("nothing was given up, since some of it can still be rebuilt".into());

        let check = |number: usize| async move {
            let stripe = catalog.stripes()[number].as_ref().expect("it was claimed by its root");
            match () {
                _ if is_lost(members, stripe.root).await? => Ok(None),
                _ if !is_spoiled(members, stripe).await? => Err(can_be_rebuilt()),

                _ => Ok(read_spoiled(members, stripe).await?.map(|seats| (number, seats))),
            }
        };
        let mended: Vec<_> = futures::stream::iter(taken).map(check).buffered(CHECKED_AT_ONCE).try_collect().await?;
        losses.mended = mended.into_iter().flatten().filter(|(number, seats)| seating.is_in(*number, seats)).collect();
        losses.stripes.retain(|number| !losses.mended.contains_key(number));
        losses
            .mended
            .keys()
            .flat_map(|&number| seating.names_in(number))
            .for_each(|name| _ = losses.names.remove(&name));

        let unknown = |refusal| Refusal::Unavailable(format!("cannot read the library's history: {refusal}"));
        let past =
            Past::fetch(members, catalog.keyring().clone(), catalog.id(), Doubt::Fails).await.map_err(unknown)?;
        for (name, salvaged) in past.documents(members, &losses.names.keys().cloned().collect()).await {
            losses.names.insert(name, Some(salvaged?));
        }
        for volume in volumes {
            let is_lost = is_lost(members, volume.coded.root).await?;
            if !is_lost && !is_volume_spoiled(members, &volume.coded).await? {
                return Err(can_be_rebuilt());
            }
            let all = match archivist.remembered(&volume).filter(|_| remembered.contains(&volume.coded.root)) {
                None if !is_lost => read_spoiled_volume(members, &volume.coded).await?,
                remembered => remembered,
            };
            let (is_all, items) = match all {
                Some(items) => (true, items),
                None => (false, past.items(members, &volume.coded).await?),
            };
            losses.volumes.push(Remains { volume, items, is_all });
        }
        // Their documents' stubs must go too, which takes stripes that can be read.
        if stripes.is_empty() {
            losses.rows = LostRow::establish(members, catalog, &past, &claimed).await?.ok_or_else(can_be_rebuilt)?;
        }
        Ok(losses)
    }

    /// Adds it to a commit that has nothing else. Returns whether that changes anything.
    pub fn add_to(
        self,
        plan: &mut SeatingPlan,
        deeds: &mut Deeds,
        members: &Members,
        keyring: &Keyring,
        by: &Person,
    ) -> bool {
        self.stripes.iter().chain(&self.remembered).for_each(|&number| plan.rewrite(number));
        self.mended.into_iter().for_each(|(number, seats)| plan.rewrite_with(number, &seats));
        // A text whose stripe had to wait meets its fate here, in a later commit than its PDF.
        let mut texts = plan.planned_names();
        let long = Vec::from_iter(self.rows.into_iter().flat_map(|row| row.add_to(&mut plan.wide)));
        // A PDF comes before its text.
        for (name, salvaged) in self.names.into_iter().chain(long.into_iter().map(|name| (name, None))) {
            let is_stranded = plan.is_stranded(&name);
            let current = salvaged.as_ref().filter(|salvaged| salvaged.is_current && !is_stranded);
            if current.is_some_and(|current| plan.refill(&current.version)) {
                continue;
            }
            plan.displace(&name, deeds.next_entry());
            match GenerationId::of_block(name.as_str()) {
                // An indexer makes it anew.
                Some((generation, _)) if plan.text_index().uses(generation) => {
                    plan.switched_to = Some(TextIndex::default())
                }
                Some(_) => {}
                None => {
                    texts.extend(name.of_text());
                    let earlier = salvaged.and_then(|it| Put::of_version(&members.roster.scheme, keyring, it.version));
                    // If it is a text, the PDF that it was made from is not the one that stands.
                    deeds.note_lost(by, name, earlier.map(Put::alone));
                }
            }
        }
        for text in texts {
            if plan.is_stranded(&text) && !plan.lies_in(&text, &self.waiting) {
                let kept = plan.standing(&text).map(Put::alone);
                plan.remove(&text);
                deeds.note_lost(by, text, kept);
            }
        }
        deeds.remains = self.volumes;
        !(plan.rows.is_empty() && deeds.remains.is_empty() && plan.wide.is_empty())
    }
}

/// Those of these first roots whose stripes or volumes we have in memory.
pub fn remembered(
    catalog: &Catalog,
    stripe_cache: &StripeCache,
    archivist: &Archivist,
    lost: &[Digest],
) -> Vec<Digest> {
    if lost.is_empty() {
        return Vec::new();
    }
    let stripes = catalog.stripes().iter().enumerate().filter_map(|(at, one)| Some((at, one.as_ref()?.root)));
    let stripes = stripes.filter(|key| stripe_cache.get(key).is_some()).map(|(_, root)| root);
    let volumes = catalog.archive().volumes().filter(|volume| archivist.remembered(volume).is_some());
    stripes.chain(volumes.map(|volume| volume.coded.root)).filter(|root| lost.contains(root)).collect()
}
