//! The passes that a device shows, and its signatures on writes. Their key cannot leave WebCrypto, which therefore does the signing.

use std::cell::RefCell;
use std::collections::BTreeMap;

use js_sys::Uint8Array;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Credential, Pass, PublicKey, Signature, Voucher, unix_seconds};
use lanternfold_protocol::warrant::{Autograph, Intent};
use serde::Deserialize;
use serde_json::json;
use wasm_bindgen::prelude::*;

use crate::values::{Outcome, Problem, from_js, to_js};

/// A page's clock may be wrong, and its voucher ends sooner anyway.
const PASS_SECONDS: u64 = 24 * 3600;

#[wasm_bindgen]
extern "C" {
    /// The `Identity` of `web/reader/src/session/identity.ts`.
    #[wasm_bindgen(typescript_type = "object")]
    pub type Identity;
    #[wasm_bindgen(method, getter, js_name = secretKey)]
    fn secret_key(this: &Identity) -> JsValue;
    #[wasm_bindgen(method, getter, js_name = publicKey)]
    fn public_key(this: &Identity) -> Vec<u8>;
    #[wasm_bindgen(method, getter)]
    fn voucher(this: &Identity) -> JsValue;

    #[wasm_bindgen(js_namespace = ["crypto", "subtle"], catch)]
    async fn sign(algorithm: &str, key: &JsValue, message: Uint8Array) -> Result<JsValue, JsValue>;
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Tokens {
    id_token: String,
    renewal: Option<String>,
}

/// One person's passes.
pub struct Passes {
    secret_key: JsValue,
    key: PublicKey,
    voucher: Voucher,
    /// For each node, when its pass was made, and that pass.
    made: RefCell<BTreeMap<PublicKey, (u64, Vec<u8>)>>,
}

impl Passes {
    pub fn of(identity: &Identity) -> Outcome<Self> {
        let voucher = match identity.voucher().dyn_into::<Uint8Array>() {
            Ok(encoded) => decode(&encoded.to_vec()).map_err(Problem::input)?,
            Err(tokens) => {
                from_js(&tokens).map(|Tokens { id_token, renewal }| Voucher::Provider { id_token, renewal })?
            }
        };
        let key = decode(&identity.public_key()).map_err(Problem::input)?;
        Ok(Self { secret_key: identity.secret_key(), key, voucher, made: RefCell::default() })
    }

    /// A node remembers a pass that it has checked, so the same one is shown for as long as it can be.
    pub async fn for_node(&self, library: PublicKey, node: PublicKey) -> Option<Vec<u8>> {
        let (now, made) = (unix_seconds(), self.made.borrow().get(&node).cloned());
        if let Some((_, pass)) = made.filter(|(at, _)| at.abs_diff(now) <= PASS_SECONDS / 2) {
            return Some(pass);
        }
        let (voucher, until_unix_seconds) = (self.voucher.clone(), now + PASS_SECONDS);
        let statement = Pass::to_be_signed(&voucher, library, node, until_unix_seconds);
        let signature = self.sign(&statement).await?;
        let pass = encode(&Pass { voucher, key: self.key, until_unix_seconds, signature });
        self.made.borrow_mut().insert(node, (now, pass.clone()));
        Some(pass)
    }

    pub async fn autograph(&self, intent: &Intent) -> Option<Autograph> {
        let signature = self.sign(&intent.to_be_signed()).await?;
        Some(Autograph { voucher: self.voucher.clone(), key: self.key, signature })
    }

    async fn sign(&self, statement: &[u8]) -> Option<Signature> {
        let signature = sign("Ed25519", &self.secret_key, statement.into()).await.ok()?;
        decode(&Uint8Array::new(&signature).to_vec()).ok()
    }
}

/// What the tenant's credential in an encoded voucher says. It is not checked: the nodes do that.
#[wasm_bindgen(js_name = readCredential)]
pub fn read_credential(voucher: &[u8]) -> Option<JsValue> {
    let Ok(Voucher::Credential(signed)) = decode(voucher) else { return None };
    let Credential { key, role, holder, retrievals_per_second, .. } = signed.unchecked().ok()?;
    Some(to_js(&json!({ "key": key, "role": role, "person": holder, "rate": retrievals_per_second })))
}
