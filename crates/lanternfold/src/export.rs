//! The tenant's way out. It reads coded pieces instead of making retrievals, so as few servers will do as a stripe has
//! seats. They see that everything is read, which tells them nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use lanternfold_client::{Client, Error, Name, Remnant};
use lanternfold_intake::details::List;
use lanternfold_node::bad_input;
use lanternfold_node::settings::{create_folder, require_empty};
use lanternfold_protocol::catalog::{Catalog, Listed, Listing};
use lanternfold_protocol::trust::{Digest, Role};
use serde::Deserialize;
use serde_json::json;

use crate::exit::{Code, Failure};
use crate::get::below;
use crate::session::{Session, online};
use crate::terminal::{bar, with_catalog_bar};

/// Rounds in a row that may bring none of the documents that the round before could not read.
const FRUITLESS_ROUNDS: u32 = 3;
/// Rounds that writes may outrun before one leaves fewer documents missing than any before it.
const OUTRUN_ROUNDS: u32 = 10;

#[derive(clap::Args)]
pub struct Export {
    /// A new folder. It gets documents/, texts/ for the texts of long PDFs, other/ and other-texts/ for names that are no paths, and last of all index.jsonl
    dir: PathBuf,
    /// An earlier export. What has not changed since is checked there and linked or copied, and only the rest is fetched
    #[arg(long, value_name = "EARLIER")]
    from: Option<PathBuf>,
}

/// The export so far.
struct Copy<'a> {
    dir: &'a Path,
    saved: BTreeMap<String, Saved>,
}

/// What the next export needs of a line of the index.
#[derive(Deserialize)]
struct Earlier {
    name: String,
    file: PathBuf,
    sha256: Digest,
    stripes: Vec<Digest>,
}

struct Saved {
    /// The digests of the stripes that its parts were read from. While those stay, so does the document.
    stripes: Vec<Digest>,
    /// `None` if its writer stored what does not expand.
    file: Option<Written>,
}

struct Written {
    /// Within the export's folder.
    path: PathBuf,
    bytes: usize,
    sha256: Digest,
}

/// How an export is getting on, from one snapshot to the next.
#[derive(Default)]
struct Rounds {
    fruitless: u32,
    outrun: u32,
    fewest: Option<usize>,
    /// What the last round left missing, and in which stripes.
    unread: BTreeMap<Name, Vec<Digest>>,
}

impl Rounds {
    /// Takes in what a round has left missing. Returns whether another is worth trying.
    fn go_on(&mut self, now: BTreeMap<Name, Vec<Digest>>, is_outrun: bool) -> bool {
        // New uploads are no progress, or they would keep this going for ever beside a stripe that is lost.
        let has_gained = self.unread.keys().any(|name| !now.contains_key(name));
        let has_stuck = self.unread.iter().any(|(name, stripes)| now.get(name) == Some(stripes));
        let is_nearer = self.fewest.is_none_or(|fewest| now.len() < fewest);
        self.fruitless = if has_gained && (is_nearer || !has_stuck) { 0 } else { self.fruitless + 1 };
        self.outrun = if is_nearer { 0 } else { self.outrun + u32::from(is_outrun) };
        (self.fewest, self.unread) = (if is_nearer { Some(now.len()) } else { self.fewest }, now);
        self.fruitless <= FRUITLESS_ROUNDS && self.outrun < OUTRUN_ROUNDS
    }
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
        require_empty(&self.dir)?;
        let earlier = self.from.as_deref().map(read_index).transpose()?;
        create_folder(&self.dir)?;

        let mut copy = Copy { dir: &self.dir, saved: BTreeMap::new() };
        let client = session.reader(true)?;
        let (catalog, failure) = online(async {
            if let Some((from, earlier)) = self.from.as_deref().zip(earlier) {
                let catalog = newest_catalog(&client).await?;
                copy.take_over(&client, &catalog, from, earlier)?;
                println!("{} documents are as they were in {}.", copy.saved.len(), from.display());
            }
            copy.fill(&client).await
        })??;
        let snapshot = catalog.snapshot();
        let index = if failure.is_some() { "index.partial.jsonl" } else { "index.jsonl" };
        copy.write_index(index, catalog.listing()).with_context(|| format!("cannot write the index in {shown}"))?;
        if let Some(failure) = failure {
            let missing = copy.missing(&catalog).inspect(|listed| eprintln!("missing\t{}", listed.name)).count();
            let (saved, seats) = (copy.files().count(), client.members().roster.scheme.seats);
            return Err(failure).context(format!(
                "the export is incomplete; it takes {seats} whole servers of a cell. {missing} documents are missing, \
                 and {index} lists the {saved} that were saved"
            ));
        }
        println!("Exported and verified snapshot {snapshot}: {} documents, in {shown}.", copy.files().count());
        match copy.files().filter(|(_, file)| file.path.starts_with("other")).count() {
            0 => {}
            odd => println!("{odd} have names that cannot be paths. They are in other/, and index.jsonl names them."),
        }
        match copy.files().filter(|(_, file)| file.bytes > client.limits().slot_bytes).count() {
            0 => {}
            long => {
                println!("{long} are longer than a slot. A library needs `tenant allow-long-documents` to import them.")
            }
        }
        let damaged: Vec<_> =
            copy.saved.iter().filter(|(_, saved)| saved.file.is_none()).map(|(name, _)| name).collect();
        let why = format!("left out {damaged:?}: as they were uploaded, they do not expand to their declared lengths");
        ensure!(damaged.is_empty(), Failure(Code::Verification, why));
        Ok(())
    }
}

impl Copy<'_> {
    /// Makes the copy equal to one snapshot, and returns its catalog, with why some of it is missing if it is. Servers soon
    /// drop the stripes that writes replace, so if any could not be read, it moves on to the newest snapshot and fetches
    /// what that changed. If that would gain too little, it first tries to finish the snapshot that it has.
    async fn fill(&mut self, client: &Client) -> Result<(Catalog, Option<Error>)> {
        let mut rounds = Rounds::default();
        loop {
            let catalog = newest_catalog(client).await?;
            self.drop_outdated(client, &catalog)?;
            let wanted = self.missing(&catalog).count();
            let Some(failure) = self.fetch_missing(client, &catalog).await? else { return Ok((catalog, None)) };
            let is_outrun = is_outrun(client, &catalog, wanted).await;
            if is_outrun && self.finish_as_of(client, &catalog).await? {
                return Ok((catalog, None));
            }
            let place = |name: &str| Some((Name::new(name).ok()?, client.admin().stripes_of(&catalog, name)));
            let now: BTreeMap<_, _> = self.missing(&catalog).filter_map(|listed| place(listed.name)).collect();
            if is_outrun {
                eprintln!(
                    "lanternfold: {} documents of snapshot {} could not be read, and writes have changed much since. If \
                     this recurs, the export cannot keep up with them: pause the writers, or export nearer the servers",
                    now.len(),
                    catalog.snapshot()
                );
            }
            if !rounds.go_on(now, is_outrun) {
                self.salvage(client, &catalog, rounds.unread.into_keys().collect()).await?;
                let is_whole = self.missing(&catalog).next().is_none();
                return Ok((catalog, (!is_whole).then_some(failure)));
            }
            tokio::time::sleep(Duration::from_millis(500) * rounds.fruitless.saturating_sub(1)).await;
        }
    }

    /// Fetches what is missing from where later writes have put it. Returns whether that was all.
    async fn finish_as_of(&mut self, client: &Client, catalog: &Catalog) -> Result<bool> {
        let missing: Vec<_> = self.missing(catalog).collect();
        let progress = bar("Exporting", "{percent}%", missing.len() as u64);
        let take = |listed, bytes| self.add(client, catalog, listed, bytes).map(|()| progress.inc(1));
        client.admin().read_as_of(catalog, missing.into_iter(), take).await?;
        Ok(self.missing(catalog).next().is_none())
    }

    fn add(&mut self, client: &Client, catalog: &Catalog, listed: Listed, bytes: Option<Vec<u8>>) -> Result<()> {
        let Listed { name, is_text, .. } = listed;
        let file = bytes.map(|bytes| save(self.dir, is_text, name, &bytes, None)).transpose()?;
        self.saved.insert(name.into(), Saved { stripes: client.admin().stripes_of(catalog, name), file });
        Ok(())
    }

    /// Takes what it can from the stripes that the unreadable ones replaced. An earlier version goes into older/.
    async fn salvage(&mut self, client: &Client, catalog: &Catalog, names: BTreeSet<Name>) -> Result<()> {
        let remnants = client.admin().remnants_at_hand(catalog.id(), names).await.unwrap_or_default();
        for (name, Remnant { bytes, is_current }) in remnants {
            let (is_text, name) = (catalog.get(&name).is_some_and(|entry| entry.is_text), name.as_str());
            if is_current {
                let file = Some(save(self.dir, is_text, name, &bytes, None)?);
                self.saved.insert(name.into(), Saved { stripes: client.admin().stripes_of(catalog, name), file });
            } else {
                save(&self.dir.join("older"), is_text, name, &bytes, None)?;
            }
        }
        Ok(())
    }

    fn missing<'a>(&self, catalog: &'a Catalog) -> impl Iterator<Item = Listed<'a>> {
        catalog.listing().iter().filter(|listed| !self.saved.contains_key(listed.name))
    }

    /// Takes from an earlier export the documents whose stripes are unchanged, and whose files there are still sound.
    fn take_over(&mut self, client: &Client, catalog: &Catalog, from: &Path, earlier: Vec<Earlier>) -> Result<()> {
        for Earlier { name, file, sha256, stripes } in earlier {
            let (Some(listed), source) = (catalog.listing().get(&name), from.join(file)) else { continue };
            if stripes == client.admin().stripes_of(catalog, &name)
                && !self.saved.contains_key(&name)
                && let Some(bytes) = fs::read(&source).ok().filter(|bytes| Digest::of(bytes) == sha256)
            {
                let file = Some(save(self.dir, listed.is_text, &name, &bytes, Some(&source))?);
                self.saved.insert(name, Saved { stripes, file });
            }
        }
        Ok(())
    }

    fn drop_outdated(&mut self, client: &Client, catalog: &Catalog) -> Result<()> {
        let is_outdated = |name: &String, old: &mut Saved| client.admin().stripes_of(catalog, name) != old.stripes;
        let mut files = self.saved.extract_if(.., is_outdated).filter_map(|(_, old)| old.file);
        Ok(files.try_for_each(|file| fs::remove_file(self.dir.join(file.path)))?)
    }

    /// Returns why a stripe could not be read, if any could not.
    async fn fetch_missing(&mut self, client: &Client, catalog: &Catalog) -> Result<Option<Error>> {
        let missing: Vec<_> = self.missing(catalog).collect();
        let progress = bar("Exporting", "{percent}%", missing.len() as u64);
        let (mut documents, mut failure) =
            (std::pin::pin!(client.admin().read_openly(catalog, missing.into_iter())), None);
        while let Some(outcome) = documents.next().await {
            match outcome {
                Ok((listed, bytes)) => self.add(client, catalog, listed, bytes).map(|()| progress.inc(1))?,
                Err(error) => failure = Some(error),
            }
        }
        Ok(failure)
    }

    /// Each document's name and file.
    fn files(&self) -> impl Iterator<Item = (&str, &Written)> {
        self.saved.iter().filter_map(|(name, saved)| Some((&**name, saved.file.as_ref()?)))
    }

    /// Whether the library has a text of this document that could not be saved. An import then makes one anew.
    fn lacks_text_of(&self, name: &str, listing: &Listing) -> bool {
        let Some(text) = Name::new(name).ok().and_then(|name| name.of_text()) else { return false };
        listing.get(text.as_str()).is_some_and(|listed| listed.is_text)
            && self.saved.get(text.as_str()).is_none_or(|saved| saved.file.is_none())
    }

    /// Written once everything else is durable, so a folder with index.jsonl is a whole export.
    fn write_index(&self, file: &str, listing: &Listing) -> std::io::Result<()> {
        rustix::fs::syncfs(File::open(self.dir)?)?;
        let line = |(name, Written { path, bytes, sha256 }): (&str, &Written)| {
            let details = listing.get(name).map(|listed| listed.details.owned()).unwrap_or_default();
            let mut line = json!(details.view().fields());
            line["guessed"] = json!(details.guessed());
            (line["name"], line["file"], line["bytes"]) = (json!(name), json!(path), json!(bytes));
            (line["sha256"], line["stripes"]) = (json!(sha256), json!(self.saved[name].stripes));
            (line["snapshot"], line["hashed"]) = (json!(listing.snapshot()), json!(true));
            if self.lacks_text_of(name, listing) {
                line["text_missing"] = json!(true);
            }
            format!("{line}\n")
        };
        let (path, index) = (self.dir.join(file), self.files().map(line).collect::<String>());
        let hash = format!("{}  {file}\n", Digest::of(index.as_bytes()));
        lanternfold_disk::replace(&List::hash_file(&path), hash.as_bytes())?;
        lanternfold_disk::replace(&path, index.as_bytes())
    }
}

/// The servers that this device knows may have been retired and switched off since its last export.
async fn newest_catalog(client: &Client) -> Result<Catalog> {
    let fetch = || with_catalog_bar(client, client.admin().catalog(None));
    Ok(match fetch().await {
        Err(_) if client.admin().find_newer_roster().await? => fetch().await,
        outcome => outcome,
    }?)
}

/// Whether the stripes that writes have changed since `catalog` hold more than half as many documents as were `wanted` of it.
async fn is_outrun(client: &Client, catalog: &Catalog, wanted: usize) -> bool {
    let Ok(newest) = client.admin().catalog(Some(catalog.clone())).await else { return false };
    let digest = |catalog: &Catalog, at: usize| Some(catalog.stripes().get(at)?.as_ref()?.digest);
    let changed = (0..newest.stripes().len()).filter(|&at| digest(&newest, at) != digest(catalog, at)).count();
    2 * changed * client.members().roster.scheme.seats > wanted
}

/// The lines of a whole export's index.
fn read_index(dir: &Path) -> Result<Vec<Earlier>> {
    let read = || -> Result<_> {
        let index = List::read_index(&dir.join("index.jsonl"))?;
        Ok(index.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
    };
    read().map_err(|why| bad_input!("{} is not a whole export: {why}", dir.display()).into())
}

/// Makes the file, as a link to `same` if there is such a file and the file system allows. A name goes under its hash if
/// it would lead out of the folder, or if the file system will not have it: too long, the same as another but for case, or
/// both a file and a folder.
fn save(dir: &Path, is_text: bool, name: &str, document: &[u8], same: Option<&Path>) -> Result<Written> {
    let create = |file: PathBuf| {
        fs::create_dir_all(dir.join(file.with_file_name("")))?;
        let is_linked = same.is_some_and(|same| !same.is_symlink() && fs::hard_link(same, dir.join(&file)).is_ok());
        Ok::<_, anyhow::Error>(((!is_linked).then(|| File::create_new(dir.join(&file))).transpose()?, file))
    };
    // Putting documents/ and other/ into a library brings the texts along, tied to their PDFs again.
    let (folder, other) = if is_text { ("texts", "other-texts") } else { ("documents", "other") };
    let by_hash = |_| create(Path::new(other).join(Digest::of(name.as_bytes()).to_string()));
    let path = below(Path::new(folder), name).and_then(create).or_else(by_hash).and_then(|(handle, file)| {
        handle.map(|mut handle| handle.write_all(document)).transpose()?;
        Ok(file)
    });
    let path = path.with_context(|| format!("cannot write into {}", dir.display()))?;
    Ok(Written { path, bytes: document.len(), sha256: Digest::of(document) })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of these rounds are followed by another. Each leaves so many other documents missing than the last.
    fn rounds_after(missing: impl Iterator<Item = usize>, is_outrun: bool) -> usize {
        let mut rounds = Rounds::default();
        let left = |round, count| (0..count).map(move |at| (Name::new(&format!("{round}/{at}")).unwrap(), Vec::new()));
        missing.enumerate().take_while(|&(round, count)| rounds.go_on(left(round, count).collect(), is_outrun)).count()
    }

    #[test]
    fn an_export_that_writes_keep_outrunning_ends_unless_it_gets_nearer() {
        assert_eq!(rounds_after([50, 60].into_iter().cycle().take(1000), true), OUTRUN_ROUNDS as usize);
        assert_eq!(rounds_after((1..=100).rev(), true), 100);
        // It is catching up with a large import.
        assert_eq!(rounds_after([1].into_iter().chain((2..=100).rev()), false), 100);
    }
}
