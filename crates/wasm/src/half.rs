//! The network half behind its exports: the client, and what the reader's own thread is told without having asked.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use js_sys::{Array, Reflect, Uint8Array};
use lanternfold_client::apart::Apart;
use lanternfold_client::{Client, Error};
use lanternfold_protocol::catalog::{Manifest, ReadersPart, SealedListing};
use lanternfold_protocol::trust::Roster;
use lanternfold_protocol::trust::encoding::encode;
use serde::Serialize;
use serde_json::{Map, Value, json};
use wasm_bindgen::JsValue;

use crate::line::Line;
use crate::values::{Outcome, Problem, to_js, with_field};

pub struct Half {
    pub apart: Arc<Apart>,
    pub line: Rc<Line>,
    /// The title of the one that is listed.
    pub collection: RefCell<Option<String>>,
    told: RefCell<Told>,
}

#[derive(Default)]
struct Told {
    about: Value,
    since: u64,
    /// Of the index, the listing, long retrievals and long uploads.
    progress: [Option<(u64, u64)>; 4],
}

impl Half {
    pub fn new(apart: Arc<Apart>, line: Rc<Line>) -> Self {
        Self { apart, line, collection: RefCell::default(), told: RefCell::default() }
    }

    pub fn client(&self) -> &Client {
        self.apart.client()
    }

    pub fn scoped(&self) -> Client {
        self.within(self.collection.borrow().as_deref())
    }

    pub fn within(&self, collection: Option<&str>) -> Client {
        collection.map_or_else(|| self.client().clone(), |title| self.client().collection(title))
    }

    /// Runs something that somebody waits for.
    pub async fn run<T>(&self, operation: impl Future<Output = Result<T, Error>>) -> Outcome<T> {
        let outcome = self.line.pace.awaiting(operation).await;
        self.report();
        outcome.map_err(|error| match Problem::from(error) {
            Problem { kind: "not-authorised", message } if self.line.is_expiry(&message) => {
                Problem { kind: "sign-in-expired", message }
            }
            problem => problem,
        })
    }

    /// What the newest roster says of the library.
    pub fn about(&self) -> Value {
        let (members, limits) = (self.client().members(), self.client().limits());
        let Roster { name, test, keys, .. } = &members.roster;
        let (slot, document, is_large) = (limits.slot_bytes, limits.document_bytes(), self.client().is_large());
        json!({ "name": name, "test": test, "collections": self.client().collections(), "hasCollections": keys.collection_count() > 0, "slotBytes": slot, "documentBytes": document, "isLarge": is_large })
    }

    /// The version of the roster that last set a part of the history aside, or 0.
    pub fn since(&self) -> u64 {
        let Roster { endorsement, epochs, .. } = &self.client().members().roster;
        epochs.last().map(|epoch| epoch.since).max(endorsement.map(|it| it.since)).unwrap_or(0)
    }

    /// The `LibraryStatus` of `types.ts`, and whether enough shares are up.
    pub async fn status(&self) -> Outcome<(Value, bool)> {
        let status = self.run(self.client().status()).await?;
        let scheme = self.client().members().roster.scheme;
        let (up, needed) = (status.shares_up(), scheme.write_quorum());
        let mut plain = json!(status);
        (plain["shares"], plain["shares_needed"], plain["shares_up"]) =
            (scheme.servers.into(), needed.into(), up.into());
        Ok((in_camel_case(plain), up >= needed))
    }

    pub fn tell(&self, news: impl Serialize) {
        self.line.surroundings.tell(to_js(&news));
    }

    /// Tells the caller what has changed.
    pub fn report(&self) {
        let now = Told { about: self.about(), since: self.since(), progress: self.apart.progress() };
        let (commits, told) = (self.apart.take_recent(), &mut *self.told.borrow_mut());
        if now.about != told.about {
            self.tell(json!({ "about": now.about }));
        }
        if now.since != told.since || !commits.is_empty() {
            let keys = Uint8Array::from(&encode(&*self.apart.keyring())[..]);
            let news = with_field(&json!({ "since": now.since }), "keys", keys);
            _ = Reflect::set(&news, &"commits".into(), &Array::from_iter(commits.iter().map(|it| commit(it))));
            self.line.surroundings.tell(news);
        }
        for ((of, new), old) in
            ["index", "listing", "download", "upload"].into_iter().zip(now.progress).zip(told.progress)
        {
            // A download that has ended has no more to wait for.
            if let Some((done, total)) = new.or(old.map(|(_, total)| (total, total))).filter(|_| new != old) {
                self.tell(json!({ "progress": { "of": of, "done": done, "total": total } }));
            }
        }
        *told = now;
    }
}

/// The names that a commit changed, sealed. Opening them here would hold up only the pages that have chosen their collection.
fn commit(manifest: &Manifest) -> JsValue {
    let sealed = Uint8Array::from(&SealedListing::of(manifest).to_bytes()[..]);
    with_field(&json!({ "snapshot": manifest.number }), "sealed", sealed)
}

/// Fields as JavaScript spells them, without those that are null.
fn in_camel_case(value: Value) -> Value {
    let capital = |word: &str| word[..1].to_uppercase() + &word[1..];
    let spelled = |name: &str| name.split('_').map(String::from).reduce(|start, word| start + &capital(&word));
    match value {
        Value::Array(items) => items.into_iter().map(in_camel_case).collect(),
        Value::Object(fields) => {
            let given = fields.into_iter().filter(|(_, value)| !value.is_null());
            Map::from_iter(given.filter_map(|(name, value)| Some((spelled(&name)?, in_camel_case(value))))).into()
        }
        plain => plain,
    }
}
