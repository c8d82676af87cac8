//! The catalog's blobs at addresses that a browser or a proxy can cache.
//!
//! A pass would spoil that, so knowing a blob's digest stands in for one. Nobody can be charged for such a request, so
//! it never makes the relay ask a server, and all of them share one allowance. A page that is turned away makes a call.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::http::header::CACHE_CONTROL;
use axum::response::{IntoResponse, Response};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Allowance, Service};
use tokio::sync::{Notify, Semaphore};

use super::respond::watched;

const BYTES_PER_SECOND: f64 = 50e6;
/// On their way out at once.
const LEAVING_BYTES: usize = 128 << 20;

pub struct Blobs {
    service: Arc<dyn Service>,
    allowance: Allowance,
    leaving: Arc<Semaphore>,
}

impl Blobs {
    pub fn new(service: Arc<dyn Service>) -> Self {
        Self { service, allowance: Allowance::new(BYTES_PER_SECOND), leaving: Arc::new(Semaphore::new(LEAVING_BYTES)) }
    }

    pub fn get(&self, digest: &Digest, hang_up: Arc<Notify>) -> Response {
        let Some(blob) = self.service.held_blob(digest) else {
            return StatusCode::NOT_FOUND.into_response();
        };
        match self.leaving.clone().try_acquire_many_owned(blob.len() as u32) {
            Ok(permit) if self.allowance.charge(blob.len() as f64).is_ok() => {
                ([(CACHE_CONTROL, "public, max-age=86400, immutable")], watched(blob, permit, hang_up)).into_response()
            }
            _ => StatusCode::SERVICE_UNAVAILABLE.into_response(),
        }
    }
}
