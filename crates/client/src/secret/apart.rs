//! The secret half as a program of its own, which is posted what [`handover`](crate::handover) describes.
//!
//! Each secret step follows one that involves no secret and shows how slow the device is just now. Whoever calls them
//! hides the secret ones in pauses: [`Retrieval::aim`] and [`Retrieval::open`].

use std::cell::Cell;
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::catalog::{
    BlockNumber, Class, Guide, Index, Location, Name, Part, Ranges, Region, TextIndex,
};
use lanternfold_protocol::queries::{Secrets, Span};
use lanternfold_protocol::trust::encoding::{Malformed, decode, encode};
use lanternfold_scheme::{Scheme, Slot};

use super::assembly::{Outcome, assemble};
use super::opener::{MaskedSum, Opener, PlainFold, blocks_in_order};
use super::query::Wanted;
use crate::handover::{Finding, Order, PostedOrder, PostedReplies, Purpose, Replies};
use crate::scope::Scope;
use crate::search::Round;
use crate::{Error, Hint};

/// What lasts from one retrieval to the next.
#[derive(Default)]
pub struct SecretHalf {
    index: Option<Arc<Index>>,
}

/// One retrieval, from its first order to its outcome.
#[derive(Default)]
pub struct Retrieval {
    order: Option<Order>,
    /// The replies to a look-up that came with it, unmasked.
    looked_up: PlainFold,
    openers: Vec<Opener>,
    /// For each opener. Attempts may have pinned different snapshots, and any of them may be the one that is answered.
    are_texts: Vec<bool>,
    replies: PostedReplies,
    plain: Vec<PlainFold>,
    /// If `replies` are a range's, its opener.
    of_range: Option<Opener>,
    /// The folds of the ranges so far, unmasked and end to end. The document is decoded into their place.
    spool: Vec<u8>,
    /// For each of those, the scheme with its own axes, the shares in each step, and a slot with its seat.
    ranges: Vec<(Scheme, Vec<Vec<usize>>, Slot)>,
}

/// What a retrieval is to bring.
pub struct Wish {
    own: Wanted,
    /// For a document: whether to bring its text instead if it is long.
    or_text: Option<bool>,
}

/// A retrieval that was verified.
#[allow(missing_docs, reason = "the names say it")]
pub enum Opened {
    Found {
        snapshot: u64,
        bytes: Vec<u8>,
        is_text: bool,
    },
    Missing {
        snapshot: u64,
    },
    Long {
        snapshot: u64,
        parts: usize,
    },
    Blocks(Vec<Vec<u8>>),
    /// Each with whether its document exists.
    Hints(Vec<(bool, PostedHint)>),
}

/// Its snapshot, which is all that the network half may be given, and the rest.
pub type PostedHint = [Vec<u8>; 2];

impl Wish {
    /// With `or_text`, a document that is long at the pinned snapshot stands for its [text](Name::of_text), if it has one.
    /// The work is the same either way.
    pub fn document(name: &Name, class: Class, or_text: bool) -> Self {
        Self { own: Wanted::new(name, class), or_text: Some(or_text) }
    }

    /// The same for a document that has been located.
    pub fn hinted(name: Name, posted: &PostedHint, or_text: bool) -> Result<Self, Malformed> {
        let hint = Hint::posted(name, posted)?;
        Ok(Self { own: Wanted::hinted(&hint), or_text: Some(or_text) })
    }

    /// As [`Client::locate`](crate::Client::locate).
    pub fn results(names: &[Name]) -> Result<Self, Error> {
        Ok(Self { own: Wanted::results(names)?, or_text: None })
    }

    /// Puts its documents into the collections with these titles, in order. `None` is everybody's.
    pub fn within(self, titles: &[Option<String>]) -> Self {
        Self { own: self.own.within(titles.iter().map(|title| Scope::new(title.as_deref()))), ..self }
    }

    /// These blocks of the index of the text.
    pub fn blocks(index: &TextIndex, round: Round, numbers: &[BlockNumber]) -> Result<Self, Error> {
        Ok(Self { own: Wanted::round(index, round, numbers)?, or_text: None })
    }
}

impl SecretHalf {
    /// Gives a retrieval its next order. Orders must come in the order in which they were made, and each only once.
    pub fn take_order(&mut self, retrieval: &mut Retrieval, posted: &[u8]) -> Result<(), Malformed> {
        let PostedOrder { part, head, index, finding, scheme, keyring, secrets } = decode(posted)?;
        let secrets = Secrets::from_bytes(&secrets)?;
        let index = index.map(|index| Index::parse(&[index]).map(Arc::new)).or(self.index.clone().map(Ok));
        let (index, narrow) = (index.ok_or(Malformed)??, secrets.span().narrowed(&scheme).map_err(|_| Malformed)?);
        if secrets.span().region() != Some(Region::Blocks) {
            self.index = Some(index.clone());
        }
        let finding = finding.convert(|fold| decode(&fold).map(|fold| Arc::new(Replies::Fold(fold))))?;
        if let Finding::LookedUp(set, replies) = &finding {
            retrieval.looked_up = retrieval.openers.get(*set).ok_or(Malformed)?.unmasked(replies);
        }
        retrieval.order = Some(Order { part, head, index, finding, scheme, narrow, keyring, secrets });
        Ok(())
    }
}

impl Retrieval {
    /// Looks up a name that is no secret in the order's index, and aims at nothing. That takes as long as for any name.
    pub fn rehearse(&self) {
        let (Some(order), Ok(name)) = (&self.order, Name::new("-")) else { return };
        let location = std::hint::black_box(Wanted::new(&name, Class::Plain).find_one(order, None, 0));
        if let Finding::LookedUp(..) = order.finding {
            std::hint::black_box(Guide::open(
                &order.scheme,
                &location,
                &vec![0; order.scheme.for_buckets(1).padded_bytes()],
            ));
        }
        order.secrets.rehearse();
    }

    /// Step 4 of a retrieval. Uses the order up, and returns the aim.
    pub fn aim(&mut self, wish: &Wish) -> Result<Bytes, Malformed> {
        let order = self.order.take().ok_or(Malformed)?;
        let known = match &order.finding {
            Finding::InTheIndex | Finding::Hinted(_) => wish.own.by_hint(&order),
            Finding::LookedUp(set, replies) => Some(self.openers[*set].open_buckets(replies, &self.looked_up)),
        };
        let (mut locations, mut is_text) = (wish.own.find(&order, known.as_deref()), false);
        if let Some(or_text) = wish.or_text.filter(|_| !matches!(order.secrets.span(), Span::Directory(_))) {
            let stripes = order.index.stripes_at(order.head.id).ok().flatten().ok_or(Malformed)?;
            let is_present = |location: Location| location.slot.0 < order.scheme.slot(stripes, 0).0;
            let (own, text) = (locations[0], wish.own.find_one(&order, known.as_deref(), 1));
            let wants_text = or_text & order.index.wide().has(&own, order.head.number()) & is_present(text);
            locations[0] = Location::select(wants_text, text, own);
            is_text = wants_text & !text.is_for_the_name_of(&own);
        }
        let (aim, opener) = wish.own.aim(order, locations);
        self.openers.push(opener);
        self.are_texts.push(is_text);
        Ok(aim)
    }

    /// Takes the replies to the next range, or after all of those the others.
    ///
    /// Returns the [key](lanternfold_protocol::trust::Mask::key) of each keystream that they wear, and
    /// the length of one, since a browser's own AES is several times as fast as any in WebAssembly.
    pub fn take_replies(&mut self, posted: &[u8], is_range: bool) -> Result<(Vec<[u8; 16]>, usize), Malformed> {
        self.replies = decode(posted)?;
        let of_range = || self.openers.get(self.replies.first()?.0)?.of_range(self.ranges.len());
        self.of_range = is_range.then(|| of_range().ok_or(Malformed)).transpose()?;
        let mut keys = Vec::new();
        for (set, fold) in &self.replies {
            let opener = self.of_range.as_ref().or(self.openers.get(*set)).ok_or(Malformed)?;
            let sums = opener.sums_in(fold).ok_or(Malformed)?.concat();
            keys.extend(sums.iter().map(|sum| sum.mask.key(sum.width, sum.nonce)));
        }
        Ok((keys, self.openers[self.replies.first().ok_or(Malformed)?.0].scheme.answer_bytes()))
    }

    /// Takes the masks off. `fill` writes the keystream of the key in that position.
    pub fn unmask(&mut self, fill: impl Fn(usize, &mut [u8])) {
        let position = Cell::new(0);
        let fill = |_: MaskedSum, keystream: &mut [u8]| fill(position.replace(position.get() + 1), keystream);
        let Some(opener) = self.of_range.take() else {
            self.plain = self.replies.iter().map(|(set, fold)| self.openers[*set].unmask(fold, fill)).collect();
            return;
        };
        let (set, fold) = &self.replies[0];
        let (shares, plain) = opener.unmask(fold, fill).expect("its shape was checked");
        let all = self.openers[*set].ranges.as_ref().map_or(0, |(first, ..)| first.class.slots());
        self.spool.reserve_exact((all - self.ranges.len()) * plain.len());
        self.spool.extend_from_slice(&plain);
        self.ranges.push((opener.scheme, shares, opener.locations[0].slot));
    }

    /// Step 9 of a retrieval: decodes, verifies and decompresses.
    pub fn open(&mut self, wish: &Wish) -> Result<Opened, Error> {
        if wish.own.purpose == Purpose::Results {
            let (set, fold) = self.replies.remove(0);
            let located = self.openers[set].open_results(&Replies::Fold(fold), &self.plain[0])?.into_iter();
            wish.own.check_keys(&self.openers[set].keyring)?;
            let hints = located.map(|(at, rest)| (rest[0].exists(), [encode(&at), encode(&rest)]));
            return Ok(Opened::Hints(hints.collect()));
        }
        let (scheme, mut decoded) = (self.openers[self.replies[0].0].scheme, std::mem::take(&mut self.spool));
        let mut ranges = Ranges::new(scheme);
        for (number, (scheme, shares, slot)) in self.ranges.iter().enumerate() {
            let lanes =
                scheme.unfold(shares, &decoded[number * scheme.padded_bytes()..][..scheme.padded_bytes()], *slot);
            ranges.take(&lanes, &mut decoded[number * scheme.slot_bytes..][..scheme.slot_bytes]);
        }
        decoded.truncate(self.ranges.len() * scheme.slot_bytes);
        let openers = || self.replies.iter().map(|(set, _)| &self.openers[*set]);
        // A search's absent blocks count too, or damage aimed at one would find out how many there are.
        let opened: Vec<_> = openers().zip(&self.plain).flat_map(|(opener, plain)| opener.open_plain(plain)).collect();
        let opened = opened.into_iter().collect::<Result<Vec<_>, _>>()?;
        if wish.or_text.is_none() {
            return Ok(Opened::Blocks(blocks_in_order(openers(), opened)));
        }
        let (snapshot, is_text) = (opened[0].snapshot, self.are_texts[self.replies[0].0]);
        Ok(match assemble(&self.openers[self.replies[0].0], opened[0].bytes.as_deref(), &ranges, decoded)? {
            Outcome::Document(bytes) => Opened::Found { snapshot, bytes, is_text },
            Outcome::Missing => Opened::Missing { snapshot },
            Outcome::Long(parts) => Opened::Long { snapshot, parts },
        })
    }
}
