//! The tenant's way out. It reads coded pieces instead of making retrievals, so as few servers will do as a stripe has
//! seats. They see that everything is read, which tells them nothing.

mod documents;
mod history;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternfold_client::Client;
use lanternfold_export::{self as export, Cover, Lacks, Writer};
use lanternfold_node::settings::require_empty;
use lanternfold_protocol::catalog::Catalog;
use lanternfold_protocol::trust::Role;

use self::documents::Documents;
use self::history::History;
use crate::exit::{Code, Failure};
use crate::session::{Session, online};
use crate::terminal::with_catalog_bar;

/// Rounds in a row that may leave no less missing than the best before them.
const FRUITLESS_ROUNDS: u32 = 3;

#[derive(clap::Args)]
pub struct Export {
    /// A new folder. It gets documents/, texts/ for the texts of long PDFs, other/ and other-texts/ for names that are no paths, history/ for the log and the earlier versions, and last of all index.jsonl
    dir: PathBuf,
    /// An earlier export. What has not changed since is checked there and linked or copied, and only the rest is fetched
    #[arg(long, value_name = "EARLIER")]
    from: Option<PathBuf>,
}

/// The export so far.
struct Copy<'a> {
    client: &'a Client,
    documents: Documents<'a>,
    history: History<'a>,
}

impl Export {
    pub fn to(dir: PathBuf) -> Self {
        Self { dir, from: None }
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

        let (documents, history) = (Documents::new(&client, &writer), History::new(&client, &writer));
        let mut copy = Copy { client: &client, documents, history };
        let (catalog, failure) = online(async {
            let catalog = newest_catalog(&client, None).await?;
            if let Some((from, earlier)) = self.from.as_deref().zip(earlier) {
                let count = copy.documents.take_over(&catalog, from, earlier)?;
                println!("{count} documents are as they were in {}.", from.display());
                copy.history.take_over(&catalog, from)?;
            }
            copy.fill(catalog).await
        })??;

        let Copy { documents, history, .. } = copy;
        let (id, missing) = (catalog.id(), Vec::from_iter(documents.missing(&catalog).map(|listed| listed.name)));
        let (log, lacks_volumes) = (history.log(&catalog), history.missing(&catalog).next().is_some());
        let lacks = Lacks { documents: !missing.is_empty(), history: lacks_volumes || log.is_err() };
        let (log, failure) = match log {
            Ok(log) => (log, failure),
            Err(mismatch) => (Vec::new(), failure.or(Some(lanternfold_client::Error::Verification(mismatch)))),
        };
        let age_ms = catalog.archive().age_ms;
        let mut export = export::Export {
            dir: self.dir.clone(),
            cover: Cover { library: client.members().library, snapshot: id.number, manifest: id.manifest, age_ms },
            documents: documents.lines(&catalog),
            log,
            versions: history.versions(),
        };
        export.write_lists(lacks).with_context(|| format!("cannot write the index in {shown}"))?;

        let saved = &export.documents;
        if let Some(failure) = failure {
            missing.iter().for_each(|name| eprintln!("missing\t{name}"));
            let (count, seats) = (saved.len(), client.members().roster.scheme.seats);
            let what = match missing.len() {
                0 => format!("All {count} documents were saved, but not all of the log and the earlier versions"),
                lost => {
                    format!("{lost} documents are missing, and {} lists the {count} that were saved", lacks.index())
                }
            };
            let why = format!("the export is incomplete; it takes {seats} whole servers. {what}");
            return Err(failure).context(why);
        }
        println!("Exported and verified snapshot {}: {} documents, in {shown}.", id.number, saved.len());
        println!("Its history has the log, and {} earlier versions.", export.versions.len());
        match saved.iter().filter(|it| it.saved.file.starts_with("other")).count() {
            0 => {}
            odd => println!("{odd} have names that cannot be paths. They are in other/, and index.jsonl names them."),
        }
        match saved.iter().filter(|it| it.saved.bytes > client.limits().slot_bytes).count() {
            0 => {}
            long => {
                println!(
                    "{long} are longer than a slot. A library needs `tenant allow-long-documents` to hand them out."
                )
            }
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
    async fn fill(&mut self, mut catalog: Catalog) -> Result<(Catalog, Option<lanternfold_client::Error>)> {
        let (client, mut fewest, mut fruitless) = (self.client, usize::MAX, 0);
        loop {
            // Only the changes, which come quickly enough for the servers still to have all of the snapshot.
            catalog = newest_catalog(client, Some(catalog)).await?;
            self.documents.drop_outdated(&catalog)?;
            self.history.drop_outdated(&catalog)?;
            let Some(failure) = client.admin().holding(catalog.snapshot(), self.fetch(&catalog)).await?? else {
                return Ok((catalog, None));
            };
            let missing = self.missing(&catalog);
            (fewest, fruitless) = if missing < fewest { (missing, 0) } else { (fewest, fruitless + 1) };
            if fruitless == FRUITLESS_ROUNDS {
                self.documents.salvage(&catalog).await?;
                let is_whole = self.missing(&catalog) == 0;
                return Ok((catalog, (!is_whole).then_some(failure)));
            }
            tokio::time::sleep(Duration::from_millis(500) * fruitless).await;
        }
    }

    /// Fetches what is missing of this snapshot, for as long as a pass brings any. Returns why some is left, if any is.
    async fn fetch(&mut self, catalog: &Catalog) -> Result<Option<lanternfold_client::Error>> {
        loop {
            let before = self.missing(catalog);
            let failure = self.documents.fetch_missing(catalog).await?;
            let failure = self.history.fetch_missing(catalog).await?.or(failure);
            if failure.is_none() || self.missing(catalog) == before {
                return Ok(failure);
            }
        }
    }

    /// How many documents and volumes.
    fn missing(&self, catalog: &Catalog) -> usize {
        self.documents.missing(catalog).count() + self.history.missing(catalog).count()
    }
}

/// The servers that this device knows may have been retired and switched off since its last export.
async fn newest_catalog(client: &Client, earlier: Option<Catalog>) -> Result<Catalog> {
    let fetch = || with_catalog_bar(client, client.admin().catalog_to_export(earlier.clone()));
    Ok(match fetch().await {
        Err(_) if client.admin().find_newer_roster().await? => fetch().await,
        outcome => outcome,
    }?)
}
