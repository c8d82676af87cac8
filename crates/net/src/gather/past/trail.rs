//! Following documents and volumes back through the catalogs. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{
    Archive, Catalog, Coded, History, Limits, Lodger, Manifest, Name, NameKey, NameTag, Opened, RowId, Shelf, Stripe,
    Version, WideRow,
};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::Digest;
use lanternfold_scheme::Scheme;

use super::Sought;
use super::stretches::Stretch;

pub struct Trail {
    scheme: Scheme,
    pub keyring: Arc<Keyring>,
    /// The names that are sought, with their [serials](serial) in the newest snapshot.
    serials: BTreeMap<Name, Option<u64>>,
    /// What that snapshot has for those that are long.
    lodgers: BTreeMap<Name, Lodger>,
    /// The newest entry of the log under which that snapshot keeps a version of each name.
    last_kept: BTreeMap<NameTag, u64>,
    /// And the oldest.
    first_kept: BTreeMap<NameTag, u64>,
    /// Every one of those entries.
    kept: BTreeSet<(NameTag, u64)>,
    /// The names and serials of the places whose bytes were seen to become one of those versions.
    restorable: BTreeSet<(NameTag, u64)>,
    /// The names that have versions but no document, and whose last version cannot be read. Their names are yet to be found.
    unnamed: BTreeSet<NameTag>,
    /// The ones that were found, with those entries.
    pub deleted: BTreeMap<Name, u64>,
    /// Where each name has lain, newest first.
    pub places: BTreeMap<Name, Vec<Place>>,
    pub rows: BTreeMap<RowId, Arc<WideRow>>,
    /// The volumes that each took the place of, by its root.
    pub taken_in: BTreeMap<Digest, Vec<Coded>>,
    /// At the oldest snapshot that has been reached.
    archive: Archive,
    /// What is known to have been purged since then.
    purged: BTreeSet<NameTag>,
    /// The newest snapshot's [marks](Archive::purge_marks), which do not say when a name was purged.
    ever_purged: BTreeSet<NameTag>,
    /// Whether some of the commits since then are not known.
    has_a_gap: bool,
}

/// Where a document once lay.
pub struct Place {
    /// Without its bytes.
    pub version: Version,
    pub key: NameKey,
    pub stripe: Stripe,
    pub seat: usize,
    /// If it is long.
    pub lodger: Option<Lodger>,
    /// Where its text lay at that time.
    pub text: Option<Box<Place>>,
    serial: u64,
    /// How many the log had at that time.
    entries: u64,
}

impl Trail {
    /// From the stretch that ends with the newest snapshot. Returns that one's history too.
    pub fn begin(
        scheme: Scheme,
        keyring: Arc<Keyring>,
        sought: Sought,
        Stretch { start, manifests, .. }: Stretch,
    ) -> Result<(Self, History), Refusal> {
        let start = Catalog::open(start, keyring)?;
        let mut newest = start.clone();
        manifests.iter().try_for_each(|manifest| newest.apply(manifest))?;
        let (mut trail, history) = (Self::new(scheme, &newest, sought), newest.history().clone());
        drop(newest);
        trail.follow(start, &manifests, false)?;
        Ok((trail, history))
    }

    fn new(scheme: Scheme, newest: &Catalog, Sought { names, volumes }: Sought) -> Self {
        let (archive, keyring) = (newest.archive().clone(), newest.keyring().clone());
        let last_kept = BTreeMap::from_iter(archive.versions().map(|kept| (kept.tag, kept.entry)));
        let unread = archive.shelf(Shelf::Versions).iter().filter(|volume| volumes.contains(&volume.coded.root));
        let unread =
            unread.flat_map(|volume| &volume.versions).filter(|kept| last_kept.get(&kept.tag) == Some(&kept.entry));
        let mut unnamed = BTreeSet::from_iter(unread.map(|kept| kept.tag));
        if !unnamed.is_empty() {
            newest.iter().for_each(|(name, _)| _ = unnamed.remove(&NameTag::of(&keyring, &name, false)));
        }
        // A long document's row may have outlived the stripe of its stub.
        let long = |name: &Name| Place::of(&scheme, newest, name).filter(|place| place.lodger.is_some());
        Self {
            scheme,
            keyring,
            places: names.iter().map(|name| (name.clone(), Vec::from_iter(long(name)))).collect(),
            serials: names.iter().map(|name| (name.clone(), serial(newest, name))).collect(),
            lodgers: names.iter().filter_map(|name| Some((name.clone(), long(name)?.lodger?))).collect(),
            last_kept,
            first_kept: archive.versions().rev().map(|kept| (kept.tag, kept.entry)).collect(),
            kept: archive.versions().map(|kept| (kept.tag, kept.entry)).collect(),
            restorable: BTreeSet::new(),
            ever_purged: archive.purge_marks().collect(),
            unnamed,
            deleted: BTreeMap::new(),
            rows: BTreeMap::new(),
            taken_in: BTreeMap::new(),
            archive,
            purged: BTreeSet::new(),
            has_a_gap: false,
        }
    }

    /// Whether the name has had those bytes ever since.
    pub fn is_current(&self, place: &Place) -> bool {
        self.serials.get(&place.version.name) == Some(&Some(place.serial))
    }

    /// Its record, if that calls it the name's present long document under another key, as before that was sealed afresh.
    pub fn twin(&self, place: &Place) -> Option<Opened> {
        let (name, limits) = (&place.version.name, Limits { slot_bytes: self.scheme.slot_bytes });
        let (then, now) = place.lodger.zip(self.lodgers.get(name).copied()).filter(|(then, now)| then != now)?;
        let [then, now] = [then, now].map(|lodger| Opened::new(&self.keyring, limits, name, &lodger.seat()).ok());
        then.filter(|then| now.is_some_and(|now| then.is_same_as(&now)))
    }

    /// Takes in the stretch before the last.
    pub fn go_back(&mut self, Stretch { start, manifests, gap }: Stretch) -> Result<(), Refusal> {
        self.note_purges(gap.as_deref().unwrap_or_default());
        let start = Catalog::open(start, self.keyring.clone()).map_err(Refusal::from);
        let outcome = start.and_then(|start| self.follow(start, &manifests, gap.is_some()));
        self.has_a_gap |= outcome.is_err();
        outcome
    }

    /// Notes where each name lay before each commit that touched it or its stripe, and before a gap.
    fn follow(
        &mut self,
        mut catalog: Catalog,
        manifests: &[Arc<Manifest>],
        ends_in_a_gap: bool,
    ) -> Result<(), Refusal> {
        let changed: Vec<_> = manifests.iter().map(|one| one.names(&self.keyring)).collect::<Result<_, _>>()?;
        self.find_deleted(changed.iter().flatten().cloned().chain(catalog.iter().map(|(name, _)| name)));
        self.follow_volumes(catalog.archive(), manifests);
        let rows = catalog.wide().iter().chain(manifests.iter().flat_map(|manifest| manifest.new_rows()));
        self.rows.extend(rows.map(|(id, row)| (id, row.clone())));

        let (scheme, mut places) = (&self.scheme, Vec::new());
        let mut by_stripe = BTreeMap::<usize, BTreeSet<&Name>>::new();
        let mut moved = Vec::from_iter(self.serials.keys());
        for (manifest, changed) in manifests.iter().zip(&changed) {
            for name in moved {
                if let Some(entry) = catalog.get(name) {
                    by_stripe.entry(scheme.stripe_and_seat(entry.slot).0).or_default().insert(name);
                }
            }
            moved = changed.iter().filter(|name| self.serials.contains_key(name)).collect();
            let beside = manifest.stripes.iter().filter_map(|(number, _)| by_stripe.get(&(*number as usize)));
            let touched = BTreeSet::from_iter(beside.flatten().chain(&moved));
            let before = Vec::from_iter(touched.into_iter().filter_map(|name| Place::of(scheme, &catalog, name)));
            catalog.apply(manifest)?;
            for place in before {
                let (tag, end) = (place.tag(), catalog.archive().log.entries);
                let next = self.kept.range((tag, place.entries + 1)..).next();
                self.restorable.extend(next.filter(|&&next| next <= (tag, end)).map(|_| (tag, place.serial)));
                places.push(place);
            }
            if !manifest.archive.purged.is_empty() {
                purge(&mut places, &manifest.archive.purged.iter().copied().collect());
            }
        }
        if ends_in_a_gap {
            places.extend(self.serials.keys().filter_map(|name| Place::of(scheme, &catalog, name)));
        }
        purge(&mut places, &self.purged);
        self.note_purges(manifests);
        self.has_a_gap |= ends_in_a_gap;
        // A purge of single versions does not say of which name they were, and lists its own entry.
        let last_of_parts = self.purged.iter().map_while(|tag| tag.entry()).last().unwrap_or(0);
        places.retain(|place| {
            let is_spared = place.entries >= last_of_parts || self.restorable.contains(&(place.tag(), place.serial));
            self.is_current(place)
                || self.twin(place).is_some()
                || is_spared && (!self.has_a_gap || self.was_only_replaced(place))
        });
        for place in places.into_iter().rev() {
            self.places.entry(place.version.name.clone()).or_default().push(place);
        }
        Ok(())
    }

    /// An unknown commit may have purged what the name no longer has. That leaves a mark, and takes all earlier versions off
    /// the list, where replacing adds one.
    fn was_only_replaced(&self, place: &Place) -> bool {
        let (tag, Version { name, is_text, .. }) = (place.tag(), &place.version);
        let is_marked = |name: &Name| self.ever_purged.contains(&NameTag::of(&self.keyring, name, false));
        let was_ever_purged = is_marked(name) || *is_text && name.of_pdf().as_ref().is_some_and(is_marked);
        let has_an_earlier = self.first_kept.get(&tag).is_some_and(|&entry| entry <= place.entries);
        let has_a_later = self.last_kept.get(&tag).is_some_and(|&entry| entry > place.entries);
        has_a_later && (has_an_earlier || !was_ever_purged)
    }

    fn note_purges(&mut self, manifests: &[Arc<Manifest>]) {
        self.purged.extend(manifests.iter().flat_map(|manifest| &manifest.archive.purged));
    }

    fn find_deleted(&mut self, mut names: impl Iterator<Item = Name>) {
        while !self.unnamed.is_empty()
            && let Some(name) = names.next()
        {
            if let Some(tag) = self.unnamed.take(&NameTag::of(&self.keyring, &name, false)) {
                self.deleted.insert(name.clone(), self.last_kept[&tag]);
                self.serials.insert(name, None);
            }
        }
    }

    fn follow_volumes(&mut self, start: &Archive, manifests: &[Arc<Manifest>]) {
        let (mut archive, later) = (start.clone(), std::mem::replace(&mut self.archive, start.clone()));
        for changes in manifests.iter().map(|manifest| &manifest.archive) {
            archive.age_ms = changes.age_ms;
            for splice in &changes.splices {
                let gone = archive.splice(splice).iter().map(|volume| volume.coded.clone()).collect();
                self.taken_in.extend(splice.with.as_ref().map(|new| (new.root, gone)));
            }
        }
        // Beyond a gap, the volume that took another in has its versions, or is the first new one of the log that is as old.
        let [before, after] = [&archive, &later].map(|it| BTreeSet::from_iter(it.volumes().map(|one| one.coded.root)));
        for shelf in [Shelf::Log, Shelf::Versions] {
            let new = Vec::from_iter(later.shelf(shelf).iter().filter(|volume| !before.contains(&volume.coded.root)));
            for gone in archive.shelf(shelf).iter().filter(|volume| !after.contains(&volume.coded.root)) {
                let heir = new.iter().find(|new| match shelf {
                    Shelf::Log => new.first_ms <= gone.first_ms,
                    Shelf::Versions => gone.versions.iter().any(|kept| new.has_version(kept.entry)),
                });
                heir.iter().for_each(|heir| self.taken_in.entry(heir.coded.root).or_default().push(gone.coded.clone()));
            }
        }
    }
}

fn purge(places: &mut Vec<Place>, tags: &BTreeSet<NameTag>) {
    places.retain(|place| !tags.contains(&place.tag()));
    places.iter_mut().for_each(|place| _ = place.text.take_if(|text| tags.contains(&text.tag())));
}

/// It changes when the name's bytes do. A block has none of its own, and never changes.
fn serial(catalog: &Catalog, name: &Name) -> Option<u64> {
    catalog.get(name).map(|_| catalog.listed(name).map_or(0, |listed| listed.serial))
}

impl Place {
    fn of(scheme: &Scheme, catalog: &Catalog, name: &Name) -> Option<Self> {
        let (entry, serial) = (catalog.get(name)?, serial(catalog, name)?);
        let (stripe, seat) = scheme.stripe_and_seat(entry.slot);
        let stripe = catalog.stripes().get(stripe)?.clone()?;
        let details = catalog.listed(name).map(|listed| listed.details.owned()).unwrap_or_default();
        let text = name.of_text().filter(|text| catalog.get(text).is_some_and(|entry| entry.is_text));
        let text = text.and_then(|text| Self::of(scheme, catalog, &text)).map(Box::new);
        let key = catalog.keyring().tag(name);
        let lodger = entry.is_long().then(|| catalog.wide().standing(key)).flatten();
        let (name, length, is_text) = (name.clone(), entry.length, entry.is_text);
        let version = Version { name, details, length, is_text, seat: Bytes::new(), text: None };
        Some(Self { version, key, stripe, seat, lodger, text, serial, entries: catalog.archive().log.entries })
    }

    /// The tag that it is purged by.
    fn tag(&self) -> NameTag {
        NameTag::of_key(self.key, self.version.is_text)
    }
}

#[cfg(test)]
mod tests {
    use lanternfold_protocol::catalog::{ArchiveChanges, Commit, Details, Entry, KeptVersion, Outcome, Splice};

    use super::*;

    #[test]
    fn a_document_that_was_moved_beside_other_writes_is_as_it_was_and_one_that_was_put_is_not() {
        let (scheme, [moved, put]) = (Scheme::default(), ["moved", "put"].map(|name| Name::new(name).unwrap()));
        let at = |seat| Entry { slot: scheme.slot(0, seat), stored: 1, length: 1, slots: 1, is_text: false };
        let documents = BTreeMap::from([&moved, &put].map(|name| (name.clone(), (at(0), Details::default()))));
        let stripe = Stripe { width: 256, digest: Digest::default(), root: Digest::default() };
        let start = Catalog::founding(Keyring::from_seed([0; 32], &[]).into(), documents, vec![stripe]);
        let outcomes = [
            (moved.clone(), Outcome::Kept(at(1), Details::default())),
            (put.clone(), Outcome::Put(at(0), Details::default())),
        ];
        let archive = ArchiveChanges { page: Some((1, Digest::default())), ..ArchiveChanges::default() };
        let commit = Commit { stripe_count: 1, archive, ..start.commit_of(&outcomes.into()).unwrap() };

        let (manifests, mut newest) = (vec![Arc::new(Manifest::new(commit))], start.clone());
        newest.apply(&manifests[0]).unwrap();
        let mut trail = Trail::new(scheme, &newest, Sought { names: [moved, put].into(), ..Sought::default() });
        trail.follow(start, &manifests, false).unwrap();
        let places = trail.places.values().flatten();
        assert_eq!(Vec::from_iter(places.map(|place| trail.is_current(place))), [true, false]);
    }

    #[test]
    fn a_version_that_was_purged_by_itself_stays_out_and_one_that_is_still_kept_is_found() {
        let (scheme, name) = (Scheme::default(), Name::new("scan").unwrap());
        let entry = Entry { slot: scheme.slot(0, 0), stored: 1, length: 1, slots: 1, is_text: false };
        let documents = BTreeMap::from([(name.clone(), (entry, Details::default()))]);
        let stripe = Stripe { width: 256, digest: Digest::default(), root: Digest::default() };
        let start = Catalog::founding(Keyring::from_seed([0; 32], &[]).into(), documents, vec![stripe]);
        let (mut newest, mut manifests) = (start.clone(), Vec::new());
        // Entries 1 and 2 replace it, and entry 3 purges what the second displaced.
        for number in 1..=3 {
            let mut archive = ArchiveChanges { page: Some((1, Digest::default())), ..Default::default() };
            let mut outcomes = BTreeMap::new();
            if number == 3 {
                archive.purged = [2, 3].map(NameTag::of_entry).into();
            } else {
                let added = vec![KeptVersion { entry: number, tag: NameTag::of(start.keyring(), &name, false) }];
                let with = Some(Coded { bytes: 1, root: Digest([number as u8; 32]) });
                archive.splices =
                    vec![Splice { shelf: Shelf::Versions, at: number as u32 - 1, replaces: 0, with, added }];
                outcomes.insert(name.clone(), Outcome::Overwritten(entry, Details::default()));
            }
            let manifest = Manifest::new(Commit { stripe_count: 1, archive, ..newest.commit_of(&outcomes).unwrap() });
            newest.apply(&manifest).unwrap();
            manifests.push(Arc::new(manifest));
        }
        let mut trail = Trail::new(scheme, &newest, Sought { names: [name.clone()].into(), ..Sought::default() });
        trail.follow(start, &manifests, false).unwrap();
        assert_eq!(Vec::from_iter(trail.places[&name].iter().map(|place| place.entries)), [0]);
    }

    /// Whether a document is taken from copies that were made at entry 2. It has changed since, in unknown commits.
    fn is_found_beyond_a_gap(name: &str, is_text: bool, kept: &[u64], marked: &[&str]) -> bool {
        let (scheme, name) = (Scheme::default(), Name::new(name).unwrap());
        let entry = Entry { slot: scheme.slot(0, 0), stored: 1, length: 1, slots: 1, is_text };
        let documents = BTreeMap::from([(name.clone(), (entry, Details::default()))]);
        let stripe = Stripe { width: 256, digest: Digest::default(), root: Digest::default() };
        let mut copied = Catalog::founding(Keyring::from_seed([0; 32], &[]).into(), documents, vec![stripe]);
        let overwrite = |catalog: &mut Catalog, entries, splices| {
            let archive = ArchiveChanges { page: Some((entries, Digest::default())), splices, ..Default::default() };
            let outcomes = [(name.clone(), Outcome::Overwritten(entry, Details::default()))];
            let commit = Commit { stripe_count: 1, archive, ..catalog.commit_of(&outcomes.into()).unwrap() };
            catalog.apply(&Manifest::new(commit)).unwrap();
        };
        overwrite(&mut copied, 2, Vec::new());

        let listed =
            |entry, name: &Name, is_text| KeptVersion { entry, tag: NameTag::of(copied.keyring(), name, is_text) };
        let kept = kept.iter().map(|&entry| listed(entry, &name, is_text)).collect();
        let marks = marked.iter().map(|name| listed(0, &Name::new(name).unwrap(), false)).collect();
        let with = Some(Coded { bytes: 1, root: Digest::default() });
        let splice = |shelf, added| Splice { shelf, at: 0, replaces: 0, with: with.clone(), added };
        let mut newest = copied.clone();
        overwrite(&mut newest, 3, vec![splice(Shelf::Log, marks), splice(Shelf::Versions, kept)]);

        let mut trail = Trail::new(scheme, &newest, Sought { names: [name.clone()].into(), ..Sought::default() });
        trail.follow(copied, &[], true).unwrap();
        !trail.places[&name].is_empty()
    }

    #[test]
    fn a_version_that_was_purged_in_a_gap_stays_out_though_the_name_has_a_later_one() {
        assert!(!is_found_beyond_a_gap("sealed", false, &[5], &["sealed"]));
        assert!(!is_found_beyond_a_gap("sealed.txt", true, &[5], &["sealed"]));
        assert!(!is_found_beyond_a_gap("sealed.txt", true, &[5], &["sealed.txt"]));
        assert!(!is_found_beyond_a_gap("sealed", false, &[], &[]));
    }

    #[test]
    fn a_version_that_was_replaced_in_a_gap_is_found_if_the_purge_was_anothers_or_came_before() {
        assert!(is_found_beyond_a_gap("ruling", false, &[5], &["sealed"]));
        assert!(is_found_beyond_a_gap("sealed.txt", false, &[5], &["sealed"]));
        assert!(is_found_beyond_a_gap("sealed", false, &[2, 5], &["sealed"]));
    }

    #[test]
    #[should_panic(expected = "the purged version is found")]
    fn known_bug_1310_a_version_that_an_earlier_release_purged_without_a_mark_stays_out() {
        assert!(!is_found_beyond_a_gap("sealed", false, &[5], &[]), "the purged version is found");
    }
}
