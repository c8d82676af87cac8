//! Garbage, huge and endless requests on every kind of port. Others are served while the attack is still going on.

use std::time::Duration;

use futures::future::join_all;
use lanternfold_net::transport::frame::{Frame, Kind};
use lanternfold_net::transport::tls;
use lanternfold_node::settings::{NodeSettings, read_toml, write_toml};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Contents, Manifest, Section};
use lanternfold_protocol::messages::*;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Node, Role};
use lanternfold_testbed::local::Process;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::{Caller, KINDS_OF_NODE, Tenancy, exchange, sealing_key_of};

impl Caller {
    async fn greet(&self, node: &Node) -> TlsStream<TcpStream> {
        let connector = TlsConnector::from(tls::client_config(&self.key, node.key));
        let socket = TcpStream::connect(&node.address).await.unwrap();
        let mut stream = connector.connect("lanternfold".try_into().unwrap(), socket).await.unwrap();
        Frame::new(Kind::Hello, 0, encode(&self.credential)).write(&mut stream).await.unwrap();
        stream
    }
}

impl Tenancy {
    /// The most memory that the first node of a role has ever had, in MB.
    fn peak_memory(&self, role: Role) -> u64 {
        let pid = self.library.nodes.iter().find(|node| node.role == role).unwrap().pid;
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() / 1024
    }

    /// Runs `attack` on each kind of node, and keeps what it holds open while checking on the library.
    pub async fn withstands<T>(
        &mut self,
        nodes: &[Role],
        most_megabytes: u64,
        attack: impl AsyncFn(&Self, &Node) -> T,
    ) {
        let mut held = Vec::new();
        for &role in nodes {
            let before = self.peak_memory(role);
            held.push(attack(self, self.node(role)).await);
            // The system counts pages only roughly, so even the peak can fall a little.
            let grown = self.peak_memory(role).saturating_sub(before);
            println!("the {role} grew by {grown} MB");
            assert!(grown <= most_megabytes, "the {role} grew by {grown} MB");
        }
        self.assert_serves().await;
    }
}

pub fn random_bytes(length: usize) -> Vec<u8> {
    rand::random_iter().take(length).collect()
}

fn call_header(length: u32) -> Vec<u8> {
    [&[Kind::Call as u8][..], &1u64.to_le_bytes(), &length.to_le_bytes()].concat()
}

async fn refusal(stream: &mut TlsStream<TcpStream>) -> Refusal {
    loop {
        let frame = Frame::read(stream, 4096).await.unwrap();
        if frame.kind != Kind::Beat {
            assert_eq!(frame.kind, Kind::Refusal);
            return decode(&frame.body).unwrap();
        }
    }
}

#[tokio::test]
async fn garbage_from_a_stranger_is_hung_up_on() {
    let attack = async |_: &Tenancy, node: &Node| {
        let endless_hello = [&[0x16, 3, 1, 0x40, 0, 1, 0xff, 0xff, 0xff][..], &[0; 0x4000]].concat();
        for garbage in [b"GET / HTTP/1.1\r\n\r\n".to_vec(), endless_hello, vec![0; 1 << 20], random_bytes(20 << 20)] {
            assert!(exchange(&node.address, &garbage).await.len() < 32, "at most a TLS alert");
        }
    };
    Tenancy::start(3).await.withstands(&KINDS_OF_NODE, 10, attack).await;
}

#[tokio::test]
async fn strangers_who_hold_connections_open_keep_nobody_out() {
    lanternfold_node::allow_many_connections();
    let attack = async |_: &Tenancy, node: &Node| {
        let mut streams = Vec::new();
        for _ in 0..1200 {
            let mut stream = TcpStream::connect(&node.address).await.unwrap();
            // The start of a handshake that is never finished.
            _ = stream.write_all(&[&[0x16, 3, 1, 0x40, 0, 1, 0, 0xff, 0][..], &[0; 0x3000]].concat()).await;
            streams.push(stream);
        }
        _ = streams[600].read(&mut [0]).await;
        streams
    };
    Tenancy::start(3).await.withstands(&KINDS_OF_NODE, 80, attack).await;
}

#[tokio::test]
async fn garbage_and_huge_requests_from_those_who_belong_get_an_error() {
    let attack = async |tenancy: &Tenancy, node: &Node| {
        // Here a writer may send a document of 16 slots, its text and a retrieval's worth, which is 5.25 MiB.
        for (role, too_long) in [(Role::Writer, 11 << 19), (Role::Server, 3 << 20), (Role::Relay, 3 << 20)] {
            let caller = tenancy.caller(role);
            let link = caller.link(node);
            for kind in 0..20 {
                // The last two claim a list of a million empty items, and one of more items than there are bytes.
                let lists = [&[0xc0, 0x84, 0x3d][..], &[0xff; 9]].map(|count| [count, &[0; 1_000_050]].concat());
                for rest in [random_bytes(300), random_bytes(1_000_000)].into_iter().chain(lists) {
                    let refusal = link.call([&[kind][..], &rest].concat().into()).await.unwrap_err();
                    assert!(matches!(refusal, Refusal::Malformed | Refusal::Denied(_)), "{kind}: {refusal}");
                }
            }
            for length in [too_long, u32::MAX] {
                let mut stream = caller.greet(node).await;
                stream.write_all(&call_header(length)).await.unwrap();
                assert_eq!(refusal(&mut stream).await, Refusal::Malformed);
            }
        }
    };
    Tenancy::start(3).await.withstands(&KINDS_OF_NODE, 25, attack).await;
}

#[tokio::test]
async fn a_query_of_the_wrong_length_is_refused_with_the_right_one() {
    let mut tenancy = Tenancy::start(3).await;
    let (head, server) = (tenancy.head().await, tenancy.caller(Role::Reader).peer(tenancy.node(Role::Server)));
    let context = Ask::context(&tenancy.tenant.public(), 0);
    for length in [0, 7, 1_000_000] {
        let sealed = sealing_key_of(&server).await.seal(&context, &vec![1; length].into()).0;
        let refusal =
            server.call(Ask::new(head, sealed, vec![0; 60].into(), 0, [1].into_iter().collect())).await.err().unwrap();
        assert_eq!(
            refusal,
            Refusal::Invalid(format!("the query has {length} bytes, but this snapshot takes one of 8"))
        );
    }
    tenancy.assert_serves().await;
}

#[tokio::test]
async fn requests_that_never_end_use_up_their_senders_allowance_and_nobody_elses() {
    let attack = async |tenancy: &Tenancy, node: &Node| {
        // Its allowance is 32 MiB over 120 connections.
        let reader = tenancy.person(Role::Reader, |credential| credential.retrievals_per_second = 30);
        let mut streams = Vec::new();
        for _ in 0..120 {
            let mut stream = reader.greet(node).await;
            stream.write_all(&[call_header(1_000_000), vec![1; 999_999]].concat()).await.unwrap();
            stream.flush().await.unwrap();
            streams.push(stream);
        }
        assert_eq!(refusal(streams.last_mut().unwrap()).await, Refusal::Busy);
        join_all(streams.iter_mut().take(25).map(|stream| Frame::read(stream, 16))).await;
        assert_eq!(refusal(&mut reader.greet(node).await).await, Refusal::Throttled);
        streams
    };
    Tenancy::start(3).await.withstands(&KINDS_OF_NODE, 70, attack).await;
}

#[tokio::test]
async fn large_replies_that_are_never_read_do_not_pile_up() {
    let attack = async |tenancy: &Tenancy, node: &Node| {
        // A relay hands history to people alone. This rate brings the 64 MiB that a server may hold, and lets every
        // call below through.
        let hostile = match node == tenancy.node(Role::Relay) {
            true => tenancy.person(Role::Reader, |credential| credential.retrievals_per_second = 64),
            false => tenancy.caller(Role::Server),
        };
        let (peer, newest) = (hostile.peer(node), tenancy.head().await.id);
        let page = peer.call(GetManifests { newest, above: 0 }).await.unwrap();
        let blob = |digest| GetBlob { checkpoint: 0, digest };
        let digest = Manifest::parse(page.0[0].clone()).unwrap().checkpoint.contents;
        let contents =
            lanternfold_protocol::catalog::Blob { digest, compressed: peer.call(blob(digest)).await.unwrap() };
        let largest = blob(Contents::parse(&contents.open().unwrap()).unwrap().blobs(Section::Index)[0]);
        assert!(peer.call(largest.clone()).await.unwrap().len() > 600_000);

        let mut streams = Vec::new();
        for _ in 0..4 {
            let mut stream = hostile.greet(node).await;
            for call in 1..=500 {
                Frame::new(Kind::Call, call, encode(&Request::from(largest.clone()))).write(&mut stream).await.unwrap();
            }
            streams.push(stream);
        }
        sleep(Duration::from_secs(2)).await;
        streams
    };
    Tenancy::start(70_000).await.withstands(&[Role::Server, Role::Relay], 100, attack).await;
}

#[tokio::test]
async fn garbage_and_endless_requests_at_the_metrics_port_keep_no_scrape_out() {
    lanternfold_node::allow_many_connections();
    // The node's own port, which is known to be free, at another loopback address.
    let monitor_of = |address: &str| address.replace("127.0.0.1", "127.0.0.2");
    let monitored = |node: &mut Process| {
        let monitor = monitor_of(&node.address.to_string()).parse().ok();
        write_toml(&node.settings, &NodeSettings { monitor, ..read_toml(&node.settings).unwrap() }).unwrap();
    };
    let attack = async |_: &Tenancy, node: &Node| {
        let address = monitor_of(&node.address);
        let huge =
            [&b"GET /"[..], b"GET /metrics HTTP/1.1\r\nx: "].map(|start| [start, &vec![b'x'; 20 << 20]].concat());
        for garbage in huge.into_iter().chain([vec![0; 1 << 20], random_bytes(20 << 20)]) {
            assert!(!exchange(&address, &garbage).await.starts_with(b"HTTP/1.1 200"));
        }
        let mut streams = Vec::new();
        for _ in 0..3000 {
            let mut stream = TcpStream::connect(&address).await.unwrap();
            _ = stream.write_all(&[&b"GET /metrics HTTP/1.1\r\nx: "[..], &[b'x'; 8000]].concat()).await;
            streams.push(stream);
        }
        let page = exchange(&address, b"GET /metrics HTTP/1.1\r\n\r\n").await;
        assert!(String::from_utf8(page).unwrap().contains("lanternfold_roster_version 1"));
        streams
    };
    Tenancy::start_with(3, monitored).await.withstands(&KINDS_OF_NODE, 10, attack).await;
}
