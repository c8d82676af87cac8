//! However a caller asks, and whatever it takes back, it gets no more of a node's work than its share.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use lanternfold_net::transport::frame::{Frame, Kind};
use lanternfold_net::transport::{Dialer, bind, serve, tls};
use lanternfold_protocol::messages::{Call, GetBlob, GetStatus, Request};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Credential, Digest, Node, Role, Roster, Share, Signed, SigningKey};
use lanternfold_protocol::{AccessControl, Account, Caller, Membership, Network, Refusal, Service};
use lanternfold_scheme::Scheme;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_rustls::TlsConnector;

const NODE: u8 = 0;
const SERVER: u8 = 1;
const RELAY: u8 = 40;
const READER: u8 = 50;
const TENANT: u8 = 200;

fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

/// Takes a millisecond to read a blob, which has as many bytes as its checkpoint's number.
#[derive(Default)]
struct Shelf {
    reads_begun: AtomicUsize,
}

#[async_trait::async_trait]
impl Service for Shelf {
    async fn handle_for(self: Arc<Self>, _: &Arc<Account>, request: Request) -> Result<Bytes, Refusal> {
        let Request::GetBlob(GetBlob { checkpoint: bytes, .. }) = request else { return Ok(Bytes::new()) };
        self.reads_begun.fetch_add(1, Relaxed);
        sleep(Duration::from_millis(1)).await;
        GetBlob::reply(Ok(vec![0; bytes as usize].into()))
    }
}

fn server() -> (Arc<AccessControl>, Arc<Shelf>) {
    let node = |seed| Node { address: String::new(), key: key(seed).public() };
    let share = |_| Share::run_by("");
    let roster = Roster {
        name: String::new(),
        version: 1,
        test: true,
        long_documents: false,
        scheme: Scheme::default(),
        shares: (0..40).map(share).collect(),
        servers: (0..40).map(node).collect(),
        relays: vec![node(RELAY)],
        librarians: vec![node(41)],
        revoked: Default::default(),
        endorsement: None,
        charters: Default::default(),
        kept_credentials: Default::default(),
        is_draft: false,
        epochs: Vec::new(),
        keeps_checking: false,
        annex: Default::default(),
        keys: Default::default(),
        settling_ms: 0,
        keeping: Default::default(),
        web: Default::default(),
    };
    let (roster, network) = (Signed::new(&roster, &key(TENANT)), Arc::new(Dialer::new(key(NODE), None)));
    let membership = Membership::new(key(TENANT).public(), roster, network, |_| Ok(())).unwrap();
    let shelf = Arc::new(Shelf::default());
    (AccessControl::new(membership, shelf.clone()), shelf)
}

fn reader() -> Signed<Credential> {
    let credential = Credential {
        charters: Default::default(),
        holder: String::new(),
        key: key(READER).public(),
        role: Role::Reader,
        expires_unix_seconds: u64::MAX,
        retrievals_per_second: 10,
        standing: 0,
    };
    Signed::new(&credential, &key(TENANT))
}

fn caller(access: &Arc<AccessControl>, seed: u8) -> Caller {
    access.admit(key(seed).public(), (seed == READER).then(reader)).unwrap()
}

fn blob(bytes: u64) -> Bytes {
    encode(&Request::from(GetBlob { checkpoint: bytes, digest: Digest::default() })).into()
}

#[tokio::test(start_paused = true)]
async fn blobs_that_are_asked_for_and_taken_back_are_paid_for() {
    for seed in [RELAY, SERVER, READER] {
        let (access, shelf) = server();
        let caller = caller(&access, seed);
        for _ in 0..10_000 {
            caller.call(blob(1 << 20)).now_or_never();
            sleep(Duration::from_millis(1)).await;
        }
        // Ten seconds at 16 MB a second, and a burst of five more.
        let begun = shelf.reads_begun.load(Relaxed);
        assert!((200..=240).contains(&begun), "{begun} blobs were read for {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_reply_costs_only_its_length() {
    let (access, _) = server();
    let (caller, start) = (caller(&access, RELAY), tokio::time::Instant::now());
    for _ in 0..1000 {
        caller.call(blob(100)).await.unwrap();
    }
    assert_eq!(start.elapsed(), Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_waits_for_history_is_not_held_up_in_anything_else() {
    let (access, _) = server();
    let caller = Arc::new(caller(&access, RELAY));
    for _ in 0..500 {
        let caller = caller.clone();
        tokio::spawn(async move { caller.call(blob(1 << 20)).await.map(drop) });
    }
    sleep(Duration::from_secs(1)).await;
    assert!(caller.call(encode(&Request::from(GetStatus)).into()).now_or_never().is_some());
}

#[tokio::test]
async fn frames_that_ask_for_nothing_are_read_no_faster_than_their_senders_rate() {
    const FRAMES: u64 = 30_000;
    let flood = async |kind| {
        let (listener, (access, _)) = (bind(([127, 0, 0, 1], 0).into()).unwrap(), server());
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tokio::spawn(async move { serve(listener, &key(NODE), access, std::future::pending()).await });
        let connector = TlsConnector::from(tls::client_config(&key(RELAY), key(NODE).public()));
        let stream = connector.connect("lanternfold".try_into().unwrap(), socket).await.unwrap();
        let (mut replies, mut requests) = tokio::io::split(stream);

        let mut bytes = Vec::new();
        Frame::new(Kind::Hello, 0, vec![0]).write(&mut bytes).await.unwrap();
        for call in 1..=FRAMES {
            Frame::new(if call == FRAMES { Kind::Call } else { kind }, call, "").write(&mut bytes).await.unwrap();
        }
        let start = Instant::now();
        let send = async { requests.write_all(&bytes).await.and(requests.flush().await).unwrap() };
        tokio::join!(send, async { while Frame::read(&mut replies, 1024).await.unwrap().call != FRAMES {} });
        // 5,000 a second, after a burst of 25,000.
        assert!(start.elapsed() > Duration::from_millis(950), "{kind:?}: {:?}", start.elapsed());
    };
    flood(Kind::Cancel).await;
    flood(Kind::Call).await;
}

#[tokio::test]
async fn a_device_whose_handshakes_are_displaced_dials_ever_more_rarely() {
    let listener = bind(([127, 0, 0, 1], 0).into()).unwrap();
    let node = Node { address: listener.local_addr().unwrap().to_string(), key: key(NODE).public() };
    let link = Dialer::new(key(READER), Some(reader())).link(&node);
    let mut dialled = 0;
    tokio::select! {
        _ = async { loop { _ = link.call(Bytes::new()).await } } => {}
        () = async { while listener.accept().await.is_ok() { dialled += 1 } } => {}
        () = sleep(Duration::from_secs(3)) => {}
    }
    // Without backing off it would be nearly 60.
    assert!(dialled <= 25, "{dialled}");
}
