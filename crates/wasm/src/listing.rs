//! The listing and its searches, in whichever thread holds them. Nothing here sends anything.

use std::sync::Arc;

use js_sys::{Function, Uint8Array};
use lanternfold_client::search::{Hit, NameSearch, TextPage};
use lanternfold_client::vetting::Caution;
use lanternfold_client::{Error, Listed, Name, Outage, TextSearch};
use lanternfold_text::{Header, Question};
use serde::Deserialize;
use serde_json::{Value, json};
use wasm_bindgen::prelude::*;

use crate::values::{Outcome, Problem, from_js, name_of, plain_details, to_js};
use crate::vetting::told;

/// It never changes.
#[wasm_bindgen]
#[derive(Default)]
pub struct Listing(Arc<lanternfold_client::Listing>);

#[wasm_bindgen]
pub struct Names(NameSearch);

/// A search of the text.
#[wasm_bindgen]
pub struct Search {
    search: TextSearch,
    citing: Option<String>,
}

#[derive(Deserialize)]
struct Subject {
    #[serde(default)]
    text: String,
    citing: Option<String>,
    #[serde(default)]
    citations: Vec<String>,
}

fn plain(Listed { name, bytes, parts, is_text, details, .. }: Listed) -> Value {
    json!({ "name": name, "bytes": bytes, "parts": parts, "isText": is_text, "details": plain_details(details) })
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

#[wasm_bindgen]
impl Search {
    /// Chooses the blocks, in a time that depends on the subject. The same header and subject give the same blocks.
    #[wasm_bindgen(constructor)]
    pub fn choose(header: &[u8], subject: JsValue) -> Outcome<Self> {
        let header = Header::parse(header).map_err(|unknown| Error::from(Outage::TextIndex(unknown)))?;
        let Subject { text, citing, citations } = from_js(&subject)?;
        let question = match &citing {
            Some(name) => Question::citing(name, citations.iter().map(String::as_str)),
            None => Question::typed(&text),
        };
        Ok(Self { search: TextSearch::new(Arc::new(header), &question), citing })
    }

    pub fn blocks(&self) -> JsValue {
        let numbers = self.search.blocks().into_iter();
        to_js(&Vec::from_iter(numbers.map(|at| json!({ "generation": at.generation, "block": at.block }))))
    }

    /// The `page` that the local API would give for this request, and each document's score.
    pub fn rank(
        &self,
        blocks: Vec<Uint8Array>,
        listing: &Listing,
        request: JsValue,
        filter: Option<Function>,
    ) -> Outcome<JsValue> {
        let is_wanted = |listed: &Listed| {
            let passes = |filter: &Function| filter.call1(&JsValue::NULL, &to_js(&plain(*listed)));
            self.citing.as_deref() != Some(listed.name)
                && filter.as_ref().is_none_or(|filter| passes(filter).is_ok_and(|passes| passes.is_truthy()))
        };
        let blocks = Vec::from_iter(blocks.iter().map(Uint8Array::to_vec));
        let page = self.search.rank(&blocks, &listing.0, is_wanted, &from_js(&request)?);
        Ok(with_scores(&page))
    }

    /// The same for a library that has no index.
    #[wasm_bindgen(js_name = withoutIndex)]
    pub fn without_index(listing: &Listing) -> JsValue {
        with_scores(&TextPage::without_index(&listing.0))
    }
}

fn with_scores(page: &TextPage) -> JsValue {
    to_js(&json!({ "page": page, "scores": Vec::from_iter(page.page.documents.iter().map(|hit| hit.score)) }))
}
