//! Choosing what a server scans with.

use std::sync::Arc;

use anyhow::Result;
use lanternfold_scheme::Scheme;
use lanternfold_server::LocalPiece;
use lanternfold_server::scan::{Scan, Scanner};
use serde::{Deserialize, Serialize};

use crate::cores;
use crate::settings::NodeSettings;
use crate::{BadInput, bad_input};

/// What a server scans with. The answers are the same, so one library can have servers of each kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum ScanWith {
    /// The processor
    #[default]
    Processor,
    // A processor scans a 4.4 GB shard in 95 to 180 ms, and a prototype on an H200 had a p99 of 4.3 ms at 600 queries
    // a second. This code's own gain was not measured. It is off for that reason, and since it needs a card that
    // holds the shard. Turn it on where a server has one, and measure it first. See journal/decisions/scan-on-a-card.md.
    /// A graphics card, through Vulkan
    Gpu,
    // It gains no speed, and so is off. Turn it on to test the card's code without a card. See
    // journal/decisions/scan-on-a-card.md.
    /// Vulkan's software driver, which is slow and only for tests
    SoftwareGpu,
}

impl ScanWith {
    /// Fails if this program was built without it.
    pub fn check_built(self) -> Result<(), BadInput> {
        if self == Self::Processor || cfg!(feature = "gpu") {
            return Ok(());
        }
        let advice = "install the package lanternfold-gpu, or build with `--features gpu`";
        Err(bad_input!("this program cannot scan on a graphics card; {advice}"))
    }
}

/// The scan that a server's settings ask for.
pub(crate) fn open(settings: &NodeSettings, scheme: &Scheme) -> Result<Arc<dyn Scan<LocalPiece>>> {
    let (with, threads) = (settings.scan.unwrap_or_default(), settings.scan_threads.unwrap_or_else(cores).max(1));
    with.check_built()?;
    #[cfg(feature = "gpu")]
    if with != ScanWith::Processor {
        use anyhow::Context;
        use lanternfold_gpu::{CardScan, CardSettings, Driver};

        // The archive's volumes lie beside the pieces, and are never scanned.
        let files = walkdir::WalkDir::new(&settings.data).into_iter().flatten();
        let files = files.filter(|file| file.file_name().as_encoded_bytes().starts_with(b"piece-"));
        let files = files.filter_map(|file| file.metadata().ok());
        let scan = CardScan::open(CardSettings {
            driver: if with == ScanWith::Gpu { Driver::Card } else { Driver::Software },
            lanes: scheme.lanes,
            answer_bytes: scheme.answer_bytes(),
            shard_bytes: files.map(|file| file.len() as usize).sum(),
            processor_threads: threads,
        });
        return Ok(Arc::new(scan.context("cannot scan on a graphics card")?));
    }
    Ok(Arc::new(Scanner::new(threads, scheme.lanes, scheme.answer_bytes())))
}
