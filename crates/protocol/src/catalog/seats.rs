//! All the [seats](super::seat) of one version of a stripe, before they are coded or after they are read back.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use lanternfold_scheme::Scheme;

use crate::catalog::seat::records;
use crate::catalog::{CommitAttempt, NameKey, Piece, Seated, Stripe};
use crate::trust::{Digest, Forged};

static ZEROS: [u8; 4096] = [0; 4096];

/// What a stripe holds. The default stands for one that does not exist.
#[derive(Clone, Default)]
pub struct Seats {
    width: u32,
    digest: Digest,
    seats: Vec<Seat>,
}

#[derive(Clone)]
struct Seat {
    bytes: Bytes,
    /// Where each one's bytes are.
    documents: BTreeMap<Digest, Range<usize>>,
    leaf: Digest,
}

impl Seats {
    /// A stripe with these documents in each seat. Those that it had `before` stay where they were if they can, so that few
    /// columns change.
    ///
    /// # Panics
    /// If a seat's documents do not fit the width.
    pub fn lay_out(scheme: &Scheme, width: u32, documents: &[Vec<Seated>], before: &Self) -> Self {
        let (room, mut free_leaf) = (scheme.path_bytes()..scheme.capacity(width), None);
        let fill = |seat: usize| {
            let (documents, before) = (documents.get(seat).map_or(&[][..], Vec::as_slice), before.seats.get(seat));
            let mut bytes = vec![0; room.end];
            arrange(documents, before, room.clone()).iter().for_each(|(at, one)| one.write(&mut bytes[*at..]));
            let leaf = match before {
                Some(before) if before.bytes[room.start..] == bytes[room.start..] => before.leaf,
                _ if documents.is_empty() => *free_leaf.get_or_insert_with(|| leaf(scheme, &bytes)),
                _ => leaf(scheme, &bytes),
            };
            (bytes, leaf)
        };
        let (seats, leaves): (Vec<_>, Vec<_>) = (0..scheme.seats).map(fill).unzip();
        let (digest, levels) = tree(&leaves);
        let finish = |(seat, mut bytes): (usize, Vec<u8>)| {
            for ((height, level), sibling) in levels.iter().enumerate().zip(bytes.as_chunks_mut().0) {
                *sibling = level[(seat >> height) ^ 1].0;
            }
            Seat::parse(scheme, bytes, leaves[seat]).expect("its records were just written")
        };
        Self { width, digest, seats: seats.into_iter().enumerate().map(finish).collect() }
    }

    /// From the pieces of as many shares as there are seats, checked against the stripe's digest.
    pub fn decode(scheme: &Scheme, stripe: &Stripe, pieces: &[(usize, &[u8])]) -> Result<Self, Forged> {
        let (width, digest) = (stripe.width as usize, stripe.digest);
        let is_a_width = (1..=scheme.answer_bytes()).contains(&width) && width.is_multiple_of(Scheme::DEALT_BYTES);
        if !is_a_width || pieces.iter().any(|(_, piece)| piece.len() != scheme.lanes * width) {
            return Err(Forged);
        }
        let lanes = scheme.extract(pieces, &vec![scheme.capacity(stripe.width); scheme.seats]);
        Self::verify(scheme, stripe.width, digest, lanes.into_iter().map(|lanes| scheme.collect(&lanes)).collect())
    }

    /// From the bytes of every seat, none of them longer than the widest, checked against a stripe's digest. That leaves their
    /// paths out.
    pub fn verify(scheme: &Scheme, width: u32, digest: Digest, seats: Vec<Vec<u8>>) -> Result<Self, Forged> {
        let leaves: Vec<_> = seats.iter().map(|bytes| leaf(scheme, bytes)).collect();
        if tree(&leaves).0 != digest {
            return Err(Forged);
        }
        let seats = seats.into_iter().zip(leaves).map(|(bytes, leaf)| Seat::parse(scheme, bytes, leaf));
        Ok(Self { width, digest, seats: seats.collect::<Result<_, _>>()? })
    }

    /// Bytes in each lane.
    pub fn width(&self) -> u32 {
        self.width
    }

    /// Those of each seat.
    pub fn bytes(&self) -> impl Iterator<Item = &[u8]> {
        self.seats.iter().map(|seat| &seat.bytes[..])
    }

    /// Every whole record in order, after its seat and where it begins there.
    pub fn records(&self, scheme: Scheme) -> impl Iterator<Item = (usize, usize, &[u8])> {
        self.bytes().enumerate().flat_map(move |(seat, bytes)| {
            let starts =
                records(&scheme, bytes).into_iter().flatten().map(|(_, at)| (at.start - Scheme::RECORD_BYTES, at.end));
            starts.map(move |(start, end)| (seat, start, &bytes[start..end]))
        })
    }

    /// Codes it as a new version of stripe `number`. Returns every share's piece too.
    pub fn encode(&self, scheme: &Scheme, attempt: CommitAttempt, number: u32) -> (Stripe, Vec<Piece>) {
        let lanes: Vec<_> = self.seats.iter().map(|seat| scheme.deal(&seat.bytes)).collect();
        let pieces = Piece::encode(scheme, attempt, number, self.width, &lanes);
        (Stripe { width: self.width, digest: self.digest, root: pieces[0].label.root() }, pieces)
    }

    /// The document of this name, if it is in this seat.
    pub fn get(&self, seat: usize, name: NameKey) -> Option<Seated> {
        let seat = self.seats.get(seat)?;
        Some(Seated { name, bytes: seat.bytes.slice(seat.documents.get(&name.0)?.clone()) })
    }

    /// The bytes of all of its documents. Whatever else it has beside the paths is zeros.
    pub fn documents(&self) -> impl Iterator<Item = &[u8]> {
        self.seats.iter().flat_map(|seat| seat.documents.values().map(|at| &seat.bytes[at.clone()]))
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        self.seats.iter().map(|seat| seat.bytes.len() + 96 * (1 + seat.documents.len())).sum()
    }

    /// The columns in which its pieces differ from those of `before`, taking those to go on with zeros.
    pub fn changed_columns(&self, scheme: &Scheme, before: &Self) -> Vec<Range<u32>> {
        let (step, mut changed) = (Scheme::DEALT_BYTES as u32, Vec::<Range<u32>>::new());
        for column in (0..self.width).step_by(Scheme::DEALT_BYTES) {
            let bytes = scheme.capacity(column)..scheme.capacity(column + step);
            let old = |seat: usize| before.seats.get(seat)?.bytes.get(bytes.clone());
            let mut seats = self.seats.iter().enumerate();
            if seats.any(|(at, seat)| seat.bytes[bytes.clone()] != *old(at).unwrap_or(&ZEROS[..bytes.len()])) {
                match changed.last_mut() {
                    Some(last) if last.end == column => last.end += step,
                    _ => changed.push(column..column + step),
                }
            }
        }
        changed
    }
}

impl Seat {
    fn parse(scheme: &Scheme, bytes: Vec<u8>, leaf: Digest) -> Result<Self, Forged> {
        // Of two with one name, a reader takes the first.
        let documents = records(scheme, &bytes)?.into_iter().rev().map(|(name, at)| (name.0, at)).collect();
        Ok(Self { bytes: bytes.into(), documents, leaf })
    }
}

/// Where in `room` each record begins. A new one takes the first gap that is long enough, or else goes last, and gaps are
/// closed from the end only as far as that needs.
fn arrange<'a>(documents: &'a [Seated], before: Option<&Seat>, room: Range<usize>) -> Vec<(usize, &'a Seated)> {
    assert!(documents.iter().map(Seated::record_bytes).sum::<usize>() <= room.len(), "the documents fit their seat");
    let (mut placed, mut new) = (Vec::new(), Vec::new());
    for document in documents {
        match before.and_then(|seat| seat.documents.get(&document.name.0)) {
            Some(old) if old.len() >= document.bytes.len() => placed.push((old.start - Scheme::RECORD_BYTES, document)),
            _ => new.push(document),
        }
    }
    placed.sort_by_key(|&(at, _)| at);
    for document in new {
        let (mut nth, mut at) = (0, room.start);
        while let Some((next, other)) = placed.get(nth).filter(|(next, _)| next - at < document.record_bytes()) {
            (nth, at) = (nth + 1, next + other.record_bytes());
        }
        placed.insert(nth, (at, document));
    }
    let mut end = room.end;
    for (at, document) in placed.iter_mut().rev() {
        end = (end - document.record_bytes()).min(*at);
        *at = end;
    }
    placed
}

/// Of a seat as a retrieval decodes it, which is as wide as the widest.
fn leaf(scheme: &Scheme, seat: &[u8]) -> Digest {
    let padding = scheme.padded_bytes() - seat.len();
    let zeros = (0..padding).step_by(ZEROS.len()).map(|at| &ZEROS[..ZEROS.len().min(padding - at)]);
    Digest::of_parts(seat.get(scheme.path_bytes()..).into_iter().chain(zeros))
}

/// The root, and each level below it from the leaves up. Leaves of zeros make the number up to a power of two.
fn tree(leaves: &[Digest]) -> (Digest, Vec<Vec<Digest>>) {
    let (mut level, mut below) = (leaves.to_vec(), Vec::new());
    level.resize(leaves.len().next_power_of_two(), Digest::default());
    while level.len() > 1 {
        let above = level.chunks(2).map(|pair| Digest::of([pair[0].0, pair[1].0].as_flattened())).collect();
        below.push(std::mem::replace(&mut level, above));
    }
    (level[0], below)
}
