//! Going on without stripes and volumes that are lost, when an admin asks for it.
//!
//! The admin's word only says where to look. The commit makes the library whole, and so lets the servers remove what
//! they have kept of earlier stripes. Whatever those still hold therefore goes into it.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt};
use lanternfold_net::gather::{
    Doubt, Past, Salvaged, is_lost, is_spoiled, is_volume_spoiled, read_spoiled, read_spoiled_volume, read_stripe,
};
use lanternfold_protocol::catalog::{Catalog, GenerationId, Name, Person, Seats, TextIndex};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Refusal};

use crate::archiving::{Archivist, Deeds, Remains};
use crate::seating::{Put, Seating, SeatingPlan};
use crate::stripes::StripeCache;

/// A commit takes no further stripe once it has this many documents, or stripes. The admin asks again for the rest.
const NAMES_IN_A_COMMIT: usize = 96;
const STRIPES_IN_A_COMMIT: usize = 24;
/// Long documents can chain any number of stripes together, and a manifest lists only so many names.
const SLOTS_IN_A_COMMIT: usize = 1024;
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
    /// How many slots those have.
    slots: usize,
    volumes: Vec<Remains>,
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
        for &number in stripes.keys() {
            let taken = losses.stripes.len() + losses.remembered.len();
            if losses.names.len() < NAMES_IN_A_COMMIT && taken < STRIPES_IN_A_COMMIT {
                losses.take(number, seating, remembered, &stripes);
            }
        }

        let taken = &losses.stripes | &losses.remembered;
        losses.waiting = stripes.keys().filter(|number| !taken.contains(number)).copied().collect();
        // A document's bytes may stay behind in these, which must not happen in a sound stripe.
        let beside = losses.names.keys().flat_map(|name| seating.stripes_of(name));
        let checks: BTreeSet<_> = beside.filter(|number| losses.waiting.contains(number)).chain(taken).collect();

        let can_be_rebuilt = || Refusal::Invalid("nothing was given up, since some of it can still be rebuilt".into());
        let waiting = &losses.waiting;
        let check = |number: usize| async move {
            let stripe = catalog.stripes()[number].as_ref().expect("it was claimed by its root");
            match () {
                _ if is_lost(members, stripe.root).await? => Ok(None),
                _ if !is_spoiled(members, stripe).await? => Err(can_be_rebuilt()),
                _ if waiting.contains(&number) => Ok(None),
                _ => Ok(read_spoiled(members, stripe).await?.map(|seats| (number, seats))),
            }
        };
        let mended: Vec<_> = futures::stream::iter(checks).map(check).buffered(CHECKED_AT_ONCE).try_collect().await?;
        losses.mended = mended.into_iter().flatten().filter(|(number, seats)| seating.is_in(*number, seats)).collect();
        losses.stripes.retain(|number| !losses.mended.contains_key(number));
        losses.names.retain(|name, _| seating.stripes_of(name).any(|number| losses.stripes.contains(&number)));

        let unknown = |refusal| Refusal::Unavailable(format!("cannot read the library's history: {refusal}"));
        let past = Past::fetch(members, catalog.id(), Doubt::Fails).await.map_err(unknown)?;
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
        Ok(losses)
    }

    /// Takes in a stripe. Removing a long document rewrites every stripe that it lies in, so those that are lost come too,
    /// as far as there is room.
    fn take(&mut self, first: usize, seating: &Seating, remembered: &[Digest], lost: &BTreeMap<usize, &Digest>) {
        let mut numbers = vec![first];
        while let Some(number) = numbers.pop().filter(|_| self.slots < SLOTS_IN_A_COMMIT) {
            let Some(&&root) = lost.get(&number) else { continue };
            if remembered.contains(&root) {
                self.remembered.insert(number);
            } else if self.stripes.insert(number) {
                for name in seating.names_in(number).map(Name::whole) {
                    if !self.names.contains_key(&name) {
                        numbers.extend(seating.stripes_of(&name));
                        self.slots += seating.stripes_of(&name).count();
                        self.names.insert(name, None);
                    }
                }
            }
        }
    }

    /// Adds it to a commit that has nothing else. Returns whether that changes anything.
    pub fn add_to(self, plan: &mut SeatingPlan, deeds: &mut Deeds, members: &Members, by: &Person) -> bool {
        self.stripes.iter().chain(&self.remembered).for_each(|&number| plan.rewrite(number));
        self.mended.into_iter().for_each(|(number, seats)| plan.rewrite_with(number, &seats));
        // A text whose stripe had to wait meets its fate here, in a later commit than its PDF.
        let mut texts = plan.planned_names();
        // A PDF comes before its text.
        for (name, salvaged) in self.names {
            let is_stranded = plan.is_stranded(&name);
            let current = salvaged.as_ref().filter(|salvaged| salvaged.is_current && !is_stranded);
            if current.is_some_and(|current| plan.refill(&current.version, &self.stripes)) {
                continue;
            }
            plan.remove_parts(&name);
            match GenerationId::of_block(name.as_str()) {
                // An indexer makes it anew.
                Some((generation, _)) if plan.text_index().uses(generation) => {
                    plan.switched_to = Some(TextIndex::default())
                }
                Some(_) => {}
                None => {
                    texts.extend(name.of_text());
                    let earlier = salvaged.and_then(|it| Put::of_version(&members.roster.scheme, it.version));
                    // If it is a text, the PDF that it was made from is not the one that stands.
                    deeds.note_lost(by, name, earlier.map(Put::alone));
                }
            }
        }
        for text in texts {
            if plan.is_stranded(&text) && !plan.lies_in(&text, &self.waiting) {
                let kept = plan.standing(&text).map(Put::alone);
                plan.remove_parts(&text);
                deeds.note_lost(by, text, kept);
            }
        }
        // These lose the parts of documents that went, but cannot be coded anew before their own turn. See `sweep`.
        plan.leave_alone(&self.waiting);
        deeds.remains = self.volumes;
        !(plan.rows.is_empty() && deeds.remains.is_empty())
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

/// Codes anew one stripe that was waiting to be given up and has come back, without the parts of documents that went
/// meanwhile. Returns whether there was one.
pub async fn sweep(members: &Members, seating: &Seating, plan: &mut SeatingPlan<'_>) -> bool {
    let Some(number) = seating.with_abandoned_parts() else { return false };
    let stripe = seating.catalog.stripes()[number].as_ref().expect("only a stripe that exists holds bytes");
    read_stripe(members, stripe).await.map(|seats| plan.rewrite_with(number, &seats)).is_ok()
}
