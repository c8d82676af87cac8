//! The reading room: a page and an HTTP API on loopback, through which people and programs use a library.
//!
//! `guard` admits requests, `api` and the built page answer them, and `backend` alone speaks to the library. Searches
//! go to the `search_index` and uploaded PDFs to `pdf`, neither of which can reach the network.
//! `docs/reading-room.md` is the guide.

#![warn(missing_docs)]

mod api;
mod backend;
mod exact;
pub mod forward;
mod guard;
mod library;
mod pace;
mod problem;
mod scope;
mod search_index;
mod tag;

use std::convert::Infallible;
use std::ffi::OsString;
use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::response::Redirect;
use axum::routing::get;
use axum::serve::Listener;
pub use guard::{Token, WeakToken};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use lanternfold_intake::pdf;
pub use library::{Library, MoveOrder, Status};
use tokio::net::TcpListener;

/// PDFs that the room parses at a time.
const PDFS_AT_ONCE: usize = 2;

/// How a [`Room`] is served.
pub struct Settings {
    /// Where to listen: [`unforeseeable_host`] if a browser is to come. Port 0 takes any free one.
    pub listen: SocketAddrV4,
    /// The secret that every request's address must hold.
    pub token: Token,
    /// With which every response proves that it is this room's.
    pub secret: forward::Secret,
    /// The wait between refreshes of the catalog and the status.
    pub refresh_period: Duration,
    /// A program and its arguments that calls [`pdf::run_job`].
    pub pdf_command: Vec<OsString>,
    /// The page and the routes that it calls.
    pub page: Router,
}

/// One of the 16 million loopback addresses, at random.
///
/// While no room runs, another user of the machine can listen where one will, and leave a service worker in this user's
/// browser, which would then stand in for the page. It takes knowing the origin beforehand. A random name under
/// `localhost` would be harder still to guess, but Python and many other programs cannot resolve one.
pub fn unforeseeable_host() -> Ipv4Addr {
    Ipv4Addr::new(127, rand::random_range(1..=254), rand::random(), rand::random_range(1..=254))
}

/// A reading room that is bound to its port, and has yet to serve.
pub struct Room {
    listener: TcpListener,
    address: String,
    router: Router,
    backend: Arc<backend::Backend>,
    refresh_period: Duration,
}

impl Room {
    /// Takes the port on loopback.
    pub async fn bind(library: Arc<dyn Library>, settings: Settings) -> io::Result<Self> {
        let Settings { listen, token, secret, refresh_period, pdf_command, page } = settings;
        let listener = TcpListener::bind(listen).await?;
        let local = listener.local_addr()?;
        let root = format!("/{}", token.as_str());
        let body_bytes = library.limits().document_bytes();
        let backend = backend::Backend::new(library, pdf::Sandbox::new(pdf_command, PDFS_AT_ONCE));
        let guard = Arc::new(guard::Guard { local, token });
        let routes = api::router(&root, backend.clone(), body_bytes)
            .nest_service(&format!("{root}/"), page)
            .route(&root, get(Redirect::temporary(&format!("{root}/"))))
            .layer(axum::middleware::from_fn_with_state(secret, forward::prove));
        // The guard stands before the routing, whose answers would otherwise tell a right token from a wrong one.
        let router =
            Router::new().fallback_service(routes).layer(axum::middleware::from_fn_with_state(guard, guard::check));
        Ok(Self { listener, address: format!("http://{local}{root}/"), router, backend, refresh_period })
    }

    /// The page's address, and the root of the API. It holds the token, so it is a secret.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// Serves until dropped.
    pub async fn serve(self) -> io::Result<()> {
        tokio::select! {
            never = accept(self.listener, self.router) => match never {},
            () = self.backend.keep_current(self.refresh_period) => Ok(()),
        }
    }
}

/// Not `axum::serve`, which waits for ever for a request's head, and so for anyone on this machine who has no token.
async fn accept(mut listener: TcpListener, router: Router) -> Infallible {
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(Duration::from_secs(30));
    loop {
        let (stream, _) = Listener::accept(&mut listener).await;
        // Or a reply's last byte could wait for the others to be acknowledged.
        _ = stream.set_nodelay(true);
        tokio::spawn(http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router.clone())));
    }
}
