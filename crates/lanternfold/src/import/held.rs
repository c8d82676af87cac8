//! No librarian can tell whether a document that goes in chunks is there already. So the device compares it with its stub.

use bytes::Bytes;
use lanternfold_client::{Client, Error, Name, Wanted};
use lanternfold_intake::pdf::Sandbox;
use lanternfold_protocol::catalog::Class;
use lanternfold_protocol::offload;
use tokio::sync::Mutex;

use super::source::Document;
use crate::put::outage::Prospects;

/// It makes one retrieval at a time, which any credential's rate allows.
#[derive(Default)]
pub struct Comparer(Mutex<()>);

impl Comparer {
    /// A snapshot in which enough servers hold these bytes under the document's name, with its details. `None` unless that is
    /// sure. The name that it retrieves is no secret, since it would otherwise be written.
    pub async fn snapshot_with(
        &self,
        client: &Client,
        prospects: &Prospects,
        Document { name, details, .. }: &Document,
        bytes: &Bytes,
    ) -> Option<u64> {
        let bytes = (bytes.len() > client.limits().enclosed_bytes()).then(|| bytes.clone())?;
        let turn = self.0.lock().await;
        prospects.check().ok()?;
        let delivery = client.steps().fetch(Wanted::new(name, Class::Plain)).await.ok()?;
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
}

/// Whether it is sure that storing a long document again would not supply a text that it lacks.
pub async fn lacks_no_text(client: &Client, pdfs: &Sandbox, name: &Name, bytes: &Bytes) -> bool {
    let is_listed = async || {
        client.refresh_listing_unless_large().await.ok()??;
        Some(client.listing()?.get(name.of_text()?.as_str())?.is_text)
    };
    matches!(pdfs.text(bytes.clone()).await, Ok(None)) || is_listed().await == Some(true)
}
