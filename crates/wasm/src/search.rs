//! The steps of a search of the library's index. Nothing here sends anything.

use std::collections::BTreeMap;

use js_sys::{Array, Function, Uint8Array};
use lanternfold_client::search::{Directories, SearchRequest, Subject, TextPage, TextSearch};
use lanternfold_client::{About, Blocks, Error, Hint, Listed, Mismatch, TextIndex};
use lanternfold_protocol::keyring::{CollectionId, Keyring};
use lanternfold_protocol::trust::encoding::{decode, encode};
use serde::Deserialize;
use serde_json::json;
use wasm_bindgen::prelude::*;

use crate::listing::{Listing, plain};
use crate::values::{Outcome, Problem, from_js, name_of, to_js, with_field};

thread_local! {
    static DIRECTORIES: Directories = Directories::default();
}

#[wasm_bindgen]
pub struct Search(TextSearch);

/// What a caller's filter makes of each document of a listing, by its serial. Those for which it throws are left out.
#[wasm_bindgen]
pub struct Verdicts(BTreeMap<(CollectionId, u64), bool>);

#[wasm_bindgen]
impl Verdicts {
    #[wasm_bindgen(constructor)]
    pub fn of(listing: &Listing, filter: &Function) -> Self {
        Self(listing.0.iter().filter_map(|it| Some(((it.collection, it.serial), verdict(filter, it)?))).collect())
    }
}

/// The `Subject` of `types.ts`.
#[derive(Deserialize)]
struct Asked {
    #[serde(default)]
    text: String,
    names: Option<String>,
    citing: Option<String>,
    /// Whether that document lies in the `collection`.
    #[serde(default, rename = "inCollection")]
    in_collection: bool,
    collection: Option<String>,
    #[serde(default)]
    citations: Vec<String>,
}

#[wasm_bindgen]
impl Search {
    /// `searchable` is the network half's. `directories` are those of another thread, if that has fetched them.
    #[wasm_bindgen(constructor)]
    pub fn begin(searchable: &[u8], directories: Option<Vec<u8>>, subject: JsValue, request: JsValue) -> Outcome<Self> {
        let (index, keyring): (TextIndex, Keyring) = decode(searchable).map_err(Problem::input)?;
        let kept = directories.map_or(Ok(DIRECTORIES.with(Clone::clone)), |bytes| decode(&bytes));
        let Asked { text, names, citing, in_collection, collection, citations } = from_js(&subject)?;
        let collection = collection.map(|title| keyring.find(&title).unwrap_or(CollectionId::NONE)).unwrap_or_default();
        let about = match citing {
            Some(name) if in_collection => About::Citing(name_of(&name)?.within(collection)),
            Some(name) => About::Citing(name_of(&name)?),
            None if names.is_some() => About::Names,
            None => About::Words,
        };
        let query = SearchRequest { text: names.unwrap_or(text), ..from_js(&request)? };
        let subject = Subject { about, citations, collection, query };
        Ok(Self(TextSearch::new(index.into(), keyring.into(), kept.map_err(Problem::input)?, subject)?))
    }

    pub fn directories() -> Vec<u8> {
        DIRECTORIES.with(encode)
    }

    #[wasm_bindgen(js_name = hasRecords)]
    pub fn has_records(&self) -> bool {
        self.0.has_records()
    }

    pub fn next(&self) -> JsValue {
        to_js(&self.0.next().map(|(round, pause)| json!({ "round": round, "pauseMs": pause.as_millis() })))
    }

    /// Without `blocks`, the last round has failed to verify.
    pub fn step(&mut self, blocks: Option<Vec<Uint8Array>>) -> JsValue {
        let numbers = self.0.step(brought(blocks)).into_iter();
        to_js(&Vec::from_iter(numbers.map(|at| json!({ "generation": at.generation, "block": at.block }))))
    }

    #[wasm_bindgen(js_name = takeRecords)]
    pub fn take_records(&mut self, blocks: Option<Vec<Uint8Array>>) -> JsValue {
        let names = self.0.take_records(brought(blocks));
        to_js(&Vec::from_iter(names.iter().map(|name| (name.as_str(), name.collection().is_titled()))))
    }

    /// The `page` that the local API would give, each document's score, and its place among the records. It also
    /// tells when the last of the names was `written`, which is the cited document's if there is one, and at which
    /// snapshot the results were `described`.
    pub fn page(self, snapshot: f64, tally: &[u8], hints: Vec<Array>) -> Outcome<JsValue> {
        let hint = |(name, parts): (_, Array)| {
            Hint::posted(name, &[0, 1].map(|at| Uint8Array::new(&parts.get(at)).to_vec())).map_err(Problem::input)
        };
        let hints = self.0.names().into_iter().zip(hints).map(hint).collect::<Result<Vec<_>, _>>()?;
        let described = self.0.described_at();
        let (page, places) = self.0.page(snapshot as u64, decode(tally).map_err(Problem::input)?, &hints)?;
        let written = hints.last().map(Hint::redescribed_at);
        let fields = json!({ "places": places, "written": written, "described": described });
        Ok(with_field(&fields, "ranked", with_scores(&page)))
    }

    /// The same from a listing, for a new search with the subject of one that has fetched these blocks. The `filter` is
    /// asked only about documents that have no verdict.
    pub fn rank(
        mut self,
        blocks: Vec<Uint8Array>,
        listing: &Listing,
        filter: Option<Function>,
        verdicts: Option<Verdicts>,
    ) -> Outcome<JsValue> {
        let is_wanted = |listed: &Listed| {
            let known = verdicts.as_ref().and_then(|all| all.0.get(&(listed.collection, listed.serial)).copied());
            filter.as_ref().is_none_or(|filter| known.or_else(|| verdict(filter, *listed)) == Some(true))
        };
        self.0.step(Ok(Vec::new()));
        self.0.check()?;
        let listings = [listing.0.clone()];
        Ok(with_scores(&self.0.rank(&brought(Some(blocks))?, &listings, is_wanted)?))
    }

    /// The same for a library that has no index.
    #[wasm_bindgen(js_name = withoutIndex)]
    pub fn without_index(snapshot: f64) -> JsValue {
        with_scores(&TextPage::without_index(snapshot as u64))
    }
}

fn verdict(filter: &Function, listed: Listed) -> Option<bool> {
    Some(filter.call1(&JsValue::NULL, &to_js(&plain(listed))).ok()?.is_truthy())
}

fn brought(blocks: Option<Vec<Uint8Array>>) -> Result<Blocks, Error> {
    Ok(blocks.ok_or(Error::Verification(Mismatch::Answers))?.iter().map(Uint8Array::to_vec).collect())
}

fn with_scores(page: &TextPage) -> JsValue {
    to_js(
        &json!({ "page": page, "lacksCited": page.lacks_cited, "scores": Vec::from_iter(page.page.documents.iter().map(|hit| hit.score)) }),
    )
}
