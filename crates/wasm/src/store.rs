//! The client's [`Store`], over one of `web/reader/src/store.ts`.

use std::{fmt, io};

use bytes::Bytes;
use js_sys::{Array, Uint8Array};
use lanternfold_client::store::{Host, Store};
use send_wrapper::SendWrapper;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(typescript_type = "object")]
    pub type JsStore;
    #[wasm_bindgen(method, catch)]
    async fn get(this: &JsStore, key: &str) -> Result<JsValue, JsValue>;
    #[wasm_bindgen(method, catch, js_name = getAll)]
    async fn get_all(this: &JsStore, prefix: &str) -> Result<JsValue, JsValue>;
    #[wasm_bindgen(method, catch)]
    async fn put(this: &JsStore, key: &str, value: Uint8Array, is_durable: bool) -> Result<JsValue, JsValue>;
    #[wasm_bindgen(method, catch, js_name = removeAll)]
    async fn remove_all(this: &JsStore, prefix: &str) -> Result<JsValue, JsValue>;

    /// The way to the store of `lanternfold open`.
    #[wasm_bindgen(typescript_type = "{ call(request: Uint8Array<ArrayBuffer>): Promise<Uint8Array> }")]
    pub type JsHost;
    #[wasm_bindgen(method, catch)]
    async fn call(this: &JsHost, request: Uint8Array) -> Result<JsValue, JsValue>;

    #[wasm_bindgen(js_name = String)]
    fn text_of(value: &JsValue) -> String;
}

/// Something of JavaScript's, as the client's traits want it.
pub struct Bound<T>(pub SendWrapper<T>);

async fn done(call: impl Future<Output = Result<JsValue, JsValue>>) -> io::Result<JsValue> {
    call.await.map_err(|error| io::Error::other(text_of(&error)))
}

pub fn bytes_of(value: JsValue) -> Bytes {
    value.unchecked_into::<Uint8Array>().to_vec().into()
}

#[async_trait::async_trait]
impl Store for Bound<JsStore> {
    async fn get(&self, key: &str) -> io::Result<Option<Bytes>> {
        let value = SendWrapper::new(done(self.0.get(key))).await?;
        Ok((!value.is_undefined()).then(|| bytes_of(value)))
    }

    async fn get_all(&self, prefix: &str) -> io::Result<Vec<Bytes>> {
        Ok(Array::from(&SendWrapper::new(done(self.0.get_all(prefix))).await?).iter().map(bytes_of).collect())
    }

    async fn put(&self, key: &str, value: Bytes) -> io::Result<()> {
        SendWrapper::new(done(self.0.put(key, value[..].into(), false))).await.map(drop)
    }

    async fn put_durably(&self, key: &str, value: Bytes) -> io::Result<()> {
        SendWrapper::new(done(self.0.put(key, value[..].into(), true))).await.map(drop)
    }

    async fn remove_all(&self, prefix: &str) -> io::Result<()> {
        SendWrapper::new(done(self.0.remove_all(prefix))).await.map(drop)
    }
}

#[async_trait::async_trait]
impl Host for Bound<JsHost> {
    async fn call(&self, request: Bytes) -> io::Result<Bytes> {
        SendWrapper::new(done(self.0.call(request[..].into()))).await.map(bytes_of)
    }
}

impl<T> fmt::Debug for Bound<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("the device's storage")
    }
}
