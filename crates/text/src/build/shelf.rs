//! Makes one collection's shelf of a part from its documents.

use std::io;

use foldhash::HashSet;
use itertools::Itertools;
use rayon::prelude::*;

use super::blocks::Binder;
use super::citing::Authorities;
use super::postings::{Lists, batches};
use super::runs::Gatherer;
use super::{BATCH, Document, Layout, Scratch, Source, Totals};
use crate::cases::{Cases, Key, Known, Meant};
use crate::citations::Citation;
use crate::hashes::Term;
use crate::header::{Court, EVERYBODY, Shelf, encode};
use crate::lists::Posting;
use crate::runs::Run;
use crate::text::Text;

/// BM25's usual parameters, as Lucene and Tantivy have them.
const K1: f64 = 1.2;
const B: f64 = 0.75;

/// Scores in a list of [`Term::case`].
const GIVEN: u8 = u8::MAX;
const INFERRED: u8 = 0;

/// About what a text takes in memory while it is worked on, for each of its runs.
const BYTES_A_RUN: usize = 40;
/// Every device downloads a shelf's courts. They get this much, and more for each document, up to a limit for everybody's and
/// one for a collection's.
const LEAST_ROOM_FOR_COURTS: u64 = 16 << 10;
const ROOM_A_DOCUMENT: u64 = 128;
const MOST_ROOM_FOR_COURTS: [u64; 2] = [2 << 20, 512 << 10];

pub struct ShelfBuilder<'a, 'k> {
    shelf: Shelf,
    layout: Layout,
    scorer: Scorer,
    documents: u32,
    binder: &'a mut Binder<'k>,
    authorities: Authorities<'a>,
    lists: Lists,
    runs: Gatherer,
    /// The page of records that is being filled.
    records: Vec<u8>,
    room_for_courts: usize,
}

#[derive(Clone, Copy)]
struct Scorer {
    mean_words: f64,
    has_records: bool,
}

/// A document while it is worked on.
struct Loaded {
    known: Known,
    text: Option<Text>,
    labels: Vec<(Term, u8)>,
}

/// A case, and a citation that a document gives it.
type Vote<'a> = (&'a Known, &'a Citation);

impl<'a, 'k> ShelfBuilder<'a, 'k> {
    /// `all` counts the collection's documents, and `own` those that will be added.
    pub(super) fn new(
        shelf: Shelf,
        [all, own]: [Totals; 2],
        layout: Layout,
        has_records: bool,
        scratch: &Scratch,
        binder: &'a mut Binder<'k>,
        authorities: Authorities<'a>,
    ) -> io::Result<Self> {
        let most_room = MOST_ROOM_FOR_COURTS[usize::from(shelf.collection != EVERYBODY)];
        Ok(Self {
            shelf,
            layout,
            scorer: Scorer { mean_words: all.words.max(1) as f64 / all.with_words.max(1) as f64, has_records },
            documents: own.documents as u32,
            authorities,
            lists: Lists::new(scratch),
            runs: Gatherer::new(scratch)?,
            binder,
            records: Vec::new(),
            room_for_courts: (LEAST_ROOM_FOR_COURTS + own.documents * ROOM_A_DOCUMENT).min(most_room) as usize,
        })
    }

    /// The documents come in the order of their numbers.
    pub fn build(
        mut self,
        documents: impl Iterator<Item = io::Result<(u64, Document)>>,
        source: &dyn Source,
    ) -> io::Result<()> {
        let runs = |document: &Document| document.extent.as_ref().map_or(0, |extent| extent.runs as usize);
        let weight = |(_, document): &(_, _)| (BYTES_A_RUN * runs(document)).max(Scratch::MEMORY / BATCH);
        documents
            .process_results(|all| batches(all, Scratch::MEMORY, weight).try_for_each(|it| self.add(&it, source)))??;

        let Self { mut shelf, layout, documents, binder, authorities, mut lists, runs, records, .. } = self;
        let (collection, page_bytes) = (shelf.collection, binder.page_bytes);
        if !records.is_empty() {
            binder.push(collection, records)?;
        }
        authorities.infer(|key, document| lists.add_one(Term::case(key), Posting { document, score: INFERRED }))?;
        shelf.steps = lists.finish(page_bytes, layout, documents, |page| binder.push(collection, page))?;
        shelf.fences = runs.finish(page_bytes, |page| binder.push(collection, page))?;
        binder.close(shelf, layout.dealt_from)
    }

    fn add(&mut self, batch: &[(u64, Document)], source: &dyn Source) -> io::Result<()> {
        let scorer @ Scorer { has_records, .. } = self.scorer;
        for (_, document) in batch.iter().filter(|_| has_records) {
            self.add_record(document)?;
            self.add_to_court(document);
        }
        let load = |(number, document): &(u64, Document)| {
            let (labels, score) = if has_records { source.labels(document) } else { Default::default() };
            // With records, a look-up tells whether the details have changed.
            let case = Some(&document.case).filter(|case| !has_records && case.can_be_cited());
            let print = case.map(|case| (Term::citing(document.collection, &case.name).described(case.print()), GIVEN));
            io::Result::Ok(Loaded {
                known: Known::new(document.collection, *number, &document.case, document.extent.as_ref()),
                text: document.extent.as_ref().map(|_| source.text(document)).transpose()?,
                labels: labels.iter().map(|key| (Term::label(key), score)).chain(print).collect(),
            })
        };
        let batch = batch.par_iter().map(load).collect::<io::Result<Vec<_>>>()?;
        let keys = batch.par_iter().flat_map_iter(|Loaded { known, text, .. }| {
            text.iter().flat_map(|text| &text.mentions).flat_map(move |mention| {
                let cited =
                    Key::cited_by(mention).filter(|_| scorer.resolves_citations(known) || mention.caption.is_some());
                Key::named_by(mention, known).chain(cited)
            })
        });
        let cases = self.authorities.under(keys.collect())?;

        let (entries, votes): (Vec<_>, Vec<_>) = batch.par_iter().map(|it| scorer.entries(it, &cases)).unzip();
        self.authorities.vote(votes.into_iter().flatten())?;
        self.lists
            .add(&batch.iter().zip(&entries).map(|(it, entries)| (it.known.number, &entries[..])).collect_vec())?;
        let texts = batch.par_iter().filter_map(|it| Some((&it.known, it.text.as_ref()?)));
        let texts = texts
            .map(|(known, text)| (known.number, text.runs().chain(parties(known, text)).collect_vec()))
            .collect::<Vec<_>>();
        texts.into_iter().try_for_each(|(number, keys)| self.runs.add(number, keys))
    }

    fn add_record(&mut self, document: &Document) -> io::Result<()> {
        let record = Some(encode(&document.record)).filter(|it| it.len() <= self.binder.page_bytes).unwrap_or(vec![0]);
        if self.records.len() + record.len() > self.binder.page_bytes {
            self.binder.push(self.shelf.collection, std::mem::take(&mut self.records))?;
        }
        match self.shelf.records.last_mut() {
            Some(count) if !self.records.is_empty() => *count += 1,
            _ => self.shelf.records.push(1),
        }
        self.records.extend(record);
        Ok(())
    }

    fn add_to_court(&mut self, Document { case, .. }: &Document) {
        let name = (self.room_for_courts > 0).then(|| case.court.as_deref().unwrap_or_default());
        let courts = &mut self.shelf.courts;
        if courts.last().is_none_or(|court| court.name.as_deref() != name) {
            courts.push(Court { name: name.map(Into::into), years: Vec::new() });
            self.room_for_courts = self.room_for_courts.saturating_sub(encode(&courts.last()).len());
        }
        let (years, year) = (&mut courts.last_mut().expect("there is one").years, name.and(case.year));
        match years.last_mut() {
            Some((last, count)) if *last == year => *count += 1,
            _ => {
                years.push((year, 1));
                self.room_for_courts = self.room_for_courts.saturating_sub(encode(&years.last()).len());
            }
        }
    }
}

/// The keys by which a reader judges as [`Cases::reported_at`] does, for a case that the shelf does not know.
fn parties(citing: &Known, text: &Text) -> HashSet<u64> {
    let (own, mut keys) = (citing.captions(), HashSet::default());
    let cited = text.mentions.iter().filter_map(|mention| {
        let caption = mention.caption.as_ref().filter(|caption| !own.contains(caption));
        Some((Term::citation(&mention.citation.as_ref()?.key()?), caption))
    });
    for (citation, captions) in cited.into_group_map().into_iter().filter(|(_, all)| !all.contains(&None)) {
        let words = captions.into_iter().flatten().flat_map(|caption| caption.words());
        keys.extend(words.map(|word| Run::parties(citation).and(Run::of(word)).key()));
    }
    keys
}

impl Scorer {
    /// When a reader chooses its blocks, it knows a case's citations only from everybody's listing, if it has that.
    fn resolves_citations(self, citing: &Known) -> bool {
        self.has_records || citing.collection != EVERYBODY
    }

    /// The terms whose lists a document goes into, ascending and with its scores, and the citations that it gives cases.
    fn entries<'a>(self, document: &'a Loaded, cases: &'a Cases) -> (Vec<(Term, u8)>, Vec<Vote<'a>>) {
        let Loaded { known, text, labels } = document;
        let mut entries =
            known.given().map(|key| (Term::case(&key), GIVEN)).chain(labels.iter().copied()).collect_vec();
        let (mut cited, mut votes) = (Vec::new(), Vec::new());
        if let Some(text) = text {
            for mention in &text.mentions {
                let is_resolved = self.resolves_citations(known) || mention.caption.is_some();
                let reported = is_resolved.then(|| cases.reported_at(mention, known));
                if let Some(key) = mention.citation.as_ref().and_then(Citation::key) {
                    cited.push(Term::citation(&key));
                    let is_shared = mention.is_in_table || reported.iter().any(|it| !it.perhaps.is_empty());
                    cited.extend(is_shared.then(|| Term::table(&key)));
                }
                cited.extend(Key::named_by(mention, known).filter_map(|key| match key {
                    Key::Named(caption, year) => Some(Term::naming(caption.words(), year)),
                    Key::Cited(_) => None,
                }));
                let named = cases.meant_by(mention, known);
                let vote = mention
                    .citation
                    .as_ref()
                    .filter(|it| it.page.is_some() && !mention.is_guess && !mention.is_in_table);
                votes.extend(named.surely.iter().filter_map(|&copy| Some((copy, vote?))));
                let terms = [named].into_iter().chain(reported).flat_map(|Meant { surely, perhaps }| {
                    let surely = surely.into_iter().map(|case| Term::citing(case.collection, &case.name));
                    surely.chain(perhaps.into_iter().map(|case| Term::perhaps_citing(case.collection, &case.name)))
                });
                cited.extend(terms.sorted().dedup());
            }
            let cited = cited.into_iter().sorted().dedup_with_count().map(|(count, term)| (term, count as u32));
            let lacking = text.extent().lacks_text.then(|| (Term::without_text(), 1));
            let half_score_at = K1 * (1.0 - B + B * f64::from(text.extent().words) / self.mean_words);
            let score = |count: u32| (256.0 * f64::from(count) / (f64::from(count) + half_score_at)) as u8;
            entries.extend(text.stems().chain(cited).chain(lacking).map(|(term, count)| (term, score(count))));
        }
        entries.sort();
        (entries, votes.into_iter().unique_by(|&(case, cited)| (case.collection, &case.name, cited)).collect())
    }
}
