use lanternfold_field::mul;
use lanternfold_scheme::{OfWidth, Settings};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::catalog::{Location, Move, NameKey};
use crate::fresh;

fn scheme() -> Scheme {
    Settings { slot_bytes: 4096, ..Settings::default() }.try_into().unwrap()
}

fn key(number: u32) -> NameKey {
    NameKey(Digest::of(&number.to_le_bytes()))
}

fn founded(names: u32, large_from: u64) -> Directory {
    let slots = (0..names).map(|number| (key(number).short(), Slot(number)));
    Directory::founding(Sizing { scheme: scheme(), large_from }, slots, std::iter::empty())
}

fn commit(directory: &mut Directory, moves: impl Iterator<Item = (u64, Option<u32>)>) -> Commit {
    let moves = moves
        .map(|(key, to)| Move { key, from: directory.get(key), to: to.map(Slot), is_redescribed: false })
        .collect();
    let commit = Commit { number: directory.id.number + 1, parent: directory.id.manifest, moves, ..Commit::default() };
    let commit = directory.complete(commit, &[], CheckpointId::default());
    directory.apply(&Manifest::new(commit.clone())).unwrap();
    commit
}

fn coded(directory: &Directory) -> Vec<Arc<CodedDirectory>> {
    (0..scheme().servers).map(|share| CodedDirectory::new(directory, share, None).into()).collect()
}

/// By a private retrieval from all the shares.
fn fetch(shares: &[Arc<CodedDirectory>], bucket: Slot) -> Vec<u8> {
    let (scheme, narrow, stripes) = (scheme(), scheme().for_buckets(1), shares[0].stripes());
    let (queries, pads) = scheme.prepare(stripes, &mut fresh::generator());
    let aim = scheme.aim(pads, bucket);
    let sum = |(share, coded): (usize, &Arc<CodedDirectory>)| {
        let query = scheme.finish(share, &queries[share], &aim, stripes).unwrap();
        let alone = [BucketQueries::new(&scheme, coded.clone(), vec![scheme.expand(&query, stripes).unwrap()]).into()];
        (0..scheme.lanes).for_each(|lane| _ = BucketQueries::scan(&scheme, lane, &alone));
        let [totals] = alone.map(|queries| Arc::into_inner(queries).unwrap().into_totals());
        let lanes = totals.chunks(narrow.answer_bytes()).map(<[u8]>::to_vec);
        lanes.reduce(|sum, lane| sum.iter().zip(lane).map(|(a, b)| a ^ b).collect()).unwrap()
    };
    let sums = Vec::from_iter(shares.iter().enumerate().map(sum));
    let answers = OfWidth { width: scheme.lanes, answers: sums.iter().map(Vec::as_slice).enumerate().collect() };
    let corrected = narrow.correct(&[answers], bucket, &mut fresh::generator()).unwrap();
    assert!(!corrected.wrong.contains(&true));
    corrected.lanes
}

#[test]
fn look_ups_follow_a_model_through_splits_moves_and_deletions() {
    let (scheme, mut rng, mut directory) = (scheme(), StdRng::seed_from_u64(1), founded(500, 1000));
    let mut model = BTreeMap::from_iter((0..500).map(|number| (number, Some(number))));
    let (mut guide, mut shares) = (directory.guide(), coded(&directory));
    assert!(!guide.is_large());
    for _ in 0..12 {
        let mut draw = || (rng.random_range(0..4000), rng.random_bool(0.8).then(|| rng.random_range(0..1 << 24)));
        let (changes, before) = (Vec::from_iter((0..300).map(|_| draw())), directory.clone());
        guide.apply(&commit(&mut directory, changes.iter().map(|&(name, to)| (key(name).short(), to))));
        model.extend(changes);
        for (share, coded) in shares.iter_mut().enumerate() {
            *coded = CodedDirectory::new(&directory, share, Some((&before, coded))).into();
        }
        for name in (0..20).map(|_| rng.random_range(0..4000)) {
            let (bucket, expected) = (guide.bucket_of(&key(name)), model.get(&name).copied().flatten());
            let found = Guide::open(&scheme, &bucket, &fetch(&shares, bucket.slot));
            assert!(!found.is_forged);
            assert_eq!(found.exists().then_some(found.slot), expected);
            assert_eq!(directory.get(key(name).short()), expected.map(Slot));
        }
    }
    assert_eq!(directory.names as usize, model.values().flatten().count());
    assert!(guide.is_large() && guide.stripes(&scheme) > 2);
    assert_eq!(encode(&Directory::parse(&[directory.to_bytes().into()]).unwrap().guide()), encode(&guide));
}

/// The lanes of each stripe's piece with its proof laid out in full, coded from the plain directory.
fn laid_out(directory: &Directory, share: usize) -> Vec<Vec<Vec<u8>>> {
    let (scheme, tree) = (&directory.sizing.scheme, directory.tree());
    let piece = |(number, stripe): (usize, &Arc<Buckets>)| {
        let mut coded = vec![0; scheme.bucket_bytes()];
        (0..).zip(&stripe.seats).for_each(|(seat, bucket)| scheme.add_seat(share, seat, bucket.bytes(), &mut coded));
        let sibling = |height: usize| tree[height].get((number >> height) ^ 1).copied().unwrap_or_default();
        let hashes = stripe.leaves(scheme).into_iter().chain((0..Scheme::DIRECTORY_HEIGHT).map(sibling));
        let mut proof = Vec::from_iter(hashes.flat_map(|hash| hash.0));
        proof.resize(scheme.bucket_proof_bytes(), 0);
        let lanes = coded.chunks(coded.len() / scheme.lanes).zip(proof.chunks(proof.len() / scheme.lanes));
        lanes.map(|(bucket, proof)| [bucket, proof].concat()).collect()
    };
    directory.stripes.iter().enumerate().map(piece).collect()
}

/// What [`BucketQueries::into_totals`] should give, one byte at a time.
fn plain_product(pieces: &[Vec<Vec<u8>>], queries: &[Vec<Vec<u8>>]) -> Vec<u8> {
    let total = |lane: usize, coefficients: &[u8], column: usize| {
        pieces
            .iter()
            .zip(coefficients)
            .fold(0, |sum, (piece, &coefficient)| sum ^ mul(coefficient, piece[lane][column]))
    };
    let mut totals = Vec::new();
    for (lane, columns) in pieces[0].iter().map(Vec::len).enumerate() {
        queries.iter().for_each(|query| totals.extend((0..columns).map(|column| total(lane, &query[lane], column))));
    }
    totals
}

#[test]
fn batches_give_the_plain_product_whatever_their_snapshots_and_whoever_joins_or_leaves() {
    let few = Settings { servers: 12, seats: 5, colluders: 1, silent: 2, lanes: 3, ..*scheme() };
    for (seed, scheme) in [(1, scheme()), (2, few.try_into().unwrap())] {
        let (mut rng, slots) = (StdRng::seed_from_u64(seed), (0..4000).map(|name| (key(name).short(), Slot(name))));
        let mut directory = Directory::founding(Sizing { scheme, large_from: 0 }, slots, std::iter::empty());
        let mut snapshots = vec![(Arc::new(CodedDirectory::new(&directory, 3, None)), laid_out(&directory, 3))];
        let (mut under_way, mut checked, mut left) = (Vec::<(Arc<BucketQueries>, Vec<u8>, usize)>::new(), 0, 0);
        for step in 0..240 {
            if step % 8 == 0 {
                let (before, names) = (directory.clone(), if step % 48 == 0 { 2500 } else { 2 });
                commit(&mut directory, (0..names).map(|_| (key(rng.random()).short(), Some(7))));
                let coded = CodedDirectory::new(&directory, 3, Some((&before, &snapshots.last().unwrap().0)));
                snapshots.push((coded.into(), laid_out(&directory, 3)));
            }
            for _ in 0..rng.random_range(0..3) {
                let (coded, pieces) = &snapshots[rng.random_range(snapshots.len().saturating_sub(3)..snapshots.len())];
                let (count, stripes) =
                    (if rng.random_bool(0.1) { 24 } else { 2 }, pieces.len() + rng.random_range(0..3));
                let mut lane = |_| Vec::from_iter((0..stripes).map(|_| rng.random::<u8>()));
                let queries = Vec::from_iter((0..count).map(|_| Vec::from_iter((0..scheme.lanes).map(&mut lane))));
                let expected = plain_product(pieces, &queries);
                under_way.push((BucketQueries::new(&scheme, coded.clone(), queries).into(), expected, step));
            }
            left += under_way.extract_if(.., |_| rng.random_bool(0.04)).count();
            let batch = Vec::from_iter(under_way.iter().map(|(queries, ..)| queries.clone()));
            BucketQueries::scan(&scheme, step % scheme.lanes, &batch);
            drop(batch);
            for (queries, expected, _) in under_way.extract_if(.., |(.., joined)| step + 1 == *joined + scheme.lanes) {
                assert!(Arc::into_inner(queries).unwrap().into_totals() == expected, "seed {seed}, step {step}");
                checked += 1;
            }
        }
        assert!(checked > 100 && left > 10 && directory.stripes.len() > 2 * snapshots[0].1.len());
    }
}

#[test]
fn a_batch_reads_once_what_its_snapshots_have_in_common() {
    let (scheme, mut directory) = (scheme(), founded(40_000, 0));
    let (before, old) = (directory.clone(), Arc::new(CodedDirectory::new(&directory, 0, None)));
    commit(&mut directory, [(key(1).short(), Some(9))].into_iter());
    let new = Arc::new(CodedDirectory::new(&directory, 0, Some((&before, &old))));
    let read = |directories: &[&Arc<CodedDirectory>]| {
        let query = || vec![vec![vec![1; old.stripes()]; scheme.lanes]];
        let batch = directories.iter().map(|&directory| BucketQueries::new(&scheme, directory.clone(), query()).into());
        BucketQueries::scan(&scheme, 0, &Vec::from_iter(batch))
    };
    // The piece that changed, and the one that was coded anew in its turn.
    assert_eq!(read(&[&old, &new, &old, &new]), read(&[&old]) / old.stripes() * (old.stripes() + 2));
}

#[test]
fn no_damaged_byte_passes_and_neither_does_another_bucket() {
    let (scheme, directory, name) = (scheme(), founded(2000, 0), key(7));
    let (guide, shares) = (directory.guide(), coded(&directory));
    let bucket = guide.bucket_of(&name);
    let lanes = fetch(&shares, bucket.slot);
    for at in 0..lanes.len() {
        let mut damaged = lanes.clone();
        damaged[at] ^= 1;
        let found = Guide::open(&scheme, &bucket, &damaged);
        assert!(found == Whereabouts { is_forged: true, ..Whereabouts::NOWHERE }, "byte {at}");
    }
    let other = Location { slot: Slot(bucket.slot.0 ^ 1), ..bucket };
    assert!(Guide::open(&scheme, &other, &fetch(&shares, other.slot)).is_forged);
}

#[test]
fn keys_that_were_chosen_to_lie_together_only_split_their_bucket() {
    let (mut directory, keys) = (founded(100, 3000), (0..3000).map(|nth| (1 << 40) + 2 * nth + 1));
    assert!(commit(&mut directory, keys.clone().map(|key| (key, Some(5)))).is_large());
    assert!(keys.clone().all(|key| directory.get(key) == Some(Slot(5))));
    assert!(Directory::parse(&[directory.to_bytes().into()]).is_ok());
    assert!(commit(&mut directory, keys.map(|key| (key, None))).is_large(), "a library never becomes small again");
}

#[test]
fn updates_keep_a_finding_true_or_else_void_them_all() {
    let (mut directory, mut commits) = (founded(100, 0), Vec::new());
    let mut after = |names: std::ops::Range<u32>, to| {
        commits.push(commit(&mut directory, names.map(|name| (key(name).short(), to))).brief.unwrap().updates);
        let updates = Updates::joined(commits.iter());
        let slot =
            |name| Some(updates.as_ref()?.apply(&key(name), Whereabouts { slot: name, ..Whereabouts::NOWHERE }).slot);
        let slots = [1, 2].map(slot);
        commits.truncate(if updates.is_some() { usize::MAX } else { 0 });
        slots
    };
    assert_eq!(after(1..2, Some(50)), [Some(50), Some(2)]);
    assert_eq!(after(1000..1024, Some(60)), [Some(50), Some(2)], "new names move nothing");
    assert_eq!(after(2..3, None), [Some(50), Some(u32::MAX)]);
    assert_eq!(after(2..3, Some(70)), [Some(50), Some(70)]);
    assert_eq!(after(2000..3000, Some(60)), [None, None], "it may have brought a name that was found absent");
    assert_eq!(after(10..90, Some(80)), [None, None]);
}

#[test]
fn a_split_overfills_no_small_bucket_although_each_name_has_four_entries() {
    let scheme = Scheme::try_from(lanternfold_scheme::Settings { slot_bytes: 1280, ..*Scheme::default() }).unwrap();
    let [upper, lower] = Fact::berth(1, 0);
    for names in 1..3000u64 {
        let facts = |key| [Fact::redescribed(1), Fact::slot(Slot(0)), upper, lower].map(|fact| (key, fact));
        let entries = Vec::from_iter((1..=names).flat_map(facts));
        let buckets = Bucket::holding(&scheme, 0..=u64::MAX, &entries);
        assert!(buckets.iter().all(|bucket| bucket.bytes().len() <= scheme.bucket_bytes()), "{names} names");
        assert!(buckets.iter().flat_map(Bucket::entries).eq(entries));
    }
}
