//! Connections that behave as the transport's do: ordered, with signs of life, given up after a silence, and
//! cancelling the work on a call that is dropped. Messages on different connections overtake each other freely.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::abortable;
use futures::stream::FuturesUnordered;
use lanternfold_net::transport::{Admitted, Gate};
use lanternfold_protocol::messages::{Ask, Request, Retrieve, Stage};
use lanternfold_protocol::queries::Span;
use lanternfold_protocol::timing::{BEAT, LINK_PATIENCE, time_for};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Credential, Node, Role, Signed};
use lanternfold_protocol::{
    Calls, Health, Link, Network, Outbox, Outgoing, PART_BYTES, Part, Priority, Progress, Refusal,
};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::library::Library;
use crate::machine::{Machine, Process, Step};
use crate::workers::Fallible;
use crate::{dice, outages, report};

/// The waits after a first SYN and after its repeat, which together make the transport's limit on connecting.
const SYN_WAITS: [Duration; 2] = [Duration::from_secs(1), Duration::from_millis(500)];

/// How far ahead of a line that has a rate a connection sends. The clock counts whole milliseconds.
const LEAD: Duration = Duration::from_millis(2);

#[derive(Clone)]
pub struct Dialer {
    pub library: Arc<Library>,
    pub process: Arc<Process>,
    pub credential: Option<Signed<Credential>>,
}

enum Frame {
    Caller(Outgoing),
    Reply(u64, Result<Bytes, Refusal>),
    /// Some of a reply.
    Part(Part),
    TurnedAway(Refusal),
    Beat,
}

impl Network for Dialer {
    fn received_bytes(&self) -> Option<u64> {
        Some(self.process.machine.state.lock().reply_bytes_received)
    }

    fn link(&self, node: &Node) -> Arc<dyn Link> {
        let (dialer, to) = (self.clone(), self.library.machine(&node.address));
        let line = Arc::new(Line { dialer, to, calls: Calls::default() });
        Arc::new(Connection { task: self.process.spawn(line.clone().run()), line })
    }
}

struct Connection {
    line: Arc<Line>,
    task: AbortHandle,
}

struct Line {
    dialer: Dialer,
    to: Arc<Machine>,
    calls: Calls,
}

#[async_trait::async_trait]
impl Link for Connection {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        self.exchange(request, None).await
    }

    async fn call_watched(&self, request: Bytes, progress: &Progress) -> Result<Bytes, Refusal> {
        self.exchange(request, Some(progress)).await
    }

    fn health(&self) -> Health {
        self.line.calls.health()
    }
}

impl Connection {
    async fn exchange(&self, request: Bytes, progress: Option<&Progress>) -> Result<Bytes, Refusal> {
        let (line, process) = (&*self.line, &self.line.dialer.process);
        process.awake().await;
        process.machine.state.lock().calls.count += 1;
        if process.machine.role == Role::Librarian {
            match decode(&request) {
                Ok(Request::Stage(Stage { manifest, .. })) => {
                    line.dialer.library.truth.lock().note_staged(manifest);
                    process.pass(Step::Staging).await;
                }
                Ok(Request::Publish(_)) => process.pass(Step::Publishing).await,
                Ok(Request::Compact(_)) => process.pass(Step::Compacting).await,
                Ok(Request::GetRoster(_)) if process.machine.state.lock().cable.gets_no_rosters => {
                    return Err(Refusal::Broken);
                }
                _ => {}
            }
        }
        if let Some(Ok(Request::Write(write))) = (line.to.role == Role::Librarian).then(|| decode(&request)) {
            outages::note_write(&line.dialer.library, write.name.as_str(), &line.to);
            line.dialer.library.truth.lock().note_sent(line.dialer.library.key(), write);
        }
        let query = process.machine.role.is_person().then(|| decode(&request));
        let lies = &line.dialer.library.lies;
        match &query {
            Some(Ok(Request::Ask(ask))) => lies.note_aim(&process.machine, &ask.aim),
            Some(Ok(Request::Retrieve(retrieve))) => lies.note_aim(&process.machine, &retrieve.aim),
            _ => {}
        }
        let reply = line.calls.call_with(Priority::of(&request), request, progress).await?;
        if let Some(Ok(Request::Ask(Ask { span, .. }) | Request::Retrieve(Retrieve { span, .. }))) = &query
            && matches!(span, Span::Range(_) | Span::Directory(_))
        {
            outages::note_progress(&line.dialer.library, &process.machine);
        }
        if let Some(Ok(Request::Ask(ask))) = query {
            lies.note_answer_heard(ask.ticket, &line.to);
        }
        Ok(reply)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Line {
    async fn run(self: Arc<Self>) {
        loop {
            self.calls.until_queued().await;
            let verdict = match self.connect().await {
                Some(end) => self.converse(end).await,
                None => None,
            };
            self.calls.hang_up(verdict).await;
        }
    }

    async fn connect(&self) -> Option<End> {
        let (from, to) = (&self.dialer.process.machine, &self.to);
        let mut waits = SYN_WAITS.into_iter();
        while !(from.reaches(to) && to.reaches(from)) {
            sleep(waits.next()?).await;
            if waits.len() == 0 {
                return None;
            }
        }
        sleep(delay(from, to) + delay(to, from)).await;
        let (process, worker) = (to.process()?, to.state.lock().worker.clone());
        let ((mut ours, theirs), credential) = (End::pair(from, to), self.dialer.credential.clone());
        match worker {
            Some(worker) => process.spawn(serve(Arc::new(Fallible(worker, to.clone())), credential, theirs)),
            None => process.spawn(serve(to.state.lock().access.clone()?, credential, theirs)),
        };
        // The handshake, which a paused process does not answer.
        timeout(LINK_PATIENCE, ours.receive()).await.ok()??;
        self.calls.note_connected();
        Some(ours)
    }

    /// Carries calls until the connection ends. Returns the node's reason, if it turned us away.
    async fn converse(&self, mut end: End) -> Option<Refusal> {
        let (mut silent, mut counted) = (std::pin::pin!(self.calls.until_silent()), BTreeMap::<u64, usize>::new());
        loop {
            while end.busy_until().is_none()
                && let Some(next) = self.calls.next_frame(end.most_bytes())
            {
                end.send(Frame::Caller(next));
            }
            let busy_until = end.busy_until();
            let frame = tokio::select! {
                biased;
                frame = end.receive() => frame?,
                () = self.calls.until_queued(), if busy_until.is_none() => continue,
                () = at(busy_until) => continue,
                () = &mut silent => return None,
            };
            self.calls.note_heard();
            // The transport counts a reply's bytes only as each of its parts is whole.
            let in_parts = |bytes: usize| bytes - bytes % PART_BYTES;
            match frame {
                Frame::Part(Part { call, offset, bytes, .. }) => {
                    let more = in_parts(offset + bytes.len()) - in_parts(offset);
                    *counted.entry(call).or_default() += more;
                    self.calls.note_received(call, more);
                }
                Frame::Reply(call, outcome) => {
                    let before = counted.remove(&call).unwrap_or(0);
                    outcome.iter().for_each(|reply| self.calls.note_received(call, reply.len() - before));
                    self.calls.note_reply(call, outcome);
                }
                Frame::TurnedAway(refusal) => return Some(refusal),
                _ => {}
            }
        }
    }
}

/// The called end of a connection.
async fn serve(access: Arc<impl Gate>, credential: Option<Signed<Credential>>, mut end: End) {
    end.send(Frame::Beat);
    let caller = match access.admit(end.there.key.public(), credential) {
        Ok(caller) => caller,
        Err(refusal) => return end.send(Frame::TurnedAway(refusal)),
    };
    let (mut running, mut handles, mut beat) = (FuturesUnordered::new(), BTreeMap::new(), None);
    let mut replies = Outbox::default();
    loop {
        while end.busy_until().is_none()
            && let Some((part, _)) = replies.next_part(end.most_bytes())
        {
            end.send(if part.is_whole() { Frame::Reply(part.call, Ok(part.bytes)) } else { Frame::Part(part) });
            beat = (!handles.is_empty()).then(|| Instant::now() + BEAT);
        }
        let busy_until = end.busy_until().filter(|_| !replies.is_empty());
        let sent = tokio::select! {
            biased;
            Some(done) = running.next() => {
                let Ok((call, priority, outcome)) = done else { continue };
                handles.remove(&call);
                if let Ok(reply) = outcome {
                    replies.push(priority, call, reply, ());
                    continue;
                }
                Frame::Reply(call, outcome)
            }
            frame = end.receive() => {
                match frame {
                    Some(Frame::Caller(Outgoing::Call(call, request))) => {
                        let (caller, priority) = (&caller, caller.priority_of(&request));
                        let (work, handle) = abortable(async move { (call, priority, caller.call(request).await) });
                        running.push(work);
                        handles.insert(call, handle);
                    }
                    Some(Frame::Caller(Outgoing::Part(_))) => {}
                    Some(Frame::Caller(Outgoing::Cancel(call))) => {
                        handles.remove(&call).iter().for_each(|handle| handle.abort());
                        replies.remove(call);
                    }
                    _ => return,
                }
                beat.get_or_insert(Instant::now() + BEAT);
                continue;
            }
            () = at(busy_until) => continue,
            () = at(beat) => Frame::Beat,
        };
        end.send(sent);
        beat = (!handles.is_empty()).then(|| Instant::now() + BEAT);
    }
}

/// One end of an ordered stream. What a partition holds up arrives once it has healed, as TCP would have it.
struct End {
    here: Arc<Machine>,
    there: Arc<Machine>,
    outgoing: mpsc::UnboundedSender<(Instant, Frame)>,
    incoming: mpsc::UnboundedReceiver<(Instant, Frame)>,
    /// The next frame, or the end of the stream, and when it arrives.
    arriving: Option<(Instant, Option<Frame>)>,
    /// By call, the messages that have come in part.
    unfinished: BTreeMap<u64, Vec<u8>>,
    /// When what it has sent will have passed the lines that have a rate.
    free_at: Instant,
}

impl End {
    fn pair(one: &Arc<Machine>, other: &Arc<Machine>) -> (Self, Self) {
        let (forth, back) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let end = |here: &Arc<Machine>, there: &Arc<Machine>, outgoing, incoming| Self {
            here: here.clone(),
            there: there.clone(),
            outgoing,
            incoming,
            arriving: None,
            unfinished: BTreeMap::new(),
            free_at: Instant::now(),
        };
        (end(one, other, forth.0, back.1), end(other, one, back.0, forth.1))
    }

    fn send(&mut self, frame: Frame) {
        let bytes = match &frame {
            Frame::Caller(Outgoing::Call(_, bytes)) | Frame::Reply(_, Ok(bytes)) => bytes.len(),
            Frame::Caller(Outgoing::Part(part)) | Frame::Part(part) => part.bytes.len(),
            _ => 0,
        };
        let now = Instant::now();
        for (way, machine) in [&self.here, &self.there].into_iter().enumerate() {
            let mut state = machine.state.lock();
            if let Some(rate) = state.cable.bytes_a_second {
                let free_at = state.line_free_at[way].map_or(now, |it| it.max(now)) + time_for(bytes as u64, rate);
                (state.line_free_at[way], self.free_at) = (Some(free_at), self.free_at.max(free_at));
            }
        }
        _ = self.outgoing.send((self.free_at.max(now) + delay(&self.here, &self.there), frame));
    }

    /// When it may send more, unless it may now.
    fn busy_until(&self) -> Option<Instant> {
        (self.free_at > Instant::now() + LEAD).then(|| self.free_at - LEAD)
    }

    /// On a slow line, connections take turns packet by packet. With no rate, messages go whole.
    fn most_bytes(&self) -> usize {
        let rates = [&self.here, &self.there].map(|machine| machine.state.lock().cable.bytes_a_second);
        rates.into_iter().flatten().min().map_or(usize::MAX, |rate| (rate as usize / 100).clamp(1500, PART_BYTES))
    }

    /// `None` once the stream has ended or was reset. Loses nothing if it is cancelled.
    async fn receive(&mut self) -> Option<Frame> {
        let (here, there) = (&self.here, &self.there);
        if self.arriving.is_none() {
            let (due, frame) = self.incoming.recv().await.unzip();
            self.arriving = Some((due.unwrap_or_else(Instant::now), frame));
        }
        let (due, _) = self.arriving.as_mut()?;
        loop {
            sleep_until(*due).await;
            if there.reaches(here) {
                break;
            }
            while !there.reaches(here) {
                tokio::select! { biased; () = here.replugged.notified() => {} () = there.replugged.notified() => {} }
            }
            *due = Instant::now() + dice::millis(0..=200);
        }
        if [here, there].iter().any(|machine| machine.state.lock().cable.flaky) && dice::one_in(12) {
            report::count("connections reset");
            return None;
        }
        if there.role == Role::Relay && std::mem::take(&mut here.state.lock().cable.hangs_up_on_a_relay) {
            return None;
        }
        let mut frame = self.arriving.take()?.1?;
        if let Frame::Reply(_, Ok(bytes)) | Frame::Part(Part { bytes, .. }) = &frame {
            here.state.lock().reply_bytes_received += bytes.len() as u64;
        }
        if let Frame::Caller(Outgoing::Part(part)) | Frame::Part(part) = &frame {
            let (call, message) = (part.call, self.unfinished.entry(part.call).or_default());
            message.extend_from_slice(&part.bytes);
            if message.len() == part.length {
                let whole = self.unfinished.remove(&call)?.into();
                let is_reply = matches!(frame, Frame::Part(_));
                frame =
                    if is_reply { Frame::Reply(call, Ok(whole)) } else { Frame::Caller(Outgoing::Call(call, whole)) };
            }
        }
        if let Frame::Caller(Outgoing::Call(_, message)) | Frame::Reply(_, Ok(message)) = &frame
            && let Some(recording) = &mut here.state.lock().recording
        {
            recording.push(message.clone());
        }
        // Never the bytes, which for queries and answers are truly random.
        let (from, to) = (&there.name, &here.name);
        match &frame {
            Frame::Caller(Outgoing::Call(call, request)) => {
                here.state.lock().calls.count += 1;
                report::trace((from, to, call, request[0]));
                tracing::trace!(%from, call, "{}", decode::<Request>(request).map_or("?", |request| request.name()));
            }
            Frame::Reply(call, outcome) => {
                report::trace((from, to, call, outcome.as_ref().err().map(std::mem::discriminant)));
                tracing::trace!(%from, call, "{:?}", outcome.as_ref().map(Bytes::len));
            }
            _ => {}
        }
        Some(frame)
    }
}

fn delay(from: &Machine, to: &Machine) -> Duration {
    let added = [from, to].map(|machine| machine.state.lock().cable.delay);
    dice::millis(1..=3 + added[0].max(added[1]))
}

async fn at(time: Option<Instant>) {
    match time {
        Some(time) => sleep_until(time).await,
        None => std::future::pending().await,
    }
}
