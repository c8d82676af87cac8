//! The sums of a long retrieval without a relay. They are 13 times its size, and only all of them show up a liar. So they
//! wait in a scratch file, still masked, until the retrieval is opened.

use std::ops::Range;
use std::sync::Arc;

use lanternfold_net::gather::Gathered;
use lanternfold_protocol::catalog::Spool;
use lanternfold_protocol::messages::Sum;
use lanternfold_protocol::trust::MaskNonce;
use parking_lot::Mutex;

use crate::scratch::Scratch;

/// The answers to one range.
pub struct PutBy {
    scratch: Arc<Mutex<Scratch>>,
    /// Each sum's width, share and nonce, and where its bytes lie.
    sums: Vec<(usize, usize, MaskNonce, Range<usize>)>,
    addresses: Vec<String>,
}

impl PutBy {
    /// `None` if the device has no room.
    pub(crate) fn new(scratch: Arc<Mutex<Scratch>>, (gathered, addresses): (Gathered, Vec<String>)) -> Option<Self> {
        let mut sums = Vec::new();
        for width in gathered.widths() {
            for (share, Sum { nonce, masked }) in gathered.of_width(width) {
                sums.push((width, share, nonce, scratch.lock().append(&masked).ok()?));
            }
        }
        Some(Self { scratch, sums, addresses })
    }

    /// How many sums there are, of all widths.
    pub fn count(&self) -> usize {
        self.sums.len()
    }

    /// The sums and each share's address, or `None` if the file cannot be read.
    pub fn answers(&self) -> Option<(Gathered, Vec<String>)> {
        let mut gathered = Gathered::default();
        for (width, share, nonce, place) in self.sums.iter().cloned() {
            gathered.insert(width, share, Sum { nonce, masked: self.scratch.lock().read(place).ok()? });
        }
        Some((gathered, self.addresses.clone()))
    }
}
