//! What a process that reads a document may use. Windows has no such limits, so there only the parent's patience counts.

use std::process::ExitStatus;

#[cfg(unix)]
use rustix::process::{Resource, Rlimit, Signal};

#[cfg(unix)]
fn limits() -> [(Resource, Rlimit); 3] {
    const PROCESSOR_SECONDS: u64 = 20;
    const MEMORY_BYTES: u64 = 1 << 30;
    let limit = |current, maximum| Rlimit { current: Some(current), maximum: Some(maximum) };
    [
        // A core file would leave the document on disk.
        (Resource::Core, limit(0, 0)),
        (Resource::Data, limit(MEMORY_BYTES, MEMORY_BYTES)),
        // At the maximum comes SIGKILL, which could be anybody's. SIGXCPU must come first.
        (Resource::Cpu, limit(PROCESSOR_SECONDS, PROCESSOR_SECONDS + 1)),
    ]
}

/// It also gives up opening files and sockets. Not every system limits memory, so failure is no error.
pub fn confine_self() {
    #[cfg(unix)]
    for (resource, limit) in
        limits().into_iter().chain([(Resource::Nofile, Rlimit { current: Some(0), maximum: Some(0) })])
    {
        _ = rustix::process::setrlimit(resource, limit);
    }
}

/// For a program that is not ours, and so does not confine itself. It must not have been given its input yet.
pub fn confine(_child: &tokio::process::Child) {
    #[cfg(target_os = "linux")]
    if let Some(id) = _child.id().and_then(|id| rustix::process::Pid::from_raw(id as i32)) {
        limits().into_iter().for_each(|(resource, limit)| _ = rustix::process::prlimit(Some(id), resource, limit));
    }
}

/// Whether something other than its document ended a process. A document does so by the limits on time, memory, stack
/// and output, or by a fault in the parser.
#[cfg(unix)]
pub fn was_killed(status: ExitStatus) -> bool {
    use std::os::unix::process::ExitStatusExt;
    const OWN_SIGNALS: [Signal; 8] =
        [Signal::XCPU, Signal::ABORT, Signal::SEGV, Signal::BUS, Signal::PIPE, Signal::ILL, Signal::TRAP, Signal::FPE];
    status.signal().is_some_and(|signal| !OWN_SIGNALS.iter().any(|own| own.as_raw() == signal))
}

#[cfg(not(unix))]
pub fn was_killed(_: ExitStatus) -> bool {
    false
}
