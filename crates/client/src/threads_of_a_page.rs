//! A WebAssembly module has one thread.

use lanternfold_protocol::runtime::{AbortHandle, Instant, JoinHandle, sleep_until, spawn};

use crate::{Error, Outage};

pub enum Threads {
    Simulated,
}

pub struct Task<T>(JoinHandle<T>);

pub struct Cancel(AbortHandle);

impl Drop for Cancel {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Threads {
    pub fn have_real_clocks(&self) -> bool {
        true
    }

    pub fn on_network<T: 'static>(&self, work: impl Future<Output = T> + 'static) -> Task<T> {
        Task(spawn(work))
    }

    pub fn on_aiming<T: 'static>(&self, work: impl Future<Output = T> + 'static) -> Task<T> {
        Task(spawn(work))
    }

    pub fn on_opening<T: 'static>(
        &self,
        work: impl FnOnce() -> T + 'static,
        release: impl FnOnce() -> Instant + 'static,
    ) -> Task<T> {
        Task(spawn(async {
            let opened = work();
            sleep_until(release()).await;
            opened
        }))
    }

    pub fn disconnect(&self) {}
}

impl<T> Task<T> {
    pub async fn outcome(self) -> Result<T, Error> {
        self.0.await.map_err(|_| Outage::Disconnected.into())
    }

    pub fn until_dropped(&self) -> Cancel {
        Cancel(self.0.abort_handle())
    }

    pub async fn outcome_or_cancel(self) -> Result<T, Error> {
        let _cancel = self.until_dropped();
        self.outcome().await
    }
}
