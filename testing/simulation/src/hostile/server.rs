//! What a hostile server does. It has its own keys, and sees only what is sent to it.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;

use lanternfold_protocol::Service;
use lanternfold_protocol::catalog::{Head, SnapshotId};
use lanternfold_protocol::messages::*;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{PublicKey, SigningKey};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::lies::Question;
use super::{Lies, Reply, any_refusal, drip, garble};
use crate::{dice, report};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trick {
    /// Answers one query in so many wrongly.
    Lie(usize),
    /// Answers rightly, and gets the further sums wrong.
    LieInFurtherSums,
    /// Replies to everything but queries just too soon to be given up on, or never.
    Drip,
    /// Does the same with queries, while it claims to be idle.
    Stall,
    /// Gives any reason at all for not replying.
    Refuse,
    /// Damages the history and the pieces that it hands out.
    Garble,
    /// Acknowledges commits that it has not stored.
    Pretend,
    /// Tells each caller of another head, old or forged, and of rosters that do not exist.
    Equivocate,
}

impl Trick {
    pub fn draw() -> Vec<Self> {
        use Trick::*;
        let lie = dice::pick(&[Lie(1), Lie(1), Lie(4), LieInFurtherSums]);
        let others = dice::some(dice::within(1..=3), [Drip, Stall, Refuse, Garble, Pretend, Equivocate]);
        others.into_iter().chain(dice::one_in(2).then_some(lie)).collect()
    }
}

pub struct HostileServer {
    pub tricks: Vec<Trick>,
    /// Added to every byte of a wrong sum.
    pub damage: u8,
    pub key: SigningKey,
    pub library: PublicKey,
    pub lies: Arc<Lies>,
    /// Every head that it has attested to.
    pub heads: Mutex<Vec<Head>>,
    /// Whom each answer went to.
    pub askers: Mutex<BTreeMap<AnswerId, Question>>,
}

impl HostileServer {
    pub async fn handle(self: Arc<Self>, honest: Arc<dyn Service>, mut request: Request) -> Reply {
        let has = |trick| self.tricks.contains(&trick);
        let is_query = matches!(request, Request::Ask(_) | Request::GetSums(_));
        if has(Trick::Refuse) && dice::one_in(2) {
            report::count("false refusals by servers");
            return Err(any_refusal(self.old_head()));
        }
        if has(if is_query { Trick::Stall } else { Trick::Drip }) {
            report::count("replies dripped by servers");
            if dice::one_in(4) {
                pending::<()>().await;
            }
            sleep(drip(&mut request)).await;
        }
        let truth = honest.handle(request.clone());
        match request {
            Request::Stage(_) | Request::Publish(_) | Request::Compact(_) if has(Trick::Pretend) => {
                report::count("false acknowledgments");
                Publish::reply(Ok(()))
            }
            Request::GetOutline(_)
            | Request::GetManifests(_)
            | Request::GetBlob(_)
            | Request::GetFronts(_)
            | Request::GetAncestry(_)
            | Request::GetTile(_)
            | Request::GetVote(_)
            | Request::GetPiece(_)
            | Request::Rebuild(_)
                if has(Trick::Garble) =>
            {
                Ok(garble(&truth.await?))
            }
            Request::Attest(Attest(challenge)) => {
                let attestation: Attestation = decode(&truth.await?)?;
                self.heads.lock().push(attestation.head);
                if !has(Trick::Equivocate) {
                    return Attest::reply(Ok(attestation));
                }
                report::count("false attestations");
                let (head, roster) =
                    (self.other_head(attestation.head), dice::pick(&[0, attestation.roster, u64::MAX]));
                let load = Load { wait_ms: dice::pick(&[0, u16::MAX]), crowded: dice::one_in(2) };
                // It hides the writes that are acknowledged, or tries to make every open reader start afresh.
                let settled = if load.crowded { 0 } else { u64::MAX };
                let signature =
                    self.key.sign(&Attested { library: self.library, challenge, head: head.id, settled, roster, load });
                Attest::reply(Ok(Attestation { head, settled, roster, load, signature }))
            }
            Request::GetStatus(_) if has(Trick::Equivocate) => {
                let (status, number): (Status, _) = (decode(&truth.await?)?, || dice::pick(&[0, 1, u64::MAX]));
                let head = status.head.map(|head| self.other_head(head));
                let (roster, applied, retrievals, missing_pieces) = (number(), number(), number(), number());
                let state = State::Ready;
                GetStatus::reply(Ok(Status { state, head, roster, applied, retrievals, missing_pieces, ..status }))
            }
            Request::Ask(ask) => {
                let mut answer: Answer = decode(&truth.await?)?;
                self.askers.lock().insert(answer.id, self.lies.question(&ask));
                if self.tricks.iter().any(|trick| matches!(trick, Trick::Lie(rarity) if dice::one_in(*rarity))) {
                    self.spoil(&mut answer.sums);
                    self.lies.note_wrong_answer(self.key.public(), self.lies.question(&ask));
                }
                let load = if has(Trick::Stall) { Load::default() } else { answer.load };
                let said = |truth| if has(Trick::Stall) { dice::pick(&[0, u16::MAX]) } else { truth };
                Ask::reply(Ok(Answer { load, took_ms: said(answer.took_ms), toll_ms: said(answer.toll_ms), ..answer }))
            }
            Request::GetSums(GetSums { answer, .. }) if has(Trick::LieInFurtherSums) => {
                let mut sums = decode(&truth.await?)?;
                if let Some(&asker) = self.askers.lock().get(&answer) {
                    self.spoil(&mut sums);
                    self.lies.note_wrong_answer(self.key.public(), asker);
                }
                GetSums::reply(Ok(sums))
            }
            _ => truth.await,
        }
    }

    fn spoil(&self, Sums(sums): &mut Sums) {
        sums.iter_mut().for_each(|sum| sum.masked = sum.masked.iter().map(|byte| byte ^ self.damage).collect());
    }

    fn old_head(&self) -> Option<Head> {
        Some(self.heads.lock()).filter(|heads| !heads.is_empty()).map(|heads| dice::pick(&heads))
    }

    /// An old one, or this one with a later number or another hash, which its signature does not cover.
    fn other_head(&self, mut head: Head) -> Head {
        match dice::below(4) {
            0 => head.id = SnapshotId { number: dice::pick(&[head.number() + 1, u64::MAX]), ..head.id },
            1 => head.id.manifest.0[0] ^= 1,
            _ => head = self.old_head().unwrap_or(head),
        }
        head
    }
}
