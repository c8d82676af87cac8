//! Measuring the machine under a node.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lanternfold_front::Front;
use lanternfold_protocol::trust::{Digest, Role, unix_seconds};
use lanternfold_protocol::vitals::{DiskSpace, Machine, Vitals};
use lanternfold_protocol::{Refusal, offload};
use parking_lot::Mutex;

use super::library_health::PAUSE;
use crate::settings::NodeSettings;

/// Gives a node's vitals without waiting for anything, since its status is asked for many times a second.
pub struct Gauges {
    folder: PathBuf,
    disk: Mutex<Option<DiskSpace>>,
    front: Option<Arc<Front>>,
    register: Option<Digest>,
    memory_kib: Option<u64>,
    /// When it was last told of a backup, and the file that has this.
    backed_up: (Mutex<Option<u64>>, PathBuf),
}

impl Gauges {
    /// For a node with these settings, and this front.
    pub fn new(settings: &NodeSettings, role: Role, front: Option<Arc<Front>>) -> Arc<Self> {
        // A relay writes nothing but its roster.
        let folder = if settings.data.exists() { &settings.data } else { &settings.roster }.clone();
        let register = (role == Role::Librarian).then(|| place_of_register(settings));
        let note = settings.roster.with_file_name("backed-up-at");
        let backed_up = (Mutex::new(read_to_string(&note).ok().and_then(|time| time.trim().parse().ok())), note);
        let disk = Mutex::new(disk_space(&folder));
        Arc::new(Self { disk, folder, front, register, memory_kib: memory_kib(), backed_up })
    }

    /// Measures the disk now and then, for ever.
    pub async fn run(self: Arc<Self>) {
        loop {
            tokio::time::sleep(PAUSE).await;
            let folder = self.folder.clone();
            let disk = offload(move || disk_space(&folder)).await;
            *self.disk.lock() = disk;
        }
    }

    /// The latest readings.
    pub fn read(&self) -> Vitals {
        Vitals {
            clock_unix_seconds: unix_seconds(),
            disk: *self.disk.lock(),
            certificate_ends_unix_seconds: self.front.as_deref().and_then(Front::certificate_end),
            lacks_provider: self.front.as_deref().is_some_and(Front::lacks_provider),
            lacks_congestion_control: lanternfold_net::transport::lacks_congestion_control(),
            lacks_huge_pages: lanternfold_server::scan::lacks_huge_pages(),
            register: self.register,
            memory_kib: self.memory_kib,
            backed_up_unix_seconds: *self.backed_up.0.lock(),
        }
    }
}

impl Machine for Gauges {
    fn vitals(&self) -> Vitals {
        self.read()
    }

    fn note_backup(&self) -> Result<(), Refusal> {
        let ((time, note), now) = (&self.backed_up, unix_seconds());
        *time.lock() = Some(now);
        let noted = lanternfold_disk::replace_for_owner(note, format!("{now}\n").as_bytes());
        noted.map_err(|error| Refusal::Unavailable(format!("cannot note the backup: {error}")))
    }
}

#[cfg(not(unix))]
fn disk_space(_: &Path) -> Option<DiskSpace> {
    None
}

#[cfg(unix)]
fn disk_space(path: &Path) -> Option<DiskSpace> {
    let space = rustix::fs::statvfs(path).ok()?;
    let mib = |blocks: u64| blocks.saturating_mul(space.f_frsize) >> 20;
    Some(DiskSpace { free_mib: mib(space.f_bavail), size_mib: mib(space.f_blocks) })
}

/// The least of the machine's memory, and the limits of this process and of its control groups.
pub(crate) fn memory_kib() -> Option<u64> {
    let field =
        |file, name| Some(read_to_string(file).ok()?.lines().find_map(|line| line.strip_prefix(name))?.to_owned());
    let machine = field("/proc/meminfo", "MemTotal:").and_then(|rest| rest.split_whitespace().next()?.parse().ok());
    let group = Path::new("/sys/fs/cgroup").join(field("/proc/self/cgroup", "0::/").unwrap_or_default());
    let limit = |group: &Path| read_to_string(group.join("memory.max")).ok()?.trim().parse().ok();
    let limits = group.ancestors().filter_map(limit);
    #[cfg(unix)]
    let limits = limits.chain(rustix::process::getrlimit(rustix::process::Resource::Data).current);
    limits.map(|bytes: u64| bytes >> 10).chain(machine).min()
}

/// A file is shared only by librarians of one machine. Any etcd counts as the same, since one can have many addresses.
fn place_of_register(settings: &NodeSettings) -> Digest {
    if settings.etcd.is_some() {
        return Digest::of(b"etcd");
    }
    let machine = read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let folder = settings.data.canonicalize().unwrap_or(settings.data.clone());
    Digest::of(format!("{machine}{}", folder.display()).as_bytes())
}
