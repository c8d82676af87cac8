//! Test libraries that follow from a short recipe, so that any machine can make or check any document.

mod cases;
mod coding;
mod index;
mod texts;

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, bail};
use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};
use clap::ValueEnum;
use lanternfold_protocol::catalog::{Class, Details, Fields, Limits, Name};
use lanternfold_protocol::trust::Digest;
use lanternfold_scheme::Scheme;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub use self::index::NoiseIndex;

/// About what a long document keeps in its seat.
const STUB_BYTES: usize = 100;
/// Of the rows of [`Sizes::Stored`], one in so many has documents that differ.
const ROWS_FOR_A_VARIED_ONE: u8 = 32;

/// Written as `documents:sizes:seed`, such as `20000:full:7`, and then any of `:cases`, `:index=BYTES` and `:slots=N`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generated {
    /// How many documents there are.
    pub documents: usize,
    /// How long they are.
    pub sizes: Sizes,
    /// Decides every document's bytes.
    pub seed: u64,
    /// Names and details as long and as varied as real ones, which make the catalog its true size.
    #[serde(default)]
    pub case_names: bool,
    /// The size for each document of an index of the text that is [noise](NoiseIndex). With 0 there is none.
    #[serde(default)]
    pub index_bytes: usize,
    /// The longest document of [`Sizes::Stored`], if not 16 slots.
    #[serde(default)]
    pub most_slots: Option<u8>,
}

/// The lengths of generated documents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Sizes {
    /// Evenly from empty to a whole slot. Padding is not scanned, so this is about half the work of `Full`.
    #[default]
    Mixed,
    /// Every document fills its slot: the worst case.
    Full,
    /// Texts as long as published opinions, with a median of 8 KB, which compress threefold. None is longer than a slot.
    Texts,
    /// Nine such texts to each PDF. Those have a median of 200 KB, go up to 200 MB, and do not compress.
    Real,
    /// What a plain read scans of `real`, and far quicker to make: noise, as long as each text once compressed, or as a
    /// PDF, or as the stub of a PDF that is longer than a slot.
    Scanned,
    /// As `scanned`, with the long PDFs of up to 16 slots as well. Those of one row are of one length, and in most rows they
    /// are copies of one another, which spares coding them.
    Stored,
    /// A few words each, so that ten million fit one machine: for when only the count matters.
    Tiny,
}

impl Sizes {
    /// One document's length, from two uniform draws.
    pub fn length(self, slot_bytes: usize, draws: [u32; 2]) -> usize {
        match self {
            Self::Mixed => draws[1] as usize % (slot_bytes + 1),
            Self::Full => slot_bytes,
            Self::Tiny => (16 + draws[1] as usize % 48).min(slot_bytes),
            Self::Real if self.is_pdf(draws) => texts::length_of_pdf(draws).min(Limits { slot_bytes }.document_bytes()),
            Self::Texts | Self::Real => texts::length(draws).min(slot_bytes),
            Self::Scanned => match Self::Real.length(slot_bytes, draws) {
                length if length > slot_bytes => STUB_BYTES.min(slot_bytes),
                length if Self::Real.is_pdf(draws) => length,
                length => length / 3,
            },
            Self::Stored => match Self::Real.length(slot_bytes, draws) {
                length if length > slot_bytes && length <= Class::Sixteen.slots() * slot_bytes => length,
                _ => Self::Scanned.length(slot_bytes, draws),
            },
        }
    }

    fn is_pdf(self, draws: [u32; 2]) -> bool {
        self == Self::Real && draws[1].is_multiple_of(10)
    }
}

impl Generated {
    /// So many documents of these sizes, with plain names and no index.
    pub const fn new(documents: usize, sizes: Sizes, seed: u64) -> Self {
        Self { documents, sizes, seed, case_names: false, index_bytes: 0, most_slots: None }
    }

    /// The numbers of those documents that have one of these names.
    pub fn numbers_of(&self, names: &BTreeSet<&str>) -> Vec<usize> {
        let is_named = |&index: &usize| index < self.documents && names.contains(self.name(index).as_str());
        match self.case_names {
            true => (0..self.documents).into_par_iter().filter(is_named).collect(),
            false => names.iter().filter_map(|name| name.strip_prefix("doc-")?.parse().ok()).filter(is_named).collect(),
        }
    }

    /// The name of document number `index`.
    pub fn name(&self, index: usize) -> Name {
        let name = if self.case_names { self.case(index).0 } else { format!("doc-{index:06}") };
        Name::new(&name).expect("a valid name")
    }

    /// Its title, citations and so on, which it has only if the documents are named like cases.
    pub fn details(&self, index: usize) -> Details {
        let fields = if self.case_names { self.case(index).1 } else { Fields::default() };
        Details::new(&fields).expect("valid details")
    }

    fn case(&self, index: usize) -> (String, Fields) {
        cases::case(index, u64::from_le_bytes(self.secret(index).0.as_chunks().0[2]))
    }

    /// Its length in bytes.
    pub fn length(&self, scheme: &Scheme, index: usize) -> usize {
        let drawn = |index| self.sizes.length(scheme.slot_bytes, self.draws(index));
        if self.sizes != Sizes::Stored {
            return drawn(index);
        }
        // The first of a row's worth of documents draws for them all whether they are long.
        let first = index - index % scheme.seats;
        let most = self.most_slots.map_or(usize::MAX, |slots| usize::from(slots) * scheme.slot_bytes);
        match drawn(first) {
            length if length <= scheme.slot_bytes => {
                let mut again = (0..).map(|round| drawn(index + (round << 28)));
                again.find(|&length| length <= scheme.slot_bytes).expect("most documents are short")
            }
            length if length <= most && first + scheme.seats <= self.documents => length,
            _ => STUB_BYTES.min(scheme.slot_bytes),
        }
    }

    /// Whether it is in a row of [`Sizes::Stored`] whose documents all have the same bytes.
    pub fn is_a_copy(&self, scheme: &Scheme, index: usize) -> bool {
        self.sizes == Sizes::Stored
            && self.length(scheme, index) > scheme.slot_bytes
            && !self.secret(index - index % scheme.seats).0[16].is_multiple_of(ROWS_FOR_A_VARIED_ONE)
    }

    fn draws(&self, index: usize) -> [u32; 2] {
        let secret = self.secret(index).0;
        [6, 7].map(|at| u32::from_le_bytes(secret.as_chunks().0[at]))
    }

    fn is_text(&self, index: usize) -> bool {
        matches!(self.sizes, Sizes::Texts | Sizes::Real) && !self.sizes.is_pdf(self.draws(index))
    }

    /// Its bytes.
    pub fn document(&self, scheme: &Scheme, index: usize) -> Vec<u8> {
        let original = if self.is_a_copy(scheme, index) { index - index % scheme.seats } else { index };
        let bytes = noise(self.secret(original), self.length(scheme, index));
        if self.is_text(index) || self.sizes == Sizes::Tiny { texts::text(&bytes) } else { bytes }
    }

    fn secret(&self, index: usize) -> Digest {
        Digest::of([self.seed, index as u64].map(u64::to_le_bytes).as_flattened())
    }
}

fn noise(secret: Digest, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    let key = UnboundCipherKey::new(&AES_128, &secret.0[..16]).and_then(EncryptingKey::ctr);
    key.and_then(|key| key.less_safe_encrypt(&mut bytes, EncryptionContext::Iv128([0; 16].into())))
        .expect("AES-CTR takes any length");
    bytes
}

impl fmt::Display for Generated {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}:{}:{}{}", self.documents, self.sizes, self.seed, if self.case_names { ":cases" } else { "" })?;
        if self.index_bytes > 0 {
            write!(f, ":index={}", self.index_bytes)?;
        }
        self.most_slots.map_or(Ok(()), |slots| write!(f, ":slots={slots}"))
    }
}

impl FromStr for Generated {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [documents, sizes, seed, ref options @ ..] = text.split(':').collect::<Vec<_>>()[..] else {
            bail!("expected DOCUMENTS:SIZES:SEED")
        };
        let mut generated = Self::new(
            documents.parse().context("the number of documents")?,
            Sizes::from_str(sizes, false).map_err(anyhow::Error::msg)?,
            seed.parse().context("the seed")?,
        );
        for &option in options {
            match option.split_once('=') {
                None if option == "cases" => generated.case_names = true,
                Some(("index", bytes)) => generated.index_bytes = bytes.parse().context("the size of the index")?,
                Some(("slots", slots)) => generated.most_slots = Some(slots.parse().context("the most slots")?),
                _ => bail!("{option:?} is not cases, index=BYTES or slots=N"),
            }
        }
        Ok(generated)
    }
}

impl fmt::Display for Sizes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Mixed => "mixed",
            Self::Full => "full",
            Self::Texts => "texts",
            Self::Real => "real",
            Self::Scanned => "scanned",
            Self::Stored => "stored",
            Self::Tiny => "tiny",
        })
    }
}
