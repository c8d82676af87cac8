//! Reads the text and the metadata of a PDF that is being uploaded, so that no process with a key has to parse one.
//!
//! That is done in a process of its own, with limits on time and memory. It is given no key and no environment, and
//! gives up opening files and sockets before it reads the document.

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
pub use lanternfold_pdf::Inspection;
use lanternfold_pdf::Pdf;
use rustix::process::{Resource, Rlimit, Signal};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;
use tokio::sync::Semaphore;

/// The processor time that one PDF may take.
const TIME_LIMIT_SECONDS: u64 = 20;
/// A process that has neither ended nor used up its time after so long is being kept from running.
const PATIENCE_SECONDS: u32 = 300;
/// How a document can end the process: by its limits on time, memory, stack and output, or by a fault in the parser.
const OWN_SIGNALS: [Signal; 8] =
    [Signal::XCPU, Signal::ABORT, Signal::SEGV, Signal::BUS, Signal::PIPE, Signal::ILL, Signal::TRAP, Signal::FPE];
const MEMORY_LIMIT_BYTES: u64 = 1 << 30;
const OUTPUT_LIMIT_BYTES: u64 = 32 << 20;
pub(crate) const MAX_PAGES: usize = 2000;

/// Parses PDFs, each in a process of its own.
pub struct Sandbox {
    command: Vec<OsString>,
    turns: Semaphore,
}

impl Sandbox {
    /// `command` is a program and its arguments that calls [`run_job`]. No more than `at_once` run at a time.
    /// With an empty command, no PDF is readable.
    pub fn new(command: Vec<OsString>, at_once: usize) -> Self {
        Self { command, turns: Semaphore::new(at_once) }
    }

    /// The metadata of a PDF, and the text of up to `most_pages` from its start.
    /// `None` if the document is no PDF, or is damaged, locked, or beyond the limits on time and memory.
    /// An error says nothing of the document: the process could not be started, or was killed or kept from running.
    pub async fn inspect(&self, document: Bytes, most_pages: usize) -> io::Result<Option<Inspection>> {
        if !may_be(&document) {
            return Ok(None);
        }
        Ok(self.run(most_pages, document).await?.and_then(|output| serde_json::from_slice(&output).ok()))
    }

    /// The whole text of a PDF, if it has any and can be read. It fails as [`Self::inspect`] does.
    pub async fn text(&self, document: Bytes) -> io::Result<Option<String>> {
        Ok(self.inspect(document, MAX_PAGES).await?.and_then(|pdf| pdf.text()))
    }

    async fn run(&self, most_pages: usize, pdf: Bytes) -> io::Result<Option<Vec<u8>>> {
        let _turn = self.turns.acquire().await.map_err(io::Error::other)?;
        let Some((program, arguments)) = self.command.split_first() else { return Ok(None) };
        let mut child = Command::new(program)
            .args(arguments)
            .env_clear()
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()?;
        let (mut stdin, stdout) = child.stdin.take().zip(child.stdout.take()).expect("both were piped");
        let exchange = async {
            // If the process ends before it has read all, how it ended says why.
            _ = stdin.write_all(&[format!("{most_pages}\n").as_bytes(), &pdf].concat()).await;
            drop(stdin);
            let mut output = Vec::new();
            stdout.take(OUTPUT_LIMIT_BYTES).read_to_end(&mut output).await?;
            let status = child.wait().await?;
            if status.signal().is_some_and(|signal| !OWN_SIGNALS.iter().any(|own| own.as_raw() == signal)) {
                return Err(io::Error::other(format!("it ended with {status}")));
            }
            Ok(status.success().then_some(output))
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
}

/// Readers of PDF look this far for its mark.
pub(crate) fn may_be(document: &[u8]) -> bool {
    document[..document.len().min(1024)].windows(5).any(|window| window == b"%PDF-")
}

/// The whole work of the process that a [`Sandbox`] starts: a number of pages on a line, and a PDF, from standard input.
pub fn run_job() -> io::Result<()> {
    // No core file: it would leave the document on disk. Not every system limits memory, so failure is no error.
    let limits = [
        (Resource::Core, 0),
        (Resource::Data, MEMORY_LIMIT_BYTES),
        (Resource::Cpu, TIME_LIMIT_SECONDS),
        (Resource::Nofile, 0),
    ];
    for (resource, limit) in limits {
        // At the maximum of time comes SIGKILL, which could be anybody's. SIGXCPU must come first.
        let maximum = limit + u64::from(resource == Resource::Cpu);
        let _ = rustix::process::setrlimit(resource, Rlimit { current: Some(limit), maximum: Some(maximum) });
    }
    let (mut most_pages, mut pdf) = (String::new(), Vec::new());
    io::stdin().read_line(&mut most_pages)?;
    io::stdin().read_to_end(&mut pdf)?;
    let pdf = Pdf::new(pdf).map_err(|error| io::Error::other(format!("not a readable PDF: {error:?}")))?;
    let pages = pdf.pages();
    if !(1..=MAX_PAGES).contains(&pages.len()) {
        return Err(io::Error::other("too many pages, or none"));
    }
    let most_pages = most_pages.trim().parse().map_err(io::Error::other)?;
    io::stdout().write_all(&serde_json::to_vec(&Inspection::of(&pdf, most_pages))?)?;
    io::stdout().flush()
}
