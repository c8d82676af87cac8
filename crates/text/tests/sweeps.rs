//! A main part that is swept, against one that is built from the texts that are left.

mod support;

use std::collections::BTreeSet;

use lanternfold_text::{
    Case, Contents, Directory, Document, EVERYBODY, Layout, Question, Scratch, SearchPlan, Sweep, Text,
};
use rand::prelude::*;

use self::support::{ALL_KEYS, Index, Texts, builder};

const LAYOUT: Layout =
    Layout { block_bytes: 1 << 16, score_bits: 8, list_pages: 12, directory_bytes: 300, dealt_from: usize::MAX };
const COLLECTIONS: [u16; 4] = [EVERYBODY, 3, 4, 5];

/// All are of one length, so that none changes another's score. Its record is its name and its text.
fn document(dice: &mut StdRng, serial: u64) -> Document {
    let collection = if dice.random_bool(0.8) { EVERYBODY } else { *COLLECTIONS.choose(dice).unwrap() };
    let words = String::from_iter((0..8).map(|_| format!("word{} ", dice.random_range(0..12))));
    let text = format!("all {words}only{serial} here. See 12 F.3d {}.", dice.random_range(1..40));
    let case = Case {
        name: format!("case {serial}"),
        title: Some(format!("Party{serial} v. Orr")),
        court: Some(format!("Court {}", dice.random_range(0..9))),
        year: Some(dice.random_range(1990..1994)),
        citations: vec![format!("12 F.3d {serial}")],
        ..Case::default()
    };
    let (extent, record) = (Some(Text::new(&text).extent().clone()), format!("{}|{text}", case.name).into());
    Document { collection, case, serial, version: dice.random(), extent, record, ..Document::default() }
}

fn halves(record: &[u8]) -> (&str, &str) {
    str::from_utf8(record).unwrap().split_once('|').unwrap()
}

fn add(index: &mut Index, layout: Layout, documents: &[Document], removed: &[Document]) -> [u8; 8] {
    let mut builder = builder(Scratch::MEMORY, true);
    documents.iter().for_each(|document| builder.add(&mut index.contents, document).unwrap());
    removed.iter().for_each(|it| assert!(builder.remove(&mut index.contents, it.collection, &it.case.name).unwrap()));
    let hash = builder.hash(&index.contents);
    index.add_part(builder, layout, &Texts(|document: &Document| Text::new(halves(&document.record).1)));
    hash
}

fn built(layout: Layout, documents: &[Document]) -> Index {
    let mut index = Index::default();
    add(&mut index, layout, documents, &[]);
    index
}

fn swept(index: &Index, layout: Layout, struck: &[Document], salt: u64) -> Index {
    let (part, blocks) = (index.header.parts[0].clone(), &index.parts[0]);
    let directory = match &part.directory {
        Directory::Here(bytes) => bytes.to_vec(),
        Directory::InBlocks(_, at) => blocks[at.start as usize..].concat(),
    };
    let names = struck.iter().map(|it| (it.collection, it.case.name.as_str())).chain([(EVERYBODY, "absent")]);
    let old = (part, &directory[..], index.contents[0].clone());
    let sweep = Sweep::new(old, names, layout.block_bytes, &ALL_KEYS, salt).unwrap();
    let block = |number| sweep.block(number, &blocks[number as usize], &ALL_KEYS).unwrap();
    let mut new = Vec::from_iter((0..sweep.count()).rev().map(block));
    new.reverse();
    let scratch = Scratch { folder: std::env::temp_dir(), memory: Scratch::MEMORY };
    let (part, directory) = sweep.finish(&scratch, &ALL_KEYS).unwrap();
    let header = lanternfold_text::Header { parts: vec![part], ..index.header.clone() };
    Index { header, parts: vec![[new, directory].concat()], contents: vec![sweep.contents(&scratch).unwrap()] }
}

/// Each document's name, number and doubt, and whether the answer is cut short.
fn answer(index: &Index, plan: SearchPlan, typed: &str) -> (Vec<String>, bool) {
    let ranking = index.rank(&plan).unwrap();
    let describe = |found| {
        let record = plan.record(found, index.block(plan.block_of_record(found).unwrap()), &ALL_KEYS).unwrap();
        let (name, text) = halves(&record);
        // Two hashes may meet, and the run that would tell them apart is read only if it lies in few blocks.
        let is_by_chance = index.parts[0][0].len() < 700 && !text.contains(&format!("{} ", typed.trim_matches('"')));
        format!("{name} {} {:?}", found.number, found.doubt.filter(|_| !is_by_chance))
    };
    (ranking.found.iter().map(describe).collect(), ranking.is_cut_short)
}

/// What readers find by the words of these documents, and what they are told of courts.
fn answers(index: &Index, documents: &[Document]) -> Vec<(String, (Vec<String>, bool))> {
    let mut all = Vec::new();
    for Document { collection, case, record, .. } in documents {
        let (shelves, words) = (index.shelves(*collection, &ALL_KEYS).unwrap(), halves(record).1.split(' '));
        let words = Vec::from_iter(words);
        let phrases = [1..3, 2..5, 6..10, 9..11].map(|at| format!("\"{}\"", words[at].join(" ")));
        for typed in phrases.into_iter().chain([words[1], words[9], &case.citations[0]].map(String::from)) {
            let plan = index.plan(&Question::typed(&typed), *collection, 200, &ALL_KEYS).unwrap();
            all.push((typed.clone(), answer(index, plan, &typed)));
        }
        let courts = shelves.iter().flat_map(|shelf| &shelf.courts).map(|it| format!("{:?} {:?}", it.name, it.years));
        all.push(("courts".into(), (courts.collect(), false)));
        all.push((
            case.name.clone(),
            answer(index, SearchPlan::citing(shelves, *collection, &case.name, &[], 200), ""),
        ));
    }
    all
}

#[test]
fn a_part_that_is_swept_again_and_again_answers_as_a_new_one_does_and_later_parts_can_follow_it() {
    for seed in 0..12 {
        let mut dice = StdRng::seed_from_u64(seed);
        let (block_bytes, dealt_from) = ([120, 200, 700, 5000][seed as usize % 4], [usize::MAX, 1][seed as usize / 6]);
        let layout = Layout { block_bytes, dealt_from, ..LAYOUT };
        let all = Vec::from_iter((1..=300).map(|serial| document(&mut dice, serial)));
        let (mut index, mut left) = (built(layout, &all), all.clone());
        left.shuffle(&mut dice);
        for (salt, count) in [(7, 1), (8, 30), (9, 0), (10, 200), (11, 60)] {
            let struck = left.split_off(left.len() - count);
            index = swept(&index, layout, &struck, salt);
            let asked = Vec::from_iter(struck.iter().take(10).chain(left.iter().take(10)).cloned());
            let pairs = answers(&index, &asked).into_iter().zip(answers(&built(layout, &left), &asked));
            pairs.for_each(|(given, due)| assert_eq!(given, due, "seed {seed}, after {count}"));
        }

        let mut names = BTreeSet::new();
        Contents::each(&index.contents, |it| _ = names.insert(it.case.name)).unwrap();
        assert_eq!(names, left.iter().map(|it| it.case.name.clone()).collect());
        let (mut new, later) = (built(layout, &left), Vec::from_iter((301..320).map(|it| document(&mut dice, it))));
        assert_eq!(add(&mut index, layout, &later, &left[..4]), add(&mut new, layout, &later, &left[..4]));
        let asked = [later, left].concat();
        assert_eq!(answers(&index, &asked), answers(&new, &asked), "seed {seed}");
    }
}

#[test]
fn where_no_page_ends_elsewhere_a_swept_part_is_a_new_one_to_the_last_byte() {
    let mut dice = StdRng::seed_from_u64(1);
    let all = Vec::from_iter((1..=200).map(|serial| document(&mut dice, serial)));
    // A shelf keeps its highest serial.
    for (block_bytes, struck) in [(1 << 16, 1), (1 << 16, 25), (700, 0)] {
        let layout = Layout { block_bytes, ..LAYOUT };
        let (new, old) = (built(layout, &all[struck..]), built(layout, &all));
        let resealed = swept(&old, layout, &all[..struck], 1);
        let index = swept(&resealed, layout, &[], 0);
        assert!(index.parts == new.parts && index.header.seal(&ALL_KEYS) == new.header.seal(&ALL_KEYS), "{struck}");
    }
}

#[test]
fn the_blocks_that_are_stored_are_as_many_and_as_long_whichever_document_is_struck() {
    let (mut dice, layout) =
        (StdRng::seed_from_u64(2), Layout { block_bytes: 400, directory_bytes: 1 << 20, ..LAYOUT });
    let all = Vec::from_iter((1..=200).map(|serial| Document { collection: EVERYBODY, ..document(&mut dice, serial) }));
    let old = built(layout, &all);
    for struck in all.chunks(1).take(40) {
        let new = swept(&old, layout, struck, 1);
        assert!(new.parts[0].iter().map(Vec::len).eq(old.parts[0].iter().map(Vec::len)));
        assert!(new.parts[0].iter().all(|block| !old.parts[0].contains(block)));
    }
}
