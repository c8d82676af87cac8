//! The front's connections, and the bounds on what a stranger can hold.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;

use axum::body::Body;
use futures::FutureExt;
use hyper::Request;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use lanternfold_net::transport::{Strangers, Visitor};
use lanternfold_protocol::timing::{STRAGGLER_LIMIT, STRANGER_LIMIT};
use lanternfold_protocol::{Caller, Refusal, Reservation};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::Front;

/// What one connection's requests may hold while no account answers for them.
const UNCHECKED_BYTES: usize = 512 << 10;
/// What a request takes before any of its body has come: a task, and its stream's state.
const REQUEST_BYTES: usize = 6 << 10;
/// What HTTP/2 lets a caller send ahead of our reading. At a round trip of 30 ms it carries 130 Mbit/s.
const WINDOW_BYTES: u32 = 512 << 10;
const HEAD_BYTES: usize = 16 << 10;
/// Under HTTP/2 a byte on the wire can stand for a header that takes 150 in memory, in 64 requests at once.
const HTTP2_HEAD_BYTES: u32 = 4 << 10;

pub struct Connection {
    pub visitor: Visitor,
    unchecked_bytes: Mutex<usize>,
    /// One of the connections that a person's account allows, once somebody has been let in.
    permit: Mutex<Option<Reservation>>,
}

/// The memory of a request that no account answers for yet. It counts against its connection until this is dropped.
pub struct Unchecked {
    connection: Arc<Connection>,
    bytes: usize,
}

impl Connection {
    /// Counts the connection as this caller's, unless it is somebody's already or they have all that they may.
    pub fn note_caller(&self, caller: &Caller) {
        let mut permit = self.permit.lock();
        if permit.is_none() {
            *permit = caller.take_connection().ok().inspect(|_| self.visitor.note_known());
        }
    }

    /// Counts a request that has just begun.
    pub fn begin_request(self: &Arc<Self>) -> Result<Unchecked, Refusal> {
        let mut unchecked = Unchecked { connection: self.clone(), bytes: 0 };
        unchecked.grow(REQUEST_BYTES).map(|()| unchecked)
    }
}

impl Unchecked {
    pub fn grow(&mut self, bytes: usize) -> Result<(), Refusal> {
        let mut held = self.connection.unchecked_bytes.lock();
        if *held + bytes > UNCHECKED_BYTES {
            return Err(Refusal::Busy);
        }
        *held += bytes;
        self.bytes += bytes;
        self.connection.visitor.note_holding(*held);
        Ok(())
    }
}

impl Drop for Unchecked {
    fn drop(&mut self) {
        let mut held = self.connection.unchecked_bytes.lock();
        *held -= self.bytes;
        self.connection.visitor.note_holding(*held);
    }
}

/// Runs a connection's HTTP/2 requests, but not those that were read together with the one that displaced it.
#[derive(Clone)]
struct Tasks(Arc<Connection>);

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for Tasks {
    fn execute(&self, request: F) {
        if !self.0.visitor.is_displaced() {
            tokio::spawn(request);
        }
    }
}

pub async fn serve(listener: TcpListener, tls: Option<TlsAcceptor>, front: Arc<Front>, stop: impl Future<Output = ()>) {
    let stopping = watch::Sender::new(false);
    let accept = async {
        let strangers = Strangers::new();
        loop {
            let (stream, visitor) = strangers.accept(&listener).await;
            let connection = Arc::new(Connection { visitor, unchecked_bytes: Mutex::new(0), permit: Mutex::new(None) });
            let (tls, front, stopping) = (tls.clone(), front.clone(), stopping.subscribe());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = greet(stream, tls, front, connection.clone(), stopping) => {}
                    // Second, so that a connection which displaces itself is gone before the next one is read.
                    () = connection.visitor.hang_up.notified() => {}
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
    _ = timeout(STRAGGLER_LIMIT, stopping.closed()).await;
}

async fn greet(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    front: Arc<Front>,
    connection: Arc<Connection>,
    stopping: watch::Receiver<bool>,
) {
    _ = stream.set_nodelay(true);
    // Each stage is boxed, or a connection would have the memory of all of them for as long as it is open.
    let Some(tls) = tls else { return Box::pin(talk(stream, front, connection, stopping)).await };
    let handshake = Box::pin(async {
        connection.visitor.pay_for_handshake(&stream).await;
        tls.accept(stream).await.map(Box::new)
    });
    if let Ok(Ok(stream)) = timeout(STRANGER_LIMIT, handshake).await {
        Box::pin(talk(stream, front, connection, stopping)).await;
    }
}

async fn talk(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    front: Arc<Front>,
    connection: Arc<Connection>,
    mut stopping: watch::Receiver<bool>,
) {
    let mut http = auto::Builder::new(Tasks(connection.clone()));
    // Without `writev` a reply would be copied, and its reservation released before it had left.
    http.http1().max_buf_size(HEAD_BYTES).writev(true);
    http.http2()
        .timer(TokioTimer::new())
        .max_concurrent_streams(64)
        .max_header_list_size(HTTP2_HEAD_BYTES)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES);
    let service = service_fn(|request: Request<Incoming>| {
        front.clone().answer(request.map(Body::new), connection.clone()).map(Ok::<_, Infallible>)
    });
    let mut serving = pin!(http.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        _ = &mut serving => return,
        _ = stopping.wait_for(|&stopping| stopping) => {}
    }
    serving.as_mut().graceful_shutdown();
    _ = timeout(STRAGGLER_LIMIT, serving).await;
}
