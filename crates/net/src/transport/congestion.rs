//! Which congestion control a node's sockets ask the system for.
//!
//! A connection here is idle, and then has a fold or an answer to send at once. Linux's usual control, cubic, starts
//! slowly again after every idle spell, which costs a fold several round trips. BBR remembers the line's rate.

use std::sync::{Once, OnceLock};

use socket2::SockRef;

/// Overrides a node's settings, so that a benchmark can compare controls on one library.
const VARIABLE: &str = "LANTERNFOLD_CONGESTION_CONTROL";
const USUAL: &str = "bbr";
/// In place of a control's name, this leaves sockets as the system makes them.
#[cfg(target_os = "linux")]
const SYSTEM: &str = "system";

static CHOSEN: OnceLock<String> = OnceLock::new();
static COMPLAINT: Once = Once::new();

/// Names the control for all of this process's sockets, as Linux knows it, or `system`. Call it before there are any.
pub fn choose_congestion_control(name: Option<&str>) {
    chosen_or(name.unwrap_or(USUAL));
}

/// Whether the system has refused the chosen control.
pub fn lacks_congestion_control() -> bool {
    COMPLAINT.is_completed()
}

/// Asks for the chosen control. Connections inherit that of the socket that they were accepted from.
#[cfg(target_os = "linux")]
pub(crate) fn apply(socket: &impl std::os::fd::AsFd) {
    let name = chosen_or(USUAL);
    if name != SYSTEM
        && let Err(error) = SockRef::from(socket).set_tcp_congestion(name.as_bytes())
    {
        COMPLAINT.call_once(|| {
            tracing::info!(%error, "cannot use the congestion control {name}, so distant peers will wait longer");
        });
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn apply<'a>(_: impl Into<SockRef<'a>>) {}

fn chosen_or(name: &str) -> &'static str {
    CHOSEN.get_or_init(|| std::env::var(VARIABLE).unwrap_or_else(|_| name.into()))
}
