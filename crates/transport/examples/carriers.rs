//! Our frames against HTTP/2, over the same TLS on loopback: CPU for each call, both ends together.
//!
//!     cargo run --release -p lanternfold-transport --example carriers

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::StreamExt;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo};
use lanternfold_protocol::messages::{GetPiece, Request};
use lanternfold_protocol::{Door, Membership, Network, Refusal, Service};
use lanternfold_transport::{Dialer, bind, serve, tls};
use lanternfold_trust::encoding::encode;
use lanternfold_trust::{Cell, Digest, Node, OpeningKey, Roster, Share, Signed, SigningKey};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

static ZEROS: [u8; 1 << 20] = [0; 1 << 20];

fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

/// Replies with as many bytes as the share's number.
struct Source;

#[async_trait::async_trait]
impl Service for Source {
    async fn handle(self: Arc<Self>, request: Request) -> Result<Bytes, Refusal> {
        let Request::GetPiece(GetPiece { share, .. }) = request else { return Err(Refusal::Missing) };
        Ok(Bytes::from_static(&ZEROS[..share]))
    }
}

fn door() -> Arc<Door> {
    let node = |seed| Node { address: String::new(), key: key(seed).public() };
    let share = |_| Share { operator: String::new(), sealing_key: OpeningKey::generate().public() };
    let roster = Roster {
        name: String::new(),
        version: 1,
        test: true,
        scheme: Default::default(),
        shares: (0..40).map(share).collect(),
        cells: vec![Cell { id: 0, slice: 0, since: 1, servers: (0..40).map(node).collect() }],
        relays: Vec::new(),
        librarians: vec![node(40)],
        revoked: Default::default(),
    };
    let (signed, network) = (Signed::new(&roster, &key(200)), Arc::new(Dialer::new(key(0), None)));
    Door::new(Membership::new(key(200).public(), signed, network, |_| Ok(())).unwrap(), Arc::new(Source))
}

fn loopback() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

async fn frames() -> impl AsyncFn(Bytes) -> Bytes {
    let listener = bind(loopback()).unwrap();
    let node = Node { address: listener.local_addr().unwrap().to_string(), key: key(0).public() };
    tokio::spawn(async move { serve(listener, &key(0), door(), std::future::pending()).await });
    let link = Dialer::new(key(40), None).link(&node);
    async move |request| link.call(request).await.unwrap()
}

/// With the same door, socket buffers and TLS buffers, and with windows and frames too large to get in the way.
async fn http2() -> impl AsyncFn(Bytes) -> Bytes {
    let buffered = |socket: TcpStream| socket.set_nodelay(true).map(|()| BufReader::with_capacity(96 << 10, socket));
    let listener = bind(loopback()).unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    tokio::spawn(async move {
        let socket = buffered(listener.accept().await.unwrap().0).unwrap();
        let mut stream = TlsAcceptor::from(tls::server_config(&key(0))).accept(socket).await.unwrap();
        stream.get_mut().1.set_buffer_limit(Some(320 << 10));
        let guest = Arc::new(door().admit(key(40).public(), None).unwrap());
        let service = hyper::service::service_fn(move |request: hyper::Request<Incoming>| {
            let guest = guest.clone();
            async move {
                let body = request.into_body().collect().await.unwrap().to_bytes();
                let _reservation = guest.reserve(body.len()).unwrap();
                Ok::<_, Infallible>(hyper::Response::new(Full::new(guest.call(body).await.unwrap())))
            }
        });
        let mut server = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
        _ = server.auto_date_header(false).serve_connection(TokioIo::new(stream), service).await;
    });
    let connector = TlsConnector::from(tls::client_config(&key(40), key(0).public()));
    let stream = connector.connect("lanternfold".try_into().unwrap(), buffered(socket).unwrap()).await.unwrap();
    let mut client = hyper::client::conn::http2::Builder::new(TokioExecutor::new());
    client.initial_stream_window_size(4 << 20).initial_connection_window_size(1 << 30).max_frame_size(1 << 20);
    let (sender, connection) = client.handshake(TokioIo::new(stream)).await.unwrap();
    tokio::spawn(connection);
    async move |request| {
        let request = hyper::Request::post("https://lanternfold/").body(Full::new(request)).unwrap();
        let reply = sender.clone().send_request(request).await.unwrap();
        reply.into_body().collect().await.unwrap().to_bytes()
    }
}

/// Microseconds of this thread's CPU for each call.
async fn measure(call: &impl AsyncFn(Bytes) -> Bytes, reply_bytes: usize, at_once: usize) -> f64 {
    let cpu = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
    };
    let request = Bytes::from(encode(&Request::from(GetPiece { root: Digest::default(), share: reply_bytes })));
    let (started, before) = (Instant::now(), cpu());
    let requests =
        futures::stream::repeat(request).take_while(|_| std::future::ready(started.elapsed().as_millis() < 250));
    let calls = requests.map(async |request| assert_eq!(call(request).await.len(), reply_bytes));
    let count = calls.buffer_unordered(at_once).count().await;
    (cpu() - before) / count as f64
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (frames, http2) = (frames().await, http2().await);
    println!("reply bytes, at once: median (least to most) µs of CPU a call, of 9 alternating rounds");
    for (reply_bytes, at_once) in [(200, 1), (200, 32), (87_424, 1), (87_424, 32)] {
        let mut rounds = [Vec::new(), Vec::new()];
        for _ in 0..9 {
            rounds[0].push(measure(&frames, reply_bytes, at_once).await);
            rounds[1].push(measure(&http2, reply_bytes, at_once).await);
        }
        let [frames, http2] = rounds.map(|mut times| {
            times.sort_by(f64::total_cmp);
            format!("{:.1} ({:.1} to {:.1})", times[4], times[0], times[8])
        });
        println!("{reply_bytes}, {at_once}: frames {frames}, HTTP/2 {http2}");
    }
}
