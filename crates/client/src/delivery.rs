//! What came back for a retrieval, still unread. It holds no link to anyone, so nothing can be sent because of what it
//! turns out to contain.

use std::pin::Pin;

use futures::future::{MaybeDone, maybe_done};
use lanternfold_gather::Gathered;
use lanternfold_protocol::messages::Fold;
use tokio::sync::oneshot;

use crate::retrieval::Opener;
use crate::{Error, Retrieved};

/// The replies to one retrieval, yet to be decoded and verified.
pub struct Delivery {
    opener: Opener,
    replies: Replies,
}

enum Replies {
    Folds(Vec<Fold>),
    /// Each slice's first answers, and later all of them.
    Answers(Vec<Gathered>, MaybeDone<oneshot::Receiver<Vec<Witnessed>>>),
}

/// One slice's answers, and the address of each one's server.
type Witnessed = (Gathered, Vec<(usize, String)>);

impl Delivery {
    pub(crate) fn of_folds(opener: Opener, folds: Vec<Fold>) -> Self {
        Self { opener, replies: Replies::Folds(folds) }
    }

    pub(crate) fn of_answers(opener: Opener, first: Vec<Gathered>, all: oneshot::Receiver<Vec<Witnessed>>) -> Self {
        Self { opener, replies: Replies::Answers(first, maybe_done(all)) }
    }

    /// Waits until each of its queries has been answered or cancelled.
    pub(crate) async fn settled(mut self) -> Self {
        if let Replies::Answers(_, all) = &mut self.replies {
            all.await;
        }
        self
    }

    /// Decodes and verifies, correcting wrong answers if there are spares. After
    /// [`Client::settle`](crate::Client::settle) it never waits.
    pub async fn open(self) -> Result<Retrieved, Error> {
        let (outcome, Self { opener, replies }) = (self.open_uncorrected(), self);
        let (Err(_), Replies::Answers(_, mut all)) = (&outcome, replies) else { return outcome };
        (&mut all).await;
        let Some(Ok(all)) = Pin::new(&mut all).take_output() else { return outcome };
        let (mut honest, mut liars) = (Vec::new(), Vec::new());
        for (slice, (mut answers, servers)) in all.into_iter().enumerate() {
            // With too many wrong answers to tell which, the check below fails as the first one did.
            let wrong = opener.liars(slice, &answers).unwrap_or_default();
            let guilty = servers.into_iter().filter(|(share, _)| wrong.contains(share));
            liars.extend(guilty.map(|(_, address)| address));
            answers.leave_out(&wrong);
            honest.push(answers);
        }
        opener.open_answers(&honest).map(|retrieved| Retrieved { liars, ..retrieved })
    }

    pub(crate) fn open_uncorrected(&self) -> Result<Retrieved, Error> {
        match &self.replies {
            Replies::Folds(folds) => self.opener.open_folds(folds),
            Replies::Answers(first, _) => self.opener.open_answers(first),
        }
    }
}
