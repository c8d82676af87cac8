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
use lanternfold_protocol::{Calls, Health, Incompatible, Link, Network, Outgoing, Refusal, Versions};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::transport::frame::{Batch, Frame, Kind};
use crate::transport::socket::{Observer, Socket, TLS_BUFFER_BYTES};
use crate::transport::{Traffic, congestion, tls, version};

/// Makes links to nodes, as one identity.
#[derive(Clone)]
pub struct Dialer {
    key: SigningKey,
    hello: Bytes,
    is_node: bool,
    source: Option<IpAddr>,
    traffic: Arc<Traffic>,
}

impl Dialer {
    /// Dials as the holder of `key`. A person shows a credential, and a node needs none.
    pub fn new(key: SigningKey, credential: Option<Signed<Credential>>) -> Self {
        let is_node = credential.is_none();
        Self { key, hello: encode(&credential).into(), is_node, source: None, traffic: Arc::default() }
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

    fn link(&self, node: &Node) -> Arc<dyn Link> {
        let line = Arc::new(Line { dialer: self.clone(), node: node.clone(), calls: Calls::default() });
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
        self.line.calls.call(request).await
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
        let mut stream = timeout(LINK_PATIENCE, connector.connect(name, socket)).await??;
        stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES));
        self.calls.note_connected();
        Ok(stream)
    }

    async fn open_socket(&self) -> io::Result<TcpStream> {
        let mut outcome = Err(io::ErrorKind::NotFound.into());
        if self.node.address.ends_with(Node::NOWHERE) {
            return outcome;
        }
        for address in timeout(LINK_PATIENCE, tokio::net::lookup_host(&self.node.address)).await?? {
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
            outcome = timeout(CONNECT_LIMIT, socket.connect(address)).await.unwrap_or_else(|late| Err(late.into()));
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    /// Carries calls until the connection ends.
    async fn converse(&self, stream: impl AsyncRead + AsyncWrite) -> Ending {
        let (mut reader, writer) = tokio::io::split(stream);
        tokio::select! {
            ending = self.receive(&mut reader) => ending,
            _ = self.send(writer) => Ending::Lost,
            () = self.calls.until_silent() => Ending::Lost,
        }
    }

    async fn send(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<()> {
        let mut batch = Batch::default();
        batch.push(Frame::new(Kind::Hello, 0, self.dialer.hello.clone()));
        loop {
            // Whatever gathered while the last write was under way leaves together.
            while batch.has_room()
                && let Some(next) = self.calls.next_to_send()
            {
                batch.push(match next {
                    Outgoing::Call(call, request) => Frame::new(Kind::Call, call, request),
                    Outgoing::Cancel(call) => Frame::new(Kind::Cancel, call, Bytes::new()),
                });
            }
            std::mem::take(&mut batch).write(&mut writer).await?;
            self.calls.until_queued().await;
        }
    }

    async fn receive(&self, reader: &mut (impl AsyncRead + Unpin)) -> Ending {
        let mut ending = Ending::Displaced;
        while let Ok(frame) = Frame::read(reader, MOST_REPLY_BYTES).await {
            ending = Ending::Lost;
            let outcome = match frame.kind {
                Kind::Beat => continue,
                Kind::Reply => Ok(frame.body),
                Kind::Refusal if frame.call == 0 => return decode(&frame.body).map_or(ending, Ending::TurnedAway),
                Kind::Refusal => Err(decode(&frame.body).unwrap_or(Refusal::Malformed)),
                Kind::Hello | Kind::Call | Kind::Cancel => break,
            };
            self.calls.note_reply(frame.call, outcome);
        }
        ending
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
        self.calls.note_heard();
    }

    fn sent(&self, bytes: usize) {
        self.dialer.traffic.sent.fetch_add(bytes as u64, Relaxed);
    }
}
