//! Listing and searching, which happen on this device: the servers see only that the catalog was brought up to date.

use std::io::{BufWriter, Write};
use std::sync::Arc;

use anyhow::Result;
use lanternfold_client::search::Index;
use lanternfold_client::{Error, Listed, Listing};

use crate::session::{Session, online};
use crate::terminal::with_catalog_bar;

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
    /// In any order, and small typos are forgiven
    #[arg(required = true)]
    words: Vec<String>,
    /// The most names to show
    #[arg(long, default_value_t = 1000)]
    limit: usize,
}

impl Ls {
    pub fn run(self, session: &Session) -> Result<()> {
        let is_shown = |listed: &Listed| !self.long || listed.parts > 1;
        print(
            catalog(session)?
                .starting_with(&self.prefix.unwrap_or_default())
                .filter(is_shown)
                .map(|listed| listed.name),
        )
    }
}

impl Search {
    pub fn run(self, session: &Session) -> Result<()> {
        let index = Index::new(catalog(session)?.iter().map(|listed| listed.name));
        print(index.search(&self.words.join(" "), self.limit).hits.iter().map(|hit| hit.name))
    }
}

/// The newest catalog, or when the library cannot be reached the one that this device has.
fn catalog(session: &Session) -> Result<Arc<Listing>> {
    let client = session.reader(false)?;
    let refreshed = online(with_catalog_bar(&client, client.refresh_listing()))?;
    online(client.tidy())?;
    // How long a search takes would tell of its words.
    client.disconnect();
    match (refreshed, client.listing()) {
        (Err(error @ Error::Refused(_)), Some(catalog)) => {
            eprintln!("lanternfold: {error}; showing this device's catalog, of snapshot {}", catalog.snapshot());
            Ok(catalog)
        }
        (refreshed, catalog) => Ok(refreshed.map(|_| catalog.expect("a refresh leaves a catalog"))?),
    }
}

fn print<'a>(mut names: impl Iterator<Item = &'a str>) -> Result<()> {
    let mut out = BufWriter::new(std::io::stdout().lock());
    names.try_for_each(|name| writeln!(out, "{name}"))?;
    Ok(out.flush()?)
}
