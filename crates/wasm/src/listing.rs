//! The listing and its searches, in whichever thread holds them. Nothing here sends anything.

use std::sync::Arc;

use lanternfold_client::apart::PostedListing;
use lanternfold_client::search::{Hit, NameSearch};
use lanternfold_client::vetting::Caution;
use lanternfold_client::{Error, Listed, Name};
use lanternfold_protocol::catalog::{Part, SealedListing};
use lanternfold_protocol::keyring::{CollectionId, Keyring, Unopened};
use lanternfold_protocol::trust::encoding::decode;
use serde_json::{Value, json};
use wasm_bindgen::prelude::*;

use crate::values::{Outcome, Problem, from_js, name_of, plain_details, to_js};
use crate::vetting::told;

/// It never changes. Beside the documents, it has what the next update builds on, and why they did not open.
#[wasm_bindgen]
#[derive(Default)]
pub struct Listing(pub(crate) Arc<lanternfold_client::Listing>, PostedListing, Option<Unopened>);

#[wasm_bindgen]
pub struct Names(NameSearch);

pub fn plain(Listed { collection, name, bytes, parts, is_text, details, .. }: Listed) -> Value {
    let mut plain =
        json!({ "name": name, "bytes": bytes, "parts": parts, "isText": is_text, "details": plain_details(details) });
    if collection.is_titled() {
        plain["inCollection"] = true.into();
    }
    plain
}

#[wasm_bindgen]
impl Listing {
    #[wasm_bindgen(constructor)]
    pub fn empty() -> Self {
        Self::default()
    }

    /// Everybody's documents after an update.
    pub fn updated(&self, update: &[u8]) -> Outcome<Self> {
        let mut posted = self.1.updated(update).map_err(|_| Problem::input("the update is not for this listing"))?;
        Ok(Self::of(posted.open_everybodys(), posted))
    }

    /// Those and the chosen collection's.
    #[wasm_bindgen(js_name = withChosen)]
    pub fn with_chosen(&self) -> Self {
        let mut posted = self.1.clone();
        Self::of(posted.open(), posted)
    }

    /// For a listing of everybody's documents: [`PostedListing::most_names`].
    #[wasm_bindgen(js_name = mostNames)]
    pub fn most_names(&self) -> Vec<usize> {
        self.1.most_names(self.size()).into()
    }

    /// The documents of one collection alone, whichever is chosen.
    pub fn within(&self, title: Option<String>) -> Outcome<Self> {
        Ok(Self::of(self.1.within(title.as_deref()).map_err(Error::from)?, Default::default()))
    }

    /// One that does not open is empty and has a `problem`, and still takes the next update.
    fn of(opened: Result<lanternfold_client::Listing, Unopened>, posted: PostedListing) -> Self {
        let problem = opened.as_ref().err().copied();
        Self(opened.unwrap_or_default().into(), posted, problem)
    }

    pub fn problem(&self) -> Option<String> {
        self.2.map(|why| format!("the list of names cannot be opened: {why}"))
    }

    /// Undoes `whole`.
    pub fn kept(whole: &[u8]) -> Outcome<Self> {
        let listing = lanternfold_client::Listing::default().updated(whole);
        Ok(Self(listing.map_err(|_| Problem::input("that is no listing's data"))?.into(), Default::default(), None))
    }

    pub fn whole(&self) -> Vec<u8> {
        self.0.update_from(None)
    }

    pub fn size(&self) -> usize {
        self.0.iter().count()
    }

    /// Of two with one name it gives the chosen collection's, unless `is_everybodys`.
    pub fn get(&self, name: &str, is_everybodys: bool) -> JsValue {
        self.find(name, is_everybodys).map_or(JsValue::UNDEFINED, |listed| to_js(&plain(listed)))
    }

    /// Up to `count` documents in name order, from `first` on.
    pub fn page(&self, first: &str, count: usize) -> JsValue {
        to_js(&Vec::from_iter(self.0.starting_at(&Name::composed(first)).take(count).map(plain)))
    }

    /// The document as a search by name would give it.
    pub fn hit(&self, name: &str, is_everybodys: bool) -> JsValue {
        let listed = self.find(name, is_everybodys);
        listed.map_or(JsValue::UNDEFINED, |listed| to_js(&Hit::new(&self.0, listed)))
    }

    fn find(&self, name: &str, is_everybodys: bool) -> Option<Listed<'_>> {
        self.0.named(&Name::composed(name)).filter(|listed| !(is_everybodys && listed.collection.is_titled())).last()
    }

    /// The caution for a long PDF whose text has had to give way to another document.
    #[wasm_bindgen(js_name = displacedText)]
    pub fn displaced_text(&self, name: &str) -> Outcome<JsValue> {
        Ok(told(Caution::of_displaced_text(&name_of(name)?, &self.0)))
    }
}

/// What a commit did to each document of a collection, unless the keys for that are lacking.
#[wasm_bindgen(js_name = changesIn)]
pub fn changes_in(sealed: Vec<u8>, keys: &[u8], title: Option<String>) -> JsValue {
    let open = || {
        let (sealed, keyring) = (SealedListing::parse(&[sealed.into()]).ok()?, decode::<Keyring>(keys).ok()?);
        let collection = title.map_or(Some(CollectionId::EVERYBODY), |title| keyring.find(&title))?;
        let tables = sealed.merged(&keyring, collection, true).collect::<Result<Vec<_>, _>>().ok()?;
        let changes = tables.iter().flat_map(|table| table.changes()).map(|(name, listed)| {
            let details = listed.map_or(json!({}), |listed| plain_details(listed.details));
            json!({ "name": name, "isText": listed.is_some_and(|listed| listed.is_text), "details": details })
        });
        Some(to_js(&Vec::from_iter(changes)))
    };
    open().unwrap_or(JsValue::UNDEFINED)
}

#[wasm_bindgen]
impl Names {
    #[wasm_bindgen(constructor)]
    pub fn of(listing: &Listing) -> Self {
        Self(NameSearch::without_texts(listing.0.clone()))
    }

    pub fn updated(&self, listing: &Listing) -> Self {
        Self(self.0.updated(listing.0.clone()))
    }

    /// For an index of everybody's documents: that of `both` those and a collection's.
    #[wasm_bindgen(js_name = withACollection)]
    pub fn with_a_collection(&self, both: &Listing) -> Self {
        Self(self.0.with_a_collection(both.0.clone()))
    }

    /// `undefined` unless these are the `bytes` of some index.
    pub fn kept(bytes: &[u8]) -> Option<Self> {
        NameSearch::from_bytes(bytes).ok().map(Self)
    }

    pub fn bytes(&self) -> Vec<u8> {
        self.0.to_bytes()
    }

    #[wasm_bindgen(js_name = isBasedOn)]
    pub fn is_based_on(&self, other: &Self) -> bool {
        self.0.is_based_on(&other.0)
    }

    pub fn courts(&self) -> JsValue {
        to_js(&self.0.courts())
    }

    pub fn documents(&self) -> usize {
        self.0.documents()
    }

    /// The request and the page are those of the local API.
    pub fn search(&self, request: JsValue, is_own_only: bool) -> Outcome<JsValue> {
        let request = from_js(&request)?;
        Ok(to_js(&if is_own_only { self.0.search_without_everybodys(&request) } else { self.0.search(&request) }))
    }
}
