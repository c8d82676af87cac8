//! Turns a PDF into pictures, plain text and metadata, so that no browser and no process with a key has to parse one.
//!
//! A browser's own viewer runs the scripts in a PDF and follows its links. This one has no script engine and opens
//! nothing. It runs in a process of its own, with limits, so that a hostile document can neither end the reading room
//! nor stall it: servers would see either, and learn what had been opened. That process is given no key and no
//! environment, and gives up opening files and sockets before it reads the document.

mod inspection;
mod text;

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use hayro::hayro_syntax::Pdf;
use hayro::hayro_syntax::page::Page;
use hayro::vello_cpu::color::palette::css::WHITE;
use rustix::process::{Resource, Rlimit};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;
use tokio::sync::Semaphore;

pub use self::inspection::Inspection;

const TIME_LIMIT: Duration = Duration::from_secs(20);
const MEMORY_LIMIT_BYTES: u64 = 1 << 30;
const OUTPUT_LIMIT_BYTES: u64 = 32 << 20;
const MAX_PAGES: usize = 2000;
const MAX_SIDE_PIXELS: f32 = 4096.0;

/// What to make of a PDF.
#[derive(Serialize, Deserialize)]
pub(crate) enum Job {
    /// The size and the lines of text of every page, as JSON.
    Text,
    /// One page, counted from 1, as a PNG.
    Picture { page: usize, width: u16 },
    /// An [`Inspection`] of up to this many pages, as JSON.
    Inspect { most_pages: usize },
}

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
        if !document[..document.len().min(1024)].windows(5).any(|window| window == b"%PDF-") {
            return None;
        }
        serde_json::from_slice(&self.run(&Job::Inspect { most_pages }, document).await.ok()?).ok()
    }

    /// The whole text of a PDF, if it has any and can be read.
    pub async fn text(&self, document: Bytes) -> Option<String> {
        self.inspect(document, MAX_PAGES).await?.text()
    }

    pub(crate) async fn run(&self, job: &Job, pdf: Bytes) -> io::Result<Vec<u8>> {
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
            // The job goes in here too: other users of the machine can read a command line.
            stdin.write_all(&[serde_json::to_vec(job)?.as_slice(), b"\n", &pdf].concat()).await?;
            drop(stdin);
            let mut output = Vec::new();
            stdout.take(OUTPUT_LIMIT_BYTES).read_to_end(&mut output).await?;
            if child.wait().await?.success() { Ok(output) } else { Err(io::ErrorKind::InvalidData.into()) }
        };
        tokio::time::timeout(TIME_LIMIT, exchange).await?
    }
}

/// The whole work of the process that a [`Sandbox`] starts: one job from standard input.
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
    let (mut job, mut pdf) = (String::new(), Vec::new());
    io::stdin().read_line(&mut job)?;
    io::stdin().read_to_end(&mut pdf)?;
    let pdf = Pdf::new(pdf).map_err(|error| io::Error::other(format!("not a readable PDF: {error:?}")))?;
    let pages = pdf.pages();
    if !(1..=MAX_PAGES).contains(&pages.len()) {
        return Err(io::Error::other("too many pages, or none"));
    }
    let output = match serde_json::from_str(&job)? {
        Job::Text => serde_json::to_vec(&text::of(pages))?,
        Job::Inspect { most_pages } => serde_json::to_vec(&Inspection::of(&pdf, most_pages))?,
        Job::Picture { page, width } => {
            picture(pages.get(page.wrapping_sub(1)).ok_or(io::ErrorKind::NotFound)?, width)?
        }
    };
    io::stdout().write_all(&output)?;
    io::stdout().flush()
}

fn picture<'pdf>(page: &'pdf Page<'pdf>, width_pixels: u16) -> io::Result<Vec<u8>> {
    let (width, height) = page.render_dimensions();
    let scale = (f32::from(width_pixels) / width).min(MAX_SIDE_PIXELS / width.max(height));
    let settings = hayro::PixmapSettings { x_scale: scale, y_scale: scale, bg_color: WHITE };
    let pixels = hayro::render(page, &hayro::RenderCache::new(), &Default::default(), &Default::default(), &settings);

    let mut picture = Vec::new();
    let mut encoder = png::Encoder::new(&mut picture, pixels.width().into(), pixels.height().into());
    encoder.set_color(png::ColorType::Rgba);
    // It only crosses loopback.
    encoder.set_compression(png::Compression::Fast);
    encoder.write_header()?.write_image_data(pixels.data_as_u8_slice())?;
    Ok(picture)
}
