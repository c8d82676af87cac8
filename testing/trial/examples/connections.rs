//! What open devices cost a relay: memory for each, processor time for each small call, and the time that all take to
//! come back after a restart. `journal/measurements/many-connections.md` has the results.
//!
//! Each device has a credential of its own, sends one message as long as a prepared query, and then asks for the
//! relay's status twice a second. The relay has two threads.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::Parser;
use indicatif::ProgressBar;
use lanternfold_net::transport::Dialer;
use lanternfold_node::settings::{NodeKeys, NodeSettings, read_toml, write_toml};
use lanternfold_protocol::messages::{GetStatus, Request, Status};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Credential, Pass, Role, Signed, SigningKey, Voucher};
use lanternfold_protocol::{Link, Network};
use lanternfold_scheme::Settings;
use lanternfold_testbed::local::{Library, Plan, Process};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{MissedTickBehavior, interval, sleep};

const POLL: Duration = Duration::from_millis(500);
const QUERY_BYTES: usize = 65_000;
const HOST_CONNECTIONS: usize = 128;

#[derive(Parser)]
struct Arguments {
    /// The `lanternfold` program that runs the nodes
    program: PathBuf,
    route: Route,
    #[arg(long, default_value_t = 3750)]
    devices: usize,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Route {
    /// Mutual TLS, as the command uses
    Transport,
    /// The front, over one HTTP/2 connection for each device
    Front,
    /// The front, over a shared pool of HTTP/1.1 connections, as from a page's host
    Host,
}

enum Device {
    Transport(Arc<dyn Link>),
    Page { http: reqwest::Client, url: String, pass: Vec<u8>, at_once: Arc<Semaphore> },
}

#[derive(Default)]
struct Counts {
    answered: AtomicU64,
    failed: AtomicU64,
}

impl Device {
    async fn call(&self, request: Bytes) -> Result<Bytes> {
        match self {
            Self::Transport(link) => Ok(link.call(request).await?),
            Self::Page { http, url, pass, at_once } => {
                let _turn = at_once.acquire().await?;
                let length = |part: &[u8]| (part.len() as u32).to_le_bytes();
                let body = [&length(pass), &pass[..], &length(&request), &request].concat();
                let response = http.post(url).body(body).send().await?.bytes().await?;
                let outcome = response.iter().position(|&byte| byte != 0).filter(|&at| response[at] == 1);
                Ok(response.slice(outcome.context("refused")? + 5..))
            }
        }
    }

    /// Notes in `heard` when the call that was last answered began.
    async fn follow(self, counts: Arc<Counts>, heard: Arc<Mutex<Instant>>) {
        sleep(Duration::from_secs(10).mul_f64(rand::random())).await;
        _ = self.call(vec![0xff; QUERY_BYTES].into()).await;
        let (request, mut clock) = (Bytes::from(encode(&Request::from(GetStatus))), interval(POLL));
        clock.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            clock.tick().await;
            let begun = Instant::now();
            if self.call(request.clone()).await.is_ok_and(|reply| decode::<Status>(&reply).is_ok()) {
                *heard.lock() = begun;
                counts.answered.fetch_add(1, Relaxed);
            } else {
                counts.failed.fetch_add(1, Relaxed);
            }
        }
    }
}

#[tokio::main(worker_threads = 6)]
async fn main() -> Result<()> {
    let Arguments { program, route, devices, seconds } = Arguments::parse();
    lanternfold_node::allow_many_connections();
    let folder = tempfile::tempdir()?;
    let (mut library, certificate) = start_library(&program, folder.path()).await?;
    let tenant = read_toml::<NodeKeys>(&folder.path().join("library/tenant.toml"))?.signing;
    let roster = library.reader()?.roster.open(&tenant.public())?;
    let (relay, pid) = (&roster.relays[0], library.node(Role::Relay, 0)?.pid);
    let url = roster.web.fronts[&relay.key].replace("http:", "https:") + "/v1/call?wire=11";

    let http = || reqwest::Client::builder().no_proxy().timeout(4 * POLL).tls_certs_only([certificate.clone()]);
    let (host, counts, empty) = (http().http1_only().build()?, Arc::<Counts>::default(), resident_bytes(pid)?);
    let (mut heard, pool) = (Vec::new(), Arc::new(Semaphore::new(HOST_CONNECTIONS)));
    for _ in 0..devices {
        let key = SigningKey::generate();
        let credential = Credential {
            charters: Default::default(),
            holder: String::new(),
            key: key.public(),
            role: Role::Reader,
            expires_unix_seconds: u64::MAX,
            retrievals_per_second: 10,
            standing: 0,
        };
        let credential = Signed::new(&credential, &tenant);
        let device = if route == Route::Transport {
            Device::Transport(Dialer::new(key, Some(credential)).link(relay))
        } else {
            let pass = encode(&Pass::new(Voucher::Credential(credential), &key, tenant.public(), relay.key, u64::MAX));
            let (http, at_once) = match route {
                Route::Host => (host.clone(), pool.clone()),
                _ => (http().build()?, Arc::new(Semaphore::new(1))),
            };
            Device::Page { http, url: url.clone(), pass, at_once }
        };
        heard.push(Arc::new(Mutex::new(Instant::now())));
        tokio::spawn(device.follow(counts.clone(), heard[heard.len() - 1].clone()));
    }
    let until_all_are_heard = async |since: Instant| {
        for tick in 1..=900 {
            let missing = heard.iter().filter(|heard| *heard.lock() < since).count();
            if missing == 0 {
                break;
            } else if tick % 50 == 0 {
                let (failed, own) = (counts.failed.load(Relaxed), processor_seconds(std::process::id()).unwrap_or(0.0));
                eprintln!("{missing} unheard, {failed} calls failed, {own} s of this program's processor time");
            }
            sleep(Duration::from_millis(100)).await;
        }
        since.elapsed().as_secs_f64()
    };
    until_all_are_heard(Instant::now()).await;

    let before = (processor_seconds(pid)?, counts.answered.load(Relaxed), counts.failed.load(Relaxed));
    sleep(Duration::from_secs(seconds)).await;
    let (spent, calls) = (processor_seconds(pid)? - before.0, counts.answered.load(Relaxed) - before.1);
    let (failed, grown) = (counts.failed.load(Relaxed) - before.2, resident_bytes(pid)? - empty);

    let relay = library.node(Role::Relay, 0)?;
    relay.kill();
    sleep(2 * POLL).await;
    relay.start()?;
    let back = until_all_are_heard(Instant::now()).await;

    println!("route,devices,calls,failed,kb_a_device,us_a_call,cores,seconds_to_return,processor_seconds_to_return");
    println!(
        "{route:?},{devices},{calls},{failed},{:.1},{:.1},{:.2},{back:.1},{:.1}",
        grown / devices as f64 / 1e3,
        spent / calls as f64 * 1e6,
        spent / seconds as f64,
        processor_seconds(relay.pid)?,
    );
    Ok(())
}

/// A small library, and the certificate of its fronts.
async fn start_library(program: &Path, folder: &Path) -> Result<(Library, reqwest::Certificate)> {
    let (chain, key) = (folder.join("chain.pem"), folder.join("key.pem"));
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()])?;
    std::fs::write(&chain, certified.cert.pem())?;
    std::fs::write(&key, certified.signing_key.serialize_pem())?;
    let prepare = |node: &mut Process| {
        let mut settings: NodeSettings = read_toml(&node.settings).expect("the settings were just written");
        let Some(web) = &mut settings.web else { return };
        (web.certificate, web.certificate_key) = (Some(chain.clone()), Some(key.clone()));
        settings.message_threads = Some(2);
        write_toml(&node.settings, &settings).expect("the settings can be written");
    };
    let few = Settings { servers: 9, seats: 3, colluders: 2, silent: 1, lanes: 2, axes: 2, ..Settings::default() };
    let plan = Plan { scheme: few.try_into()?, ..Plan::new(folder.join("library"), 3) }.on_free_ports()?;
    let library = Library::start_with(plan, program, &ProgressBar::hidden(), prepare).await?;
    Ok((library, reqwest::Certificate::from_der(certified.cert.der())?))
}

fn resident_bytes(pid: u32) -> Result<f64> {
    let pages = std::fs::read_to_string(format!("/proc/{pid}/statm"))?;
    Ok(pages.split(' ').nth(1).context("no resident size")?.parse::<f64>()? * 4096.0)
}

/// In the program and in the system on its behalf.
fn processor_seconds(pid: u32) -> Result<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
    Ok(ticks / 100.0)
}
