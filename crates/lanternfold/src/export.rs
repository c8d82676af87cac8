//! The tenant's way out. It reads coded pieces instead of making retrievals, so as few servers will do as a stripe has
//! seats. They see that everything is read, which tells them nothing.

mod documents;
mod history;
mod ledger;
mod purged;
mod seal;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternfold_client::{Client, SpooledCatalog};
use lanternfold_export::{self as export, Cover, Lacks, Restored, Writer};
use lanternfold_node::settings::require_empty;
use lanternfold_protocol::catalog::Catalog;
use lanternfold_protocol::trust::Role;

use self::documents::Documents;
use self::history::History;
use self::ledger::Ledgers;
pub use self::purged::Purged;
use crate::exit::{Code, Failure};
use crate::session::{Session, online};
use crate::terminal::with_catalog_bar;

/// Rounds in a row that may leave no less missing than the best before them.
const FRUITLESS_ROUNDS: u32 = 3;

#[derive(clap::Args)]
pub struct Export {
    /// A new folder. It gets documents/, texts/ for the texts of long PDFs, other/ and other-texts/ for names that are no paths, collections/ for all that is not everybody's, history/ for the log and the earlier versions, and last of all index.jsonl
    dir: PathBuf,
    /// An earlier export. What has not changed since is checked there and linked or copied, and only the rest is fetched
    #[arg(long, value_name = "EARLIER")]
    from: Option<PathBuf>,
    #[arg(skip)]
    restored: Option<Box<(Restored, Option<Purged>)>>,
}

/// The export so far.
struct Copy<'a> {
    client: &'a Client,
    documents: Documents<'a>,
    history: History<'a>,
    /// An earlier export, until what is unchanged has been taken from it.
    from: Option<&'a Path>,
}

impl Export {
    pub fn to(dir: PathBuf) -> Self {
        Self { dir, from: None, restored: None }
    }

    /// For a night of a backup, with what has been purged since.
    pub fn restoring(self, restored: Restored, purged: Option<Purged>) -> Self {
        Self { restored: Some((restored, purged).into()), ..self }
    }

    pub fn run(self, session: &Session) -> Result<()> {
        let profile = session.profile()?;
        let role = profile.credential.open(&profile.library)?.role;
        ensure!(
            role == Role::Admin,
            Failure(Code::NotAuthorised, format!("this is a {role}'s profile; exporting takes an admin's"))
        );
        self.copy(session.reader(true)?)
    }

    pub fn copy(self, client: Client) -> Result<()> {
        let shown = self.dir.display();
        require_empty(&self.dir)?;
        let earlier = self.from.as_deref().map(export::Export::documents_in).transpose()?;
        let writer = Writer::create(&self.dir)?;

        let ledgers = Ledgers::within(&self.dir)?;
        let purged = self.restored.as_ref().and_then(|restored| restored.1.as_ref());
        let mut documents = Documents::new(&client, &writer, &ledgers, purged)?;
        let history = History::new(&client, &writer, purged);
        earlier.into_iter().flatten().try_for_each(|document| documents.note_earlier(document?))?;
        let mut copy = Copy { client: &client, documents, history, from: self.from.as_deref() };
        let (spooled, failure) = online(async {
            let catalog = newest_catalog(&client, None).await?;
            if let Some(from) = copy.from.take_if(|from| !seal::is_intact(from, &client.keyring())) {
                let why = "has been changed, or is not an export of this library by this release";
                eprintln!("warning: {} {why}, so everything is fetched", from.display());
            }
            copy.fill(catalog).await
        })??;

        let (Copy { mut documents, history, .. }, catalog) = (copy, spooled.excerpt(&BTreeMap::new()));
        documents.take_out_texts_of_the_purged()?;
        let (id, missing) = (catalog.id(), documents.count_missing()?);
        let (log, lacks_volumes) = (history.log(&catalog), history.missing(&catalog).next().is_some());
        let lacks = Lacks { documents: missing > 0, history: lacks_volumes || log.is_err() };
        let (log, failure) = match log {
            Ok(log) => (Some(log), failure),
            Err(error) => (None, failure.or(Some(error))),
        };
        let age_ms = catalog.archive().age_ms;
        let marks = catalog.archive().purge_marks().chain(purged.into_iter().flat_map(Purged::marks));
        let cover = Cover {
            library: client.members().library,
            snapshot: id.number,
            manifest: id.manifest,
            age_ms,
            collections: client.collections(),
            heritage: Some(export::Heritage::of(&client.members().roster)),
            purged: marks.filter_map(|mark| client.keyring().trace_in(mark)).collect(),
            restored: self.restored.as_ref().map(|restored| restored.0.clone()),
        };
        let end = (catalog.archive().log.entries, id.number);
        let purges = purged.and_then(|purged| purged.page(end, &documents.left_out, |name| documents.has(name)));
        let log = log.map(|log| log.chain(purges.map(Ok)));
        let (versions, slot_bytes, [mut count, mut odd, mut long]) =
            (history.versions(), client.limits().slot_bytes, [0; 3]);
        let lines = documents.lines(&spooled)?.inspect(|line| {
            let Ok(export::Document { saved, .. }) = line else { return };
            count += 1;
            odd += usize::from(saved.file.starts_with("other"));
            long += usize::from(saved.bytes > slot_bytes);
        });
        let written = writer.write_lists(lacks, &cover, log.into_iter().flatten(), &versions, lines);
        written.with_context(|| format!("cannot write the index in {shown}"))?;

        if let Some(failure) = failure {
            for missing in documents.missing()? {
                eprintln!("missing\t{}", crate::undo::shown(&missing?.0, &client.keyring()));
            }
            let seats = client.members().roster.scheme.seats;
            let what = match missing {
                0 => format!("All {count} documents were saved, but not all of the log and the earlier versions"),
                lost => {
                    format!("{lost} documents are missing, and {} lists the {count} that were saved", lacks.index())
                }
            };
            let why = match self.restored {
                None => format!("the export is incomplete; it takes {seats} whole servers. {what}"),
                Some(_) => format!("the export is incomplete. {what}"),
            };
            return Err(failure).context(why);
        }
        seal::put_on(&self.dir, &client.keyring())?;
        println!("Exported and verified snapshot {}: {count} documents, in {shown}.", id.number);
        println!("Its history has the log, and {} earlier versions.", versions.len());
        if !documents.left_out.is_empty() {
            println!("{} documents have been purged since, and were left out.", documents.left_out.len());
        }
        if odd > 0 {
            println!("{odd} have names that cannot be paths. They are in other/, and index.jsonl names them.");
        }
        if long > 0 && !self.restored.as_ref().is_some_and(|restored| restored.0.long_documents) {
            println!("{long} are longer than a slot. A library needs `tenant allow-long-documents` to hand them out.");
        }
        let damaged = BTreeSet::from_iter(documents.damaged().chain(history.damaged()));
        let why = format!("left out {damaged:?}: as they were uploaded, they do not expand to their declared lengths");
        ensure!(damaged.is_empty(), Failure(Code::Verification, why));
        Ok(())
    }
}

impl Copy<'_> {
    /// Makes the copy equal to one snapshot, and returns its catalog, with why some of it is missing if it is.
    ///
    /// The servers hold that snapshot for us, so writes cost nothing. A purge ends their holding, as may restarts and full
    /// disks. We then move on to the newest snapshot, and fetch what that has changed.
    async fn fill(
        &mut self,
        mut spooled: SpooledCatalog,
    ) -> Result<(SpooledCatalog, Option<lanternfold_client::Error>)> {
        let (client, mut fewest, mut fruitless) = (self.client, usize::MAX, 0);
        loop {
            // Only the changes, which come quickly enough for the servers still to have all of the snapshot.
            spooled = newest_catalog(client, Some(spooled)).await?;
            let catalog = spooled.excerpt(&BTreeMap::new());
            let Some(failure) = client.admin().holding(catalog.snapshot(), self.fetch(&spooled, &catalog)).await??
            else {
                return Ok((spooled, None));
            };
            let missing = self.missing(&catalog)?;
            (fewest, fruitless) = if missing < fewest { (missing, 0) } else { (fewest, fruitless + 1) };
            if fruitless == FRUITLESS_ROUNDS {
                let failure = self.salvage(&spooled, &catalog).await?.unwrap_or(failure);
                let is_whole = self.missing(&catalog)? == 0;
                return Ok((spooled, (!is_whole).then_some(failure)));
            }
            tokio::time::sleep(Duration::from_millis(500) * fruitless).await;
        }
    }

    /// Fetches what is missing of this snapshot, for as long as a pass brings any. Returns why some is left, if any is.
    async fn fetch(
        &mut self,
        spooled: &SpooledCatalog,
        catalog: &Catalog,
    ) -> Result<Option<lanternfold_client::Error>> {
        let count = self.documents.survey(spooled, self.from).await?;
        if let Some(from) = self.from.take() {
            println!("{count} documents are as they were in {}.", from.display());
            self.history.take_over(catalog, from)?;
        }
        self.history.drop_outdated(catalog)?;
        loop {
            let before = self.missing(catalog)?;
            let failure = self.documents.fetch_missing(spooled).await?;
            let failure = self.history.fetch_missing(catalog).await?.or(failure);
            if failure.is_none() || self.missing(catalog)? == before {
                return Ok(failure);
            }
        }
    }

    /// Takes what is missing from wherever it lay before. Returns why it could not look there, if it could not.
    async fn salvage(
        &mut self,
        spooled: &SpooledCatalog,
        catalog: &Catalog,
    ) -> Result<Option<lanternfold_client::Error>> {
        let names = self.documents.missing()?.map(|missing| Ok(missing?.0)).collect::<Result<_>>()?;
        let volumes = self.history.missing(catalog).map(|(_, volume)| volume.coded.root).collect();
        let remnants = match self.client.admin().remnants_at_hand(catalog, names, volumes).await {
            Ok(remnants) => remnants,
            Err(error) => return Ok(Some(error)),
        };
        self.documents.salvage(spooled, remnants.documents)?;
        self.history.salvage(catalog, remnants.versions).await
    }

    /// How many documents and volumes.
    fn missing(&self, catalog: &Catalog) -> Result<usize> {
        Ok(self.documents.count_missing()? + self.history.missing(catalog).count())
    }
}

/// The servers that this device knows may have been retired and switched off since its last export.
async fn newest_catalog(client: &Client, earlier: Option<SpooledCatalog>) -> Result<SpooledCatalog> {
    let fetch = || with_catalog_bar(client, client.admin().catalog_to_export(earlier.clone()));
    Ok(match fetch().await {
        Err(_) if client.admin().find_newer_roster().await? => fetch().await,
        outcome => outcome,
    }?)
}
