//! The calling end of a connection.

use std::io::{
    self,
    ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof},
};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use lanternfold_protocol::messages::MOST_REPLY_BYTES;
use lanternfold_protocol::timing::{BEAT, CONNECT_LIMIT, LINK_PATIENCE};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Credential, Node, Signed, SigningKey};
use lanternfold_protocol::{
    Arrival, Calls, Health, Incompatible, LineClock, Link, Network, Outgoing, PART_BYTES, Priority, Progress, Refusal,
    Versions,
};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::transport::frame::{Batch, Frame, FrameHeader, Kind, breach};
use crate::transport::inbox::Inbox;
use crate::transport::lead::Lead;
use crate::transport::socket::{Observer, Socket, TLS_BUFFER_BYTES};
use crate::transport::{Traffic, congestion, names, tls, version};

/// Makes links to nodes, as one identity.
#[derive(Clone)]
pub struct Dialer {
    key: SigningKey,
    hello: Bytes,
    is_node: bool,
    source: Option<IpAddr>,
    priority_of: fn(&Bytes) -> Priority,
    traffic: Arc<Traffic>,
    /// Only a person's device has one. A node must not let one peer's slow replies excuse the silence of others.
    clock: Option<Arc<LineClock>>,
}

impl Dialer {
    /// Dials as the holder of `key`. A person shows a credential, and a node needs none.
    pub fn new(key: SigningKey, credential: Option<Signed<Credential>>) -> Self {
        let (is_node, clock) = (credential.is_none(), credential.is_some().then(Arc::default));
        let (hello, traffic) = (encode(&credential).into(), Arc::default());
        Self { key, hello, is_node, source: None, priority_of: Priority::of, traffic, clock }
    }

    /// For calls that are not a library's requests, such as a server's to its workers. None passes another.
    pub fn in_order(self) -> Self {
        Self { priority_of: |_| Priority::Usual, ..self }
    }

    /// Dials from this address, so that a firewall can tell apart the nodes of one machine.
    pub fn with_source(self, source: Option<IpAddr>) -> Self {
        Self { source, ..self }
    }

    /// The bytes that pass over all its links.
    pub fn traffic(&self) -> Arc<Traffic> {
        self.traffic.clone()
    }
}

impl Network for Dialer {
    fn received_bytes(&self) -> Option<u64> {
        Some(self.traffic.received_bytes())
    }

    fn clock(&self) -> Arc<LineClock> {
        self.clock.clone().unwrap_or_default()
    }

    fn link(&self, node: &Node) -> Arc<dyn Link> {
        let calls = self.clock.clone().map(Calls::timed_by).unwrap_or_default();
        let line = Arc::new(Line { dialer: self.clone(), node: node.clone(), calls, arrival: Mutex::default() });
        let carrier = Carrier(line.clone());
        Arc::new(Connection {
            task: tokio::spawn(async move {
                carrier.0.clone().run().await;
                drop(carrier)
            }),
            line,
        })
    }
}

struct Connection {
    line: Arc<Line>,
    task: tokio::task::JoinHandle<()>,
}

/// Held by the task that carries a line's calls. If that ends with its runtime, the calls must not wait for it.
struct Carrier(Arc<Line>);

impl Drop for Carrier {
    fn drop(&mut self) {
        self.0.calls.close();
    }
}

struct Line {
    dialer: Dialer,
    node: Node,
    calls: Calls,
    /// The handshake or the frame that is coming in.
    arrival: Mutex<Option<Arrival>>,
}

/// How a connection, or a try at one, ended.
enum Ending {
    TurnedAway(Refusal),
    /// The node hung up before it had said anything, as it does when too many connect at once.
    Displaced,
    Lost,
}

#[async_trait::async_trait]
impl Link for Connection {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        self.line.calls.call_with((self.line.dialer.priority_of)(&request), request, None).await
    }

    async fn call_watched(&self, request: Bytes, progress: &Progress) -> Result<Bytes, Refusal> {
        self.line.calls.call_with((self.line.dialer.priority_of)(&request), request, Some(progress)).await
    }

    fn health(&self) -> Health {
        self.line.calls.health()
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Line {
    async fn run(self: Arc<Self>) {
        let (mut is_logged, mut back_off) = (false, Duration::ZERO);
        loop {
            self.calls.until_queued().await;
            let ending = match self.connect().await {
                Ok(stream) if version::agreed(stream.get_ref().1).is_none() => {
                    let mismatch = mismatch_with(stream).await;
                    if let Some(why) = mismatch.filter(|_| !std::mem::replace(&mut is_logged, true)) {
                        tracing::warn!(address = self.node.address, "cannot call a node: {why}");
                    }
                    mismatch.map_or(Ending::Lost, |why| Ending::TurnedAway(Refusal::Incompatible(why)))
                }
                Ok(stream) => self.converse(stream).await,
                Err(error) => {
                    tracing::debug!(address = self.node.address, %error, "cannot connect");
                    let was_hung_up_on = matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe);
                    if was_hung_up_on { Ending::Displaced } else { Ending::Lost }
                }
            };
            self.arrival.lock().take();
            // Thousands of devices that come back at once displace each other, so they spread out. A node that is down
            // loses nothing by being dialled, and should be found as soon as it is back.
            back_off = match ending {
                Ending::Displaced if !self.dialer.is_node => (2 * back_off).clamp(BEAT, LINK_PATIENCE),
                _ => Duration::ZERO,
            };
            self.calls.hang_up(if let Ending::TurnedAway(why) = ending { Some(why) } else { None }).await;
            if !back_off.is_zero() {
                sleep(back_off.mul_f64(rand::random())).await;
            }
        }
    }

    async fn connect(self: &Arc<Self>) -> io::Result<TlsStream<Socket<Arc<Self>>>> {
        let socket = Socket::new(self.open_socket().await?, self.clone())?;
        let connector = TlsConnector::from(tls::client_config(&self.dialer.key, self.node.key));
        let name = "lanternfold".try_into().expect("a valid name");
        let began = Instant::now();
        let mut stream = self.arriving(self.within(LINK_PATIENCE, connector.connect(name, socket))).await?;
        self.dialer.clock.iter().for_each(|clock| clock.note_handshake(began.elapsed()));
        stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES));
        self.calls.note_connected();
        Ok(stream)
    }

    async fn within<T>(&self, limit: Duration, step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        self.dialer.clock().within(limit, step).await.ok_or(io::ErrorKind::TimedOut)?
    }

    /// Tells the clock of the bytes that come during `step`.
    async fn arriving<T>(&self, step: impl Future<Output = T>) -> T {
        *self.arrival.lock() = self.dialer.clock.as_ref().map(LineClock::begin_arrival);
        let outcome = step.await;
        self.arrival.lock().take();
        outcome
    }

    async fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = self.node.address.parse() {
            return Ok(vec![address]);
        }
        let clock = self.dialer.clock.as_deref().filter(|_| !self.calls.health().down);
        let first_wait = clock.map(LineClock::begin_name_wait);
        let doubt = async {
            names::until_none_is_found().await;
            if let Some(wait) = clock.and_then(LineClock::begin_doubt_of_names) {
                names::probe().await;
                wait.note_found();
            }
            std::future::pending().await
        };
        let addresses = tokio::select! {
            biased;
            addresses = self.within(LINK_PATIENCE, names::addresses_of(&self.node.address)) => addresses?,
            never = doubt => never,
        };
        first_wait.into_iter().for_each(|wait| wait.note_found());
        Ok(addresses)
    }

    async fn open_socket(&self) -> io::Result<TcpStream> {
        let mut outcome = Err(io::ErrorKind::NotFound.into());
        if self.node.address.ends_with(Node::NOWHERE) {
            return outcome;
        }
        for address in self.addresses().await? {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            // Otherwise a connection that is given a stopped node's port as its own would keep that node from starting.
            socket.set_reuseaddr(true)?;
            // A person's device sends little that is waited for, and its system is not ours to tune.
            if self.dialer.is_node {
                congestion::apply(&socket);
            }
            if let Some(source) = self.dialer.source.filter(|source| source.is_ipv4() == address.is_ipv4()) {
                socket.bind(SocketAddr::new(source, 0))?;
            }
            outcome = self.within(CONNECT_LIMIT, socket.connect(address)).await;
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    /// Carries calls until the connection ends.
    async fn converse(&self, stream: TlsStream<Socket<Arc<Self>>>) -> Ending {
        let lead = stream.get_ref().0.lead();
        let (mut reader, writer) = tokio::io::split(stream);
        tokio::select! {
            ending = self.receive(&mut reader) => ending,
            _ = self.send(writer, lead) => Ending::Lost,
            () = self.calls.until_silent() => Ending::Lost,
        }
    }

    async fn send(&self, mut writer: impl AsyncWrite + Unpin, lead: Lead) -> io::Result<()> {
        let mut batch = Batch::default();
        batch.push(Frame::new(Kind::Hello, 0, self.dialer.hello.clone()));
        loop {
            // Whatever gathered while the last write was under way leaves together.
            while batch.bytes() < lead.bytes()
                && let Some(next) = self.calls.next_frame(PART_BYTES)
            {
                match next {
                    Outgoing::Call(call, request) => batch.push(Frame::new(Kind::Call, call, request)),
                    Outgoing::Part(part) => batch.push_part(Kind::Call, part),
                    Outgoing::Cancel(call) => batch.push(Frame::new(Kind::Cancel, call, Bytes::new())),
                }
            }
            std::mem::take(&mut batch).write(&mut writer).await?;
            self.calls.until_queued().await;
        }
    }

    async fn receive(&self, reader: &mut (impl AsyncRead + Unpin)) -> Ending {
        let (mut ending, mut inbox) = (Ending::Displaced, Inbox::new());
        while let Ok(header) = FrameHeader::read(reader, MOST_REPLY_BYTES).await {
            // The line is judged by how long replies take from their first part to their last.
            if let Some(clock) = &self.dialer.clock {
                self.arrival.lock().get_or_insert_with(|| clock.begin_arrival());
            }
            let Ok(whole) = self.read_frame(header, reader, &mut inbox).await else { break };
            if inbox.awaited_bytes() == 0 {
                self.arrival.lock().take();
            }
            ending = Ending::Lost;
            let outcome = match (header.kind, whole) {
                (Kind::Beat, _) | (_, None) => continue,
                (Kind::Refusal, Some(body)) if header.call == 0 => {
                    return decode(&body).map_or(ending, Ending::TurnedAway);
                }
                (Kind::Refusal, Some(body)) => Err(decode(&body).unwrap_or(Refusal::Malformed)),
                (_, Some(body)) => Ok(body),
            };
            self.calls.note_reply(header.call, outcome);
        }
        ending
    }

    /// Reads what follows a header. Returns the message that is whole with it, if one is.
    async fn read_frame(
        &self,
        header: FrameHeader,
        reader: &mut (impl AsyncRead + Unpin),
        inbox: &mut Inbox<()>,
    ) -> io::Result<Option<Bytes>> {
        // A node breaks a reply off once it hears that its call is cancelled.
        inbox.retain(|call| self.calls.awaits(call));
        let whole = match header.kind {
            Kind::Beat | Kind::Refusal => return header.read_body(reader).await.map(Some),
            Kind::Begin => return inbox.begin(header, Some(())).map(|()| None),
            Kind::Reply => Some(header.read_body(reader).await?),
            Kind::Part if inbox.has(header.call) => inbox.read_part(header, reader).await?.map(|(reply, ())| reply),
            Kind::Part => return header.skip_body(reader).await.map(|()| None),
            Kind::Hello | Kind::Call | Kind::Cancel => return Err(breach("a frame that only a caller sends")),
        };
        self.calls.note_received(header.call, header.length);
        Ok(whole)
    }
}

/// What a node that speaks none of our versions says that it speaks.
async fn mismatch_with(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> Option<Incompatible> {
    let node = timeout(LINK_PATIENCE, version::exchange(&mut stream)).await.ok()?.ok()?;
    Some(Incompatible { node, caller: Versions::wire() })
}

impl Observer for Arc<Line> {
    fn received(&self, bytes: usize) {
        self.dialer.traffic.received.fetch_add(bytes as u64, Relaxed);
        self.arrival.lock().iter().for_each(|arrival| arrival.note(bytes));
        self.calls.note_heard();
    }

    fn sent(&self, bytes: usize) {
        self.dialer.traffic.sent.fetch_add(bytes as u64, Relaxed);
    }
}
