//! The tenant's way out. It reads coded pieces instead of making retrievals, so as few servers will do as a stripe has
//! seats. They see that everything is read, which tells them nothing.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use indicatif::ProgressBar;

use lanternfold_client::{Catalog, Client, Entry, Error, NameKey};
use lanternfold_disk::create_private_folder;
use lanternfold_gather::read_stripe;
use lanternfold_trust::{Digest, Role};

use crate::exit::{Code, Failure};
use crate::get::below;
use crate::session::{Session, online};
use crate::terminal::{bar, with_catalog_bar};

const STRIPES_AT_ONCE: usize = 8;
/// Rounds in a row that may bring no document before the export gives up.
const FRUITLESS_ROUNDS: u32 = 3;

#[derive(clap::Args)]
pub struct Export {
    /// A new folder. It gets documents/, other/ for names that are no paths, and last of all index.jsonl
    dir: PathBuf,
}

/// The export so far.
struct Copy<'a> {
    dir: &'a Path,
    saved: BTreeMap<String, Saved>,
}

struct Saved {
    /// The digest of the stripe that it was read from. While that stays, so does the document.
    stripe: Digest,
    bytes: usize,
    /// Within the export's folder.
    file: PathBuf,
}

impl Export {
    pub fn run(self, session: &Session) -> Result<()> {
        let (profile, shown) = (session.profile()?, self.dir.display());
        let role = profile.credential.open(&profile.library)?.role;
        ensure!(
            role == Role::Admin,
            Failure(Code::NotAuthorised, format!("this is a {role}'s profile; exporting takes an admin's"))
        );
        // Nothing that was there before, such as a link, can then lead a name elsewhere.
        let is_used = self.dir.read_dir().is_ok_and(|mut entries| entries.next().is_some());
        ensure!(!is_used, Failure::bad_input(format!("{shown} is not empty; name a new folder")));
        create_private_folder(&self.dir).with_context(|| format!("cannot create {shown}"))?;

        let mut copy = Copy { dir: &self.dir, saved: BTreeMap::new() };
        let snapshot = online(copy.fill(&session.reader(true)?))??;
        copy.write_index(snapshot).with_context(|| format!("cannot write the index in {shown}"))?;
        println!("Exported and verified snapshot {snapshot}: {} documents, in {shown}.", copy.saved.len());
        match copy.saved.values().filter(|saved| saved.file.starts_with("other")).count() {
            0 => {}
            odd => println!("{odd} have names that cannot be paths. They are in other/, and index.jsonl names them."),
        }
        Ok(())
    }
}

impl Copy<'_> {
    /// Makes the copy equal to one snapshot, and returns its number. Servers soon drop the stripes that writes replace,
    /// so if any could not be read, it moves on to the newest snapshot and fetches what that changed.
    async fn fill(&mut self, client: &Client) -> Result<u64> {
        let mut fruitless = 0;
        loop {
            with_catalog_bar(client, client.refresh()).await?;
            let catalog = client.catalog().expect("the catalog was just refreshed");
            self.drop_outdated(client, &catalog)?;
            let before = self.saved.len();
            let Some(failure) = self.fetch_missing(client, &catalog).await? else { return Ok(catalog.snapshot()) };
            fruitless = if self.saved.len() > before { 0 } else { fruitless + 1 };
            if fruitless == FRUITLESS_ROUNDS {
                let seats = client.scheme().seats;
                return Err(failure)
                    .context(format!("the export is incomplete; it takes {seats} whole servers of a cell"));
            }
            tokio::time::sleep(Duration::from_millis(500) * fruitless).await;
        }
    }

    fn drop_outdated(&mut self, client: &Client, catalog: &Catalog) -> Result<()> {
        let digest =
            |entry: Entry| Some(catalog.stripes()[client.scheme().stripe_and_seat(entry.slot).0].as_ref()?.digest);
        let current: BTreeMap<&str, Option<Digest>> =
            catalog.iter().map(|(name, entry)| (name, digest(entry))).collect();
        let is_outdated = |name: &String, old: &mut Saved| current.get(name.as_str()) != Some(&Some(old.stripe));
        Ok(self.saved.extract_if(.., is_outdated).try_for_each(|(_, old)| fs::remove_file(self.dir.join(old.file)))?)
    }

    /// Returns why a stripe could not be read, if any could not.
    async fn fetch_missing(&mut self, client: &Client, catalog: &Catalog) -> Result<Option<Error>> {
        let (fleet, scheme) = (client.fleet(), client.scheme());
        let mut by_stripe: BTreeMap<usize, Vec<(&str, Entry)>> = BTreeMap::new();
        for (name, entry) in catalog.iter() {
            by_stripe.entry(scheme.stripe_and_seat(entry.slot).0).or_default().push((name, entry));
        }
        by_stripe.retain(|_, seated| seated.iter().any(|(name, _)| !self.saved.contains_key(*name)));
        let progress: ProgressBar = bar("Exporting", "{percent}%", by_stripe.len() as u64);
        let read = async |(number, seated): (usize, Vec<(_, Entry)>)| {
            let stripe = catalog.stripes()[number].as_ref().expect("a stripe with a document has a version");
            read_stripe(&fleet, stripe).await.map(|documents| (stripe.digest, seated, documents))
        };
        let (mut stripes, mut failure) =
            (futures::stream::iter(by_stripe).map(read).buffer_unordered(STRIPES_AT_ONCE), None);
        while let Some(outcome) = stripes.next().await {
            progress.inc(1);
            let Ok((stripe, seated, documents)) = outcome.map_err(|refusal| failure = Some(refusal.into())) else {
                continue;
            };
            for (name, entry) in seated {
                let document = documents[scheme.stripe_and_seat(entry.slot).1].as_ref();
                let Some(document) = document.filter(|document| document.name == NameKey::of(name)) else {
                    return Err(Error::Verification(format!("{name:?} is not where the catalog has it")).into());
                };
                if !self.saved.contains_key(name) {
                    let file = save(self.dir, name, &document.bytes)?;
                    self.saved.insert(name.into(), Saved { stripe, bytes: document.bytes.len(), file });
                }
            }
        }
        Ok(failure)
    }

    /// Written once everything else is durable, so a folder with an index is a whole export.
    fn write_index(&self, snapshot: u64) -> std::io::Result<()> {
        rustix::fs::syncfs(File::open(self.dir)?)?;
        let line = |(name, Saved { bytes, file, .. }): (&String, &Saved)| {
            format!("{}\n", serde_json::json!({"name": name, "file": file, "bytes": bytes, "snapshot": snapshot}))
        };
        lanternfold_disk::replace(
            &self.dir.join("index.jsonl"),
            self.saved.iter().map(line).collect::<String>().as_bytes(),
        )
    }
}

/// Returns the file, within `dir`. A name goes under its hash if it would lead out of the folder, or if the file system
/// will not have it: too long, the same as another but for case, or both a file and a folder.
fn save(dir: &Path, name: &str, document: &[u8]) -> Result<PathBuf> {
    let create = |file: PathBuf| {
        fs::create_dir_all(dir.join(file.with_file_name("")))?;
        Ok::<_, anyhow::Error>((File::create_new(dir.join(&file))?, file))
    };
    let by_hash = |_| create(Path::new("other").join(Digest::of(name.as_bytes()).to_string()));
    let written = below(Path::new("documents"), name).and_then(create).or_else(by_hash);
    let written = written.and_then(|(mut handle, file)| Ok(handle.write_all(document).map(|()| file)?));
    written.with_context(|| format!("cannot write into {}", dir.display()))
}
