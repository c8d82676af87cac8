//! The writes of a purge: one for each name that the document has had, and for each of its copies.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use lanternfold_client::{Cause, Client, Error, Lineage, Links, Log, Name, Receipt, SiftedCatalog, Stay};
use lanternfold_protocol::catalog::{NameTag, Portion};

use super::WORDS_ARE_LEFT;
use super::copies::{Content, Copy, Sought, contents_of, marks_of};
use super::orders::{self, Orders};
use crate::exit::{Code, Failure};
use crate::undo::in_a_sentence;

/// Others may be moving or writing those names just then.
const MOST_ROUNDS: usize = 8;
const UNRECORDED: &str =
    "this device cannot record the purge, to repeat it after a loss; purge again when that is mended";

pub struct Striking<'a> {
    client: &'a Client,
    orders: Orders<'a>,
    /// The version of the roster when it began.
    roster: u64,
    /// From after the last write.
    pub catalog: SiftedCatalog,
    /// That of the last write.
    pub snapshot: u64,
    /// Those that were purged.
    pub names: Vec<Name>,
    /// The last names of other documents that once had the name which was asked for.
    pub others: BTreeSet<Name>,
    contents: Vec<Content>,
}

impl<'a> Striking<'a> {
    pub async fn new(client: &'a Client, orders: Orders<'a>) -> Result<Self> {
        let (catalog, roster) = (client.admin().sifted_catalog().await?, client.members().roster.version);
        let (names, others, contents) = Default::default();
        Ok(Self { client, orders, roster, catalog, snapshot: 0, names, others, contents })
    }

    /// Purges what is meant by this name. If the log cannot tell what that is, the name itself is purged all the same, and the
    /// inner error says so.
    pub async fn document(&mut self, asked: &Name) -> Result<Result<()>> {
        for _ in 0..MOST_ROUNDS {
            let (lineage, log) = match read_lineage(self.client, asked).await {
                Ok((lineage, log)) => (lineage, Ok(log)),
                Err(error) => (Links::default().lineage(vec![asked.clone()]), Err(error)),
            };
            let mut stays = lineage.stays(asked);
            self.catalog.sift_names(stays.iter().map(|stay| stay.name.clone()))?;
            self.refresh().await?;
            // The library may have begun with it, or the log may have lost its entries.
            if let [own] = &mut stays[..]
                && !own.is_shared
            {
                let tags = NameTag::purged_with(self.catalog.keyring(), asked);
                let kept = self.catalog.archive().versions().filter(|kept| tags.contains(&kept.tag));
                own.is_standing |= self.catalog.get(asked).is_some();
                own.versions = kept.map(|it| it.entry).collect();
            }
            // The log does not tell of a PDF's text that has taken a former name, nor of what it has lost.
            let has_a_gap = log.as_ref().is_ok_and(|log| log.gap.is_some());
            for stay in stays.iter_mut().filter(|stay| stay.name != *asked) {
                stay.is_shared |= has_a_gap || !stay.is_standing && self.catalog.get(&stay.name).is_some();
            }
            let is_left = |stay: &Stay| stay.is_standing || !stay.versions.is_empty();
            let was_there = lineage.knows(asked) || stays.iter().any(is_left);
            // A misspelling must neither pass for a purge nor bar that name.
            if !was_there && log.as_ref().is_ok_and(|log| log.gap.is_none()) {
                let why =
                    "the log has no document of that name, so nothing was purged; check the spelling, and --collection";
                bail!(Failure(Code::NotFound, why.into()));
            }
            self.others = lineage.others_that_had(asked);
            let (was_standing, is_first) = (stays[0].is_standing, self.names.is_empty());
            // A name that no other document has had is purged whatever is written there meanwhile.
            let seen = log.as_ref().ok().map(Log::snapshot).filter(|_| stays.len() > 1 || stays[0].is_shared);
            let is_done = self.strike_all(asked, stays, seen).await?;
            if !is_done && log.is_ok() {
                continue;
            }
            if !was_standing && !was_there {
                let why = "a part of it was given up; check the spelling, and --collection";
                let error = log.err().unwrap_or_else(|| Failure(Code::NotFound, why.into()).into());
                return Ok(Err(
                    error.context("no document had that name just now, and the log cannot tell whether one ever had")
                ));
            } else if !was_standing && is_first {
                eprintln!("The document had been deleted or purged before.");
            }
            return Ok(log
                .map(drop)
                .context("it is purged under this name, but the log cannot tell whether it had others"));
        }
        Ok(Err(Failure(Code::Refused, "somebody keeps moving it or writing its names; purge again".into()).into()))
    }

    /// Returns whether every name was as the log had it.
    async fn strike_all(&mut self, asked: &Name, stays: Vec<Stay>, seen: Option<u64>) -> Result<bool> {
        let (contents, unread) = contents_of(self.client, &mut self.catalog, &stays).await;
        if let Some(error) = unread {
            eprintln!("Warning: a version of it cannot be read, so no copy of that one can be found: {error}");
        }
        self.contents.extend(contents);
        let (marked, mut is_as_logged) = (BTreeSet::from_iter(self.catalog.archive().purge_marks()), true);
        let (writer, mut first) = (seen.map_or_else(|| self.client.clone(), |it| self.client.having_seen(it)), None);
        for (nth, Stay { name, is_standing, versions, is_shared, is_purged }) in stays.into_iter().enumerate() {
            self.names.push(name.clone());
            let marks = marks_of(&self.client.keyring(), &name, &self.contents, nth == 0);
            let has_nothing = !is_standing && versions.is_empty() && marks.iter().all(|mark| marked.contains(mark));
            if name != *asked && has_nothing && (is_purged || is_shared) {
                continue;
            }
            let outcome = match is_shared {
                true => purge_part(&writer, &name, is_standing, &versions, marks.clone()).await,
                false => writer.admin().purge_again(name.clone(), marks.clone()).await,
            };
            let receipt = match outcome {
                Err(Error::Refused(Cause::Changed)) if seen.is_some() => return Ok(false),
                outcome => outcome?,
            };
            // It has been moved since the log was read.
            is_as_logged &= receipt.existed || !is_standing;
            if self.snapshot == 0 {
                eprintln!("As of snapshot {}, it can be neither retrieved nor restored.", receipt.snapshot);
            }
            self.snapshot = receipt.snapshot;
            // At once, in case the library is about to stop.
            if is_standing || !is_shared {
                self.orders.keep(&name, marks, is_shared, receipt.snapshot, self.roster).context(UNRECORDED)?;
                first.get_or_insert((name.clone(), is_shared, receipt.snapshot));
            }
            if name != *asked {
                eprintln!("It is purged under its other name {}.", in_a_sentence(&name, &self.client.keyring()));
            }
        }
        self.refresh().await.context(WORDS_ARE_LEFT)?;
        if let Some((name, is_shared, snapshot)) = first {
            let marks = orders::new_marks(&marked, &self.catalog);
            self.orders.keep(&name, marks, is_shared, snapshot, self.roster).context(UNRECORDED)?;
        }
        Ok(is_as_logged)
    }

    /// Finds the purged bytes elsewhere, and if it `erases` them, only those. Returns what is left.
    pub async fn copies(&mut self, erases: bool) -> Result<Vec<Copy>> {
        let (sought, mut rounds) = (Sought::new(self.client, self.names.clone(), self.contents.clone()), 0);
        loop {
            let copies = sought.find(&mut self.catalog).await?;
            rounds += 1;
            if copies.is_empty() || !erases || rounds > MOST_ROUNDS {
                return Ok(copies);
            }
            for of_one in copies.chunk_by(|one, other| one.name == other.name) {
                let (name, keyring) = (&of_one[0].name, self.client.keyring());
                let marks = marks_of(&keyring, name, &Vec::from_iter(of_one.iter().map(|it| it.content)), false);
                let versions = Vec::from_iter(of_one.iter().filter_map(|it| it.entry));
                let standing = of_one.iter().find(|it| it.entry.is_none());
                let writer = self.client.having_seen(standing.unwrap_or(&of_one[0]).snapshot);
                match purge_part(&writer, name, standing.is_some(), &versions, marks).await {
                    Err(Error::Refused(Cause::Changed)) => continue,
                    outcome => self.snapshot = outcome?.snapshot,
                }
                eprintln!("The same bytes are purged from {}.", in_a_sentence(name, &keyring));
            }
        }
    }

    async fn refresh(&mut self) -> Result<()> {
        Ok(self.client.admin().refresh(&mut self.catalog).await?)
    }
}

/// The document goes first. No other write rests on what was seen.
async fn purge_part(
    client: &Client,
    name: &Name,
    has_standing: bool,
    versions: &[u64],
    marks: Vec<NameTag>,
) -> Result<Receipt, Error> {
    let mut rest = versions.chunks(Portion::MOST_VERSIONS).map(Vec::from);
    let first = Portion { has_standing, versions: rest.next().unwrap_or_default(), marks };
    let mut receipt = client.admin().purge_part(name.clone(), first).await?;
    for versions in rest {
        let portion = Portion { versions, ..Portion::default() };
        receipt.snapshot = client.admin().purge_part(name.clone(), portion).await?.snapshot;
    }
    Ok(receipt)
}

async fn read_lineage(client: &Client, name: &Name) -> Result<(Lineage, Log)> {
    let mut links = Links::default();
    let (log, archive, pages) = client.admin().pass_over_log(|one| links.note(&one)).await?;
    let mut lineage = links.lineage(vec![name.clone()]);
    Log::pass_over(&archive, &client.keyring(), pages.items(&archive), |one| lineage.note(&one))
        .map_err(Error::Verification)?;
    Ok((lineage, log))
}
