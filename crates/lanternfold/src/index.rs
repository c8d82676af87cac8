//! The indexer, as a command, a service, and a part of `up`.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::Write;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use anyhow::{Result, bail, ensure};
use lanternfold_client::{Client, Listed, Options, Profile};
use lanternfold_intake::indexer::{Error, Goal, Indexer, LEAST_SWEPT, PURGING, Report, Settings};
use lanternfold_intake::pdf::Sandbox;
use lanternfold_node::{cores, stop_signal};
use lanternfold_protocol::catalog::Hands;
use lanternfold_protocol::trust::Role;
use lanternfold_testbed::generated::Generated;

use crate::exit::{Code, Failure};
use crate::open::pdf_command;
use crate::serve::start_logging;
use crate::session::{Session, online};
use crate::words_kept;

/// Each may take a gigabyte, if its PDF is hostile.
const MOST_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct Index {
    // It makes new uploads searchable unasked; no gain in speed was measured. Off because the command then never
    // ends. Turn it on in a service. See journal/decisions/text-index.md.
    /// Keep it up to date until stopped, as a service does
    #[arg(long)]
    follow: bool,
    // It replaces an index that is wrong; no gain in speed was measured. Off because it reads every document, and
    // every open reader is sent the new blocks' manifests. Turn it on when the index is in doubt. See
    // journal/decisions/text-index.md.
    /// Read every document again and make the index anew, even if it seems up to date
    #[arg(long, conflicts_with = "follow")]
    rebuild: bool,
    // With fewer, a smaller library's searches send under half as much, but cost its servers no less, and may miss a word.
    // See journal/decisions/hands.md.
    /// Deal the index's lists into hands once they fill this many stripes
    #[arg(long, value_name = "STRIPES", default_value_t = Hands::LEAST_DEALT, help_heading = "For tests")]
    dealt_from: usize,
    /// For a purge, sweep a large library's main part if it has this many blocks
    #[arg(long, value_name = "BLOCKS", default_value_t = LEAST_SWEPT, help_heading = "For tests")]
    swept_from: u32,
}

impl Index {
    pub fn run(self, session: &Session) -> Result<()> {
        let (profile, state) = (session.profile()?, session.state()?);
        let mut indexer = indexer(&profile, &state)?.dealing_from(self.dealt_from).sweeping_from(self.swept_from);
        if self.follow {
            start_logging();
            // On a thread of its own, so that a signal need not wait for a build. Stopping halfway does no harm.
            std::thread::spawn(move || online(indexer.follow()));
            return online(async {
                stop_signal()?.await;
                Ok(())
            })?;
        }
        let report = online(reach(&mut indexer, if self.rebuild { Goal::Rebuilt } else { Goal::Exact }, None))??;
        let mut out = std::io::stdout().lock();
        let Some(report) = report else { return Ok(writeln!(out, "Another indexer has just made all of it anew.")?) };
        let (Report { snapshot, blocks }, (with_words, without_text)) = (report, indexer.census()?);
        words_kept::note_exact(&words_kept::folder(&profile, &state), snapshot)?;
        let done = if blocks == 0 { "It was up to date".into() } else { format!("Stored {blocks} blocks") };
        writeln!(out, "The index has the text of {with_words} documents, as of snapshot {snapshot}. {done}.")?;
        if !without_text.is_empty() {
            writeln!(out, "These {} are scans, or their text could not all be read:", without_text.len())?;
            without_text.iter().try_for_each(|name| writeln!(out, "{}", name.as_str()))?;
            if let Some(fault) = indexer.fault_of_tesseract() {
                bail!("all else is indexed, but no scan was read: {fault}");
            }
        }
        Ok(())
    }
}

/// For `purge` and `reseal`.
pub async fn bring_to(goal: Goal, overtaken: Option<u64>, session: &Session) -> Result<()> {
    let (profile, state, spare) = (session.profile()?, session.state()?, words_kept::Scratch::new()?);
    let cache = words_kept::folder(&profile, &state);
    let had_a_cache = cache.exists();
    // An indexer that follows the library from this machine holds the usual cache.
    let mut indexer = indexer(&profile, &state).or_else(|_| indexer(&profile, spare.path()))?;
    let outcome = reach(&mut indexer, goal, overtaken).await;
    drop(indexer);
    match outcome {
        Ok(Some(Report { snapshot, .. })) if had_a_cache => words_kept::note_exact(&cache, snapshot)?,
        _ => words_kept::remove(&cache)?,
    }
    match outcome {
        // The index was made all the same.
        Err(error) if matches!(error.downcast_ref(), Some(Error::Unread(..))) => Ok(()),
        outcome => outcome.map(drop),
    }
}

async fn reach(indexer: &mut Indexer, goal: Goal, overtaken: Option<u64>) -> Result<Option<Report>> {
    match indexer.reach(goal, overtaken).await {
        // The exit code follows from the client's own error.
        Err(Error::Library(error)) => Err(error.into()),
        outcome => Ok(outcome?),
    }
}

/// For `up`: follows the library in `dir` until the process ends, with its log beside the nodes'.
pub fn follow_beside(dir: &Path) -> Result<()> {
    let mut indexer = indexer(&Profile::load(dir.join("admin.toml"))?, &dir.join("data/indexer"))?;
    let log = std::fs::File::options().create(true).append(true).open(dir.join("logs/indexer.log"))?;
    let logger =
        tracing_subscriber::fmt().log_internal_errors(false).with_writer(log).json().flatten_event(true).finish();
    std::thread::spawn(move || tracing::subscriber::with_default(logger, || online(indexer.follow())));
    Ok(())
}

fn indexer(profile: &Profile, state: &Path) -> Result<Indexer> {
    let role = profile.credential.open(&profile.library)?.role;
    let refusal = format!("this is a {role}'s profile; indexing takes an indexer's or an admin's");
    ensure!(matches!(role, Role::Indexer | Role::Admin), Failure(Code::NotAuthorised, refusal));

    // It reads from the servers anyway, and so need not depend on a relay.
    let options = Options { state: Some(state.into()), direct: true, follow: false, ..Options::default() };
    let client = Client::open(profile, options)?;
    let generated: Option<Generated> = profile.generated.as_deref().map(str::parse).transpose()?;
    let (at_once, scheme) = (cores().min(MOST_AT_ONCE), client.members().roster.scheme);
    let print = |name: &str, bytes: usize| BuildHasherDefault::<DefaultHasher>::default().hash_one((name, bytes));
    let random_bytes = LazyLock::new(move || -> HashSet<_> {
        let each =
            |all: Generated| (0..all.documents).map(move |at| print(all.name(at).as_str(), all.length(&scheme, at)));
        generated.into_iter().flat_map(each).collect()
    });
    let settings = Settings {
        pdfs: Arc::new(Sandbox::new(pdf_command()?, at_once).with_tesseract()),
        at_once,
        purging: PURGING,
        ignores: Box::new(move |listed: &Listed| random_bytes.contains(&print(listed.name, listed.bytes as usize))),
    };
    Ok(Indexer::new(client, &words_kept::folder(profile, state), settings)?)
}
