mod exclusions;
pub(crate) mod file;
pub(crate) mod folder;
pub(crate) mod held;
mod journal;
mod ledger;
pub(crate) mod outage;
pub(crate) mod remarks;
pub(crate) mod sending;
pub(crate) mod sync;
pub(crate) mod window;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use lanternfold_client::vetting::{Caution, Vetted};
use lanternfold_client::{Cause, Client, Details, EarlierDetails, Error, Listing, Mistake, Name};
use lanternfold_intake::details::{self, List, Row};
use lanternfold_intake::pdf::Sandbox;
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Limits, Packed};
use lanternfold_protocol::trust::Digest;

use self::exclusions::Pattern;
use self::file::{Look, read_checked};
use self::folder::{Met, Walk, own_name};
use self::ledger::Ledger;
use self::outage::Prospects;
use self::remarks::Remarks;
use self::sending::{Outcome, listing, send_all};
use self::sync::FolderPut;
use self::window::Window;
use crate::exit::{self, Code, Failure};
use crate::open::pdf_command;
use crate::session::{Session, online};
use crate::terminal::{shown, with_catalog_bar};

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
    excluded: Vec<Pattern>,
}

#[derive(clap::Args)]
pub struct Rm {
    name: String,
}

struct Upload<'a> {
    path: PathBuf,
    name: Name,
    bytes: u64,
    /// See [`Look::stamp`].
    stamp: Option<Digest>,
    /// What the list says of it, if it is in the list.
    row: Option<&'a Row>,
    /// The file and the row of its text, if it is from an export that has one.
    text: Option<(PathBuf, &'a Row)>,
    earlier: EarlierDetails,
    /// Whether the ledger has found that its name has these bytes.
    is_same: bool,
    /// The snapshot that `sync` decided on it in. See [`Client::having_seen`].
    seen: Option<u64>,
    /// The hash and the details of a document that `sync` has found it to be.
    moved: Option<(Digest, Details)>,
}

/// What became of a file that was stored.
struct Sent {
    snapshot: u64,
    /// See [`lanternfold_client::Stored::last_serial`].
    last_serial: u64,
    /// The file as it was read.
    look: Look,
    /// Of its bytes.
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
        let client = session.writer()?.provisional();
        let read = |path: &Path| {
            let list = online(file::at_rest(path, || Ok(List::read(path).map_err(|why| bad_input!("{why}"))?)))?;
            list.map(|(list, _)| list).with_context(|| shown(path))
        };
        let details = self.details.as_deref().map(read).transpose()?;
        let mut remarks = Remarks::default();
        let (mut uploads, mut codes) = self.list(session, details.as_ref(), &mut remarks);
        if let Some(list) = &details {
            let unlisted: Vec<_> = uploads.iter().filter(|upload| upload.row.is_none()).map(|it| &*it.path).collect();
            remarks::on_list(list, &unlisted, uploads.len());
        }
        let is_folder = !uploads.is_empty() && client.can_write() && self.paths.iter().any(|path| path.is_dir());
        let mut known = if is_folder { Self::ledger(session, &client)? } else { None };
        let (unchanged, relied_on) = match &mut known {
            Some((ledger, listing)) => (ledger.sift(&client, &mut uploads, listing)?.len(), Some(listing.snapshot())),
            None if is_folder => {
                let snapshots = online(held::sift(&client, &Sandbox::new(pdf_command()?, 1), &mut uploads))?;
                (snapshots.len(), snapshots.into_iter().max())
            }
            None => (0, None),
        };
        let relied_on = relied_on.filter(|_| unchanged > 0);

        let is_one_folder = known.is_some() && self.paths.len() == 1;
        let mut for_sync = is_one_folder.then(|| FolderPut::open(session, &client, &self.paths[0])).transpose()?;
        let note = |upload: &Upload, sent: &Sent| {
            if let Some((ledger, before)) = &mut known {
                ledger.note(upload, sent, before);
                let last_serial = sent.last_serial.max(before.last_serial());
                for_sync.iter_mut().for_each(|notes| notes.note(upload.name.as_str(), last_serial));
            }
            Ok(())
        };
        let Outcome { stored, codes: failed, .. } = send_all(session, &client, &mut uploads, relied_on, remarks, note)?;
        // After a failure the library may be out of reach, and the ledger is not worth waiting for.
        if let Some((mut ledger, _)) = known.filter(|_| failed.is_empty()) {
            _ = listing(&client).and_then(|after| ledger.save(&after));
        }
        codes.extend(failed);
        let (stored, total) = (stored.len(), stored.len() + unchanged + codes.len());
        if stored + unchanged > 0 || total == 0 {
            let others = if unchanged > 0 { format!(" {unchanged} more had not changed.") } else { String::new() };
            eprintln!("Stored {stored} document{}.{others}", if stored == 1 { "" } else { "s" });
        }
        exit::summary(&codes, total)
    }

    /// With the listing that it is to be held against. That is worth fetching only in a small library.
    fn ledger(session: &Session, client: &Client) -> Result<Option<(Ledger, Arc<Listing>)>> {
        let refreshed = online(with_catalog_bar(client, client.refresh_listing_unless_large()))?;
        match refreshed.map(|snapshot| snapshot.and_then(|_| client.listing())) {
            Ok(Some(listing)) => Ok(Some((Ledger::open(session, client, &listing, None)?, listing))),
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
            for (path, met) in Walk::sorted(root, session.collection.as_deref(), &self.excluded) {
                // A file that is asked for, by the command or by the list, is wanted.
                let is_listed =
                    || details.is_some_and(|list| list.find(&path, own_name(root, &path).as_deref()).is_some());
                let met = match met {
                    Met::Litter(otherwise) if is_listed() => *otherwise,
                    met => met,
                };
                let upload = match met {
                    Met::File => self.describe(root, &path, details),
                    Met::Unreadable(error) => Err(error),
                    Met::Litter(_) => {
                        remarks.note_litter(&path);
                        continue;
                    }
                    Met::LeftOut(why) => {
                        remarks.left_out.push((path, why));
                        continue;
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
        let own = own_name(root, path);
        let row = details.and_then(|list| list.find(path, self.name.as_deref().or(own.as_deref())));
        let name = self.name.as_deref().or(row.and_then(|row| row.name.as_deref())).or(own.as_deref());
        let name = name.ok_or_else(|| bad_input!("it has no name; give it one with --name"))?;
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
            _ => EarlierDetails::KeepIfSame,
        };
        // Exactly as they were exported: a detail that somebody had removed is not guessed again.
        let earlier = if row.is_some_and(|row| row.guessed.is_some()) { EarlierDetails::Clear } else { earlier };
        // Whoever puts one file by itself vouches for it, and the log should say so.
        let earlier = if self.paths == [path] { earlier } else { earlier.for_many() };
        let (name, look) = (Name::new(&format!("{}{name}", self.prefix))?, Look::of(&path.metadata()?));
        let (bytes, stamp) = (look.bytes, look.stamp());
        Ok(Upload {
            path: path.into(),
            name,
            bytes,
            stamp,
            row,
            text,
            earlier,
            is_same: false,
            seen: None,
            moved: None,
        })
    }
}

impl Upload<'_> {
    async fn send(&self, client: &Client, pdfs: &Sandbox, window: &Window, prospects: &Prospects) -> Result<Sent> {
        let limits = client.limits();
        let _room = window.room_for(self.bytes, limits).await?;
        prospects.check()?;
        let (document, look) = read_checked(&self.path, self.row.and_then(|row| row.sha256), limits).await?;
        let document = Bytes::from(document);
        let details = Details::new(&self.row.map(|row| row.fields.clone()).unwrap_or_default())?;
        let (details, Vetted { heading, caution }) = match self.row.and_then(|row| row.guessed.as_ref()) {
            Some(guessed) => (details.with_guessed(guessed), Vetted::default()),
            None => (details, details::vet(&self.name, &document, pdfs).await.map_err(Error::Unread)?),
        };
        let content = Digest::of(&document);
        // Exactly as they were: a detail that somebody had removed is not guessed again.
        let moved = self.moved.as_ref().filter(|(hash, _)| *hash == content);
        let (details, heading) = moved.map_or((details, heading), |(_, details)| (details.clone(), None));
        let client = &self.seen.map_or_else(|| client.clone(), |seen| client.having_seen(seen));
        let (exported, is_long, has_text) = (self.exported_text(limits).await, Cell::new(false), Cell::new(false));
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
        let put = || {
            client.put_with(self.name.clone(), document.clone(), details.clone(), heading.clone(), self.earlier, text())
        };
        let outcome = prospects.in_turn(put).await;
        let exported_text = exported.and_then(|text| {
            require!(text.is_none() || is_long.get(), "its document is not long here, and so takes no text; {ALONE}");
            Ok(())
        });
        let stored = outcome?;
        let cautions =
            caution.into_iter().chain(stored.lacks_text.filter(|_| !is_settled)).chain(stored.withheld).collect();
        Ok(Sent {
            snapshot: stored.snapshot,
            last_serial: stored.last_serial,
            look,
            content,
            has_text: has_text.get(),
            exported_text,
            cautions,
        })
    }

    /// It may be one that cannot be made anew, such as what its writer read from a scan.
    async fn exported_text(&self, limits: Limits) -> Result<Option<String>> {
        let Some((path, row)) = &self.text else { return Ok(None) };
        let sha256 = row.sha256.ok_or_else(|| bad_input!("the export's index has no SHA-256 of it"))?;
        let (text, _) = read_checked(path, Some(sha256), limits).await?;
        require!(fits(limits, &text), "it is too long for a text in this library; {ALONE}");
        Ok(Some(String::from_utf8(text).map_err(|_| bad_input!("it is not Unicode; {ALONE}"))?))
    }
}

/// Whether a long document's text can be stored with it.
fn fits(limits: Limits, text: &[u8]) -> bool {
    Packed::new(limits, Bytes::copy_from_slice(text)).is_ok_and(|packed| !packed.is_long())
}

/// Whether a document of many was refused since its name was purged. That is no failure, and this says so.
pub fn is_left_out_as_purged(place: &str, error: &anyhow::Error) -> bool {
    let is_purged = matches!(error.downcast_ref(), Some(Error::Input(Mistake::Reported(Refusal::Purged))));
    if is_purged {
        eprintln!(
            "lanternfold: {place}: left out, as {error}. To store it all the same, `put` that one file by itself"
        );
    }
    is_purged
}

pub fn complain(path: &Path, error: &anyhow::Error) -> Code {
    eprintln!("lanternfold: {}: {error:#}", shown(path));
    exit::code(error)
}

impl Rm {
    pub fn run(self, session: &Session) -> Result<()> {
        let (name, client) = (Name::new(&self.name)?, session.writer()?);
        if online(client.delete(name))??.existed { Ok(()) } else { Err(Failure::not_found()) }
    }
}
