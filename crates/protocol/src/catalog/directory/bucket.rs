//! One bucket of the directory, which is what a look-up fetches.
//!
//! ```text
//! bucket: lowest key (u64) | highest key (u64) | entries, in order | zeros
//! entry:  short key of a name (u64) | fact (u32)
//! ```

use std::ops::RangeInclusive;
use std::sync::OnceLock;

use bytes::Bytes;
use lanternfold_scheme::{Scheme, Slot};
use serde::{Deserialize, Serialize};

use super::Whereabouts;
use crate::catalog::select::Mask;
use crate::trust::Digest;
use crate::trust::encoding::Malformed;

const HEADER_BYTES: usize = 16;
const ENTRY_BYTES: usize = 12;
const FACT_BITS: u32 = 30;

pub(super) struct Bucket {
    /// Without the zeros.
    bytes: Bytes,
    leaf: OnceLock<Digest>,
}

/// Something about a name. The top two bits say what: the last snapshot that changed its details, its slot, or one half
/// of its wide row's id and its seat there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Fact(#[serde(with = "postcard::fixint::le")] pub u32);

impl Bucket {
    /// One bucket with these entries if they fit, and otherwise several that have room to grow.
    pub fn holding(scheme: &Scheme, keys: RangeInclusive<u64>, mut entries: &[(u64, Fact)]) -> Vec<Self> {
        let most = (scheme.bucket_bytes() - HEADER_BYTES) / ENTRY_BYTES;
        if entries.len() <= most {
            return vec![Self::new(keys, entries)];
        }
        let parts = entries.len().div_ceil(most * 3 / 4);
        let (mut lowest, mut buckets) = (*keys.start(), Vec::new());
        for left in (2..=parts).rev() {
            let next = entries[entries.len() / left].0;
            let (own, rest) = entries.split_at(entries.partition_point(|&(key, _)| key < next));
            // The roundest number between the two. It is short, and does not keep a purged name's key.
            let zeros = (next ^ own[own.len() - 1].0).ilog2();
            let fence = next >> zeros << zeros;
            // A name's entries stay together, which can leave the later parts too many.
            buckets.extend(Self::holding(scheme, lowest..=fence - 1, own));
            (lowest, entries) = (fence, rest);
        }
        buckets.extend(Self::holding(scheme, lowest..=*keys.end(), entries));
        buckets
    }

    fn new(keys: RangeInclusive<u64>, entries: &[(u64, Fact)]) -> Self {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + entries.len() * ENTRY_BYTES);
        bytes.extend([keys.start(), keys.end()].map(|key| key.to_le_bytes()).as_flattened());
        for (key, fact) in entries {
            bytes.extend(key.to_le_bytes());
            bytes.extend(fact.0.to_le_bytes());
        }
        Self { bytes: bytes.into(), leaf: OnceLock::new() }
    }

    pub fn parse(scheme: &Scheme, bytes: Bytes) -> Result<Self, Malformed> {
        let bucket = Self { bytes, leaf: OnceLock::new() };
        let is_sound = (HEADER_BYTES..=scheme.bucket_bytes()).contains(&bucket.bytes.len())
            && bucket.entries().map(|(key, fact)| (key, fact.kind())).is_sorted_by(|one, next| one < next);
        if is_sound { Ok(bucket) } else { Err(Malformed) }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn keys(&self) -> RangeInclusive<u64> {
        keys_of(&self.bytes)
    }

    pub fn entries(&self) -> impl Iterator<Item = (u64, Fact)> {
        entries_of(&self.bytes)
    }

    /// The hash of all of it, the zeros too.
    pub fn leaf(&self, scheme: &Scheme) -> Digest {
        let zeros = || vec![0; scheme.bucket_bytes() - self.bytes.len()];
        *self.leaf.get_or_init(|| Digest::of_parts([&self.bytes[..], &zeros()]))
    }
}

/// What a bucket's bytes say of `key`, and whether they are the ones to ask. It reads them all, and branches on none.
pub(super) fn search(bytes: &[u8], key: u64) -> (Whereabouts, bool) {
    let (is_key, keys, mut facts) = (Mask::of_equal(key), keys_of(bytes), [0; 4]);
    let is_of_kind = Fact::KINDS.map(|kind| Mask::of_equal(kind.into()));
    for (other, fact) in entries_of(bytes) {
        let own = is_key(other).word(fact.0, 0);
        facts.iter_mut().zip(&is_of_kind).for_each(|(found, is_it)| *found |= is_it(fact.kind().into()).word(own, 0));
    }
    (Whereabouts::of(facts.map(Fact)), (*keys.start() <= key) & (key <= *keys.end()))
}

impl Whereabouts {
    /// From a fact of each kind, or a zero in its place.
    pub(super) fn of(facts: [Fact; 4]) -> Self {
        let [redescribed, slot, upper, lower] = facts.map(Fact::value);
        let slot = Mask::of(facts[1].0 == 0).word(Self::NOWHERE.slot, slot);
        let berth = u64::from(upper) << FACT_BITS | u64::from(lower);
        Self { slot, row: berth >> 8, seat: lower & 0xff, redescribed, is_forged: false }
    }

    /// The last snapshot at which a large library changed the name's bytes or details, or 0, if it was looked up at `now`.
    pub fn redescribed_at(&self, now: u64) -> u64 {
        let age = Fact::redescribed(now.wrapping_sub(self.redescribed.into())).value();
        now.saturating_sub(age.into())
    }

    pub(super) fn to_facts(self) -> [Fact; 4] {
        let [upper, lower] = Fact::berth(self.row, self.seat.into());
        let slot = Fact(Mask::of(self.exists()).word(Fact::new(1, self.slot).0, 0));
        [Fact::redescribed(self.redescribed.into()), slot, upper, lower]
    }
}

fn keys_of(bytes: &[u8]) -> RangeInclusive<u64> {
    let words = bytes.as_chunks().0;
    u64::from_le_bytes(words[0])..=u64::from_le_bytes(words[1])
}

fn entries_of(bytes: &[u8]) -> impl Iterator<Item = (u64, Fact)> {
    let entries = bytes[HEADER_BYTES..].as_chunks::<ENTRY_BYTES>().0.iter();
    entries.map(|&[key @ .., a, b, c, d]| (u64::from_le_bytes(key), Fact(u32::from_le_bytes([a, b, c, d]))))
}

impl Fact {
    pub const KINDS: [u32; 4] = [0, 1, 2, 3];

    fn new(kind: u32, value: u32) -> Self {
        Self(kind << FACT_BITS | Self(value).value())
    }

    pub fn redescribed(snapshot: u64) -> Self {
        Self::new(0, snapshot as u32)
    }

    pub fn slot(slot: Slot) -> Self {
        Self::new(1, slot.0.min((1 << FACT_BITS) - 1))
    }

    pub fn berth(row: u64, seat: u64) -> [Self; 2] {
        let berth = row << 8 | seat;
        [Self::new(2, (berth >> FACT_BITS) as u32), Self::new(3, berth as u32)]
    }

    pub fn kind(self) -> u32 {
        self.0 >> FACT_BITS
    }

    pub fn to_slot(self) -> Option<Slot> {
        (self.kind() == 1).then_some(Slot(self.value()))
    }

    fn value(self) -> u32 {
        self.0 & ((1 << FACT_BITS) - 1)
    }
}
