//! Has Tesseract read the pages of a PDF that are scans. It never sees the PDF, but only pixels that the sandbox drew.

use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};

use super::job::Job;
use super::{Inspection, Sandbox, limits};

/// A page takes a second or two, and new uploads wait for the index meanwhile.
const MAX_SCANNED_PAGES: usize = 300;
const PAGES_AT_ONCE: usize = 8;

/// What the last look for it found.
#[derive(Clone, Default, PartialEq)]
pub(super) enum Tesseract {
    #[default]
    Missing,
    Failing(String),
    Working(PathBuf),
}

impl Sandbox {
    /// The same, but an indexer's reads scans whenever a `tesseract` that works is on the `PATH`.
    pub fn with_tesseract(self) -> Self {
        Self { path: std::env::var_os("PATH").unwrap_or_default(), ..self }
    }

    pub(crate) fn reads_scans(&self) -> bool {
        matches!(*self.tesseract.lock(), Tesseract::Working(_))
    }

    pub(crate) fn fault_of_tesseract(&self) -> Option<String> {
        if let Tesseract::Failing(fault) = &*self.tesseract.lock() { Some(fault.clone()) } else { None }
    }

    /// Whether it could not read scans at the last look, and can now.
    pub(crate) async fn has_gained_tesseract(&self) -> bool {
        !self.reads_scans() && self.try_tesseract().await
    }

    /// Returns whether one is there that reads a blank picture.
    async fn try_tesseract(&self) -> bool {
        let mut programs = std::env::split_paths(&self.path).map(|folder| folder.join("tesseract"));
        let found = match programs.find(|program| program.is_absolute() && program.is_file()) {
            None => Tesseract::Missing,
            Some(program) => match recognise(&program, 16, &[u8::MAX; 256]).await.flatten() {
                Ok(_) => Tesseract::Working(program),
                Err(error) => Tesseract::Failing(format!(
                    "Tesseract fails ({error}); check that `tesseract --list-langs` lists eng"
                )),
            },
        };
        let before = std::mem::replace(&mut *self.tesseract.lock(), found.clone());
        if let Some(fault) = self.fault_of_tesseract().filter(|_| before != found) {
            tracing::warn!(%fault, "scans are not read");
        }
        self.reads_scans()
    }

    /// Adds what Tesseract reads to the text of each page that is a scan. Returns whether it read anything, and fails
    /// as [`Self::inspect`] does.
    pub(crate) async fn read_scans(&self, document: &Bytes, pdf: &mut Inspection) -> io::Result<bool> {
        let scans = (0..pdf.pages.len()).filter(|&page| pdf.are_scans.get(page) == Some(&true));
        let scans = Vec::from_iter(scans.take(MAX_SCANNED_PAGES));
        let found = self.tesseract.lock().clone();
        let (Tesseract::Working(tesseract), 1..) = (&found, scans.len()) else { return Ok(false) };
        let _turn = self.scan_turn.acquire().await.map_err(io::Error::other)?;
        let readings = futures::stream::iter(scans.clone()).map(|page| self.read_scan(tesseract, document, page));
        let readings: Vec<_> = readings.buffered(PAGES_AT_ONCE).try_collect().await?;
        scans.into_iter().zip(&readings).for_each(|(page, words)| pdf.pages[page].insert_str(0, words));
        Ok(readings.iter().any(|words| words.contains(char::is_alphanumeric)))
    }

    async fn read_scan(&self, tesseract: &Path, document: &Bytes, page: usize) -> io::Result<String> {
        let _turn = self.turns.acquire().await.map_err(io::Error::other)?;
        let drawn = self.run_job(Job::Draw(page), document).await?.unwrap_or_default();
        let Some((&width, pixels)) = drawn.split_first_chunk() else { return Ok(String::new()) };
        match recognise(tesseract, usize::from(u16::from_le_bytes(width)).max(1), pixels).await {
            Ok(Ok(words)) => Ok(words),
            failed => match (failed, self.try_tesseract().await) {
                // The page is to blame, and stays an unread scan.
                (Ok(Err(_)), true) => Ok(String::new()),
                (failed, _) => failed.flatten(),
            },
        }
    }
}

/// The inner error is Tesseract's own verdict. The outer one means that it gave none.
async fn recognise(tesseract: &Path, width: usize, pixels: &[u8]) -> io::Result<io::Result<String>> {
    // Written here, so that a sandbox that was taken over cannot choose the format.
    let header = format!("P5\n{width} {}\n255\n", pixels.len() / width);
    let arguments = ["stdin".into(), "stdout".into()];
    // Only its status tells whether it has failed, and none is kept while `SIGCHLD` is ignored, as it may be by inheritance.
    #[cfg(unix)]
    tokio::signal::unix::signal(tokio::signal::unix::SignalKind::child()).map(drop)?;
    let (status, words) = super::run(tesseract.as_ref(), &arguments, limits::confine, &header, pixels).await?;
    let status = status.ok_or_else(|| io::Error::other("how tesseract ended is not known"))?;
    Ok(match status.success() {
        true => Ok(String::from_utf8_lossy(&words).replace('\x0c', "\n")),
        false => Err(io::Error::other(format!("tesseract ended with {status}"))),
    })
}
