//! A library's parameters, checked once. Every quorum and size derives from them here.

use serde::{Deserialize, Serialize};

use crate::Widths;

/// The parameters as a person writes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Servers, one for each share (n).
    pub servers: usize,
    /// Seats in a stripe (k).
    pub seats: usize,
    /// Servers that may pool their views and learn nothing (T).
    pub colluders: usize,
    /// Servers that may be down while retrievals complete (R).
    pub silent: usize,
    /// Parts of a document that one query fetches side by side (L).
    pub lanes: usize,
    /// Factors that a query vector is sent as (A).
    pub axes: usize,
    /// The most of a document that one slot holds. A longer one takes several.
    pub slot_bytes: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self { servers: 40, seats: 24, colluders: 4, silent: 6, lanes: 6, axes: 2, slot_bytes: 256 << 10 }
    }
}

/// Settings under which the promises can be kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Settings", into = "Settings")]
pub struct Scheme(Settings);

/// The rule that some [`Settings`] break.
#[derive(Debug, thiserror::Error)]
#[error("these settings cannot work: {0}")]
pub struct SettingsError(&'static str);

impl TryFrom<Settings> for Scheme {
    type Error = SettingsError;

    fn try_from(s: Settings) -> Result<Self, SettingsError> {
        let require = |holds: bool, rule| if holds { Ok(()) } else { Err(SettingsError(rule)) };
        let counts = [s.servers, s.seats, s.colluders, s.lanes];
        require(
            counts.iter().all(|count| (1..256).contains(count)),
            "servers, seats, colluders and lanes are 1 to 255",
        )?;
        require(s.servers + s.seats <= 256, "servers and seats together need more points than the field's 256")?;
        require(s.silent < s.servers, "some servers must answer")?;
        require((1..=2).contains(&s.axes), "a query has one or two axes")?;
        require(s.lanes <= s.seats, "each lane of a document needs a seat's point of its own")?;
        require(s.lanes <= Widths::MOST, "a document has at most 32 lanes")?;
        require((1..=1 << 20).contains(&s.slot_bytes), "a slot holds 1 byte to 1 MiB")?;
        let scheme = Self(s);
        require(
            scheme.fewest_answers() <= scheme.write_quorum(),
            "seats + axes × colluders answers are needed, more than the servers that are not silent",
        )?;
        require(s.seats + 2 * s.silent <= s.servers, "too few servers could rebuild a stripe when an outage moves")?;
        require(scheme.pin_quorum() < scheme.write_quorum(), "too few servers to outvote the lagging and the lying")?;
        Ok(scheme)
    }
}

impl From<Scheme> for Settings {
    fn from(scheme: Scheme) -> Self {
        scheme.0
    }
}

impl std::ops::Deref for Scheme {
    type Target = Settings;

    fn deref(&self) -> &Settings {
        &self.0
    }
}

impl Scheme {
    /// What a document's record has before the document: a length, and the hash of its name.
    pub const RECORD_BYTES: usize = 4 + 32;
    /// A seat's bytes are [dealt](Self::deal) to the lanes so many at a time. Every width is a multiple of it.
    pub const DEALT_BYTES: usize = 64;
    /// A seat has this much room beyond the largest document, for saying how the document is stored, and for its seal.
    pub const HEADER_BYTES: usize = 8 + 32;
    /// The blocks of a search index are so narrow that this many fit side by side in an answer.
    pub const BLOCKS_IN_AN_ANSWER: usize = 4;
    /// The levels of the hash tree over the directory's stripes.
    pub const DIRECTORY_HEIGHT: usize = 18;

    /// The fewest servers whose sums decode: the interference, and one more.
    pub fn fewest_answers(&self) -> usize {
        self.interference() + 1
    }

    /// The same code, asked with queries of one axis. Those are far longer, and decode from `colluders` fewer servers.
    /// It is for queries and their answers alone: quorums are those of the library's own scheme.
    pub fn with_one_axis(&self) -> Self {
        Self(Settings { axes: 1, ..self.0 })
    }

    /// Whether retrievals complete while so many servers are whole, and so many more are up but lack pieces.
    pub fn can_answer(&self, whole: usize, behind: usize) -> bool {
        whole >= self.with_one_axis().fewest_answers() && whole + behind >= self.write_quorum()
    }

    /// Servers that must hold a write before it is acknowledged. With fewer shares up, retrievals are
    /// refused too.
    pub fn write_quorum(&self) -> usize {
        self.servers - self.silent
    }

    /// Shares whose votes certify a snapshot. As few as decode, so that a retrieval waits for no more servers than it did,
    /// unless it takes more for the honest voters to be most of any write quorum.
    pub fn vote_quorum(&self) -> usize {
        let sure_majority = self.write_quorum() / 2 + 1 + self.silent + self.colluders;
        sure_majority.min(self.write_quorum()).max(self.fewest_answers())
    }

    /// Servers whose pledges bear a receipt out. The honest ones among them can rebuild the commit's pieces, and any pin has
    /// more of those than can lie.
    pub fn pledge_quorum(&self) -> usize {
        let settles = self.servers - self.pin_quorum() + 2 * self.colluders + 1;
        settles.max(self.seats + self.colluders).min(self.write_quorum())
    }

    /// Replies among which some honest server knows the newest head that anyone has acted on.
    /// The least that would do is raised to a majority, for slack.
    pub fn pin_quorum(&self) -> usize {
        let lagging = self.servers - self.fewest_answers();
        (lagging + self.colluders + 1).max(self.servers / 2 + 1)
    }

    /// Whether more honest servers than can lie are sure to be in both a pin and a write's quorum. A reader that takes a
    /// snapshot other than the pin's newest relies on that.
    pub fn can_settle(&self) -> bool {
        self.pin_quorum() > self.silent + 2 * self.colluders
    }

    /// The length of every sum that a server answers with, and the width of the widest stripe.
    pub fn answer_bytes(&self) -> usize {
        self.part_bytes(self.seat_bytes())
    }

    /// The largest document, with all that is stored beside it.
    pub fn seat_bytes(&self) -> usize {
        self.binding_bytes() + Self::HEADER_BYTES + self.slot_bytes
    }

    /// What a seat spends on binding one document to a snapshot: a path of hashes, a length and the name's hash.
    pub fn binding_bytes(&self) -> usize {
        self.path_bytes() + Self::RECORD_BYTES
    }

    /// A hash for each level of a binary tree over a stripe's seats.
    pub fn path_bytes(&self) -> usize {
        32 * self.seats.next_power_of_two().ilog2() as usize
    }

    /// The bytes in each seat of a stripe of this width.
    pub fn capacity(&self, width: u32) -> usize {
        width as usize * self.lanes
    }

    /// What a retrieval decodes and verifies: a seat, and the filler that rounds its parts up.
    pub fn padded_bytes(&self) -> usize {
        self.answer_bytes() * self.lanes
    }

    /// The most bytes of records that a seat is given, in a stripe of this width.
    pub fn room(&self, width: usize) -> usize {
        self.capacity(width as u32).min(self.seat_bytes()).saturating_sub(self.path_bytes())
    }

    /// The bytes in each lane of a stripe whose fullest seat has so many bytes of records. The rest would be zeros.
    pub fn width_for(&self, record_bytes: usize) -> usize {
        self.part_bytes(self.path_bytes() + record_bytes).next_multiple_of(256).min(self.answer_bytes())
    }

    /// The same code with slots the size of a search index's blocks, unless those would be empty. Its `answer_bytes` is
    /// the width of every stripe of blocks, and of no stripe of documents, whose widths go in steps of 256.
    pub fn for_blocks(&self) -> Option<Self> {
        let widest = self.answer_bytes() / Self::BLOCKS_IN_AN_ANSWER / 64 * 64;
        let width = if widest.is_multiple_of(256) { widest.checked_sub(64)? } else { widest };
        let slot_bytes = self.capacity(width as u32).checked_sub(self.binding_bytes() + Self::HEADER_BYTES)?;
        Self::try_from(Settings { slot_bytes, ..self.0 }).ok()
    }

    /// The most that one block holds. It is stored without a document's header.
    pub fn block_bytes(&self) -> usize {
        self.for_blocks().map_or(0, |narrow| narrow.slot_bytes + Self::HEADER_BYTES)
    }

    /// The size of a bucket of the directory: about 8 KB, or less where slots are small.
    pub fn bucket_bytes(&self) -> usize {
        self.lanes * self.part_bytes((self.slot_bytes / 32).clamp(256, 8 << 10))
    }

    /// The size of a bucket's proof: a hash for each seat, and one for each level.
    pub fn bucket_proof_bytes(&self) -> usize {
        self.lanes * self.part_bytes(32 * (self.seats + Self::DIRECTORY_HEIGHT))
    }

    /// The same code with answers as wide as `count` buckets, each with its proof.
    ///
    /// # Panics
    /// If there are none, or so many that they would fill the largest slot.
    pub fn for_buckets(&self, count: usize) -> Self {
        let slot_bytes =
            count * (self.bucket_bytes() + self.bucket_proof_bytes()) - self.binding_bytes() - Self::HEADER_BYTES;
        Self::try_from(Settings { slot_bytes, ..self.0 }).expect("a few buckets fit a slot")
    }

    /// A document is cut evenly, into one part for each lane.
    pub(crate) fn part_bytes(&self, document_bytes: usize) -> usize {
        document_bytes.div_ceil(self.lanes).next_multiple_of(Self::DEALT_BYTES)
    }

    /// The dimension of the polynomial that hides the wanted pieces in the answers.
    pub(crate) fn interference(&self) -> usize {
        self.seats + self.axes * self.colluders - 1
    }

    /// The point at which a share evaluates every polynomial.
    pub(crate) fn alpha(&self, share: usize) -> u8 {
        (self.seats + share) as u8
    }

    /// The point at which a seat's part lies in a lane. A document's lanes lie at different points.
    pub(crate) fn beta(&self, seat: usize, lane: usize) -> u8 {
        ((seat + lane) % self.seats) as u8
    }
}
