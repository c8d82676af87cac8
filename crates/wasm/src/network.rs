//! The network half's exports, which the reader's own thread calls. It is never told a name to read.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use js_sys::{Array, Reflect, Uint8Array};
use lanternfold_client::apart::Apart;
use lanternfold_client::search::{Round, is_dealt, is_searchable};
use lanternfold_client::store::{Shared, Store};
use lanternfold_client::{
    Class, Client, Details, EarlierDetails, Error, Fields, Given, Heading, Mistake, Options, Receipt,
};
use lanternfold_protocol::runtime::spawn;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Role, Roster, Signed};
use send_wrapper::SendWrapper;
use serde::Deserialize;
use serde_json::json;
use wasm_bindgen::prelude::*;

use crate::front::Fronts;
use crate::half::Half;
use crate::line::{Addresses, Line};
use crate::pace::Pace;
use crate::passes::{Identity, Passes};
use crate::store::{Bound, JsHost, JsStore, bytes_of};
use crate::surroundings::Surroundings;
use crate::timers::of_ms;
use crate::upkeep::Upkeep;
use crate::values::{Outcome, Problem, from_js, name_of, to_js, with_field};
use crate::vetting::told;

/// For someone whose rate we are not told.
const USUAL_RATE: u32 = 10;

#[wasm_bindgen]
pub struct NetworkHalf {
    half: Rc<Half>,
    upkeep: OnceCell<Rc<Upkeep>>,
    follows: Rc<Cell<bool>>,
    /// The last document that was asked for. An earlier one is drawn only if the person goes back to it.
    latest: Cell<Option<u32>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Setup {
    config: Addresses,
    rate: Option<u32>,
    home: Option<usize>,
    deadline_ms: Option<f64>,
    quiet_ms: f64,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase")]
struct Write {
    collection: Option<String>,
    /// Whether the caller has chosen that, even if it is everybody's.
    is_chosen: bool,
    details: Fields,
    heading: Option<Heading>,
    guessed: Vec<String>,
    clear_details: bool,
    keep_details: bool,
    only_if_same: bool,
    is_one_of_many: bool,
    provisional: bool,
    seen: Option<u64>,
    /// These two are a move's.
    to_collection: Option<String>,
    replace: bool,
}

#[wasm_bindgen]
impl NetworkHalf {
    /// Sends nothing yet. With a `host`, what must not be forgotten goes there and not into the `store`.
    #[wasm_bindgen(constructor)]
    pub fn open(
        setup: JsValue,
        roster: &[u8],
        surroundings: Surroundings,
        store: Option<JsStore>,
        host: Option<JsHost>,
    ) -> Outcome<Self> {
        let Setup { config, rate, home, deadline_ms, quiet_ms } = from_js(&setup)?;
        let damaged = || Problem::input("the roster is damaged, is of another version, or is not the tenant's");
        let (library, roster): (_, Signed<Roster>) = (config.library, decode(roster).map_err(|_| damaged())?);
        let web = roster.open(&library).map_err(|_| damaged())?.web;
        let rate = rate.or(web.sign_in.as_ref().map(|sign_in| sign_in.retrievals_per_second)).unwrap_or(USUAL_RATE);

        let mut store = store.map(|store| Arc::new(Bound(SendWrapper::new(store))) as Arc<dyn Store>);
        if let Some(host) = host {
            let own = store.unwrap_or_else(|| Arc::new(lanternfold_client::store::MemoryStore::default()));
            store = Some(Arc::new(Shared::new(own, Arc::new(Bound(SendWrapper::new(host))))));
        }
        let usual = Options::forgetful();
        let (home, deadline) = (home.unwrap_or(usual.home), deadline_ms.map_or(usual.deadline, of_ms));
        let options = Options { store, follow: false, home, deadline, ..usual };

        let line = Rc::new(Line::new(surroundings, config, web, Pace::start(quiet_ms)));
        let fronts = Arc::new(Fronts(SendWrapper::new(line.clone())));
        // A renewed sign-in can bring another role, so the caller says who may write.
        let given = Given {
            library,
            roster,
            role: Role::Writer,
            rate,
            signer: fronts.clone(),
            keys: Default::default(),
            secret_key: None,
        };
        let apart = Apart::open(&given, options, fronts);
        let apart = Arc::new(apart.map_err(|error| match error {
            Error::Input(Mistake::DamagedProfile) => damaged(),
            error => error.into(),
        })?);
        _ = line.client.set(Arc::downgrade(&apart));
        let (half, follows) = (Rc::new(Half::new(apart, line)), Rc::<Cell<bool>>::default());
        spawn(watch(half.clone(), follows.clone()));
        spawn(watch_the_thread(half.line.clone()));
        Ok(Self { half, upkeep: OnceCell::new(), follows, latest: Cell::default() })
    }

    /// Takes over the newest head that a release before this format stored.
    #[wasm_bindgen(js_name = takeOver)]
    pub async fn take_over(&self, head: Vec<u8>) -> Outcome<()> {
        Ok(self.half.apart.take_over(&head).await?)
    }

    /// Reads the stored roster, and returns what the newest says of the library.
    pub async fn about(&self) -> JsValue {
        self.half.apart.resume().await;
        to_js(&self.half.about())
    }

    #[wasm_bindgen(js_name = signInAs)]
    pub fn sign_in_as(&self, identity: Option<Identity>) -> Outcome<()> {
        let earlier = self.half.line.passes.borrow().clone();
        let passes = identity.as_ref().map(|it| Passes::of(it, earlier.as_deref())).transpose()?.map(Rc::new);
        let ring = match (&passes, self.half.line.passes.replace(passes.clone())) {
            // A renewed sign-in may list other groups.
            (Some(new), Some(old)) if new.key == old.key => self.client().keyring().outdated(),
            (Some(new), _) => new.ring.clone(),
            (None, _) => Default::default(),
        };
        self.half.apart.start_from_keys(ring, passes.and_then(|it| it.owner.clone()));
        Ok(())
    }

    #[wasm_bindgen(js_name = noteDrawingElsewhere)]
    pub fn note_drawing_elsewhere(&self) {
        self.half.line.pace.note_drawing_elsewhere();
    }

    /// Fetches the replies to queries that the secret half aims, and has them opened.
    pub async fn retrieve(&self, retrieval: u32, slots: usize, hinted: Option<Vec<u8>>) -> Outcome<()> {
        // Only an opening ends the drawing of the last document. A search leaves that on the desk.
        self.latest.set(Some(retrieval));
        self.half.line.pace.end_own_quiet();
        let (class, aim) = (Class::long(slots).unwrap_or_default(), async |order| self.aim(retrieval, order).await);
        let line = SendWrapper::new(self.half.line.clone());
        let spool = move |range, replies: Vec<u8>| line.surroundings.spool(retrieval, range, replies[..].into());
        let replies = match hinted {
            Some(snapshot) => self.half.run(self.half.apart.fetch_hinted(&snapshot, aim)).await,
            None => self.half.run(self.half.apart.fetch(class, aim, spool)).await,
        };
        self.finish(retrieval, replies, || self.latest.get() == Some(retrieval)).await
    }

    /// The `LongClass`es of `types.ts`. Sends nothing.
    pub fn classes(&self) -> JsValue {
        let plain = |(class, documents): (Class, usize)| json!({ "slots": class.slots(), "documents": documents });
        to_js(&Vec::from_iter(self.client().classes().into_iter().flatten().map(plain)))
    }

    /// As `retrieve`, for a look-up of results.
    pub async fn locate(&self, retrieval: u32) -> Outcome<()> {
        let fetch = self.half.apart.locate(async |order| self.aim(retrieval, order).await);
        self.finish(retrieval, self.half.run(fetch).await, || true).await
    }

    /// As `retrieve`, for a round of a search. Results are drawn only after the last.
    #[wasm_bindgen(js_name = retrieveBlocks)]
    pub async fn retrieve_blocks(&self, retrieval: u32, round: JsValue, is_last: bool) -> Outcome<()> {
        let fetch = self.half.apart.fetch_blocks(from_js(&round)?, async |order| self.aim(retrieval, order).await);
        self.finish(retrieval, self.half.run(fetch).await, || is_last).await
    }

    /// The index, and for a `Search` the same with this reader's keys.
    #[wasm_bindgen(js_name = textIndex)]
    pub async fn text_index(&self) -> Outcome<JsValue> {
        let index = self.half.run(self.half.apart.text_index()).await?;
        let switched = if is_searchable(&index) { index.switched } else { 0 };
        let round = Round::usual(switched, is_dealt(&index, &self.client().keyring()));
        let plain = json!({ "switched": switched, "generations": index.generations, "round": round });
        let searchable = Uint8Array::from(&encode(&(&*index, &*self.client().keyring()))[..]);
        Ok(js_sys::Array::of2(&with_field(&plain, "header", Uint8Array::from(&index.header[..])), &searchable).into())
    }

    /// For `Search::page`. It sends nothing.
    pub fn tally(&self) -> Vec<u8> {
        encode(&self.client().steps().tally())
    }

    pub async fn refresh(&self) -> Outcome<f64> {
        Ok(self.half.run(self.client().refresh()).await? as f64)
    }

    /// Returns the words for what was accepted, if anything was.
    #[wasm_bindgen(js_name = acceptLoss)]
    pub async fn accept_loss(&self) -> Outcome<Option<String>> {
        Ok(self.half.run(self.client().accept_loss()).await?.map(|loss| loss.to_string()))
    }

    /// The collection to list. Sends nothing.
    pub fn choose(&self, collection: Option<String>) {
        self.half.collection.replace(collection);
    }

    pub fn follow(&self) {
        self.follows.set(true);
        self.half.line.activity.notify_one();
    }

    #[wasm_bindgen(js_name = keepCurrent)]
    pub fn keep_current(&self, every_ms: f64) {
        let upkeep = Rc::new(Upkeep::new(self.half.clone(), self.follows.clone()));
        if self.upkeep.set(upkeep.clone()).is_ok() {
            spawn(upkeep.run(every_ms));
        }
    }

    #[wasm_bindgen(js_name = holdClock)]
    pub async fn hold_clock(&self, is_held: bool) {
        if let Some(upkeep) = self.upkeep.get() {
            upkeep.hold(is_held).await;
        }
    }

    #[wasm_bindgen(js_name = refreshListing)]
    pub async fn refresh_listing(&self) -> Outcome<f64> {
        let snapshot = self.half.run(self.client().refresh_listing()).await?;
        self.half.scoped().require_member()?;
        Ok(snapshot as f64)
    }

    /// What has changed in the listing since the last call, if there is a listing. Sends nothing.
    #[wasm_bindgen(js_name = updateListing)]
    pub async fn update_listing(&self) -> Outcome<JsValue> {
        let purge = self.client().steps().last_purge().await;
        let Some((snapshot, bytes)) = self.half.apart.update_of_listing(&self.half.scoped()).await else {
            return Ok(JsValue::UNDEFINED);
        };
        self.half.report();
        let bytes = Uint8Array::from(&bytes[..]);
        let about = json!({ "snapshot": snapshot, "since": self.half.since(), "lastPurge": purge });
        let update = with_field(&about, "bytes", &bytes);
        _ = Reflect::set(&update, &"transfer".into(), &Array::of1(&bytes.buffer()));
        Ok(update)
    }

    pub async fn status(&self) -> Outcome<JsValue> {
        let status = self.half.status().await;
        if !matches!(status, Ok((_, true))) {
            self.upkeep.get().inspect(|upkeep| upkeep.note_outage());
        }
        Ok(to_js(&status?.0))
    }

    /// If the document turns out to be long, the caller is asked for the text of the put of this `number`.
    pub async fn put(&self, name: &str, document: Vec<u8>, options: JsValue, number: Option<u32>) -> Outcome<JsValue> {
        let write: Write = from_js(&options)?;
        let earlier = match (write.clear_details, write.keep_details, write.only_if_same) {
            (false, false, false) => EarlierDetails::KeepIfSame,
            (true, false, false) => EarlierDetails::Clear,
            (false, true, false) => EarlierDetails::Keep,
            (false, _, true) => EarlierDetails::Repeat,
            _ => return Err(Problem::input("details cannot be both cleared and kept")),
        };
        let earlier = if write.is_one_of_many { earlier.for_many() } else { earlier };
        let text = async {
            let Some(number) = number else { return Ok(None) };
            let text = self.half.line.surroundings.text_of(number).await;
            text.map(|text| text.as_string()).map_err(|_| std::io::Error::other("its text could not be had"))
        };
        let (writer, details) = (self.writer(&write), Details::new(&write.details).map_err(Problem::input)?);
        let put = writer.put_with(name_of(name)?, document.into(), details, write.heading, earlier, text);
        let stored = self.half.run(put).await?;
        let receipt = self.written(stored.receipt);
        if stored.lacks_text.is_some() && !write.only_if_same {
            _ = Reflect::set(&receipt, &"lacksText".into(), &told(stored.lacks_text));
        }
        if stored.withheld.is_some() {
            _ = Reflect::set(&receipt, &"withheld".into(), &told(stored.withheld));
        }
        Ok(receipt)
    }

    pub async fn describe(&self, name: &str, options: JsValue) -> Outcome<JsValue> {
        let write: Write = from_js(&options)?;
        let details = Details::new(&write.details).map_err(Problem::input)?.with_guessed(&write.guessed);
        Ok(self.written(self.half.run(self.writer(&write).describe(name_of(name)?, details)).await?))
    }

    pub async fn delete(&self, name: &str, options: JsValue) -> Outcome<JsValue> {
        Ok(self.written(self.half.run(self.writer(&from_js(&options)?).delete(name_of(name)?)).await?))
    }

    #[wasm_bindgen(js_name = moveAll)]
    pub async fn move_all(&self, old: &str, new: &str, options: JsValue) -> Outcome<JsValue> {
        let write: Write = from_js(&options)?;
        let here = self.writer(&write);
        let there = match &write.to_collection {
            title if *title == write.collection => here.clone(),
            Some(title) => self.client().collection(title),
            None => self.client().everybodys(),
        };
        let moved = self.half.run(here.move_all(old, &there, new, write.replace)).await?;
        Ok(self.written(Receipt { snapshot: moved.snapshot, existed: moved.existed }))
    }

    pub async fn settle(&self, snapshot: f64) -> Outcome<()> {
        self.half.run(self.client().settle(snapshot as u64)).await
    }

    /// Merges the catalog's changes into it, if there are enough to slow the next start.
    pub async fn tidy(&self) {
        self.client().steps().tidy().await;
    }
}

impl NetworkHalf {
    fn client(&self) -> &Client {
        self.half.client()
    }

    async fn aim(&self, retrieval: u32, order: Vec<u8>) -> Option<Bytes> {
        self.half.line.surroundings.aim(retrieval, order[..].into()).await.ok().map(bytes_of)
    }

    /// There is a quiet after a refusal too, since the page then lays out the title.
    async fn finish(&self, retrieval: u32, replies: Outcome<Vec<u8>>, will_be_drawn: impl Fn() -> bool) -> Outcome<()> {
        let Line { pace, surroundings, .. } = &*self.half.line;
        let opening = surroundings.finish(retrieval, replies.as_deref().ok().map(Uint8Array::from));
        pace.quietly(opening, will_be_drawn, || surroundings.tell_other_tabs()).await;
        replies.map(drop)
    }

    fn writer(&self, write: &Write) -> Client {
        let client = match &write.collection {
            None if write.is_chosen => self.client().everybodys(),
            title => self.half.within(title.as_deref()),
        };
        let client = write.seen.map(|seen| client.having_seen(seen)).unwrap_or(client);
        if write.provisional { client.provisional() } else { client }
    }

    fn written(&self, Receipt { snapshot, existed, .. }: Receipt) -> JsValue {
        if let Some(upkeep) = self.upkeep.get().cloned() {
            spawn(async move { upkeep.check_listing().await });
        }
        to_js(&json!({ "snapshot": snapshot, "existed": existed }))
    }
}

/// Looks at the client whenever it has had to do with the line.
async fn watch(half: Rc<Half>, follows: Rc<Cell<bool>>) {
    loop {
        half.line.activity.notified().await;
        half.report();
        // Where writes do not settle, news would save no round trip, so only the upkeep then asks, for the listing's sake.
        if follows.get() && half.client().members().roster.settling_ms > 0 {
            half.client().steps().follow();
        }
    }
}

/// Replies wait unread while this thread is held up. If that counted against the nodes, it would make itself more work.
async fn watch_the_thread(line: Rc<Line>) {
    loop {
        line.pace.until_awaited(true).await;
        tokio::select! {
            biased;
            () = line.pace.until_awaited(false) => {}
            () = line.clock.watch_the_thread() => {}
        }
    }
}
