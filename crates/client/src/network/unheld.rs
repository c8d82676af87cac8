//! Asking a librarian whether the servers still hold some documents.

use std::sync::atomic::Ordering::Relaxed;

use lanternfold_net::gather::quorum::any_of;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{GetUnheld, ShortKeys};
use lanternfold_protocol::runtime::{Instant, sleep, timeout};
use lanternfold_protocol::timing::{
    RETRY_PAUSE, WRITER_CALL_LIMIT, WRITER_PATIENCE, WRITER_PATIENCE_IN_DOUBT, WRITER_SHORT_PATIENCE,
};

use super::NetworkHalf;
use super::librarians::{in_office, is_silence};
use crate::{Error, Outage};

impl NetworkHalf {
    /// Any librarian will do.
    pub async fn unheld(&self, asked: GetUnheld) -> Result<ShortKeys, Error> {
        let started = Instant::now();
        loop {
            let members = self.members();
            let mut librarians = Vec::from_iter(in_office(&members).map(|at| &members.librarians[at]));
            let first = self.librarian.load(Relaxed) % librarians.len().max(1);
            librarians.rotate_left(first);
            let replied = any_of(librarians, WRITER_SHORT_PATIENCE, |librarian| librarian.call(asked.clone()));
            let refusal = match timeout(WRITER_CALL_LIMIT, replied).await.unwrap_or(Err(Refusal::Broken)) {
                Ok(keys) => return Ok(keys),
                Err(refusal) => refusal,
            };
            let is_busy = matches!(refusal, Refusal::Busy | Refusal::Throttled | Refusal::Behind);
            if started.elapsed() > if is_busy { WRITER_PATIENCE_IN_DOUBT } else { WRITER_PATIENCE } {
                return Err(if is_silence(&refusal) { Outage::NoLibrarian.into() } else { refusal.into() });
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
