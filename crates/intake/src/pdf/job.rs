//! The inside of the sandbox.

use std::io::{self, Read, Write};

use lanternfold_pdf::{Inspection, Pages, Pdf, Progress};
use serde::{Deserialize, Serialize};

use super::{limits, may_be};

/// Tesseract reads best at 300 dots to the inch.
const PIXELS_PER_POINT: f32 = 300.0 / 72.0;
/// That of a sheet of legal paper.
const LONGEST_SIDE_PIXELS: f32 = 4200.0;

/// It is printed before the document is touched. A process that ends without it has said nothing of the document.
pub(super) const GREETING: &[u8] = b"ready\n";
/// It is printed last, for a parent that ignores `SIGCHLD` and so is not told how the process ended.
pub(super) const FAREWELL: &[u8] = b"\nended\n";

/// It has the document's length. The input need not end there, since a process that the parent has forked holds the pipe too.
/// An earlier release sets none, and starts this program if that was upgraded while it ran.
pub(super) const LENGTH_VARIABLE: &str = "LANTERNFOLD_DOCUMENT_BYTES";

/// It comes as a line of JSON, before the document.
#[derive(Serialize, Deserialize)]
pub(super) enum Job {
    /// For an [`Inspection::part`] of up to so many pages, in JSON.
    Inspect(usize, Progress),
    /// For this page of a PDF in shades of grey: its width in two bytes, and then a byte for each pixel.
    Draw(usize),
}

/// The whole work of the process that a [`Sandbox`](super::Sandbox) starts.
pub fn run_job() -> io::Result<()> {
    limits::confine_self();
    io::stdout().write_all(GREETING)?;
    io::stdout().flush()?;
    let (mut job, mut file) = (String::new(), Vec::new());
    io::stdin().read_line(&mut job)?;
    let length = std::env::var(LENGTH_VARIABLE).ok().and_then(|length| length.parse().ok());
    io::stdin().take(length.unwrap_or(u64::MAX)).read_to_end(&mut file)?;
    let output = match serde_json::from_str(&job)? {
        Job::Inspect(most_pages, from) => {
            inspect(file, most_pages, from).map(|read| serde_json::to_vec(&read)).transpose()?
        }
        Job::Draw(page) => draw(file, page),
    };
    io::stdout().write_all(output.as_deref().unwrap_or_default())?;
    io::stdout().write_all(FAREWELL)?;
    io::stdout().flush()?;
    output.map(drop).ok_or_else(|| io::Error::other("the document cannot be read"))
}

fn inspect(file: Vec<u8>, most_pages: usize, from: Progress) -> Option<(Inspection, Option<Progress>)> {
    if !may_be(&file) {
        return lanternfold_formats::read(&file).map(|extract| (extract.into(), None));
    }
    let pdf = Pdf::new(file).ok()?;
    (!pdf.pages().is_empty()).then(|| Inspection::part(&pdf, most_pages, from))
}

fn draw(file: Vec<u8>, page: usize) -> Option<Vec<u8>> {
    let pdf = Pdf::new(file).ok()?;
    let pages = Pages::of(&pdf);
    let (width, height) = pages.sizes().nth(page)?;
    let picture = pages.draw(page, PIXELS_PER_POINT.min(LONGEST_SIDE_PIXELS / width.max(height)))?;
    let grey = |&[red, green, blue, _]: &[u8; 4]| red / 4 + green / 2 + blue / 4;
    Some(picture.width.to_le_bytes().into_iter().chain(picture.pixels.as_chunks().0.iter().map(grey)).collect())
}
