//! Tens of thousands of idle devices, to see what they cost a relay.
//!
//! A follower sends a relay what an open reader sends between retrievals: calls for news, a pin now and then, and a
//! prepared query to keep. It has its own credential and one connection. It keeps no catalog, checks nothing, and parks
//! the same queries as all the others.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::Args;
use futures::future::try_join_all;
use lanternfold_client::{Client, Options, Profile};
use lanternfold_net::transport::Dialer;
use lanternfold_node::allow_many_connections;
use lanternfold_protocol::messages::{GetNews, ParkingId, Pin, Prepare};
use lanternfold_protocol::queries::Prepared;
use lanternfold_protocol::timing::{NEWS_PAUSE, PIN_LIFETIME};
use lanternfold_protocol::trust::{KeyTag, Node, SealingKeys};
use lanternfold_protocol::{Peer, Refusal};
use lanternfold_testbed::generated::Generated;
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use crate::clock::Start;
use crate::devices::{own_profile, tenant_in};

/// As a reader does: after each failure in a row twice as many ticks go by, up to this many.
const LONGEST_BACK_OFF: u32 = 16;

#[derive(Args)]
pub struct Follow {
    /// Of a test library, with its `tenant.toml` beside it
    #[arg(long, value_name = "FILE")]
    profile: PathBuf,
    #[arg(long, value_name = "N")]
    devices: usize,
    /// Time zero, or `-` as for `run`. The devices connect as soon as it is known
    #[arg(long, value_name = "UNIXTIME")]
    start_at: Option<Start>,
    #[arg(long, value_name = "S")]
    seconds: u64,
    /// All hang up at this second, and begin again as if their relay had lost everything
    #[arg(long, value_name = "S")]
    reconnect_at: Option<u64>,
}

struct Follower {
    relay: Node,
    dialer: Dialer,
    sealed: Arc<Vec<Bytes>>,
    tags: Vec<KeyTag>,
    snapshot: u64,
    next_pin: Instant,
    parked: Option<ParkingId>,
}

/// How one follower's connection went.
#[derive(Default)]
struct Stay {
    /// Until it had pinned, heard the news and parked its queries.
    ready_after: Option<Duration>,
    ticks: usize,
    failures: Vec<Refusal>,
}

impl Follow {
    /// Prints a line of JSON for the first connections, and one for the second.
    pub fn run(self) -> Result<()> {
        allow_many_connections();
        tokio::runtime::Runtime::new()?.block_on(async {
            let followers = self.followers().await?;
            let clock = Start::clock(self.start_at).await?;
            let moment = |second| Instant::from(clock.instant(Duration::from_secs(second)));
            let (cut, end) = (moment(self.reconnect_at.unwrap_or(self.seconds)), moment(self.seconds));
            let live = |mut follower: Follower| async move {
                let first = follower.stay_until(cut).await;
                (first, follower.stay_until(end).await)
            };
            let lives = try_join_all(followers.into_iter().map(live).map(tokio::spawn)).await?;
            let (first, second): (Vec<_>, Vec<_>) = lives.into_iter().unzip();
            report("connected", &first);
            if self.reconnect_at.is_some() {
                report("reconnected", &second);
            }
            Ok(())
        })
    }

    async fn followers(&self) -> Result<Vec<Follower>> {
        let profile = Profile::load(&self.profile)?;
        let tenant = tenant_in(&self.profile.with_file_name("")).context("there is no tenant.toml by the profile")?;
        let generated: Generated = profile.generated.as_deref().context("this is not a test library")?.parse()?;
        let client = Client::open(&profile, Options { follow: false, ..Options::forgetful() })?;
        let (snapshot, members) = (client.refresh().await?, client.members());
        let mut keys = SealingKeys::default();
        let relay = members.relays.first().context("the library has no relay")?;
        let nonce = rand::random();
        for (share, offer) in relay.call(Pin::new(nonce)).await?.keys {
            keys.take(&members, share, offer, nonce)?;
        }
        let tags = keys.tags(&members);
        let sealed = Arc::new(
            Prepared::new(
                &members,
                &keys,
                Default::default(),
                generated.documents.div_ceil(client.members().roster.scheme.seats),
            )
            .sealed,
        );
        let relays = members.roster.relays.iter().cycle().take(self.devices).enumerate();
        let follower = |(index, relay): (usize, &Node)| {
            let Profile { secret_key, credential, .. } = own_profile(&profile, &tenant, index)?;
            let (dialer, sealed) = (Dialer::new(secret_key, Some(credential)), sealed.clone());
            Ok(Follower {
                relay: relay.clone(),
                dialer,
                sealed,
                tags: tags.clone(),
                snapshot,
                next_pin: Instant::now(),
                parked: None,
            })
        };
        relays.map(follower).collect()
    }
}

impl Follower {
    /// Opens a new connection, and follows over it.
    async fn stay_until(&mut self, end: Instant) -> Stay {
        let (began, mut stay, mut back_off) = (Instant::now(), Stay::default(), 1);
        let relay = Peer::new(self.relay.clone(), Arc::new(self.dialer.clone()));
        (self.next_pin, self.parked) = (began, None);
        let follow = async {
            // Each device's clock has its own phase.
            let first_tick = began + NEWS_PAUSE.mul_f64(rand::random());
            sleep_until(first_tick).await;
            loop {
                stay.ticks += 1;
                match self.tick(&relay, stay.ready_after.is_none()).await {
                    Ok(()) => {
                        stay.ready_after.get_or_insert(began.elapsed());
                        back_off = 1;
                    }
                    Err(refusal) => {
                        stay.failures.push(refusal);
                        back_off = LONGEST_BACK_OFF.min(2 * back_off);
                    }
                }
                let past_tick = first_tick.elapsed().as_nanos() % NEWS_PAUSE.as_nanos();
                sleep(NEWS_PAUSE * back_off - Duration::from_nanos(past_tick as u64)).await;
            }
        };
        tokio::select! {
            biased;
            () = sleep_until(end) => {}
            () = follow => {}
        }
        stay
    }

    async fn tick(&mut self, relay: &Peer, is_new: bool) -> Result<(), Refusal> {
        if self.next_pin <= Instant::now() {
            relay.call(Pin { nonce: rand::random(), keys: self.tags.clone() }).await?;
            // Devices that have been open for long pin at unrelated moments.
            let share = if is_new { rand::random() } else { 1.0 };
            self.next_pin = Instant::now() + (PIN_LIFETIME * 4 / 5).mul_f64(share);
        }
        let news = relay.call(GetNews { after: self.snapshot, parked: self.parked }).await?;
        self.snapshot = self.snapshot.max(news.head.number());
        if !news.is_parked {
            let id = rand::random();
            relay.call(Prepare { id, sealed: self.sealed.to_vec(), warm_up: is_new, look_up: Vec::new() }).await?;
            self.parked = Some(id);
        }
        Ok(())
    }
}

fn report(stay: &str, stays: &[Stay]) {
    let mut waits: Vec<_> = stays.iter().filter_map(|stay| stay.ready_after).collect();
    waits.sort();
    let mut failures = BTreeMap::<String, usize>::new();
    for refusal in stays.iter().flat_map(|stay| &stay.failures) {
        *failures.entry(refusal.to_string()).or_default() += 1;
    }
    let line = json!({
        "stay": stay,
        "devices": stays.len(),
        "ready": waits.len(),
        "median_ready_ms": waits.get(waits.len() / 2).map(Duration::as_millis),
        "last_ready_ms": waits.last().map(Duration::as_millis),
        "ticks": stays.iter().map(|stay| stay.ticks).sum::<usize>(),
        "failures": failures,
    });
    println!("{line}");
}
