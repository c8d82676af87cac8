//! The network half. It is never told a name to read.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use js_sys::{Function, Promise, Uint8Array};
use lanternfold_client::apart::Apart;
use lanternfold_client::store::{Shared, Store};
use lanternfold_client::{Class, Client, Details, EarlierDetails, Error, Fields, Given, Heading, Mistake, Options};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{PublicKey, Role, Roster, Signed};
use send_wrapper::SendWrapper;
use serde::Deserialize;
use serde_json::json;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::JsFuture;

use crate::fronts::{Fronts, JsFronts};
use crate::store::{Bound, JsHost, JsStore, bytes_of};
use crate::values::{Outcome, Problem, from_js, name_of, plain_details, to_js, with_field};
use crate::vetting::told;

/// For someone whose rate we are not told.
const USUAL_RATE: u32 = 10;

#[wasm_bindgen]
pub struct NetworkHalf {
    apart: Arc<Apart>,
    fronts: Fronts,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Setup {
    library: PublicKey,
    rate: Option<u32>,
    home: Option<usize>,
    deadline_ms: Option<f64>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Write {
    details: Fields,
    heading: Option<Heading>,
    guessed: Vec<String>,
    clear_details: bool,
    keep_details: bool,
    only_if_same: bool,
    provisional: bool,
    seen: Option<u64>,
}

#[wasm_bindgen]
impl NetworkHalf {
    /// Sends nothing yet. With a `host`, what must not be forgotten goes there and not into the `store`.
    #[wasm_bindgen(constructor)]
    pub fn open(
        setup: JsValue,
        roster: &[u8],
        fronts: JsFronts,
        store: Option<JsStore>,
        host: Option<JsHost>,
    ) -> Outcome<Self> {
        let Setup { library, rate, home, deadline_ms } = from_js(&setup)?;
        let damaged = || Problem::input("the roster is damaged, is of another version, or is not the tenant's");
        let roster: Signed<Roster> = decode(roster).map_err(|_| damaged())?;
        let web = roster.open(&library).map_err(|_| damaged())?.web;
        let rate = rate.or(web.sign_in.as_ref().map(|sign_in| sign_in.retrievals_per_second)).unwrap_or(USUAL_RATE);

        let mut store = store.map(|store| Arc::new(Bound(SendWrapper::new(store))) as Arc<dyn Store>);
        if let Some((own, host)) = store.clone().zip(host) {
            store = Some(Arc::new(Shared::new(own, Arc::new(Bound(SendWrapper::new(host))))));
        }
        let usual = Options::default();
        let deadline = deadline_ms.and_then(|ms| Duration::try_from_secs_f64(ms / 1000.0).ok());
        let (home, deadline) = (home.unwrap_or(usual.home), deadline.unwrap_or(usual.deadline));
        let options = Options { store, follow: false, home, deadline, ..usual };

        // A renewed sign-in can bring another role, so the caller says who may write.
        let (given, fronts) = (Given { library, roster, role: Role::Writer, rate }, Fronts::new(fronts, library, web));
        let apart = Arc::new(Apart::open(&given, options, Arc::new(fronts.clone())).map_err(|error| match error {
            Error::Input(Mistake::DamagedProfile) => damaged(),
            error => error.into(),
        })?);
        fronts.serve(&apart);
        Ok(Self { apart, fronts })
    }

    /// What the newest roster says of the library.
    pub fn about(&self) -> JsValue {
        let (members, limits) = (self.client().members(), self.client().limits());
        let Roster { name, test, .. } = &members.roster;
        let (slot_bytes, document_bytes) = (limits.slot_bytes, limits.document_bytes());
        to_js(&json!({ "name": name, "test": test, "slotBytes": slot_bytes, "documentBytes": document_bytes }))
    }

    /// The version of the roster that last set a part of the history aside, or 0.
    pub fn since(&self) -> f64 {
        let Roster { endorsement, epochs, .. } = &self.client().members().roster;
        epochs.last().map(|epoch| epoch.since).max(endorsement.map(|it| it.since)).unwrap_or(0) as f64
    }

    /// `aim` is given each order, and resolves to its aim. Returns the replies.
    pub async fn fetch(&self, slots: usize, aim: Function) -> Outcome<Vec<u8>> {
        let class = Class::long(slots).unwrap_or_default();
        self.settled(self.apart.fetch(class, async |order| ask(&aim, order).await).await)
    }

    #[wasm_bindgen(js_name = fetchBlocks)]
    pub async fn fetch_blocks(&self, switched: f64, aim: Function) -> Outcome<Vec<u8>> {
        self.settled(self.apart.fetch_blocks(switched as u64, async |order| ask(&aim, order).await).await)
    }

    #[wasm_bindgen(js_name = textIndex)]
    pub async fn text_index(&self) -> Outcome<JsValue> {
        let index = self.settled(self.apart.text_index().await)?;
        let plain = json!({ "switched": index.switched, "generations": index.generations });
        Ok(with_field(&plain, "header", Uint8Array::from(&index.header[..])))
    }

    /// Where writes do not settle, news would save no round trip, so a page then sends nothing by the clock.
    pub fn follow(&self) {
        if self.client().members().roster.settling_ms > 0 {
            self.client().steps().follow();
        }
    }

    pub async fn refresh(&self) -> Outcome<f64> {
        Ok(self.settled(self.client().refresh().await)? as f64)
    }

    #[wasm_bindgen(js_name = refreshListing)]
    pub async fn refresh_listing(&self) -> Outcome<()> {
        self.settled(self.client().refresh_listing().await.map(drop))
    }

    /// Whether news or a pin has told of a snapshot that the listing lacks.
    #[wasm_bindgen(js_name = isListingBehind)]
    pub fn is_listing_behind(&self) -> bool {
        self.client().listing().is_some_and(|listing| Some(listing.snapshot()) < self.client().steps().snapshot())
    }

    #[wasm_bindgen(js_name = hasListing)]
    pub async fn has_listing(&self) -> bool {
        self.apart.has_listing().await
    }

    /// What has changed in the listing since the last call, if there is a listing.
    #[wasm_bindgen(js_name = updateOfListing)]
    pub async fn update_of_listing(&self) -> JsValue {
        let Some((snapshot, bytes)) = self.apart.update_of_listing().await else { return JsValue::UNDEFINED };
        with_field(&json!({ "snapshot": snapshot }), "bytes", Uint8Array::from(&bytes[..]))
    }

    /// Of each part that is being downloaded.
    pub fn progress(&self) -> JsValue {
        let parts = ["index", "listing"].into_iter().zip(self.apart.progress());
        let under_way = parts.filter_map(|(of, progress)| Some((of, progress?)));
        to_js(&Vec::from_iter(under_way.map(|(of, (done, total))| json!({ "of": of, "done": done, "total": total }))))
    }

    /// What the commits since the last call did to each document.
    #[wasm_bindgen(js_name = takeRecent)]
    pub fn take_recent(&self) -> JsValue {
        let commits = self.apart.take_recent().into_iter().map(|manifest| {
            let changes = manifest.names.iter().enumerate().filter(|(_, (name, _))| name_of(name.as_str()).is_ok());
            let changes = changes.map(|(at, (name, entry))| {
                let details =
                    manifest.details.get(at).map(|details| plain_details(details.view())).unwrap_or(json!({}));
                json!({ "name": name, "isText": entry.is_some_and(|entry| entry.is_text), "details": details })
            });
            json!({ "snapshot": manifest.number, "changes": Vec::from_iter(changes) })
        });
        to_js(&Vec::from_iter(commits))
    }

    /// The client's own status, and how many shares there are, are needed, and are up in the slice with the fewest.
    pub async fn status(&self) -> Outcome<JsValue> {
        let status = self.settled(self.client().status().await)?;
        let Roster { scheme, cells, .. } = &self.client().members().roster;
        let up_in = |slice| {
            let is_of_slice = |id| cells.iter().any(|cell| cell.id == id && cell.slice == slice);
            let ready = status.nodes.iter().filter(|node| node.state == "ready" && node.cell.is_some_and(is_of_slice));
            BTreeSet::from_iter(ready.map(|node| node.share)).len()
        };
        let (up, needed) = ((0..scheme.slices).map(up_in).min(), scheme.write_quorum());
        Ok(to_js(&json!({ "status": status, "shares": scheme.servers, "sharesNeeded": needed, "sharesUp": up })))
    }

    /// `text` is called only if the document turns out to be long, and resolves to its text if it has any.
    pub async fn put(&self, name: &str, document: Vec<u8>, options: JsValue, text: Function) -> Outcome<JsValue> {
        let write: Write = from_js(&options)?;
        let earlier = match (write.clear_details, write.keep_details, write.only_if_same) {
            (false, false, false) => EarlierDetails::KeepIfSame,
            (true, false, false) => EarlierDetails::Clear,
            (false, true, false) => EarlierDetails::Keep,
            (false, _, true) => EarlierDetails::Repeat,
            _ => return Err(Problem::input("details cannot be both cleared and kept")),
        };
        let text = async {
            let failed = |_| std::io::Error::other("its text could not be had");
            let text = JsFuture::from(Promise::resolve(&text.call0(&JsValue::NULL).map_err(failed)?)).await;
            Ok(text.map_err(failed)?.as_string())
        };
        let (writer, details) = (self.writer(&write), Details::new(&write.details).map_err(Problem::input)?);
        let put = writer.put_with(name_of(name)?, document.into(), details, write.heading, earlier, text);
        let stored = self.settled(put.await)?;
        Ok(with_field(&stored.receipt, "lacksText", told(stored.lacks_text)))
    }

    pub async fn describe(&self, name: &str, options: JsValue) -> Outcome<JsValue> {
        let write: Write = from_js(&options)?;
        let details = Details::new(&write.details).map_err(Problem::input)?.with_guessed(&write.guessed);
        Ok(to_js(&self.settled(self.writer(&write).describe(name_of(name)?, details).await)?))
    }

    pub async fn delete(&self, name: &str, options: JsValue) -> Outcome<JsValue> {
        Ok(to_js(&self.settled(self.writer(&from_js(&options)?).delete(name_of(name)?).await)?))
    }

    pub async fn settle(&self, snapshot: f64) -> Outcome<()> {
        self.settled(self.client().settle(snapshot as u64).await)
    }

    /// Merges the catalog's changes into it, if there are enough to slow the next start.
    pub async fn tidy(&self) {
        self.client().steps().tidy().await;
    }
}

impl NetworkHalf {
    fn client(&self) -> &Client {
        self.apart.client()
    }

    fn writer(&self, write: &Write) -> Client {
        let client = write.seen.map_or_else(|| self.client().clone(), |seen| self.client().having_seen(seen));
        if write.provisional { client.provisional() } else { client }
    }

    fn settled<T>(&self, outcome: Result<T, Error>) -> Outcome<T> {
        outcome.map_err(|error| match Problem::from(error) {
            Problem { kind: "not-authorised", message } if self.fronts.is_expiry(&message) => {
                Problem { kind: "sign-in-expired", message }
            }
            problem => problem,
        })
    }
}

async fn ask(function: &Function, bytes: Vec<u8>) -> Option<bytes::Bytes> {
    let promise = function.call1(&JsValue::NULL, &Uint8Array::from(&bytes[..])).ok()?;
    JsFuture::from(Promise::resolve(&promise)).await.ok().map(bytes_of)
}
