//! Seating against a plain map of names, and a model of the servers that keeps whatever the plans say to write.

use bytes::Bytes;
use lanternfold_protocol::catalog::{Fields, Opened, Seats};
use lanternfold_protocol::trust::Digest;
use lanternfold_scheme::Settings;
use proptest::collection::vec;
use proptest::prelude::*;

use super::density::manifest_of;
use super::*;

const LIMITS: Limits = Limits { slot_bytes: 2304 };

struct Model {
    seating: Seating,
    /// What is seated of each document.
    documents: BTreeMap<Name, Bytes>,
    details: BTreeMap<Name, Details>,
    /// By stripe.
    stored: BTreeMap<usize, Seats>,
    versions: u32,
}

impl Model {
    fn new() -> Self {
        let scheme = Settings { seats: 6, lanes: 3, slot_bytes: 2304, ..Settings::default() }.try_into().unwrap();
        let seating = Seating::new(scheme, Catalog::empty(keyring().into()));
        Self { seating, documents: BTreeMap::new(), details: BTreeMap::new(), stored: BTreeMap::new(), versions: 0 }
    }

    /// Each write is a name's number, and a length or a delete. Returns whether it tidied.
    fn commit(&mut self, writes: &[(usize, Option<usize>)], tidy: bool) -> bool {
        let (scheme, mut plan) = (self.seating.scheme, self.seating.plan());
        for &(number, length) in writes {
            self.versions += 1;
            let name = Name::new(&number.to_string()).unwrap();
            let upload = length.map(|length| upload(self.versions, length));
            let new = upload.as_ref().map(|upload| put(&name, upload));
            assert_eq!(plan.write(&name, new.clone(), 1), self.documents.remove(&name).is_some());
            self.documents.remove(&name.of_text().unwrap());
            let earlier = self.details.remove(&name).unwrap_or_default();
            if let Some((Upload { details, earlier: fate, .. }, new)) = upload.zip(new) {
                let keeps = details == Details::default() && fate == EarlierDetails::Keep;
                self.details.insert(name.clone(), if keeps { earlier } else { details });
                self.documents.extend(new.occupants().cloned().map(|it| (it.name, it.document.unwrap().bytes)));
            }
        }
        let tidied = tidy && plan.tidy();

        let before = self.stored.clone();
        for (&number, row) in &plan.rows {
            let mut documents = vec![Vec::new(); scheme.seats];
            for (seat, occupant) in row.values() {
                let (stripe, old_seat) = scheme.stripe_and_seat(occupant.entry.slot);
                let old = || before[&stripe].get(old_seat, occupant.key()).unwrap();
                documents[*seat].push(occupant.document.clone().unwrap_or_else(old));
            }
            let earlier = self.stored.remove(&number).unwrap_or_default();
            if !row.is_empty() {
                self.stored.insert(number, Seats::lay_out(&scheme, plan.width(number) as u32, &documents, &earlier));
            }
        }
        let manifest = manifest_of(plan);
        let earlier = self.seating.catalog.listing().clone();
        self.seating.apply(&manifest).unwrap();
        for listed in self.seating.catalog.listing().iter().filter(|listed| !listed.is_text) {
            let is_written = writes.iter().any(|(number, _)| number.to_string() == listed.name);
            let keeps_serial = earlier.get(listed.name).is_some_and(|old| old.serial == listed.serial);
            assert_eq!(keeps_serial, !is_written, "the index of the text knows a document's words by its serial");
        }
        self.check();
        tidied
    }

    fn check(&self) {
        let Seating { scheme, catalog, names, space } = &self.seating;
        let keyring = keyring();
        let lodger = |name, seat| Opened::new(&keyring, LIMITS, name, seat).unwrap().lodger();
        let expected = self
            .documents
            .iter()
            .map(|(name, seat)| (name.as_str(), lodger(name, seat).map_or(1, |it| it.stub.slots())));
        assert!(catalog.listing().iter().map(|one| (one.name, one.parts)).eq(expected.clone()));
        assert_eq!(
            self.stored.values().flat_map(Seats::documents).count(),
            expected.count(),
            "a deleted document's bytes are gone"
        );
        let details = |name| self.details.get(&Name::stored(name).unwrap()).map_or(Details::default(), Details::view);
        assert!(catalog.listing().iter().all(|one| one.details == details(one.name)), "even after tidying");
        for (name, bytes) in &self.documents {
            let entry = catalog.get(name).unwrap();
            let (stripe, seat) = scheme.stripe_and_seat(entry.slot);
            assert_eq!(self.stored[&stripe].get(seat, keyring.tag(name)).unwrap().bytes, bytes);
            assert_eq!(entry.stored as usize, bytes.len());
        }
        assert!(
            names.last().is_none_or(|last| last.places().next().is_some()),
            "queries span no stripes beyond the last used"
        );
        let successor = Seating::new(*scheme, catalog.clone());
        assert_eq!(names, &successor.names, "a librarian that takes over sees the same");
        assert_eq!(space, &successor.space, "and so would plan the same");
    }

    /// The stripes in use, and all of their columns.
    fn size(&self) -> (usize, u32) {
        let stripes = || self.seating.catalog.stripes().iter().flatten();
        (stripes().count(), stripes().map(|stripe| stripe.width).sum())
    }
}

pub(super) fn keyring() -> Keyring {
    Keyring::from_seed([0; 32], &[])
}

fn put(name: &Name, upload: &Upload) -> Put {
    let scheme = Settings { slot_bytes: LIMITS.slot_bytes, ..Settings::default() }.try_into().unwrap();
    Put::new(&scheme, &keyring(), WriteId([0; 16]), name, upload.clone()).unwrap()
}

/// Bytes that do not compress. Every other long one has a text.
fn upload(version: u32, length: usize) -> Upload {
    let noise = (0u32..).flat_map(|block| Digest::of([version, block].map(u32::to_le_bytes).as_flattened()).0);
    let title = (!version.is_multiple_of(3)).then(|| version.to_string());
    let details = Details::new(&Fields { title, ..Fields::default() }).unwrap();
    let earlier = if version.is_multiple_of(5) { EarlierDetails::Clear } else { EarlierDetails::Keep };
    let upload = Upload { details, earlier, ..Packed::new(LIMITS, noise.take(length).collect()).unwrap().into() };
    if version.is_multiple_of(2) { upload.with_text(LIMITS, version.to_string().into()) } else { upload }
}

fn writes(puts: f64) -> impl Strategy<Value = Vec<(usize, Option<usize>)>> {
    vec(
        (0..150usize, proptest::option::weighted(puts, prop_oneof![9 => 0..=2304usize, 1 => 0..=16 * 2304usize])),
        0..50,
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn every_document_keeps_its_bytes_and_tidying_ends_with_dense_stripes(
        growing in vec((writes(0.9), any::<bool>()), 0..12),
        shrinking in vec((writes(0.2), prop::bool::weighted(0.2)), 0..8),
    ) {
        let mut model = Model::new();
        growing.iter().chain(&shrinking).for_each(|(writes, tidy)| _ = model.commit(writes, *tidy));
        loop {
            let before = model.size();
            if !model.commit(&[], true) {
                break;
            }
            prop_assert!(model.size() < before && model.size().1 <= before.1);
        }
        // The bound of a library that gives each document a seat of its own.
        let (seats, stripes) = (model.seating.scheme.seats, model.size().0);
        let free = (stripes * seats).saturating_sub(model.seating.documents());
        prop_assert!(free < 2 * seats || free * 6 <= stripes * seats, "{} free in {}", free, stripes);
    }

    #[test]
    fn new_documents_leave_less_than_two_stripes_free(commits in vec(vec(0..=2304usize, 1..20), 1..20)) {
        let (mut model, mut numbers) = (Model::new(), 0..);
        for lengths in commits {
            let writes: Vec<_> = lengths.into_iter().map(|length| (numbers.next().unwrap(), Some(length))).collect();
            model.commit(&writes, false);
        }
        prop_assert!(model.size().0 < model.seating.documents().div_ceil(model.seating.scheme.seats) + 2);
    }
}

#[test]
fn replacing_a_document_with_one_of_its_size_rewrites_one_stripe() {
    let mut model = Model::new();
    model.commit(&(0..400).map(|number| (number, Some(100))).collect::<Vec<_>>(), false);
    let mut plan = model.seating.plan();
    let name = Name::new("7").unwrap();
    plan.write(&name, Some(put(&name, &upload(1, 99))), 1);
    assert_eq!(plan.rows.len(), 1);
}

#[test]
fn a_text_neither_replaces_nor_takes_along_a_document_that_somebody_uploaded_under_its_name() {
    let model = Model::new();
    let (pdf, text) = (Name::new("a.pdf").unwrap(), Name::new("a.pdf.txt").unwrap());
    let put = |name, length| Some(put(name, &upload(2, length)));
    for writes in [[(&text, 50), (&pdf, 5000)], [(&pdf, 5000), (&text, 50)]] {
        let mut plan = model.seating.plan();
        writes.into_iter().for_each(|(name, length)| _ = plan.write(name, put(name, length), 1));
        plan.write(&pdf, None, 1);
        let left: Vec<_> = plan.names.iter().filter_map(|(name, entry)| Some((name, entry.as_ref()?.length))).collect();
        assert_eq!(left, [(&text, 50)]);
    }
}

#[test]
fn a_new_name_clashes_if_another_has_its_key_in_the_index() {
    let mut model = Model::new();
    model.commit(&[(1, Some(100))], false);
    let [old, new, other, rival] = ["1", "2", "3", "4"].map(|name| Name::new(name).unwrap());
    let put = |name| put(name, &upload(1, 10));
    // A true collision takes billions of hashes to find.
    let mut plan = model.seating.plan();
    plan.write(&rival, Some(put(&rival)), 1);
    let mut commit = lanternfold_protocol::catalog::Commit::clone(&manifest_of(plan));
    commit.moves[0].key = put(&new).document.key().short();
    model.seating.apply(&Manifest::new(commit)).unwrap();
    let mut plan = model.seating.plan();
    assert_eq!([&old, &new, &other].map(|name| plan.clashes(&put(name))), [false, true, false]);
    plan.keys.insert(keyring().tag(&other).short(), old.clone());
    assert!(plan.clashes(&put(&other)), "with a name in the same commit");
}

#[test]
fn a_replacement_of_the_same_length_takes_a_new_serial() {
    let mut model = Model::new();
    model.commit(&[(0, Some(100)), (1, Some(100))], false);
    model.commit(&[(0, Some(100))], false);
    assert_eq!(Vec::from_iter(model.seating.catalog.listing().iter().map(|listed| listed.serial)), [3, 2]);
}

/// `sync` concludes from serials without a gap that nobody has written over its uploads.
#[test]
fn a_put_that_is_overwritten_within_its_commit_uses_up_a_serial() {
    let mut model = Model::new();
    model.commit(&[(0, Some(10)), (0, Some(10)), (1, Some(10))], false);
    assert_eq!(Vec::from_iter(model.seating.catalog.listing().iter().map(|listed| listed.serial)), [2, 3]);
}

#[test]
fn an_upload_takes_the_place_of_a_pdfs_text_that_has_the_same_bytes() {
    let mut model = Model::new();
    model.commit(&[(0, Some(1)), (1, Some(3 * LIMITS.slot_bytes))], false);
    for (name, is_left) in [("0", true), ("1.txt", false)] {
        let upload = Upload { earlier: EarlierDetails::LeaveIfSame, ..Packed::verbatim("2".into()).into() };
        let put = put(&Name::new(name).unwrap(), &upload);
        assert_eq!(put.leaves(&model.seating.plan().rival_of(&put).unwrap()), is_left, "{name}");
    }
}
