//! A run with hostile nodes as well as failing ones, and what must hold in spite of them.
//!
//! A hostile node counts as one that is out, and excuses what that would. Only one thing excuses more. A retrieval
//! may fail its verification if it met a wrong fold, or wrong answers that it had no means to correct.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lanternfold_protocol::messages::{GetStatus, Status};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{PublicKey, Role};
use lanternfold_scheme::Settings;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::relay::{self, HostileRelay};
use super::server::{self, HostileServer};
use crate::faults::{Faults, MachineFault, inject, restore};
use crate::library::Library;
use crate::load::Load;
use crate::machine::Machine;
use crate::outages::observe;
use crate::report::{self, Report};
use crate::run::run;
use crate::shape::Shape;
use crate::{dice, ending};

const LEFT_OUT_WITHIN: Duration = Duration::from_secs(30);
/// A server that a relay hardly ever asks has little chance to lie to it, and does it as little harm.
const LIES_THAT_MUST_SHOW: usize = 15;
const GLANCE: Duration = Duration::from_millis(250);

/// A library, its load, its faults and its hostile nodes, all drawn from `seed`.
pub fn at_random(seed: u64) -> Report {
    shaped_at_random(seed, shape)
}

/// As [`at_random`], with readers who follow the library.
pub fn with_open_readers(seed: u64) -> Report {
    shaped_at_random(seed, || Shape { relays: dice::within(1..=3), ..shape() }.followed_at_random())
}

fn shaped_at_random(seed: u64, shape: fn() -> Shape) -> Report {
    run(seed, shape, async |load| {
        let story = async {
            let end = Instant::now() + dice::millis(8000..=20_000);
            let turn = async {
                sleep(dice::spell(4000)).await;
                turn_hostile(load)
            };
            let faults = async {
                if !dice::one_in(3) {
                    Faults::run(load.library.clone(), end).await;
                }
            };
            let (liars, ..) = tokio::join!(biased; turn, load.run(end), faults);
            if !liars.is_empty() {
                see_left_out(load, &liars).await;
            }
            load.library.nodes().iter().for_each(|machine| machine.behave());
            ending::heal(load).await;
        };
        tokio::select! { biased; () = story => {} () = see_nobody_framed(&load.library) => {} }
    })
}

fn shape() -> Shape {
    let shape = Shape { relays: dice::within(0..=3), ..Shape::draw() };
    if shape.scheme.servers != 40 {
        return shape;
    }
    let scheme = Settings { slot_bytes: 100, ..Settings::default() }.try_into().expect("the settings are valid");
    Shape { scheme, ..shape }
}

/// Turns as many shares as may collude, or fewer, and perhaps a relay. Returns the servers that lie often.
fn turn_hostile(load: &Load) -> Vec<Arc<Machine>> {
    let (library, scheme) = (&load.library, load.library.shape.scheme);
    let (lies, servers) = (&library.lies, library.servers());
    let count = dice::pick(&[dice::within(0..=scheme.colluders), scheme.colluders]);
    let mut honest = dice::some(scheme.servers, 0..scheme.servers);
    let hostile = honest.split_off(scheme.servers - count);
    let (victims, spared) = honest.split_at(dice::within(1..=scheme.colluders));
    let (together, tenant) =
        (dice::one_in(2).then(server::Trick::draw), load.person(Role::Reader).client.members().library);

    let mut liars = Vec::new();
    for share in hostile {
        let tricks = together.clone().unwrap_or_else(server::Trick::draw);
        // A polynomial that is zero at the other honest servers makes the victims look like the ones who lie.
        let point = |share: usize| (scheme.seats + share) as u8;
        let damage = spared.iter().fold(1, |product, &h| lanternfold_field::mul(product, point(share) ^ point(h)));
        let machine = &servers[share];
        tracing::info!("Hostile {} {tricks:?}", machine.name);
        if tricks.iter().any(|trick| matches!(trick, server::Trick::Lie(_))) {
            liars.push(machine.clone());
        }
        let (key, lies) = (machine.key.clone(), lies.clone());
        machine.state.lock().is_hostile = true;
        machine.state.lock().pretends = tricks.contains(&server::Trick::Pretend);
        let conduct = Arc::new(HostileServer {
            tricks,
            damage,
            key,
            library: tenant,
            lies,
            heads: Mutex::default(),
            askers: Mutex::default(),
        });
        machine.misbehave(move |honest, request| conduct.clone().handle(honest, request));
    }
    for machine in dice::some(usize::from(!dice::one_in(3)), library.machines_of(&library.roster().relays)) {
        let (tricks, lies) = (relay::Trick::draw(), lies.clone());
        tracing::info!("Hostile {} {tricks:?}", machine.name);
        machine.state.lock().is_hostile = true;
        let victims = victims.iter().map(|&share| servers[share].key.public()).collect();
        let conduct =
            Arc::new(HostileRelay { tricks, victims, lies, rounds: Mutex::default(), first_news: Mutex::default() });
        machine.misbehave(move |honest, request| conduct.clone().handle(honest, request));
    }
    observe(library);
    liars
}

/// While people read, with as many down as the promise allows, each honest relay must leave out each liar.
async fn see_left_out(load: &Load, liars: &[Arc<Machine>]) {
    let (library, scheme) = (&load.library, load.library.shape.scheme);
    let is_honest = |machine: &Arc<Machine>| !machine.state.lock().is_hostile;
    // Those that are hostile may be silent, which is to be down.
    let servers = library.servers();
    let hostile = servers.iter().filter(|machine| !is_honest(machine)).count();
    let most = scheme.colluders.min(scheme.silent - hostile);
    let down = dice::some(dice::within(0..=most), servers.into_iter().filter(is_honest));
    down.iter().for_each(|machine| inject(library, machine, dice::pick(&[MachineFault::Kill, MachineFault::Pause])));

    let relays: Vec<_> = library.machines_of(&library.roster().relays).into_iter().filter(is_honest).collect();
    let mut at_large: Vec<_> = relays.iter().flat_map(|relay| liars.iter().map(move |liar| (relay, liar))).collect();
    let (began, end, reader) = (report::now(), Instant::now() + LEFT_OUT_WITHIN, load.person(Role::Reader));
    let keep_reading = async {
        loop {
            load.get(&reader, load.name(0)).await;
            sleep(dice::millis(0..=800)).await;
        }
    };
    let watch = async {
        while !at_large.is_empty() && Instant::now() < end {
            for relay in &relays {
                let left_out = left_out_by(relay).await;
                let caught = at_large
                    .extract_if(.., |(by, liar)| by.name == relay.name && left_out.contains(&liar.key.public()));
                caught.for_each(|_| report::count("liars left out"));
            }
            sleep(GLANCE).await;
        }
    };
    tokio::select! { biased; () = watch => {} () = keep_reading => {} }
    for (relay, liar) in at_large {
        match library.lies.count(liar, relay, began) {
            ..LIES_THAT_MUST_SHOW => report::count("liars that were hardly asked"),
            lies => report::violation(format!("AtLarge: {} told {} {lies} lies in 30 s", liar.name, relay.name)),
        }
    }
    down.iter().for_each(|machine| restore(library, machine));
}

/// Returns only if an honest relay leaves out a server that has never answered wrongly.
async fn see_nobody_framed(library: &Library) {
    loop {
        for relay in library.machines_of(&library.roster().relays) {
            if let Some(key) = left_out_by(&relay).await.iter().find(|key| !library.lies.has_lied(key)) {
                let victim = library.nodes().into_iter().find(|machine| machine.key.public() == *key);
                let victim = victim.map_or("a retired server".into(), |machine| machine.name.clone());
                return report::violation(format!("Framed: {} leaves out {victim}", relay.name));
            }
        }
        sleep(GLANCE).await;
    }
}

/// What a relay's own code has concluded, whatever its conduct lets it say.
async fn left_out_by(relay: &Machine) -> BTreeSet<PublicKey> {
    let Some(service) = relay.state.lock().service.clone() else { return BTreeSet::new() };
    let status = service.handle(GetStatus.into()).await.expect("a relay always has a status");
    decode::<Status>(&status).expect("a status decodes").liars.into_iter().collect()
}
