//! Has Tesseract read the pages of a PDF that are scans. It never sees the PDF, but only pixels that the sandbox drew.

use std::io;
use std::path::Path;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};

use super::job::Job;
use super::{Inspection, Sandbox, limits};

/// A page takes a second or two, and new uploads wait for the index meanwhile.
const MAX_SCANNED_PAGES: usize = 300;
const PAGES_AT_ONCE: usize = 8;

impl Sandbox {
    /// The same, but able to [read scans](Self::read_scans) if `tesseract` is on the `PATH`.
    pub fn with_tesseract(self) -> Self {
        let path = std::env::var_os("PATH").unwrap_or_default();
        let mut programs = std::env::split_paths(&path).map(|folder| folder.join("tesseract"));
        Self { tesseract: programs.find(|program| program.is_absolute() && program.is_file()), ..self }
    }

    pub(crate) fn reads_scans(&self) -> bool {
        self.tesseract.is_some()
    }

    /// Adds what Tesseract reads to the text of each page that is a scan. Returns whether it read anything, and fails
    /// as [`Self::inspect`] does.
    pub async fn read_scans(&self, document: &Bytes, pdf: &mut Inspection) -> io::Result<bool> {
        let scans = (0..pdf.pages.len()).filter(|&page| pdf.are_scans.get(page) == Some(&true));
        let scans = Vec::from_iter(scans.take(MAX_SCANNED_PAGES));
        let Some(tesseract) = self.tesseract.as_deref().filter(|_| !scans.is_empty()) else { return Ok(false) };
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
        let width = usize::from(u16::from_le_bytes(width)).max(1);
        // Written here, so that a sandbox that was taken over cannot choose the format.
        let header = format!("P5\n{width} {}\n255\n", pixels.len() / width);
        let arguments = ["stdin".into(), "stdout".into()];
        let (status, words) = super::run(tesseract.as_ref(), &arguments, limits::confine, &header, pixels).await?;
        let words = if status.success() { words } else { Vec::new() };
        Ok(String::from_utf8_lossy(&words).replace('\x0c', "\n"))
    }
}
