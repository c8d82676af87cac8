//! The called end of a connection.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use lanternfold_protocol::timing::{BEAT, SEND_LIMIT, STRAGGLER_LIMIT, STRANGER_LIMIT, body_limit};
use lanternfold_protocol::trust::SigningKey;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::{Incompatible, Outbox, PART_BYTES, Refusal, Reservation, Versions};
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

use crate::transport::frame::{Batch, Frame, FrameHeader, Kind, breach};
use crate::transport::inbox::Inbox;
use crate::transport::lead::Lead;
use crate::transport::socket::{Observer, Socket, TLS_BUFFER_BYTES};
use crate::transport::{Admitted, Gate, Strangers, congestion, tls, version};

const HELLO_BYTES: usize = 4096 + lanternfold_protocol::trust::Charters::MOST_BYTES;
/// A request up to this long is begun on its connection's own task. A longer one may be work for another thread.
const SHORT_REQUEST_BYTES: usize = 256;
/// After this long without a packet, the system asks whether the other end is still there. So the connections of
/// devices that have vanished are freed, with no timer of ours.
const KEEPALIVE: Duration = Duration::from_secs(60);
/// How long a caller has to read our last frames: why it is cut off, or a stopping node's replies.
const LINGER: Duration = Duration::from_secs(1);

/// Listens at `address`, with the [chosen](super::choose_congestion_control) congestion control.
pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    congestion::apply(&socket);
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE / 6))?;
    socket.bind(address)?;
    socket.listen(4096)
}

/// Serves the callers that `access` admits until `stop`. Then takes no more calls, and returns when those under way are
/// answered.
pub async fn serve(listener: TcpListener, key: &SigningKey, access: Arc<impl Gate>, stop: impl Future<Output = ()>) {
    let acceptor = TlsAcceptor::from(tls::server_config(key));
    let stopping = watch::Sender::new(false);
    let accept = async {
        let strangers = Strangers::new();
        loop {
            let (stream, visitor) = strangers.accept(&listener).await;
            let (acceptor, access, stopping) = (acceptor.clone(), access.clone(), stopping.subscribe());
            tokio::spawn(async move {
                let session = Arc::new(Session::default());
                // Boxed, or every open connection would keep the memory that its handshake took.
                let greeting = Box::pin(async {
                    visitor.pay_for_handshake(&stream).await;
                    greet(stream, &acceptor, &access, session.clone()).await
                });
                let greeted = tokio::select! {
                    greeted = timeout(STRANGER_LIMIT, greeting) => greeted,
                    () = visitor.hang_up.notified() => return,
                };
                drop(visitor);
                if let Ok(Ok((stream, caller))) = greeted {
                    session.run(stream, caller, stopping).await;
                }
            });
        }
    };
    tokio::select! {
        () = accept => {}
        () = stop => {}
    }
    drop(listener);
    stopping.send_replace(true);
    _ = timeout(STRAGGLER_LIMIT, stopping.closed()).await;
}

type Stream = Box<TlsStream<Socket<Arc<Session>>>>;

async fn greet<G: Gate>(
    stream: TcpStream,
    acceptor: &TlsAcceptor,
    access: &Arc<G>,
    session: Arc<Session>,
) -> io::Result<(Stream, G::Caller)> {
    let mut stream = Box::new(acceptor.accept(Socket::new(stream, session)?).await?);
    stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES));
    if version::agreed(stream.get_ref().1).is_none() {
        let caller = version::exchange(&mut stream).await?;
        access.note_not_admitted(&Refusal::Incompatible(Incompatible { node: Versions::wire(), caller }));
        return Err(io::ErrorKind::Unsupported.into());
    }
    let key = stream.get_ref().1.peer_certificates().and_then(|keys| tls::key_of(keys.first()?));
    let hello = Frame::read(&mut stream, HELLO_BYTES).await?;
    let admitted = match (key, hello.kind, decode(&hello.body)) {
        (Some(key), Kind::Hello, Ok(credential)) => access.admit(key, credential),
        _ => Err(Refusal::Malformed),
    };
    match admitted {
        Ok(caller) => Ok((stream, caller)),
        Err(refusal) => {
            Frame::new(Kind::Refusal, 0, encode(&refusal)).write(&mut stream).await?;
            // Closing with calls unread would reset the connection, and the reason could be lost with it.
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await?;
            Err(io::ErrorKind::PermissionDenied.into())
        }
    }
}

#[derive(Default)]
struct Session {
    running: Mutex<HashMap<u64, AbortHandle>>,
    /// Each holds its memory's reservation until it has left.
    replies: Mutex<Outbox<Option<Reservation>>>,
    replied: Notify,
    /// Bytes have arrived since we last sent any.
    owes_beat: AtomicBool,
    stirred: Notify,
}

/// Refusals pass every reply. Whoever may yet reply or refuse holds one of these, so the last ends the connection.
type Refusals = mpsc::Sender<Frame>;

impl Session {
    async fn run(self: Arc<Self>, stream: Stream, caller: impl Admitted, stopping: watch::Receiver<bool>) {
        let lead = stream.get_ref().0.lead();
        let (mut reader, writer) = tokio::io::split(stream);
        let (refusals, refused) = mpsc::channel(64);
        let stopped = tokio::try_join!(
            self.receive(&mut reader, Arc::new(caller), refusals, stopping.clone()),
            self.send(writer, lead, refused)
        );
        self.running.lock().drain().for_each(|(_, task)| task.abort());
        if stopped.is_ok() {
            linger(&mut reader).await;
        }
    }

    async fn receive(
        self: &Arc<Self>,
        mut reader: impl AsyncRead + Unpin,
        caller: Arc<impl Admitted>,
        refusals: Refusals,
        mut stopping: watch::Receiver<bool>,
    ) -> io::Result<()> {
        let error = tokio::select! {
            Err(error) = self.take_calls(&mut reader, &caller, &refusals) => error,
            _ = stopping.wait_for(|&stopping| stopping) => return Ok(()),
        };
        if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::TimedOut) {
            let why = if error.kind() == io::ErrorKind::TimedOut { Refusal::Broken } else { Refusal::Malformed };
            _ = refusals.try_send(Frame::reply(0, Err(why)));
            linger(&mut reader).await;
        }
        Err(error)
    }

    async fn take_calls(
        self: &Arc<Self>,
        reader: &mut (impl AsyncRead + Unpin),
        caller: &Arc<impl Admitted>,
        refusals: &Refusals,
    ) -> io::Result<Infallible> {
        let (limit, mut inbox, mut due) = (caller.request_limit(), Inbox::new(), Instant::now());
        loop {
            let header = FrameHeader::read(reader, usize::MAX);
            let header = if inbox.awaited_bytes() == 0 { header.await? } else { timeout_at(due, header).await?? };
            let FrameHeader { kind, call, length } = header;
            // A newer roster may have raised the limit since the connection began.
            if length > limit && length > caller.request_limit() {
                return Err(breach("a request that is too long"));
            }
            let whole = match kind {
                Kind::Call | Kind::Begin if !inbox.has(call) && !self.running.lock().contains_key(&call) => {
                    caller.pay_for_message(length).await;
                    // Memory is set aside before the body is read, so bodies that never end count against their sender.
                    let reserved = caller.reserve(length);
                    if let Err(refusal) = &reserved {
                        _ = refusals.send(Frame::reply(call, Err(refusal.clone()))).await;
                    }
                    // It may go before those that have begun.
                    due = Instant::now() + body_limit(length + inbox.awaited_bytes());
                    match (kind, reserved) {
                        (Kind::Begin, reserved) => inbox.begin(header, reserved.ok()).map(|()| None)?,
                        (_, Ok(reservation)) => Some((timeout_at(due, header.read_body(reader)).await??, reservation)),
                        (_, Err(_)) => timeout_at(due, header.skip_body(reader)).await?.map(|()| None)?,
                    }
                }
                Kind::Part => timeout_at(due, inbox.read_part(header, reader)).await??,
                Kind::Cancel if length == 0 => {
                    // Taking a call back was paid for with the call.
                    if !self.cancel(call, &mut inbox) {
                        caller.pay_for_message(length).await;
                    }
                    None
                }
                _ => return Err(breach("a frame that is out of place")),
            };
            if let Some((request, reservation)) = whole {
                self.start(call, request, reservation, caller.clone(), refusals.clone());
            }
        }
    }

    /// Drops what is left of a call: its request, its work or its reply. Returns whether anything was.
    fn cancel<T>(&self, call: u64, inbox: &mut Inbox<T>) -> bool {
        let was_arriving = inbox.has(call);
        inbox.retain(|other| other != call);
        let was_running = self.running.lock().remove(&call).inspect(AbortHandle::abort).is_some();
        self.replies.lock().remove(call).is_some() || was_running || was_arriving
    }

    fn start(
        self: &Arc<Self>,
        call: u64,
        request: Bytes,
        reservation: Option<Reservation>,
        caller: Arc<impl Admitted>,
        refusals: Refusals,
    ) {
        let (session, is_short) = (self.clone(), request.len() <= SHORT_REQUEST_BYTES);
        let mut work = Box::pin(async move {
            let priority = caller.priority_of(&request);
            match caller.call(request).await {
                Ok(reply) => {
                    session.replies.lock().push(priority, call, reply, reservation);
                    session.replied.notify_one();
                }
                Err(refusal) => _ = refusals.send(Frame::reply(call, Err(refusal))).await,
            }
            session.running.lock().remove(&call);
        });
        // Most calls are answered at once, and then need no task, no second thread and no beat.
        if is_short && work.as_mut().now_or_never().is_some() {
            return;
        }
        // Held across the spawn, so that a quick task cannot take itself off the list before it is on it.
        let mut running = self.running.lock();
        let task = tokio::spawn(work);
        running.insert(call, task.abort_handle());
        // The call's bytes may have arrived before our last frame left, and then nothing else would start the beats.
        self.stirred.notify_one();
    }

    async fn send(
        &self,
        mut writer: impl AsyncWrite + Unpin,
        lead: Lead,
        mut refused: mpsc::Receiver<Frame>,
    ) -> io::Result<()> {
        loop {
            let (mut batch, mut reservations) = (Batch::default(), Vec::new());
            while batch.bytes() < lead.bytes() {
                if let Ok(refusal) = refused.try_recv() {
                    batch.push(refusal);
                    continue;
                }
                let Some((part, reservation)) = self.replies.lock().next_part(PART_BYTES) else { break };
                batch.push_part(Kind::Reply, part);
                reservations.extend(reservation);
            }
            if batch.bytes() == 0 {
                tokio::select! {
                    biased;
                    () = self.replied.notified() => continue,
                    refusal = refused.recv() => match refusal {
                        Some(refusal) => batch.push(refusal),
                        None if self.replies.lock().is_empty() => return writer.shutdown().await,
                        None => continue,
                    },
                    () = self.until_beat_is_due() => batch.push(Frame::new(Kind::Beat, 0, Bytes::new())),
                }
            }
            self.owes_beat.store(false, Relaxed);
            timeout(SEND_LIMIT, batch.write(&mut writer)).await??;
        }
    }

    async fn until_beat_is_due(&self) {
        while !self.owes_beat.load(Relaxed) && self.running.lock().is_empty() {
            self.stirred.notified().await;
        }
        sleep(BEAT).await;
    }
}

/// Closing with calls unread would reset the connection, and lose whatever of ours is still on its way.
async fn linger(reader: &mut (impl AsyncRead + Unpin)) {
    _ = timeout(LINGER, tokio::io::copy(reader, &mut tokio::io::sink())).await;
}

impl Observer for Arc<Session> {
    fn received(&self, _: usize) {
        if !self.owes_beat.swap(true, Relaxed) {
            self.stirred.notify_one();
        }
    }
}
