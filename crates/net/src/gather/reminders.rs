//! Telling servers that have started again how far the library had come.
//!
//! Relays and librarians keep nothing on disk, so one that has run on was not restored with the rest. If it was paused or cut
//! off while they started, nobody could ask it, and so it speaks up by itself.

use std::collections::BTreeMap;

use lanternfold_protocol::Peer;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{Remind, Status};
use lanternfold_protocol::runtime::timeout;
use lanternfold_protocol::timing::LARGE_CALL;
use lanternfold_protocol::trust::PublicKey;
use parking_lot::Mutex;

/// What one relay or librarian has seen, and whom it has yet to hold to it.
#[derive(Default)]
pub struct Reminders {
    newest: Mutex<Option<Head>>,
    servers: Mutex<BTreeMap<PublicKey, Run>>,
}

struct Run {
    /// Tells one process of the server from the next.
    series: [u8; 8],
    /// What it has yet to show that it holds. No later head takes its place, since that may be of another history.
    due: Option<Head>,
}

impl Reminders {
    /// Most servers have this head.
    pub fn note(&self, head: Head) {
        *self.newest.lock() = Some(head);
    }

    /// For when the next head that is noted may not follow from the last.
    pub fn hold_all_to_the_newest(&self) {
        let newest = *self.newest.lock();
        self.servers.lock().values_mut().for_each(|run| run.due = run.due.or(newest));
    }

    /// Reminds a server if its `status` shows that it has started again, and then at each call until it has that head.
    pub async fn see_to(&self, server: &Peer, status: &Status) {
        let (key, newest) = (server.node.key, *self.newest.lock());
        let due = status.sealing_key.and_then(|offer| {
            let (series, mut servers) = (offer.issue.series, self.servers.lock());
            let run = servers.entry(key).or_insert(Run { series, due: None });
            if run.series != series {
                *run = Run { series, due: run.due.or(newest) };
            }
            run.due
        });
        if let Some(head) = due
            && timeout(LARGE_CALL, server.call(Remind(head))).await.is_ok_and(|reply| reply.is_ok())
        {
            self.servers.lock().entry(key).and_modify(|run| run.due = None);
        }
    }
}
