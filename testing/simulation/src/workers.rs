//! Servers that scan on workers. While a server has one to spare, nothing that befalls a worker excuses anything.

mod shelves;
mod stories;

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lanternfold_protocol::scanning::{Scanning, WorkerState};
use lanternfold_protocol::trust::{PublicKey, Role};
use lanternfold_server::scan::{RegionScan, Scan, Scanner};
use lanternfold_worker::{Crew, Worker};
use tokio::time::{Instant, sleep, timeout_at};

pub use self::shelves::Fallible;
use crate::faults::{Faults, MachineFault, inject, restore};
use crate::library::Library;
use crate::machine::{Machine, Process};
use crate::report::Report;
use crate::run::run;
use crate::scan::Timed;
use crate::shape::Shape;
use crate::{dice, ending, report};

#[derive(Clone, Copy, Debug)]
enum WorkerFault {
    Out(MachineFault),
    Slow,
    Wrong,
}

const FAULTS: [WorkerFault; 8] = {
    use MachineFault::*;
    use WorkerFault::*;
    [Out(Kill), Out(PowerLoss), Out(Pause), Out(Cut), Out(Deaf), Out(Mute), Slow, Wrong]
};

/// The usual load and faults, while every operator keeps changing its workers, and they fail one at a time.
pub fn at_random(seed: u64) -> Report {
    run_with(seed, false)
}

/// The same, where some of the documents are long.
pub fn with_long_documents(seed: u64) -> Report {
    run_with(seed, true)
}

fn run_with(seed: u64, long_documents: bool) -> Report {
    run(
        seed,
        || Shape { has_workers: true, long_documents, ..Shape::draw() },
        async |load| {
            let (library, end) = (&load.library, Instant::now() + dice::millis(12_000..=30_000));
            let operators = join_all(library.servers().into_iter().map(|server| operate(library, server, end)));
            tokio::join!(biased; load.run(end), Faults::run(library.clone(), end), operators);
            ending::heal(load).await;
        },
    )
}

async fn operate(library: &Arc<Library>, server: Arc<Machine>, end: Instant) {
    let (machines, mut listed) = (hire(library, &server, 4), Vec::new());
    while let Ok(scan) = timeout_at(end, settled(&server)).await
        && Instant::now() < end
    {
        if scan.spare_workers == 0 || dice::one_in(3) {
            listed = dice::some(dice::within(0..=4), machines.clone());
            list(&server, &listed, dice::within(0..=listed.len()));
            report::count(if listed.is_empty() { "servers left without workers" } else { "lists of workers changed" });
        } else {
            let worker = dice::pick(&listed);
            strike(library, &worker, dice::pick(&FAULTS));
            sleep(dice::spell(8000)).await;
            mend(library, &worker);
            // Until then the server may not have noticed, and would seem to have a worker to spare.
            sleep(Duration::from_secs(3)).await;
        }
        sleep(dice::spell(4000)).await;
    }
}

/// Starts workers that the server has yet to be told of.
pub fn hire(library: &Arc<Library>, server: &Machine, count: usize) -> Vec<Arc<Machine>> {
    let hire = |number| {
        let worker = library.add_machine(format!("worker-{number}-of-{}", server.name), Role::Server);
        worker.state.lock().works_for = Some(server.key.public());
        library.start(&worker);
        worker
    };
    (0..count).map(hire).collect()
}

/// Changes a server's list. With 0 slices it chooses.
pub fn list(server: &Machine, workers: &[Arc<Machine>], slices: usize) {
    let workers = workers.iter().map(|worker| worker.node()).collect();
    let state = &mut *server.state.lock();
    state.crew = Crew { workers, slices: NonZero::new(slices as u8), copies: false };
    state.pool.iter().for_each(|pool| pool.set(state.crew.clone()));
}

/// Waits until all of a server's workers serve.
pub async fn settled(server: &Machine) -> Scanning {
    loop {
        sleep(Duration::from_millis(50)).await;
        let scan = server.state.lock().pool.as_ref().and_then(|pool| pool.scanning());
        if let Some(scan) =
            scan.filter(|scan| !scan.is_moving && scan.count(WorkerState::Serving) == scan.workers.len())
        {
            return scan;
        }
    }
}

fn strike(library: &Library, worker: &Machine, fault: WorkerFault) {
    report::count("faults of workers");
    match fault {
        WorkerFault::Out(fault) => inject(library, worker, fault),
        WorkerFault::Slow => worker.state.lock().time_for_a_query = Duration::from_secs(2),
        WorkerFault::Wrong => worker.state.lock().scans_wrongly = true,
    }
}

fn mend(library: &Arc<Library>, worker: &Arc<Machine>) {
    worker.state.lock().time_for_a_query = Duration::ZERO;
    worker.state.lock().scans_wrongly = false;
    restore(library, worker);
}

pub async fn run_worker(process: Arc<Process>, server: PublicKey) {
    let machine = process.machine.clone();
    let open = move |lanes, width, _| -> Arc<dyn Scan<_>> {
        Arc::new(Timed::new(machine.clone(), RegionScan::new(&Scanner::new(0), lanes, width)))
    };
    let memory_bytes = process.machine.state.lock().memory_kib.map(|kib| kib << 10);
    let worker = Worker::new(server, memory_bytes, Scanner::new(0), Box::new(open));
    process.machine.state.lock().worker = Some(worker.clone());
    worker.run().await;
}
