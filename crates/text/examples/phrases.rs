//! Measures the index's size, and how well it finds phrases that are drawn from its texts.
//!
//! `phrases FOLDER EVERY BLOCK_BYTES` cuts every so-manyth file of FOLDER into texts of 15.8 KB on average, with lognormal
//! lengths. It prints a line of JSON about the index, and one for each length of phrase. Blocks of a tenth of the size cut the
//! lists and runs about as a library ten times as large would.

#[path = "../tests/support/mod.rs"]
mod support;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use itertools::Itertools;
use lanternfold_text::{Case, Document, EVERYBODY, Question, Scratch, SearchPlan, Text, find_phrase};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use serde_json::json;

use self::support::{ALL_KEYS, Index, Texts, builder};

const TEXT_BYTES: usize = 15_800;
const PHRASES: usize = 500;
const BLOCKS: usize = 24;

fn cut<'a>(mut all: &'a str, rng: &mut SmallRng) -> Vec<&'a str> {
    let mut weight = |_| (1.17 * ((0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0)).exp();
    let weights = (0..all.len() / TEXT_BYTES).map(&mut weight).collect_vec();
    let unit = all.len() as f64 / weights.iter().sum::<f64>();
    let take = |weight: &f64| {
        let text;
        (text, all) = all.split_at(all.floor_char_boundary((weight * unit) as usize));
        text
    };
    weights.iter().map(take).collect()
}

/// Each run of so many plain words that only single spaces part. Any reading has it.
fn runs(text: &str, words: usize) -> Vec<String> {
    let is_plain = |word: &&str| word.len() > 1 && word.bytes().all(|letter| letter.is_ascii_lowercase());
    let lines = text.lines().map(|line| line.split(' ').collect_vec()).collect_vec();
    let within = lines.iter().filter_map(|line| line.get(1..line.len() - 1)).flat_map(|line| line.windows(words));
    within.filter(|run| run.iter().all(is_plain)).map(|run| run.join(" ")).collect()
}

fn quickest(work: impl Fn()) -> f64 {
    let timed = |_| (Instant::now(), work()).0.elapsed();
    (0..9).map(timed).min().unwrap_or(Duration::ZERO).as_secs_f64() * 1e3
}

fn main() {
    let (folder, every, block_bytes) = std::env::args().skip(1).collect_tuple().expect("three arguments");
    let paths = std::fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()).sorted();
    let all = paths.step_by(every.parse().unwrap()).map(|path| std::fs::read_to_string(path).unwrap()).join("\n");
    let mut rng = SmallRng::seed_from_u64(1);
    let texts = cut(&all, &mut rng);

    let (mut builder, mut index) = (builder(Scratch::MEMORY, true), Index::default());
    let read = texts.par_iter().map(|text| postcard::to_stdvec(&Text::new(text)).unwrap()).collect::<Vec<_>>();
    let text = |serial: u64| postcard::from_bytes::<Text>(&read[serial as usize]).unwrap();
    for serial in 0..texts.len() as u64 {
        let (case, extent) = (Case { name: serial.to_string(), ..Case::default() }, text(serial).extent().clone());
        builder.add(&mut [], &Document { case, serial, extent: Some(extent), ..Document::default() }).unwrap();
    }
    let (layout, began) = (builder.layout(block_bytes.parse().unwrap()), Instant::now());
    index.add_part(builder, layout, &Texts(|document: &Document| text(document.serial)));
    let building_s = began.elapsed().as_secs_f64();
    let shelves = index.shelves(EVERYBODY, &ALL_KEYS).unwrap();
    let plan =
        |phrase: &str| index.plan(&Question::typed(&format!("\"{phrase}\"")), EVERYBODY, BLOCKS, &ALL_KEYS).unwrap();
    let costly = plan("of the");
    let figures = json!({
        "texts": texts.len(), "block_bytes": layout.block_bytes, "building_s": building_s,
        "bytes_a_text": index.parts[0].len() * layout.block_bytes / texts.len(),
        "cached_a_text": read.iter().map(Vec::len).sum::<usize>() / texts.len(),
        "directory_bytes": postcard::to_stdvec(&shelves).unwrap().len(), "rehearsal_ms": quickest(SearchPlan::rehearsal()),
        "of_the_blocks": costly.blocks.len(), "of_the_ms": quickest(|| _ = index.rank(&costly)),
    });
    println!("{figures}");

    for words in [2, 3, 4, 6] {
        let each = texts.par_iter().map(|text| runs(text, words)).collect::<Vec<_>>();
        let phrases = each.iter().flatten().collect_vec().sample(&mut rng, PHRASES).copied().collect_vec();
        let judge = |phrase: &String| {
            let (plan, has) = (plan(phrase), BTreeSet::from_iter(each.iter().positions(|runs| runs.contains(phrase))));
            let ranking = index.rank(&plan).unwrap();
            let sure = ranking.found.iter().filter(|found| found.doubt.is_none()).map(|found| found.number as usize);
            let sure = BTreeSet::from_iter(sure);
            let lacking = sure.difference(&has).filter(|&&at| find_phrase(texts[at], phrase).is_empty()).count();
            let (says_so, missed) = (ranking.is_cut_short || !plan.left_out.is_empty(), has.difference(&sure).count());
            let shares =
                [(lacking, sure.len()), (missed, has.len())].map(|(some, all)| some as f64 / all.max(1) as f64);
            [shares[0], shares[1], says_so.into(), (missed > 0 && !says_so).into()]
        };
        let all = phrases.into_par_iter().map(judge).collect::<Vec<_>>();
        let mean = |at: usize| all.iter().map(|figures| figures[at]).sum::<f64>() / all.len() as f64;
        let [lacking, missed, incomplete, silent] = [0, 1, 2, 3].map(mean);
        println!(
            "{}",
            json!({"words": words, "lacking": lacking, "missed": missed, "incomplete": incomplete, "silent": silent})
        );
    }
}
