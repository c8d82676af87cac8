//! The fronts, over real sockets: what a page may rely on, and what a stranger or a hostile person can do there.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use futures::future::join_all;
use lanternfold_node::settings::{NodeSettings, read_toml, write_toml};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Blob, Change, Contents, Manifest, Section, WriteId};
use lanternfold_protocol::messages::*;
use lanternfold_protocol::timing::WRITER_PATIENCE_IN_DOUBT;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Credential, Node, Pass, Role, Roster, Signed, SigningKey, Voucher};
use lanternfold_testbed::local::{Process, Signal};
use reqwest::{Certificate, Client, Version};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::abuse::random_bytes;
use crate::{Caller, PROGRAM, Tenancy, exchange};

const WITH_FRONTS: [Role; 2] = [Role::Relay, Role::Librarian];

/// A response's status, and the outcome in its body.
type Outcome = (u16, Result<Vec<u8>, Refusal>);

impl Tenancy {
    /// `host:port`.
    fn front(&self, node: &Node) -> &str {
        self.roster.web.fronts[&node.key].strip_prefix("http://").unwrap()
    }

    fn pass(&self, caller: &Caller, node: &Node) -> Pass {
        let voucher = Voucher::Credential(caller.credential.clone().unwrap());
        Pass::new(voucher, &caller.key, self.tenant.public(), node.key, u64::MAX)
    }

    fn body(&self, caller: &Caller, node: &Node, request: impl Into<Request>) -> Vec<u8> {
        [sized(&encode(&self.pass(caller, node))), sized(&encode(&request.into()))].concat()
    }

    async fn post(&self, node: &Node, body: Vec<u8>) -> Outcome {
        post(&plain(), &format!("http://{}", self.front(node)), body).await
    }

    async fn assert_fronts_serve(&self) {
        for node in WITH_FRONTS.map(|role| self.node(role)) {
            assert!(matches!(
                self.post(node, self.body(&self.caller(Role::Reader), node, GetStatus)).await,
                (200, Ok(_))
            ));
        }
    }

    /// As [`Self::withstands`], for the fronts.
    async fn fronts_withstand<T>(&mut self, most_megabytes: u64, attack: impl AsyncFn(&Self, &Node) -> T) {
        let attack = async |tenancy: &Self, node: &Node| {
            let held = attack(tenancy, node).await;
            tenancy.assert_fronts_serve().await;
            held
        };
        self.withstands(&WITH_FRONTS, most_megabytes, attack).await;
    }

    /// The first blob of the index, which no relay has yet.
    async fn large_blob(&self) -> GetBlob {
        let (server, newest) = (self.caller(Role::Reader).peer(self.node(Role::Server)), self.head().await.id);
        let page = server.call(GetManifests { newest, above: 0 }).await.unwrap();
        let blob = |digest| GetBlob { checkpoint: 0, digest };
        let digest = Manifest::parse(page.0[0].clone()).unwrap().checkpoint.contents;
        let contents = Blob { digest, compressed: server.call(blob(digest)).await.unwrap() };
        blob(Contents::parse(&contents.open().unwrap()).unwrap().blobs(Section::Index)[0])
    }
}

fn plain() -> Client {
    Client::builder().no_proxy().tls_certs_only([]).build().unwrap()
}

fn sized(part: &[u8]) -> Vec<u8> {
    [&(part.len() as u32).to_le_bytes(), part].concat()
}

fn head(length: usize) -> Vec<u8> {
    format!("POST /v1/call?wire=11 HTTP/1.1\r\nhost: front\r\ncontent-length: {length}\r\n\r\n").into()
}

async fn post(http: &Client, origin: &str, body: Vec<u8>) -> Outcome {
    let response = http.post(format!("{origin}/v1/call?wire=11")).body(body).send().await.unwrap();
    let (status, body) = (response.status().as_u16(), response.bytes().await.unwrap());
    let (kind, rest) = body[body.iter().position(|&byte| byte != 0).unwrap()..].split_first().unwrap();
    assert_eq!(rest, sized(&rest[4..]));
    (status, if *kind == 1 { Ok(rest[4..].into()) } else { Err(decode(&rest[4..]).unwrap()) })
}

#[tokio::test]
async fn a_pass_is_good_only_at_its_own_node_and_for_a_person_whom_the_tenant_vouches_for() {
    let tenancy = Tenancy::start(3).await;
    let (relay, librarian, reader) =
        (tenancy.node(Role::Relay), tenancy.node(Role::Librarian), tenancy.caller(Role::Reader));
    let status_of = async |pass: Pass| tenancy.post(relay, [sized(&encode(&pass)), sized(&[0])].concat()).await.0;
    let (sound, other) = (tenancy.pass(&reader, relay), SigningKey::generate());
    assert_eq!(status_of(sound.clone()).await, 200);

    let self_made = Signed::new(&reader.credential.as_ref().unwrap().open(&tenancy.tenant.public()).unwrap(), &other);
    let from_no_provider = Voucher::Provider { id_token: "a.b.c".into(), renewal: None };
    for forbidden in [
        tenancy.pass(&reader, librarian),
        Pass::new(sound.voucher.clone(), &reader.key, other.public(), relay.key, u64::MAX),
        Pass { until_unix_seconds: u64::MAX - 1, ..sound.clone() },
        tenancy.pass(&Caller { key: other.clone(), ..reader.clone() }, relay),
        tenancy.pass(&Caller { credential: Some(self_made), ..reader.clone() }, relay),
        tenancy.pass(&tenancy.person(Role::Librarian, |_| {}), relay),
        Pass::new(from_no_provider, &reader.key, tenancy.tenant.public(), relay.key, u64::MAX),
    ] {
        assert_eq!(status_of(forbidden).await, 403);
    }
    assert_eq!(
        status_of(tenancy.pass(&tenancy.person(Role::Reader, |old| old.expires_unix_seconds = 1), relay)).await,
        401
    );
    assert_eq!(
        status_of(Pass::new(sound.voucher.clone(), &reader.key, tenancy.tenant.public(), relay.key, 1)).await,
        401
    );

    let revoking = Roster { version: 2, revoked: [reader.key.public()].into(), ..tenancy.roster.clone() };
    reader.peer(relay).call(OfferRoster(Signed::new(&revoking, &tenancy.tenant))).await.unwrap();
    assert_eq!(status_of(sound).await, 403);
}

#[tokio::test]
async fn a_busy_relay_shows_signs_of_life_before_its_outcome() {
    let mut tenancy = Tenancy::start(3).await;
    for server in tenancy.library.nodes.iter_mut().filter(|node| node.role == Role::Server) {
        server.signal(Signal::STOP).unwrap();
    }
    let relay = tenancy.node(Role::Relay);
    let call = plain().post(format!("http://{}/v1/call?wire=11", tenancy.front(relay)));
    let mut response =
        call.body(tenancy.body(&tenancy.caller(Role::Reader), relay, Pin::new([0; 16]))).send().await.unwrap();
    assert_eq!(response.chunk().await.unwrap().unwrap()[0], 0);
    assert_eq!(response.bytes().await.unwrap().iter().find(|&&byte| byte != 0), Some(&2));
}

#[tokio::test]
async fn a_blob_can_be_cached_once_somebody_has_called_for_it_and_strangers_make_the_relay_fetch_nothing() {
    let tenancy = Tenancy::start(3).await;
    let (relay, blob) = (tenancy.node(Role::Relay), tenancy.large_blob().await);
    let get =
        async || plain().get(format!("http://{}/v1/blob/{}", tenancy.front(relay), blob.digest)).send().await.unwrap();
    for _ in 0..2 {
        let missing = get().await;
        assert!(missing.status() == 404 && missing.headers()["cache-control"].as_bytes().starts_with(b"no-store"));
    }
    let called = tenancy.post(relay, tenancy.body(&tenancy.caller(Role::Reader), relay, blob.clone())).await.1.unwrap();
    let found = get().await;
    assert_eq!(found.headers()["cache-control"], "public, max-age=86400, immutable");
    assert_eq!(found.bytes().await.unwrap(), decode::<Vec<u8>>(&called).unwrap());
}

/// An office's proxy, which knows nothing but CONNECT. It alone can find `relay.test`.
async fn office_proxy(listener: TcpListener, relay: String) {
    while let Ok((stream, _)) = listener.accept().await {
        let (mut stream, relay, mut head) = (tokio::io::BufReader::new(stream), relay.clone(), String::new());
        while !head.ends_with("\r\n\r\n") {
            assert_ne!(stream.read_line(&mut head).await.unwrap(), 0);
        }
        assert!(head.starts_with("CONNECT relay.test:443 "));
        stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
        tokio::spawn(async move { copy_bidirectional(&mut stream, &mut TcpStream::connect(relay).await?).await });
    }
}

#[tokio::test]
async fn both_versions_of_http_work_through_a_proxy_and_a_renewed_certificate_is_taken_up() {
    let folder = tempfile::tempdir().unwrap();
    let (chain, key) = (folder.path().join("chain.pem"), folder.path().join("key.pem"));
    let [old, new] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["relay.test".into()]).unwrap());
    std::fs::write(&chain, old.cert.pem()).unwrap();
    std::fs::write(&key, old.signing_key.serialize_pem()).unwrap();
    let secure = |node: &mut Process| {
        let mut settings: NodeSettings = read_toml(&node.settings).unwrap();
        let Some(web) = &mut settings.web else { return };
        (web.certificate, web.certificate_key) = (Some(chain.clone()), Some(key.clone()));
        write_toml(&node.settings, &settings).unwrap();
    };
    let (tenancy, proxy) = (Tenancy::start_with(3, secure).await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (relay, through) = (tenancy.node(Role::Relay), format!("http://{}", proxy.local_addr().unwrap()));
    tokio::spawn(office_proxy(proxy, tenancy.front(relay).into()));
    let trusting = |certificate: &rcgen::Certificate| {
        let http = Client::builder().tls_certs_only([Certificate::from_der(certificate.der()).unwrap()]);
        http.proxy(reqwest::Proxy::all(&through).unwrap())
    };
    let version =
        async |http: &Client| http.get("https://relay.test/v1/alive").send().await.ok().map(|ok| ok.version());
    let pin = tenancy.body(&tenancy.caller(Role::Reader), relay, Pin::new([0; 16]));
    let old_proxy = trusting(&old.cert).http1_only().tls_version_max(reqwest::tls::Version::TLS_1_2);
    for (http, expected) in [(trusting(&old.cert), Version::HTTP_2), (old_proxy, Version::HTTP_11)] {
        let http = http.build().unwrap();
        assert_eq!(version(&http).await, Some(expected));
        decode::<PinRound>(&post(&http, "https://relay.test", pin.clone()).await.1.unwrap()).unwrap();
    }

    // Half renewed, and then wholly.
    std::fs::write(&chain, new.cert.pem()).unwrap();
    let log = &tenancy.library.nodes.iter().find(|node| node.role == Role::Relay).unwrap().log;
    until_logged(log, "keeping the old certificate").await;
    assert!(version(&trusting(&old.cert).build().unwrap()).await.is_some());
    std::fs::write(&key, new.signing_key.serialize_pem()).unwrap();
    until_logged(log, "took up a renewed certificate").await;
    assert!(version(&trusting(&new.cert).build().unwrap()).await.is_some());
}

async fn until_logged(log: &Path, words: &str) {
    let wait = async {
        while !std::fs::read_to_string(log).unwrap().contains(words) {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.expect(words);
}

#[tokio::test]
async fn garbage_and_huge_calls_get_an_error() {
    let attack = async |tenancy: &Tenancy, node: &Node| {
        let huge =
            [&b"GET /"[..], b"GET /v1/alive HTTP/1.1\r\nx: "].map(|start| [start, &vec![b'x'; 20 << 20]].concat());
        let false_http2 = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &[0xff; 1 << 20]].concat();
        for garbage in huge.into_iter().chain([vec![0; 1 << 20], random_bytes(20 << 20), false_http2]) {
            assert!(!exchange(tenancy.front(node), &garbage).await.starts_with(b"HTTP/1.1 2"));
        }
        let writer = tenancy.person(Role::Writer, |credential| credential.retrievals_per_second = 1000);
        let (sound, pass) = (tenancy.body(&writer, node, GetStatus), sized(&encode(&tenancy.pass(&writer, node))));
        let (http, origin) = (plain(), format!("http://{}", tenancy.front(node)));
        for at in 0..sound.len() {
            assert_eq!(post(&http, &origin, sound[..at].into()).await, (400, Err(Refusal::Malformed)));
            let mut damaged = sound.clone();
            damaged[at] ^= 0x80;
            assert!(post(&http, &origin, damaged).await.1.is_err(), "byte {at}");
        }
        assert_eq!(tenancy.post(node, [&sound[..], &[0]].concat()).await.0, 400);
        assert_eq!(tenancy.post(node, sized(&random_bytes(20 << 20))).await.0, 413);
        assert_eq!(tenancy.post(node, [&pass[..], &sized(&random_bytes(20 << 20))].concat()).await.0, 413);
        for kind in 0..20 {
            let request = sized(&[&[kind][..], &random_bytes(1_000_000)].concat());
            let outcome = tenancy.post(node, [&pass[..], &request].concat()).await;
            assert!(matches!(outcome, (200, Err(Refusal::Malformed | Refusal::Denied(_)))), "{kind}");
        }
    };
    Tenancy::start(3).await.fronts_withstand(25, attack).await;
}

#[tokio::test]
async fn strangers_with_endless_passes_displace_each_other_and_nobody_who_is_signed_in() {
    lanternfold_node::allow_many_connections();
    let attack = async |tenancy: &Tenancy, node: &Node| {
        let (mut page, mut response) = (TcpStream::connect(tenancy.front(node)).await.unwrap(), Vec::new());
        let body = tenancy.body(&tenancy.caller(Role::Reader), node, GetRoster::newer_than(1));
        let mut ask = async || {
            page.write_all(&[head(body.len()), body.clone()].concat()).await.unwrap();
            response.clear();
            while !response.ends_with(b"\r\n0\r\n\r\n") {
                assert_ne!(page.read_buf(&mut response).await.unwrap(), 0);
            }
        };
        ask().await;
        let (mut streams, pass) = (Vec::new(), sized(&[1; Pass::MOST_BYTES]));
        for _ in 0..3000 {
            let mut stream = TcpStream::connect(tenancy.front(node)).await.unwrap();
            _ = stream.write_all(&[&head(1 << 20), &pass[..pass.len() - 1]].concat()).await;
            streams.push(stream);
        }
        assert_eq!(streams[2400].read(&mut [0]).await.unwrap_or(0), 0);
        ask().await;
        streams
    };
    Tenancy::start(3).await.fronts_withstand(80, attack).await;
}

#[tokio::test]
async fn calls_that_never_end_use_up_their_senders_allowance_and_nobody_elses() {
    let attack = async |tenancy: &Tenancy, node: &Node| {
        let (reader, mut streams) = (tenancy.caller(Role::Reader), Vec::new());
        let body = [sized(&encode(&tenancy.pass(&reader, node))), sized(&[1; 1_000_000])].concat();
        for _ in 0..200 {
            let mut stream = TcpStream::connect(tenancy.front(node)).await.unwrap();
            stream.write_all(&[&head(body.len()), &body[..body.len() - 1]].concat()).await.unwrap();
            streams.push(stream);
        }
        let mut status = [0; 12];
        streams[199].read_exact(&mut status).await.unwrap();
        assert_eq!(&status, b"HTTP/1.1 503");
        assert_eq!(tenancy.post(node, body).await, (503, Err(Refusal::Busy)));
        streams
    };
    Tenancy::start(3).await.fronts_withstand(70, attack).await;
}

#[tokio::test]
async fn large_replies_that_are_never_read_do_not_pile_up_and_are_given_up() {
    let attack = async |tenancy: &Tenancy, node: &Node| {
        let (reader, blob) = (tenancy.caller(Role::Reader), tenancy.large_blob().await);
        let (call, url) =
            (tenancy.body(&reader, node, blob), format!("http://{}/v1/call?wire=11", tenancy.front(node)));
        assert!(tenancy.post(node, call.clone()).await.1.unwrap().len() > 600_000);
        let mut unread = Vec::new();
        for _ in 0..8 {
            let deaf = Client::builder().no_proxy().http2_prior_knowledge().http2_initial_stream_window_size(1);
            let deaf = deaf.tls_certs_only([]).build().unwrap();
            deaf.get(url.replace("call", "alive")).send().await.unwrap();
            unread.extend(join_all((0..60).map(|_| deaf.post(&url).body(call.clone()).send())).await);
        }
        assert_eq!(tenancy.post(node, call.clone()).await.1, Err(Refusal::Busy));
        tenancy.assert_fronts_serve().await;
        let freed = async {
            while tenancy.post(node, call.clone()).await.1.is_err() {
                sleep(Duration::from_secs(1)).await;
            }
        };
        timeout(Duration::from_secs(90), freed).await.unwrap();
        unread
    };
    Tenancy::start(70_000).await.withstands(&[Role::Relay], 100, attack).await;
}

#[tokio::test]
async fn open_forwards_a_pages_calls_and_with_direct_needs_no_relay() {
    let mut tenancy = Tenancy::start(3).await;
    let (dir, relay) = (tenancy.library.plan.dir.clone(), tenancy.node(Role::Relay).key);
    std::fs::create_dir(dir.join("page")).unwrap();
    std::fs::write(dir.join("page/index.html"), "the page").unwrap();
    for direct in [false, true] {
        let mut open = Command::new(PROGRAM);
        open.args(["open", "--no-browser", "--profile", "reader.toml", "--state", "state"])
            .args(direct.then_some("--direct"));
        let mut open = open.current_dir(&dir).env("LANTERNFOLD_PAGE", "page").stdout(Stdio::piped()).spawn().unwrap();
        let address = BufReader::new(open.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let get = async |path: &str| plain().get(format!("{address}{path}")).send().await.unwrap();
        let (page, config) = (get("").await.text().await.unwrap(), get("config.json").await.text().await.unwrap());
        let (escape, api) = (get("%2e%2e%2freader.toml").await.status(), get("v1/overview").await.status());
        let pin = [sized(&[]), sized(&encode(&Request::from(Pin::new([0; 16]))))].concat();
        let pinned = post(&plain(), &format!("{address}nodes/{relay}"), pin).await.1;
        tenancy.library.node(Role::Relay, 0).unwrap().kill();
        let is_alive = get(&format!("nodes/{relay}/v1/alive")).await.status() == 204;
        open.kill().and_then(|()| open.wait()).unwrap();

        assert!(page == "the page" && config.contains(r#""via":"nodes/""#) && escape == 404 && api == 200);
        decode::<PinRound>(&pinned.unwrap()).unwrap();
        assert_eq!(is_alive, direct);
    }
}

/// The start of an HTTP/2 connection, and 64 calls that each have this many empty headers and never a body.
fn calls_without_bodies(headers: usize) -> Vec<u8> {
    let frame = |kind: u8, flags: u8, stream: u32, body: &[u8]| {
        [&(body.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), body].concat()
    };
    let mut block = b"\x83\x86\x04\x10/v1/call?wire=11".to_vec();
    for number in 0..headers {
        block.extend([0, 2, b'a' + (number / 26) as u8, b'a' + (number % 26) as u8, 0]);
    }
    let calls = (0..64).flat_map(|call| frame(1, 4, 2 * call + 1, &block));
    b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".iter().copied().chain(frame(4, 0, 0, &[])).chain(calls).collect()
}

/// All the connections are opened first, so that a bound which is checked only for a new one does not help.
#[tokio::test]
async fn a_strangers_calls_that_never_begin_take_little_memory_however_many_headers_they_have() {
    lanternfold_node::allow_many_connections();
    let attack = async |tenancy: &Tenancy, node: &Node| {
        let mut streams = Vec::new();
        for headers in [450, 100, 0] {
            streams.clear();
            for _ in 0..500 {
                streams.push(TcpStream::connect(tenancy.front(node)).await.unwrap());
            }
            let calls = calls_without_bodies(headers);
            for stream in &mut streams {
                _ = stream.write_all(&calls).await;
            }
            sleep(Duration::from_secs(2)).await;
        }
        streams
    };
    // What the allocator keeps grows with the threads.
    let two_threads = |node: &mut Process| {
        let settings = NodeSettings { message_threads: Some(2), ..read_toml(&node.settings).unwrap() };
        write_toml(&node.settings, &settings).unwrap();
    };
    Tenancy::start_with(3, two_threads).await.fronts_withstand(80, attack).await;
}

/// A credential that has run out stands for the same one a moment later.
#[tokio::test]
async fn a_writer_whose_credential_has_expired_since_its_receipt_gets_the_proof_and_nothing_else() {
    let tenancy = Tenancy::start(3).await;
    let (librarian, writer) = (tenancy.node(Role::Librarian), tenancy.caller(Role::Writer));
    let credential = writer.credential.as_ref().unwrap().open(&tenancy.tenant.public()).unwrap();
    let credential = Signed::new(&Credential { expires_unix_seconds: 1, ..credential }, &tenancy.tenant);
    let expired = Caller { credential: Some(credential), ..writer.clone() };
    let proof = || Request::from(GetProof { snapshot: 1, is_settled: false, with_manifests: false });
    let status_of =
        async |request: Request| tenancy.post(librarian, tenancy.body(&expired, librarian, request)).await.0;
    let is_denied = async |request: Request| {
        matches!(expired.link(librarian).call(encode(&request).into()).await, Err(Refusal::Denied(_)))
    };
    assert_eq!((status_of(proof()).await, is_denied(proof()).await), (401, true));

    let (name, id) = ("a".parse().unwrap(), WriteId(rand::random()));
    let write = Write {
        id,
        after: 0,
        name,
        change: Change::Delete,
        is_provisional: true,
        is_by_omission: false,
        seen: None,
        warrant: Default::default(),
        by: None,
    };
    let receipt = writer.peer(librarian).call(write.clone()).await.unwrap();
    assert_eq!((status_of(proof()).await, is_denied(proof()).await), (200, false));
    assert_eq!(status_of(Settle(receipt.snapshot).into()).await, 200);
    for other in [Request::from(write), GetStatus.into()] {
        assert_eq!((status_of(other.clone()).await, is_denied(other).await), (401, true));
    }

    // Asking does not put the end off.
    sleep(WRITER_PATIENCE_IN_DOUBT / 2).await;
    status_of(proof()).await;
    sleep(WRITER_PATIENCE_IN_DOUBT / 2).await;
    assert_eq!((status_of(proof()).await, is_denied(proof()).await), (401, true));
}
