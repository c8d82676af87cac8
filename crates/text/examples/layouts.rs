//! Builds the index of a large made-up library in memory, and compares its first ten results with exact BM25's.
//!
//! `layouts FOLDER DOCUMENTS BLOCK_BYTES SCORE_BITS BITS_PER_PAIR [SAMPLE] < QUESTIONS` prints a line of JSON. With
//! SAMPLE it also writes the blocks of a costly search into that file, for `web/reader/bench/ranking.ts`.
//!
//! Each document takes four fifths of the stems of one real text in FOLDER and a fifth of another's, with their counts
//! varied. Most stems and pairs that only one real text has are replaced, so that the vocabulary grows with the library.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Instant;

use bytes::Bytes;
use itertools::Itertools;
use lanternfold_text::{Built, Case, Document, Layout, Library, Numbering, Question, SearchPlan, Text, stems};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use serde_json::json;

const RARE_WORDS: f64 = 20e6;
/// About the most work that words can cause: the longest lists, and a phrase of such words.
const COSTLY: &str =
    "\"court held\" state federal evidence district appeal claim right rule judgment question order fact";

/// A [`Text`] as it is serialised, without citations: words, pairs, two absent things, a print, stems, pairs and no mentions.
type Raw = (u32, u32, bool, bool, u32, Bytes, Bytes, u8);

/// Each stem's term and count, and each pair.
#[derive(Default)]
struct Bag {
    stems: Vec<(u64, u32)>,
    pairs: Vec<u32>,
}

impl Bag {
    fn of(text: &str) -> Self {
        let raw = postcard::to_stdvec(&Text::new(text)).unwrap();
        let (_, rest) = postcard::take_from_bytes::<lanternfold_text::Extent>(&raw).unwrap();
        let (stems, pairs): (Bytes, Bytes) = postcard::from_bytes(rest).unwrap();
        let stems = stems.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes));
        let pairs = pairs.as_chunks().0.iter().map(|&bytes| u32::from_le_bytes(bytes)).collect();
        Self { stems: stems.map(|packed| (packed >> 16, packed as u16 as u32)).collect(), pairs }
    }

    fn words(&self) -> u32 {
        self.stems.iter().map(|(_, count)| count).sum()
    }

    fn to_text(&self) -> Text {
        let stems = self.stems.iter().map(|&(term, count)| (term << 16 | u64::from(count)).to_le_bytes()).collect_vec();
        let pairs = self.pairs.iter().map(|pair| pair.to_le_bytes()).collect_vec();
        let (stems, pairs) = (stems.into_flattened().into(), pairs.into_flattened().into());
        let raw: Raw = (self.words(), self.pairs.len() as u32, false, false, 0, stems, pairs, 0);
        postcard::from_bytes(&postcard::to_stdvec(&raw).unwrap()).unwrap()
    }
}

/// The real texts, with 0 in place of each stem and pair that no other has.
fn templates(folder: &str) -> Vec<Bag> {
    let paths = std::fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()).sorted();
    let mut bags = paths.map(|path| Bag::of(&std::fs::read_to_string(path).unwrap())).collect_vec();
    let with_pair = bags.iter().flat_map(|bag| bag.pairs.iter().copied()).counts();
    let with_stem = bags.iter().flat_map(|bag| bag.stems.iter().map(|stem| stem.0)).counts();
    for bag in &mut bags {
        bag.pairs.iter_mut().filter(|pair| with_pair[pair] == 1).for_each(|pair| *pair = 0);
        bag.stems.iter_mut().filter(|stem| with_stem[&stem.0] == 1).for_each(|stem| stem.0 = 0);
    }
    bags
}

fn made_up(templates: &[Bag], number: usize) -> Bag {
    let (mut rng, mut bag) = (SmallRng::seed_from_u64(number as u64), Bag::default());
    for share in [0.8, 0.2] {
        let template = &templates[rng.random_range(0..templates.len())];
        for &(term, count) in &template.stems {
            if rng.random_bool(share) {
                // By Zipf's law, from the rank at which the real texts leave off.
                let mut rare = || (1e4 * (RARE_WORDS / 1e4).powf(rng.random())) as u64;
                let term = if term == 0 { rare().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16 } else { term };
                bag.stems.push((term, (count as f32 * rng.random_range(0.5..1.5)).round().max(1.0) as u32));
            }
        }
        for &pair in &template.pairs {
            if rng.random_bool(share) {
                bag.pairs.push(if pair == 0 { rng.random() } else { pair });
            }
        }
    }
    bag.pairs.sort_unstable();
    bag.stems.sort_by_key(|stem| stem.0);
    bag.stems.dedup_by_key(|stem| stem.0);
    bag
}

fn first_ten(scored: impl Iterator<Item = (usize, f64)>) -> Vec<usize> {
    scored.k_largest_by(10, |one, other| one.1.total_cmp(&other.1)).map(|(number, _)| number).collect()
}

fn main() {
    let arguments = std::env::args().skip(1).collect_vec();
    let [count, block_bytes, score_bits, bits_per_pair] =
        [1, 2, 3, 4].map(|at| arguments[at].parse::<usize>().unwrap());
    let (templates, questions) = (templates(&arguments[0]), std::io::stdin().lines().map(Result::unwrap).collect_vec());
    let terms_of = |question: &str| Bag::of(question).stems;

    // The exact lists of the questions' words, which are the reference.
    let mut exact: HashMap<u64, Vec<(usize, u32)>, foldhash::fast::RandomState> =
        questions.iter().flat_map(|question| terms_of(question)).map(|(term, _)| (term, Vec::new())).collect();
    let (mut extents, mut postings) = (Vec::new(), 0);
    for numbers in &(0..count).chunks(4096) {
        let make = |number| (number, made_up(&templates, number));
        for (number, bag) in numbers.collect_vec().into_par_iter().map(make).collect::<Vec<_>>() {
            for (term, count) in &bag.stems {
                exact.get_mut(term).into_iter().for_each(|list| list.push((number, *count)));
            }
            postings += bag.stems.len();
            extents.push(bag.to_text().extent().clone());
        }
    }

    let names = (0..count).map(|number| format!("Some-Party-v-Another-Party_2012_No-{number:07}")).collect_vec();
    let documents = names.iter().zip(&extents).zip(1..);
    let documents = documents.map(|((name, extent), serial)| Document {
        serial,
        case: Case { name, ..Case::default() },
        version: 0,
        extent: Some(extent),
    });
    let library = Library::new(0, documents.collect());
    let layout =
        Layout { score_bits: score_bits as u8, bits_per_pair: bits_per_pair as u64, ..library.layout(block_bytes) };
    let load = |name: &str| Ok::<_, Infallible>(made_up(&templates, name[name.len() - 7..].parse().unwrap()).to_text());
    let began = Instant::now();
    let (Built { header, blocks }, _) = library.whole(layout, load).unwrap();
    let building = began.elapsed();

    let search = |question: &str| {
        let began = Instant::now();
        let plan = SearchPlan::new(&header, &Question::typed(question));
        let choosing = began.elapsed();
        let fetched = plan.blocks.iter().map(|address| &blocks[address.block as usize]).collect_vec();
        let numbering = Numbering::new(&header, 1..=count as u64);
        let found = plan.rank(&header, &fetched, &numbering);
        let first = first_ten(found.iter().map(|found| (found.position as usize, found.score)));
        (first, fetched, [choosing, began.elapsed() - choosing].map(|time| time.as_secs_f64() * 1e3))
    };
    let mean_words = extents.iter().map(|extent| f64::from(extent.words)).sum::<f64>() / count as f64;
    let (mut shared, mut expected, mut kept_score) = (0, 0, 0.0);
    for question in &questions {
        let mut scores = vec![0.0; count];
        for (term, times) in terms_of(question) {
            let with_term = exact[&term].len() as f64;
            let rarity = (1.0 + (count as f64 - with_term + 0.5) / (with_term + 0.5)).ln();
            for &(number, count) in &exact[&term] {
                let half_at = 1.2 * (0.25 + 0.75 * f64::from(extents[number].words) / mean_words);
                scores[number] += f64::from(times) * rarity * f64::from(count) / (f64::from(count) + half_at);
            }
        }
        let best = first_ten(scores.iter().copied().enumerate().filter(|(_, score)| *score > 0.0));
        let ours = search(question).0;
        let sum = |numbers: &[usize]| numbers.iter().map(|&number| scores[number]).sum::<f64>();
        shared += best.iter().filter(|number| ours.contains(number)).count();
        expected += best.len();
        kept_score += if best.is_empty() { 1.0 } else { sum(&ours) / sum(&best) };
    }

    let (_, fetched, [choosing_ms, ranking_ms]) = search(COSTLY);
    if let Some(path) = arguments.get(5) {
        let (header, blocks) = (hex::encode(header.to_bytes()), fetched.iter().map(hex::encode).collect_vec());
        std::fs::write(path, json!({"text": COSTLY, "header": header, "blocks": blocks, "names": names}).to_string())
            .unwrap();
    }
    let pairs: u64 = extents.iter().map(|extent| u64::from(extent.pairs)).sum();
    let words = questions.iter().map(|question| stems(question).len()).sum::<usize>();
    let figures = json!({
        "documents": count, "postings": postings, "pairs": pairs,
        "block_bytes": block_bytes, "score_bits": score_bits, "bits_per_pair": bits_per_pair,
        "blocks": blocks.len(), "filled_bytes": blocks.iter().map(Vec::len).sum::<usize>(),
        "pair_bytes": pairs * bits_per_pair as u64 / 8, "header_bytes": header.to_bytes().len(),
        "questions": questions.len(), "words": words,
        "agree": shared as f64 / expected as f64, "score_kept": kept_score / questions.len() as f64,
        "building_s": building.as_secs(), "choosing_ms": choosing_ms, "ranking_ms": ranking_ms,
    });
    println!("{figures}");
}
