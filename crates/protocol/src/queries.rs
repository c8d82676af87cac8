//! A set of queries, from its making to a server's opening of one. Readers and relays' probes make theirs alike.

use bytes::Bytes;
use lanternfold_scheme::{Pads, Query, QueryLengthError, Scheme, Slot};
use serde::{Deserialize, Serialize};

use crate::catalog::{Hands, Head, Manifest, Region, SnapshotId, TextIndex};
use crate::fresh;
use crate::messages::Ask;
use crate::ranges::Range;
use crate::trust::encoding::{Malformed, decode, encode};
use crate::trust::{Digest, Mask, MaskSeed, OpeningKey, PublicKey, SealingKey, SealingKeys};
use crate::{Members, Refusal};

/// The stripes that a set of queries covers. Every peer sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Span {
    /// Those of [`Region::Documents`].
    #[default]
    Documents,
    /// Those of [`Region::Blocks`]. They are narrow, so each share's query is a bundle of several, whose answers lie side
    /// by side.
    Blocks,
    /// The wide rows, for one range of a long retrieval.
    Range(Range),
    /// The stripes of the [directory](crate::catalog::Directory), for a bundle of buckets. Answers are no wider than those.
    Directory(LookUp),
    /// As `Blocks`, and each query of the bundle also covers one of the [`Hands`]. This is which of a round's sets it is.
    Hands(u8),
}

/// Whose buckets a look-up fetches. For each document it takes two, the second for the name of its text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LookUp {
    /// That of a retrieval which follows at once.
    Document,
    /// Those that a search has found.
    Results,
}

/// How many factors a set of queries is sent as. Every peer sees it, so it follows from the servers' state alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Axes {
    /// As many as the library's scheme has.
    #[default]
    Usual,
    /// One, for when [few servers are whole](Refusal::FewWhole).
    One,
}

/// One query for each share, made from randomness alone. It may be sent long before a document is chosen.
pub struct Prepared {
    /// In the order of the shares.
    pub sealed: Vec<Bytes>,
    /// What stays on the device.
    pub secrets: Secrets,
}

/// What it takes to aim a set of queries, once, and to read the answers. Nothing else can be done with it.
pub struct Secrets {
    scheme: Scheme,
    span: Span,
    axes: Axes,
    pads: Vec<Pads>,
    seeds: Vec<MaskSeed>,
}

/// What the masks of a set of queries follow from, once it has been aimed.
pub struct Masks {
    seeds: Vec<MaskSeed>,
    snapshot: SnapshotId,
    axes: Axes,
    aim: Bytes,
}

/// All that the servers are sent for one answer.
#[derive(Clone)]
pub struct Aimed {
    /// The snapshot to answer from.
    pub head: Head,
    /// One query for each share.
    pub sealed: Vec<Bytes>,
    /// The same for every share.
    pub aim: Bytes,
    /// The stripes that they cover.
    pub span: Span,
    /// How many factors they have.
    pub axes: Axes,
}

impl LookUp {
    /// The most names that `locate` takes.
    pub const RESULTS_LOCATED: usize = 12;

    /// How many documents it is for, however few are wanted.
    pub const fn documents(self) -> usize {
        if matches!(self, Self::Document) { 1 } else { Self::RESULTS_LOCATED }
    }
}

impl Span {
    /// The region of which it covers all, if there is one.
    pub fn region(self) -> Option<Region> {
        match self {
            Self::Documents => Some(Region::Documents),
            Self::Blocks | Self::Hands(_) => Some(Region::Blocks),
            Self::Range(_) | Self::Directory(_) => None,
        }
    }

    /// The slots that one set of queries fetches.
    pub fn slots(self) -> usize {
        match self {
            Self::Documents | Self::Range(_) => 1,
            Self::Blocks | Self::Hands(_) => Scheme::BLOCKS_IN_AN_ANSWER,
            Self::Directory(look_up) => 2 * look_up.documents(),
        }
    }

    /// About how many sets of queries a reader sends together, and waits for the last of.
    pub fn sets_at_once(self) -> usize {
        match self {
            Self::Documents | Self::Directory(_) => 1,
            Self::Blocks => TextIndex::BLOCKS_IN_A_SEARCH / self.slots(),
            Self::Hands(_) => Hands::SETS,
            Self::Range(range) => range.class.slots(),
        }
    }

    /// The library's scheme, with answers as wide as those of one set.
    pub fn scheme(self, library: &Scheme) -> Scheme {
        if matches!(self, Self::Directory(_)) { library.for_buckets(self.slots()) } else { *library }
    }

    /// Whether its queries wait for a place on a server's scan.
    pub fn is_scanned(self) -> bool {
        self.region().is_some()
    }

    /// The library's scheme, with answers as wide as one of those slots.
    pub fn narrowed(self, scheme: &Scheme) -> Result<Scheme, Refusal> {
        let narrow = match self {
            Self::Documents | Self::Range(_) => Some(*scheme),
            Self::Hands(set) if usize::from(set) >= Hands::SETS => {
                return Err(Refusal::Invalid(format!("a round has {} sets of hands", Hands::SETS)));
            }
            Self::Blocks | Self::Hands(_) => scheme.for_blocks(),
            Self::Directory(_) => Some(scheme.for_buckets(1)),
        };
        narrow.ok_or_else(|| Refusal::Invalid("this library's slots are too small for an index".into()))
    }

    /// Each share's queries, end to end, and their pads. Here and below, a range goes by its own numbers of rows.
    pub fn prepare(self, scheme: &Scheme, stripes: usize) -> (Vec<Query>, Vec<Pads>) {
        match self {
            Self::Range(range) => range.prepare(scheme),
            _ => scheme.prepare_bundle(self.slots(), stripes, &mut fresh::generator()),
        }
    }

    /// The length of one share's queries, and that of the aim.
    pub fn lengths(self, scheme: &Scheme, stripes: usize) -> [usize; 2] {
        [Scheme::query_bytes, Scheme::aim_bytes].map(|one| match self {
            Self::Range(range) => range.bundles(scheme).iter().map(|&(count, rows)| count * one(scheme, rows)).sum(),
            _ => self.slots() * one(scheme, stripes),
        })
    }

    /// Adds the aim to each of one share's queries.
    pub fn finish(
        self,
        scheme: &Scheme,
        share: usize,
        prepared: &Query,
        aim: &[u8],
        stripes: usize,
    ) -> Result<Vec<Query>, QueryLengthError> {
        match self {
            Self::Range(range) => range.finish(scheme, share, prepared, aim),
            _ => scheme.finish_bundle(self.slots(), share, prepared, aim, stripes),
        }
    }

    /// An empty slot for each of the queries.
    pub fn nowhere(self, scheme: &Scheme, stripes: usize) -> Vec<Slot> {
        match self {
            Self::Range(range) => Range::targets(scheme, range.rows, 0),
            _ => vec![scheme.slot(stripes, 0); self.slots()],
        }
    }

    /// How many stripes it has at the snapshot that a manifest makes.
    pub fn stripes(self, manifest: &Manifest) -> usize {
        match self {
            Self::Documents | Self::Range(_) => manifest.size_of(Region::Documents),
            Self::Blocks => manifest.size_of(Region::Blocks),
            Self::Directory(_) => manifest.directory.stripes as usize,
            Self::Hands(_) => {
                Hands { dealt: manifest.size_of(Region::Dealt), common: manifest.size_of(Region::Blocks) }.stripes()
            }
        }
    }

    /// The fewest that cover all of a region between them.
    pub fn covering(region: Region) -> Vec<Self> {
        match region {
            Region::Documents => vec![Self::Documents],
            Region::Blocks => vec![Self::Blocks],
            Region::Dealt => (0..Hands::SETS as u8 / 2).map(Self::Hands).collect(),
        }
    }
}

impl Axes {
    /// A query of one axis serves until the library has grown past a multiple of this many stripes. It takes long to send.
    const STRIPES_IN_A_STEP: usize = 256;
    /// One share's query and its aim together. With the rest of an [`Ask`], that is a request which every node takes.
    pub const MOST_BYTES: usize = (1 << 20) - (8 << 10);

    /// The scheme by which such queries are made, and their answers folded and decoded.
    pub fn scheme(self, library: &Scheme) -> Scheme {
        if self == Self::One { library.with_one_axis() } else { *library }
    }

    /// How many stripes such a query has coefficients for, in a span of so many. Those beyond the span are empty.
    pub fn stripes(self, in_span: usize) -> usize {
        Ask::stripes(in_span).next_multiple_of(if self == Self::One { Self::STRIPES_IN_A_STEP } else { 1 })
    }
}

impl Aimed {
    /// The scheme by which their answers are folded and decoded.
    pub fn scheme(&self, library: &Scheme) -> Scheme {
        self.axes.scheme(&self.span.scheme(library))
    }
}

impl Prepared {
    /// For a span of so many stripes, or any other number with the same [`Self::side`].
    pub fn new(members: &Members, keys: &SealingKeys, span: Span, stripes: usize) -> Self {
        Self::with_axes(members, keys, span, Axes::Usual, stripes)
    }

    /// The same with these axes.
    pub fn with_axes(members: &Members, keys: &SealingKeys, span: Span, axes: Axes, stripes: usize) -> Self {
        let scheme = axes.scheme(&members.roster.scheme);
        let (queries, pads) = span.prepare(&scheme, axes.stripes(stripes));
        let (sealed, seeds) = seal(&members.library, &keys.by_share(members), &queries);
        Self { sealed, secrets: Secrets { scheme, span, axes, pads, seeds } }
    }

    /// The length of each factor of a query over a snapshot with so many stripes.
    pub fn side(scheme: &Scheme, stripes: usize) -> usize {
        scheme.side(Ask::stripes(stripes))
    }
}

impl Secrets {
    /// The aim at these slots of the span, and for each share the mask that its answers will wear.
    pub fn aim(self, snapshot: SnapshotId, slots: &[Slot]) -> (Bytes, Vec<Mask>) {
        let span = self.span;
        let (aim, masks) = self.aim_for_any_range(snapshot, slots);
        (aim, masks.of(span))
    }

    /// The same for queries that are sent once for each range.
    pub fn aim_for_any_range(self, snapshot: SnapshotId, slots: &[Slot]) -> (Bytes, Masks) {
        let aim = Bytes::from(self.scheme.aim_bundle(self.pads, slots));
        (aim.clone(), Masks { seeds: self.seeds, snapshot, axes: self.axes, aim })
    }

    /// Takes as long as hiding the slots does in [`Self::aim`], and involves no secret.
    pub fn rehearse(&self) {
        self.pads.iter().for_each(|pads| drop(std::hint::black_box(self.scheme.aim(pads.blank(), Slot(0)))));
    }

    /// The stripes that its queries cover.
    pub fn span(&self) -> Span {
        self.span
    }

    /// Gives them up, to be aimed in a program that shares no memory with this one. Deliver the result once at most.
    pub fn into_bytes(self) -> Vec<u8> {
        let pads = Vec::from_iter(self.pads.into_iter().map(Pads::into_parts));
        encode(&(self.scheme, self.span, self.axes, pads, Vec::from_iter(self.seeds.iter().map(|seed| *seed.0))))
    }

    /// The inverse of [`Self::into_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        let (scheme, span, axes, pads, seeds): (_, _, _, Vec<_>, Vec<[u8; 16]>) = decode(bytes)?;
        let seeds = seeds.into_iter().map(|seed| MaskSeed(seed.into())).collect();
        Ok(Self { scheme, span, axes, pads: pads.into_iter().map(Pads::from_parts).collect(), seeds })
    }
}

impl Masks {
    /// For each share, the mask that its answers wear. No two ranges have the same, so a relay can pass off none as another.
    pub fn of(&self, span: Span) -> Vec<Mask> {
        let aimed = digest_of_aim(self.snapshot, span, self.axes, &self.aim);
        self.seeds.iter().map(|seed| seed.mask(&aimed)).collect()
    }
}

impl Ask {
    /// The prepared query, and the mask for its answer. Sent to another library or share, it does not open.
    pub fn open(&self, library: &PublicKey, share: usize, key: &OpeningKey) -> Result<(Query, Mask), Malformed> {
        let (prepared, seed) = key.open(&Self::context(library, share), &self.sealed)?;
        Ok((prepared, seed.mask(&digest_of_aim(self.head.id, self.span, self.axes, &self.aim))))
    }

    /// What a query is sealed for.
    pub fn context(library: &PublicKey, share: usize) -> Vec<u8> {
        encode(&(library, share))
    }
}

/// Seals each share's prepared query to its key.
pub fn seal<'a>(
    library: &PublicKey,
    keys: &[SealingKey],
    queries: impl IntoIterator<Item = &'a Query>,
) -> (Vec<Bytes>, Vec<MaskSeed>) {
    let shares = keys.iter().zip(queries).enumerate();
    shares.map(|(share, (key, query))| key.seal(&Ask::context(library, share), query)).unzip()
}

/// What the masks of an aimed query depend on.
pub fn digest_of_aim(snapshot: SnapshotId, span: Span, axes: Axes, aim: &[u8]) -> Digest {
    Digest::of(&[&encode(&(snapshot, span, axes)), aim].concat())
}
