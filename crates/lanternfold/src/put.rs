mod ledger;
pub(crate) mod outage;
mod remarks;
mod sending;
pub(crate) mod sync;
pub(crate) mod window;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io::Read;
use std::path::{MAIN_SEPARATOR, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use globset::GlobSet;
use lanternfold_client::vetting::{Caution, Vetted, is_litter};
use lanternfold_client::{Cause, Client, Details, EarlierDetails, Error, Listing, Name};
use lanternfold_export::Guard;
use lanternfold_intake::details::{self, List, Row};
use lanternfold_intake::pdf::Sandbox;
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::catalog::{Limits, Packed};
use lanternfold_protocol::trust::Digest;
use walkdir::WalkDir;

use self::ledger::Ledger;
use self::outage::Prospects;
use self::remarks::Remarks;
use self::sending::{Outcome, listing, send_all};
use self::window::Window;
use crate::exit::{self, Code, Failure};
use crate::session::{Session, online};
use crate::terminal::with_catalog_bar;

pub const PDFS_AT_ONCE: usize = 8;
/// What to do with an exported text that cannot go with its document.
const ALONE: &str = "to store it as a document of its own, add this file to the command";

#[derive(clap::Args, Default)]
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
    /// Keep the details that these names were given, as for a corrected copy of the same case [default: only a file
    /// with the same bytes keeps them]
    #[arg(long, conflicts_with = "clear_details")]
    keep_details: bool,
    /// Drop the details that these names had, even for a file with the same bytes
    #[arg(long)]
    clear_details: bool,
    /// These two are set by `sync`.
    #[arg(skip)]
    prefix: String,
    #[arg(skip)]
    excluded: GlobSet,
}

#[derive(clap::Args)]
pub struct Rm {
    name: String,
}

struct Upload<'a> {
    path: PathBuf,
    name: Name,
    bytes: u64,
    /// See [`ledger::stamp`].
    stamp: Option<Digest>,
    /// What the list says of it, if it is in the list.
    row: Option<&'a Row>,
    /// The file and the row of its text, if it is from an export that has one.
    text: Option<(PathBuf, &'a Row)>,
    earlier: EarlierDetails,
}

/// What became of a file that was stored.
struct Sent {
    snapshot: u64,
    /// See [`ledger::content`].
    content: Digest,
    /// Whether a text went with it.
    has_text: bool,
    /// What became of the text that an export has of it. A document is stored even if that is not.
    exported_text: Result<()>,
    cautions: Vec<Caution>,
}

impl Put {
    pub fn run(self, session: &Session) -> Result<()> {
        let is_one_file = self.paths.len() == 1 && !self.paths[0].is_dir();
        require!(self.name.is_none() || is_one_file, "--name takes a single file");
        // One wait for all to settle, in place of one for each.
        let client = session.reader(false)?.provisional();
        let read = |path: &Path| List::read(path).map_err(|why| bad_input!("{}: {why}", path.display()));
        let details = self.details.as_deref().map(read).transpose()?;
        let mut remarks = Remarks::default();
        let (mut uploads, mut codes) = self.list(session, details.as_ref(), &mut remarks);
        if let Some(list) = &details {
            let unlisted: Vec<_> = uploads.iter().filter(|upload| upload.row.is_none()).map(|it| &*it.path).collect();
            remarks::on_list(list, &unlisted, uploads.len());
        }
        let mut known = self.ledger(session, &client, uploads.len())?;
        let files = uploads.len();
        uploads.retain(|upload| !known.as_mut().is_some_and(|(ledger, listing)| ledger.is_unchanged(upload, listing)));
        let unchanged = files - uploads.len();

        let Outcome { stored, codes: failed } = send_all(session, &client, &mut uploads, remarks)?;
        // After a failure the library may be out of reach, and the ledger is not worth waiting for.
        if let Some((ledger, before)) = known.filter(|_| failed.is_empty()) {
            _ = listing(&client).and_then(|after| ledger.save(&stored, &before, &after));
        }
        codes.extend(failed);
        let (stored, total) = (stored.len(), stored.len() + unchanged + codes.len());
        if stored + unchanged > 0 || total == 0 {
            let others = if unchanged > 0 { format!(" {unchanged} more had not changed.") } else { String::new() };
            eprintln!("Stored {stored} document{}.{others}", if stored == 1 { "" } else { "s" });
        }
        exit::summary(&codes, total)
    }

    /// With the listing that it is to be held against. That is worth fetching only for a folder, in a small library.
    fn ledger(&self, session: &Session, client: &Client, files: usize) -> Result<Option<(Ledger, Arc<Listing>)>> {
        if files == 0 || !client.can_write() || !self.paths.iter().any(|path| path.is_dir()) {
            return Ok(None);
        }
        let refreshed = online(with_catalog_bar(client, client.refresh_listing_unless_large()))?;
        match refreshed.map(|snapshot| snapshot.and_then(|_| client.listing())) {
            Ok(Some(listing)) => Ok(Some((Ledger::open(session, client)?, listing))),
            // The writes would wait out the same outage again.
            Err(error @ Error::Refused(Cause::Unavailable(_))) => Err(error.into()),
            _ => Ok(None),
        }
    }

    /// What can be uploaded, and the exit code of each file that cannot.
    fn list<'a>(
        &self,
        session: &Session,
        details: Option<&'a List>,
        remarks: &mut Remarks,
    ) -> (Vec<Upload<'a>>, Vec<Code>) {
        let (mut uploads, mut codes, mut names) = (Vec::new(), Vec::new(), BTreeSet::new());
        for root in &self.paths {
            let guard = Guard::new(root, session.collection.as_deref());
            let is_wanted = |path: &Path| {
                !leaves_out_as_privileged(&guard, path)
                    && !sync::is_excluded(&self.excluded, path.strip_prefix(root).unwrap_or(path))
            };
            let walk = WalkDir::new(root).follow_links(true).sort_by_file_name().into_iter();
            for found in walk.filter_entry(|entry| is_wanted(entry.path())) {
                let path =
                    found.as_ref().map_or_else(|error| error.path().unwrap_or(root), |entry| entry.path()).to_owned();
                let upload = match found {
                    Err(_) if !is_wanted(&path) => continue,
                    Ok(entry) if entry.file_type().is_dir() || (entry.depth() > 0 && !entry.file_type().is_file()) => {
                        continue;
                    }
                    // A file that is asked for, by the command or by the list, is wanted.
                    _ if is_unlisted_litter(root, &path, details) => {
                        remarks.note_litter(&path);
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
        let own = own.to_str().map(|own| own.replace(MAIN_SEPARATOR, "/"));
        let row = details.and_then(|list| list.find(path, self.name.as_deref().or(own.as_deref())));
        let name = self.name.as_deref().or(row.and_then(|row| row.name.as_deref())).or(own.as_deref());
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
        let earlier = match (self.keep_details, self.clear_details) {
            (true, _) => EarlierDetails::Keep,
            (_, true) => EarlierDetails::Clear,
            // Whoever puts one file by itself vouches for it, and the log should say so.
            _ if self.paths == [path] => EarlierDetails::KeepIfSame,
            _ => EarlierDetails::LeaveIfSame,
        };
        let (name, file) = (Name::new(&format!("{}{name}", self.prefix))?, path.metadata()?);
        Ok(Upload { path: path.into(), name, bytes: file.len(), stamp: ledger::stamp(path, &file), row, text, earlier })
    }
}

/// Whether this is a part of an export that the upload's readers may not see. If so, it says that.
pub fn leaves_out_as_privileged(guard: &Guard, path: &Path) -> bool {
    guard.objection(path).inspect(|why| eprintln!("Left out {}: {why}.", path.display())).is_some()
}

fn is_unlisted_litter(root: &Path, path: &Path, details: Option<&List>) -> bool {
    let own = path.strip_prefix(root).unwrap_or(path).to_string_lossy();
    is_litter(&own) && details.is_none_or(|list| list.find(path, Some(&own)).is_none())
}

impl Upload<'_> {
    async fn send(&self, client: &Client, pdfs: &Sandbox, window: &Window, prospects: &Prospects) -> Result<Sent> {
        let limits = client.limits();
        let _room = window.room_for(self.bytes, limits).await?;
        prospects.check()?;
        let document = Bytes::from(read_checked(&self.path, self.row.and_then(|row| row.sha256), limits)?);
        let details = Details::new(&self.row.map(|row| row.fields.clone()).unwrap_or_default())?;
        let (details, Vetted { heading, caution }, earlier) = match self.row.and_then(|row| row.guessed.as_ref()) {
            // Exactly as they were exported: a detail that somebody had removed is not guessed again.
            Some(guessed) => (details.with_guessed(guessed), Vetted::default(), EarlierDetails::Clear),
            None => (details, details::vet(&self.name, &document, pdfs).await.map_err(Error::Unread)?, self.earlier),
        };
        let (exported, is_long, has_text) = (self.exported_text(client.limits()), Cell::new(false), Cell::new(false));
        // If it has none, that may be because it was purged.
        let is_settled = self.row.is_some_and(|row| row.is_text_settled) && matches!(exported, Ok(None));
        let text = async || {
            is_long.set(true);
            let text = match &exported {
                Ok(Some(text)) => Some(text.clone()),
                _ if is_settled => None,
                _ => pdfs.text(document.clone()).await?,
            };
            has_text.set(text.is_some());
            Ok(text)
        };
        // Again, since it may have waited for its turn to be parsed.
        prospects.check()?;
        let put =
            || client.put_with(self.name.clone(), document.clone(), details.clone(), heading.clone(), earlier, text());
        let outcome = prospects.in_turn(put).await;
        let exported_text = exported.and_then(|text| {
            require!(text.is_none() || is_long.get(), "its document is not long here, and so takes no text; {ALONE}");
            Ok(())
        });
        let stored = outcome?;
        let cautions = caution.into_iter().chain(stored.lacks_text.filter(|_| !is_settled)).collect();
        Ok(Sent {
            snapshot: stored.snapshot,
            content: ledger::content(&self.name, &document),
            has_text: has_text.get(),
            exported_text,
            cautions,
        })
    }

    /// It may be one that cannot be made anew, such as what its writer read from a scan.
    fn exported_text(&self, limits: Limits) -> Result<Option<String>> {
        let Some((path, row)) = &self.text else { return Ok(None) };
        let sha256 = row.sha256.ok_or_else(|| bad_input!("the export's index has no SHA-256 of it"))?;
        let text = read_checked(path, Some(sha256), limits)?;
        require!(fits(limits, &text), "it is too long for a text in this library; {ALONE}");
        Ok(Some(String::from_utf8(text).map_err(|_| bad_input!("it is not Unicode; {ALONE}"))?))
    }
}

/// Whether a long document's text can be stored with it.
fn fits(limits: Limits, text: &[u8]) -> bool {
    Packed::new(limits, Bytes::copy_from_slice(text)).is_ok_and(|packed| !packed.is_long())
}

/// Reads a file, up to a byte more than the library takes.
pub fn read_checked(path: &Path, sha256: Option<Digest>, limits: Limits) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    // A pipe has no size to check beforehand.
    let read = std::fs::File::open(path).and_then(|file| {
        let most = limits.document_bytes() as u64 + 1;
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
