//! What the network half asks of JavaScript. `web/reader/src/network/half.ts` supplies it.

use js_sys::Uint8Array;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(typescript_type = "object")]
    pub type Surroundings;
    /// Resolves to an [`Arriving`] once the response has begun. Without a `request` it is a GET.
    #[wasm_bindgen(method, catch)]
    pub async fn send(
        this: &Surroundings,
        url: &str,
        signal: JsValue,
        pass: Option<Uint8Array>,
        request: Option<Uint8Array>,
        is_private: bool,
    ) -> Result<JsValue, JsValue>;
    /// Posts an order to the secret half, and resolves to its aim at a moment that was fixed beforehand.
    #[wasm_bindgen(method, catch)]
    pub async fn aim(this: &Surroundings, retrieval: u32, order: Uint8Array) -> Result<JsValue, JsValue>;
    /// Puts the replies to a range by, for `finish`. This module's memory would never shrink again.
    #[wasm_bindgen(method)]
    pub fn spool(this: &Surroundings, retrieval: u32, range: usize, replies: Uint8Array);
    /// As `aim`, has the replies opened, if there are any, and given to the caller.
    #[wasm_bindgen(method, catch)]
    pub async fn finish(this: &Surroundings, retrieval: u32, replies: Option<Uint8Array>) -> Result<JsValue, JsValue>;
    /// Resolves to the text of the document that this put is storing, if it has any.
    #[wasm_bindgen(method, catch, js_name = textOf)]
    pub async fn text_of(this: &Surroundings, put: u32) -> Result<JsValue, JsValue>;
    /// Gives the reader's own thread some `News`.
    #[wasm_bindgen(method)]
    pub fn tell(this: &Surroundings, news: JsValue);
    #[wasm_bindgen(method, js_name = tellOtherTabs)]
    pub fn tell_other_tabs(this: &Surroundings);

    pub type Arriving;
    #[wasm_bindgen(method, getter)]
    pub fn status(this: &Arriving) -> u16;
    /// Resolves to the next bytes of the body, or at its end to `undefined`.
    #[wasm_bindgen(method, catch)]
    pub async fn read(this: &Arriving) -> Result<JsValue, JsValue>;

    type AbortController;
    #[wasm_bindgen(constructor)]
    fn new() -> AbortController;
    #[wasm_bindgen(method, getter)]
    fn signal(this: &AbortController) -> JsValue;
    #[wasm_bindgen(method)]
    fn abort(this: &AbortController);
}

/// Dropping it cancels a request.
pub struct Cancel(AbortController);

impl Cancel {
    pub fn new() -> Self {
        Self(AbortController::new())
    }

    pub fn signal(&self) -> JsValue {
        self.0.signal()
    }
}

impl Drop for Cancel {
    fn drop(&mut self) {
        self.0.abort();
    }
}
