//! What was typed, compared with the whole vocabulary, and from that the cost of any name.

use crate::search::typos::{self, Extent};
use crate::search::words::{self, Vocabulary, WordId};

/// One bit for each term.
type TermSet = u16;
/// Terms beyond these are ignored. By then the others have long singled out a name.
const MAX_TERMS: usize = TermSet::BITS as usize;
/// A term shorter than this, mistyped, would resemble the beginning of too many words.
const SHORTEST_MISTYPED_BEGINNING: usize = 5;
/// Nearly every name has these, and nobody runs them into the next word: "ve" does not mean "v. Evans".
const NEVER_RUN_ON: [&str; 2] = ["v", "no"];

/// How well a word fits a term, best first.
#[derive(Clone, Copy)]
enum Grade {
    Exact,
    Beginning,
    OneSlip,
    Rough,
}

/// A name's cost is 1 for each of its words, so that the shorter of two equal names comes first, and these for each
/// term: for every grade it falls short, for not following the term typed before it, and for being absent.
const GRADE_COST: u32 = 40;
const OUT_OF_ORDER_COST: u32 = 25;
const LACKING_COST: u32 = 200;

/// The terms that a word fits at each grade or better, as four sets side by side. A name's fit is the union of its
/// words' fits, and each bit that is missing from it is one grade lost.
#[derive(Clone, Copy, Default)]
struct Fit(u64);

impl Fit {
    fn add(&mut self, grade: Grade, terms: TermSet) {
        self.0 |= (u64::from(terms) * 0x0001_0001_0001_0001) << (TermSet::BITS * grade as u32);
    }

    fn at(self, grade: Grade) -> TermSet {
        (self.0 >> (TermSet::BITS * grade as u32)) as TermSet
    }
}

pub struct Terms<'index> {
    terms: Vec<String>,
    vocabulary: &'index Vocabulary,
    /// These three are indexed by word number.
    fits: Vec<Fit>,
    /// Terms that begin with the word and may go on with the next: "walmart" for Wal-Mart, "071015" for 07-1015.
    opens: Vec<TermSet>,
    /// Terms that the word fits or opens: small enough to stay in the cache, and all that most names need.
    touches: Vec<TermSet>,
}

impl<'index> Terms<'index> {
    pub fn new(typed: &str, vocabulary: &'index Vocabulary) -> Self {
        let mut terms = Vec::new();
        words::split(typed, |term| terms.push(term.to_owned()));
        terms.truncate(MAX_TERMS);

        let mut fits = vec![Fit::default(); vocabulary.characters().len()];
        let mut opens = vec![0; fits.len()];
        for (number, term) in terms.iter().enumerate() {
            let (slips, typed_characters) = (typos::allowed(term), words::characters(term));
            let beginnings = (1..term.len()).map(|end| &term[..end]).filter(|word| !NEVER_RUN_ON.contains(word));
            for word in beginnings.filter_map(|word| vocabulary.id(word)) {
                opens[word as usize] |= 1 << number;
            }
            for ((word, &characters), fit) in (0..).zip(vocabulary.characters()).zip(&mut fits) {
                // Each character that the word lacks takes a slip, which rules out most words at once.
                if at_most(typed_characters & !characters, slips)
                    && let Some(grade) = grade(term, vocabulary.word(word), slips)
                {
                    fit.add(grade, 1 << number);
                }
            }
        }
        // Several terms may spell one word: "de shaney" for DeShaney, "U.S.A." for USA.
        for first in 0..terms.len() {
            for last in first + 1..terms.len() {
                if let Some(word) = vocabulary.id(&terms[first..=last].concat()) {
                    fits[word as usize].add(Grade::Exact, (first..=last).map(|number| 1 << number).sum());
                }
            }
        }
        let touches = fits.iter().zip(&opens).map(|(fit, opens)| fit.at(Grade::Rough) | opens).collect();
        Self { terms, vocabulary, fits, opens, touches }
    }

    pub fn count(&self) -> u32 {
        self.terms.len() as u32
    }

    /// The cost of a name with these words, lower being better, unless it lacks more than `may_lack` terms.
    /// A cost of `to_beat` or more may be too low.
    pub fn cost(&self, name: &[WordId], may_lack: u32, to_beat: u32) -> Option<u32> {
        let all = ((1u32 << self.count()) - 1) as TermSet;
        let enough = |terms: TermSet| at_most((all & !terms).into(), may_lack);
        if all == 0 {
            return Some(0);
        } else if !enough(name.iter().fold(0, |terms, &word| terms | self.touches[word as usize])) {
            return None;
        }

        let mut fit = Fit(name.iter().fold(0, |fit, &word| fit | self.fits[word as usize].0));
        let (mut spelled, wanting) = (0, all & !fit.at(Grade::Beginning));
        if wanting != 0 {
            for (position, &word) in name.iter().enumerate() {
                let opened = self.opens[word as usize] & wanting;
                if opened != 0 {
                    spelled |= self.spelled_by(&name[position..], opened);
                }
            }
            fit.add(Grade::Beginning, spelled);
        }
        let found = fit.at(Grade::Rough);
        let lacking = (all & !found).count_ones();
        let cost = name.len() as u32 + (4 * self.count() - fit.0.count_ones()) * GRADE_COST + lacking * LACKING_COST;
        if lacking > may_lack || cost >= to_beat {
            return (lacking <= may_lack).then_some(cost);
        }

        let (mut previous, mut in_order): (TermSet, TermSet) = (0, 1);
        for &word in name {
            let here = self.fits[word as usize].at(Grade::Rough) | self.opens[word as usize] & spelled;
            in_order |= (previous << 1) & here;
            previous = here;
        }
        Some(cost + (found & !in_order).count_ones() * OUT_OF_ORDER_COST)
    }

    /// Those of the `candidates` that the words, run together, begin with.
    fn spelled_by(&self, words: &[WordId], candidates: TermSet) -> TermSet {
        let spelled = |term: &str| {
            let mut run = words.iter().flat_map(|&word| self.vocabulary.word(word).bytes());
            term.bytes().all(|typed| run.next() == Some(typed))
        };
        let numbered = self.terms.iter().enumerate();
        numbered.filter(|(number, term)| candidates >> number & 1 == 1 && spelled(term)).map(|(n, _)| 1 << n).sum()
    }
}

fn grade(term: &str, word: &str, slips: u32) -> Option<Grade> {
    let within = |slips, extent| typos::within(term.as_bytes(), word.as_bytes(), slips, extent);
    if word.starts_with(term) {
        Some(if word.len() == term.len() { Grade::Exact } else { Grade::Beginning })
    } else if slips == 0 {
        None
    } else if within(1, Extent::Whole) {
        Some(Grade::OneSlip)
    } else {
        let unfinished = term.len() >= SHORTEST_MISTYPED_BEGINNING && within(1, Extent::Beginning);
        (unfinished || slips > 1 && within(slips, Extent::Whole)).then_some(Grade::Rough)
    }
}

/// Whether at most `count` bits are set. For a count this small, quicker than counting where no instruction does it.
fn at_most(bits: u64, count: u32) -> bool {
    (0..count).fold(bits, |bits, _| bits & bits.wrapping_sub(1)) == 0
}
