use std::sync::Arc;

use crate::scan::Resident;

/// Stripes in a block, which is the part of a view that a commit copies.
const BLOCK: usize = 1024;

/// A piece as the scan sees it.
pub trait Scannable: Send + Sync + 'static {
    /// The lanes end to end, all of one width. Whatever lies beyond that width counts as zeros.
    fn lanes(&self) -> &Resident;

    /// If not, it has no lanes to give. It is then never packed, and no query may name a view that has it.
    fn is_in_memory(&self) -> bool {
        true
    }
}

/// A shard at one snapshot: the piece of each stripe. Views share what they have in common, so a copy is cheap.
pub struct View<P> {
    blocks: Vec<Arc<[Option<Arc<P>>; BLOCK]>>,
    stripes: usize,
}

impl<P> View<P> {
    /// The number of stripes, empty ones included.
    pub fn stripes(&self) -> usize {
        self.stripes
    }

    /// The piece of this stripe, unless the stripe is empty.
    pub fn get(&self, stripe: usize) -> Option<&Arc<P>> {
        self.blocks.get(stripe / BLOCK)?[stripe % BLOCK].as_ref()
    }

    /// The pieces of the stripes that are not empty, in order.
    pub fn pieces(&self) -> impl Iterator<Item = &Arc<P>> {
        self.blocks.iter().flat_map(|block| block.iter().flatten())
    }

    /// Does nothing for a stripe beyond the end.
    pub fn set(&mut self, stripe: usize, piece: Option<Arc<P>>) {
        if stripe < self.stripes {
            Arc::make_mut(&mut self.blocks[stripe / BLOCK])[stripe % BLOCK] = piece;
        }
    }

    /// Adds empty stripes at the end, or drops the last ones.
    pub fn resize(&mut self, stripes: usize) {
        (stripes..self.stripes).for_each(|stripe| self.set(stripe, None));
        self.blocks.resize_with(stripes.div_ceil(BLOCK), || Arc::new([const { None }; BLOCK]));
        self.stripes = stripes;
    }

    /// A view of these pieces, which shares with this one all that has not changed. If nothing has, it is this very one.
    pub(crate) fn changed_to<'a>(
        mut self: Arc<Self>,
        pieces: impl ExactSizeIterator<Item = Option<&'a Arc<P>>>,
    ) -> Arc<Self>
    where
        P: 'a,
    {
        if self.stripes() != pieces.len() {
            Arc::make_mut(&mut self).resize(pieces.len());
        }
        for (place, piece) in pieces.enumerate() {
            if identity(self.get(place)) != identity(piece) {
                Arc::make_mut(&mut self).set(place, piece.cloned());
            }
        }
        self
    }
}

impl<P> FromIterator<Arc<P>> for View<P> {
    fn from_iter<I: IntoIterator<Item = Arc<P>>>(pieces: I) -> Self {
        let (pieces, mut view) = (Vec::from_iter(pieces), Self::default());
        view.resize(pieces.len());
        pieces.into_iter().enumerate().for_each(|(stripe, piece)| view.set(stripe, Some(piece)));
        view
    }
}

impl<P> Default for View<P> {
    fn default() -> Self {
        Self { blocks: Vec::new(), stripes: 0 }
    }
}

impl<P> Clone for View<P> {
    fn clone(&self) -> Self {
        Self { blocks: self.blocks.clone(), stripes: self.stripes }
    }
}

/// What tells one piece from another, for as long as a reference to it lasts, also a weak one. Zero stands for none.
pub(crate) fn identity<P>(piece: Option<&Arc<P>>) -> usize {
    piece.map_or(0, |piece| Arc::as_ptr(piece).addr())
}
