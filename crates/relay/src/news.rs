//! The newest head, for readers who follow the library. However many they are, the servers are asked at one rate.

use std::sync::Arc;

use futures::{FutureExt, StreamExt};
use lanternfold_net::gather::newest_head;
use lanternfold_protocol::catalog::{Head, Index, Part};
use lanternfold_protocol::messages::{GetManifests, GetNews, GetStatus, News, Page};
use lanternfold_protocol::timing::{LINK_PATIENCE, NEWS_PAUSE, RELAY_NEWS_PAUSE};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::{Account, Members, Refusal};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::Relay;

/// A reader's call for news pays for so many looks at a server, which last until well after its next is due.
const LOOKS_FOR_A_CALL: u128 = 2 * NEWS_PAUSE.as_millis() / RELAY_NEWS_PAUSE.as_millis();
/// After a lull, older manifests are fetched only if a reader needs them.
const MOST_FETCHED_AHEAD: u64 = 64;
/// A relay with a machine to itself lags by less, even at the peak.
const TOLERATED_LAG_MS: f64 = 15.0;
/// The part of its readers that it sends on in each round of news: for each millisecond beyond that, and at most.
const SENT_ON_FOR_A_MS: f64 = 0.004;
const MOST_SENT_ON: f64 = 0.2;

#[derive(Default)]
pub struct Newest {
    /// A head whose manifest is in the cache, and when a server was last seen to have no later one.
    head: Mutex<Option<(Head, Instant)>>,
    /// Unlike a watch channel it wakes its waiters in order, which lets a simulation be replayed.
    was_seen: Notify,
    wanted: Notify,
}

impl Relay {
    pub(crate) async fn news(
        &self,
        account: &Arc<Account>,
        GetNews { after, parked }: GetNews,
    ) -> Result<News, Refusal> {
        let is_parked = parked.is_some_and(|id| self.parked.renew(account, id));
        let head = self.newest_head().await?;
        let manifests =
            if head.number() > after { self.manifests_since(account, after, head).await? } else { Page(Vec::new()) };
        let roster = self.membership.members().roster.version;
        Ok(News { head, manifests, roster, is_parked, move_on: self.sends_a_reader_on() })
    }

    /// The more it lags, the more of its readers it sends on, a few at a time so that they do not all park anew at once.
    /// See journal/decisions/readers-leave-slow-relays.md.
    fn sends_a_reader_on(&self) -> bool {
        let beyond = self.records.own_lag().as_secs_f64() * 1e3 - TOLERATED_LAG_MS;
        beyond > 0.0 && rand::random_bool((beyond * SENT_ON_FOR_A_MS).min(MOST_SENT_ON))
    }

    /// Waits only if nobody has asked for a while.
    pub(crate) async fn newest_head(&self) -> Result<Head, Refusal> {
        self.newest.wanted.notify_one();
        let fresh = async {
            loop {
                let next = self.newest.was_seen.notified();
                if let Some((head, _)) = self.newest.head.lock().filter(|(_, at)| at.elapsed() < NEWS_PAUSE) {
                    return head;
                }
                next.await;
            }
        };
        timeout(NEWS_PAUSE, fresh).await.map_err(|_| Refusal::Behind)
    }

    async fn manifests_since(&self, account: &Arc<Account>, after: u64, head: Head) -> Result<Page, Refusal> {
        if after < Index::start(&*self.manifest(account, head.id).await?).1 {
            return Ok(Page(Vec::new()));
        }
        let manifests = self.fronts(account, GetManifests { newest: head.id, above: after }).await?;
        Ok(manifests.iter().map(|manifest| manifest.bytes().clone()).collect())
    }

    /// Asks one server after another for its head while any reader follows, for ever. None waits for the one before.
    pub(crate) async fn gather_news(&self) {
        let wanted = &self.newest.wanted;
        let turns = futures::stream::iter(0..).then(|turn| async move {
            if turn > 0 {
                sleep(RELAY_NEWS_PAUSE).await;
            }
            if turn % LOOKS_FOR_A_CALL == 0 {
                wanted.notified().await;
            }
            turn
        });
        turns
            .for_each_concurrent(None, |turn| timeout(LINK_PATIENCE, self.look_for_news(turn).boxed()).map(drop))
            .await;
    }

    async fn look_for_news(&self, turn: u128) -> Result<(), Refusal> {
        let members = self.membership.members();
        let servers: Vec<_> = members.servers.iter().filter(|server| !server.health().is_doubtful()).collect();
        // In no fixed order, so that servers which withhold their heads cannot count on being asked in a row.
        let [low, high, ..] = Digest::of(&encode(&(self.key, turn))).0;
        let server = usize::from(u16::from_le_bytes([low, high])).checked_rem(servers.len()).ok_or(Refusal::Behind)?;
        let head = servers[server].call(GetStatus).await?.head.ok_or(Refusal::Behind)?;

        members.verify(&head)?;

        let known = self.newest_valid(&members);
        // A reader that followed us to a head that lost would report a fork from then on.
        let is_rival = known.is_some_and(|known| known.number() == head.number() && known.id != head.id);
        let head = if is_rival { newest_head(&members, &self.key).await? } else { head };
        let known = known.map_or(0, |known| known.number());
        if head.number() > known {
            // Fetched before the head is given out, or every reader's call would fetch them.
            let above = known.max(head.number().saturating_sub(MOST_FETCHED_AHEAD));
            self.manifests(&Account::own(), GetManifests { newest: head.id, above }).await?;
            self.probes.pace.lock().note_head(head);
        }
        let later = self.newest_valid(&members).filter(|known| known.number() > head.number());
        *self.newest.head.lock() = Some((later.unwrap_or(head), Instant::now()));
        self.newest.was_seen.notify_waiters();
        Ok(())
    }

    /// A head stops counting if its signer is revoked.
    fn newest_valid(&self, members: &Members) -> Option<Head> {
        let newest = *self.newest.head.lock();
        newest.map(|(head, _)| head).filter(|head| members.verify(head).is_ok())
    }
}
