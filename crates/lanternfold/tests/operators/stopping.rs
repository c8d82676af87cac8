use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lanternfold_client::{Client, Options};
use lanternfold_protocol::messages::{Ask, GetStatus};
use lanternfold_protocol::queries::{Prepared, Span};
use lanternfold_protocol::trust::{KeyOffer, Role, SealingKeys};
use lanternfold_testbed::generated::Sizes;
use lanternfold_testbed::local::{Plan, Signal};
use tokio::time::sleep;

use crate::{block_on, start, turn};

const QUERIES: u64 = 240;

#[test]
fn at_sigterm_a_server_answers_every_query_that_it_has_taken() {
    let (_turn, folder) = (turn(), tempfile::tempdir().unwrap());
    block_on(async {
        let mut plan = Plan { relays: 0, ..Plan::new(folder.path().join("library"), 24 * 40) };
        plan.generated.sizes = Sizes::Full;
        let mut library = start(plan).await;
        // The links last only as long as their client.
        let client = Client::open(&library.reader().unwrap(), Options::forgetful()).unwrap();
        let members = client.members();
        let (server, scheme) = (&members.servers[0], members.roster.scheme);
        let head = server.call(GetStatus).await.unwrap().head.unwrap();
        // The signal has to find queries under way. A round in which nearly all were answered first shows nothing.
        for _ in 0..50 {
            let (status, mut keys) = (server.call(GetStatus).await.unwrap(), SealingKeys::default());
            keys.take(&members, 0, status.sealing_key.unwrap(), KeyOffer::IN_STATUS).unwrap();
            let Prepared { sealed, secrets } = Prepared::new(&members, &keys, Span::Documents, 40);
            let ((aim, _), before) = (secrets.aim(head.id, &[scheme.slot(0, 0)]), status.retrievals);
            let ask = |_| {
                let (server, ask) =
                    (server.clone(), Ask::new(head, sealed[0].clone(), aim.clone(), 0, [1].into_iter().collect()));
                tokio::spawn(async move { server.call(ask).await })
            };
            let mut answers: FuturesUnordered<_> = (0..QUERIES).map(ask).collect();
            while server.call(GetStatus).await.unwrap().retrievals < before + QUERIES {}
            // Frozen, it shows for certain how many it still owes.
            let node = library.node(Role::Server, 0).unwrap();
            node.signal(Signal::STOP).unwrap();
            sleep(Duration::from_millis(100)).await;
            let is_busy = answers.iter().filter(|answer| !answer.is_finished()).count() >= 20;
            if is_busy {
                node.signal(Signal::TERM).unwrap();
            }
            node.signal(Signal::CONT).unwrap();
            while let Some(answer) = answers.next().await {
                assert_eq!(answer.unwrap().unwrap().sums.0[0].masked.len(), scheme.answer_bytes());
            }
            if is_busy {
                while node.is_running() {
                    sleep(Duration::from_millis(10)).await;
                }
                return assert!(node.last_words().contains("stopped"));
            }
        }
        panic!("the server was never found busy");
    });
}
