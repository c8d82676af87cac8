//! An index whose lists are dealt: its blocks are shuffled, and a search may miss any of them.

mod support;

use std::collections::BTreeSet;

use lanternfold_text::{Address, Case, Document, EVERYBODY, Layout, Question, Scratch, SearchPlan, Text};

use self::support::{ALL_KEYS, Index, Texts, builder};

const WORDS: [&str; 8] = ["lease", "tenant", "notice", "court", "rent", "repair", "waiver", "appeal"];
const DOCUMENTS: u64 = 600;

/// Six of the words in some order, and one that few others have.
fn text(number: u64) -> String {
    let digits = number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
    let words = Vec::from_iter((0..6).map(|nth| WORDS[(digits >> (3 * nth)) as usize % 8]));
    format!("{} rare{}", words.join(" "), number % 97)
}

/// With a main part, and a later one for the last tenth.
fn index(dealt_from: usize) -> Index {
    let mut index = Index::default();
    for numbers in [0..DOCUMENTS * 9 / 10, DOCUMENTS * 9 / 10..DOCUMENTS] {
        let mut builder = builder(Scratch::MEMORY, true);
        for serial in numbers {
            let case = Case { name: serial.to_string(), ..Case::default() };
            let (extent, record) = (Some(Text::new(&text(serial)).extent().clone()), serial.to_string().into());
            builder
                .add(&mut index.contents, &Document { case, serial, extent, record, ..Document::default() })
                .unwrap();
        }
        let layout = Layout { dealt_from, ..builder.layout(200) };
        index.add_part(builder, layout, &Texts(|document: &Document| Text::new(&text(document.serial))));
    }
    index
}

/// The documents that are given as sure, and whether the answer claims to be whole.
fn search(index: &Index, typed: &str, missed: Option<Address>) -> (BTreeSet<u64>, bool) {
    let mut plan = plan(index, typed);
    let blocks = Vec::from_iter(plan.blocks.iter().map(|&at| if Some(at) == missed { &[] } else { index.block(at) }));
    plan.do_without_missed(&blocks);
    let ranking = plan.rank(&blocks, &ALL_KEYS).unwrap();
    let serial = |found| {
        let record = plan.record(found, index.block(plan.block_of_record(found).unwrap()), &ALL_KEYS).unwrap();
        str::from_utf8(&record).unwrap().parse::<u64>().unwrap()
    };
    let sure = ranking.found.iter().filter(|found| found.doubt.is_none()).map(serial).collect();
    (sure, !ranking.is_cut_short && plan.left_out.is_empty())
}

fn plan(index: &Index, typed: &str) -> SearchPlan {
    index.plan(&Question::typed(typed), EVERYBODY, 48, &ALL_KEYS).unwrap()
}

#[test]
fn it_gives_the_same_answers_and_a_lists_blocks_are_no_neighbours() {
    let [plain, dealt] = [usize::MAX, 1].map(index);
    assert!(dealt.header.is_dealt() && !plain.header.is_dealt());
    assert!(plain.parts[0] != dealt.parts[0] && plain.parts[1] == dealt.parts[1]);
    for typed in (0..97).map(|rare| format!("rare{rare} \"{} {}\"", WORDS[rare % 8], WORDS[rare / 13])) {
        let found = |index: &Index| {
            let ranking = index.rank(&plan(index, &typed)).unwrap();
            Vec::from_iter(ranking.found.iter().map(|it| (it.shelf, it.number, it.score, it.doubt)))
        };
        assert_eq!(found(&dealt), found(&plain), "{typed}");
    }
    let neighbours = |index| {
        let of_word = |word| Vec::from_iter(plan(index, word).blocks.into_iter().filter(|at| at.part == 0));
        let in_a_row = |blocks: Vec<Address>| blocks.windows(2).filter(|it| it[0].block + 1 == it[1].block).count();
        WORDS.into_iter().map(of_word).map(in_a_row).sum::<usize>()
    };
    assert!(neighbours(&plain) >= 8 && neighbours(&dealt) <= 1);
}

#[test]
fn whichever_block_is_missed_false_matches_stay_under_a_hundredth_and_an_answer_that_lacks_a_match_says_so() {
    let (index, mut told, mut all, mut false_ones) = (index(1), 0, 0, 0);
    for number in 0..40 {
        let own = text(number);
        let words = Vec::from_iter(own.split(' '));
        let (phrase, compound) = (words[..2 + number as usize % 5].join(" "), words[..2].join(" "));
        let has = |any: &[&str]| {
            BTreeSet::from_iter(
                (0..DOCUMENTS).filter(|&it| any.iter().any(|run| (text(it) + " ").contains(&format!("{run} ")))),
            )
        };
        for (typed, expected) in [
            (format!("\"{phrase}\""), has(&[&phrase])),
            (compound.replace(' ', "-"), has(&[&compound])),
            (format!("{} {}", words[0], words[6]), has(&[words[0], words[6]])),
        ] {
            let dealt = plan(&index, &typed).blocks.into_iter().filter(|at| at.part == 0);
            for missed in dealt.map(Some).chain([None]) {
                let (sure, is_whole) = search(&index, &typed, missed);
                assert!(if is_whole { sure.is_superset(&expected) } else { missed.is_some() }, "{typed}");
                told += usize::from(!is_whole);
                (all, false_ones) = (all + sure.len(), false_ones + sure.difference(&expected).count());
            }
        }
    }
    assert!(told > 100 && 100 * false_ones <= all, "{told} told; {false_ones} false of {all}");
}
