//! The reason that is given when there is no quorum. The clock is simulated.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_net::gather::quorum::of_cell;
use lanternfold_net::transport::Dialer;
use lanternfold_protocol::trust::{Node, SigningKey};
use lanternfold_protocol::{Peer, Refusal};
use tokio::time::{Instant, sleep};

const PIN: usize = 21;
const WRITE: usize = 34;
const NEVER: u64 = 60_000;

/// The verdict, and when it comes, if each share says something after so many milliseconds.
async fn verdict(needed: usize, says: impl Fn(usize) -> (Result<(), Refusal>, u64)) -> (Refusal, Duration) {
    let (key, began) = (SigningKey::from_seed([0; 32]), Instant::now());
    let node = Node { address: String::new(), key: key.public() };
    let never_called = Arc::new(Peer::new(node, Arc::new(Dialer::new(key, None))));
    let servers = vec![never_called; 40];
    let ask = async |share| {
        let (outcome, after) = says(share);
        sleep(Duration::from_millis(after)).await;
        outcome
    };
    (of_cell(&servers, needed, None, ask).await.unwrap_err(), began.elapsed())
}

fn denied() -> Result<(), Refusal> {
    Err(Refusal::Denied("revoked".into()))
}

#[tokio::test(start_paused = true)]
async fn servers_that_refuse_for_other_reasons_do_not_hide_denials_that_come_later() {
    // So many refuse otherwise at once, so many deny at once, and the rest deny after a while.
    for (needed, others, prompt, late) in
        [(PIN, 1, 19, 1000), (PIN, 10, 10, 10), (WRITE, 1, 6, 10), (WRITE, 6, 1, 1000)]
    {
        let says = |share| match share {
            _ if share < others => (Err(Refusal::Malformed), 0),
            _ => (denied(), if share < others + prompt { 1 } else { late }),
        };
        let (refusal, _) = verdict(needed, says).await;
        assert!(matches!(refusal, Refusal::Denied(_)), "{refusal:?} with {others} others, and {needed} needed");
    }
}

#[tokio::test(start_paused = true)]
async fn false_denials_are_not_believed_and_hold_up_a_refusal_no_longer_than_silent_servers_would() {
    for (rest_take, limit) in [(10, 50), (NEVER, 2050)] {
        let says = |share| match share {
            0..4 => (denied(), 0),
            4..7 => (Err(Refusal::Malformed), 0),
            _ => (Ok(()), rest_take),
        };
        let (refusal, took) = verdict(WRITE, says).await;
        assert!(matches!(refusal, Refusal::Unavailable(_)) && took.as_millis() <= limit, "{refusal:?} after {took:?}");
    }
}
