//! Both ends over real sockets, with a service that does as it is told.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use lanternfold_net::transport::frame::{Frame, FrameHeader, Kind, Messages};
use lanternfold_net::transport::{Dialer, bind, serve, tls};
use lanternfold_protocol::messages::{Call, GetBlob, GetRoster, GetRun, Request, Stage};
use lanternfold_protocol::timing::{BEAT, LINK_PATIENCE};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Digest, Node, Roster, Share, Signed, SigningKey};
use lanternfold_protocol::{AccessControl, Account, Membership, PART_BYTES, Peer, Progress, Refusal, Service};
use lanternfold_scheme::Scheme;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::{advance, pause, resume, sleep};
use tokio_rustls::{TlsAcceptor, TlsConnector, client::TlsStream};

const NODE: u8 = 0;
const CALLER: u8 = 40;

fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

/// Replies with as many bytes as the checkpoint's number, and to 0 only once it is released.
#[derive(Default)]
struct Obedient {
    held: watch::Sender<usize>,
    released: watch::Sender<bool>,
}

fn ask(bytes: u64) -> GetBlob {
    GetBlob { checkpoint: bytes, digest: Digest::default() }
}

#[async_trait::async_trait]
impl Service for Obedient {
    async fn handle_for(self: Arc<Self>, _: &Arc<Account>, request: Request) -> Result<Bytes, Refusal> {
        struct Held<'a>(&'a Obedient);
        impl Drop for Held<'_> {
            fn drop(&mut self) {
                self.0.held.send_modify(|held| *held -= 1);
            }
        }
        let bytes = match request {
            Request::GetBlob(GetBlob { checkpoint, .. }) => checkpoint,
            Request::Stage(Stage { manifest, .. }) => return Ok(manifest),
            _ => return Err(Refusal::Missing),
        };
        if bytes == 0 {
            self.held.send_modify(|held| *held += 1);
            let _held = Held(&self);
            _ = self.released.subscribe().wait_for(|&released| released).await;
        }
        GetBlob::reply(Ok(vec![bytes as u8; bytes as usize].into()))
    }
}

struct Running {
    address: SocketAddr,
    service: Arc<Obedient>,
    stop: oneshot::Sender<()>,
    task: JoinHandle<()>,
}

/// An address of this test's own, so that nobody takes its port while the node is stopped.
fn own_address() -> SocketAddr {
    let [a, b, ..] = SigningKey::generate().public().0;
    ([127, 2, a, b.clamp(1, 254)], 0).into()
}

impl Running {
    fn on(address: SocketAddr) -> Self {
        let node = |seed| Node { address: String::new(), key: key(seed).public() };
        let share = |_| Share::run_by("");
        let roster = Roster {
            name: String::new(),
            version: 1,
            test: true,
            long_documents: false,
            settling_ms: 0,
            keeping: Default::default(),
            scheme: Scheme::default(),
            shares: (0..40).map(share).collect(),
            servers: (0..40).map(node).collect(),
            relays: Vec::new(),
            librarians: vec![node(CALLER)],
            revoked: Default::default(),
            endorsement: None,
            charters: Default::default(),
            kept_credentials: Default::default(),
            is_draft: false,
            epochs: Vec::new(),
            keeps_checking: false,
            annex: Default::default(),
            keys: Default::default(),
            web: Default::default(),
        };
        let (tenant, network) = (key(200), Arc::new(Dialer::new(key(NODE), None)));
        let membership = Membership::new(tenant.public(), Signed::new(&roster, &tenant), network, |_| Ok(())).unwrap();
        let (listener, service, (stop, stopped)) =
            (bind(address).unwrap(), Arc::new(Obedient::default()), oneshot::channel());
        let (address, access) = (listener.local_addr().unwrap(), AccessControl::new(membership, service.clone()));
        let task = tokio::spawn(async move { serve(listener, &key(NODE), access, async { _ = stopped.await }).await });
        Self { address, service, stop, task }
    }

    async fn until_holding(&self, calls: usize) {
        self.service.held.subscribe().wait_for(|&held| held == calls).await.unwrap();
    }

    /// A connection that has been let in and has had one reply.
    async fn raw(&self) -> TlsStream<TcpStream> {
        let connector = TlsConnector::from(tls::client_config(&key(CALLER), key(NODE).public()));
        let socket = TcpStream::connect(self.address).await.unwrap();
        let mut stream = connector.connect("lanternfold".try_into().unwrap(), socket).await.unwrap();
        Frame::new(Kind::Hello, 0, vec![0]).write(&mut stream).await.unwrap();
        call(1, 1).write(&mut stream).await.unwrap();
        assert_eq!(next_frame(&mut stream).await.unwrap().kind, Kind::Reply);
        stream
    }
}

fn peer(address: SocketAddr, node: u8) -> Arc<Peer> {
    let node = Node { address: address.to_string(), key: key(node).public() };
    Arc::new(Peer::new(node, Arc::new(Dialer::new(key(CALLER), None))))
}

fn held_call(peer: &Arc<Peer>) -> JoinHandle<Result<Bytes, Refusal>> {
    let peer = peer.clone();
    tokio::spawn(async move { peer.call(ask(0)).await })
}

fn call(number: u64, bytes: u64) -> Frame {
    Frame::new(Kind::Call, number, encode(&Request::from(ask(bytes))))
}

fn header(kind: u8, call: u64, length: u32) -> Vec<u8> {
    [&[kind][..], &call.to_le_bytes(), &length.to_le_bytes()].concat()
}

async fn next_frame(stream: &mut TlsStream<TcpStream>) -> io::Result<Frame> {
    loop {
        match Frame::read(stream, 1 << 20).await? {
            Frame { kind: Kind::Beat, .. } => {}
            frame => return Ok(frame),
        }
    }
}

/// Why the node ends the connection, which it then does.
async fn last_words(stream: &mut TlsStream<TcpStream>) -> Refusal {
    let frame = next_frame(stream).await.unwrap();
    assert_eq!((frame.kind, frame.call), (Kind::Refusal, 0));
    assert!(next_frame(stream).await.is_err());
    decode(&frame.body).unwrap()
}

#[tokio::test]
async fn many_calls_share_a_connection_and_each_gets_its_own_reply() {
    let node = Running::on(own_address());
    let peer = peer(node.address, NODE);
    let _slow = held_call(&peer);
    let lengths = || (1..200).map(|at| at * at * 7);
    let replies = join_all(lengths().map(|length| peer.call(ask(length)))).await;
    assert!(replies.into_iter().zip(lengths()).all(|(reply, n)| reply.unwrap() == vec![n as u8; n as usize]));
}

#[tokio::test]
async fn dropping_a_call_or_its_link_ends_the_work_on_it() {
    let node = Running::on(own_address());
    let peer = peer(node.address, NODE);
    let (first, second) = (held_call(&peer), held_call(&peer));
    node.until_holding(2).await;
    first.abort();
    node.until_holding(1).await;
    assert!(peer.call(ask(1)).await.is_ok() && !second.is_finished());

    let mut stream = node.raw().await;
    call(2, 0).write(&mut stream).await.unwrap();
    node.until_holding(2).await;
    drop(stream);
    node.until_holding(1).await;
}

#[tokio::test]
async fn a_node_that_is_slow_but_alive_is_waited_for() {
    let node = Running::on(own_address());
    let slow = held_call(&peer(node.address, NODE));
    sleep(LINK_PATIENCE * 2).await;
    node.service.released.send_replace(true);
    assert!(slow.await.unwrap().is_ok());
}

#[tokio::test]
async fn a_node_that_falls_silent_breaks_the_call_and_one_that_never_greets_was_never_asked() {
    let listener = TcpListener::bind(own_address()).await.unwrap();
    let peer = peer(listener.local_addr().unwrap(), NODE);
    let asking = held_call(&peer);
    let acceptor = TlsAcceptor::from(tls::server_config(&key(NODE)));
    let _silent = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
    assert_eq!(asking.await.unwrap(), Err(Refusal::Broken));
    assert!(peer.health().is_lost());
    assert_eq!(peer.call(ask(1)).await, Err(Refusal::Unreachable));
}

#[tokio::test]
async fn a_live_node_does_not_go_on_looking_silent_after_a_call_is_cancelled() {
    let node = Running::on(own_address());
    let peer = peer(node.address, NODE);
    let until_heard = async |when| {
        while !peer.health().silence.is_zero() {
            assert!(!peer.health().is_lost(), "cancelled {when}");
            sleep(Duration::from_millis(10)).await;
        }
    };
    for when in ["before there was a connection", "before it was sent"] {
        assert!(peer.call(ask(0)).now_or_never().is_none());
        until_heard(when).await;
    }
    let sent = held_call(&peer);
    node.until_holding(1).await;
    sent.abort();
    node.until_holding(0).await;
    until_heard("after it was sent").await;
    assert!(!peer.health().down);
}

#[tokio::test]
async fn a_paused_node_goes_on_looking_silent_after_a_call_is_cancelled() {
    let paused = async |greets: bool, is_sent: bool| {
        let listener = TcpListener::bind(own_address()).await.unwrap();
        let peer = peer(listener.local_addr().unwrap(), NODE);
        let first = held_call(&peer);
        let socket = listener.accept().await.unwrap().0;
        let _connection = if greets {
            let mut stream = TlsAcceptor::from(tls::server_config(&key(NODE))).accept(socket).await.unwrap();
            Frame::new(Kind::Refusal, 1, encode(&Refusal::Missing)).write(&mut stream).await.unwrap();
            stream.flush().await.unwrap();
            assert_eq!(first.await.unwrap(), Err(Refusal::Missing));
            let mut call = Box::pin(peer.call(ask(0)));
            assert!((&mut call).now_or_never().is_none());
            while is_sent && Frame::read(&mut stream, 1 << 10).await.unwrap().call != 2 {}
            Ok(stream)
        } else {
            first.abort();
            Err(socket)
        };
        sleep(LINK_PATIENCE + BEAT).await;
        assert!(peer.health().is_lost(), "greets: {greets}, sent: {is_sent}");
    };
    tokio::join!(paused(false, false), paused(true, false), paused(true, true));
}

#[tokio::test]
async fn a_stopping_node_finishes_its_calls_and_is_dialled_again_when_it_is_back() {
    let node = Running::on(own_address());
    let (address, peer) = (node.address, peer(node.address, NODE));
    let under_way = held_call(&peer);
    node.until_holding(1).await;
    node.stop.send(()).unwrap();
    while TcpStream::connect(address).await.is_ok() {}
    node.service.released.send_replace(true);
    assert!(under_way.await.unwrap().is_ok());
    node.task.await.unwrap();

    assert!(peer.call(ask(1)).await.unwrap_err().is_passing());
    assert_eq!(peer.call(ask(1)).await, Err(Refusal::Unreachable));
    assert!(peer.health().down);
    let _back = Running::on(address);
    assert!(peer.call(ask(1)).await.is_ok() && !peer.health().down);
}

#[tokio::test]
async fn a_call_that_comes_too_late_for_a_stopping_node_costs_no_earlier_one_its_reply() {
    let node = Running::on(own_address());
    let mut stream = node.raw().await;
    // More than our end takes in unread, so that the rest waits at the node's.
    call(2, 900_000).write(&mut stream).await.unwrap();
    call(3, 0).write(&mut stream).await.unwrap();
    node.until_holding(1).await;
    node.stop.send(()).unwrap();
    while TcpStream::connect(node.address).await.is_ok() {}
    call(4, 1).write(&mut stream).await.unwrap();
    node.service.released.send_replace(true);
    sleep(Duration::from_millis(200)).await;

    let (mut answered, mut messages) = (Vec::new(), Messages::new(Kind::Reply, 1 << 20));
    while let Ok(frame) = messages.read(&mut stream).await {
        answered.push(frame.call);
    }
    assert!(answered.contains(&2) && answered.contains(&3), "only {answered:?} were answered");
}

#[tokio::test]
async fn a_link_that_outlives_its_runtime_fails_its_calls() {
    let node = Running::on(own_address());
    let (peer, runtime) = (peer(node.address, NODE), tokio::runtime::Runtime::new().unwrap());
    let first = peer.clone();
    assert!(runtime.spawn(async move { first.call(ask(1)).await }).await.unwrap().is_ok());
    let under_way = held_call(&peer);
    node.until_holding(1).await;
    runtime.shutdown_background();
    assert_eq!(under_way.await.unwrap(), Err(Refusal::Broken));
    assert_eq!(peer.call(ask(1)).await, Err(Refusal::Unreachable));
}

#[tokio::test]
async fn a_node_with_another_key_than_the_rosters_is_sent_nothing() {
    let node = Running::on(own_address());
    assert_eq!(peer(node.address, NODE + 1).call(ask(0)).await, Err(Refusal::Unreachable));
}

#[tokio::test]
async fn a_reply_past_the_limit_breaks_the_connection() {
    let node = Running::on(own_address());
    assert_eq!(peer(node.address, NODE).call(ask(5 << 20)).await, Err(Refusal::Broken));
}

#[tokio::test]
async fn a_caller_who_breaks_the_rules_is_told_so_and_its_work_ends() {
    let node = Running::on(own_address());
    let (unknown, huge, number_in_use, reply) =
        (header(9, 3, 0), header(1, 3, u32::MAX), header(1, 2, 0), header(3, 3, 0));
    let breach = async |bytes: Vec<u8>| {
        let mut stream = node.raw().await;
        call(2, 0).write(&mut stream).await.unwrap();
        stream.write_all(&bytes).await.unwrap();
        assert_eq!(last_words(&mut stream).await, Refusal::Malformed);
    };
    join_all([unknown, huge, number_in_use, reply].map(breach)).await;
    node.until_holding(0).await;
}

#[tokio::test]
async fn a_request_that_trickles_in_for_ever_is_cut_off() {
    let node = Running::on(own_address());
    let mut stream = node.raw().await;
    stream.write_all(&[1, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0]).await.unwrap();
    for _ in 0..7 {
        stream.write_all(b"x").await.unwrap();
        // A beat shows that the byte was read.
        assert_eq!(Frame::read(&mut stream, 0).await.unwrap().kind, Kind::Beat);
        pause();
        advance(Duration::from_secs(5)).await;
        resume();
    }
    pause();
    advance(Duration::from_secs(26)).await;
    resume();
    assert_eq!(last_words(&mut stream).await, Refusal::Broken);
}

const BEGIN: u8 = Kind::Begin as u8;
const PART: u8 = Kind::Part as u8;

#[tokio::test]
async fn a_request_that_stops_between_its_parts_is_cut_off() {
    let node = Running::on(own_address());
    let mut stream = node.raw().await;
    stream.write_all(&header(BEGIN, 2, 1 << 16)).await.unwrap();
    assert_eq!(Frame::read(&mut stream, 0).await.unwrap().kind, Kind::Beat);
    pause();
    advance(Duration::from_secs(61)).await;
    resume();
    assert_eq!(last_words(&mut stream).await, Refusal::Broken);
}

/// Streams of parts that neither end may send, for the calls 1 to 4.
fn breaches_in_parts() -> [Vec<u8>; 4] {
    let begin = |call| header(BEGIN, call, 1 << 20);
    let too_many = (1..=4).flat_map(begin).collect();
    let (twice, crumb) = ([begin(2), begin(2)].concat(), [begin(2), header(PART, 2, 1), vec![0]].concat());
    [too_many, twice, crumb, header(BEGIN, 2, u32::MAX)]
}

#[tokio::test]
async fn a_caller_cannot_leave_many_requests_unfinished_or_send_crumbs() {
    let node = Running::on(own_address());
    let breach = async |bytes: Vec<u8>| {
        let mut stream = node.raw().await;
        stream.write_all(&bytes).await.unwrap();
        assert_eq!(last_words(&mut stream).await, Refusal::Malformed);
    };
    join_all(breaches_in_parts().into_iter().chain([header(PART, 2, 0)]).map(breach)).await;
}

/// A node that the test speaks for, and a peer of it whose first call, which is held, it has been sent.
async fn stand_in() -> (tokio_rustls::server::TlsStream<TcpStream>, Arc<Peer>, JoinHandle<Result<Bytes, Refusal>>) {
    let listener = TcpListener::bind(own_address()).await.unwrap();
    let peer = peer(listener.local_addr().unwrap(), NODE);
    let (first, acceptor) = (held_call(&peer), TlsAcceptor::from(tls::server_config(&key(NODE))));
    let mut stream = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
    while Frame::read(&mut stream, 1 << 10).await.unwrap().call != 1 {}
    (stream, peer, first)
}

#[tokio::test]
async fn a_node_cannot_leave_many_replies_unfinished_or_send_crumbs() {
    for bytes in breaches_in_parts() {
        let (mut stream, peer, first) = stand_in().await;
        let _others = [(); 3].map(|()| held_call(&peer));
        while Frame::read(&mut stream, 1 << 10).await.unwrap().call != 4 {}
        stream.write_all(&bytes).await.unwrap();
        _ = Frame::reply(1, Err(Refusal::Missing)).write(&mut stream).await;
        assert_eq!(first.await.unwrap(), Err(Refusal::Broken));
    }
}

/// Reads on until `is_last` says so. Returns the bytes that came in parts before that.
async fn bytes_until(from: &mut (impl AsyncReadExt + Unpin), is_last: impl Fn(&FrameHeader) -> bool) -> usize {
    let mut bytes = 0;
    loop {
        let header = FrameHeader::read(from, usize::MAX).await.unwrap();
        if header.kind != Kind::Begin {
            assert!(header.read_body(from).await.unwrap().len() <= PART_BYTES);
        }
        if is_last(&header) {
            return bytes;
        }
        bytes += if header.kind == Kind::Part { header.length } else { 0 };
    }
}

/// Far more than the system holds for a connection.
const LONG: usize = 48 << 20;

fn echo(bytes: Vec<u8>) -> Stage {
    Stage { manifest: bytes.into(), pieces: Vec::new() }
}

#[tokio::test]
async fn a_small_reply_passes_a_long_one_and_a_cancelled_one_is_broken_off() {
    let node = Running::on(own_address());
    let mut stream = node.raw().await;
    call(2, LONG as u64).write(&mut stream).await.unwrap();
    bytes_until(&mut stream, |header| header.kind == Kind::Begin).await;
    Frame::new(Kind::Call, 3, encode(&Request::from(GetRoster { newer_than: 9, if_short: true })))
        .write(&mut stream)
        .await
        .unwrap();
    let passed = bytes_until(&mut stream, |header| (header.kind, header.call) == (Kind::Reply, 3)).await;

    Frame::new(Kind::Cancel, 2, "").write(&mut stream).await.unwrap();
    // It has the long one's priority, so it waits for whatever is sent of that.
    call(4, 1).write(&mut stream).await.unwrap();
    let in_all = passed + bytes_until(&mut stream, |header| header.call == 4).await;
    assert!(in_all < LONG / 2, "{passed} bytes came before the small reply, and {in_all} in all");
}

#[tokio::test]
async fn a_small_request_passes_a_long_one_and_a_cancelled_or_refused_one_is_broken_off() {
    for is_refused in [false, true] {
        let (mut stream, peer, _first) = stand_in().await;
        let (long, small) = (peer.clone(), peer.clone());
        let long = tokio::spawn(async move { long.call(echo(vec![0; LONG])).await });
        bytes_until(&mut stream, |header| header.kind == Kind::Begin).await;
        tokio::spawn(async move { small.call(GetRoster { newer_than: 9, if_short: true }).await });
        Frame::new(Kind::Beat, 0, "").write(&mut stream).await.unwrap();
        let passed = bytes_until(&mut stream, |header| header.call == 3).await;
        match is_refused {
            true => Frame::reply(2, Err(Refusal::Busy)).write(&mut stream).await.unwrap(),
            false => long.abort(),
        }
        let in_all = passed + bytes_until(&mut stream, |header| (header.kind, header.call) == (Kind::Cancel, 2)).await;
        assert!(in_all < LONG / 2, "{passed} bytes came before the small request, and {in_all} in all");

        tokio::spawn(async move { peer.call(GetRun(Digest::default())).await });
        assert_eq!(bytes_until(&mut stream, |header| header.call == 4).await, 0);
    }
}

#[tokio::test]
async fn a_request_that_has_left_in_part_is_broken_and_one_behind_it_was_never_asked() {
    let (mut stream, peer, _first) = stand_in().await;
    let long = |peer: Arc<Peer>| tokio::spawn(async move { peer.call(echo(vec![0; LONG])).await });
    let (begun, behind) = (long(peer.clone()), long(peer));
    bytes_until(&mut stream, |header| header.kind == Kind::Part).await;
    drop(stream);
    assert_eq!((begun.await.unwrap(), behind.await.unwrap()), (Err(Refusal::Broken), Err(Refusal::Unreachable)));
}

#[tokio::test]
async fn a_calls_progress_counts_its_own_parts_and_those_of_awaited_calls_but_no_others() {
    let (mut stream, peer, _first) = stand_in().await;
    let (progress, part) = (Progress::default(), |call| [header(PART, call, 1 << 14), vec![0; 1 << 14]].concat());
    let mut watched = Box::pin(peer.call_watched(ask(0), &progress));
    assert!((&mut watched).now_or_never().is_none());
    let sent = Frame::read(&mut stream, 1 << 10).await.unwrap().body.len() as u64;
    for call in [1, 9, 2] {
        stream.write_all(&[header(BEGIN, call, 1 << 20), part(call), part(call)].concat()).await.unwrap();
    }
    Frame::reply(2, Err(Refusal::Missing)).write(&mut stream).await.unwrap();
    assert_eq!(watched.await, Err(Refusal::Missing));
    let moved = progress.moved();
    assert_eq!((moved.sent, moved.received, moved.ahead), (sent, 2 << 14, 2 << 14));
}

/// The model is that a reply is its request's bytes, whatever is cancelled around it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_of_every_length_and_priority_get_their_own_replies_while_others_are_cancelled() {
    use rand::{RngExt, SeedableRng};
    let node = Running::on(own_address());
    let (link, mut dice) = (Dialer::new(key(CALLER), None), rand::rngs::StdRng::seed_from_u64(71));
    let to = Node { address: node.address.to_string(), key: key(NODE).public() };
    let link = lanternfold_protocol::Network::link(&link, &to);
    for _ in 0..10 {
        let calls = (0..40).map(|_| {
            let length = (dice.random_range(0..24) * PART_BYTES + dice.random_range(0..16)).max(9) - 8;
            let (request, expected) = match dice.random() {
                true => (Request::from(ask(length as u64)), encode(&Bytes::from(vec![length as u8; length]))),
                false => {
                    let bytes = Vec::from_iter((0..length).map(|_| dice.random()));
                    (echo(bytes.clone()).into(), bytes)
                }
            };
            let (link, dropped_after) = (&link, dice.random_range(0..3 * length) as u64);
            async move {
                let progress = Progress::default();
                let moved_enough = async {
                    while progress.moved().sent + progress.moved().received <= dropped_after {
                        tokio::task::yield_now().await;
                    }
                };
                tokio::select! {
                    reply = link.call_watched(encode(&request).into(), &progress) => assert!(reply.unwrap() == expected),
                    () = moved_enough => {}
                }
            }
        });
        join_all(Vec::from_iter(calls)).await;
    }
    assert!(!link.health().down);
}

#[tokio::test]
async fn a_stranger_who_never_greets_is_cut_off() {
    let node = Running::on(own_address());
    let mut stream = TcpStream::connect(node.address).await.unwrap();
    assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn the_format_of_a_frame_stays_as_it_is() {
    let mut bytes = Vec::new();
    Frame::new(Kind::Reply, 0x0102, "abc").write(&mut bytes).await.unwrap();
    assert_eq!(bytes, b"\x03\x02\x01\0\0\0\0\0\0\x03\0\0\0abc");
    assert_eq!(Frame::read(&mut &bytes[..], 3).await.unwrap().body, "abc");
    assert!(Frame::read(&mut &bytes[..], 2).await.is_err() && Frame::read(&mut &bytes[..15], 3).await.is_err());
}

/// Connects as a release that names these protocols. Returns the one that was settled on.
async fn offering(address: SocketAddr, protocols: &[&str]) -> (String, TlsStream<TcpStream>) {
    let mut config = (*tls::client_config(&key(CALLER), key(NODE).public())).clone();
    config.alpn_protocols = protocols.iter().map(|&name| name.into()).collect();
    let (connector, socket) = (TlsConnector::from(Arc::new(config)), TcpStream::connect(address).await.unwrap());
    let stream = connector.connect("lanternfold".try_into().unwrap(), socket).await.unwrap();
    (String::from_utf8(stream.get_ref().1.alpn_protocol().unwrap().into()).unwrap(), stream)
}

#[tokio::test]
async fn a_later_caller_gets_the_version_in_common_or_else_is_told_the_nodes() {
    let node = Running::on(own_address());
    let (agreed, _) = offering(node.address, &["lanternfold/12", "lanternfold/11", "lanternfold/versions"]).await;
    assert_eq!(agreed, "lanternfold/11");

    let (agreed, mut stream) =
        offering(node.address, &["lanternfold/13", "lanternfold/12", "lanternfold/versions"]).await;
    stream.write_all(&[12, 13]).await.unwrap();
    assert_eq!((&*agreed, stream.read_u16().await.unwrap().to_be_bytes()), ("lanternfold/versions", [11, 11]));
    assert!(next_frame(&mut stream).await.is_err());
}

/// It could not read a `Status` of ours, and would call it damaged.
#[tokio::test]
async fn a_caller_of_version_3_is_told_that_it_must_upgrade() {
    let node = Running::on(own_address());
    assert_eq!(offering(node.address, &["lanternfold/3", "lanternfold/versions"]).await.0, "lanternfold/versions");
}

/// It could not read our manifests.
#[tokio::test]
async fn a_caller_of_version_4_is_told_that_it_must_upgrade() {
    let node = Running::on(own_address());
    assert_eq!(offering(node.address, &["lanternfold/4", "lanternfold/versions"]).await.0, "lanternfold/versions");
}

#[tokio::test]
async fn a_call_to_a_node_with_no_version_in_common_says_who_must_upgrade() {
    for (versions, who) in [([10, 11], "so the caller must upgrade"), ([1, 1], "so the node's operator must upgrade")] {
        let (listener, mut config) = (bind(own_address()).unwrap(), (*tls::server_config(&key(NODE))).clone());
        config.alpn_protocols = vec!["lanternfold/versions".into()];
        let refusal = held_call(&peer(listener.local_addr().unwrap(), NODE));
        let mut stream = TlsAcceptor::from(Arc::new(config)).accept(listener.accept().await.unwrap().0).await.unwrap();
        stream.write_all(&versions).await.unwrap();
        assert_eq!(stream.read_u16().await.unwrap().to_be_bytes(), [11, 11]);
        assert!(refusal.await.unwrap().unwrap_err().to_string().ends_with(who));
    }
}

/// So a first call costs TCP's round trip, TLS's and its own.
#[tokio::test]
async fn a_first_call_follows_the_handshake_without_waiting_for_a_greeting() {
    let (node, proxy) = (Running::on(own_address()), TcpListener::bind(own_address()).await.unwrap());
    let _call = held_call(&peer(proxy.local_addr().unwrap(), NODE));
    let (mut caller, mut called) = (proxy.accept().await.unwrap().0, TcpStream::connect(node.address).await.unwrap());
    let (mut up, mut down) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    let (mut has_node_spoken, mut has_caller_spoken_again) = (false, false);
    loop {
        tokio::select! {
            () = node.until_holding(1) => return,
            length = caller.read(&mut up) => {
                assert_ne!(*length.as_ref().unwrap(), 0, "the caller waited for a second reply");
                has_caller_spoken_again = has_node_spoken;
                called.write_all(&up[..length.unwrap()]).await.unwrap();
            }
            length = called.read(&mut down), if !has_caller_spoken_again => {
                has_node_spoken = true;
                caller.write_all(&down[..length.unwrap()]).await.unwrap();
            }
        }
    }
}

#[tokio::test]
async fn a_stopping_node_waits_less_than_four_seconds_for_a_call_that_never_ends() {
    let node = Running::on(own_address());
    let mut stream = node.raw().await;
    call(2, 0).write(&mut stream).await.unwrap();
    node.until_holding(1).await;
    pause();
    let began = tokio::time::Instant::now();
    node.stop.send(()).unwrap();
    node.task.await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(4), "{:?}", began.elapsed());
}
