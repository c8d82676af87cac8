//! Reads the text and the metadata of a PDF that is being uploaded, so that no process with a key has to parse one.
//!
//! That is done in a process of its own, with limits on time and memory. It is given no key and no environment, and
//! gives up opening files and sockets before it reads the document.

mod inspection;
mod text;

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use hayro::hayro_syntax::Pdf;
use rustix::process::{Resource, Rlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;
use tokio::sync::Semaphore;

pub use self::inspection::Inspection;

const TIME_LIMIT: Duration = Duration::from_secs(20);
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
    pub fn new(command: Vec<OsString>, at_once: usize) -> Self {
        Self { command, turns: Semaphore::new(at_once) }
    }

    /// The metadata of a PDF, and the text of up to `most_pages` from its start.
    /// `None` if the document is no PDF, or is damaged, locked, or beyond the limits on time and memory.
    pub async fn inspect(&self, document: Bytes, most_pages: usize) -> Option<Inspection> {
        if !may_be(&document) {
            return None;
        }
        serde_json::from_slice(&self.run(most_pages, document).await.ok()?).ok()
    }

    /// The whole text of a PDF, if it has any and can be read.
    pub async fn text(&self, document: Bytes) -> Option<String> {
        self.inspect(document, MAX_PAGES).await?.text()
    }

    async fn run(&self, most_pages: usize, pdf: Bytes) -> io::Result<Vec<u8>> {
        let _turn = self.turns.acquire().await.map_err(io::Error::other)?;
        let (program, arguments) = self.command.split_first().ok_or(io::ErrorKind::NotFound)?;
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
            stdin.write_all(&[format!("{most_pages}\n").as_bytes(), &pdf].concat()).await?;
            drop(stdin);
            let mut output = Vec::new();
            stdout.take(OUTPUT_LIMIT_BYTES).read_to_end(&mut output).await?;
            if child.wait().await?.success() { Ok(output) } else { Err(io::ErrorKind::InvalidData.into()) }
        };
        tokio::time::timeout(TIME_LIMIT, exchange).await?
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
        (Resource::Cpu, TIME_LIMIT.as_secs()),
        (Resource::Nofile, 0),
    ];
    for (resource, limit) in limits {
        let _ = rustix::process::setrlimit(resource, Rlimit { current: Some(limit), maximum: Some(limit) });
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
