//! For a page that a program on the same device serves. Its address is new at each start, so its own store begins empty.
//! It therefore keeps its marks and its roster in that program's store, as one more process that shares it.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::trust::encoding::{decode, encode};
use serde::{Deserialize, Serialize};

use super::{LOSSES, MARKS, ROSTERS, Store};

/// The way to the program that serves the page.
#[async_trait::async_trait]
pub trait Host: Send + Sync {
    /// What [`serve`] makes of `request` there.
    async fn call(&self, request: Bytes) -> io::Result<Bytes>;
}

/// The host's store for what must not be forgotten, and the page's own for the catalog.
pub struct Shared {
    own: Arc<dyn Store>,
    host: Arc<dyn Host>,
}

#[derive(Serialize, Deserialize)]
struct Request {
    key: String,
    deed: Deed,
}

#[derive(Serialize, Deserialize)]
enum Deed {
    GetAll,
    Put(Bytes),
    RemoveAll,
}

type Reply = Result<Vec<Bytes>, String>;

impl Shared {
    /// Sends nothing yet.
    pub fn new(own: Arc<dyn Store>, host: Arc<dyn Host>) -> Self {
        Self { own, host }
    }

    async fn ask(&self, key: &str, deed: Deed) -> io::Result<Vec<Bytes>> {
        let reply = self.host.call(encode(&Request { key: key.into(), deed }).into()).await?;
        decode::<Reply>(&reply).map_err(io::Error::other)?.map_err(io::Error::other)
    }
}

#[async_trait::async_trait]
impl Store for Shared {
    async fn get(&self, key: &str) -> io::Result<Option<Bytes>> {
        if is_shared(key) { Ok(self.get_all(key).await?.pop()) } else { self.own.get(key).await }
    }

    async fn get_all(&self, prefix: &str) -> io::Result<Vec<Bytes>> {
        if is_shared(prefix) { self.ask(prefix, Deed::GetAll).await } else { self.own.get_all(prefix).await }
    }

    async fn put(&self, key: &str, value: Bytes) -> io::Result<()> {
        if is_shared(key) { self.put_durably(key, value).await } else { self.own.put(key, value).await }
    }

    async fn put_durably(&self, key: &str, value: Bytes) -> io::Result<()> {
        match is_shared(key) {
            true => self.ask(key, Deed::Put(value)).await.map(drop),
            false => self.own.put_durably(key, value).await,
        }
    }

    async fn remove_all(&self, prefix: &str) -> io::Result<()> {
        match is_shared(prefix) {
            true => self.ask(prefix, Deed::RemoveAll).await.map(drop),
            false => self.own.remove_all(prefix).await,
        }
    }
}

impl std::fmt::Debug for Shared {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("the program that serves this page")
    }
}

/// Carries out a page's request on the host's store, and returns the reply.
pub async fn serve(store: &dyn Store, request: &[u8]) -> Bytes {
    let outcome = async {
        let request = decode::<Request>(request).ok().filter(|request| is_shared(&request.key));
        let Request { key, deed } = request.ok_or_else(|| io::Error::other("a page may not ask for that"))?;
        match deed {
            Deed::GetAll => store.get_all(&key).await,
            Deed::Put(value) => store.put_durably(&key, value).await.map(|()| Vec::new()),
            Deed::RemoveAll => store.remove_all(&key).await.map(|()| Vec::new()),
        }
    };
    let reply: Reply = outcome.await.map_err(|error| format!("{store:?}: {error}"));
    encode(&reply).into()
}

/// No such key can lead out of its folder.
fn is_shared(key: &str) -> bool {
    let name = [MARKS, ROSTERS, LOSSES].into_iter().find_map(|prefix| key.strip_prefix(prefix));
    name.is_some_and(|name| name.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-'))
}
