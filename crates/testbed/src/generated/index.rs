//! An index of the text that has the size and the layout of a real one, and noise for its contents.

use anyhow::Result;
use lanternfold_node::genesis::{Sink, code_stripe};
use lanternfold_protocol::catalog::{
    CommitAttempt, Entry, Generation, GenerationId, Name, Piece, Seated, Stripe, TextIndex,
};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::Digest;
use lanternfold_scheme::Scheme;
use rayon::prelude::*;

use super::{Generated, noise};

const GENERATION: GenerationId = GenerationId { begun: 0, nonce: 1 };
/// What a real index has for each document that is not dealt: its record, and its part of the directories.
const COMMON_BYTES: usize = 200;
/// One stripe in so many is readable. It has no factor in common with the number of piles, so every pile gets its turn.
const STRIPES_FOR_A_READABLE_ONE: usize = 37;

/// Its first stripes are common, and the rest are dealt. Every block is in the catalog, and every stripe is a codeword of its
/// own noise, so servers and devices do the work that a real index takes. But only some stripes are *readable*: the others
/// have no records in their seats, and fail a reader's verification.
#[derive(Clone, Copy)]
pub struct NoiseIndex {
    seed: u64,
    scheme: Scheme,
    width: u32,
    common: usize,
    pub(super) dealt: usize,
}

impl Generated {
    /// Its index of the text, if it has one.
    pub fn index(&self, scheme: &Scheme) -> Option<NoiseIndex> {
        let width = scheme.for_blocks().filter(|_| self.index_bytes > 0)?.answer_bytes() as u32;
        let stripes = |bytes: usize| (self.documents * bytes).div_ceil(scheme.seats * scheme.block_bytes()).max(1);
        let (common, dealt) = (stripes(COMMON_BYTES), stripes(self.index_bytes.saturating_sub(COMMON_BYTES)));
        Some(NoiseIndex { seed: self.seed, scheme: *scheme, width, common, dealt })
    }
}

impl NoiseIndex {
    /// The readable block that a random `draw` picks among the dealt or the common ones, and its stripe's place there.
    pub fn readable(&self, is_dealt: bool, draw: u32) -> (u32, usize) {
        let (first, stripes) = if is_dealt { (self.common, self.dealt) } else { (0, self.common) };
        let (nth, seat) = (draw as usize / self.scheme.seats, draw as usize % self.scheme.seats);
        let place = nth % stripes.div_ceil(STRIPES_FOR_A_READABLE_ONE) * STRIPES_FOR_A_READABLE_ONE;
        (((first + place) * self.scheme.seats + seat) as u32, place)
    }

    /// The bytes of a readable block.
    pub fn block(&self, number: u32) -> Vec<u8> {
        noise(self.secret(number), self.scheme.block_bytes())
    }

    fn secret(&self, number: u32) -> Digest {
        Digest::of_parts([&b"block"[..], &self.seed.to_le_bytes(), &number.to_le_bytes()])
    }

    fn blocks(&self) -> u32 {
        ((self.common + self.dealt) * self.scheme.seats) as u32
    }

    pub(super) fn text_index(&self) -> TextIndex {
        let generations = vec![Generation { id: GENERATION, blocks: self.blocks() }];
        TextIndex { switched: 1, header: "noise".into(), generations }
    }

    /// Of all its blocks, where its stripes are numbered from `first` on.
    pub(super) fn entries(self, first: usize) -> impl Iterator<Item = (Name, Entry)> {
        let (scheme, stored) = (self.scheme, self.scheme.block_bytes() as u32);
        (0..self.blocks()).map(move |number| {
            let (nth, seat) = (number as usize / scheme.seats, number as usize % scheme.seats);
            // For a librarian, the length of a block says whether it is dealt.
            let (slot, length) = (scheme.slot(first + nth, seat), (nth >= self.common).into());
            (GENERATION.block(number), Entry { slot, stored, length, slots: 1, is_text: false })
        })
    }

    /// Codes its stripes, and numbers them likewise.
    pub(super) fn encode(&self, keyring: &Keyring, first: usize, sink: &Sink) -> Result<Vec<Stripe>> {
        let Self { scheme, width, .. } = *self;
        let stripe = |nth: usize| {
            let blocks = (nth * scheme.seats) as u32..((nth + 1) * scheme.seats) as u32;
            if nth.checked_sub(self.common).unwrap_or(nth).is_multiple_of(STRIPES_FOR_A_READABLE_ONE) {
                let seated =
                    |at| vec![Seated { name: keyring.tag(&GENERATION.block(at)), bytes: self.block(at).into() }];
                return code_stripe(&scheme, first + nth, width, &Vec::from_iter(blocks.map(seated)), sink);
            }
            let digest = self.secret(blocks.start);
            let lanes = noise(digest, scheme.capacity(width));
            let pieces = Piece::encode_alike(&scheme, CommitAttempt::default(), (first + nth) as u32, lanes);
            sink(&pieces).map(|()| Stripe { width, digest, root: pieces[0].label.root() })
        };
        (0..self.common + self.dealt).into_par_iter().map(stripe).collect()
    }
}
