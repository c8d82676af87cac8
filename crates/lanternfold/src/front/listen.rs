//! The front's connections, and the bounds on what a stranger can hold.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::body::Body;
use hyper::Request;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use lanternfold_protocol::timing::DRAIN_LIMIT;
use lanternfold_protocol::{Caller, Reservation};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::Routes;

/// Connections on which nobody has been let in. One more displaces the oldest, so that holding them keeps nobody out.
const STRANGERS: usize = 512;
/// The passes that one connection may have on their way in at once, in bytes.
const UNCHECKED_BYTES: usize = 256 << 10;
/// Once the strangers' unfinished passes add up to more, a new connection displaces the one that holds the most. Buffers
/// that are freed and taken again on many threads cost up to twice their size, so a flood must keep few of them.
const STRANGERS_BYTES: usize = 4 << 20;
/// What HTTP/2 lets a caller send ahead of our reading. At a round trip of 30 ms it carries 130 Mbit/s.
const WINDOW_BYTES: u32 = 512 << 10;
const HEAD_BYTES: usize = 16 << 10;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(5);
/// How long a connection may go without a request beginning. Pages refresh more often, so theirs stay open.
const IDLE_LIMIT: Duration = Duration::from_secs(360);

pub struct Connection {
    /// Ends the connection at once.
    pub hang_up: Arc<Notify>,
    pub unchecked_bytes: Semaphore,
    /// One of the connections that a person's account allows, once somebody has been let in.
    permit: Mutex<Option<Reservation>>,
    asked: Notify,
}

impl Connection {
    /// Counts the connection as this caller's, unless it is somebody's already or they have all that they may.
    pub fn note_caller(&self, caller: &Caller) {
        let mut permit = self.permit.lock();
        if permit.is_none() {
            *permit = caller.take_connection().ok();
        }
    }
}

pub async fn serve(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    routes: Arc<Routes>,
    stop: impl Future<Output = ()>,
) {
    let stopping = watch::Sender::new(false);
    let accept = async {
        let mut strangers: VecDeque<Weak<Connection>> = VecDeque::new();
        loop {
            let accepted = listener.accept().await;
            strangers.retain(|stranger| stranger.upgrade().is_some_and(|open| open.permit.lock().is_none()));
            displace_the_heaviest(&mut strangers);
            // A failure is most likely for want of file descriptors.
            if (strangers.len() == STRANGERS || accepted.is_err())
                && let Some(oldest) = strangers.pop_front().and_then(|oldest| oldest.upgrade())
            {
                oldest.hang_up.notify_one();
            }
            let Ok((stream, _)) = accepted else {
                sleep(Duration::from_millis(10)).await;
                continue;
            };
            let (hang_up, permit, asked) = Default::default();
            let connection =
                Arc::new(Connection { hang_up, unchecked_bytes: Semaphore::new(UNCHECKED_BYTES), permit, asked });
            strangers.push_back(Arc::downgrade(&connection));
            let talk = greet(stream, tls.clone(), routes.clone(), connection.clone(), stopping.subscribe());
            tokio::spawn(async move {
                tokio::select! {
                    () = talk => {}
                    () = connection.hang_up.notified() => {}
                }
            });
        }
    };
    tokio::select! {
        () = accept => {}
        () = stop => {}
    }
    drop(listener);
    stopping.send_replace(true);
    _ = timeout(DRAIN_LIMIT, stopping.closed()).await;
}

/// Hangs up on strangers, the oldest of equals first, until their passes fit [`STRANGERS_BYTES`].
fn displace_the_heaviest(strangers: &mut VecDeque<Weak<Connection>>) {
    let held = |stranger: &Weak<Connection>| {
        stranger.upgrade().map_or(0, |open| UNCHECKED_BYTES - open.unchecked_bytes.available_permits())
    };
    while strangers.iter().map(held).sum::<usize>() > STRANGERS_BYTES {
        let heaviest = (0..strangers.len()).rev().max_by_key(|&at| held(&strangers[at]));
        if let Some(open) = heaviest.and_then(|at| strangers.remove(at)?.upgrade()) {
            open.hang_up.notify_one();
        }
    }
}

async fn greet(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    routes: Arc<Routes>,
    connection: Arc<Connection>,
    stopping: watch::Receiver<bool>,
) {
    _ = stream.set_nodelay(true);
    let Some(tls) = tls else { return talk(stream, routes, connection, stopping).await };
    if let Ok(Ok(stream)) = timeout(HANDSHAKE_LIMIT, tls.accept(stream)).await {
        talk(stream, routes, connection, stopping).await;
    }
}

async fn talk(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    routes: Arc<Routes>,
    connection: Arc<Connection>,
    mut stopping: watch::Receiver<bool>,
) {
    let mut http = auto::Builder::new(TokioExecutor::new());
    // Without `writev` a reply would be copied, and its reservation released before it had left.
    http.http1().max_buf_size(HEAD_BYTES).writev(true);
    http.http2()
        .timer(TokioTimer::new())
        .max_concurrent_streams(64)
        .max_header_list_size(HEAD_BYTES as u32)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES);
    let service = service_fn(|request: Request<Incoming>| {
        let (routes, connection) = (routes.clone(), connection.clone());
        connection.asked.notify_one();
        async move { Ok::<_, Infallible>(routes.answer(request.map(Body::new), connection).await) }
    });
    let idle = async { while timeout(IDLE_LIMIT, connection.asked.notified()).await.is_ok() {} };
    let mut serving = pin!(http.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        _ = &mut serving => return,
        _ = stopping.wait_for(|&stopping| stopping) => {}
        () = idle => {}
    }
    serving.as_mut().graceful_shutdown();
    _ = timeout(DRAIN_LIMIT, serving).await;
}
