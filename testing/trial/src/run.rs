//! One run from end to end: start or find the library, offer the load and the faults, and write down what happened.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use lanternfold_client::{Class, Client, Options, Profile};
use lanternfold_history::{Costs, Digest, FaultKind, Given, Header, History, Layout, Long, Operation};
use lanternfold_node::{allow_many_connections, cores, stop_signal};
use lanternfold_scheme::Scheme;
use lanternfold_testbed::generated::Generated;
use lanternfold_testbed::local::{Library, Plan};
use rayon::prelude::*;

use crate::arguments::{Part, Run, Writes};
use crate::clock::Start;
use crate::cpu::Meter;
use crate::devices::{Devices, tenant_in};
use crate::faults::{Saboteur, declared};
use crate::load::{Clients, Times};
use crate::network::Network;
use crate::report::judge;
use crate::trace::{Request, Trace, Verb};
use crate::workload::Workload;

/// The snapshot that every library begins with.
pub const GENESIS: u64 = 1;
/// More readers than this share their threads.
const READERS_WITH_THREADS: u16 = 32;
/// From a search's look-up to the opening of one of its results.
const CHOOSING_A_RESULT: Duration = Duration::from_secs(3);

/// Returns whether every promise was kept.
pub fn run(run: Run) -> Result<bool> {
    let trace = read_trace(&run)?;
    let create = |path: &Path| File::create(path).with_context(|| format!("cannot write {}", path.display()));
    let file = run.history.as_deref().map(create).transpose()?;
    let cuts = run.profile.is_none() && trace.faults.iter().any(|fault| fault.kind == FaultKind::Cut);
    let network = cuts.then(Network::enter).transpose()?;
    let scratch = tempfile::Builder::new().prefix("lanternfold-trial-").tempdir()?;
    allow_many_connections();

    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(cores().min(16)).enable_all().build()?;
    let history = runtime.block_on(async {
        tokio::select! {
            () = stop_signal()? => bail!("interrupted"),
            history = record(&run, trace, network.as_ref(), scratch.path()) => history,
        }
    })?;
    if let Some(file) = file {
        history.write(BufWriter::new(file)).context("cannot write the history")?;
    }
    judge(&history, Given { within_capacity: run.within_capacity, ..Given::default() }, run.timeline)
}

fn read_trace(run: &Run) -> Result<Trace> {
    let read = |path: &Path| Trace::read(BufReader::new(File::open(path)?));
    let mut trace = match &run.trace {
        Some(path) => read(path).with_context(|| format!("cannot use the trace {}", path.display()))?,
        None => Trace::default(),
    };
    ensure!(
        run.part.is_none() || run.trace.is_some() || run.seed.is_some(),
        "the parts of a rate need the same --seed"
    );
    trace.faults.extend(run.faults.list.iter().cloned());
    trace.faults.sort_by_key(|fault| fault.at);
    Ok(trace)
}

async fn record(run: &Run, mut trace: Trace, network: Option<&Network>, scratch: &Path) -> Result<History> {
    let (mut library, profile, node_list) = match &run.profile {
        Some(path) => (None, Profile::load(path)?, path.with_file_name("nodes.json")),
        None => {
            let library = start_library(run, network.is_some(), scratch).await?;
            let (profile, node_list) = (library.writer()?, library.plan.dir.join("nodes.json"));
            (Some(library), profile, node_list)
        }
    };
    let generated = profile.generated.as_deref().map(str::parse::<Generated>).transpose()?;
    let (clients, first_snapshot) = open_clients(run, &profile, &node_list.with_file_name(""), scratch).await?;
    // A library that was made from an export has a recipe of no documents, like one that began empty.
    let is_beginning_known = generated.is_some_and(|recipe| recipe.documents > 0) || is_empty(&clients.writer).await?;
    // Small enough for any JSON reader to keep exact.
    let (seed, part) = (run.seed.unwrap_or_else(|| rand::random::<u64>() >> 16), run.part.unwrap_or(Part::WHOLE));
    let is_ours = |client| run.part_clients.as_ref().map_or(part.has(client), |ours| ours.contains(&client));
    let scheme = clients.writer.members().roster.scheme;
    match workload(run, &clients.writer, generated, seed)? {
        Some(workload) => {
            let whole = generated.expect("a workload has generated names");
            let ours = Vec::from_iter(run.part_clients.clone().unwrap_or(0..run.clients).filter(|&it| is_ours(it)));
            trace.requests.extend(workload.requests().filter(|request| is_ours(request.client)));
            trace.requests.extend(workload.long_reads(&scheme, run.long_reads, &ours)?);
            trace.requests.extend(workload.searches(&scheme, whole, run.searches, &ours)?);
            trace.requests.sort_by_key(|request| request.at);
            if run.short_writes {
                leave_out_long_writes(&mut trace.requests, whole, &scheme);
            }
        }
        None => trace.requests.retain(|request| is_ours(request.client)),
    }
    let only_reads = trace.requests.iter().all(|request| !request.verb.is_write());
    ensure!(only_reads || clients.writer.can_write(), "the load has writes; give --profile a writer's profile");
    let mut saboteur = library.as_mut().map(|library| Saboteur::new(library, network, &trace.faults)).transpose()?;
    if saboteur.is_none() && !trace.faults.is_empty() {
        eprintln!("note: the library is not the trial's own, so its faults are recorded but left to you to do");
    }

    eprintln!("offering {} operations (seed {seed})", trace.requests.len());
    let clock = Start::clock(run.start_at).await?;
    let locate_ahead = run.hinted.then_some(CHOOSING_A_RESULT);
    tokio::time::sleep_until((clock.instant(Duration::ZERO) - locate_ahead.unwrap_or_default()).into()).await;
    // Parts that share a machine with the nodes would otherwise each count them.
    let mut meter = Meter::start((part.index == 0).then_some(node_list));
    let (sent_before, received_before) = clients.reader_traffic();
    let load = async { Ok(clients.offer_timed(trace.requests, clock, locate_ahead).await) };
    let sabotage = async {
        let Some(saboteur) = &mut saboteur else { return Ok(()) };
        saboteur.carry_out(&trace.faults, clock, &mut meter).await
    };
    let ((operations, times), ()) = tokio::try_join!(load, sabotage)?;
    let (sent, received) = clients.reader_traffic();
    let costs = Costs {
        cpu_ms: meter.finish(),
        reader_sent_bytes: sent - sent_before,
        reader_received_bytes: received - received_before,
    };
    let faults = saboteur.map_or_else(|| declared(&trace.faults, clock.unix_zero, run.faults.slack), Saboteur::finish);
    drop(library);
    if let Some(path) = &run.times {
        write_times(path, &times).with_context(|| format!("cannot write {}", path.display()))?;
    }

    let (layout, setup) = describe(&clients.writer, generated, run.direct);
    let header = Header {
        library: profile.library.to_string(),
        layout,
        start: clock.unix_zero,
        seed,
        generated_snapshot: if is_beginning_known { GENESIS } else { 0 },
        first_snapshot,
        own_library: run.profile.is_none(),
        parts: part.count,
        setup,
        shared: clients.describe_sharing(),
    };
    let (generated, long) = generated.map(|recipe| first_contents(recipe, &scheme, &operations)).unwrap_or_default();
    Ok(History { header, generated, long, operations, faults, costs })
}

async fn is_empty(client: &Client) -> Result<bool> {
    for page in client.spool_listing().await?.pages(&client.keyring(), client.scope()) {
        if page?.iter().next().is_some() {
            return Ok(false);
        }
    }
    Ok(true)
}

fn leave_out_long_writes(requests: &mut Vec<Request>, recipe: Generated, scheme: &Scheme) {
    let written = requests.iter().filter(|request| request.verb.is_write()).map(|request| request.name.as_str());
    let long = recipe.numbers_of(&written.collect()).into_iter();
    let long =
        BTreeSet::from_iter(long.filter(|&at| recipe.length(scheme, at) > scheme.slot_bytes).map(|at| recipe.name(at)));
    requests.retain(|request| match request.verb {
        Verb::Put { size } if size > scheme.slot_bytes => false,
        verb => !(verb.is_write() && long.contains(&request.name)),
    });
}

fn write_times(path: &Path, times: &[Times]) -> Result<()> {
    let mut out = BufWriter::new(File::create(path)?);
    for line in times {
        writeln!(out, "{}", serde_json::to_string(line)?)?;
    }
    Ok(out.flush()?)
}

async fn open_clients(run: &Run, profile: &Profile, library: &Path, scratch: &Path) -> Result<(Clients, u64)> {
    let is_for_devices = run.first_address.is_some() || run.warm_reads > 0 || run.no_following || run.no_preparing;
    match run.readers {
        readers if run.web => Clients::open_as_pages(profile, readers).await,
        Some(count) if is_for_devices || count > READERS_WITH_THREADS => {
            let devices = Devices {
                profile: profile.clone(),
                tenant: tenant_in(library),
                first_address: run.first_address,
                warm_reads: run.warm_reads,
                folder: scratch.join("devices"),
            };
            let (follow, prepare) = (!run.no_following, !run.no_preparing);
            Clients::open_devices(
                &devices,
                Options { direct: run.direct, follow, prepare, ..Options::forgetful() },
                count,
            )
            .await
        }
        Some(count) if let Some(part) = run.part => Clients::open_part(profile, run.direct, count, part).await,
        readers => Clients::open(profile, run.direct, readers).await,
    }
}

async fn start_library(run: &Run, distinct_addresses: bool, scratch: &Path) -> Result<Library> {
    let program = run.setup.program.clone().unwrap_or(std::env::current_exe()?.with_file_name("lanternfold"));
    ensure!(program.exists(), "{} is missing; run `cargo build --release`, or give --program", program.display());
    let plan = Plan::new(run.setup.dir.as_deref().unwrap_or(scratch), run.documents.unwrap_or_default());
    let plan =
        Plan { distinct_addresses, long_documents: run.long_documents, ..run.setup.adjust(plan)? }.on_free_ports()?;
    eprintln!("starting a library in {}", plan.dir.display());
    Library::start(plan, &program).await
}

fn workload(run: &Run, client: &Client, generated: Option<Generated>, seed: u64) -> Result<Option<Workload>> {
    let Some((gets_per_s, seconds)) = run.rate.zip(run.seconds) else { return Ok(None) };
    let mut generated = generated.context("a rate needs a generated library's names; for this one give a --trace")?;
    generated.documents = generated.documents.min(run.documents.unwrap_or(usize::MAX));
    let writes = run.writes.or(client.can_write().then_some(Writes::USUAL));
    let slot_bytes = client.limits().slot_bytes;
    Ok(Some(Workload {
        gets_per_s,
        writes_per_s: writes.map_or(0.0, |writes| writes.per_second(gets_per_s)),
        seconds,
        clients: run.clients,
        slot_bytes,
        long_sizes: run.long_documents.then_some(slot_bytes + 1..=Class::Sixteen.slots() * slot_bytes),
        generated,
        seed,
    }))
}

pub fn describe(client: &Client, generated: Option<Generated>, direct: bool) -> (Layout, String) {
    let (roster, scheme) = (&client.members().roster, client.members().roster.scheme);
    let layout = Layout {
        settles: roster.settling_ms > 0,
        shares: scheme.servers,
        tolerated: scheme.silent,
        librarians: roster.librarians.len(),
    };
    let contents =
        generated.map(|recipe| format!("{} generated documents of {} sizes, ", recipe.documents, recipe.sizes));
    let setup = format!(
        "{}slot bytes {}, lanes {}, axes {}, relays used {}, librarians {}",
        contents.unwrap_or_default(),
        scheme.slot_bytes,
        scheme.lanes,
        scheme.axes,
        if direct { 0 } else { roster.relays.len() },
        roster.librarians.len()
    );
    (layout, setup)
}

/// Makes again, from the recipe alone, the generated documents that were used. This waits until the clock has stopped,
/// so that during the run a retrieval costs the checker one hash.
pub fn first_contents(
    recipe: Generated,
    scheme: &Scheme,
    operations: &[Operation],
) -> (BTreeMap<String, Digest>, BTreeMap<String, Long>) {
    let used = recipe.numbers_of(&operations.iter().map(|operation| operation.name.as_str()).collect());
    let name = |index| recipe.name(index).as_str().to_owned();
    let long = |&index: &usize| match recipe.length(scheme, index).div_ceil(scheme.slot_bytes) {
        ..=1 => None,
        slots => Some((name(index), if slots <= Class::Sixteen.slots() { Long::Fits } else { Long::TooLong })),
    };
    let content = |&index: &usize| (name(index), Digest::of(&recipe.document(scheme, index)));
    (used.par_iter().map(content).collect(), used.iter().filter_map(long).collect())
}
