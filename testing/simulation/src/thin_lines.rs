//! Calls that share a line which has a rate.

use std::time::Duration;

use lanternfold_protocol::messages::{GetRoster, GetStatus, Prepare};
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::{PART_BYTES, Peer, Progress};
use tokio::time::{Instant, sleep};

use crate::attacks::holds_once;
use crate::lateness::full_slots;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_small_call_passes_a_long_reply_which_shows_its_progress_and_ends_when_it_is_dropped() {
    holds_once(full_slots(1), async |load| {
        let (library, device) = (&load.library, load.library.machine_for(Role::Reader));
        let network = library.enrol(device.name.clone(), Role::Reader, 100).1;
        let relay = Peer::new(library.machine("relay-0").node(), network);
        relay.call(GetRoster { newer_than: 0, if_short: false }).await.unwrap();
        device.state.lock().cable.bytes_a_second = Some(2 * PART_BYTES as u64);

        let sealed = vec![vec![0; 100].into(); library.shape.scheme.servers];
        let (padding, progress) =
            (Prepare { id: [0; 16], sealed, warm_up: true, look_up: Vec::new() }, Progress::default());
        let small_call = async {
            sleep(SECOND * 9 / 4).await;
            let asked = Instant::now();
            relay.call(GetStatus).await.unwrap();
            asked.elapsed()
        };
        tokio::select! {
            biased;
            reply = relay.call_watched(padding, &progress) => panic!("{:?}", reply.map(|reply| reply.len())),
            took = small_call => assert!(took < SECOND / 5, "{took:?}"),
        }
        assert_eq!(progress.moved().received, 4 * PART_BYTES as u64);

        let before = device.state.lock().reply_bytes_received;
        sleep(10 * SECOND).await;
        assert!(device.state.lock().reply_bytes_received - before < PART_BYTES as u64);
    });
}
