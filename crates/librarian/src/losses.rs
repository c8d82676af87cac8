//! Going on without stripes and volumes that are lost, when an admin asks for it.
//!
//! The admin's word only says where to look. The commit makes the library whole, and so lets the servers remove what
//! they have kept of earlier stripes. Whatever those still hold therefore goes into it.
//!
//! It may take several commits. The log goes first, so that its loss is marked before any document is logged. Then come
//! stripes, and then wide rows, whose stubs must be read. Versions go last, since their list tells what may be brought back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt};
use lanternfold_net::gather::{
    Doubt, Past, Salvaged, Sought, is_lost, is_spoiled, is_volume_spoiled, read_spoiled, read_spoiled_volume,
    read_volume,
};
use lanternfold_protocol::catalog::{
    Catalog, Change, GenerationId, Item, Limits, Lodger, Name, Opened, Person, Seats, Shelf, TextIndex, Volume,
};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Refusal};

use crate::archiving::{Archivist, Deeds, Remains};
use crate::seating::{Put, Seating, SeatingPlan};
use crate::stripes::StripeCache;
use crate::wide::LostRow;

/// A commit takes no further stripe once it has this many documents, or stripes. The admin asks again for the rest.
const NAMES_IN_A_COMMIT: usize = 96;
const STRIPES_IN_A_COMMIT: usize = Change::GIVEN_UP_AT_ONCE - VOLUMES_IN_A_COMMIT;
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
    /// The documents and blocks in `stripes` and `rows`, and deleted ones whose versions were in `volumes`.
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
        let [log, versions] = [Shelf::Log, Shelf::Versions].map(|shelf| {
            let volumes = catalog.archive().shelf(shelf).iter();
            Vec::from_iter(volumes.filter(|volume| claimed.contains(&volume.coded.root)).cloned())
        });
        let ends_the_log = log.len() <= VOLUMES_IN_A_COMMIT;
        let stripes = catalog.stripes().iter().enumerate().filter_map(|(at, one)| Some((at, &one.as_ref()?.root)));
        let stripes: BTreeMap<_, _> = stripes.filter(|(_, root)| ends_the_log && claimed.contains(root)).collect();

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

        let (mut rows, has_more_rows) = LostRow::claimed(catalog, &claimed, ends_the_log && stripes.is_empty());
        let versions = if has_more_rows || !losses.waiting.is_empty() { Vec::new() } else { versions };
        let volumes = Vec::from_iter(log.into_iter().chain(versions).take(VOLUMES_IN_A_COMMIT));

        let sought = Sought {
            names: losses.names.keys().chain(rows.iter().flat_map(|row| &row.names)).cloned().collect(),
            volumes: volumes.iter().map(|volume| volume.coded.root).collect(),
        };
        let past = Past::fetch(members, catalog.keyring().clone(), catalog.id(), sought, Doubt::Fails);

        let check = |number: usize| async move {
            let stripe = catalog.stripes()[number].as_ref().expect("it was claimed by its root");
            match () {
                _ if is_lost(members, stripe.root).await? => Ok(None),
                _ if !is_spoiled(members, stripe).await? => Err(can_be_rebuilt()),

                _ => Ok(read_spoiled(members, stripe).await?.map(|seats| (number, seats))),
            }
        };
        let mended = futures::stream::iter(taken).map(check).buffered(CHECKED_AT_ONCE).try_collect::<Vec<_>>();
        let (mended, past) = futures::try_join!(mended, past.map(Ok))?;
        losses.mended = mended.into_iter().flatten().filter(|(number, seats)| seating.is_in(*number, seats)).collect();
        losses.stripes.retain(|number| !losses.mended.contains_key(number));
        losses
            .mended
            .keys()
            .flat_map(|&number| seating.names_in(number))
            .for_each(|name| _ = losses.names.remove(&name));

        let unknown = |refusal| Refusal::Unavailable(format!("cannot read the library's history: {refusal}"));
        let past = past.map_err(unknown)?;
        for row in &mut rows {
            if !row.establish(members, catalog, &past).await? {
                return Err(can_be_rebuilt());
            }
            losses.names.extend(row.names.iter().map(|name| (name.clone(), None)));
        }
        // A stub is put back even if its row is lost, until that has its turn.
        let vouches = |lodger: Lodger| {
            catalog.wide().holder_of(lodger).is_some_and(|(_, row)| {
                row.kept_by.is_none() && rows.is_empty() || !row.roots.iter().any(|root| claimed.contains(root))
            })
        };
        let salvaged = past.documents(members, losses.names.keys().cloned().collect(), vouches).await?;
        losses.names.extend(salvaged.into_iter().map(|(name, salvaged)| (name, Some(salvaged))));
        for volume in volumes {
            let in_memory = archivist.remembered(&volume).filter(|_| remembered.contains(&volume.coded.root));
            losses.volumes.push(remains(members, &past, volume, in_memory).await?);
        }
        if members.roster.keeping.seconds > 0 {
            losses.save_deleted(members, catalog, &past, vouches).await?;
        }
        for entry in Vec::from_iter(rows.iter().filter_map(LostRow::lost_version)) {
            if let Some(volume) = catalog.archive().holder_of(entry) {
                losses.unlist(members, volume, entry).await;
            }
        }
        Ok(Self { rows, ..losses })
    }

    /// A document that was deleted may still lie where it did. If they are too many, their volumes wait for a later commit.
    async fn save_deleted(
        &mut self,
        members: &Members,
        catalog: &Catalog,
        past: &Past,
        vouches: impl Fn(Lodger) -> bool,
    ) -> Result<(), Refusal> {
        let versions = catalog.archive().shelf(Shelf::Versions);
        let of_versions = |remains: &Remains| versions.iter().any(|volume| volume.coded == remains.volume.coded);
        let mut deleted = past.deleted(self.volumes.iter().filter(|it| of_versions(it)).flat_map(|it| &it.items));
        let before = self.names.len();
        while self.names.len() == before && !deleted.is_empty() {
            let some = deleted.split_off(deleted.len().saturating_sub(NAMES_IN_A_COMMIT));
            for (name, salvaged) in past.documents(members, some, &vouches).await? {
                if Put::of_version(&members.roster.scheme, catalog.keyring(), salvaged.version.clone()).is_some() {
                    self.names.insert(name, Some(salvaged));
                }
            }
        }
        self.volumes.retain(|remains| deleted.is_empty() || !of_versions(remains));
        Ok(())
    }

    /// Takes the stub of a lost long version out of its volume, or the log would go on calling it restorable.
    async fn unlist(&mut self, members: &Members, volume: &Arc<Volume>, entry: u64) {
        let is_of_it = |remains: &Remains| remains.volume.coded == volume.coded;
        if !self.volumes.iter().any(is_of_it)
            && let Ok(items) = read_volume(members, &volume.coded).await
        {
            self.volumes.push(Remains { volume: volume.clone(), items, is_all: true });
        }
        for remains in self.volumes.iter_mut().filter(|remains| is_of_it(remains)) {
            remains.items.retain(|item| item.entry != entry);
            remains.is_all = false;
        }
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
        let rowless = BTreeSet::from_iter(self.rows.iter().flat_map(|row| row.names.clone()));
        self.rows.into_iter().for_each(|row| row.add_to(&mut plan.wide));
        // A PDF comes before its text.
        for (name, salvaged) in self.names {
            let current = salvaged.as_ref().filter(|salvaged| salvaged.is_current && !plan.is_stranded(&name));
            if current.is_some_and(|current| put_back(plan, members, keyring, current, rowless.contains(&name))) {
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
                    let (version, stored) = salvaged.map(|it| (it.version, it.stored)).unzip();
                    let earlier = version.and_then(|it| Put::of_version(&members.roster.scheme, keyring, it));
                    if let Some(long) = earlier.as_ref().and_then(Put::long) {
                        plan.wide.keep(long.lodger, stored.flatten().map(Into::into), deeds.next_entry());
                    }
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
        !(plan.rows.is_empty() && deeds.remains.is_empty() && deeds.entries.is_empty() && plan.wide.is_empty())
    }
}

/// Puts a document back under the newest keys, since a leaver may have those that it was found under. Returns whether it could.
fn put_back(plan: &mut SeatingPlan, members: &Members, keyring: &Keyring, found: &Salvaged, needs_a_row: bool) -> bool {
    let Salvaged { version, stored, .. } = found;
    let row = stored.as_deref().filter(|_| needs_a_row).and_then(|stored| {
        let opened = Opened::new(keyring, Limits::of(&members.roster), &version.name, &version.seat).ok()?;
        Some((opened.lodger()?, Bytes::copy_from_slice(stored)))
    });
    if needs_a_row && row.is_none() || !plan.refill(version) {
        return false;
    }
    match row {
        Some((lodger, stored)) => plan.wide.rehouse(lodger, stored),
        None => plan.reseal(keyring, version.clone()),
    }
    true
}

fn can_be_rebuilt() -> Refusal {
    Refusal::Invalid("nothing was given up, since some of it can still be rebuilt".into())
}

/// What is left of a volume. It fails unless the servers themselves show that to be lost or spoiled.
async fn remains(
    members: &Members,
    past: &Past,
    volume: Arc<Volume>,
    in_memory: Option<Vec<Item>>,
) -> Result<Remains, Refusal> {
    let is_lost = is_lost(members, volume.coded.root).await?;
    if !is_lost && !is_volume_spoiled(members, &volume.coded).await? {
        return Err(can_be_rebuilt());
    }
    let all = match in_memory {
        None if !is_lost => read_spoiled_volume(members, &volume.coded).await?,
        in_memory => in_memory,
    };
    let (is_all, items) = match all {
        Some(items) => (true, items),
        None => (false, past.items(members, volume.coded.root).await?),
    };
    Ok(Remains { volume, items, is_all })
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
