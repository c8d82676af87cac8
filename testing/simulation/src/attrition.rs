//! Seeds in which every disk may be lost in time, a few at once, while commits wait for their heads.
//!
//! The operators keep one rule: they replace no disk unless every server is ready and lacks nothing.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{Publish, State};
use lanternfold_protocol::trust::Role;
use tokio::time::{Instant, sleep, timeout};

use crate::disk::Files;
use crate::faults::{MachineFault, inject, restore};
use crate::library::Library;
use crate::load::Load;
use crate::machine::{Machine, Step};
use crate::report::{self, Report};
use crate::run::run;
use crate::shape::Shape;
use crate::{dice, ending};

/// Far longer than a server of these small libraries takes to become whole.
const PATIENCE: Duration = Duration::from_secs(20);

pub fn at_random(seed: u64) -> Report {
    run(seed, Shape::draw, async |load| {
        let end = Instant::now() + dice::millis(12_000..=20_000);
        let episodes = async {
            while Instant::now() < end {
                sleep(dice::millis(500..=3000)).await;
                episode(load).await;
            }
        };
        tokio::join!(biased; load.run(end), episodes);
        ending::heal(load).await;
    })
}

async fn episode(load: &Load) {
    let library = &load.library;
    let librarians = library.machines_of(&library.roster().librarians);
    let calls = dice::within(1..=library.shape.scheme.servers);
    let steps = [(Step::BeforeSwap, 1), (Step::AfterSwap, 1), (Step::AfterSwap, 1), (Step::Compacting, calls)];
    let is_caught = !dice::one_in(5) && catch(&librarians, dice::pick(&steps)).await;
    if !is_caught {
        return replace_disks(library).await;
    }
    // All of them, or another would finish the commit at once.
    let fault = dice::pick(&[MachineFault::Pause, MachineFault::Kill]);
    librarians.iter().for_each(|librarian| inject(library, librarian, fault));
    sleep(Duration::from_secs(1)).await;
    report::count("disks replaced while a commit waited");
    replace_disks(library).await;
    if dice::one_in(2) {
        // A call that was long on its way, and that no librarian's check can have stopped.
        report::count("heads that surfaced late");
        let (newest, id) = (library.truth.lock().newest(), load.person(Role::Reader).client.members().library);
        let (head, server) = (Head::sign(&id, &newest, &librarians[0].key), dice::pick(&library.servers()));
        let service = server.state.lock().service.clone().expect("it runs");
        _ = service.handle(Publish { head, is_settled: false }.into()).await;
        sleep(dice::millis(0..=12_000)).await;
    }
    librarians.iter().for_each(|librarian| restore(library, librarian));
}

/// Returns whether a librarian has come to that step, where it is then paused.
async fn catch(librarians: &[Arc<Machine>], trap: (Step, usize)) -> bool {
    librarians.iter().for_each(|machine| machine.state.lock().trap = Some(trap));
    let traps = select_all(librarians.iter().map(|machine| Box::pin(machine.trapped.notified())));
    _ = timeout(Duration::from_secs(4), traps).await;
    librarians.iter().filter(|machine| machine.state.lock().trap.take().is_none()).count() > 0
}

/// More of them than the code can spare at once.
async fn replace_disks(library: &Arc<Library>) {
    let (scheme, servers) = (library.shape.scheme, library.servers());
    let shares = dice::some(dice::within(scheme.servers - scheme.seats + 1..=scheme.servers), 0..scheme.servers);
    let is_whole = |machine: &Arc<Machine>| {
        let status = machine.state.lock().server.as_ref().map(|server| server.status());
        status.is_some_and(|status| (status.state, status.missing_pieces) == (State::Ready, 0))
    };
    let until_whole = async || {
        let deadline = Instant::now() + PATIENCE;
        while !servers.iter().all(is_whole) {
            assert!(Instant::now() < deadline, "the servers do not become whole");
            sleep(Duration::from_millis(100)).await;
        }
    };
    for shares in shares.chunks(dice::within(scheme.silent.div_ceil(2)..=scheme.silent)) {
        until_whole().await;
        for machine in shares.iter().map(|&share| &servers[share]) {
            report::count("disks wiped");
            inject(library, machine, MachineFault::Kill);
            machine.drive.replace(Files::new());
            restore(library, machine);
        }
    }
    until_whole().await;
}
