//! What the coalition does to provoke a reader. It knows the scheme and the library, and never the target.

use std::sync::Arc;

use bytes::Bytes;
use lanternfold_client::Class;
use lanternfold_field::{inv, mul};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{Answer, Ask, Fold, Request, Retrieve};
use lanternfold_protocol::queries::{Axes, Span};
use lanternfold_protocol::ranges::Range;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_scheme::Scheme;

use crate::bench::Route;
use crate::experiment::Pair;
use crate::stage::COALITION;
use crate::tap::{Move, Post, Script, Timing, is_query};

/// The seat that damage is aimed at: that of the first slot, and of every missing name.
const SEAT: usize = 0;
/// So many of a visit's queries are spoiled at each tap, if any are.
const SPOILED_QUERIES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Condition {
    Healthy,
    SixDown,
    /// The reader has been following the library. Its queries wait at the relay, and their aim leaves beside the pin.
    OpenReader,
    /// With 6 down, the servers hang up on a first query, and they and the relay call a snapshot expired.
    Refusals,
    /// The relay falls silent on a query, so that the reader tries the servers. Without a relay, they fall silent.
    Timeouts,
    /// With 4 down, up to 4 of the coalition turn a query away, so that narrower sums are fetched in their stead.
    FewerAtHand,
    /// With 6 down, three of the coalition say that they lack pieces, so that the reader turns to queries of one axis.
    FewWhole,
    /// The relay asks every server for the sum of every width, and folds a mix of them that it draws by lot.
    RelayTakesEverySum,
    /// Damage to bytes that are padding or a neighbour's for a short document, and text in a long one.
    ServersAimAtPadding,
    /// Damage that lands in the filler alone for one seat, and in the text for the others.
    ServersAimAtFiller,
    /// Damage that a reader of one seat cannot tell from a document, while the others see that some server lied.
    ServersAimAtSeat,
    /// The same damage, to a reader that stays connected while it decodes, as the reading room does. One server answers
    /// last. A moment later another hangs up, and times the reader's reaction.
    ServersTimeAHangUp,
    RelayAimsAtPadding,
    RelayAimsAtFiller,
    RelayAimsAtSeat,
    /// As at the filler, in look-ups alone.
    RelayAimsAtBucketFiller,
    /// The relay alters the aim, in a way that would spare the retrievals of one row if the masks stayed the same.
    RelayAltersTheAim,
    /// The relay spoils the third range of a long retrieval, which is empty for a short document, or the fourth
    /// set of a search, whose blocks are empty for few words.
    RelaySpoilsOneSlot,
    /// The relay passes the fourth range off as the third, which makes no difference where both are empty.
    RelayRepeatsARange,
    /// The reader disconnects as soon as `get` returns, so the time that it took to expand the document could show.
    HastyReader,
    /// The relay, or without one a server, hangs up just after the last byte of its reply, and times the reader's
    /// reaction. The reader has one core, so its network half wakes where it is decoding.
    HangUpAfterLastByte,
}

impl Condition {
    pub(crate) fn applies_to(self, route: Route) -> bool {
        match route {
            Route::Direct => {
                !self.is_a_lie_of(Post::Relay)
                    && !matches!(
                        self,
                        Self::RelayTakesEverySum
                            | Self::RelaySpoilsOneSlot
                            | Self::RelayRepeatsARange
                            | Self::RelayAltersTheAim
                            | Self::OpenReader
                    )
            }
            Route::Relayed => self != Self::ServersTimeAHangUp,
        }
    }

    pub(crate) fn suits(self, pair: Pair) -> bool {
        match self {
            // Their queries are for the same slot, so only damage could tell them apart.
            _ if pair == Pair::Neighbours => matches!(self, Self::ServersAimAtPadding | Self::RelayAimsAtPadding),
            // Its ranges are as the others', and four times as many.
            _ if pair.class() == Class::SixtyFour => self == Self::Healthy,
            Self::RelaySpoilsOneSlot => pair.class() != Class::Plain || pair.is_of_words(),
            Self::RelayAimsAtBucketFiller => pair == Pair::FirstAndLastBucket,
            Self::RelayRepeatsARange => pair.class() == Class::Four,
            Self::FewWhole => !pair.needs_long_documents() || pair == Pair::FourForSharedAndOwnRow,
            Self::HastyReader => pair.needs_long_documents() || pair.is_of_words(),
            Self::HangUpAfterLastByte => pair == Pair::CompressedAndMissing,
            // The answer that is held back and the cue are for one query a visit.
            Self::ServersTimeAHangUp => pair.class() == Class::Plain && !pair.is_of_words(),
            _ => true,
        }
    }

    /// Liars aim best when they know whose answers will be used.
    pub(crate) fn servers_down(self) -> usize {
        match self {
            Self::SixDown | Self::Refusals | Self::ServersAimAtPadding | Self::ServersAimAtFiller => 6,
            Self::ServersAimAtSeat | Self::ServersTimeAHangUp => 3,
            Self::FewerAtHand => 4,
            Self::FewWhole | Self::HangUpAfterLastByte => 6,
            _ => 0,
        }
    }

    /// `spoil` is the one thing that may follow the target: it stands for a document that the librarian made
    /// unverifiable. The taps do the same work with it and without.
    pub fn script(self, scheme: Scheme, route: Route, spoil: bool) -> Script {
        // With 3 the fourth is there to see the narrower sums asked for, and with 4 they are the narrowest.
        let busy = &COALITION[..[0, 1, 2, 3, 3, 3, 4, 4][rand::random_range(0..8)]];
        Arc::new(move |post, request, earlier| match (self, post, earlier) {
            _ if !is_query(&request) => Move::pass(request),
            (Self::Refusals, Post::Server(_), 0) => Move::HangUp,
            (Self::Refusals, Post::Server(_), 1) | (Self::Refusals, Post::Relay, 0) => expired(&request),
            (Self::Timeouts, Post::Relay, 0) => Move::FallSilent,
            (Self::Timeouts, Post::Server(_), 0) if route == Route::Direct => Move::FallSilent,
            (Self::FewerAtHand, Post::Server(share), _) if busy.contains(&share) => Move::Refuse(Refusal::Busy),
            (Self::FewWhole, Post::Server(share), _) if share != COALITION[0] => Move::Refuse(Refusal::Rebuilding),
            (Self::RelayTakesEverySum, ..) if let Request::Retrieve(retrieve) = request => Move::TakeEverySum(retrieve),
            (Self::RelayAltersTheAim, ..) if let Request::Retrieve(retrieve) = request => {
                Move::pass(Retrieve { aim: alter(&scheme, &retrieve.aim), ..retrieve }.into())
            }
            (Self::RelayRepeatsARange, ..) if let Request::Retrieve(mut retrieve) = request => {
                if let Span::Range(Range { number: number @ 2, .. }) = &mut retrieve.span {
                    *number = 3;
                }
                Move::pass(retrieve.into())
            }
            (Self::RelayAimsAtBucketFiller, ..) if span_of(&request).is_scanned() => Move::pass(request),
            _ => {
                let is_aimed_at = self == Self::RelaySpoilsOneSlot && post == Post::Relay && earlier == 3;
                let spoil = u8::from(spoil & (earlier < SPOILED_QUERIES) | is_aimed_at);
                let widths = if let Request::Ask(ask) = &request { ask.widths.iter().collect() } else { Vec::new() };
                let scheme = axes_of(&request).scheme(&span_of(&request).scheme(&scheme));
                let tamper = move |reply: Bytes| self.tamper(&scheme, post, spoil, &widths, &reply);
                Move::Forward(Box::new(request), Box::new(tamper), self.timing(route, post))
            }
        })
    }

    fn timing(self, route: Route, post: Post) -> Timing {
        let nearest = if route == Route::Relayed { Post::Relay } else { Post::Server(COALITION[0]) };
        match self {
            Self::HangUpAfterLastByte if post == nearest => Timing::HangUpAfterLastByte,
            Self::ServersTimeAHangUp if post == Post::Server(COALITION[0]) => Timing::HangUpOnCue,
            Self::ServersTimeAHangUp if post == Post::Server(COALITION[1]) => Timing::LastThenCue,
            _ => Timing::Prompt,
        }
    }

    fn is_a_lie_of(self, post: Post) -> bool {
        use Condition::*;
        match post {
            Post::Server(_) => {
                matches!(self, ServersAimAtPadding | ServersAimAtFiller | ServersAimAtSeat | ServersTimeAHangUp)
            }
            Post::Relay => {
                matches!(self, RelayAimsAtPadding | RelayAimsAtFiller | RelayAimsAtSeat | RelayAimsAtBucketFiller)
            }
        }
    }

    /// Masks and folds are linear, so what is added here reaches the decoder unchanged. `widths` are those of the sums that
    /// a server was asked for.
    fn tamper(self, scheme: &Scheme, post: Post, spoil: u8, widths: &[usize], reply: &[u8]) -> Bytes {
        let add = |masked: &mut Bytes, mut damage: Vec<u8>| {
            damage.iter_mut().for_each(|byte| *byte *= u8::from(self.is_a_lie_of(post)));
            damage[0] ^= spoil;
            *masked = masked.iter().zip(damage).map(|(byte, damage)| byte ^ damage).collect();
        };
        match post {
            Post::Server(share) => {
                let mut answer: Answer = decode(reply).expect("the real server is honest");
                let honest = (0..scheme.servers - self.servers_down()).filter(|share| !COALITION.contains(share));
                let honest: Vec<u8> = honest.map(|share| alpha(scheme, share)).collect();
                for (sum, &width) in answer.sums.0.iter_mut().zip(widths) {
                    add(&mut sum.masked, self.damage(scheme, share, width, &honest));
                }
                encode(&answer).into()
            }
            Post::Relay => {
                let mut fold: Fold = decode(reply).expect("the real relay is honest");
                let (mut damage, mut width) = (Vec::new(), scheme.lanes);
                for shares in fold.shares() {
                    damage.push(Vec::from_iter(shares.iter().map(|&at| (at, self.damage(scheme, at, width, &[])))));
                    width -= scheme.equations(shares.len());
                }
                let steps: Vec<Vec<_>> = damage
                    .iter()
                    .map(|step| step.iter().map(|(share, bytes)| (*share, &bytes[..])).collect())
                    .collect();
                add(&mut fold.masked, scheme.fold(&steps));
                encode(&fold).into()
            }
        }
    }

    /// A share's value of a function that is zero at the `honest` points and has poles where [`SEAT`]'s lanes lie.
    /// To a reader of that seat it looks like part of the document. A sum holds only the first `sum_width` lanes, and one
    /// that holds none of those aimed at is left alone.
    fn damage(self, scheme: &Scheme, share: usize, sum_width: usize, honest: &[u8]) -> Vec<u8> {
        let (width, last_lane) = (scheme.answer_bytes(), scheme.lanes - 1);
        let (lanes, columns) = match self {
            Self::ServersAimAtFiller | Self::RelayAimsAtFiller => (last_lane..scheme.lanes, width - 1..width),
            // The second half is the bucket of the name's text.
            Self::RelayAimsAtBucketFiller => (last_lane..scheme.lanes, width / 2 - 1..width / 2),
            Self::ServersAimAtPadding | Self::RelayAimsAtPadding => (0..1, width / 2..width / 2 + 16),
            _ => (0..scheme.lanes, 0..width),
        };
        let (lanes, mut damage) = (lanes.start..lanes.end.min(sum_width), vec![0; width]);
        if !lanes.is_empty() {
            let (x, poles) = (alpha(scheme, share), lanes.map(|lane| beta(scheme, SEAT, lane)));
            damage[columns].fill(mul(vanishing(x, honest.iter().copied()), inv(vanishing(x, poles))));
        }
        damage
    }
}

/// Also asks for the last column, in every lane. Each reader then gets the document in that column of its own row added
/// to its own. The library's last row is too short to have one, so only a missing name or the empty document verifies.
fn alter(scheme: &Scheme, aim: &[u8]) -> Bytes {
    let (mut aim, side) = (aim.to_vec(), aim.len() / (scheme.seats + scheme.lanes));
    for columns in aim[scheme.seats * side..].chunks_exact_mut(side) {
        columns[side - 1] ^= 1;
    }
    aim.into()
}

pub(crate) fn axes_of(query: &Request) -> Axes {
    match query {
        Request::Ask(Ask { axes, .. }) | Request::Retrieve(Retrieve { axes, .. }) => *axes,
        _ => unreachable!("only queries have axes"),
    }
}

fn span_of(query: &Request) -> Span {
    match query {
        Request::Ask(Ask { span, .. }) | Request::Retrieve(Retrieve { span, .. }) => *span,
        _ => unreachable!("only queries have spans"),
    }
}

fn expired(query: &Request) -> Move {
    match query {
        Request::Ask(Ask { head, .. }) | Request::Retrieve(Retrieve { head, .. }) => {
            Move::Refuse(Refusal::Expired(Box::new(*head)))
        }
        _ => unreachable!("only queries are refused"),
    }
}

/// The points are public, so the coalition works them out for itself.
pub(crate) fn alpha(scheme: &Scheme, share: usize) -> u8 {
    (scheme.seats + share) as u8
}

pub(crate) fn beta(scheme: &Scheme, seat: usize, lane: usize) -> u8 {
    ((seat + lane) % scheme.seats) as u8
}

/// Π (x − p).
pub(crate) fn vanishing(x: u8, points: impl Iterator<Item = u8>) -> u8 {
    points.fold(1, |product, point| mul(product, x ^ point))
}
