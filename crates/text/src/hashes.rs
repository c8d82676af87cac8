//! The index holds hashes in place of words and names. They only spread things evenly, and hide nothing.

/// The 48-bit hash of something that has a list of documents.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term(pub u64);

impl Term {
    pub const BYTES: usize = 6;

    /// The documents that have a word with this stem.
    pub fn stem(stem: &str) -> Self {
        Self::of("", stem)
    }

    /// The documents that have this number as that of a section.
    pub fn section(number: &str) -> Self {
        Self::of("§", number)
    }

    /// The documents that have this [sum](crate::sums).
    pub fn sum(key: &str) -> Self {
        Self::of("¤", key)
    }

    /// The documents that hold this citation.
    pub fn citation(key: &str) -> Self {
        Self::of("#", key)
    }

    /// Those that cite it as a page of a table of decisions.
    pub fn table(key: &str) -> Self {
        Self::of("~", key)
    }

    /// The document that this citation stands for.
    pub fn case(key: &str) -> Self {
        Self::of("=", key)
    }

    /// The documents that cite the one of this name by its parties.
    pub fn citing(collection: u16, name: &str) -> Self {
        Self::of(&format!(">{collection} "), name)
    }

    /// Those that cite a case by its parties and year, but may mean another.
    pub fn perhaps_citing(collection: u16, name: &str) -> Self {
        Self::of(&format!("?{collection} "), name)
    }

    /// Those that cite any case by these words on each side of its `v.`, and this year.
    pub fn naming([before, after]: [&str; 2], year: u16) -> Self {
        Self::of("<", &format!("{before} {after} {year}"))
    }

    /// For a [`Self::citing`], the cited document itself if its details have this hash. The two lie in one cell.
    pub fn described(self, print: u32) -> Self {
        Self(self.0 ^ u64::from(print >> 8 | 1))
    }

    /// The documents whose names or details give this key.
    pub fn label(key: &str) -> Self {
        Self::of("@", key)
    }

    /// The documents in which no text was found.
    pub fn without_text() -> Self {
        Self::of("!", "")
    }

    /// The documents whose words a machine has read from scans.
    pub fn machine_read() -> Self {
        Self::of("!", "machine-read")
    }

    fn of(kind: &str, text: &str) -> Self {
        let bytes = || kind.bytes().chain(text.bytes());
        Self(u64::from(hash(FNV_BASIS, bytes())) << 16 | u64::from(hash(!FNV_BASIS, bytes().rev()) >> 16))
    }

    /// All lists of one cell lie in one block.
    pub fn cell(self) -> u32 {
        (self.0 >> 24) as u32
    }
}

const FNV_BASIS: u32 = 0x811c_9dc5;

pub fn print(bytes: &[u8]) -> u32 {
    hash(FNV_BASIS, bytes.iter().copied())
}

fn hash(basis: u32, bytes: impl Iterator<Item = u8>) -> u32 {
    mix(fnv(basis, bytes))
}

/// FNV-1a.
fn fnv(basis: u32, bytes: impl Iterator<Item = u8>) -> u32 {
    bytes.fold(basis, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

/// The last step of MurmurHash3.
pub fn mix(mut value: u32) -> u32 {
    value = (value ^ value >> 16).wrapping_mul(0x85eb_ca6b);
    value = (value ^ value >> 13).wrapping_mul(0xc2b2_ae35);
    value ^ value >> 16
}

/// A permutation of the numbers below `count`, which parts neighbours as if by chance.
pub fn shuffle(number: u32, count: u32) -> u32 {
    let half = (count.ilog2() + 1).div_ceil(2);
    // Each round of Feistel's permutes the numbers of twice so many bits, and so the walk leads back below `count`.
    let round = |number: u32, round: u32| {
        let (high, low) = (number >> half, number & ((1 << half) - 1));
        low << half | high ^ mix(low << 8 | round) >> (u32::BITS - half)
    };
    let walk = std::iter::successors(Some(number), |&number| Some((1..=4).fold(number, round)));
    walk.skip(1).find(|&number| number < count).expect("the walk has no end")
}
