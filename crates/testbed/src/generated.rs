//! Test libraries that follow from a short recipe, so that any machine can make or check any document.

mod cases;
mod coding;
mod texts;

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, bail};
use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};
use clap::ValueEnum;
use lanternfold_protocol::catalog::{Details, Fields, Limits, Name};
use lanternfold_protocol::trust::Digest;
use lanternfold_scheme::Scheme;
use serde::{Deserialize, Serialize};

/// About what a long document keeps in its seat.
const STUB_BYTES: usize = 100;

/// Written as `documents:sizes:seed`, such as `20000:full:7`, and then `:cases` for case names.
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
        }
    }

    fn is_pdf(self, draws: [u32; 2]) -> bool {
        self == Self::Real && draws[1].is_multiple_of(10)
    }
}

impl Generated {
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
        self.sizes.length(scheme.slot_bytes, self.draws(index))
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
        let mut bytes = vec![0; self.length(scheme, index)];
        let key = UnboundCipherKey::new(&AES_128, &self.secret(index).0[..16]).and_then(EncryptingKey::ctr);
        key.and_then(|key| key.less_safe_encrypt(&mut bytes, EncryptionContext::Iv128([0; 16].into())))
            .expect("AES-CTR takes any length");
        if self.is_text(index) || self.sizes == Sizes::Tiny { texts::text(&bytes) } else { bytes }
    }

    fn secret(&self, index: usize) -> Digest {
        Digest::of([self.seed, index as u64].map(u64::to_le_bytes).as_flattened())
    }
}

impl fmt::Display for Generated {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}:{}:{}{}", self.documents, self.sizes, self.seed, if self.case_names { ":cases" } else { "" })
    }
}

impl FromStr for Generated {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let numbers = text.strip_suffix(":cases");
        let [documents, sizes, seed] = numbers.unwrap_or(text).split(':').collect::<Vec<_>>()[..] else {
            bail!("expected DOCUMENTS:SIZES:SEED")
        };
        Ok(Self {
            documents: documents.parse().context("the number of documents")?,
            sizes: Sizes::from_str(sizes, false).map_err(anyhow::Error::msg)?,
            seed: seed.parse().context("the seed")?,
            case_names: numbers.is_some(),
        })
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
            Self::Tiny => "tiny",
        })
    }
}
