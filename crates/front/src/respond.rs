//! A call's response: signs of life, and then the reply or the refusal.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::FutureExt;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::timing::{self, SEND_LIMIT};
use lanternfold_protocol::trust::encoding::encode;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{sleep, timeout};

const BEAT: u8 = 0;
const REPLY: u8 = 1;
const REFUSAL: u8 = 2;
/// A reply up to this long needs no watching: the limit on a connection's streams bounds how many can wait.
const SHORT_REPLY_BYTES: usize = 4 << 10;
/// The second asks a reverse proxy not to hold the signs of life back.
const HEADERS: [(&str, &str); 2] = [("content-type", "application/octet-stream"), ("x-accel-buffering", "no")];

/// Why a call was not carried out.
#[derive(Debug)]
pub struct Rejection(pub StatusCode, pub Refusal);

impl Rejection {
    /// Signing in again would help.
    pub fn expired(why: &str) -> Self {
        Self(StatusCode::UNAUTHORIZED, Refusal::Denied(why.into()))
    }

    /// Signing in again would not help.
    pub fn forbidden(why: &str) -> Self {
        Refusal::Denied(why.into()).into()
    }

    /// With the refusal in its body.
    pub fn into_response(self) -> Response {
        let (header, body) = frame(Err(self.1));
        (self.0, HEADERS, [header, body].concat()).into_response()
    }
}

impl From<Refusal> for Rejection {
    fn from(refusal: Refusal) -> Self {
        let status = match refusal {
            Refusal::Denied(_) => StatusCode::FORBIDDEN,
            Refusal::Incompatible(_) => StatusCode::UPGRADE_REQUIRED,
            Refusal::Broken => StatusCode::REQUEST_TIMEOUT,
            Refusal::Malformed | Refusal::Invalid(_) => StatusCode::BAD_REQUEST,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self(status, refusal)
    }
}

/// Responds at once, with a beat whenever one is due and `is_alive`, until the outcome follows. The work is dropped if
/// the caller goes away. `held` is kept until the last byte has left.
pub fn stream(
    outcome: impl Future<Output = Result<Bytes, Refusal>> + Send + 'static,
    is_alive: impl Fn() -> bool + Send + 'static,
    held: impl Send + 'static,
    hang_up: Arc<Notify>,
) -> Response {
    let mut outcome = Box::pin(outcome);
    // Most calls are answered at once, and then need no task and no timer.
    if let Some(outcome) = outcome.as_mut().now_or_never() {
        let chunks = match frame(outcome) {
            (header, body) if body.len() <= SHORT_REPLY_BYTES => vec![[header, body].concat().into()],
            (header, body) => vec![header, watched(body, held, hang_up)],
        };
        let chunks = futures::stream::iter(chunks.into_iter().map(Ok::<_, Infallible>));
        return (HEADERS, Body::from_stream(chunks)).into_response();
    }
    let (chunks, mut body) = mpsc::channel(3);
    // A task of its own, or a caller who stopped reading could freeze its retrieval while that holds a place.
    tokio::spawn(async move {
        let outcome = loop {
            tokio::select! {
                biased;
                () = chunks.closed() => return,
                outcome = &mut outcome => break outcome,
                // Beats leave room for the outcome's two chunks.
                () = sleep(timing::BEAT) => if chunks.capacity() > 2 && is_alive() {
                    _ = chunks.try_send(Bytes::from_static(&[BEAT]));
                }
            }
        };
        let (header, body) = frame(outcome);
        _ = chunks.try_send(header);
        _ = chunks.try_send(watched(body, held, hang_up));
    });
    let body =
        futures::stream::poll_fn(move |context| body.poll_recv(context).map(|next| next.map(Ok::<_, Infallible>)));
    (HEADERS, Body::from_stream(body)).into_response()
}

/// The same bytes, which keep `held` until they have left. If that takes too long, the connection is ended.
pub fn watched(bytes: Bytes, held: impl Send + 'static, hang_up: Arc<Notify>) -> Bytes {
    struct Leaving<T>(Bytes, T);

    impl<T> AsRef<[u8]> for Leaving<T> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    let (leaving, left) = oneshot::channel::<()>();
    let limit = SEND_LIMIT.max(timing::time_for(bytes.len() as u64, timing::SLOWEST_LINE));
    tokio::spawn(async move {
        if timeout(limit, left).await.is_err() {
            hang_up.notify_one();
        }
    });
    Bytes::from_owner(Leaving(bytes, (held, leaving)))
}

fn frame(outcome: Result<Bytes, Refusal>) -> (Bytes, Bytes) {
    let (kind, body) = outcome.map_or_else(|refusal| (REFUSAL, encode(&refusal).into()), |reply| (REPLY, reply));
    ([&[kind][..], &(body.len() as u32).to_le_bytes()].concat().into(), body)
}
