//! Look-ups. A server derives its pieces of the directory from the manifests, so it has them as soon as it has applied a
//! snapshot, whatever else it lacks. They are in memory only.

use std::sync::Arc;

use lanternfold_net::gather::history::Update;
use lanternfold_protocol::catalog::{
    BucketQueries, CodedDirectory, Directory, Fork, Index, Part, PublicCatalog, Summary,
};
use lanternfold_protocol::messages::Ask;
use lanternfold_protocol::timing::QUEUE_WAIT;
use lanternfold_protocol::{Refusal, offload};
use lanternfold_scheme::{Query, QueryLengthError};
use tokio::time::timeout;

use crate::Server;
use crate::inventory::RETAINED_OF_A_BACKLOG;

/// Each takes a thread for a millisecond or two.
pub const LOOK_UPS_AT_ONCE: usize = 4;

/// The directory after an update.
pub struct Derived {
    pub plain: Directory,
    /// For making outsets.
    pub index: Index,
    /// For each of its last manifests, as many as are retained.
    pub coded: Vec<Arc<CodedDirectory>>,
}

impl Server {
    /// Takes the directory out of an update, and brings it up to date. After a start that takes long, so it holds no lock.
    pub(crate) async fn derive(&self, update: Update<PublicCatalog>) -> Result<(Update<Summary>, Derived), Refusal> {
        let Update { checkpoint, manifests, .. } = update;
        let ((checkpoint, anew), share) = (checkpoint.map(PublicCatalog::into_parts).unzip(), self.share);
        let mut before = self.inventory.lock().newest_directory();
        let held = || Some((before.as_ref()?.0.clone(), self.inventory.lock().index.clone()));
        let (mut plain, mut index) = anew.or_else(held).ok_or(Refusal::Behind)?;
        let (outsets, newest) = (self.outsets.clone(), manifests.last().map_or(0, |newest| newest.number));
        let derive = move || {
            let mut coded = Vec::new();
            for (done, manifest) in manifests.iter().enumerate() {
                plain.apply(manifest)?;
                index.apply(manifest)?;
                outsets.note(manifest, &index, newest);
                if manifests.len() - done <= RETAINED_OF_A_BACKLOG {
                    let last = before.as_ref().map(|(plain, coded)| (plain, &**coded));
                    let next = Arc::new(CodedDirectory::new(&plain, share, last));
                    before = Some((plain.clone(), next.clone()));
                    coded.push(next);
                }
            }
            Ok::<_, Fork>((Update { checkpoint, sections: Vec::new(), manifests }, Derived { plain, index, coded }))
        };
        Ok(offload(derive).await?)
    }

    /// Each lane's total for the bundle of queries in `ask`.
    pub(crate) async fn look_up(&self, ask: &Ask, prepared: &Query) -> Result<Vec<u8>, Refusal> {
        let (id, span) = (ask.head.id, ask.span);
        let directory = self.soon(|inventory| inventory.directory_at(id)).await??;
        let (scheme, stripes) = (ask.axes.scheme(&self.scheme), ask.axes.stripes(directory.stripes()));
        let invalid = |error: QueryLengthError| Refusal::Invalid(error.to_string());
        let queries = span.finish(&scheme, self.share, prepared, &ask.aim, stripes).map_err(invalid)?;

        let place = timeout(QUEUE_WAIT, self.look_ups.clone().acquire_owned()).await.map_err(|_| Refusal::Busy)?;
        let answer = move || {
            let _place = place;
            let coefficients = queries.iter().map(|query| scheme.expand(query, stripes)).collect::<Result<_, _>>()?;
            let job = Arc::new(BucketQueries::new(&scheme, directory, coefficients));
            (0..scheme.lanes).for_each(|lane| _ = BucketQueries::scan(&scheme, lane, std::slice::from_ref(&job)));
            Ok(Arc::into_inner(job).expect("it was not shared").into_totals())
        };
        offload(answer).await.map_err(invalid)
    }
}
