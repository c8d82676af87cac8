//! The listing and its searches, in whichever thread holds them. Nothing here sends anything.

use std::sync::Arc;

use lanternfold_client::search::{Hit, NameSearch};
use lanternfold_client::vetting::Caution;
use lanternfold_client::{Listed, Name};
use serde_json::{Value, json};
use wasm_bindgen::prelude::*;

use crate::values::{Outcome, Problem, from_js, name_of, plain_details, to_js};
use crate::vetting::told;

/// It never changes.
#[wasm_bindgen]
#[derive(Default)]
pub struct Listing(pub(crate) Arc<lanternfold_client::Listing>);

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

    pub fn updated(&self, update: &[u8]) -> Outcome<Self> {
        let listing = self.0.updated(update).map_err(|_| Problem::input("the update is not for this listing"))?;
        Ok(Self(Arc::new(listing)))
    }

    /// The update that leads here from any other.
    pub fn whole(&self) -> Vec<u8> {
        self.0.update_from(None)
    }

    pub fn size(&self) -> usize {
        self.0.iter().count()
    }

    pub fn get(&self, name: &str) -> JsValue {
        self.0.get(&Name::composed(name)).map_or(JsValue::UNDEFINED, |listed| to_js(&plain(listed)))
    }

    /// Up to `count` documents in name order, from `first` on.
    pub fn page(&self, first: &str, count: usize) -> JsValue {
        to_js(&Vec::from_iter(self.0.starting_at(&Name::composed(first)).take(count).map(plain)))
    }

    /// The document as a search by name would give it.
    pub fn hit(&self, name: &str) -> JsValue {
        let listed = self.0.get(&Name::composed(name));
        listed.map_or(JsValue::UNDEFINED, |listed| to_js(&Hit::new(&self.0, listed.name, None, false)))
    }

    /// The caution for a long PDF whose text has had to give way to another document.
    #[wasm_bindgen(js_name = displacedText)]
    pub fn displaced_text(&self, name: &str) -> Outcome<JsValue> {
        Ok(told(Caution::of_displaced_text(&name_of(name)?, &self.0)))
    }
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
    pub fn search(&self, request: JsValue) -> Outcome<JsValue> {
        Ok(to_js(&self.0.search(&from_js(&request)?)))
    }
}
