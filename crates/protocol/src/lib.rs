//! What every party agrees on: who is who ([`trust`]), what a library holds ([`catalog`]), the [`messages`], and the
//! two ends that they pass: a [`Peer`] to call and an [`AccessControl`] to be called through.
//!
//! Nothing here opens a socket. The net crate supplies a real [`Network`], and the simulation an unreal one.

#![warn(missing_docs)]

mod access;
mod account;
mod calls;
pub mod catalog;
mod link;
mod members;
pub mod messages;
mod recent;
mod refusal;
pub mod timing;
pub mod trust;
mod versions;

pub use access::{AccessControl, Caller, Observer, Reservation, Service};
pub use account::Allowance;
pub use calls::{Calls, Outgoing};
pub use link::{Health, Link, Network, Peer};
pub use members::{Members, Membership};
pub use recent::Recent;
pub use refusal::Refusal;
pub use versions::{Incompatible, Versions};

/// Runs a long computation without holding up the threads that carry messages.
/// A single-threaded runtime is a simulation's, which must stay deterministic, so there it runs in place.
pub async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    use tokio::runtime::{Handle, RuntimeFlavor};
    if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
        return work();
    }
    match tokio::task::spawn_blocking(work).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and this task with it.
        Err(_) => std::future::pending().await,
    }
}
