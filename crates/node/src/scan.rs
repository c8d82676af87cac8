//! Choosing what a server or a worker scans with.

use std::sync::Arc;

use anyhow::Result;
use lanternfold_scheme::Scheme;
use lanternfold_server::LocalPiece;
use lanternfold_server::scan::{RegionScan, Scan, Scannable, Scanner};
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

    /// A scan for so many lanes of this width, and for about so many bytes.
    #[cfg_attr(not(feature = "gpu"), expect(unused_variables))]
    pub(crate) fn open<P: Scannable>(
        self,
        threads: &Scanner,
        lanes: usize,
        answer_bytes: usize,
        shard_bytes: usize,
    ) -> Result<Arc<dyn Scan<P>>> {
        self.check_built()?;
        #[cfg(feature = "gpu")]
        if self != Self::Processor {
            use anyhow::Context;
            use lanternfold_gpu::{CardScan, CardSettings, Driver};

            let driver = if self == Self::Gpu { Driver::Card } else { Driver::Software };
            let settings = CardSettings { driver, lanes, answer_bytes, shard_bytes };
            return Ok(Arc::new(CardScan::open(settings, threads).context("cannot scan on a graphics card")?));
        }
        Ok(Arc::new(RegionScan::new(threads, lanes, answer_bytes)))
    }
}

/// The scan that a server's settings ask for.
pub(crate) fn open(settings: &NodeSettings, scheme: &Scheme, has_workers: bool) -> Result<Arc<dyn Scan<LocalPiece>>> {
    let (with, threads) = (settings.scan.unwrap_or_default(), settings.scan_threads.unwrap_or_else(cores).max(1));
    let needs_size = with != ScanWith::Processor && !has_workers;
    // The archive's volumes lie beside the pieces, and are never scanned.
    let files = walkdir::WalkDir::new(&settings.data).into_iter().take_while(|_| needs_size).flatten();
    let files = files.filter(|file| file.file_name().as_encoded_bytes().starts_with(b"piece-"));
    let bytes = files.filter_map(|file| file.metadata().ok()).map(|file| file.len() as usize).sum();
    with.open(&Scanner::new(threads), scheme.lanes, scheme.answer_bytes(), bytes)
}
