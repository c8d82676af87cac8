//! Reads the text of a PDF, or of one of [an office's formats](lanternfold_formats), so that no process with a key has to
//! parse one.
//!
//! That is done in a process of its own, with limits on time and memory. It is given no key, of the environment only where
//! libraries are, and gives up opening files and sockets before it reads the document.

mod job;
mod limits;
mod scans;

use std::ffi::{OsStr, OsString};
use std::io;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use bytes::Bytes;
pub use lanternfold_pdf::Inspection;
pub(crate) use lanternfold_pdf::MAX_PAGES;
use lanternfold_pdf::Progress;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::sync::Semaphore;

use self::job::Job;
pub use self::job::run_job;
use self::scans::Tesseract;

/// A process that has neither ended nor used up its time after so long is being kept from running.
const PATIENCE_SECONDS: u32 = 300;
const OUTPUT_LIMIT_BYTES: u64 = 32 << 20;
/// All that a process is given of the environment. Some installations of Python or Tesseract cannot start without these.
const LOADER_VARIABLES: [&str; 5] =
    ["LD_LIBRARY_PATH", "DYLD_LIBRARY_PATH", "DYLD_FRAMEWORK_PATH", "SYSTEMROOT", "TESSDATA_PREFIX"];

/// Parses documents, each in a process of its own.
pub struct Sandbox {
    command: Vec<OsString>,
    turns: Semaphore,
    /// Where Tesseract is looked for.
    path: OsString,
    tesseract: Mutex<Tesseract>,
    /// One scan is finished before the next is begun, since an indexer that is short of time drops what is half read.
    scan_turn: Semaphore,
}

impl Sandbox {
    /// `command` is a program and its arguments that calls [`run_job`]. No more than `at_once` run at a time.
    /// With an empty command, no document is readable.
    pub fn new(command: Vec<OsString>, at_once: usize) -> Self {
        let (path, tesseract) = Default::default();
        Self { command, turns: Semaphore::new(at_once), path, tesseract, scan_turn: Semaphore::new(1) }
    }

    /// The metadata of a PDF, and the text of up to `most_pages` from its start. An office's file is all one page.
    /// `None` if the document is of another kind, or is damaged, locked, or beyond the limits on time and memory.
    /// An error says nothing of the document: the process could not be started, or was killed or kept from running.
    pub async fn inspect(&self, document: Bytes, most_pages: usize) -> io::Result<Option<Inspection>> {
        if !may_be(&document) && !lanternfold_formats::is_known(&document) {
            return Ok(None);
        }
        let _turn = self.turns.acquire().await.map_err(io::Error::other)?;
        let (mut all, mut rest) = (Inspection::default(), Some(Progress::default()));
        while let Some(from) = rest {
            let output = self.run_job(Job::Inspect(most_pages, from), &document).await?;
            let part = output.and_then(|output| serde_json::from_slice::<(Inspection, _)>(&output).ok());
            let Some((mut part, next)) = part else { return Ok(None) };
            rest = Option::filter(next, |_| !part.pages.is_empty() && all.pages.len() < most_pages);
            all.pages.append(&mut part.pages);
            all.are_scans.append(&mut part.are_scans);
            part.is_partial |= all.is_partial;
            all = Inspection { pages: all.pages, are_scans: all.are_scans, ..part };
        }
        Ok(Some(all))
    }

    /// The whole text of a PDF, if it has any and can be read. It fails as [`Self::inspect`] does.
    pub async fn text(&self, document: Bytes) -> io::Result<Option<String>> {
        Ok(self.inspect(document, MAX_PAGES).await?.and_then(|pdf| pdf.text()))
    }

    async fn run_job(&self, job: Job, document: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let Some((program, arguments)) = self.command.split_first() else { return Ok(None) };
        let (status, output) =
            run(program, arguments, |_| {}, &(serde_json::to_string(&job)? + "\n"), document).await?;
        let output = output.strip_prefix(job::GREETING);
        match (output.and_then(|output| output.strip_suffix(job::FAREWELL)), status) {
            (Some(whole), _) => Ok(Some(whole.into())),
            (None, None) => Err(io::Error::other("it ended early, and SIGCHLD is ignored, which hides why")),
            (None, Some(status)) if output.is_none() && status.code().is_some() => {
                Err(io::Error::other(format!("it could not start, and ended with {status}")))
            }
            (None, Some(status)) => Ok(output.filter(|_| status.success()).map(Vec::from)),
        }
    }
}

/// How a command ends, unless something else has reaped it, and what it prints for this input.
async fn run(
    program: &OsStr,
    arguments: &[OsString],
    confine: fn(&Child),
    header: &str,
    body: &[u8],
) -> io::Result<(Option<ExitStatus>, Vec<u8>)> {
    let mut child = Command::new(program)
        .args(arguments)
        .env_clear()
        .envs(LOADER_VARIABLES.iter().filter_map(|name| Some((name, std::env::var_os(name)?))))
        // Tesseract's own threads spin while they wait, and pages are read side by side anyway.
        .env("OMP_THREAD_LIMIT", "1")
        .env(job::LENGTH_VARIABLE, body.len().to_string())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()?;
    confine(&child);
    let (mut stdin, stdout) = child.stdin.take().zip(child.stdout.take()).expect("both were piped");
    let exchange = async {
        // If the process ends before it has read all, how it ended says why.
        _ = stdin.write_all(header.as_bytes()).await;
        _ = stdin.write_all(body).await;
        drop(stdin);
        let mut output = Vec::new();
        stdout.take(OUTPUT_LIMIT_BYTES).read_to_end(&mut output).await?;
        let status = child.wait().await.ok();
        if let Some(status) = status.filter(|&status| limits::was_killed(status)) {
            return Err(io::Error::other(format!("it ended with {status}")));
        }
        Ok((status, output))
    };
    let mut exchange = std::pin::pin!(exchange);
    // Second by second, so that a pause of this process counts as one, however long it is.
    for _ in 0..PATIENCE_SECONDS {
        if let Ok(outcome) = tokio::time::timeout(Duration::from_secs(1), &mut exchange).await {
            return outcome;
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

/// Whether it is to be read as a PDF. Mail may speak of `%PDF-`.
pub(crate) fn may_be(document: &[u8]) -> bool {
    lanternfold_client::vetting::may_be_pdf(document) && !lanternfold_formats::is_known(document)
}
