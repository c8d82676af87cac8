//! The open loop: every operation begins when it is due, however many are still out.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::try_join_all;
use lanternfold_client::{Cause, Class, Client, Course, Error, Hint, Limits, Options, Profile, Testing, Traffic};
use lanternfold_history::{Action, Digest, Micros, Operation, Outcome, Refusal};
use lanternfold_node::cores;
use rand::Rng;
use serde::Serialize;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use crate::arguments::Part;
use crate::clock::{Clock, micros};
use crate::devices::Devices;
use crate::searches::search;
use crate::trace::{Request, Verb};
use crate::web::Fronts;

/// An operation that takes this long is recorded as stalled. It also bounds how many are out at once.
const GIVE_UP: Duration = Duration::from_secs(30);

/// The simulated clients' way into the library.
pub struct Clients {
    readers: Vec<Client>,
    /// Of readers that do not count their own.
    traffic: Vec<Arc<Traffic>>,
    /// Apart, so that uploads are not counted as the readers' traffic and do not queue before their queries.
    pub writer: Client,
}

/// Where one retrieval's milliseconds went. The four steps add up to the wait.
#[derive(Serialize)]
pub struct Times {
    /// When it was due.
    second: f64,
    wait_ms: f64,
    /// The generator was late by so much.
    lag_ms: f64,
    /// Until the query left: making it, and any pin, catching up or failed attempt before.
    before_query_ms: f64,
    /// Until the reply and the pin were both in.
    query_ms: f64,
    /// Decoding and verifying, and the pause that hides how long those took.
    opening_ms: f64,
    pinned_first: u8,
    sent_ahead: u8,
}

impl Times {
    fn of(operation: &Operation, course: Course, clock: Clock) -> Self {
        let ms = |span: Micros| (span / 100) as f64 / 10.0;
        let (sent, replied) = (micros(course.sent), micros(course.replied));
        Self {
            second: ((operation.at - clock.unix_zero) / 10_000) as f64 / 100.0,
            wait_ms: ms(operation.returned - operation.at),
            lag_ms: ms(operation.called - operation.at),
            before_query_ms: ms(sent),
            query_ms: ms(replied - sent),
            opening_ms: ms(operation.returned - operation.called - replied),
            pinned_first: course.pinned_first.into(),
            sent_ahead: course.sent_ahead.into(),
        }
    }
}

impl Clients {
    /// Connects, and fetches every catalog. Returns the library's snapshot too.
    pub async fn open(profile: &Profile, direct: bool, readers: Option<u16>) -> anyhow::Result<(Self, u64)> {
        Self::open_with(|options| Ok(Client::open(profile, options)?), direct, readers).await
    }

    /// As [`Self::open`], for one part of a load. The parts deal the relays out between them, because a few busy readers
    /// that chose at random would load them far less evenly than the many devices that they stand for.
    pub async fn open_part(profile: &Profile, direct: bool, count: u16, part: Part) -> anyhow::Result<(Self, u64)> {
        let relays = profile.roster.open(&profile.library)?.relays.len().max(1);
        let open = |options: Options| {
            let number = part.index as usize * usize::from(count) + options.home % usize::from(count);
            // Each round of dealing has its readers' other relays at another distance from their first.
            let distance = (number / relays + 1) * relays * 5 / 13;
            Ok(Client::open(profile, Options { home: number % relays + relays * distance, ..options })?)
        };
        Self::open_with(open, direct, Some(count)).await
    }

    /// As [`Self::open`], through the nodes' fronts.
    pub async fn open_as_pages(profile: &Profile, readers: Option<u16>) -> anyhow::Result<(Self, u64)> {
        Self::open_with(
            |options| Ok(Testing::open_over(profile, options, Arc::new(Fronts::new(profile)?))?),
            false,
            readers,
        )
        .await
    }

    /// As [`Self::open`], with readers that share the caller's threads.
    pub async fn open_devices(devices: &Devices, usual: Options, count: u16) -> anyhow::Result<(Self, u64)> {
        let writer = Client::open(&devices.profile, Options::forgetful())?;
        let options = |index| Options { home: usual.home + index, ..usual.clone() };
        let opened = devices.open((0..count.into()).map(options).collect()).await?;
        let (readers, traffic): (Vec<Client>, _) = opened.into_iter().unzip();
        let snapshot = readers.iter().filter_map(|reader| reader.steps().snapshot()).max().unwrap_or_default();
        Ok((Self { readers, traffic, writer }, snapshot))
    }

    async fn open_with(
        open: impl Fn(Options) -> anyhow::Result<Client>,
        direct: bool,
        readers: Option<u16>,
    ) -> anyhow::Result<(Self, u64)> {
        let writer = open(Options::forgetful())?;
        let count = readers.map_or(4usize.next_multiple_of(writer.members().relays.len().max(1)), usize::from);
        // From a multiple of their number, so that their second and third relays are spread as evenly as their first.
        let (first_home, threads) = (Options::forgetful().home * count, cores().div_ceil(count).clamp(2, 8));
        let shared = Options { direct, threads, sleep_through_pauses: true, ..Options::forgetful() };
        let open = |index| open(Options { home: first_home + index, ..shared.clone() });
        let readers: Vec<_> = (0..count).map(open).collect::<Result<_, _>>()?;
        let snapshots = try_join_all(readers.iter().map(Client::refresh)).await.context("cannot fetch the catalog")?;
        Ok((Self { readers, traffic: Vec::new(), writer }, snapshots.into_iter().max().unwrap_or_default()))
    }

    /// Bytes sent and received so far.
    pub fn reader_traffic(&self) -> (u64, u64) {
        let traffic =
            || self.readers.iter().map(|reader| reader.steps().traffic()).chain(self.traffic.iter().map(Arc::as_ref));
        (traffic().map(|bytes| bytes.sent_bytes()).sum(), traffic().map(|bytes| bytes.received_bytes()).sum())
    }

    pub fn describe_sharing(&self) -> String {
        let count = self.readers.len();
        format!(
            "each client has its own pinned head; a generator's clients share {count} catalogs and their connections"
        )
    }

    /// Returns once every operation has.
    pub async fn offer(
        &self,
        requests: impl IntoIterator<Item = Request> + Send + 'static,
        clock: Clock,
    ) -> Vec<Operation> {
        self.offer_timed(requests, clock, None).await.0
    }

    /// As [`Self::offer`], and also the times of the retrievals that succeeded. With `locate_ahead`, each name is
    /// located so long before its retrieval is due. A look-up that is late, or fails, counts against the retrieval.
    pub async fn offer_timed(
        &self,
        requests: impl IntoIterator<Item = Request> + Send + 'static,
        clock: Clock,
        locate_ahead: Option<Duration>,
    ) -> (Vec<Operation>, Vec<Times>) {
        let (readers, writer, runtime) = (self.readers.clone(), self.writer.clone(), Handle::current());
        // Never holds more than the trace does.
        let (record, mut recorded) = mpsc::unbounded_channel();
        let (dispatched, all_dispatched) = oneshot::channel();
        // A thread of its own, because the runtime's timers are late by up to a millisecond, or more when it is busy.
        std::thread::spawn(move || {
            let mut devices = HashMap::new();
            for request in requests {
                let reader = &readers[devices.len() % readers.len()];
                let device = devices.entry(request.client).or_insert_with(|| Testing(reader).another_device()).clone();
                let (writer, record) = (writer.clone(), record.clone());
                let begin = clock.instant(request.at) - locate_ahead.unwrap_or_default();
                std::thread::sleep(begin.saturating_duration_since(Instant::now()));
                runtime.spawn(async move {
                    let hint = if locate_ahead.is_some() { locate(&request, &device, clock).await } else { Ok(None) };
                    _ = record.send(perform(request, hint, &device, &writer, clock).await);
                });
            }
            _ = dispatched.send(());
        });
        // Waiting here first spares this thread a wake-up for every operation.
        _ = all_dispatched.await;
        let (mut operations, mut times) = (Vec::new(), Vec::new());
        while let Some((operation, course)) = recorded.recv().await {
            times.extend(course.map(|course| Times::of(&operation, course, clock)));
            operations.push(operation);
        }
        (operations, times)
    }
}

/// Returns when the request is due.
async fn locate(request: &Request, device: &Client, clock: Clock) -> Result<Option<Hint>, Error> {
    let hint = match request.verb {
        Verb::Get => device.locate(std::slice::from_ref(&request.name)).await.map(|mut hints| hints.pop()),
        _ => Ok(None),
    };
    tokio::time::sleep_until(clock.instant(request.at).into()).await;
    hint
}

async fn perform(
    Request { at, client, name, verb }: Request,
    hint: Result<Option<Hint>, Error>,
    device: &Client,
    writer: &Client,
    clock: Clock,
) -> (Operation, Option<Course>) {
    let (mut document, mut course) = (Vec::new(), None);
    let action = match verb {
        Verb::Get if !matches!(hint, Ok(None)) => Action::GetHinted,
        Verb::Get => Action::Get,
        Verb::Search(..) => Action::Search,
        Verb::GetLong => Action::GetLong,
        Verb::Delete => Action::Delete,
        Verb::Put { size } => {
            let slot_bytes = writer.limits().slot_bytes;
            // One byte too many is refused like any more.
            document.resize(size.min(Limits { slot_bytes }.document_bytes() + 1), 0);
            rand::rng().fill_bytes(&mut document);
            let digest = Digest::of(&document);
            if size > slot_bytes { Action::PutLong(digest) } else { Action::Put(digest) }
        }
    };
    let called = clock.now();
    let attempt = async {
        let receipt = match verb {
            Verb::Get | Verb::GetLong => {
                let retrieved = match hint? {
                    Some(hint) => device.get_by(&hint).await?,
                    None => device.get_as(&name, if verb == Verb::Get { Class::Plain } else { Class::Sixteen }).await?,
                };
                course = Some(retrieved.course);
                return Ok(Outcome::Read {
                    snapshot: retrieved.snapshot,
                    value: retrieved.bytes.as_deref().map(Digest::of),
                });
            }
            Verb::Search(generated, seed) => {
                return Ok(Outcome::Searched { wrong_blocks: search(device, generated, seed).await? });
            }
            Verb::Put { .. } => writer.put(name.clone(), document).await?,
            Verb::Delete => writer.delete(name.clone()).await?,
        };
        Ok(Outcome::Acknowledged { snapshot: receipt.snapshot, existed: receipt.existed })
    };
    let outcome =
        tokio::time::timeout(GIVE_UP, attempt).await.map_or(Outcome::Stalled, |ended| ended.unwrap_or_else(failure));
    let (name, returned) = (name.as_str().into(), clock.now());
    (Operation { client, name, action, at: clock.unix(at), called, returned, outcome }, course)
}

fn failure(error: Error) -> Outcome {
    let message = error.to_string();
    match error {
        Error::Refused(Cause::Overload) => Outcome::Refused { why: Refusal::Overload, message },
        Error::Refused(Cause::Throttled) => Outcome::Refused { why: Refusal::Throttled, message },
        Error::Refused(Cause::Deadline | Cause::Behind | Cause::Contention) => {
            Outcome::Refused { why: Refusal::Deadline, message }
        }
        Error::Refused(Cause::Unavailable(_)) => Outcome::Refused { why: Refusal::Unavailable, message },
        Error::Long { snapshot } => Outcome::Long { snapshot },
        Error::UnknownOutcome(_) => Outcome::Unknown { message },
        _ => Outcome::Failed { message },
    }
}
