//! What goes wrong. Faults come in episodes, each of which undoes what it did, and several run side by side.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lanternfold_protocol::trust::Role;
use tokio::time::{Instant, sleep, timeout};

use crate::disk::{self, Files};
use crate::library::Library;
use crate::machine::{Machine, Step};
use crate::outages::{is_sound, observe};
use crate::{dice, register, report, tenant};

const PEOPLE: [Role; 4] = [Role::Reader, Role::Writer, Role::Admin, Role::Indexer];
const EVERYONE: [Role; 7] =
    [Role::Reader, Role::Writer, Role::Admin, Role::Indexer, Role::Relay, Role::Librarian, Role::Server];

/// A way to take a machine out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MachineFault {
    Kill,
    PowerLoss,
    Pause,
    Cut,
    Deaf,
    Mute,
    /// Cut off together with the others that get this fault.
    Island,
    CutFrom(&'static [Role]),
    Disk(disk::Ailment),
}

use MachineFault::*;

const TO_ANY_NODE: [MachineFault; 6] = [Kill, PowerLoss, Pause, Cut, Deaf, Mute];
const TO_SERVERS: [MachineFault; 6] = [
    Island,
    CutFrom(&[Role::Librarian]),
    CutFrom(&[Role::Librarian, Role::Server]),
    CutFrom(&[Role::Reader, Role::Writer, Role::Relay]),
    Disk(disk::Ailment::Full),
    Disk(disk::Ailment::FailingSync),
];

pub fn inject(library: &Library, machine: &Machine, fault: MachineFault) {
    tracing::info!("{fault:?} {}", machine.name);
    let cut = |deaf_to: &[Role], mute_to: &[Role], island| {
        machine.replug(|cable| (cable.deaf_to, cable.mute_to, cable.island) = (deaf_to.into(), mute_to.into(), island));
    };
    match fault {
        Kill => machine.kill(),
        PowerLoss => machine.lose_power(),
        Pause => machine.set_paused(true),
        Cut => cut(&EVERYONE, &EVERYONE, None),
        Deaf => cut(&EVERYONE, &[], None),
        Mute => cut(&[], &EVERYONE, None),
        Island => cut(&EVERYONE, &EVERYONE, Some(1)),
        CutFrom(roles) => cut(roles, roles, None),
        Disk(ailment) => machine.drive.ail(Some(ailment)),
    }
    observe(library);
}

/// Undoes every fault.
pub fn restore(library: &Arc<Library>, machine: &Arc<Machine>) {
    tracing::info!("Restore {}", machine.name);
    machine.replug(|cable| (cable.deaf_to, cable.mute_to, cable.island) = (Vec::new(), Vec::new(), None));
    machine.drive.ail(None);
    machine.set_paused(false);
    library.start(machine);
    observe(library);
}

pub struct Faults {
    library: Arc<Library>,
    end: Instant,
    /// The shares whose disks may lose data. Nothing is promised if more than may be silent do.
    fragile: Vec<usize>,
}

impl Faults {
    /// Begins episodes until `end`. Each run leaves some kinds out, so that the others get a library that is still up.
    pub async fn run(library: Arc<Library>, end: Instant) {
        let scheme = library.shape.scheme;
        let faults = Self { library, end, fragile: dice::some(scheme.silent, 0..scheme.servers) };
        tokio::join!(
            biased;
            faults.repeat(!dice::one_in(8), 1500, || faults.servers()),
            faults.repeat(dice::one_in(2), 4000, || faults.librarians()),
            faults.repeat(dice::one_in(2), 4000, || faults.relays()),
            faults.repeat(dice::one_in(3), 8000, || faults.register()),
            faults.repeat(dice::one_in(2), 4000, || faults.weather()),
            faults.repeat(dice::one_in(3), 12_000, || faults.roster()),
        );
    }

    async fn repeat<F: Future<Output = ()>>(&self, chosen: bool, pause: usize, episode: impl Fn() -> F) {
        while chosen && Instant::now() < self.end {
            sleep(dice::millis(0..=pause).min(self.end - Instant::now())).await;
            if Instant::now() < self.end {
                episode().await;
            }
        }
    }

    async fn servers(&self) {
        let silent = self.library.shape.scheme.silent;
        match dice::below(12) {
            0..3 => self.outage("outages within the limit", self.some_servers(silent)).await,
            3..5 => self.moving_outage().await,
            5..7 => self.outage("outages beyond the limit", self.some_servers(silent + dice::within(1..=2))).await,
            7 => self.outage("all servers lost", self.library.servers()).await,
            8 => self.everything_at_once().await,
            _ => self.damage().await,
        }
    }

    /// First those that are out already, so that the count is what it says.
    fn some_servers(&self, count: usize) -> Vec<Arc<Machine>> {
        let mut servers = dice::some(self.library.shape.scheme.servers, self.library.servers());
        servers.sort_by_cached_key(|machine| is_sound(machine));
        servers.into_iter().take(count).collect()
    }

    fn strike_servers(&self, victims: &[Arc<Machine>]) {
        let faults = dice::some(dice::pick(&[1, 12]), TO_ANY_NODE.into_iter().chain(TO_SERVERS));
        victims.iter().for_each(|machine| inject(&self.library, machine, dice::pick(&faults)));
    }

    async fn outage(&self, kind: &'static str, victims: Vec<Arc<Machine>>) {
        report::count(kind);
        self.strike_servers(&victims);
        sleep(dice::pick(&[dice::spell(3000), dice::millis(3000..=12_000)])).await;
        self.restore_each(&victims, dice::pick(&[0, 2000])).await;
    }

    async fn restore_each(&self, victims: &[Arc<Machine>], spread: usize) {
        let restore = async |machine: &Arc<Machine>| {
            sleep(dice::millis(0..=spread)).await;
            if dice::one_in(4) && machine.drive.ailment().is_some() {
                inject(&self.library, machine, PowerLoss);
            }
            restore(&self.library, machine);
        };
        join_all(victims.iter().map(restore)).await;
    }

    /// Writes land while some are out. Those return, and a moment later as many others fail.
    async fn moving_outage(&self) {
        report::count("moving outages");
        let (library, silent) = (&self.library, self.library.shape.scheme.silent);
        let first = self.some_servers(silent);
        self.strike_servers(&first);
        sleep(dice::millis(1000..=5000)).await;
        first.iter().for_each(|machine| restore(library, machine));
        sleep(dice::spell(1000)).await;
        let is_other = |machine: &Arc<Machine>| first.iter().all(|other| other.name != machine.name);
        let others = dice::some(silent, library.servers().into_iter().filter(is_other));
        self.outage("outages within the limit", others).await;
    }

    async fn everything_at_once(&self) {
        report::count("everything stopped at once");
        let (nodes, fault) = (self.library.nodes(), dice::pick(&[Kill, PowerLoss]));
        nodes.iter().for_each(|machine| inject(&self.library, machine, fault));
        sleep(dice::spell(4000)).await;
        self.restore_each(&nodes, dice::pick(&[0, 2000])).await;
    }

    async fn damage(&self) {
        let library = &self.library;
        let servers = library.servers();
        let victims: Vec<_> =
            self.fragile.iter().map(|&share| servers[share].clone()).filter(|_| !dice::one_in(4)).collect();
        let backups: Vec<Files> = victims.iter().map(|machine| machine.drive.files()).collect();
        sleep(dice::spell(6000)).await;
        for (machine, backup) in victims.iter().zip(backups) {
            let kind = dice::pick(&["disks wiped", "disks restored from an old copy", "disks with flipped bits"]);
            report::count(kind);
            tracing::info!("{kind}: {}", machine.name);
            if kind != "disks with flipped bits" || dice::one_in(2) {
                inject(library, machine, Kill);
            }
            match kind {
                "disks wiped" => machine.drive.replace(Files::new()),
                "disks with flipped bits" => (0..dice::within(1..=6)).for_each(|_| machine.drive.flip_a_bit()),
                _ => machine.drive.replace(backup),
            }
        }
        self.restore_each(&victims, 1000).await;
    }

    /// Stops a librarian at a step of a commit, for long enough that another takes over, or cuts one off.
    async fn librarians(&self) {
        let (library, scheme) = (&self.library, self.library.shape.scheme);
        let librarians = library.machines_of(&library.roster().librarians);
        let victim = if dice::one_in(4) {
            let victim = dice::pick(&librarians);
            let faults = [&TO_ANY_NODE[..], &[CutFrom(&[Role::Server]), CutFrom(&PEOPLE)]].concat();
            inject(library, &victim, dice::pick(&faults));
            victim
        } else {
            let calls = dice::within(1..=scheme.servers);
            let (step, passes, kind) = dice::pick(&[
                (Step::Staging, calls, "librarians stopped while staging"),
                (Step::BeforeSwap, 1, "librarians stopped before the swap"),
                (Step::AfterSwap, 1, "librarians stopped after the swap"),
                (Step::Publishing, calls, "librarians stopped while publishing"),
                (Step::Acknowledging, 1, "librarians stopped before acknowledging"),
                (Step::Compacting, calls, "librarians stopped while making a checkpoint"),
            ]);
            librarians.iter().for_each(|machine| machine.state.lock().trap = Some((step, passes)));
            let traps =
                futures::future::select_all(librarians.iter().map(|machine| Box::pin(machine.trapped.notified())));
            let sprung = timeout(Duration::from_secs(4), traps).await.map(|(_, at, _)| librarians[at].clone());
            for machine in &librarians {
                // Another may have sprung in the same instant.
                if machine.state.lock().trap.take().is_none() {
                    machine.set_paused(false);
                }
            }
            let Ok(victim) = sprung else { return };
            report::count(kind);
            tracing::info!("{kind}");
            inject(library, &victim, dice::pick(&[Pause, Pause, Kill, PowerLoss]));
            victim
        };
        sleep(dice::millis(100..=9000)).await;
        restore(library, &victim);
    }

    async fn relays(&self) {
        let relays = self.library.machines_of(&self.library.roster().relays);
        let at_once = if relays.len() > 2 { dice::within(1..=2) } else { 1 };
        let lose = async |victim: Arc<Machine>| {
            report::count("relays lost");
            let faults = [&TO_ANY_NODE[..], &[CutFrom(&[Role::Server])]].concat();
            inject(&self.library, &victim, dice::pick(&faults));
            sleep(dice::millis(100..=8000)).await;
            restore(&self.library, &victim);
        };
        join_all(dice::some(at_once, relays).into_iter().map(lose)).await;
    }

    async fn register(&self) {
        use register::Ailment::*;
        let (library, ailment) = (&self.library, dice::pick(&[Down, LosingReplies, LandingLate, LandingLate, Wrong]));
        tracing::info!("Register {ailment:?}");
        library.register.lock().ailment = Some(ailment);
        if ailment == Wrong {
            report::count("registers lost or rolled back");
            // Behind the servers, that is. Nothing can tell that a commit is missing if no server has heard of it.
            let truth = library.truth.lock();
            let behind = truth.acknowledged.last().map_or(0, |&newest| newest as usize - 1);
            let older = behind.checked_sub(dice::pick(&[1, 2, 20])).map(|at| truth.committed[at].id());
            library.register.lock().value = older;
        }
        observe(library);
        sleep(dice::millis(100..=5000)).await;
        let newest = library.truth.lock().newest().id();
        let mut register = library.register.lock();
        (register.ailment, register.value) = (None, Some(newest));
        tracing::info!("Register restored");
    }

    /// Troubles that excuse nothing.
    async fn weather(&self) {
        report::count("spells of delays, resets and slow disks");
        let nodes = self.library.nodes();
        let (victims, kind) = (dice::some(dice::within(1..=nodes.len()), nodes), dice::below(3));
        tracing::info!("Weather {kind} on {} nodes", victims.len());
        for machine in &victims {
            match kind {
                0 => machine.replug(|cable| cable.delay = 50),
                1 => machine.replug(|cable| cable.flaky = machine.role == Role::Server),
                _ => machine.drive.slow_down(150),
            }
        }
        sleep(dice::spell(8000)).await;
        for machine in &victims {
            machine.replug(|cable| (cable.delay, cable.flaky) = (0, false));
            machine.drive.slow_down(0);
        }
        tracing::info!("Weather over");
    }

    /// Replaces a server.
    async fn roster(&self) {
        let library = &self.library;
        report::count("servers replaced");
        let share = dice::pick(&self.fragile);
        let (gone, version) = (library.roster().servers[share].clone(), library.roster().version + 1);
        tenant::replace_server(library, share, &format!("server-{share}-v{version}")).await;
        // The one that left may well be forgotten and left running.
        sleep(dice::millis(3000..=6000)).await;
        if dice::one_in(2) {
            inject(library, &library.machine(&gone.address), PowerLoss);
        }
    }
}
