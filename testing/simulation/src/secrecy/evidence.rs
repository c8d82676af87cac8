//! All that the servers and relays together have seen, decoded as far as that takes no key.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lanternfold_protocol::catalog::{Manifest, Seats};
use lanternfold_protocol::trust::{Digest, Role};
use lanternfold_scheme::Scheme;
use lanternfold_server::store::{File, parse_piece};
use memchr::memmem;
use zstd::zstd_safe::{MAGICNUMBER, find_frame_compressed_size};

use crate::library::Library;

#[derive(Default)]
pub struct Evidence {
    /// Each with where it was first seen.
    seen: BTreeMap<Bytes, String>,
    /// By root and share.
    pieces: BTreeMap<Digest, BTreeMap<usize, Bytes>>,
}

impl Evidence {
    /// Has the servers and relays keep every message that reaches them from now on.
    pub fn begin(library: &Library) -> Self {
        let outsiders = library.nodes().into_iter().filter(|node| node.role != Role::Librarian);
        outsiders.for_each(|node| node.state.lock().recording = Some(Vec::new()));
        Self::default()
    }

    /// Adds those messages, and the files that are on the disks now.
    pub fn collect(&mut self, library: &Library) {
        for node in library.nodes() {
            for message in node.state.lock().recording.iter_mut().flat_map(std::mem::take) {
                self.add(&format!("a message to a {}", node.role), message);
            }
        }
        for (share, server) in library.servers().iter().enumerate() {
            server.drive.files().into_iter().for_each(|(name, bytes)| self.add_file(share, &name, bytes));
        }
    }

    pub fn add_file(&mut self, share: usize, name: &str, bytes: Bytes) {
        if let Some(File::Piece(root) | File::Volume(root)) = File::parse(name)
            && let Some(piece) = parse_piece(&bytes, &root, share)
        {
            self.pieces.entry(root).or_default().insert(share, piece.data);
        }
        self.add(&format!("a {} file", name.split('-').next().unwrap()), bytes);
    }

    /// Decodes every set of pieces, both as a stripe and as a volume. Returns how many there were.
    pub fn decode(&mut self, scheme: &Scheme) -> usize {
        let decode = |root| {
            let known = self.enough(scheme, root)?;
            Some(scheme.extract(&known, &vec![known[0].1.len(); scheme.seats]))
        };
        let decoded = Vec::from_iter(self.pieces.keys().filter_map(decode));
        for seats in &decoded {
            self.add("a volume", seats.concat().into());
            self.add("a stripe", seats.iter().flat_map(|lanes| scheme.collect(lanes)).collect());
            let ranges = seats.iter().flat_map(|lanes| scheme.collect(lanes).into_iter().take(scheme.slot_bytes));
            self.add("a wide row", ranges.collect());
        }
        decoded.len()
    }

    /// Where these bytes show.
    pub fn places_of(&self, secret: &[u8]) -> BTreeSet<&str> {
        let finder = memmem::Finder::new(secret);
        self.seen.iter().filter(|(bytes, _)| finder.find(bytes).is_some()).map(|(_, place)| &place[..]).collect()
    }

    /// The body of every record, of documents and of blocks, in the stripes that commits have written.
    pub fn records(&self, scheme: &Scheme) -> BTreeSet<Vec<u8>> {
        let manifests = self.seen.keys().filter_map(|bytes| Manifest::parse(bytes.clone()).ok());
        let stripes = manifests.flat_map(|manifest| manifest.stripes.clone()).filter_map(|(_, stripe)| stripe);
        let seats = stripes.filter_map(|it| Seats::decode(scheme, &it, &self.enough(scheme, &it.root)?).ok());
        seats.flat_map(|seats| Vec::from_iter(seats.documents().map(<[u8]>::to_vec))).collect()
    }

    fn enough(&self, scheme: &Scheme, root: &Digest) -> Option<Vec<(usize, &[u8])>> {
        let known = self.pieces.get(root).filter(|pieces| pieces.len() >= scheme.seats)?;
        Some(known.iter().take(scheme.seats).map(|(share, data)| (*share, &data[..])).collect())
    }

    /// With what every zstd frame in them expands to, wherever it begins.
    fn add(&mut self, place: &str, bytes: Bytes) {
        if self.seen.contains_key(&bytes) {
            return;
        }
        self.seen.insert(bytes.clone(), place.into());
        for frame in memmem::find_iter(&bytes, &MAGICNUMBER.to_le_bytes()).map(|at| &bytes[at..]) {
            if let Ok(Ok(plain)) = find_frame_compressed_size(frame).map(|size| zstd::decode_all(&frame[..size])) {
                self.add(&format!("{place}, expanded"), plain.into());
            }
        }
    }
}
