//! Running one node as this process: here the roles meet real files and sockets. It has a node's [settings], the
//! [genesis] that a new library begins with, and what its operator's monitoring sees ([`monitor`]).

#![warn(missing_docs)]

pub mod copies;
mod damaged_roster;
pub mod genesis;
mod input;
mod last_resort;
pub mod monitor;
pub mod printing;
pub mod scan;
pub mod settings;
mod trace;
pub mod workers;

use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use futures::future::{OptionFuture, join, join3};
use lanternfold_disk::Folder;
use lanternfold_front::{Front, Provider};
use lanternfold_librarian::Librarian;
use lanternfold_librarian::register::RegisterError;
use lanternfold_net::transport::Dialer;
use lanternfold_protocol::timing::{KEY_PERIOD, REGISTER_LOOK_LIMIT};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{PublicKey, Role, Roster, Signed, unix_seconds};
use lanternfold_protocol::{AccessControl, Membership, Service};
use lanternfold_relay::Relay;
use lanternfold_server::scan::Scan;
use lanternfold_server::{KeySchedule, LocalPiece, Mark, Server};
use lanternfold_worker::Pool;
use tokio::runtime::Builder;
use tokio::time::timeout;

pub use crate::input::BadInput;
use crate::last_resort::RelayingLibrarian;
use crate::monitor::{Gauges, Monitor};
use crate::settings::{NodeKeys, NodeSettings, read_binary};
use crate::workers::{WorkerList, WorkerSettings};

/// This program's release and commit, such as `0.1.0 (0123456789ab)`.
pub const BUILD: &str = env!("LANTERNFOLD_BUILD");
/// If this is set, the node ends when its standard input does: when whoever started it is gone, however that went.
pub const TIED_TO_INPUT: &str = "LANTERNFOLD_TIED_TO_INPUT";

/// Runs the node or worker that has this folder, or this file of settings.
pub fn serve(path: &Path) -> Result<()> {
    let mut files = [path.join(WorkerSettings::FILE), path.into()].into_iter();
    match files.find(|file| file.ends_with(WorkerSettings::FILE) && file.exists()) {
        Some(file) => workers::run(&file),
        None => run(&NodeSettings::load(path)?),
    }
}

/// Runs until SIGTERM or Ctrl-C, and then lets the requests under way finish.
pub fn run(settings: &NodeSettings) -> Result<()> {
    let keys = settings.load_keys()?;
    damaged_roster::mend(settings, &keys)?;
    let membership = membership(settings, &keys)?;
    // A later roster that leaves the node out may be a thief's. It runs on, as it would have without a restart.
    let role = membership.given().role_of(&keys.signing.public());
    let role = role.context("the roster does not list this node's key; ask the tenant for the newest roster")?;
    ensure!(
        role != Role::Server || settings.web.is_none(),
        "pages do not call servers; remove [web] from the settings"
    );
    // With workers, messages are most of a server's work (journal/decisions/long-documents-on-workers.md).
    let scans_documents = role == Role::Server && WorkerList::load(&settings.worker_list())?.workers.is_empty();
    let threads =
        settings.message_threads.unwrap_or(if scans_documents { message_threads_of_server(cores()) } else { cores() });
    run_process(threads, settings.congestion_control.as_deref(), async {
        let stop = stop_signal()?;
        if settings.trace {
            trace::start(settings.trace_file())?;
        }
        let bind =
            |address| lanternfold_net::transport::bind(address).with_context(|| format!("cannot listen on {address}"));
        let (listener, pages) = (bind(settings.listen)?, settings.monitor.map(bind).transpose()?);
        let (authority, kept_keys) = (settings.web.as_ref(), settings.roster.with_file_name("provider-keys.json"));
        let authority = authority.and_then(|web| web.provider_ca.as_deref());
        let provider = Arc::new(Provider::new(membership.clone(), authority, kept_keys)?);
        // A librarian that no page can reach still checks the writes that pages send to the others.
        if role == Role::Librarian {
            let provider = provider.clone();
            tokio::spawn(async move { provider.keep_current().await });
        }
        let (service, work, scan) = start(role, settings, &keys, &membership, provider.clone()).await?;
        let access = AccessControl::new(membership.clone(), service.clone());
        let front = settings.web.as_ref().map(|web| {
            Front::new(web, keys.signing.public(), membership.clone(), service.clone(), access.clone(), provider)
        });
        let front = front.transpose()?;
        let front_listener = settings.web.as_ref().map(|web| bind(web.listen)).transpose()?;
        let gauges = Gauges::new(settings, role, front.clone());
        tokio::spawn(gauges.clone().run());
        access.describe(BUILD, gauges.clone());
        let monitor = pages.map(|pages| {
            let monitor = Monitor::new(keys.signing.public(), membership, service, scan, gauges, &access);
            tokio::spawn(monitor.clone().run(pages));
            monitor
        });
        let stop = async {
            stop.await;
            monitor.inspect(|monitor| monitor.note_stopping());
        }
        .shared();
        let front =
            OptionFuture::from(front.zip(front_listener).map(|(front, listener)| front.serve(listener, stop.clone())));
        tracing::info!(%role, address = %settings.listen, build = BUILD, "started");
        tokio::select! {
            _ = join(lanternfold_net::transport::serve(listener, &keys.signing, access, stop), front) => Ok(()),
            ended = work => bail!("the node's own work ended: {ended:?}"),
        }
    })
}

/// Sets this process up as a node's, with so many threads for messages, and does `work` on them.
fn run_process(threads: usize, congestion_control: Option<&str>, work: impl Future<Output = Result<()>>) -> Result<()> {
    allow_many_connections();
    lanternfold_net::transport::choose_congestion_control(congestion_control);
    if std::env::var_os(TIED_TO_INPUT).is_some() {
        std::thread::spawn(|| {
            _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(0);
        });
    }
    limit_heaps(threads.max(1) + 1);
    // With one thread there is no work to steal, and the plain scheduler does less for each message.
    let mut runtime = if threads > 1 { Builder::new_multi_thread() } else { Builder::new_current_thread() };
    let runtime = runtime.worker_threads(threads.max(1)).max_blocking_threads(32).enable_all().build()?;
    let outcome = runtime.block_on(work);
    runtime.shutdown_background();
    outcome.inspect(|()| tracing::info!("stopped"))
}

/// glibc gives every thread a heap of its own, and each heap keeps the most that it ever held. The threads that wait for
/// the disk come and go, so a node would grow for hours. And it hands a heap's free end back to the system at once, so
/// that most answers would be written to fresh pages (journal/decisions/small-frames.md). An operator's own variables stand.
fn limit_heaps(most: usize) {
    tune_heaps(M_ARENA_MAX, most);
    tune_heaps(M_TRIM_THRESHOLD, 32 << 20);
    tune_heaps(M_MMAP_THRESHOLD, 8 << 20);
}

/// Keeps large buffers out of those heaps, so that a long job takes no more memory than a short one. It costs page faults
/// (journal/decisions/backups.md). Call it before any thread is started.
pub fn keep_no_freed_buffers() {
    tune_heaps(M_MMAP_THRESHOLD, 128 << 10);
}

/// glibc's parameters, each with the variable that sets it too.
const M_TRIM_THRESHOLD: (i32, &str) = (-1, "MALLOC_TRIM_THRESHOLD_");
const M_MMAP_THRESHOLD: (i32, &str) = (-3, "MALLOC_MMAP_THRESHOLD_");
const M_ARENA_MAX: (i32, &str) = (-8, "MALLOC_ARENA_MAX");

#[cfg(target_env = "gnu")]
#[allow(unsafe_code)]
fn tune_heaps((parameter, variable): (i32, &str), value: usize) {
    use std::ffi::c_int;
    unsafe extern "C" {
        fn mallopt(parameter: c_int, value: c_int) -> c_int;
    }
    if std::env::var_os(variable).is_none() {
        // SAFETY: it takes two numbers, and sets one of the allocator's own before the program's threads are started.
        unsafe { mallopt(parameter, value.try_into().unwrap_or(c_int::MAX)) };
    }
}

#[cfg(not(target_env = "gnu"))]
fn tune_heaps(_: (i32, &str), _: usize) {}

/// The node's roster, with links to the others in its name.
pub fn membership(settings: &NodeSettings, keys: &NodeKeys) -> Result<Arc<Membership>> {
    let (signed, roster) = settings.load_roster()?;
    let dialer = dialer(settings, keys, &roster);
    let path = settings.roster.clone();
    let keep = move |roster: &_| lanternfold_disk::replace_for_owner(&path, &encode(roster));
    let given = read_binary(&settings.given_roster()).ok();
    let given = given.filter(|given: &Signed<Roster>| given.open(&settings.library).is_ok());
    let membership = Membership::new(settings.library, given.unwrap_or(signed.clone()), Arc::new(dialer), keep)?;
    membership.belongs_to(keys.signing.public());
    if !roster.is_draft {
        membership.resume(signed)?;
    }
    Ok(membership)
}

fn dialer(settings: &NodeSettings, keys: &NodeKeys, roster: &Roster) -> Dialer {
    // A test's node with a loopback address of its own dials from it. From there a real one would reach nobody.
    let is_own = |ip: &IpAddr| matches!(ip, IpAddr::V4(ip) if ip.is_loopback() && *ip != Ipv4Addr::LOCALHOST);
    let source = Some(settings.listen.ip()).filter(|ip| roster.test && is_own(ip));
    Dialer::new(keys.signing.clone(), None).with_source(source)
}

async fn start(
    role: Role,
    settings: &NodeSettings,
    keys: &NodeKeys,
    membership: &Arc<Membership>,
    provider: Arc<Provider>,
) -> Result<(Arc<dyn Service>, tokio::task::JoinHandle<()>, Option<Arc<dyn Scan<LocalPiece>>>)> {
    let (key, membership) = (keys.signing.clone(), membership.clone());
    Ok(match role {
        Role::Server => {
            let period = settings.sealing_key_seconds.map_or(KEY_PERIOD, |seconds| Duration::from_secs(seconds.get()));
            let schedule = KeySchedule { period: period.min(KEY_PERIOD), ..KeySchedule::default() };
            let disk = open_shard(settings, &membership.given().roster, key.public()).await?;
            let (roster, list) = (&membership.members().roster, settings.worker_list());
            let crew = WorkerList::load(&list)?.crew();
            let own = scan::open(settings, &roster.scheme, !crew.workers.is_empty())?;
            let scan =
                Pool::new(own, &roster.scheme, Arc::new(dialer(settings, keys, roster).in_order()), crew.clone());
            let engaged = workers::Engaged::recall(&list, &scan, &crew);
            let copies =
                Arc::new(copies::Nearby::new(settings, Mark { library: settings.library, server: key.public() }));
            let server = Server::open(key, schedule, membership, disk, scan.clone())
                .await
                .with_context(|| format!("cannot use {}", settings.data.display()))?;
            tokio::spawn(workers::follow_list(list, scan.clone(), engaged));
            let work = join3(server.clone().run(), scan.clone().run(server.clone()), server.clone().look_after(copies));
            (server, tokio::spawn(work.map(drop)), Some(scan))
        }
        Role::Librarian => {
            // A register that is merely away is waited for later.
            let register = settings.register()?;
            if let Ok(Err(error @ RegisterError::Format(_))) = timeout(REGISTER_LOOK_LIMIT, register.read()).await {
                return Err(error.into());
            }
            let (librarian, work) =
                Librarian::new(key.clone(), membership.clone(), register, rand::random(), Box::new(unix_seconds));
            librarian.check_sign_ins_with(provider);
            if let Some(kib) = monitor::memory_kib() {
                librarian.limit_memory(kib);
            }
            (RelayingLibrarian::new(librarian, key.public(), membership), tokio::spawn(work), None)
        }
        Role::Relay => {
            let relay = Relay::new(key.public(), membership, rand::random());
            relay.set_traffic_price(settings.traffic_price.unwrap_or_default());
            (relay.clone(), tokio::spawn(relay.run()), None)
        }
        other => bail!("a {other} is not a node"),
    })
}

/// The folder of the server with this key, unless it holds something other than that server's shard.
async fn open_shard(settings: &NodeSettings, roster: &Roster, server: PublicKey) -> Result<Arc<Folder>> {
    roster.share_of(&server).context("the roster has no server with this key")?;
    let open = async {
        let folder = Arc::new(Folder::open(&settings.data)?);
        Mark { library: settings.library, server }.put_on(folder.clone()).await.map(|()| folder)
    };
    open.await.with_context(|| format!("cannot use {}", settings.data.display()))
}

/// Resolves at SIGTERM or Ctrl-C. Listening begins now, not when it is first awaited.
pub fn stop_signal() -> Result<impl Future<Output = ()>> {
    #[cfg(unix)]
    let (mut terminate, mut interrupt) = {
        use tokio::signal::unix::{SignalKind, signal};
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?)
    };
    #[cfg(windows)]
    let (mut terminate, mut interrupt) = (tokio::signal::windows::ctrl_close()?, tokio::signal::windows::ctrl_c()?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// The usual soft limit of 1,024 open files is less than one large library's nodes.
pub fn allow_many_connections() {
    #[cfg(unix)]
    {
        use rustix::process::{Resource, getrlimit, setrlimit};
        let mut limit = getrlimit(Resource::Nofile);
        // macOS has no maximum, and yet refuses more than this.
        limit.current = limit.maximum.or(Some(10_240));
        _ = setrlimit(Resource::Nofile, limit);
    }
}

/// The number of cores that this process may count on. The system tells of a container's limit, but not of what it has
/// requested, so `LANTERNFOLD_CORES` can say that there are fewer.
pub fn cores() -> usize {
    let requested = std::env::var("LANTERNFOLD_CORES").ok().and_then(|cores| cores.parse().ok());
    let available = std::thread::available_parallelism().ok();
    available.into_iter().chain(requested).min().map_or(1, NonZero::get)
}

/// Waking a second thread for each message costs more than a small machine gains from it.
pub fn message_threads_of_server(cores: usize) -> usize {
    cores.div_ceil(4).min(4)
}
