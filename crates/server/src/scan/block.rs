//! A run of a view's stripes: the part that a commit copies.
#![allow(unsafe_code)]

use std::sync::{Arc, OnceLock};
use std::{ptr, slice};

use crate::scan::Scannable;

/// Stripes in a block.
pub(crate) const BLOCK: usize = 1024;

pub(crate) struct Block<P> {
    pieces: [Option<Arc<P>>; BLOCK],
    /// The address and length of each piece's lanes, once a scan has asked. Every unit needs them all, and each piece that it
    /// had to ask would miss the cache.
    lanes: OnceLock<Vec<(usize, usize)>>,
}

impl<P> Block<P> {
    pub fn pieces(&self) -> &[Option<Arc<P>>; BLOCK] {
        &self.pieces
    }

    pub fn set(&mut self, nth: usize, piece: Option<Arc<P>>) {
        self.lanes.take();
        self.pieces[nth] = piece;
    }
}

impl<P: Scannable> Block<P> {
    /// Of each stripe. Those of an empty one have no bytes.
    pub fn lanes(&self) -> impl Iterator<Item = &[u8]> {
        let place = |piece: &Option<Arc<P>>| {
            let lanes = piece.as_deref().map_or(&[][..], P::lanes);
            (lanes.as_ptr().expose_provenance(), lanes.len())
        };
        let places = self.lanes.get_or_init(|| self.pieces.iter().map(place).collect());
        // SAFETY: each piece lent these bytes for as long as it is shared, and this block has shared it ever since, or `set`
        // would have forgotten them.
        places
            .iter()
            .map(|&(address, length)| unsafe { slice::from_raw_parts(ptr::with_exposed_provenance(address), length) })
    }
}

impl<P> Default for Block<P> {
    fn default() -> Self {
        Self { pieces: [const { None }; BLOCK], lanes: OnceLock::new() }
    }
}

impl<P> Clone for Block<P> {
    fn clone(&self) -> Self {
        Self { pieces: self.pieces.clone(), lanes: OnceLock::new() }
    }
}
