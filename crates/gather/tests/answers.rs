//! Whom a gatherer asks, against servers that follow a script.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use lanternfold_catalog::{Commit, Head, Manifest};
use lanternfold_gather::{Breadth, Gathering, Standings};
use lanternfold_protocol::messages::{Answer, Ask, Call};
use lanternfold_protocol::{Health, Link, Membership, Network, Refusal};
use lanternfold_scheme::Scheme;
use lanternfold_trust::{Cell, Node, OpeningKey, Roster, Share, Signed, SigningKey};
use tokio::time::{Instant, sleep};

/// From a share and how often it was asked before: the milliseconds that it takes, and its refusal if it refuses.
type Script = fn(usize, usize) -> (u64, Option<Refusal>);

struct Scripted {
    script: Script,
    share: usize,
    asked: AtomicUsize,
}

struct Servers(Vec<Arc<Scripted>>);

#[async_trait::async_trait]
impl Link for Scripted {
    async fn call(&self, _: Bytes) -> Result<Bytes, Refusal> {
        let (milliseconds, refusal) = (self.script)(self.share, self.asked.fetch_add(1, Relaxed));
        sleep(Duration::from_millis(milliseconds)).await;
        let answer = Answer { nonce: [0; 12], masked: vec![0; Scheme::default().answer_bytes()].into() };
        Ask::reply(refusal.map_or(Ok(answer), Err))
    }

    fn health(&self) -> Health {
        Health::default()
    }
}

impl Network for Servers {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        self.0[node.address.parse::<usize>().unwrap()].clone()
    }
}

/// Makes retrievals one after another. Returns how many queries the last one took and how long, or its refusal.
async fn last_of(retrievals: usize, script: Script) -> Result<(usize, Duration), Refusal> {
    let (tenant, node) =
        (SigningKey::generate(), |at: usize| Node { address: at.to_string(), key: SigningKey::generate().public() });
    let roster = Roster {
        name: "Scripted".into(),
        version: 1,
        test: true,
        long_documents: false,
        scheme: Scheme::default(),
        shares: (0..40)
            .map(|_| Share { operator: "one".into(), sealing_key: OpeningKey::generate().public() })
            .collect(),
        cells: vec![Cell { id: 0, slice: 0, since: 1, servers: (0..40).map(node).collect() }],
        relays: Vec::new(),
        librarians: vec![node(40)],
        revoked: Default::default(),
    };
    let servers =
        Arc::new(Servers((0..40).map(|share| Arc::new(Scripted { script, share, asked: 0.into() })).collect()));
    let fleet = Membership::new(tenant.public(), Signed::new(&roster, &tenant), servers.clone(), |_| Ok(()))?.fleet();
    let head = Head::sign(&tenant.public(), &Manifest::new(Commit { number: 1, ..Commit::default() }), &tenant);
    let asked = || servers.0.iter().map(|server| server.asked.load(Relaxed)).sum::<usize>();
    let (standings, mut last) = (Standings::default(), Default::default());
    for _ in 0..retrievals {
        let (before, started) = (asked(), Instant::now());
        Gathering::new(&fleet, &[0], &standings, Breadth::Spare(2), head, &vec![Bytes::new(); 40], 7).enough().await?;
        last = (asked() - before, started.elapsed());
    }
    Ok(last)
}

#[tokio::test(start_paused = true)]
async fn a_healthy_cell_is_asked_only_for_the_answers_needed_and_the_spares() {
    assert_eq!(last_of(1, |_, _| (20, None)).await, Ok((36, Duration::from_millis(20))));
}

#[tokio::test(start_paused = true)]
async fn six_servers_that_hang_are_replaced_by_the_hedges() {
    let (asked, wait) = last_of(1, |share, _| (if share < 6 { 60_000 } else { 20 }, None)).await.unwrap();
    assert_eq!(asked, 40);
    assert!(wait < Duration::from_millis(80), "{wait:?}");
}

#[tokio::test(start_paused = true)]
async fn servers_that_are_as_slow_as_ever_draw_no_hedges() {
    assert_eq!(last_of(8, |share, _| (if share % 3 == 0 { 80 } else { 20 }, None)).await.unwrap().0, 36);
}

#[tokio::test(start_paused = true)]
async fn with_six_down_a_server_that_falls_behind_is_asked_again() {
    let script: Script = |share, before| match (share, before) {
        (..6, _) => (1, Some(Refusal::Unreachable)),
        (6, 0) => (250, Some(Refusal::Busy)),
        _ => (20, None),
    };
    assert!(last_of(1, script).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_retrieval_that_most_servers_shed_is_refused() {
    assert_eq!(last_of(1, |_, before| (250, (before == 0).then_some(Refusal::Busy))).await, Err(Refusal::Busy));
}
