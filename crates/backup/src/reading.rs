//! A backup in the place of the servers, for a client that has the keys.

use std::sync::Arc;

use lanternfold_client::{AtRest, Contents};
use lanternfold_net::gather::history::Source;
use lanternfold_protocol::catalog::{Coded, Item, Seats, Stripe, WideRow};
use lanternfold_protocol::{Refusal, offload};
use lanternfold_scheme::Scheme;

use crate::catalog::Catalogs;
use crate::folder::Folder;
use crate::stripes::Versions;
use crate::{Backup, Flaw, volumes};

struct Reading {
    folder: Arc<Folder>,
    scheme: Scheme,
    catalogs: Catalogs,
}

impl Backup {
    /// For [`Client::at_rest`](lanternfold_client::Client::at_rest), with the head of any of its nights.
    pub fn at_rest(&self, scheme: Scheme) -> Arc<dyn AtRest> {
        Arc::new(Reading { folder: self.folder.clone(), scheme, catalogs: Catalogs::new(&self.folder, None) })
    }
}

impl Reading {
    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Folder, Scheme) -> Result<T, Flaw> + Send + 'static,
    ) -> Result<T, Refusal> {
        let (folder, scheme) = (self.folder.clone(), self.scheme);
        offload(move || read(&folder, scheme)).await.map_err(|flaw| Refusal::Unavailable(flaw.to_string()))
    }
}

impl AtRest for Reading {
    fn history(&self) -> &dyn Source {
        &self.catalogs
    }
}

#[async_trait::async_trait]
impl Contents for Reading {
    async fn stripe(&self, number: u32, stripe: Stripe) -> Result<Seats, Refusal> {
        self.read(move |folder, scheme| Ok(Versions::of(folder, scheme, number).read(stripe.digest)?.seats)).await
    }

    async fn volume(&self, coded: Coded) -> Result<Vec<Item>, Refusal> {
        self.read(move |folder, scheme| volumes::read_volume(folder, &scheme, &coded)).await
    }

    async fn row(&self, row: Arc<WideRow>) -> Result<Vec<Option<Vec<u8>>>, Refusal> {
        self.read(move |folder, scheme| {
            row.lodgers.iter().map(|it| volumes::read_long(folder, &scheme, it.stub)).collect()
        })
        .await
    }
}
