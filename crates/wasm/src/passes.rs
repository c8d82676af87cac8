//! The encodings around a pass. Its key cannot leave WebCrypto, so JavaScript does the signing.

use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Credential, Pass, PublicKey, Voucher};
use serde_json::json;
use wasm_bindgen::prelude::*;

use crate::values::{Outcome, Problem, to_js};

/// What the tenant's credential in an encoded voucher says. It is not checked: the nodes do that.
#[wasm_bindgen(js_name = readCredential)]
pub fn read_credential(voucher: &[u8]) -> Option<JsValue> {
    let Ok(Voucher::Credential(signed)) = decode(voucher) else { return None };
    let Credential { key, role, holder, retrievals_per_second, .. } = signed.unchecked().ok()?;
    Some(to_js(&json!({ "key": key, "role": role, "person": holder, "rate": retrievals_per_second })))
}

/// The voucher for a provider's tokens, encoded.
#[wasm_bindgen(js_name = voucherOfTokens)]
pub fn voucher_of_tokens(id_token: String, renewal: Option<String>) -> Vec<u8> {
    encode(&Voucher::Provider { id_token, renewal })
}

/// A pass for one node, but for its signature.
#[wasm_bindgen]
pub struct UnsignedPass {
    voucher: Voucher,
    key: PublicKey,
    until_unix_seconds: u64,
}

#[wasm_bindgen]
impl UnsignedPass {
    #[wasm_bindgen(constructor)]
    pub fn new(voucher: &[u8], key: &[u8], until_unix_seconds: f64) -> Outcome<Self> {
        let (voucher, key) = (decode(voucher).map_err(Problem::input)?, decode(key).map_err(Problem::input)?);
        Ok(Self { voucher, key, until_unix_seconds: until_unix_seconds as u64 })
    }

    /// What the key must sign. Both keys are in hexadecimal.
    pub fn statement(&self, library: &str, node: &str) -> Outcome<Vec<u8>> {
        let (library, node) = (library.parse().map_err(Problem::input)?, node.parse().map_err(Problem::input)?);
        Ok(Pass::to_be_signed(&self.voucher, library, node, self.until_unix_seconds))
    }

    /// The encoded pass.
    pub fn signed(self, signature: &[u8]) -> Outcome<Vec<u8>> {
        let Self { voucher, key, until_unix_seconds } = self;
        Ok(encode(&Pass { voucher, key, until_unix_seconds, signature: decode(signature).map_err(Problem::input)? }))
    }
}
