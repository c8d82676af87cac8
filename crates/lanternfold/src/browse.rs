//! Listing and searching, which happen on this device. The servers see that the catalog was brought up to date, and of a
//! search of the text that it was made.

use std::io::{BufWriter, ErrorKind, Write};
use std::sync::Arc;

use anyhow::Result;
use lanternfold_client::search::{Cursor, NameSearch, Page, SearchRequest, TextPage, Years};
use lanternfold_client::{About, Error, FixedDelay, Listed, Listing, Name};

use crate::exit::{Code, Failure};
use crate::session::{Session, online};
use crate::terminal::with_catalog_bar;

const MOST_WARNINGS: usize = 5;

/// As `eprintln!`, but standard error may go to a pipe that is no longer read.
macro_rules! remark {
    ($($words:tt)*) => {{
        let _ = writeln!(std::io::stderr(), $($words)*);
    }};
}

#[derive(clap::Args)]
pub struct Ls {
    /// Only names that start with this
    prefix: Option<String>,
    /// Only long documents, which take `get --long`
    #[arg(long)]
    long: bool,
}

#[derive(clap::Args)]
pub struct Search {
    /// A case's name, a citation, a docket number, or all of them as they are cited. Small typos are forgiven
    #[arg(required_unless_present_any = ["court", "year", "citing"])]
    words: Vec<String>,
    /// Search the documents' text privately, for words, '"quoted phrases"' and citations. `is:scan` lists those not searched in full
    #[arg(long, requires = "words")]
    text: bool,
    /// Search privately for the documents that cite this one
    #[arg(long, value_name = "NAME", conflicts_with = "words")]
    citing: Option<Name>,
    /// Only this court, such as "9th Cir." or "Supreme Court of Ohio"
    #[arg(long)]
    court: Option<String>,
    /// Only this year, or years such as 2010-2014, 2010- or -2014
    #[arg(long, allow_hyphen_values = true)]
    year: Option<Years>,
    /// List near misses after the matches [default: only if no name matches]
    #[arg(long)]
    near: bool,
    /// The most names to show [default: all]
    #[arg(long)]
    limit: Option<usize>,
    /// How many names to skip
    #[arg(long, default_value_t = 0)]
    offset: usize,
    /// Go on after the page that gave this as `next`, whatever was added or deleted since
    #[arg(long, value_name = "NEXT")]
    after: Option<Cursor>,
    /// Print the results with their details, near misses included and marked, as one JSON object
    #[arg(long)]
    json: bool,
}

impl Ls {
    pub fn run(self, session: &Session) -> Result<()> {
        let is_shown = |listed: &Listed| !self.long || listed.parts > 1;
        let (catalog, refreshed) = catalog(session)?;
        let prefix = Name::composed(self.prefix.as_deref().unwrap_or_default());
        print(catalog.starting_with(&prefix).filter(is_shown).map(|listed| listed.name))?;
        refreshed
    }
}

impl Search {
    pub fn run(self, session: &Session) -> Result<()> {
        let Self { words, text, citing, court, year: years, near, limit, offset, after, json } = self;
        let query =
            SearchRequest { text: words.join(" "), court, years, after, offset, limit: limit.unwrap_or(usize::MAX) };
        if text || citing.is_some() {
            return search_text(session, citing.map_or(About::Words, About::Citing), query, near, json);
        }
        let (catalog, refreshed) = catalog(session)?;
        let index = NameSearch::new(catalog);
        // A script's next command would show when this one ended, and so how long its words took to find.
        let delay = FixedDelay::for_search_by_name(index.documents());
        let shown = print_page(&index.search(&query), offset, near, json);
        // The process is about to end, which frees it much sooner than dropping each word would.
        std::mem::forget(index);
        std::thread::sleep(delay.rest());
        shown.and(refreshed)
    }
}

fn warn_of_unknown_citations(page: &Page) {
    for citation in &page.not_understood {
        remark!("Not recognised: {citation} is not a known form of citation, so this search may miss it.");
    }
}

fn print_page(page: &Page, offset: usize, near: bool, json: bool) -> Result<()> {
    warn_of_unknown_citations(page);
    if json {
        return print([serde_json::to_string(page)?.as_str()].into_iter());
    }
    print_names(page, offset, near || page.found == 0)?;
    if page.found == 0 {
        remark!("Only names, titles, citations and docket numbers were searched. Add --text to search the text.");
    }
    Ok(())
}

fn search_text(session: &Session, about: About, query: SearchRequest, near: bool, json: bool) -> Result<()> {
    let (client, offset) = (session.reader(false)?, query.offset);
    online(with_catalog_bar(&client, async { futures::try_join!(client.refresh(), client.refresh_listing()) }))??;
    let traffic = || (client.steps().traffic().sent_bytes(), client.steps().traffic().received_bytes());
    let before = traffic();
    let delivery = online(client.steps().fetch_text(about.clone(), query))??;
    let (sent_bytes, received_bytes) = (traffic().0 - before.0, traffic().1 - before.1);
    online(client.steps().tidy())?;
    client.steps().disconnect();

    // A script's next command would show when this one ended, so that is settled now.
    let delay = delivery.delay();
    let opened = delivery.open().inspect(|found| warn_of_unknown_citations(&found.page));
    let shown = opened.map_err(Into::into).and_then(|found| match about {
        About::Citing(name) if client.listing().is_some_and(|all| all.get(name.as_str()).is_none()) => {
            Err(Failure::not_found())
        }
        _ if json => {
            let mut line = serde_json::to_value(&found)?;
            (line["sent_bytes"], line["received_bytes"]) = (sent_bytes.into(), received_bytes.into());
            print([line.to_string().as_str()].into_iter())
        }
        _ => print_found(&found, offset, near),
    });
    std::thread::sleep(delay.rest());
    shown
}

fn print_found(found: &TextPage, offset: usize, near: bool) -> Result<()> {
    if found.indexed.is_none() {
        remark!(
            "This library's text has not been indexed yet. Where an indexer runs, as it does under `up`, try again in a minute. Otherwise its tenant must run `lanternfold index`."
        );
        return Ok(());
    }
    print_names(&found.page, offset, near)?;
    if !near && found.page.total > found.page.found {
        let doubtful = found.page.total - found.page.found;
        remark!(
            "Near misses, with a phrase's words apart or citing what may be another case: {doubtful}. --near lists them."
        );
    }
    for hit in found.page.documents.iter().filter(|hit| hit.inferred) {
        remark!(
            "Inferred: {} has the parties, year and court that other documents give this citation. Check it.",
            hit.name
        );
    }
    if !found.left_out.is_empty() {
        remark!("One search has no room for so many words. It left out: {}.", found.left_out.join(", "));
    }
    if found.unsearched > 0 {
        let what = if found.unsearched == 1 { "document that was" } else { "documents that were" };
        remark!("Not searched: {} {what} written since the index was last updated.", found.unsearched);
    }
    if found.without_text > 0 {
        let what = if found.without_text == 1 { "scan or other file" } else { "scans or other files" };
        remark!(
            "Not searched in full: {} {what} whose text could not all be read. `search --text is:scan` lists them.",
            found.without_text
        );
    }
    Ok(())
}

/// Standard output gets names alone. What a person should know about them goes to standard error.
fn print_names(page: &Page, offset: usize, with_near_misses: bool) -> Result<()> {
    let (found, near) = page.documents.split_at(page.documents.partition_point(|hit| hit.near.is_none()));
    print(found.iter().map(|hit| &*hit.name))?;
    for hit in found.iter().filter(|hit| hit.unconfirmed).take(MOST_WARNINGS) {
        let year = hit.details.date.map_or(String::new(), |date| format!(" ({})", date.year()));
        remark!(
            "Not confirmed: {}{year} may be another case. The library does not know it by what you cited.",
            hit.name
        );
    }
    if let Some(more @ 1..) = found.iter().filter(|hit| hit.unconfirmed).count().checked_sub(MOST_WARNINGS) {
        remark!("Nor are {more} more confirmed. --json marks each.");
    }
    if page.total == 0 {
        remark!("Nothing matches.");
    } else if with_near_misses && !near.is_empty() {
        remark!("{}Near misses:", if page.found == 0 { "Nothing matches exactly. " } else { "" });
        print(near.iter().map(|hit| &*hit.name))?;
    }
    let (all, end) = (if with_near_misses { page.total } else { page.found }, offset + page.documents.len());
    if page.next.is_some() && end < all {
        remark!("There are {all} in all. For the next ones, use --offset {end}.");
    }
    Ok(())
}

/// The newest catalog, or when the library cannot be reached the one that this device has. That may be out of date, so it
/// comes with the refusal that the command is to end with.
fn catalog(session: &Session) -> Result<(Arc<Listing>, Result<()>)> {
    let client = session.reader(false)?;
    let refreshed = online(with_catalog_bar(&client, client.refresh_listing()))?;
    online(client.steps().tidy())?;
    // How long a search takes would tell of its words.
    client.steps().disconnect();
    match (refreshed, client.listing_of(client.scope())?) {
        (Err(error @ Error::Refused(_)), Some(catalog)) => {
            let why = format!("{error}; that was this device's catalog, of snapshot {}", catalog.snapshot());
            Ok((catalog, Err(Failure(Code::Refused, why).into())))
        }
        (refreshed, catalog) => Ok(refreshed.map(|_| (catalog.expect("a refresh leaves a catalog"), Ok(())))?),
    }
}

/// If whoever reads has seen enough, the command goes on, since its warnings and its exit code are still due.
pub fn print(mut lines: impl Iterator<Item = impl std::fmt::Display>) -> Result<()> {
    let mut out = BufWriter::new(std::io::stdout().lock());
    match lines.try_for_each(|line| writeln!(out, "{line}")).and_then(|()| out.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        written => Ok(written?),
    }
}
