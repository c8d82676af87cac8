//! What an operator's monitoring sees of one node: `/metrics`, `/health` and `/ready`.
//!
//! No node knows a retrieval's target, so no metric can hold one. Nor does any say who asked: labels come from fixed
//! lists, never from a caller. A request costs one histogram entry, and the rest is read when it is scraped.

mod http;
mod library_health;
mod requests;
mod vitals;
mod waits;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::response::{IntoResponse, Response};
use hyper::StatusCode;
use hyper::header::CONTENT_TYPE;
use lanternfold_protocol::messages::{GetStatus, State, Status};
use lanternfold_protocol::scanning::WorkerState;
use lanternfold_protocol::trust::encoding::{FORMAT, decode};
use lanternfold_protocol::trust::{PublicKey, Role};
use lanternfold_protocol::vitals::DiskSpace;
use lanternfold_protocol::{AccessControl, Membership, Service, Versions};
use lanternfold_server::LocalPiece;
use lanternfold_server::scan::{Scan, Totals};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use crate::monitor::library_health::LibraryHealth;
use crate::monitor::requests::Requests;
pub use crate::monitor::vitals::Gauges;
pub(crate) use crate::monitor::vitals::memory_kib;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Collects one node's metrics and serves them.
pub struct Monitor {
    key: PublicKey,
    membership: Arc<Membership>,
    service: Arc<dyn Service>,
    scan: Option<Arc<dyn Scan<LocalPiece>>>,
    gauges: Arc<Gauges>,
    requests: Arc<Requests>,
    library_health: Mutex<Option<LibraryHealth>>,
    stopping: AtomicBool,
}

impl Monitor {
    /// For the node with this key. Counts what passes its access control from now on.
    pub fn new(
        key: PublicKey,
        membership: Arc<Membership>,
        service: Arc<dyn Service>,
        scan: Option<Arc<dyn Scan<LocalPiece>>>,
        gauges: Arc<Gauges>,
        access: &AccessControl,
    ) -> Arc<Self> {
        let (requests, library_health, stopping) =
            (Arc::new(Requests::default()), Mutex::default(), AtomicBool::default());
        access.observe(requests.clone());
        Arc::new(Self { key, membership, service, scan, gauges, requests, library_health, stopping })
    }

    /// Serves the pages for ever.
    pub async fn run(self: Arc<Self>, listener: TcpListener) {
        let monitor = self.clone();
        let page = move |path: String| monitor.clone().page(path);
        tokio::join!(http::serve(listener, page), library_health::watch(&self.membership, &self.library_health));
    }

    /// The node is letting its last requests finish, and is not ready for more.
    pub fn note_stopping(&self) {
        self.stopping.store(true, Relaxed);
    }

    async fn page(self: Arc<Self>, path: String) -> Response {
        let reply = self.service.clone().handle(GetStatus.into()).await;
        let status: Status = reply.ok().and_then(|reply| decode(&reply).ok()).unwrap_or_default();
        match (path.as_str(), self.why_not_ready(&status)) {
            ("/metrics", why) => ([(CONTENT_TYPE, OPEN_METRICS)], self.metrics(&status, why.is_none())).into_response(),
            ("/health", _) => "alive\n".into_response(),
            ("/ready", None) => "ready\n".into_response(),
            ("/ready", Some(why)) => (StatusCode::SERVICE_UNAVAILABLE, why + "\n").into_response(),
            _ => (StatusCode::NOT_FOUND, "there are /metrics, /health and /ready\n").into_response(),
        }
    }

    fn why_not_ready(&self, status: &Status) -> Option<String> {
        Some(match status.state {
            _ if self.stopping.load(Relaxed) => "stopping".into(),
            _ if self.membership.members().role_of(&self.key).is_none() => "retired".into(),
            State::Starting => status.trouble.as_ref().map_or("starting".into(), |why| format!("starting: {why}")),
            State::CatchingUp if let (0, Some(why)) = (status.missing_pieces, &status.trouble) => {
                format!("catching up: {why}")
            }
            State::CatchingUp => format!("catching up, with {} pieces to go", status.missing_pieces),
            State::Blocked => format!("blocked: {}", status.trouble.as_deref().unwrap_or("see the log")),
            // It answers queries, but whoever waits for it before replacing the next disk must go on waiting.
            State::Ready if status.lacks_volumes() => {
                format!("catching up, with {} pieces to go", status.missing_pieces)
            }
            State::Ready
                if self.membership.members().role_of(&self.key) == Some(Role::Relay) && status.has_failing_probes() =>
            {
                format!("retrievals fail: {}", status.trouble.as_deref()?)
            }
            State::Ready => format!("not for pages: {}", self.gauges.read().front_trouble()?),
        })
    }

    fn metrics(&self, status: &Status, is_ready: bool) -> String {
        let mut registry = Registry::with_prefix("lanternfold");
        self.requests.register(&mut registry);
        let (wire, folder) = (Versions::wire().to_string(), Versions::folder().to_string());
        let build =
            [("build", crate::BUILD.into()), ("wire", wire), ("folder", folder), ("format", FORMAT.to_string())];
        registry.register("build", "The program that runs here, and its versions", Info::new(build));
        let mut gauge = |name, help, value: i64| registry.register(name, help, ConstGauge::new(value));
        gauge("ready", "Whether /ready says so", is_ready.into());
        gauge("blocked", "Whether the node needs its operator", (status.state == State::Blocked).into());
        gauge("roster_version", "The roster in force here", status.roster as i64);
        gauge("snapshot", "The newest snapshot applied here", status.applied as i64);
        gauge("missing_pieces", "Pieces that a server has yet to rebuild", status.missing_pieces as i64);
        gauge("sealing_key_age_seconds", "The age of the oldest that a server holds", status.oldest_key_seconds as i64);
        gauge("lying_servers", "Servers that a relay has caught answering wrongly", status.liars.len() as i64);
        gauge("archive_percent", "How full a librarian finds the room for versions", status.archive_percent as i64);
        gauge(
            "library_entries",
            "Documents and blocks of the index, as a librarian counts them",
            status.entries as i64,
        );
        gauge(
            "library_scanned_bytes",
            "What a plain retrieval covers, as a librarian counts it",
            status.scanned_bytes as i64,
        );
        let vitals = self.gauges.read();
        let unindexed =
            status.unindexed_since_unix_seconds.map_or(0, |since| vitals.clock_unix_seconds.saturating_sub(since));
        gauge("text_index_lag_seconds", "How long a librarian has seen a write wait to be indexed", unindexed as i64);
        gauge(
            "provider_unreachable",
            "Whether the front failed to fetch the provider's keys",
            vitals.lacks_provider.into(),
        );
        gauge(
            "congestion_control_refused",
            "Whether Linux refused the one asked for",
            vitals.lacks_congestion_control.into(),
        );
        let backed_up = vitals.backed_up_unix_seconds.unwrap_or(0);
        gauge("last_backup_timestamp_seconds", "When it was last told of a backup, or 0", backed_up as i64);
        gauge("huge_pages_refused", "Whether Linux gives the shard none", vitals.lacks_huge_pages.into());
        if let Some(DiskSpace { free_mib, size_mib }) = vitals.disk {
            gauge("disk_free_bytes", "Room left where the node writes", (free_mib << 20) as i64);
            gauge("disk_size_bytes", "The size of that file system", (size_mib << 20) as i64);
        }
        if let Some(end) = vitals.certificate_ends_unix_seconds {
            gauge(
                "certificate_seconds_left",
                "Until the front's certificate ends",
                end as i64 - vitals.clock_unix_seconds as i64,
            );
        }
        if let Some(LibraryHealth { spare_failures, servers_out, newest, clock_offset_seconds, has_usual_build }) =
            *self.library_health.lock()
        {
            gauge("clock_offset_seconds", "How far this clock is ahead of most servers'", clock_offset_seconds);
            gauge("build_differs", "Whether most servers run another build", (!has_usual_build).into());
            gauge("spare_failures", "Further servers that the library can lose, as seen from here", spare_failures);
            gauge("servers_out", "Shares that have no ready server, as seen from here", servers_out);
            gauge("lag_snapshots", "Snapshots behind the newest seen", newest.saturating_sub(status.applied) as i64);
        }
        if let Some(scan) = &status.scan {
            gauge("workers", "The workers that a server has listed", scan.workers.len() as i64);
            gauge("workers_serving", "Those that hold their part and answer", scan.count(WorkerState::Serving) as i64);
            gauge("workers_spare", "How many more can be lost with no pause", scan.spare_workers.into());
            if let Some(percent) = scan.headroom_percent {
                gauge("scan_headroom_percent", "How much of the scan's estimated capacity is unused", percent.into());
            }
        }
        if let Some(Totals { bytes_read, multiply_adds, busy, card_faults, card_bytes, wrong_sums }) =
            self.scan.as_ref().map(|scan| scan.totals())
        {
            gauge("scan_card_bytes", "Memory taken on a graphics card", card_bytes as i64);
            let mut counter = |name, help, value: f64| registry.register(name, help, ConstCounter::new(value));
            counter("scan_read_bytes", "Bytes of the shard scanned", bytes_read as f64);
            counter("scan_query_bytes", "Bytes scanned, times the queries in their batch", multiply_adds as f64);
            counter("scan_busy_seconds", "Time spent scanning, over all threads", busy.as_secs_f64());
            counter("scan_card_faults", "Times that a graphics card was wrong, lost or full", card_faults as f64);
            counter("workers_wrong_sums", "Workers' sums that failed their check", wrong_sums as f64);
        }
        waits::register(&mut registry, &status.waits);
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
        text
    }
}
