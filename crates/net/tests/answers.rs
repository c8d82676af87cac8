//! Whom a gatherer asks and for which sums, against servers that follow a script.

mod scripted;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use lanternfold_net::gather::{Breadth, Gathering, ServerRecords};
use lanternfold_protocol::catalog::{Commit, Head, Manifest};
use lanternfold_protocol::messages::{Answer, Ask, Call, GetSums, Load, Request, Sum, Sums};
use lanternfold_protocol::queries::Aimed;
use lanternfold_protocol::trust::{Role, SigningKey};
use lanternfold_protocol::{Health, Link, Refusal};
use lanternfold_scheme::Widths;
use scripted::{members, scheme};
use tokio::time::{Instant, sleep};

/// From a share and how often it was asked before.
type Script = fn(usize, usize) -> Does;

#[derive(Clone)]
enum Does {
    /// Answers after so many milliseconds, and gives further sums in 2.
    Answer(u64),
    /// The same, saying that it is crowded.
    Crowded(u64),
    /// The same, saying that its wait and its toll are so many milliseconds.
    Claim(u64, u16, u16),
    /// Answers, but never gives further sums.
    Withhold(u64),
    /// Answers, but says that it no longer has the further sums.
    Forget(u64),
    Refuse(u64, Refusal),
    /// Has been gone for long.
    Dead,
}

struct Scripted {
    script: Script,
    share: usize,
    scans: AtomicUsize,
    sums: AtomicUsize,
}

/// What one retrieval took.
#[derive(Debug, PartialEq)]
struct Cost {
    scans: usize,
    sums: usize,
    milliseconds: u128,
}

impl Scripted {
    fn sums(&self, widths: Widths) -> Sums {
        self.sums.fetch_add(widths.len(), Relaxed);
        Sums(vec![Sum { nonce: [0; 12], masked: vec![0; scheme().answer_bytes()].into() }; widths.len()])
    }
}

#[async_trait::async_trait]
impl Link for Scripted {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        let pause = |milliseconds| sleep(Duration::from_millis(milliseconds));
        match Request::decode_from(Role::Relay, &request)? {
            Request::Ask(Ask { widths, .. }) => match (self.script)(self.share, self.scans.fetch_add(1, Relaxed)) {
                Does::Dead => Err(Refusal::Unreachable),
                Does::Refuse(after, refusal) => {
                    pause(after).await;
                    Err(refusal)
                }
                Does::Claim(after, wait_ms, toll_ms) => {
                    pause(after).await;
                    let (load, took_ms) = (Load { wait_ms, crowded: false }, after as u16);
                    Ask::reply(Ok(Answer { sums: self.sums(widths), id: [0; 16], load, took_ms, toll_ms }))
                }
                does @ (Does::Answer(after) | Does::Crowded(after) | Does::Withhold(after) | Does::Forget(after)) => {
                    pause(after).await;
                    // It always claims to be quick, so only what it does can count against it.
                    let load = Load { wait_ms: 1, crowded: matches!(does, Does::Crowded(_)) };
                    let (took_ms, toll_ms) = (after as u16, if load.crowded { 4 * after as u16 } else { 0 });
                    Ask::reply(Ok(Answer { sums: self.sums(widths), id: [0; 16], load, took_ms, toll_ms }))
                }
            },
            Request::GetSums(GetSums { widths, .. }) => {
                pause(2).await;
                match (self.script)(self.share, 0) {
                    Does::Withhold(_) => std::future::pending().await,
                    Does::Forget(_) => Err(Refusal::Missing),
                    _ => GetSums::reply(Ok(self.sums(widths))),
                }
            }
            _ => Err(Refusal::Unreachable),
        }
    }

    fn health(&self) -> Health {
        let gone = Duration::from_secs(60);
        match (self.script)(self.share, 0) {
            Does::Dead => Health { down: true, silence: gone, unheard: gone },
            _ => Health::default(),
        }
    }
}

/// Makes retrievals one after another. Returns what the last one took, or its refusal.
async fn last_of(retrievals: usize, script: Script) -> Result<Cost, Refusal> {
    let scripted = |share| Arc::new(Scripted { script, share, scans: 0.into(), sums: 0.into() });
    let (tenant, servers) = (SigningKey::generate(), Vec::from_iter((0..40).map(scripted)));
    let members = members(&tenant, servers.iter().map(|one| one.clone() as _).collect());
    let head = Head::sign(&tenant.public(), &Manifest::new(Commit { number: 1, ..Commit::default() }), &tenant);
    let take = |count: fn(&Scripted) -> &AtomicUsize| servers.iter().map(|one| count(one).load(Relaxed)).sum::<usize>();
    let (records, mut last) = (ServerRecords::default(), None);
    for _ in 0..retrievals {
        let (scans, sums, started) = (take(|one| &one.scans), take(|one| &one.sums), Instant::now());
        let sealed = vec![Bytes::new(); 40];
        let gathered = Gathering::new(
            &members,
            &records,
            Breadth::Fitted,
            &Aimed { head, sealed, aim: Bytes::new(), span: Default::default(), axes: Default::default() },
            7,
        )
        .enough()
        .await?;
        assert!(scheme().are_steps(&gathered.fold(&scheme()).unwrap().shares()));
        let (scans, sums) = (take(|one| &one.scans) - scans, take(|one| &one.sums) - sums);
        last = Some(Cost { scans, sums, milliseconds: started.elapsed().as_millis() });
    }
    Ok(last.unwrap())
}

#[tokio::test(start_paused = true)]
async fn healthy_servers_are_asked_for_one_sum_each_with_one_spare() {
    let cost = last_of(3, |_, _| Does::Answer(20)).await.unwrap();
    assert!(cost.scans == 38 && cost.sums <= 38 && cost.milliseconds == 20, "{cost:?}");
}

#[tokio::test(start_paused = true)]
async fn crowded_servers_are_spared_the_scans_that_only_save_bytes() {
    assert_eq!(last_of(4, |_, _| Does::Crowded(20)).await, Ok(Cost { scans: 34, sums: 68, milliseconds: 20 }));
}

#[tokio::test(start_paused = true)]
async fn six_servers_that_hang_cost_narrower_sums_and_no_second_scan() {
    let cost = last_of(1, |share, _| Does::Answer(if share < 6 { 60_000 } else { 20 })).await.unwrap();
    assert!(cost.scans == 38 && cost.milliseconds < 40, "{cost:?}");
}

#[tokio::test(start_paused = true)]
async fn eight_servers_that_hang_are_replaced_by_those_not_yet_asked() {
    let cost = last_of(1, |share, _| Does::Answer(if share < 8 { 60_000 } else { 20 })).await.unwrap();
    assert!(cost.scans == 40 && cost.milliseconds < 120, "{cost:?}");
}

#[tokio::test(start_paused = true)]
async fn servers_that_are_as_slow_as_ever_draw_no_stand_ins() {
    let cost = last_of(8, |share, _| Does::Answer(if share % 3 == 0 { 80 } else { 20 })).await.unwrap();
    assert!(cost.scans <= 38 && cost.milliseconds == 80, "{cost:?}");
}

#[tokio::test(start_paused = true)]
async fn with_six_down_two_that_stall_are_done_without() {
    let script: Script = |share, before| match (share, before) {
        (..6, _) => Does::Dead,
        (6 | 7, 3) => Does::Answer(400),
        _ => Does::Answer(100),
    };
    let cost = last_of(4, script).await.unwrap();
    assert!(cost.sums == 192 && cost.milliseconds <= 135, "{cost:?}");
}

#[tokio::test(start_paused = true)]
async fn with_six_down_a_server_that_is_always_slow_is_spared_its_scans() {
    let script: Script = |share, _| match share {
        ..6 => Does::Dead,
        6 => Does::Answer(200),
        _ => Does::Answer(100),
    };
    assert_eq!(last_of(4, script).await, Ok(Cost { scans: 33, sums: 99, milliseconds: 100 }));
}

#[tokio::test(start_paused = true)]
async fn servers_that_overstate_their_load_and_then_stall_are_left_out() {
    let script: Script = |share, before| match (share, before) {
        (..4, 0) => Does::Claim(10, 60_000, 0),
        (..4, _) => Does::Claim(3000, 60_000, 0),
        _ => Does::Answer(100),
    };
    let cost = last_of(30, script).await.unwrap();
    assert!(cost.scans <= 36 && cost.milliseconds == 100, "{cost:?}");
}

#[tokio::test(start_paused = true)]
async fn a_false_toll_keeps_no_slow_server_in_the_plan() {
    let script: Script = |share, _| match share {
        ..6 => Does::Dead,
        6 => Does::Answer(200),
        7..11 => Does::Claim(100, 100, u16::MAX),
        _ => Does::Answer(100),
    };
    assert_eq!(last_of(4, script).await, Ok(Cost { scans: 33, sums: 99, milliseconds: 100 }));
}

#[tokio::test(start_paused = true)]
async fn a_server_that_withholds_or_forgets_its_further_sums_is_done_without() {
    let withholds: Script = |share, _| match share {
        ..5 => Does::Answer(60_000),
        5 => Does::Withhold(10),
        _ => Does::Answer(20),
    };
    let forgets: Script = |share, _| match share {
        ..5 => Does::Answer(60_000),
        5 => Does::Forget(10),
        _ => Does::Answer(20),
    };
    for script in [withholds, forgets] {
        let cost = last_of(1, script).await.unwrap();
        assert!(cost.milliseconds < 100, "{cost:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn with_six_down_a_server_that_falls_behind_fails_no_retrieval() {
    let script: Script = |share, before| match (share, before) {
        (..6, _) => Does::Dead,
        (6, 0) => Does::Refuse(250, Refusal::Busy),
        _ => Does::Answer(20),
    };
    assert!(last_of(1, script).await.is_ok());
}

/// Narrower sums can do without two, so the third must be asked again.
#[tokio::test(start_paused = true)]
async fn with_six_down_three_servers_that_fall_behind_once_fail_no_retrieval() {
    let script: Script = |share, before| match (share, before) {
        (..6, _) => Does::Dead,
        (6..9, 0) => Does::Refuse(250, Refusal::Busy),
        _ => Does::Answer(20),
    };
    last_of(1, script).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn seven_down_is_an_outage_though_the_rest_would_decode_or_are_busy() {
    let decode: Script = |share, _| if share < 7 { Does::Dead } else { Does::Answer(20) };
    let busy: Script = |share, _| match share {
        ..7 => Does::Dead,
        7..9 => Does::Refuse(1, Refusal::Busy),
        _ => Does::Answer(20),
    };
    for script in [decode, busy] {
        assert!(matches!(last_of(1, script).await, Err(Refusal::Unavailable(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_retrieval_that_most_servers_shed_is_refused() {
    let script: Script = |_, before| if before == 0 { Does::Refuse(250, Refusal::Busy) } else { Does::Answer(250) };
    assert_eq!(last_of(1, script).await, Err(Refusal::Busy));
}
