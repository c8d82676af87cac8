//! Times search at every keystroke over invented cases, also while the index is being built anew, and counts how often
//! the wanted case is shown.
//!
//!     cargo run --release -p lanternfold-trial --example search -- [DOCUMENTS] [CASES] [THREADS]

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use lanternfold_client::search::{NameSearch, SearchRequest};
use lanternfold_client::{Catalog, Entry, Fields, Listing};
use lanternfold_scheme::Slot;
use lanternfold_testbed::generated::Generated;

/// The way in which a case is asked for, from its details and its file's name.
type Style = fn(&Fields, &str) -> Option<String>;
const STYLES: [(&str, Style); 7] = [
    ("title", |case, _| case.title.clone()),
    ("pasted citation", |case, _| {
        Some(format!("{}, {} ({})", case.title.as_ref()?, case.citations[0], case.date?.year()))
    }),
    ("the same, in an unknown reporter", |case, _| {
        Some(format!("{}, 9 Misc. 3d 12 ({})", case.title.as_ref()?, case.date?.year()))
    }),
    ("citation", |case, _| case.citations.first().cloned()),
    ("docket number", |case, _| Some(format!("No. {}", case.docket.as_ref()?))),
    ("title, a typo in each long word", |case, _| Some(case.title.as_ref()?.split(' ').map(mistyped).collect())),
    ("file name", |_, name| Some(name.into())),
];

fn main() -> anyhow::Result<()> {
    let argument = |at, default| std::env::args().nth(at).map_or(Ok(default), |count: String| count.parse());
    let (documents, cases): (usize, usize) = (argument(1, 400_000)?, argument(2, 20)?);
    let generated: Generated = format!("{documents}:mixed:0:cases").parse()?;
    let (older, listing) = (invented(&generated, documents - 100), invented(&generated, documents));

    let threads = argument(3, 8)?;
    let index = timed(&format!("indexing on {threads} threads"), || NameSearch::with_threads(older, threads));
    let index = timed("updating it, when all of two listings must be compared", || index.updated(listing.clone()));
    for (text, offset) in [("v", 0), ("s", 0), ("United States v.", 0), ("v", documents / 2), ("", documents / 2)] {
        let query = SearchRequest { text: text.into(), offset, ..SearchRequest::default() };
        timed(&format!("{text:?} from result {offset}"), || index.search(&query));
    }

    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                NameSearch::with_threads(listing.clone(), threads);
            }
        });
        println!(
            "\n{:34}{:>11}{:>9}{:>9}{:>9}{:>7}{:>7}  slowest",
            "typed", "keystrokes", "p50", "p99", "worst", "first", "top 3"
        );
        for (label, style) in STYLES {
            let (mut waits, mut ranks) = (Vec::new(), Vec::new());
            for case in (0..cases).map(|turn| turn * 104_729 % documents) {
                let name = generated.name(case);
                let typed =
                    style(&generated.details(case).view().fields(), name.as_str()).expect("cases have all details");
                for end in 1..=typed.len() {
                    let (query, started) =
                        (SearchRequest { text: typed[..end].into(), ..SearchRequest::default() }, Instant::now());
                    let page = index.search(&query);
                    waits.push((started.elapsed(), query.text));
                    if end == typed.len() {
                        ranks.extend(page.documents.iter().position(|hit| hit.name == name.as_str()));
                    }
                }
            }
            waits.sort();
            let [p50, p99, worst] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100].0);
            let [first, three] = [1, 3].map(|top| 100 * ranks.iter().filter(|&&rank| rank < top).count() / cases);
            let (keystrokes, slowest) = (waits.len(), &waits[waits.len() - 1].1);
            println!("{label:34}{keystrokes:>11}{p50:>9.1?}{p99:>9.1?}{worst:>9.1?}{first:>6}%{three:>6}%  {slowest}");
        }
        is_done.store(true, Relaxed);
    });
    Ok(())
}

fn invented(generated: &Generated, documents: usize) -> Arc<Listing> {
    let entry = Entry { slot: Slot(0), stored: 0, length: 1, slots: 1, is_text: false };
    let rows = (0..documents).map(|index| (generated.name(index), (entry, generated.details(index))));
    let catalog = Catalog::founding(Default::default(), rows.collect(), Vec::new());
    Arc::new(catalog.listing().clone())
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (started, outcome) = (Instant::now(), work());
    println!("{what}: {:.1?}", started.elapsed());
    outcome
}

/// With a space after it, and two of its letters swapped if it has five or more.
fn mistyped(word: &str) -> String {
    let mut letters: Vec<char> = word.chars().chain([' ']).collect();
    if word.trim_end_matches([',', '.']).len() >= 5 {
        letters.swap(2, 3);
    }
    letters.into_iter().collect()
}
