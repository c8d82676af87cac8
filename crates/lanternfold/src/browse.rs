//! Listing and searching, which happen on this device. The servers see that the catalog was brought up to date, and of a
//! search of the text that it was made. In a large library a search by name is like one of the text.

use std::collections::HashSet;
use std::io::{BufWriter, ErrorKind, Write};

use anyhow::Result;
use lanternfold_client::search::{Cursor, NamePage, Page, SearchRequest, TextPage, Years};
use lanternfold_client::{About, Client, Error, FixedDelay, Form, Listed, Name, TextDelivery};
use serde::Serialize;

use crate::exit::{self, Code, Failure};
use crate::session::{Session, online};
use crate::terminal::with_catalog_bar;

const MOST_WARNINGS: usize = 5;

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
    /// The cited document is everybody's, though --collection is searched too
    #[arg(long, requires = "citing")]
    everybodys: bool,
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
        let (client, prefix) = (session.reader(false)?, Name::composed(self.prefix.as_deref().unwrap_or_default()));
        let Some(refreshed) = online(with_catalog_bar(&client, client.refresh_listing_unless_large()))?.transpose()
        else {
            let listing = online(client.spool_listing())??;
            client.steps().disconnect();
            client.keyring().sealer(client.scope()).map_err(Error::from)?;
            return listing.pages(&client.keyring(), client.scope()).try_for_each(|page| {
                let page = page.map_err(Error::from)?;
                let (delay, names) = (for_printing(page.len()), page.iter().filter(is_shown).map(|listed| listed.name));
                print(names.filter(|name| name.starts_with(&*prefix))).map(|()| std::thread::sleep(delay.rest()))
            });
        };
        let (catalog, refreshed) = kept_catalog(&client, refreshed, |client| {
            exit::after(client.pause_for_listing(), client);
            client.listing_of(client.scope())
        })?;
        print(catalog.starting_with(&prefix).filter(is_shown).map(|listed| listed.name))?;
        refreshed
    }
}

/// It hides how many of these names have the prefix.
fn for_printing(names: usize) -> FixedDelay {
    FixedDelay::for_passing_on().with_results(usize::MAX, names, Form::Name)
}

impl Search {
    pub fn run(self, session: &Session) -> Result<()> {
        let Self { words, text, citing, everybodys, court, year: years, near, limit, offset, after, json } = self;
        let limit = limit.unwrap_or(usize::MAX);
        let query = SearchRequest { text: words.join(" "), court, years, after, offset, limit };
        let client = session.reader(false)?;
        let about =
            citing.map_or(if text { About::Words } else { About::Names }, |name| About::citing(name, everybodys));
        if !matches!(about, About::Names) {
            let both = async { futures::try_join!(client.refresh(), client.refresh_listing_unless_large()) };
            online(with_catalog_bar(&client, both))??;
            let before = traffic(&client);
            let delivery = online(with_catalog_bar(&client, client.steps().fetch_text(about.clone(), query)))??;
            return show(&client, delivery, about, Showing { offset, limit, near, json, before });
        }
        let showing = Showing { offset, limit, near, json, before: (0, 0) };
        let refreshed = match online(with_catalog_bar(&client, client.refresh_listing_unless_large()))?.transpose() {
            Some(refreshed) => refreshed,
            None => match online(client.steps().fetch_text(About::Names, query.clone()))?? {
                delivery if delivery.has_index() => return show(&client, delivery, about, showing),
                _ => {
                    eprintln!(
                        "This large library's names have not been indexed yet, so the whole list of them is fetched."
                    );
                    online(with_catalog_bar(&client, client.refresh_listing()))?
                }
            },
        };
        let (index, refreshed) = kept_catalog(&client, refreshed, |client| client.names(None))?;
        let (delay, page) = index.search(&query, showing.form());
        exit::after(delay, &client);
        let shown = showing.page(&client, &page.into());
        // The process is about to end, which frees it much sooner than dropping each word would.
        std::mem::forget(index);
        shown.and(refreshed)
    }
}

fn warn_of_unknown_citations(page: &Page) {
    for citation in &page.not_understood {
        eprintln!("Not recognised: {citation} is not a known form of citation, so this search may miss it.");
    }
}

fn warn_of_unsearched(count: usize) {
    if count > 0 {
        let what = if count == 1 { "document that was" } else { "documents that were" };
        eprintln!("Not searched: {count} {what} written since the index was last updated.");
    }
}

/// How results are printed.
struct Showing {
    offset: usize,
    limit: usize,
    near: bool,
    json: bool,
    /// The bytes sent and received that do not count as the search's.
    before: (u64, u64),
}

impl Showing {
    fn form(&self) -> Form {
        if self.json { Form::Json } else { Form::Line }
    }

    fn page(&self, client: &Client, found: &NamePage) -> Result<()> {
        let page = &found.page;
        warn_of_unknown_citations(page);
        if self.json {
            return self.as_json(client, found);
        }
        print_names(page, self.offset, self.near || page.found == 0)?;
        warn_of_unsearched(found.unsearched.unwrap_or(0));
        if page.found == 0 {
            eprintln!("Only names, titles, citations and docket numbers were searched. Add --text to search the text.");
        }
        Ok(())
    }

    fn as_json(&self, client: &Client, page: impl Serialize) -> Result<()> {
        #[derive(Serialize)]
        struct Counted<P> {
            #[serde(flatten)]
            page: P,
            sent_bytes: u64,
            received_bytes: u64,
        }
        let (sent, received) = traffic(client);
        let counted = Counted { page, sent_bytes: sent - self.before.0, received_bytes: received - self.before.1 };
        print([serde_json::to_string(&counted)?].into_iter())
    }
}

fn traffic(client: &Client) -> (u64, u64) {
    (client.steps().traffic().sent_bytes(), client.steps().traffic().received_bytes())
}

fn show(client: &Client, delivery: TextDelivery, about: About, showing: Showing) -> Result<()> {
    online(client.steps().tidy())?;
    client.steps().disconnect();

    exit::after(delivery.delay().with_text_results(showing.limit, showing.form()), client);
    delivery.open().map_err(Into::into).and_then(|found| match about {
        About::Names => showing.page(client, &found.into()),
        _ if found.lacks_cited => Err(Failure::not_found()),
        _ => {
            warn_of_unknown_citations(&found.page);
            if showing.json {
                showing.as_json(client, &found)
            } else {
                print_found(&found, showing.offset, showing.near)
            }
        }
    })
}

fn print_found(found: &TextPage, offset: usize, near: bool) -> Result<()> {
    if found.indexed.is_none() {
        eprintln!(
            "This library's text has not been indexed yet. Where an indexer runs, as it does under `up`, try again in a minute. Otherwise its tenant must run `lanternfold index`."
        );
        return Ok(());
    }
    print_names(&found.page, offset, near)?;
    if !near && found.page.total > found.page.found {
        let doubtful = found.page.total - found.page.found;
        eprintln!(
            "Near misses, with a phrase's words apart or citing what may be another case: {doubtful}. --near lists them."
        );
    }
    for hit in found.page.documents.iter().filter(|hit| hit.inferred) {
        eprintln!(
            "Inferred: {} has the parties, year and court that other documents give this citation. Check it.",
            hit.name
        );
    }
    if !found.left_out.is_empty() {
        eprintln!("One search has no room for so many words. It left out: {}.", found.left_out.join(", "));
    }
    warn_of_unsearched(found.unsearched);
    if found.without_text > 0 {
        let what = if found.without_text == 1 { "scan or other file" } else { "scans or other files" };
        eprintln!(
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
    let own = HashSet::<&str>::from_iter(page.documents.iter().filter(|hit| hit.in_collection).map(|hit| &*hit.name));
    for hit in page.documents.iter().filter(|hit| !hit.in_collection && own.contains(&*hit.name)).take(MOST_WARNINGS) {
        eprintln!("Two are called {}: the collection's, and everybody's. --json says which is which.", hit.name);
    }
    for hit in found.iter().filter(|hit| hit.unconfirmed).take(MOST_WARNINGS) {
        let year = hit.details.date.map_or(String::new(), |date| format!(" ({})", date.year()));
        eprintln!(
            "Not confirmed: {}{year} may be another case. The library does not know it by what you cited.",
            hit.name
        );
    }
    if let Some(more @ 1..) = found.iter().filter(|hit| hit.unconfirmed).count().checked_sub(MOST_WARNINGS) {
        eprintln!("Nor are {more} more confirmed. --json marks each.");
    }
    for hit in page.documents.iter().filter(|hit| hit.outdated).take(MOST_WARNINGS) {
        eprintln!("Outdated: {} has changed since it was indexed, and was found as it was then.", hit.name);
    }
    if page.total == 0 {
        eprintln!("Nothing matches{}.", if page.cut_short { " among the documents that were looked at" } else { "" });
    } else if with_near_misses && !near.is_empty() {
        eprintln!("{}Near misses:", if page.found == 0 { "Nothing matches exactly. " } else { "" });
        print(near.iter().map(|hit| &*hit.name))?;
    }
    let (all, end) = (if with_near_misses { page.total } else { page.found }, offset + page.documents.len());
    if page.next.is_some() && end < all {
        eprintln!("There are {all} in all. For the next ones, use --offset {end}.");
    } else if page.next.is_some() && page.cut_short {
        eprintln!("More may match. For the next ones, add --json, and give its `next` to --after.");
    }
    if page.cut_short {
        eprintln!("Cut short: not every document that may match was looked at. Rarer words, or fewer, help.");
    }
    Ok(())
}

/// The newest catalog, or when the library cannot be reached the one that this device has. That may be out of date, so it
/// comes with the refusal that the command is to end with.
fn kept_catalog<T>(
    client: &Client,
    refreshed: Result<u64, Error>,
    open: impl Fn(&Client) -> Result<Option<T>, Error>,
) -> Result<(T, Result<()>)> {
    online(client.steps().tidy())?;
    // How long a search takes would tell of its words.
    client.steps().disconnect();
    match (refreshed, open(client)?) {
        (Err(error @ Error::Refused(_)), Some(catalog)) => {
            let snapshot = client.listing().map_or(0, |listing| listing.snapshot());
            let why = format!("{error}; that was this device's catalog, of snapshot {snapshot}");
            Ok((catalog, Err(Failure(Code::Refused, why).into())))
        }
        (refreshed, catalog) => Ok(refreshed.map(|_| (catalog.expect("a refresh leaves a catalog"), Ok(())))?),
    }
}

pub fn print(mut lines: impl Iterator<Item = impl std::fmt::Display>) -> Result<()> {
    let mut out = BufWriter::new(std::io::stdout().lock());
    unless_enough_was_seen(lines.try_for_each(|line| writeln!(out, "{line}")).and_then(|()| out.flush()))
}

/// If whoever reads has seen enough, the command goes on, since its warnings and its exit code are still due.
pub fn unless_enough_was_seen(written: std::io::Result<()>) -> Result<()> {
    match written {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        written => Ok(written?),
    }
}
