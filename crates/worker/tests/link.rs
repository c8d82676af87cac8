//! A worker on a real socket: who can reach it, and what it makes of orders that are out of turn or make no sense.

use std::sync::Arc;

use lanternfold_net::transport::{Dialer, bind, serve};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Digest, Node, SigningKey};
use lanternfold_protocol::{Network, Refusal};
use lanternfold_scheme::Settings;
use lanternfold_server::scan::{RegionScan, Scanner};
use lanternfold_worker::Worker;
use lanternfold_worker::messages::{Changes, Coefficients, NewView, Order, Sum, Summed, Update};

/// A running worker, and its server's key.
fn start() -> (Node, SigningKey) {
    let (server, key, listener) =
        (SigningKey::generate(), SigningKey::generate(), bind(([127, 0, 0, 1], 0).into()).unwrap());
    let node = Node { address: listener.local_addr().unwrap().to_string(), key: key.public() };
    let worker = Worker::new(
        server.public(),
        None,
        Scanner::new(1),
        Box::new(|lanes, width, _| Arc::new(RegionScan::new(&Scanner::new(1), lanes, width))),
    );
    tokio::spawn(async move { serve(listener, &key, worker, std::future::pending()).await });
    (node, server)
}

async fn call(worker: &Node, caller: &SigningKey, order: Order) -> Result<bytes::Bytes, Refusal> {
    Dialer::new(caller.clone(), None).link(worker).call(encode(&order).into()).await
}

/// One piece of one lane, all of this byte, and a view of it.
fn changes(byte: u8) -> Changes {
    let view = NewView { id: 1, base: None, stripes: 1, differences: vec![(0, Some(Digest::default()))] };
    let pieces = vec![(Digest::default(), vec![byte; 64].into())];
    Changes { holding: 1, lanes: 1, width: 64, pieces, views: vec![view], ..Changes::default() }
}

fn update(step: u64, changes: Changes) -> Order {
    Order::Update(Update { session: 1, step, holdings: vec![changes] })
}

fn factors(stripes: usize) -> Coefficients {
    Coefficients::Factors { stripes, factors: vec![1].into() }
}

/// Asks for that piece, times 1.
fn sum() -> Sum {
    let scheme = Settings { lanes: 1, axes: 1, ..Settings::default() }.try_into().unwrap();
    let (coefficients, widths) = (factors(1), [1].into_iter().collect());
    Sum { holding: 1, view: 1, query: rand::random(), scheme, coefficients, widths, finished: Vec::new() }
}

#[tokio::test]
async fn a_worker_and_its_server_speak_to_nobody_else() {
    let ((worker, server), stranger) = (start(), SigningKey::generate());
    assert!(matches!(call(&worker, &stranger, update(0, changes(7))).await, Err(Refusal::Denied(_))));
    let expected = Node { key: stranger.public(), ..worker.clone() };
    assert_eq!(call(&expected, &server, update(0, changes(7))).await, Err(Refusal::Unreachable));
    call(&worker, &server, update(0, changes(7))).await.unwrap();
    assert!(matches!(call(&worker, &stranger, Order::Sum(sum())).await, Err(Refusal::Denied(_))));
}

#[tokio::test]
async fn a_step_that_is_repeated_does_nothing_and_one_that_is_skipped_is_noticed() {
    let (worker, server) = start();
    assert_eq!(call(&worker, &server, update(1, changes(6))).await, Err(Refusal::Missing));
    call(&worker, &server, update(0, changes(7))).await.unwrap();
    call(&worker, &server, update(0, changes(8))).await.unwrap();
    assert_eq!(call(&worker, &server, update(2, changes(9))).await, Err(Refusal::Missing));
    let Summed { sums, .. } = decode(&call(&worker, &server, Order::Sum(sum())).await.unwrap()).unwrap();
    assert_eq!(sums, vec![7; 64]);
}

#[tokio::test]
async fn orders_that_make_no_sense_are_refused() {
    let (worker, server) = start();
    let endless = NewView { id: 1, base: None, stripes: usize::MAX, differences: Vec::new() };
    for bad in [
        Changes { lanes: 0, ..changes(7) },
        Changes { width: usize::MAX, ..changes(7) },
        Changes { width: 63, ..changes(7) },
        Changes { pieces: Vec::new(), ..changes(7) },
        Changes { views: vec![endless], ..changes(7) },
    ] {
        assert!(matches!(call(&worker, &server, update(0, bad)).await, Err(Refusal::Malformed | Refusal::Missing)));
    }
    call(&worker, &server, update(0, changes(7))).await.unwrap();
    for bad in [
        Sum { view: 2, ..sum() },
        Sum { coefficients: factors(2), ..sum() },
        Sum { coefficients: Coefficients::Runs(Vec::new()), ..sum() },
        Sum { widths: [2].into_iter().collect(), ..sum() },
        Sum { scheme: Default::default(), ..sum() },
    ] {
        assert!(matches!(call(&worker, &server, Order::Sum(bad)).await, Err(Refusal::Malformed | Refusal::Missing)));
    }
}
