//! When a program has its reply to a read. A peer can time its next request, and a long reply takes longer to make and send.
//!
//! So all of a reply but its last byte is sent within a pause that follows from the request alone, and that byte at the
//! pause's end. A program may go on without reading a body, so its next request also waits, for as long again.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::Method;
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use lanternfold_client::FixedDelay;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Until when requests wait.
#[derive(Clone, Default)]
pub struct Quiet(Arc<Mutex<Option<Instant>>>);

/// A reply that is to be whole at the end of this pause.
pub fn within(delay: FixedDelay, reply: impl IntoResponse) -> Response {
    (axum::Extension(delay), reply).into_response()
}

pub async fn keep(State(Quiet(quiet)): State<Quiet>, request: Request, route: Next) -> Response {
    let (until, is_head) = (*quiet.lock(), request.method() == Method::HEAD);
    if let Some(until) = until {
        sleep_until(until).await;
    }
    let (mut parts, body) = route.run(request).await.into_parts();
    let Some(delay) = parts.extensions.remove::<FixedDelay>() else { return Response::from_parts(parts, body) };
    let (mut most, end) = (to_bytes(body, usize::MAX).await.expect("it is in memory"), delay.end());
    {
        let mut until = quiet.lock();
        *until = Some(end + delay.length()).max(*until);
    }
    // Most programs take these for whole once they have the head.
    if is_head || most.is_empty() || !parts.status.is_success() {
        sleep_until(end).await;
        return Response::from_parts(parts, most.into());
    }
    parts.headers.insert(CONTENT_LENGTH, most.len().into());
    // A copy, so that the rest is freed within the pause.
    let last = most.split_off(most.len() - 1).to_vec();
    let last = async move {
        sleep_until(end).await;
        last.into()
    };
    let pieces = stream::iter([most]).chain(stream::once(last));
    Response::from_parts(parts, Body::from_stream(pieces.map(Ok::<_, Infallible>)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::Duration;

    use axum::Router;
    use axum::http::StatusCode;
    use axum::routing::get;
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;

    use super::*;

    /// When a program that reads no body unless `is_read` has its reply, and when the next request that it makes is served.
    async fn moments(method: Method, status: StatusCode, bytes: usize, is_read: bool) -> (Duration, Duration) {
        let read = async move || within(FixedDelay::for_passing_on(), (status, vec![7; bytes]));
        let routes = Router::new().route("/read", get(read)).route("/next", get(async || ()));
        let room = TowerToHyperService::new(routes.layer(axum::middleware::from_fn_with_state(Quiet::default(), keep)));
        let call = |path| room.call(Request::builder().method(&method).uri(path).body(Body::empty()).unwrap());
        let (began, reply) = (Instant::now(), call("/read").await.unwrap());
        if is_read {
            assert_eq!(to_bytes(reply.into_body(), usize::MAX).await.unwrap(), vec![7; bytes]);
        }
        let whole = began.elapsed();
        call("/next").await.unwrap();
        (whole, began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn every_reply_is_whole_at_the_end_of_its_pause_and_the_next_request_waits_even_if_it_is_not_read() {
        let (pause, ok) = (FixedDelay::for_passing_on().length(), StatusCode::OK);
        let all = [
            moments(Method::GET, ok, 0, true).await,
            moments(Method::GET, ok, 1, true).await,
            moments(Method::GET, ok, 1 << 20, true).await,
            moments(Method::HEAD, ok, 9, false).await,
            moments(Method::GET, StatusCode::NOT_FOUND, 9, false).await,
        ];
        assert_eq!(BTreeSet::from(all), [(pause, 2 * pause)].into());
        assert_eq!(moments(Method::GET, ok, 9, false).await.1, 2 * pause);
    }
}
