//! The secret half as a program of its own, which is posted what [`handover`](crate::handover) describes.
//!
//! Each secret step follows one that involves no secret and shows how slow the device is just now. Whoever calls them
//! hides the secret ones in pauses: [`Retrieval::aim`] and [`Retrieval::open`].

use std::cell::Cell;
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::catalog::{
    BlockNumber, Index, Location, Name, Part, TextIndex, UnpackError, parts_of, unpack,
};
use lanternfold_protocol::queries::{Secrets, Span};
use lanternfold_protocol::trust::encoding::{Malformed, decode};

use super::opener::{MaskedSum, Opener, PlainFold};
use super::query::{Wanted, aim};
use crate::handover::{Class, Order, PostedOrder, PostedReplies};
use crate::{Error, Mismatch};

/// What lasts from one retrieval to the next.
#[derive(Default)]
pub struct SecretHalf {
    index: Option<Arc<Index>>,
}

/// One retrieval, from its first order to its outcome.
#[derive(Default)]
pub struct Retrieval {
    order: Option<Order>,
    openers: Vec<Opener>,
    /// For each opener. Attempts may have pinned different snapshots, and any of them may be the one that is answered.
    are_texts: Vec<bool>,
    replies: PostedReplies,
    plain: Vec<PlainFold>,
}

/// What a retrieval is to bring. It has been hashed, in a time that depends on the name's length.
pub struct Wish {
    own: Wanted,
    /// For a document: its second part, and what to bring instead if it has one.
    if_long: Option<(Wanted, Wanted)>,
}

/// A retrieval that was verified.
#[allow(missing_docs, reason = "the names say it")]
pub enum Opened {
    Found { snapshot: u64, bytes: Vec<u8>, is_text: bool },
    Missing { snapshot: u64 },
    Long { snapshot: u64, parts: usize },
    Blocks(Vec<Vec<u8>>),
}

impl Wish {
    /// With `or_text`, a document that is long at the pinned snapshot stands for its [text](Name::of_text), if it has one.
    /// The work is the same either way.
    pub fn document(name: &Name, class: Class, or_text: bool) -> Self {
        let text = name.of_text().filter(|_| or_text).unwrap_or_else(|| name.clone());
        let if_long = (Wanted::new(&name.part(1), Class::Plain), Wanted::new(&text, Class::Plain));
        Self { own: Wanted::new(name, class), if_long: Some(if_long) }
    }

    /// These blocks of the index of the text.
    pub fn blocks(index: &TextIndex, numbers: &[BlockNumber]) -> Result<Self, Error> {
        Ok(Self { own: Wanted::blocks(index, numbers)?, if_long: None })
    }
}

impl SecretHalf {
    /// Gives a retrieval its next order. Orders must come in the order in which they were made, and each only once.
    pub fn take_order(&mut self, retrieval: &mut Retrieval, posted: &[u8]) -> Result<(), Malformed> {
        let PostedOrder { part, head, index, scheme, limits, secrets } = decode(posted)?;
        let secrets = Secrets::from_bytes(&secrets)?;
        let index = index.map(|index| Index::parse(&[index]).map(Arc::new)).or(self.index.clone().map(Ok));
        let (index, narrow) = (index.ok_or(Malformed)??, secrets.span().narrowed(&scheme).map_err(|_| Malformed)?);
        if secrets.span() == Span::Documents {
            self.index = Some(index.clone());
        }
        retrieval.order = Some(Order { part, head, index, scheme, narrow, limits, secrets });
        Ok(())
    }
}

impl Retrieval {
    /// Looks up a name that is no secret in the order's index, and aims at nothing. That takes as long as for any name.
    pub fn rehearse(&self) {
        let (Some(Order { index, scheme, head, secrets, .. }), Ok(name)) = (&self.order, Name::new("-")) else {
            return;
        };
        std::hint::black_box(index.find(scheme, &name.key(), head.id).is_ok());
        secrets.rehearse();
    }

    /// Step 4 of a retrieval. Uses the order up, and returns the aim.
    pub fn aim(&mut self, wish: &Wish) -> Result<Bytes, Malformed> {
        let order = self.order.take().ok_or(Malformed)?;
        let (mut locations, mut is_text) = (wish.own.find(&order), false);
        if let Some((second_part, text)) = wish.if_long.as_ref().filter(|_| order.part == 0) {
            let stripes = order.index.stripes_at(order.head.id).ok().flatten().ok_or(Malformed)?;
            let is_present = |location: Location| location.slot.0 < order.scheme.slot(stripes, 0).0;
            let (own, text) = (locations[0], text.find(&order)[0]);
            let wants_text = is_present(second_part.find(&order)[0]) & is_present(text);
            locations[0] = Location::select(wants_text, text, own);
            is_text = wants_text & !text.is_for_the_name_of(&own);
        }
        let (aim, opener) = aim(order, locations);
        self.openers.push(opener);
        self.are_texts.push(is_text);
        Ok(aim)
    }

    /// Takes the replies. Returns the [key](lanternfold_protocol::trust::Mask::key) of each keystream that they wear, and
    /// the length of one, since a browser's own AES is several times as fast as any in WebAssembly.
    pub fn take_replies(&mut self, posted: &[u8]) -> Result<(Vec<[u8; 16]>, usize), Malformed> {
        self.replies = decode(posted)?;
        let mut keys = Vec::new();
        for (set, fold) in &self.replies {
            let opener = self.openers.get(*set).ok_or(Malformed)?;
            let sums = opener.sums_in(fold).ok_or(Malformed)?.concat();
            keys.extend(sums.iter().map(|sum| sum.mask.key(sum.width, sum.nonce)));
        }
        Ok((keys, self.openers.first().ok_or(Malformed)?.scheme.answer_bytes()))
    }

    /// Takes the masks off. `fill` writes the keystream of the key in that position.
    pub fn unmask(&mut self, fill: impl Fn(usize, &mut [u8])) {
        let position = Cell::new(0);
        let fill = |_: MaskedSum, keystream: &mut [u8]| fill(position.replace(position.get() + 1), keystream);
        self.plain = self.replies.iter().map(|(set, fold)| self.openers[*set].unmask(fold, fill)).collect();
    }

    /// Step 9 of a retrieval: decodes, verifies and decompresses.
    pub fn open(&self, wish: &Wish) -> Result<Opened, Error> {
        let openers = || self.replies.iter().map(|(set, _)| &self.openers[*set]);
        // The empty slots past the document's end count too, or damage aimed at one would find out where that is.
        let opened: Vec<_> = openers().zip(&self.plain).flat_map(|(opener, plain)| opener.open_plain(plain)).collect();
        let opened = opened.into_iter().collect::<Result<Vec<_>, _>>()?;
        let (snapshot, is_found) = (opened[0].snapshot, opened[0].bytes.is_some());
        let slots: Vec<_> = opened.into_iter().map(|slot| slot.bytes.unwrap_or_default()).collect();
        if wish.if_long.is_none() {
            return Ok(Opened::Blocks(slots));
        }
        match is_found.then(|| unpack(self.openers[0].scheme.slot_bytes, &slots)) {
            None => Ok(Opened::Missing { snapshot }),
            Some(Ok(bytes)) => Ok(Opened::Found { snapshot, bytes, is_text: self.are_texts[self.replies[0].0] }),
            Some(Err(UnpackError::Long)) => Ok(Opened::Long { snapshot, parts: parts_of(&slots[0]) }),
            Some(Err(UnpackError::Damaged)) => Err(Error::Verification(Mismatch::Packing)),
        }
    }
}
