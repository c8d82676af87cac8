//! Where the long documents of an import wait for others of their size, so that a commit finds enough to fill a row.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternfold_protocol::timing::CHORE_PAUSE;
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::sleep;

/// By size.
pub struct Company<T>(Mutex<BTreeMap<usize, Arc<Mutex<Waiting<T>>>>>);

struct Waiting<T> {
    all: Vec<T>,
    arrivals: u64,
}

impl<T> Default for Company<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Send + 'static> Company<T> {
    /// Passes those of one size on to the `queue` together: once there are `enough`, or no more have come for a while.
    pub fn join(&self, size: usize, one: T, enough: usize, queue: &UnboundedSender<T>) {
        let none = || Arc::new(Mutex::new(Waiting { all: Vec::new(), arrivals: 0 }));
        let (of_size, queue) = (self.0.lock().entry(size).or_insert_with(none).clone(), queue.clone());
        let pass_on = move |waiting: &mut Waiting<T>| waiting.all.drain(..).for_each(|one| _ = queue.send(one));
        let mut waiting = of_size.lock();
        waiting.all.push(one);
        waiting.arrivals += 1;
        if waiting.all.len() >= enough {
            return pass_on(&mut waiting);
        }
        let (arrivals, of_size) = (waiting.arrivals, of_size.clone());
        tokio::spawn(async move {
            sleep(CHORE_PAUSE).await;
            let mut waiting = of_size.lock();
            if waiting.arrivals == arrivals {
                pass_on(&mut waiting);
            }
        });
    }
}
