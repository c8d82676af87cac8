//! Builds the index of real texts among many made-up ones, and compares its first ten results with exact BM25's.
//!
//! `layouts FOLDER KIND DOCUMENTS BLOCK_BYTES LIST_PAGES BLOCKS... < QUESTIONS` prints a line of JSON for each number of
//! BLOCKS that a search may fetch. Blocks of a tenth of the size cut the lists as a library ten times as large would.
//! The made-up texts have the words of those in FOLDER. By KIND, each is:
//!
//! - `mixed`: words drawn from all real texts together. Lengths are lognormal, with a median of 1,300 words;
//! - `topical`: likewise, but half are drawn from one real text, so that thousands are about the same thing;
//! - `single`: likewise, but all are. Only here and in the next is a word in about as many texts as it really is;
//! - `copied`: four fifths of the stems of one real text and a fifth of another's, with their counts varied.
//!
//! Stems that only one real text has are replaced, so that the vocabulary grows with the library.

#[path = "../tests/support/mod.rs"]
mod support;

use std::collections::HashMap;
use std::time::Instant;

use bytes::Bytes;
use itertools::Itertools;
use lanternfold_text::{Case, Document, EVERYBODY, Layout, Question, Scratch, Text};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use serde_json::json;

use self::support::{ALL_KEYS, Index, Texts, builder};

const RARE_WORDS: f64 = 20e6;
/// About the most work that words can cause: the longest lists, and a phrase of such words.
const COSTLY: &str =
    "\"court held\" state federal evidence district appeal claim right rule judgment question order fact";

/// A [`Text`] as it is serialised, without citations: words, runs, two absent things, a print, stems, runs and no mentions.
type Raw = (u32, u32, bool, bool, u32, Bytes, Bytes, u8);

/// Each stem's term and count, ascending.
#[derive(Clone)]
struct Bag(Vec<(u64, u32)>);

struct Corpus {
    kind: String,
    real: Vec<Bag>,
    /// The real texts, with 0 in place of each stem that no other has.
    templates: Vec<Bag>,
    /// Each template's words, and all of them together.
    words: Vec<Vec<u64>>,
    all_words: Vec<u64>,
}

impl Bag {
    fn of(text: &str) -> Self {
        let raw = postcard::to_stdvec(&Text::new(text)).unwrap();
        let (_, stems): (lanternfold_text::Extent, Bytes) = postcard::from_bytes(&raw).unwrap();
        let stems = stems.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes));
        Self(stems.map(|packed| (packed >> 16, packed as u16 as u32)).collect())
    }

    fn to_text(&self) -> Text {
        let stems = self.0.iter().map(|&(term, count)| (term << 16 | u64::from(count)).to_le_bytes()).collect_vec();
        let words = self.0.iter().map(|(_, count)| count).sum();
        let raw: Raw = (words, 0, false, false, 0, stems.into_flattened().into(), Bytes::new(), 0);
        postcard::from_bytes(&postcard::to_stdvec(&raw).unwrap()).unwrap()
    }
}

impl Corpus {
    fn new(folder: &str, kind: &str) -> Self {
        let paths = std::fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()).sorted();
        let real = paths.map(|path| Bag::of(&std::fs::read_to_string(path).unwrap())).collect_vec();
        let (with_stem, mut templates) = (real.iter().flat_map(|bag| &bag.0).counts_by(|stem| stem.0), real.clone());
        templates.iter_mut().flat_map(|bag| &mut bag.0).filter(|it| with_stem[&it.0] == 1).for_each(|it| it.0 = 0);
        let words_of = |bag: &Bag| bag.0.iter().flat_map(|&(term, count)| vec![term; count as usize]).collect_vec();
        let words = templates.iter().map(words_of).filter(|words| !words.is_empty()).collect_vec();
        Self { kind: kind.into(), real, templates, all_words: words.concat(), words }
    }

    fn document(&self, number: usize) -> Bag {
        if let Some(real) = self.real.get(number) {
            return real.clone();
        }
        let (mut rng, mut stems) = (SmallRng::seed_from_u64(number as u64), Vec::new());
        if self.kind == "copied" {
            for share in [0.8, 0.2] {
                for &(term, count) in &self.templates.choose(&mut rng).unwrap().0 {
                    let count = (count as f32 * rng.random_range(0.5..1.5)).round().max(1.0) as u32;
                    stems.extend(rng.random_bool(share).then_some((term, count)));
                }
            }
        } else {
            let normal = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
            let topic = if self.kind != "mixed" { self.words.choose(&mut rng).unwrap() } else { &self.all_words };
            let other = if self.kind == "single" { topic } else { &self.all_words };
            let sources = [topic, other].into_iter().cycle().take((1300.0 * (1.17 * normal).exp()) as usize);
            stems.extend(sources.map(|words| (*words.choose(&mut rng).unwrap(), 1)));
        }
        for (term, _) in stems.iter_mut().filter(|(term, _)| *term == 0) {
            // By Zipf's law, from the rank at which the real texts leave off.
            *term = ((1e4 * (RARE_WORDS / 1e4).powf(rng.random())) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
        }
        stems.sort_unstable_by_key(|stem| stem.0);
        let sum = |same: &[(u64, u32)]| (same[0].0, same.iter().map(|stem| stem.1).sum::<u32>().min(0xffff));
        Bag(stems.chunk_by(|one, next| one.0 == next.0).map(sum).collect())
    }
}

fn first_ten(scored: impl Iterator<Item = (usize, f64)>) -> Vec<usize> {
    scored.k_largest_by(10, |one, other| one.1.total_cmp(&other.1)).map(|(number, _)| number).collect()
}

fn main() {
    let arguments = std::env::args().skip(1).collect_vec();
    let numbers = arguments[2..].iter().map(|number| number.parse::<usize>().unwrap()).collect_vec();
    let [count, block_bytes, list_pages, ref rooms @ ..] = numbers[..] else { panic!("an argument is missing") };
    let corpus = Corpus::new(&arguments[0], &arguments[1]);
    let questions = std::io::stdin().lines().map(Result::unwrap).collect_vec();

    // The exact lists of the questions' words, which are the reference.
    let mut exact: HashMap<u64, Vec<(u32, u32)>, foldhash::fast::RandomState> =
        questions.iter().flat_map(|question| Bag::of(question).0).map(|(term, _)| (term, Vec::new())).collect();
    let (mut builder, mut lengths, mut postings) = (builder(Scratch::MEMORY, false), Vec::new(), 0);
    for numbers in &(0..count).chunks(4096) {
        let make = |number| (number, corpus.document(number));
        for (number, bag) in numbers.collect_vec().into_par_iter().map(make).collect::<Vec<_>>() {
            for (term, count) in &bag.0 {
                exact.get_mut(term).into_iter().for_each(|list| list.push((number as u32, *count)));
            }
            let (case, extent) = (Case { name: number.to_string(), ..Case::default() }, bag.to_text().extent().clone());
            postings += bag.0.len();
            lengths.push(f64::from(extent.words));
            let document = Document { case, serial: number as u64, extent: Some(extent), ..Document::default() };
            builder.add(&mut [], &document).unwrap();
        }
    }
    let (layout, mut index) = (Layout { list_pages, ..builder.layout(block_bytes) }, Index::default());
    let began = Instant::now();
    index.add_part(builder, layout, &Texts(|it: &Document| corpus.document(it.serial as usize).to_text()));
    let building = began.elapsed();

    let search = |question: &str, room| {
        let began = Instant::now();
        let plan = index.plan(&Question::typed(question), EVERYBODY, room, &ALL_KEYS).unwrap();
        let choosing = began.elapsed();
        let found = index.rank(&plan).unwrap().found;
        let first = first_ten(found.iter().map(|found| (found.number as usize, found.score)));
        (first, [choosing, began.elapsed() - choosing].map(|time| time.as_secs_f64() * 1e3))
    };
    let mean_words = lengths.iter().sum::<f64>() / count as f64;
    for &room in rooms {
        let (mut shared, mut expected, mut kept_score, mut real) = (0, 0, 0.0, 0);
        for question in &questions {
            let mut scores = vec![0.0; count];
            for (term, times) in Bag::of(question).0 {
                let with_term = exact[&term].len() as f64;
                let rarity = (1.0 + (count as f64 - with_term + 0.5) / (with_term + 0.5)).ln();
                for &(number, count) in &exact[&term] {
                    let half_at = 1.2 * (0.25 + 0.75 * lengths[number as usize] / mean_words);
                    scores[number as usize] += f64::from(times * count) * rarity / (f64::from(count) + half_at);
                }
            }
            let best = first_ten(scores.iter().copied().enumerate().filter(|(_, score)| *score > 0.0));
            let ours = search(question, room).0;
            let sum = |numbers: &[usize]| numbers.iter().map(|&number| scores[number]).sum::<f64>();
            shared += best.iter().filter(|number| ours.contains(number)).count();
            real += best.iter().filter(|&&number| number < corpus.real.len()).count();
            expected += best.len();
            kept_score += if best.is_empty() { 1.0 } else { sum(&ours) / sum(&best) };
        }
        let [choosing_ms, ranking_ms] = search(COSTLY, room).1;
        let figures = json!({
            "kind": corpus.kind, "documents": count, "real": corpus.real.len(), "postings": postings,
            "block_bytes": block_bytes, "list_pages": list_pages, "blocks": index.parts[0].len(), "fetched": room,
            "questions": questions.len(), "real_among_best": real as f64 / expected as f64,
            "agree": shared as f64 / expected as f64, "score_kept": kept_score / questions.len() as f64,
            "building_s": building.as_secs(), "choosing_ms": choosing_ms, "ranking_ms": ranking_ms,
        });
        println!("{figures}");
    }
}
