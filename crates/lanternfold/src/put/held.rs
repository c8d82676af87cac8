//! No librarian can tell whether a document that goes in chunks is there already. So the device compares it with its stub.

use bytes::Bytes;
use lanternfold_client::{Cause, Client, Details, EarlierDetails, Error, Name, Wanted};
use lanternfold_intake::pdf::Sandbox;
use lanternfold_protocol::catalog::Class;
use lanternfold_protocol::offload;
use tokio::sync::Mutex;

use super::Upload;
use super::outage::Prospects;

/// It makes one retrieval at a time, which any credential's rate allows.
#[derive(Default)]
pub struct Comparer {
    /// Whether the last one met an outage.
    turn: Mutex<bool>,
}

impl Comparer {
    /// A snapshot in which enough servers hold these bytes under this name, with these details. `None` unless that is
    /// sure. The name that it retrieves is no secret, since it would otherwise be written.
    pub async fn snapshot_with(
        &self,
        client: &Client,
        prospects: &Prospects,
        name: &Name,
        details: &Details,
        bytes: &Bytes,
    ) -> Option<u64> {
        let bytes = (bytes.len() > client.limits().enclosed_bytes()).then(|| bytes.clone())?;
        let mut turn = self.turn.lock().await;
        prospects.check().ok()?;
        let delivery = client.steps().fetch(Wanted::new(name, Class::Plain)).await;
        *turn = matches!(delivery, Err(Error::Refused(Cause::Unavailable(_))));
        let delivery = delivery.ok()?;
        drop(turn);
        let compare = move || match delivery.open() {
            Err(Error::Long { snapshot }) if delivery.is_stub_of(&bytes) => Some(snapshot),
            _ => None,
        };
        let snapshot = offload(compare).await?;
        if *details != Default::default() {
            client.refresh_listing_unless_large().await.ok()??;
            let listing = client.listing().filter(|listing| listing.snapshot() == snapshot)?;
            let held = listing.get(name.as_str())?.details.owned();
            (details.over(&held) == held).then_some(())?;
        }
        client.not_held(vec![name.clone()], snapshot).await.ok()?.is_empty().then_some(snapshot)
    }

    /// Whether it is sure that storing a long document again would neither supply a text nor renew one.
    pub async fn lacks_no_text(&self, client: &Client, pdfs: &Sandbox, name: &Name, bytes: &Bytes) -> bool {
        let held = async || {
            let _turn = self.turn.lock().await;
            let delivery = client.steps().fetch(Wanted::new(&name.of_text()?, Class::Plain)).await.ok()?;
            delivery.open().ok()?.bytes
        };
        match pdfs.text(bytes.clone()).await {
            Ok(Some(text)) => held().await == Some(text.into_bytes()),
            outcome => outcome.is_ok(),
        }
    }
}

/// For a folder's files where there is no listing: takes out those that are there already, and gives a snapshot that has each.
pub(super) async fn sift(client: &Client, pdfs: &Sandbox, uploads: &mut Vec<Upload<'_>>) -> Vec<u64> {
    let (comparer, prospects, mut snapshots) = (Comparer::default(), Prospects::default(), Vec::new());
    let chunked = client.limits().enclosed_bytes() as u64 + 1..=client.limits().document_bytes() as u64;
    for upload in std::mem::take(uploads) {
        let compare = async {
            let is_plain = upload.row.is_none() && upload.earlier.for_one() != EarlierDetails::Clear;
            (is_plain && chunked.contains(&upload.bytes) && upload.path.is_file()).then_some(())?;
            // Or each file would wait out the same outage.
            (!*comparer.turn.lock().await).then_some(())?;
            let bytes = std::fs::read(&upload.path).ok()?.into();
            let snapshot =
                comparer.snapshot_with(client, &prospects, &upload.name, &Details::default(), &bytes).await?;
            comparer.lacks_no_text(client, pdfs, &upload.name, &bytes).await.then_some(snapshot)
        };
        match compare.await {
            Some(snapshot) => snapshots.push(snapshot),
            None => uploads.push(upload),
        }
    }
    snapshots
}
