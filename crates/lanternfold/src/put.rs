mod outage;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::StreamExt;
use lanternfold_client::{Client, Details, EarlierDetails, Error, MAX_PARTS, Name, Receipt};
use lanternfold_intake::details::{self, List, Row};
use lanternfold_intake::pdf::Sandbox;
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::WRITES_UNDER_WAY;
use lanternfold_protocol::catalog::{Limits, Packed};
use lanternfold_protocol::timing::CLOSING_LIMIT;
use lanternfold_protocol::trust::Digest;
use tokio::sync::{Semaphore, watch};
use walkdir::WalkDir;

use self::outage::{Prospects, Stored, settle_last};
use crate::exit::{self, Code, Failure};
use crate::open::pdf_command;
use crate::session::{Session, online, runtime};
use crate::terminal::bar;

const PDFS_AT_ONCE: usize = 8;
/// What to do with an exported text that cannot go with its document.
const ALONE: &str = "to store it as a document of its own, add this file to the command";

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

struct Upload<'a> {
    path: PathBuf,
    name: Name,
    bytes: u64,
    /// What the list says of it, if it is in the list.
    row: Option<&'a Row>,
    /// The file and the row of its text, if it is from an export that has one.
    text: Option<(PathBuf, &'a Row)>,
    clears_details: bool,
}

impl Put {
    pub fn run(self, session: &Session) -> Result<()> {
        let is_one_file = self.paths.len() == 1 && !self.paths[0].is_dir();
        require!(self.name.is_none() || is_one_file, "--name takes a single file");
        let profile = session.profile()?;
        // One wait for all to settle, in place of one for each.
        let client = session.reader(false)?.provisional();
        let read = |path: &Path| List::read(path).map_err(|why| bad_input!("{}: {why}", path.display()));
        let details = self.details.as_deref().map(read).transpose()?;
        let (mut uploads, mut codes) = self.list(details.as_ref());
        let unlisted = uploads.iter().filter(|upload| upload.row.is_none()).count();
        if details.is_some() && unlisted > 0 {
            eprintln!("lanternfold: the list of details has no entry for {unlisted} of the {} files", uploads.len());
        }
        let mut total = uploads.len() + codes.len();
        // Documents of one size share stripes, so in this order each stripe is written about once.
        uploads.sort_by_key(|upload| upload.bytes);

        let rate = profile.credential.open(&profile.library)?.retrievals_per_second;
        let at_once = writes_at_once(rate);
        let progress = bar("Uploading", "{bytes} of {total_bytes}", uploads.iter().map(|upload| upload.bytes).sum());
        let pdfs = Sandbox::new(pdf_command()?, lanternfold_node::cores().min(PDFS_AT_ONCE));
        let (free_slots, mut stored) = (Semaphore::new(at_once), 0);
        let (prospects, (receipts, to_settle)) = (Prospects::default(), watch::channel(Stored::default()));
        let mut texts = Vec::new();
        let send_all = async {
            let mut outcomes = futures::stream::iter(&uploads)
                .map(async |upload| (upload, upload.send(&client, &pdfs, &free_slots, &prospects).await))
                .buffer_unordered(at_once);
            while let Some((upload, outcome)) = outcomes.next().await {
                progress.inc(upload.bytes);
                match outcome {
                    Ok((Receipt { snapshot, .. }, text, lack)) => {
                        stored += 1;
                        if let Some(why) = lack {
                            let path = upload.path.display();
                            progress.suspend(|| {
                                eprintln!("lanternfold: {path}: this long PDF is stored without its text: {why}")
                            });
                        }
                        match (&upload.text, text) {
                            (Some((path, _)), Ok(())) => {
                                texts.extend(upload.name.of_text().map(|name| (path.as_path(), name)))
                            }
                            (Some((path, _)), Err(error)) => {
                                total += 1;
                                codes.push(progress.suspend(|| complain(path, &error)));
                            }
                            (None, _) => {}
                        }
                        Stored::note(&receipts, snapshot);
                    }
                    Err(error) if matches!(error.downcast_ref(), Some(Error::NotAuthorised(_))) => return Err(error),
                    Err(error) => codes.push(progress.suspend(|| complain(&upload.path, &error))),
                }
            }
            drop(receipts);
            Ok(())
        };
        let settle = async { Ok(settle_last(to_settle, async |snapshot| client.settle(snapshot).await).await?) };
        let runtime = runtime()?;
        let sent = runtime.block_on(async { tokio::try_join!(biased; send_all, settle) });
        drop(progress);
        let left_out = sent.map(|_| runtime.block_on(left_out(&client, &texts)));
        runtime.shutdown_timeout(CLOSING_LIMIT);
        let left_out = left_out?;
        total += left_out.len();
        codes.extend(left_out);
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
    fn list<'a>(&self, details: Option<&'a List>) -> (Vec<Upload<'a>>, Vec<Code>) {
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
                    Err(error) => {
                        // It is not also missing.
                        let row = details.and_then(|list| list.find(&path, None).filter(|row| list.may_be_text(row)));
                        names.extend(row.and_then(|row| Name::new(row.name.as_ref()?).ok()));
                        codes.push(complain(&path, &error));
                    }
                }
            }
        }
        // A text that is itself among the files becomes a document of its own.
        for upload in &mut uploads {
            upload.text.take_if(|_| upload.name.of_text().is_some_and(|text| names.contains(&text)));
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

    fn describe<'a>(&self, root: &Path, path: &Path, details: Option<&'a List>) -> Result<Upload<'a>> {
        let own =
            if path == root { path.file_name().unwrap_or_default() } else { path.strip_prefix(root)?.as_os_str() };
        let row = details.and_then(|list| list.find(path, self.name.as_deref().or(own.to_str())));
        let name = self.name.as_deref().or(row.and_then(|row| row.name.as_deref())).or(own.to_str());
        let name = name.ok_or_else(|| bad_input!("its name is not Unicode; give it one with --name"))?;
        let is_stray = row.is_none() && details.is_some_and(|list| list.is_in_export(path));
        require!(!is_stray, "the export's index does not list it, so it cannot be checked; the index may be cut short");
        if let Some(file) = details.and_then(|list| list.file_to_be(name, path, row)) {
            return Err(bad_input!("the list gives its name to another file, {file}").into());
        }
        require!(
            self.paths == [path] || !details.zip(row).is_some_and(|(list, row)| list.may_be_text(row)),
            "this older export does not say whether {name:?} was the text of a long PDF, which is purged with it. If so, \
             move this file into a folder other-texts beside index.jsonl, and repeat this command. If somebody uploaded \
             it, put this file by itself"
        );
        let text = details.zip(row).and_then(|(list, row)| list.text_of(row));
        let clears_details = self.clear_details;
        Ok(Upload {
            path: path.into(),
            name: Name::new(name)?,
            bytes: path.metadata()?.len(),
            row,
            text,
            clears_details,
        })
    }
}

impl Upload<'_> {
    /// With the receipt comes what became of the text that an export has of it. A document is stored even if that is not.
    /// Last comes the reason, if none could be made of a long PDF.
    async fn send(
        &self,
        client: &Client,
        pdfs: &Sandbox,
        free_slots: &Semaphore,
        prospects: &Prospects,
    ) -> Result<(Receipt, Result<()>, Option<&'static str>)> {
        let slot_bytes = client.limits().slot_bytes;
        client.steps().admit(self.bytes).await?;
        // A librarian sets aside memory for a writer by the byte.
        let _slots = free_slots.acquire_many(self.bytes.div_ceil(slot_bytes as u64).max(1) as u32).await?;
        prospects.check()?;
        let document = Bytes::from(read_checked(&self.path, self.row.and_then(|row| row.sha256), slot_bytes)?);
        let details = Details::new(&self.row.map(|row| row.fields.clone()).unwrap_or_default())?;
        let (details, heading, earlier) = match self.row.and_then(|row| row.guessed.as_ref()) {
            // Exactly as they were exported: a detail that somebody had removed is not guessed again.
            Some(guessed) => (details.with_guessed(guessed), None, EarlierDetails::Clear),
            None => {
                let earlier = if self.clears_details { EarlierDetails::Clear } else { EarlierDetails::Keep };
                (details, details::heading(&document, pdfs).await.map_err(Error::Unread)?, earlier)
            }
        };
        let (exported, is_long) = (self.exported_text(client.limits()), Cell::new(false));
        let lack = Cell::new(None);
        let text = async || {
            is_long.set(true);
            match &exported {
                Ok(Some(text)) => Ok(Some(text.clone())),
                // It had none, perhaps because that was purged.
                Ok(None) if self.row.is_some_and(|row| row.is_text_settled) => Ok(None),
                Ok(None) | Err(_) => pdfs.text(document.clone()).await.inspect(|text| {
                    lack.set(match text {
                        None if document.starts_with(b"%PDF-") => {
                            Some("it is a scan, locked, damaged or too hard to read")
                        }
                        Some(text) if text.len() > slot_bytes && !fits(client.limits(), text.as_bytes()) => {
                            Some("that is too long for one slot")
                        }
                        _ => None,
                    })
                }),
            }
        };
        // Again, since it may have waited for its turn to be parsed.
        prospects.check()?;
        let put =
            || client.put_with(self.name.clone(), document.clone(), details.clone(), heading.clone(), earlier, text());
        let outcome = prospects.in_turn(put).await;
        let text = exported.and_then(|text| {
            require!(text.is_none() || is_long.get(), "its document is not long here, and so takes no text; {ALONE}");
            Ok(())
        });
        Ok((outcome?, text, lack.get()))
    }

    /// It may be one that cannot be made anew, such as what its writer read from a scan.
    fn exported_text(&self, limits: Limits) -> Result<Option<String>> {
        let Some((path, row)) = &self.text else { return Ok(None) };
        let sha256 = row.sha256.ok_or_else(|| bad_input!("the export's index has no SHA-256 of it"))?;
        let text = read_checked(path, Some(sha256), limits.slot_bytes)?;
        require!(fits(limits, &text), "it is too long for a text in this library; {ALONE}");
        Ok(Some(String::from_utf8(text).map_err(|_| bad_input!("it is not Unicode; {ALONE}"))?))
    }
}

/// Whether a long document's text can be stored with it.
fn fits(limits: Limits, text: &[u8]) -> bool {
    Packed::new(limits, Bytes::copy_from_slice(text)).is_ok_and(|packed| !packed.is_long())
}

/// Names those of an export's `texts` that were sent and not stored. A text never takes the place of a document that
/// somebody has uploaded, and no receipt says so.
async fn left_out(client: &Client, texts: &[(&Path, Name)]) -> Vec<Code> {
    if texts.is_empty() {
        return Vec::new();
    }
    let refreshed = client.refresh_listing().await.map_err(anyhow::Error::from);
    let listing = refreshed.and_then(|_| client.listing().context("the list of names was dropped"));
    let listing = match listing.context("cannot tell whether it was stored") {
        Ok(listing) => listing,
        Err(error) => return texts.iter().map(|(path, _)| complain(path, &error)).collect(),
    };
    let is_taken = |name: &Name| listing.get(name.as_str()).is_some_and(|listed| !listed.is_text);
    let why = bad_input!("a document that somebody uploaded has its name; remove that, and repeat this command").into();
    texts.iter().filter(|(_, name)| is_taken(name)).map(|(path, _)| complain(path, &why)).collect()
}

/// Reads a file, up to a byte more than any library with such slots takes.
fn read_checked(path: &Path, sha256: Option<Digest>, slot_bytes: usize) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    // A pipe has no size to check beforehand.
    let read = std::fs::File::open(path).and_then(|file| {
        let most = (MAX_PARTS * slot_bytes) as u64 + 1;
        bytes.reserve_exact(file.metadata()?.len().min(most) as usize);
        file.take(most).read_to_end(&mut bytes)
    });
    read.map_err(|why| bad_input!("{why}")).context("cannot read it")?;
    let is_sound = sha256.is_none_or(|sha256| sha256 == Digest::of(&bytes));
    require!(is_sound, "it is damaged or was changed: its SHA-256 is not the one in the list");
    Ok(bytes)
}

fn complain(path: &Path, error: &anyhow::Error) -> Code {
    eprintln!("lanternfold: {}: {error:#}", path.display());
    exit::code(error)
}

impl Rm {
    pub fn run(self, session: &Session) -> Result<()> {
        let (name, client) = (Name::new(&self.name)?, session.reader(false)?);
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
