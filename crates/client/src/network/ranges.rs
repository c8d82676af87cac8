//! The ranges of a long retrieval, which follow its plain part at the same snapshot.
//!
//! All of it follows from the class, from the shapes of the rows, from refusals and from the clock. Each reply goes into the spool unread, and this half
//! never learns which ranges are empty. An attempt by another route has fresh queries, and fetches only what is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use lanternfold_protocol::burden::Kind;
use lanternfold_protocol::catalog::Class;
use lanternfold_protocol::fresh;
use lanternfold_protocol::messages::{Park, ParkingId, Queries};
use lanternfold_protocol::queries::{Aimed, Axes, Prepared, Span};
use lanternfold_protocol::ranges::{Range, grace_for};
use lanternfold_protocol::runtime::{Instant, sleep};
use lanternfold_protocol::timing::{ATTEMPT_LATE, QUERY_LIFETIME, RETRY_PAUSE};
use lanternfold_protocol::{Account, Refusal, offload};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use super::NetworkHalf;
use super::failover::{Attempt, AttemptError, Failover};
use super::following::Ready;
use super::full_line::until_a_full_line_hides_an_outage;
use super::retries::{LONGEST_DOWNLOAD, Phase};
use super::retrieval::Snapshot;
use super::route::Route;
use super::transfers::Transfer;
use super::waves::{is_turned_away, until_all_have_come};
use crate::handover::{Aim, Aimer, Finding, Order, Replies, Spooled};
use crate::put_by::PutBy;
use crate::scratch::Scratch;
use crate::{Cause, Error};

/// So many have a budget of retries and a cap between them.
const RANGES_IN_A_STRETCH: usize = 64;
/// Enough to keep a line busy. Without a relay, more would only queue on a slow one, and all be late together.
const AT_ONCE: usize = 8;
/// A route is left when it has had no room or no time for one range so often.
const TRIES: u8 = 4;

struct Ranges<'a> {
    half: &'a NetworkHalf,
    aimer: &'a Aimer,
    snapshot: &'a Snapshot,
    finding: Finding,
    first: Range,
    /// If the ranges wait for one pass, which fewer at a time would only repeat: when they were first asked for.
    sharing_since: Option<Instant>,
    /// Of the present stretch.
    missing: Mutex<BTreeSet<u16>>,
    /// The queries that ended the last stretch.
    proven: Mutex<Option<Set>>,
    /// Whether any route has said that the lease on the snapshot is over.
    has_expired: AtomicBool,
    /// How many ranges an attempt keeps under way, and how many it does while none is turned away.
    window: AtomicUsize,
    widest: usize,
    /// A range that takes less has met no queue.
    quick: Duration,
    /// When each range was last asked for, as long as that call lasts.
    asked: Mutex<BTreeMap<u16, Weak<Instant>>>,
    transfer: Transfer<'a>,
    scratch: Arc<Mutex<Scratch>>,
}

/// A set of queries that has been aimed.
struct Set {
    route: Route,
    number: usize,
    queries: Aimed,
    /// What the relay keeps it as.
    id: ParkingId,
    /// Whether the relay has taken the queries, and whether it has shown that it has their aim.
    is_parked: bool,
    is_kept: AtomicBool,
    /// What one of one axis takes of the device's [room](super::room).
    _room: Option<OwnedSemaphorePermit>,
}

impl NetworkHalf {
    /// Spools the replies to every range of `class`. Returns `false` if the servers no longer answer for the snapshot.
    /// The first stretch goes on with the retrieval's `failover`, and each further one has a deadline of its own.
    pub(super) async fn fetch_ranges(
        &self,
        aimer: &Aimer,
        class: Class,
        snapshot: &Snapshot,
        finding: Finding,
        failover: Failover<'_>,
    ) -> Result<bool, Error> {
        let (wide, scheme) = (snapshot.index.wide(), self.members().roster.scheme);
        let first = wide.first_range(class, snapshot.head.number());
        // What the servers may need beyond a usual wait. A short class is late in time for another route to serve it.
        let grace = |numbers| {
            let pieces = wide.pieces(&scheme, class, snapshot.head.number(), numbers);
            grace_for(pieces).min(if first.is_short() { ATTEMPT_LATE } else { LONGEST_DOWNLOAD })
        };
        let transfer = self.downloads.begin(class.slots() * scheme.slot_bytes);
        // A relay sets a reply's memory aside for each, and the credential's plain reads need some too.
        let most_bytes = (Account::mebibytes_at(self.rate as usize) as u64) << 19;
        let has_room = self.downloads.progress().is_some_and(|(done, all)| all - done <= most_bytes);
        // Ranges that are asked for together share a pass: those of a short class, and those that lie in one stripe of a row.
        let (in_a_stretch, widest) = match grace(0..scheme.seats) {
            _ if first.is_short() && has_room => (RANGES_IN_A_STRETCH, class.slots().max(AT_ONCE)),
            grace if first.is_short() || grace.is_zero() => (RANGES_IN_A_STRETCH, AT_ONCE),
            _ => (scheme.seats, scheme.seats),
        };
        let (missing, proven, has_expired, asked, scratch) = Default::default();
        let (half, window) = (self, widest.into());
        let ranges = Ranges {
            half,
            aimer,
            snapshot,
            finding,
            first,
            sharing_since: (Kind::of(Span::Range(first)) == Kind::ShortRange).then(Instant::now),
            missing,
            proven,
            has_expired,
            window,
            widest,
            quick: ATTEMPT_LATE / 2 + grace(0..in_a_stretch).min(ATTEMPT_LATE),
            asked,
            transfer,
            scratch,
        };

        let (mut turn, mut next) = (failover.turn, Some(failover.allowing(grace(0..in_a_stretch))));
        let missing = || ranges.missing.lock().len();
        for start in (0..class.slots()).step_by(in_a_stretch) {
            let stretch = start..class.slots().min(start + in_a_stretch);
            ranges.missing.lock().extend(stretch.clone().map(|number| number as u16));
            while let lacked @ 1.. = missing() {
                let afresh = || Failover::new(self, turn).allowing(grace(stretch.clone()));
                let (failover, began) = (next.take().unwrap_or_else(afresh), Instant::now());
                let outcome = failover.run(|attempt| ranges.attempt(attempt)).await;
                match outcome {
                    Err(Error::Refused(_)) if ranges.has_expired.load(Relaxed) => return Ok(false),
                    // Its own hedges may have been the overload. The cap stays as it is.
                    Err(Error::Refused(Cause::Overload))
                        if missing() < lacked
                            && failover.time_left() > QUERY_LIFETIME
                            && ranges.sharing_since.is_none() =>
                    {
                        next = Some(failover.sequel())
                    }
                    // On the slowest lines a stretch outlasts any cap.
                    Err(Error::Refused(_))
                        if began.elapsed() >= self.options.deadline.saturating_add(LONGEST_DOWNLOAD)
                            && missing() < lacked =>
                    {
                        turn += 1
                    }
                    outcome => *ranges.proven.lock() = Some(outcome?),
                }
            }
        }
        Ok(true)
    }
}

impl Ranges<'_> {
    /// One try at a stretch, by one route.
    async fn attempt(&self, attempt: Attempt<'_>) -> Result<Set, AttemptError> {
        match self.with_axes(&attempt, Axes::Usual).await {
            Err(AttemptError::Refused(Refusal::FewWhole)) => Box::pin(self.with_axes(&attempt, Axes::One)).await,
            outcome => outcome,
        }
    }

    /// The `axes` are those of a fresh set, if none has served this route before.
    async fn with_axes(&self, attempt: &Attempt<'_>, axes: Axes) -> Result<Set, AttemptError> {
        let scheme = self.half.members().roster.scheme;
        let is_relayed = attempt.route.relay().is_some();
        let sums = if is_relayed { scheme.lanes } else { 2 * scheme.servers };
        attempt.expect(self.missing.lock().len() * sums * scheme.answer_bytes());
        let proven = self.proven.lock().take().filter(|set| set.route == attempt.route);
        let set = match proven {
            Some(set) => set,
            None => self.aim(attempt, axes).await?,
        };
        attempt.note_pinned()?;

        let mut numbers = self.missing.lock().clone();
        // One range goes alone if it must bring the relay the set, or an aim of one axis, which the others then only name.
        let is_light = set.is_kept.load(Relaxed) || set.is_parked && set.queries.axes == Axes::Usual;
        if let Some(number) = (is_relayed && !is_light).then(|| numbers.pop_first()).flatten() {
            self.fetch_all(attempt, &set, [number].into()).await?;
        }
        let members = self.half.members();
        tokio::select! {
            biased;
            all = self.fetch_all(attempt, &set, numbers) => all?,
            outage = until_a_full_line_hides_an_outage(&members), if !is_relayed => return Err(outage.into()),
        }
        Ok(set)
    }

    async fn aim(&self, attempt: &Attempt<'_>, axes: Axes) -> Result<Set, AttemptError> {
        let (half, Snapshot { head, index, keys, keyring, .. }) = (self.half, self.snapshot);
        // A pin shows that the route works, and brings the keys of servers that have restarted.
        let keys = match &attempt.route {
            _ if attempt.is_first => keys.clone(),
            Route::Relay(_) => half.pin_for(attempt).await?.1,
            Route::Direct => {
                tokio::try_join!(biased; half.pin_for(attempt), half.keys_from_the_servers().err_into())?.1
            }
        };
        attempt.reach(Phase::Working);
        let (members, span) = (half.members(), Span::Range(self.first));
        let (scheme, head) = (axes.scheme(&members.roster.scheme), *head);
        let (Prepared { sealed, secrets }, parked, _room) = match axes {
            Axes::Usual => {
                let prepared = attempt.preparing(Ready::new(members, keys, span, 0)).await.prepared;
                let park = Park { id: fresh::random(), first: 0, sealed: prepared.sealed.clone() };
                let parked = match attempt.route.relay() {
                    Some(relay) => Some(park.id).zip(relay.call(park).await.ok()).map(|(id, ())| id),
                    None => None,
                };
                (prepared, parked, None)
            }
            Axes::One => half.large_set(attempt, &keys, span, 0).await?.into_parts(),
        };
        let order = Order {
            part: 0,
            head,
            index: index.clone(),
            finding: self.finding.clone(),
            scheme,
            narrow: scheme,
            keyring: keyring.clone(),
            secrets,
        };
        let Aim { number, bytes } = attempt.aim(self.aimer, order).await?;
        let queries = Aimed { head, sealed, aim: bytes, span, axes };
        let (id, is_parked) = (parked.unwrap_or_else(fresh::random), parked.is_some());
        Ok(Set { route: attempt.route.clone(), number, queries, id, is_parked, is_kept: false.into(), _room })
    }

    async fn fetch_all(&self, attempt: &Attempt<'_>, set: &Set, numbers: BTreeSet<u16>) -> Result<(), Refusal> {
        let since = self.sharing_since.unwrap_or_else(Instant::now);
        until_all_have_come(numbers, since, |numbers| self.fetch_wave(attempt, set, numbers)).await
    }

    /// Returns those that are left for another wave, which only ranges that share a pass are.
    ///
    /// Busy servers give other ranges only a share of their time, and the readers decide how many wait for that. So one that is
    /// turned away narrows the window to one, and each that comes quickly widens it again.
    async fn fetch_wave(
        &self,
        attempt: &Attempt<'_>,
        set: &Set,
        mut numbers: BTreeSet<u16>,
    ) -> Result<BTreeSet<u16>, Refusal> {
        let mut left = BTreeSet::new();
        let (mut running, mut refusals) = (FuturesUnordered::new(), BTreeMap::<u16, u8>::new());
        let fetch = async |number, asked: Arc<Instant>, is_again| {
            if is_again {
                sleep(RETRY_PAUSE).await;
            }
            (number, self.fetch(attempt, set, number).await, asked.elapsed())
        };
        let most = if attempt.route.relay().is_some() { self.widest } else { AT_ONCE };
        loop {
            while running.len() < self.window.load(Relaxed).min(most)
                && let Some((number, asked)) = self.take_next(&mut numbers)
            {
                running.push(fetch(number, asked, refusals.contains_key(&number)));
            }
            let Some((number, outcome, took)) = running.next().await else { return Ok(left) };
            match outcome {
                Ok(true) if took < self.quick => {
                    self.window.store(self.widest.min(self.window.load(Relaxed) + 1), Relaxed)
                }
                Ok(_) => {}
                Err(refusal) if is_turned_away(&refusal) && self.sharing_since.is_some() => _ = left.insert(number),
                Err(refusal) if is_turned_away(&refusal) => {
                    self.window.store(1, Relaxed);
                    let refused = refusals.entry(number).or_default();
                    *refused += 1;
                    if *refused == TRIES {
                        return Err(refusal);
                    }
                    numbers.insert(number);
                }
                Err(refusal) => return Err(refusal),
            }
        }
    }

    /// While the window is narrowed, attempts share the work: a range that another has under way comes last, until an honest
    /// route would have answered.
    fn take_next(&self, numbers: &mut BTreeSet<u16>) -> Option<(u16, Arc<Instant>)> {
        let (mut asked, now) = (self.asked.lock(), Arc::new(Instant::now()));
        asked.retain(|_, at| at.upgrade().is_some_and(|at| at.elapsed() < QUERY_LIFETIME));
        let is_narrowed = self.window.load(Relaxed) < self.widest;
        let number = *numbers.iter().find(|number| !is_narrowed || !asked.contains_key(number)).or(numbers.first())?;
        numbers.remove(&number);
        asked.insert(number, Arc::downgrade(&now));
        Some((number, now))
    }

    /// Returns `false` if another attempt had brought it before it was asked for.
    async fn fetch(&self, attempt: &Attempt<'_>, set: &Set, number: u16) -> Result<bool, Refusal> {
        if !self.missing.lock().contains(&number) {
            return Ok(false);
        }
        let (members, span) = (self.half.members(), Span::Range(Range { number, ..self.first }));
        let (scheme, queries) =
            (set.queries.axes.scheme(&members.roster.scheme), Aimed { span, ..set.queries.clone() });
        let answered = loop {
            let (parked, sent) = (set.is_parked.then_some(Queries::Parked(set.id)), Instant::now());
            let short = set.is_kept.load(Relaxed).then_some(Queries::Kept(set.id)).or(parked);
            let ways = (short, Queries::ToKeep(set.id, queries.sealed.clone()));
            match self.half.send(attempt, &members, queries.clone(), ways, attempt.time_left()).await {
                // A pass may outlast any call. The servers go on with a query for as long as it comes again.
                Err(Refusal::Busy | Refusal::TimedOut) if !self.first.is_short() && attempt.has_grace() => {
                    sleep(ATTEMPT_LATE.saturating_sub(sent.elapsed())).await
                }
                // A quick line can outrun the credential's allowance. A route that goes on saying so is late, like any other.
                Err(Refusal::Throttled) => sleep(RETRY_PAUSE).await,
                // Fresh queries would not help. It may be a relay's lie, so the other routes have their say first.
                Err(Refusal::Expired(_)) => {
                    self.has_expired.store(true, Relaxed);
                    return Err(Refusal::Missing);
                }
                outcome => break outcome?,
            }
        };
        set.is_kept.store(true, Relaxed);
        let (replies, put_by) = match answered.with_spares().await {
            // Memory has no room for so many spare sums.
            Replies::Answers(answers) if !self.first.is_short() => {
                let (fold, scratch) = (answers.0.fold(&scheme).ok_or(Refusal::Malformed)?, self.scratch.clone());
                (Replies::Fold(fold), offload(move || PutBy::new(scratch, answers)).await)
            }
            replies => (replies, None),
        };
        attempt.note_slot();
        if self.missing.lock().remove(&number) {
            self.aimer.spool(Spooled { range: number.into(), set: set.number, replies, put_by });
            self.transfer.advance(scheme.slot_bytes);
        }
        Ok(true)
    }
}
