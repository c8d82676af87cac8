//! Filling a library with any number of documents. Unlike `put` it lists nothing beforehand, and a repeat stores nothing twice.

mod notes;
mod source;

use std::cell::RefCell;
use std::io::IsTerminal;
use std::path::{PathBuf, absolute};
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures::StreamExt;
use indicatif::{HumanBytes, HumanCount, ProgressStyle};
use lanternfold_client::vetting::{Caution, Vetted};
use lanternfold_client::{Client, EarlierDetails, Error};
use lanternfold_intake::details;
use lanternfold_intake::pdf::Sandbox;
use lanternfold_intake::records::{Layout, Quoting};
use lanternfold_protocol::timing::CLOSING_LIMIT;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Credential, Digest};
use tokio::runtime::Builder;
use tokio::sync::watch;

use self::notes::{Done, Notes};
use self::source::{Document, Found};
use crate::exit::{self, Code};
use crate::open::pdf_command;
use crate::put::held::Comparer;
use crate::put::outage::{Prospects, Stored, settle_last};
use crate::put::window::Window;
use crate::put::{PDFS_AT_ONCE, is_left_out_as_purged};
use crate::session::Session;
use crate::terminal::{bar, showing, shown, with_catalog_bar};

/// Without a terminal, a line of progress is written for every so many documents.
const TOLD_EVERY: u64 = 10_000;
const UNENDED: &str =
    "no line break ends this last row, so the file may be cut short. It is stored as it stands; see that it is whole";

#[derive(Clone, clap::Args)]
pub struct Import {
    /// A folder, a file of JSON lines or CSV with a document in each record, or - for such records on standard input
    source: PathBuf,
    /// Put this before every name
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// A record's name is in the first of these fields that is not empty
    #[arg(long, value_delimiter = ',', default_value = Layout::NAMES, value_name = "FIELD,...")]
    name_field: Vec<String>,
    /// Likewise its text. In JSON, a.b is b within a, or within each item of a. Its details are in `title`, `citations`, `docket`, `court` and `date`, or else are guessed
    #[arg(long, value_delimiter = ',', default_value = Layout::TEXTS, value_name = "FIELD,...")]
    text_field: Vec<String>,
    /// How a CSV writes a double quote within a value, or `none` if it quotes no value [default: as its rows show]
    #[arg(long, value_parser = quotings())]
    quoting: Option<Quoting>,
    #[arg(skip)]
    target: Option<String>,
}

fn quotings() -> impl TypedValueParser<Value = Quoting> {
    let words = PossibleValuesParser::new(["doubled", "backslash", "none"]);
    words.map(|word| match &*word {
        "doubled" => Quoting::Doubled,
        "backslash" => Quoting::Backslash,
        _ => Quoting::None,
    })
}

/// What sends the documents.
struct Sender {
    client: Client,
    pdfs: Sandbox,
    window: Window,
    prospects: Prospects,
    comparer: Comparer,
}

/// A document that the library has.
struct Sent {
    snapshot: u64,
    last_serial: u64,
    cautions: Vec<Caution>,
}

/// What has become of them so far.
#[derive(Default)]
struct Tally {
    stored: u64,
    bytes: u64,
    skipped: u64,
    failures: Vec<Code>,
}

impl Import {
    pub fn run(mut self, session: &Session) -> Result<()> {
        self.target = session.collection.clone();
        let profile = session.profile()?;
        let Credential { retrievals_per_second, .. } = profile.credential.open(&profile.library)?;
        let sender = Sender {
            client: session.writer()?.provisional().importing(),
            pdfs: Sandbox::new(pdf_command()?, lanternfold_node::cores().min(PDFS_AT_ONCE)),
            window: Window::new(retrievals_per_second),
            prospects: Prospects::default(),
            comparer: Comparer::default(),
        };
        let job =
            encode(&(profile.library, absolute(&self.source)?.to_string_lossy(), &self.prefix, &session.collection));
        let notes = Notes::open(&session.state()?, Digest::of(&job), notes::epoch(&sender.client))?;
        let tally = RefCell::<Tally>::default();
        // Or each of a thousand documents would get a thread to be compressed on, and a compressor's memory.
        let threads = lanternfold_node::cores().min(PDFS_AT_ONCE) + 2;
        let runtime =
            Builder::new_multi_thread().worker_threads(2).max_blocking_threads(threads).enable_all().build()?;
        let outcome = runtime.block_on(async {
            let done = with_catalog_bar(&sender.client, notes.done(&sender.client)).await?;
            self.send_all(&sender, done, &notes, &tally).await
        });
        runtime.shutdown_timeout(CLOSING_LIMIT);
        let Tally { stored, skipped, failures, .. } = tally.into_inner();
        if outcome.is_err() {
            if stored > 0 {
                eprintln!("Stopped after {stored} of the documents. Repeat the command to go on.");
            }
            return outcome;
        }
        let earlier = if skipped > 0 { format!(" An earlier run had stored {skipped} more.") } else { String::new() };
        eprintln!("Stored {stored} document{}.{earlier}", if stored == 1 { "" } else { "s" });
        exit::summary(&failures, (stored + skipped) as usize + failures.len())?;
        notes.remove();
        Ok(())
    }

    async fn send_all(self, sender: &Sender, done: Done, notes: &Notes, tally: &RefCell<Tally>) -> Result<()> {
        let progress = match self.source.metadata() {
            Ok(file) if file.is_file() => bar("Importing", "{msg}", file.len()),
            _ => bar("", "", 0).with_style(ProgressStyle::with_template("Importing: {msg}")?),
        };
        let found = source::read(self, done, progress.clone()).await?;
        let (receipts, to_settle) = watch::channel(Stored::default());
        let complain = |place: &str, error: anyhow::Error| {
            progress.suspend(|| eprintln!("lanternfold: {place}: {error:#}"));
            tally.borrow_mut().failures.push(exit::code(&error));
        };
        let send = async |found: Result<Found>| {
            match found? {
                Found::Document(mut document) => match sender.send(&mut document).await {
                    Ok(sent) => return Ok(Some((document, sent))),
                    Err(error) if progress.suspend(|| is_left_out_as_purged(&document.title(), &error)) => {}
                    // The rest would meet the same.
                    Err(error) if sender.prospects.check().is_err() || exit::bars_all_writes(&error) => {
                        return Err(error);
                    }
                    Err(error) => complain(&document.place, error),
                },
                Found::Bad(place, error) => complain(&place, error),
                Found::Done => tally.borrow_mut().skipped += 1,
            }
            Ok(None)
        };
        let mut fresh = Vec::new();
        let send_all = async {
            let mut outcomes = std::pin::pin!(found.map(send).buffer_unordered(sender.window.writes));
            while let Some(outcome) = outcomes.next().await {
                let Some((document, Sent { snapshot, last_serial, cautions })) = outcome? else { continue };
                for caution in cautions {
                    progress.suspend(|| eprintln!("lanternfold: {}: {caution}", document.place));
                }
                if document.may_be_cut_short {
                    progress.suspend(|| eprintln!("lanternfold: {}: {UNENDED}", document.title()));
                }
                document.note.map_or(Ok(()), |note| notes.add(note, last_serial))?;
                Stored::note(&receipts, snapshot);
                let mut tally = tally.borrow_mut();
                (tally.stored, tally.bytes) = (tally.stored + 1, tally.bytes + document.bytes);
                fresh.extend(document.into_fresh_file());
            }
            drop(receipts);
            anyhow::Ok(())
        };
        let settle = async { Ok(settle_last(to_settle, async |snapshot| sender.client.settle(snapshot).await).await?) };
        let (began, mut told) = (Instant::now(), 0);
        let show = || {
            let tally = tally.borrow();
            let (message, due) = (tally.after(began.elapsed()), (tally.stored + tally.skipped) / TOLD_EVERY);
            if std::mem::replace(&mut told, due) < due && !std::io::stderr().is_terminal() {
                eprintln!("Importing: {message}");
            }
            progress.set_message(message);
        };
        let outcome = showing(show, async { tokio::try_join!(biased; send_all, settle) }).await;
        progress.finish_and_clear();
        for (path, look) in fresh {
            if let Err(error) = look.check_it_was_finished(&path) {
                complain(&shown(&path), error);
                tally.borrow_mut().stored -= 1;
            }
        }
        outcome.map(drop)
    }
}

impl Sender {
    async fn send(&self, document: &mut Document) -> Result<Sent> {
        let Self { client, pdfs, window, prospects, comparer } = self;
        let _room = window.room_for(document.bytes, client.limits()).await?;
        let bytes = document.read(client.limits()).await?;
        let Document { name, details, .. } = &*document;
        let Vetted { heading, caution } = details::vet(name, &bytes, pdfs).await.map_err(Error::Unread)?;
        if let Some(snapshot) = comparer.snapshot_with(client, prospects, name, details, &bytes).await
            && comparer.lacks_no_text(client, pdfs, name, &bytes).await
        {
            return Ok(Sent { snapshot, last_serial: 0, cautions: Vec::from_iter(caution) });
        }
        let (earlier, text) = (EarlierDetails::LeaveIfSame, || pdfs.text(bytes.clone()));
        let put = || client.put_with(name.clone(), bytes.clone(), details.clone(), heading.clone(), earlier, text());
        let stored = prospects.in_turn(put).await?;
        let cautions = caution.into_iter().chain(stored.lacks_text).chain(stored.withheld).collect();
        Ok(Sent { snapshot: stored.snapshot, last_serial: stored.last_serial, cautions })
    }
}

impl Tally {
    fn after(&self, time: Duration) -> String {
        let pace = (self.stored as f64 / time.as_secs_f64()) as u64;
        let [all, pace, failed] = [self.stored + self.skipped, pace, self.failures.len() as u64].map(HumanCount);
        format!("{all} stored, {failed} failed, {} sent, {pace} a second", HumanBytes(self.bytes))
    }
}
