//! A relay that was cut off at any time during a request must not blame the servers, or its readers would believe it.
//!
//! Seeds 1051 and 611 found this by the luck of their timing. Here the relay's links follow a script instead, so that
//! they always look sound again by the time that the pin fails.

use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::messages::{Pin, Request};
use lanternfold_protocol::timing::{BEAT, LINK_PATIENCE};
use lanternfold_protocol::trust::{Node, Role};
use lanternfold_protocol::{Health, Link, Membership, Network, Refusal, Service};
use lanternfold_relay::Relay;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::load::Load;
use crate::regressions::holds;
use crate::shape::Shape;

#[derive(Clone, Copy, PartialEq)]
enum Links {
    /// They look sound, and nothing comes back.
    Waiting,
    Down,
    /// They look sound, and every call fails.
    Failing,
}

#[derive(Clone)]
struct Scripted(watch::Sender<Links>);

impl Network for Scripted {
    fn link(&self, _: &Node) -> Arc<dyn Link> {
        Arc::new(self.clone())
    }
}

#[async_trait::async_trait]
impl Link for Scripted {
    async fn call(&self, _: Bytes) -> Result<Bytes, Refusal> {
        _ = self.0.subscribe().wait_for(|links| *links == Links::Failing).await;
        Err(Refusal::Unavailable("scripted".into()))
    }

    fn health(&self) -> Health {
        Health { down: *self.0.borrow() == Links::Down, ..Health::default() }
    }
}

/// How a relay refuses a pin that meets links in each of these states for a while, and then fails.
async fn refusal_after(load: &Load, script: &[Links]) -> Refusal {
    let (profile, links) = (load.library.network_of(Role::Reader).0, watch::Sender::new(script[0]));
    let network = Arc::new(Scripted(links.clone()));
    let membership = Membership::new(profile.library, profile.roster, network, |_| Ok(())).unwrap();
    let relay = Relay::new(load.library.machine("relay-0").key.public(), membership, [0; 32]);
    let running = tokio::spawn(relay.clone().run());
    // A link that has never been used says nothing of its health.
    sleep(LINK_PATIENCE).await;
    let play = async {
        for &state in script {
            links.send_replace(state);
            sleep(3 * BEAT).await;
        }
        links.send_replace(Links::Failing);
    };
    let (reply, ()) = tokio::join!(biased; relay.handle(Request::Pin(Pin::new([0; 16]))), play);
    running.abort();
    reply.unwrap_err()
}

#[test]
fn a_relay_whose_partition_heals_during_a_pin_does_not_blame_the_servers() {
    use Links::*;
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        assert_eq!(refusal_after(load, &[Down, Waiting]).await, Refusal::Broken);
        assert_eq!(refusal_after(load, &[Waiting, Down, Waiting]).await, Refusal::Broken);
        assert!(matches!(refusal_after(load, &[Waiting]).await, Refusal::Unavailable(_)), "it was never cut off");
    });
}
