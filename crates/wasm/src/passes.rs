//! The passes that a device shows, and its signatures on writes. Their key cannot leave WebCrypto, which therefore does the signing.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use js_sys::Uint8Array;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::encoding::{Malformed, decode, encode};
use lanternfold_protocol::trust::{Credential, Pass, PublicKey, Signature, SigningKey, Voucher, unix_seconds};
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
    pub key: PublicKey,
    pub voucher: Voucher,
    /// It outlasts a renewal of the sign-in, since no librarian may be there to give another.
    pub ticket: Rc<tokio::sync::Mutex<Option<Voucher>>>,
    /// The keys that came with a credential.
    pub ring: Keyring,
    pub owner: Option<SigningKey>,
    /// For each node, when its pass was made, and that pass.
    made: RefCell<BTreeMap<PublicKey, (u64, Vec<u8>)>>,
}

impl Passes {
    pub fn of(identity: &Identity, earlier: Option<&Self>) -> Outcome<Self> {
        let (voucher, ring, owner) = match identity.voucher().dyn_into::<Uint8Array>() {
            Ok(encoded) => voucher_and_ring(&encoded.to_vec()).map_err(Problem::input)?,
            Err(tokens) => {
                let Tokens { id_token, renewal } = from_js(&tokens)?;
                (Voucher::Provider { id_token, renewal }, Keyring::default(), None)
            }
        };
        let key = decode(&identity.public_key()).map_err(Problem::input)?;
        let ticket = earlier.filter(|it| it.key == key).map(|it| it.ticket.clone()).unwrap_or_default();
        Ok(Self { ticket, secret_key: identity.secret_key(), key, voucher, ring, owner, made: RefCell::default() })
    }

    /// A node remembers a pass that it has checked, so the same one is shown for as long as it can be.
    pub async fn made_out(&self, voucher: &Voucher, library: PublicKey, node: PublicKey) -> Result<Vec<u8>, Refusal> {
        if let Voucher::Provider { id_token, renewal } = voucher
            && renewal.iter().chain([id_token]).any(|token| token.len() > Pass::MOST_TOKEN_BYTES)
        {
            return Err(Refusal::Denied("your sign-in token is too long; have the provider send fewer groups".into()));
        }
        let (now, made) = (unix_seconds(), self.made.borrow().get(&node).cloned());
        let is_good =
            |(at, pass): &(u64, Vec<u8>)| at.abs_diff(now) <= PASS_SECONDS / 2 && pass.starts_with(&encode(voucher));
        if let Some((_, pass)) = made.filter(is_good) {
            return Ok(pass);
        }
        let (voucher, until_unix_seconds) = (voucher.clone(), now + PASS_SECONDS);
        let statement = Pass::to_be_signed(&voucher, library, node, until_unix_seconds);
        let signature = self.sign(&statement).await.ok_or(Refusal::Unreachable)?;
        let pass = encode(&Pass { voucher, key: self.key, until_unix_seconds, signature });
        self.made.borrow_mut().insert(node, (now, pass.clone()));
        Ok(pass)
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

/// A profile's keys may follow its voucher, so that the page needs no librarian. In Node its secret key follows too.
fn voucher_and_ring(bytes: &[u8]) -> Result<(Voucher, Keyring, Option<SigningKey>), Malformed> {
    let whole = decode(bytes).map(|(voucher, ring, owner)| (voucher, ring, Some(owner)));
    let keyed = whole.or_else(|_| decode(bytes).map(|(voucher, ring)| (voucher, ring, None)));
    keyed.or_else(|_| Ok((decode(bytes)?, Keyring::default(), None)))
}

/// What the tenant's credential in an encoded voucher says. It is not checked: the nodes do that.
#[wasm_bindgen(js_name = readCredential)]
pub fn read_credential(voucher: &[u8]) -> Option<JsValue> {
    let Ok((Voucher::Credential(signed), ..)) = voucher_and_ring(voucher) else { return None };
    let Credential { key, role, holder, retrievals_per_second, .. } = signed.unchecked().ok()?;
    Some(to_js(&json!({ "key": key, "role": role, "person": holder, "rate": retrievals_per_second })))
}
