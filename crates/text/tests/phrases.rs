//! Phrases in seeded texts, against a plain scan of those.

mod support;

use std::collections::BTreeSet;

use lanternfold_text::{Case, Document, EVERYBODY, Header, Layout, Question, Scratch, Text};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use self::support::{ALL_KEYS, Index, Texts, builder};

const COMMON: [&str; 6] = ["the", "of", "to", "and", "in", "that"];

/// Of words by Zipf's law, with a space at each end.
fn texts(count: usize, rng: &mut SmallRng) -> Vec<String> {
    let word = |rng: &mut SmallRng| {
        let rank = 400_f64.powf(rng.random()) as usize - 1;
        COMMON.get(rank).map_or(format!(" w{rank}x"), |word| format!(" {word}"))
    };
    (0..count).map(|_| (0..rng.random_range(1..200)).map(|_| word(rng)).collect::<String>() + " ").collect()
}

fn index(texts: &[String], memory: usize, block_bytes: usize, list_pages: usize) -> Index {
    let (mut builder, mut index) = (builder(memory, false), Index::default());
    for (text, serial) in texts.iter().zip(0..) {
        let (case, extent) = (Case { name: serial.to_string(), ..Case::default() }, Text::new(text).extent().clone());
        builder.add(&mut [], &Document { case, serial, extent: Some(extent), ..Document::default() }).unwrap();
    }
    let layout = Layout { list_pages, ..builder.layout(block_bytes) };
    index.add_part(builder, layout, &Texts(|document: &Document| Text::new(&texts[document.serial as usize])));
    index
}

/// The matches, and whether the answer claims to be whole.
fn search(index: &Index, phrase: &str, room: usize) -> (BTreeSet<u64>, bool) {
    let plan = index.plan(&Question::typed(&format!("\"{phrase}\"")), EVERYBODY, room, &ALL_KEYS).unwrap();
    assert!(plan.blocks.len() <= room);
    let ranking = index.rank(&plan).unwrap();
    let sure = ranking.found.iter().filter(|found| found.doubt.is_none()).map(|found| found.number).collect();
    (sure, !ranking.is_cut_short && plan.left_out.is_empty())
}

#[test]
fn a_whole_answer_has_every_match_and_under_a_hundredth_of_the_matches_lack_their_phrase() {
    let mut rng = SmallRng::seed_from_u64(73);
    let texts = texts(600, &mut rng);
    // In the smaller blocks, the commonest runs take more than a search has.
    for (block_bytes, is_any_cut) in [(16_000, false), (300, true)] {
        let (index, mut lacking, mut cut) = (index(&texts, Scratch::MEMORY, block_bytes, 12), Vec::new(), 0);
        for (text, length) in texts.iter().zip((2..=8).cycle()) {
            let words = Vec::from_iter(text.split_whitespace());
            let Some(last) = words.len().checked_sub(length) else { continue };
            // One in five ends with its text.
            let phrase = words[rng.random_range(0..=last + last / 4).min(last)..][..length].join(" ");
            let has = |&at: &u64| texts[at as usize].contains(&format!(" {phrase} "));
            let ((sure, is_whole), all) = (search(&index, &phrase, 16), BTreeSet::from_iter((0..600).filter(has)));
            assert!(!is_whole || sure.is_superset(&all), "{phrase}");
            cut += usize::from(!is_whole);
            lacking.push(sure.difference(&all).count() as f64 / sure.len().max(1) as f64);
        }
        let share = lacking.iter().sum::<f64>() / lacking.len() as f64;
        assert!(share < 0.01 && (cut > 0) == is_any_cut, "{share} lack it and {cut} are cut, in {block_bytes}");
    }
}

#[test]
fn runs_that_are_sorted_in_many_batches_make_the_same_blocks() {
    let texts = texts(200, &mut SmallRng::seed_from_u64(74));
    assert!(index(&texts, Scratch::MEMORY, 2000, 12).parts == index(&texts, 4000, 2000, 12).parts);
}

#[test]
fn a_phrase_is_found_in_a_text_that_the_lists_of_its_words_leave_out() {
    let mut texts = vec!["notice notice or lease lease".to_owned(); 3000];
    texts.push(format!("lease notice{}", " rent".repeat(100)));
    assert_eq!(search(&index(&texts, Scratch::MEMORY, 300, 1), "lease notice", 16).0, [3000].into());
}

#[test]
fn a_phrase_whose_last_three_words_fill_many_blocks_is_not_taken_for_one_that_ends_otherwise() {
    for others in [1000, 20_000] {
        let mut texts = vec!["zone of the court".to_owned()];
        texts.extend((0..1000).map(|word| format!("court zone of the w{word}x")));
        texts.extend((0..others).map(|word| format!("of the court w{word}x")));
        let (sure, is_whole) = search(&index(&texts, Scratch::MEMORY, 500, 12), "zone of the court", 24);
        assert!(sure == [0].into() || sure.is_empty() && !is_whole && others > 1000, "{sure:?} beside {others}");
    }
}

#[test]
fn an_earlier_programs_index_is_told_from_a_present_one_and_from_a_later_one() {
    let mut header = index(&[], Scratch::MEMORY, 300, 1).header.seal(&ALL_KEYS).unwrap();
    let present = header[0];
    for format in [7, 8, 9, present, present + 1] {
        header[0] = format;
        assert_eq!(Header::is_of_an_earlier_format(&header), format < present);
        assert_eq!(Header::open(&header, &ALL_KEYS).is_ok(), format == present);
    }
}
