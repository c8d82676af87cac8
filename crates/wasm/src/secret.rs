//! The secret half. It is given no way to send anything.

use js_sys::{Array, Uint8Array};
use lanternfold_client::apart::{self, Opened, PostedHint};
use lanternfold_client::search::Round;
use lanternfold_client::{BlockNumber, Class, Generation, Limits, TextIndex};
use lanternfold_protocol::catalog::{self, Name, Packed, RecordSealer};
use lanternfold_protocol::keyring::Keyring;
use serde::Deserialize;
use serde_json::json;
use wasm_bindgen::prelude::*;

use crate::values::{Outcome, Problem, from_js, name_of, to_js, with_field};

#[wasm_bindgen]
pub struct SecretHalf(apart::SecretHalf);

#[wasm_bindgen]
#[derive(Default)]
pub struct Retrieval(apart::Retrieval);

#[wasm_bindgen]
pub struct Wish(apart::Wish);

#[derive(Deserialize)]
struct Blocks {
    round: Round,
    generations: Vec<Generation>,
    numbers: Vec<(usize, u32)>,
}

#[wasm_bindgen]
impl SecretHalf {
    /// Code is compiled when it is first run, and again once it has run for a while. So this opens a few documents, or
    /// the first one that is compressed would take longer than others.
    #[wasm_bindgen(constructor)]
    pub fn start() -> Self {
        let limits = Limits { slot_bytes: 1 << 16 };
        let sample = Vec::from_iter((0..1 << 16).map(|at: u64| ((at * at) >> 5) % 61).map(|byte| byte as u8));
        let (keyring, name) = (Keyring::from_seed([0; 32], &[]), Name::new("-").expect("that is a name"));
        let sealer = RecordSealer::new(&keyring, &name).expect("the keyring has everybody's key");
        // The second is for the cipher, since the first is short once it is compressed.
        for packed in
            [Packed::new(limits, sample.clone().into()).expect("it fits a slot"), Packed::verbatim(sample.into())]
        {
            let seat = sealer.seal(limits, b"", packed).seat;
            let open = || catalog::Opened::new(&keyring, limits, &name, &seat).map(|opened| opened.unpack(Vec::new()));
            (0..8).for_each(|_| drop(std::hint::black_box(open())));
        }
        Self(apart::SecretHalf::default())
    }

    #[wasm_bindgen(js_name = takeOrder)]
    pub fn take_order(&mut self, retrieval: &mut Retrieval, order: &[u8]) -> Outcome<()> {
        self.0.take_order(&mut retrieval.0, order).map_err(Problem::input)
    }
}

#[wasm_bindgen]
impl Wish {
    pub fn document(name: &str, slots: usize, or_text: bool) -> Outcome<Self> {
        Ok(Self(apart::Wish::document(&name_of(name)?, Class::long(slots).unwrap_or_default(), or_text)))
    }

    pub fn hinted(name: &str, snapshot: Vec<u8>, rest: Vec<u8>, or_text: bool) -> Outcome<Self> {
        Ok(Self(apart::Wish::hinted(name_of(name)?, &[snapshot, rest], or_text).map_err(Problem::input)?))
    }

    pub fn results(names: Vec<String>) -> Outcome<Self> {
        Ok(Self(apart::Wish::results(&names.iter().map(|name| name_of(name)).collect::<Result<Vec<_>, _>>()?)?))
    }

    /// With a title for each document, or `null` for everybody's collection.
    pub fn within(self, collections: JsValue) -> Outcome<Self> {
        Ok(Self(self.0.within(&from_js::<Vec<_>>(&collections)?)))
    }

    pub fn blocks(blocks: JsValue) -> Outcome<Self> {
        let Blocks { round, generations, numbers } = from_js(&blocks)?;
        let numbers = Vec::from_iter(numbers.into_iter().map(|(generation, block)| BlockNumber { generation, block }));
        Ok(Self(apart::Wish::blocks(&TextIndex { generations, ..TextIndex::default() }, round, &numbers)?))
    }
}

#[wasm_bindgen]
impl Retrieval {
    #[wasm_bindgen(constructor)]
    pub fn begin() -> Self {
        Self::default()
    }

    pub fn rehearse(&self) {
        self.0.rehearse();
    }

    pub fn aim(&mut self, wish: &Wish) -> Outcome<Vec<u8>> {
        Ok(self.0.aim(&wish.0).map_err(Problem::input)?.into())
    }

    /// Returns the `keys` of the keystreams, end to end, and the `length` of each keystream.
    #[wasm_bindgen(js_name = takeReplies)]
    pub fn take_replies(&mut self, replies: &[u8], is_range: bool) -> Outcome<JsValue> {
        let (keys, length) = self.0.take_replies(replies, is_range).map_err(Problem::input)?;
        Ok(with_field(&json!({ "length": length }), "keys", Uint8Array::from(keys.as_flattened())))
    }

    pub fn unmask(&mut self, keystreams: Vec<Uint8Array>) {
        self.0.unmask(|position, bytes| keystreams[position].copy_to(bytes));
    }

    /// A failure is a value here, so that nothing but the caller can learn of it.
    pub fn open(&mut self, wish: &Wish) -> JsValue {
        match self.0.open(&wish.0) {
            Ok(Opened::Found { snapshot, bytes, is_text }) => {
                let found = json!({ "outcome": "found", "snapshot": snapshot, "isText": is_text });
                with_field(&found, "bytes", Uint8Array::from(&bytes[..]))
            }
            Ok(Opened::Missing { snapshot }) => to_js(&json!({ "outcome": "missing", "snapshot": snapshot })),
            Ok(Opened::Long { snapshot, parts }) => {
                to_js(&json!({ "outcome": "long", "snapshot": snapshot, "parts": parts }))
            }
            Ok(Opened::Blocks(blocks)) => {
                let blocks = Array::from_iter(blocks.iter().map(|block| Uint8Array::from(&block[..])));
                with_field(&json!({ "outcome": "blocks" }), "blocks", blocks)
            }
            Ok(Opened::Hints(hints)) => {
                let parts = |hint: &PostedHint| Array::from_iter(hint.iter().map(|part| Uint8Array::from(&part[..])));
                let hints =
                    hints.iter().map(|(exists, hint)| with_field(&json!({ "exists": exists }), "parts", parts(hint)));
                with_field(&json!({ "outcome": "hints" }), "hints", Array::from_iter(hints))
            }
            Err(error) => {
                let Problem { kind, message } = error.into();
                to_js(&json!({ "outcome": "failed", "kind": kind, "why": message }))
            }
        }
    }
}
