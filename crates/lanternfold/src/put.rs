mod outage;

use std::collections::BTreeSet;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::StreamExt;
use lanternfold_client::{Client, Details, EarlierDetails, Error, Fields, MAX_PARTS, Name, Receipt};
use lanternfold_intake::details::{self, List};
use lanternfold_intake::pdf::Sandbox;
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::WRITES_UNDER_WAY;
use lanternfold_protocol::catalog::Limits;
use lanternfold_protocol::trust::Digest;
use tokio::sync::{Semaphore, watch};
use walkdir::WalkDir;

use self::outage::{Prospects, settle_last};
use crate::exit::{self, Code, Failure};
use crate::open::pdf_command;
use crate::session::{Session, online};
use crate::terminal::bar;

const PDFS_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct Put {
    /// A file is named as it is, and the files in a folder by their paths below it
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Another name for a single file
    #[arg(long)]
    name: Option<String>,
    /// A CSV or JSON list with `name` and any of `title`, `citations`, `docket`, `court` and `date`, or an export's
    /// index.jsonl. What it leaves out is read from the document itself
    #[arg(long, value_name = "LIST")]
    details: Option<PathBuf>,
    /// Drop the details that these names had [default: those that a writer gave stay, unless the list gives others]
    #[arg(long)]
    clear_details: bool,
}

#[derive(clap::Args)]
pub struct Rm {
    name: String,
}

struct Upload {
    path: PathBuf,
    name: Name,
    bytes: u64,
    /// What the list says of it, if it is in the list.
    given: Option<Fields>,
    /// What the list says that its bytes hash to.
    sha256: Option<Digest>,
    earlier: EarlierDetails,
}

impl Put {
    pub fn run(self, session: &Session) -> Result<()> {
        let is_one_file = self.paths.len() == 1 && !self.paths[0].is_dir();
        require!(self.name.is_none() || is_one_file, "--name takes a single file");
        let profile = session.profile()?;
        // One wait for all to settle, in place of one for each.
        let client = session.writer()?.provisional();
        let read = |path: &Path| List::read(path).map_err(|why| bad_input!("{}: {why}", path.display()));
        let details = self.details.as_deref().map(read).transpose()?;
        let (mut uploads, mut codes) = self.list(details.as_ref());
        let unlisted = uploads.iter().filter(|upload| upload.given.is_none()).count();
        if details.is_some() && unlisted > 0 {
            eprintln!("lanternfold: the list of details has no entry for {unlisted} of the {} files", uploads.len());
        }
        let total = uploads.len() + codes.len();
        // Documents of one size share stripes, so in this order each stripe is written about once.
        uploads.sort_by_key(|upload| upload.bytes);

        let rate = profile.credential.open(&profile.library)?.retrievals_per_second;
        let at_once = writes_at_once(rate);
        let progress = bar("Uploading", "{bytes} of {total_bytes}", uploads.iter().map(|upload| upload.bytes).sum());
        let pdfs = Sandbox::new(pdf_command()?, lanternfold_node::cores().min(PDFS_AT_ONCE));
        let (free_slots, mut stored) = (Semaphore::new(at_once), 0);
        let (prospects, (newest, to_settle)) = (Prospects::default(), watch::channel(0));
        let send_all = async {
            let mut outcomes = futures::stream::iter(&uploads)
                .map(async |upload| (upload, upload.send(&client, &pdfs, &free_slots, &prospects).await))
                .buffer_unordered(at_once);
            let mut last = None;
            while let Some((upload, outcome)) = outcomes.next().await {
                progress.inc(upload.bytes);
                match outcome {
                    Ok(Receipt { snapshot, .. }) => {
                        stored += 1;
                        if Some(snapshot) > last {
                            last = Some(snapshot);
                            newest.send_replace(snapshot);
                        }
                    }
                    Err(error) if matches!(error.downcast_ref(), Some(Error::NotAuthorised(_))) => return Err(error),
                    Err(error) => codes.push(progress.suspend(|| complain(&upload.path, &error))),
                }
            }
            drop(newest);
            Ok(())
        };
        let settle = async { Ok(settle_last(to_settle, async |snapshot| client.settle(snapshot).await).await?) };
        online(async { tokio::try_join!(biased; send_all, settle) })??;
        drop(progress);
        if stored > 0 || total == 0 {
            eprintln!("Stored {stored} document{}.", if stored == 1 { "" } else { "s" });
        }
        let (limits, longest) = (client.limits(), Limits { parts: MAX_PARTS, ..client.limits() });
        let needs_long = |upload: &&Upload| limits.admit(upload.bytes).is_err() && longest.admit(upload.bytes).is_ok();
        if let count @ 1.. = uploads.iter().filter(needs_long).count() {
            eprintln!(
                "lanternfold: {count} of the files would fit if the library took long documents. The tenant can run \
                 `lanternfold tenant allow-long-documents`, `tenant sign` and `tenant publish`; then repeat this command"
            );
        }
        exit::summary(&codes, total)
    }

    /// What can be uploaded, and the exit code of each file that cannot.
    fn list(&self, details: Option<&List>) -> (Vec<Upload>, Vec<Code>) {
        let (mut uploads, mut codes, mut names) = (Vec::new(), Vec::new(), BTreeSet::new());
        for root in &self.paths {
            for found in WalkDir::new(root).follow_links(true).sort_by_file_name() {
                let path =
                    found.as_ref().map_or_else(|error| error.path().unwrap_or(root), |entry| entry.path()).to_owned();
                let upload = match found {
                    Ok(entry) if entry.file_type().is_dir() || (entry.depth() > 0 && !entry.file_type().is_file()) => {
                        continue;
                    }
                    Ok(_) => self.describe(root, &path, details),
                    Err(error) => {
                        Err(bad_input!("{}", error.io_error().map_or(error.to_string(), ToString::to_string)).into())
                    }
                };
                match upload {
                    Ok(upload) if names.insert(upload.name.clone()) => uploads.push(upload),
                    Ok(_) => codes.push(complain(&path, &bad_input!("another of the files has the same name").into())),
                    Err(error) => codes.push(complain(&path, &error)),
                }
            }
        }
        let folders = self.paths.iter().filter(|root| root.is_dir());
        for row in folders.flat_map(|root| details.into_iter().flat_map(|list| list.expected_of(root))) {
            if row.name.as_deref().and_then(|name| Name::new(name).ok()).is_some_and(|name| names.insert(name)) {
                let why = bad_input!("the export's index lists it, but it is not among the files to upload");
                codes.push(complain(Path::new(row.file.as_deref().unwrap_or_default()), &why.into()));
            }
        }
        (uploads, codes)
    }

    fn describe(&self, root: &Path, path: &Path, details: Option<&List>) -> Result<Upload> {
        let own =
            if path == root { path.file_name().unwrap_or_default() } else { path.strip_prefix(root)?.as_os_str() };
        let row = details.and_then(|list| list.find(path, self.name.as_deref().or(own.to_str())));
        let name = self.name.as_deref().or(row.and_then(|row| row.name.as_deref())).or(own.to_str());
        let name = name.ok_or_else(|| bad_input!("its name is not Unicode; give it one with --name"))?;
        let is_stray = row.is_none() && details.is_some_and(|list| list.is_in_export(path));
        require!(!is_stray, "the export's index does not list it, so it cannot be checked; the index may be cut short");
        let (given, sha256) = (row.map(|row| row.fields.clone()), row.and_then(|row| row.sha256));
        let earlier = if self.clear_details { EarlierDetails::Clear } else { EarlierDetails::Keep };
        Ok(Upload { path: path.into(), name: Name::new(name)?, bytes: path.metadata()?.len(), given, sha256, earlier })
    }
}

impl Upload {
    async fn send(
        &self,
        client: &Client,
        pdfs: &Sandbox,
        free_slots: &Semaphore,
        prospects: &Prospects,
    ) -> Result<Receipt> {
        let slot_bytes = client.limits().slot_bytes;
        client.steps().admit(self.bytes).await?;
        // A librarian sets aside memory for a writer by the byte.
        let _slots = free_slots.acquire_many(self.bytes.div_ceil(slot_bytes as u64).max(1) as u32).await?;
        prospects.check()?;
        let mut document = Vec::with_capacity(self.bytes as usize);
        // A pipe has no size to check beforehand.
        let read = std::fs::File::open(&self.path)
            .and_then(|file| file.take((MAX_PARTS * slot_bytes) as u64 + 1).read_to_end(&mut document));
        read.map_err(|why| bad_input!("{why}")).context("cannot read it")?;
        let is_sound = self.sha256.is_none_or(|sha256| sha256 == Digest::of(&document));
        require!(is_sound, "it is damaged or was changed: its SHA-256 is not the one in the list");
        let document = Bytes::from(document);
        let details = Details::new(&self.given.clone().unwrap_or_default())?;
        let heading = details::heading(&document, pdfs).await;
        let text = pdfs.text(document.clone());
        // Again, since it may have waited for its turn to be parsed.
        prospects.check()?;
        let outcome = client.put_with(self.name.clone(), document, details, heading, self.earlier, text).await;
        prospects.note(&outcome);
        Ok(outcome?)
    }
}

fn complain(path: &Path, error: &anyhow::Error) -> Code {
    eprintln!("lanternfold: {}: {error:#}", path.display());
    exit::code(error)
}

impl Rm {
    pub fn run(self, session: &Session) -> Result<()> {
        let (name, client) = (Name::new(&self.name)?, session.writer()?);
        if online(client.delete(name))??.existed { Ok(()) } else { Err(Failure::not_found()) }
    }
}

/// Any beyond a writer's places at a librarian would only ask again and again, and some in vain.
fn writes_at_once(rate: u32) -> usize {
    (rate as usize).clamp(48, WRITES_UNDER_WAY)
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_more_files_are_sent_at_once_than_a_librarian_has_places_for() {
        assert!(super::writes_at_once(10_000) <= lanternfold_protocol::WRITES_UNDER_WAY);
    }
}
