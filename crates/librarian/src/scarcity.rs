//! Finding out what too few servers hold. The catalog says only that a write quorum held a document once, and a receipt
//! says that one holds it now.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use lanternfold_net::gather::quorum::of_cell;
use lanternfold_protocol::catalog::WriteId;
use lanternfold_protocol::messages::{GetUnheld, GetUnshelved, Lacking, ShortKeys};
use lanternfold_protocol::timing::{LINK_PATIENCE, STAGING_CALL_LIMIT, STRAGGLER_LIMIT};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Refusal};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::Librarian;
use crate::seating::Seating;

/// By a name's short key, the roots of all that its document lies in.
type Places = BTreeMap<u64, Vec<Digest>>;

/// A question for the task that commits, which alone has the catalog. It goes unanswered while there is none.
pub type Inquiry = Box<dyn FnOnce(&Seating) + Send>;

/// Those of these roots whose pieces fewer than a write quorum say that they have on disk.
pub async fn scarce_among(members: &Members, roots: BTreeSet<Digest>) -> Result<BTreeSet<Digest>, Refusal> {
    let (needed, mut scarce) = (members.roster.scheme.write_quorum(), BTreeSet::new());
    for roots in Vec::from_iter(roots).chunks(Lacking::MOST) {
        let replies = lacking_by_server(members, roots).await?;
        scarce.extend(roots.iter().filter(|root| replies.iter().filter(|it| !it.contains(root)).count() < needed));
    }
    Ok(scarce)
}

/// Which of these roots each server lacks. That is a write quorum's word if those lack none, and otherwise that of all that reply.
pub async fn lacking_by_server(members: &Members, roots: &[Digest]) -> Result<Vec<BTreeSet<Digest>>, Refusal> {
    let (servers, needed) = (&members.servers, members.roster.scheme.write_quorum());
    let ask = |share: usize| async move {
        let Lacking(lacking) = servers[share].call(GetUnshelved(Lacking(roots.to_vec()))).await?;
        Ok::<_, Refusal>(BTreeSet::from_iter(lacking))
    };
    let first = timeout(STAGING_CALL_LIMIT, of_cell(servers, needed, Some(STRAGGLER_LIMIT), ask)).await;
    let (heard, mut replies): (Vec<_>, Vec<_>) = first.unwrap_or(Err(Refusal::Stalling))?.into_iter().unzip();
    if replies.iter().any(|lacking| !lacking.is_empty()) {
        let rest = (0..servers.len()).filter(|at| !heard.contains(at) && !servers[*at].health().is_lost());
        let rest = Vec::from_iter(rest.map(|share| timeout(LINK_PATIENCE, ask(share))));
        replies.extend(join_all(rest).await.into_iter().flatten().flatten());
    }
    Ok(replies)
}

impl Librarian {
    /// A name that has no document is among them.
    pub(crate) async fn unheld(&self, asked: GetUnheld) -> Result<ShortKeys, Refusal> {
        let ShortKeys(mut keys) = asked.keys.clone();
        let places = self.inquire(|seating| places(seating, asked)).await.ok_or(Refusal::Behind)?;
        let roots = places.values().flatten().copied().collect();
        let scarce = scarce_among(&self.membership.members(), roots).await?;
        keys.retain(|key| places.get(key).is_none_or(|roots| roots.iter().any(|root| scarce.contains(root))));
        Ok(ShortKeys(keys))
    }

    pub(crate) async fn has_applied(&self, id: WriteId) -> bool {
        self.inquire(move |seating| seating.catalog.receipt(id)).await.is_some()
    }

    async fn inquire<T: Send + 'static>(&self, find: impl FnOnce(&Seating) -> Option<T> + Send + 'static) -> Option<T> {
        let (reply, found) = oneshot::channel();
        _ = self.inquiries.send(Box::new(move |seating| _ = reply.send(find(seating)))).await;
        found.await.ok()?
    }
}

/// `None` unless the catalog has reached that snapshot.
fn places(seating: &Seating, GetUnheld { snapshot, keys: ShortKeys(keys) }: GetUnheld) -> Option<Places> {
    (seating.catalog.snapshot() >= snapshot).then_some(())?;
    let of_key = |key| {
        let (_, stripe) = seating.stripe_of(seating.catalog.directory().get(key)?)?;
        let wide = seating.catalog.wide().live_with_key(key).flat_map(|(_, row)| row.roots.iter().copied());
        Some((key, [stripe].into_iter().chain(wide).collect()))
    };
    Some(keys.into_iter().filter_map(of_key).collect())
}
