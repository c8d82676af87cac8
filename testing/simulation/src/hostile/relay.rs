//! What a hostile relay does.

use std::future::pending;
use std::sync::Arc;

use lanternfold_protocol::Service;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::*;
use lanternfold_protocol::trust::PublicKey;
use lanternfold_protocol::trust::encoding::decode;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{Lies, Reply, any_refusal, drip, garble};
use crate::{dice, report};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trick {
    /// Returns well-formed rubbish for one retrieval in four.
    Lie,
    /// Replies slowly or never.
    Drip,
    /// Pins at once, so as to be chosen, and then drips.
    Lure,
    /// Gives any reason at all for not replying.
    Refuse,
    /// Damages the history that it hands out.
    Garble,
    /// Passes off old attestations as new, or shows too few.
    Equivocate,
    /// Says that it has caught honest servers lying.
    Accuse,
}

impl Trick {
    pub fn draw() -> Vec<Self> {
        use Trick::*;
        dice::some(dice::within(1..=3), [Lie, Drip, Lure, Refuse, Garble, Equivocate, Accuse])
    }
}

pub struct HostileRelay {
    pub tricks: Vec<Trick>,
    pub victims: Vec<PublicKey>,
    pub lies: Arc<Lies>,
    /// Every round of attestations that it has collected.
    pub rounds: Mutex<Vec<PinRound>>,
    /// The head that it goes on calling the newest.
    pub first_news: Mutex<Option<Head>>,
}

impl HostileRelay {
    pub async fn handle(self: Arc<Self>, honest: Arc<dyn Service>, mut request: Request) -> Reply {
        let has = |trick| self.tricks.contains(&trick);
        if has(Trick::Refuse) && dice::one_in(2) {
            report::count("false refusals by relays");
            let head = self.rounds.lock().first().map(|round| round.pinned.attestations[0].1.head);
            return Err(any_refusal(head));
        }
        if has(Trick::Drip) || has(Trick::Lure) && !matches!(request, Request::Pin(_) | Request::GetStatus(_)) {
            report::count("replies dripped by relays");
            if dice::one_in(4) {
                pending::<()>().await;
            }
            sleep(drip(&mut request)).await;
        }
        let truth = honest.handle(request.clone()).await?;
        match request {
            Request::GetOutline(_)
            | Request::GetManifests(_)
            | Request::GetBlob(_)
            | Request::GetFronts(_)
            | Request::GetAncestry(_)
            | Request::Certify(_)
            | Request::GetNews(_)
            | Request::GetCatchUp(_)
                if has(Trick::Garble) =>
            {
                Ok(garble(&truth))
            }
            Request::GetStatus(_) if has(Trick::Accuse) => {
                report::count("false accusations");
                GetStatus::reply(Ok(Status { liars: self.victims.clone(), ..decode(&truth)? }))
            }
            Request::GetNews(_) if has(Trick::Equivocate) || has(Trick::Lie) => {
                report::count("stale news");
                let news: News = decode(&truth)?;
                let head = *self.first_news.lock().get_or_insert(news.head);
                GetNews::reply(Ok(News { head, manifests: Page(Vec::new()), is_parked: dice::one_in(2), ..news }))
            }
            Request::Pin(Pin { nonce, .. }) => {
                let mut rounds = self.rounds.lock();
                rounds.push(decode(&truth)?);
                if !has(Trick::Equivocate) {
                    return Ok(truth);
                }
                report::count("false pins");
                let mut round = dice::pick(&rounds);
                match dice::below(3) {
                    0 => round.nonces.push(nonce),
                    1 => round.pinned.attestations.truncate(1),
                    _ => round.pinned.attestations.iter_mut().for_each(|(_, attested)| attested.roster ^= 4),
                }
                Pin::reply(Ok(round))
            }
            Request::Retrieve(retrieve) if has(Trick::Lie) && dice::one_in(4) => {
                let mut fold: Fold = decode(&truth)?;
                fold.masked = garble(&fold.masked);
                self.lies.note_wrong_fold(&retrieve);
                Retrieve::reply(Ok(fold))
            }
            _ => Ok(truth),
        }
    }
}
