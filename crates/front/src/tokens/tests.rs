//! Tokens that no honest provider issues. `testing/browser/sign-in.test.js` has those of a real one.

use aws_lc_rs::signature::Ed25519KeyPair;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use lanternfold_protocol::trust::{Role, SigningKey};
use serde_json::json;

use super::*;

const NOW: u64 = 1_800_000_000;
const ISSUER: &str = "https://login.example.org";
const LIBRARY: PublicKey = PublicKey([1; 32]);
const PAGE: PublicKey = PublicKey([2; 32]);
const SECRET: &[u8] = b"a shared secret that the provider has published";

fn sign_in(roles_claim: &str) -> SignIn {
    SignIn {
        issuer: ISSUER.into(),
        client_id: "lanternfold".into(),
        scope: "openid".into(),
        roles_claim: roles_claim.into(),
        readers: vec!["caseworker".into()],
        writers: vec!["clerk".into()],
        retrievals_per_second: 10,
    }
}

fn public() -> [u8; 32] {
    SigningKey::from_seed([3; 32]).public().0
}

fn keys(issuer: &str) -> Keys {
    let key = |kid, purpose| json!({"kty": "OKP", "crv": "Ed25519", "x": BASE64.encode(public()), "kid": kid, "use": purpose});
    let shared = json!({"kty": "oct", "k": BASE64.encode(SECRET), "kid": "shared"});
    Keys::new(1, issuer, &[json!("rubbish"), json!({"kty": "new"}), shared, key("sealing", "enc"), key("one", "sig")])
}

/// A sound token's header and claims, but for `changes`, in which null takes a claim away.
fn unsigned(header: Value, changes: Value) -> String {
    let mut claims = json!({
        "iss": ISSUER, "aud": "lanternfold", "sub": "ada", "iat": NOW, "exp": NOW + 600,
        "nonce": SignIn::nonce(LIBRARY, PAGE), "roles": ["caseworker"],
    });
    let fields = claims.as_object_mut().unwrap();
    fields.extend(changes.as_object().unwrap().clone());
    fields.retain(|_, value| !value.is_null());
    format!("{}.{}", BASE64.encode(header.to_string()), BASE64.encode(claims.to_string()))
}

fn signed(message: String, seed: u8) -> String {
    let signature = Ed25519KeyPair::from_seed_unchecked(&[seed; 32]).unwrap().sign(message.as_bytes());
    format!("{message}.{}", BASE64.encode(signature))
}

fn token(changes: Value) -> String {
    signed(unsigned(json!({"alg": "EdDSA", "kid": "one"}), changes), 3)
}

fn verify_with(roles_claim: &str, first: &str, renewal: Option<&str>) -> Result<Credential, Fault> {
    Expected { sign_in: &sign_in(roles_claim), library: LIBRARY, key: PAGE, now: NOW, revoked: &BTreeSet::new() }
        .verify(&keys(ISSUER), first, renewal)
        .map(|(credential, _)| credential)
}

fn verify(token: &str) -> Result<Credential, Fault> {
    verify_with("roles", token, None)
}

#[test]
fn no_token_lasts_more_than_15_minutes_from_now_whatever_the_provider_grants() {
    assert_eq!(verify(&token(json!({}))).unwrap().expires_unix_seconds, NOW + 600);
    assert_eq!(verify(&token(json!({"exp": u64::MAX}))).unwrap().expires_unix_seconds, NOW + 14 * 60);
    assert_eq!(verify(&token(json!({"exp": u64::MAX, "iat": NOW + 60}))).unwrap().expires_unix_seconds, NOW + 15 * 60);
    for early in [json!({"iat": NOW + 61}), json!({"iat": u64::MAX}), json!({"nbf": NOW + 61})] {
        assert_eq!(verify(&token(early)).unwrap_err(), Fault::Early);
    }
}

#[test]
fn a_renewal_needs_no_nonce_and_keeps_a_key_in_use_for_12_hours() {
    let renewal = token(json!({"nonce": null, "roles": "clerk"}));
    let renewed = |age| verify_with("roles", &token(json!({"iat": NOW - age, "exp": NOW - age + 600})), Some(&renewal));
    let credential = renewed(11 * 3600).unwrap();
    assert_eq!((credential.role, credential.expires_unix_seconds), (Role::Writer, NOW + 600));
    assert_eq!(renewed(12 * 3600 - 5).unwrap().expires_unix_seconds, NOW + 5);
    assert_eq!(renewed(12 * 3600).unwrap_err(), Fault::TooOld);
    assert_eq!(verify(&renewal).unwrap_err(), Fault::Unbound);
}

#[test]
fn a_token_must_be_for_this_provider_application_library_and_key() {
    for (changes, fault) in [
        (json!({"iss": format!("{ISSUER}/")}), Fault::Foreign),
        (json!({"aud": "other"}), Fault::Foreign),
        (json!({"aud": []}), Fault::Foreign),
        (json!({"aud": ["lanternfold", "other"], "azp": "other"}), Fault::Foreign),
        (json!({"aud": ["lanternfold", "other"]}), Fault::Foreign),
        (json!({"aud": null}), Fault::Forged),
        (json!({"nonce": SignIn::nonce(PAGE, PAGE)}), Fault::Unbound),
        (json!({"nonce": SignIn::nonce(LIBRARY, LIBRARY)}), Fault::Unbound),
        (json!({"sub": null}), Fault::Damaged),
        (json!({"iat": null}), Fault::Damaged),
        (json!({"exp": null}), Fault::Damaged),
        (json!({"roles": ["Caseworker", "caseworkers", ["clerk"], 7]}), Fault::NoRole),
    ] {
        assert_eq!(verify(&token(changes.clone())).unwrap_err(), fault, "{changes}");
    }
    // After the roster has named another provider, and before that one's keys have come.
    let expected =
        Expected { sign_in: &sign_in("roles"), library: LIBRARY, key: PAGE, now: NOW, revoked: &BTreeSet::new() };
    assert!(expected.verify(&keys("https://former.example.org"), &token(json!({})), None).is_err());
}

#[test]
fn a_token_for_several_audiences_counts_if_it_was_issued_to_this_application() {
    assert!(verify(&token(json!({"aud": ["lanternfold"]}))).is_ok());
    assert!(verify(&token(json!({"aud": ["lanternfold", "other"], "azp": "lanternfold"}))).is_ok());
}

#[test]
fn a_cookie_that_the_provider_left_in_a_browser_signs_nobody_in() {
    assert!(verify(&token(json!({"auth_time": NOW - 120}))).is_ok());
    assert_eq!(verify(&token(json!({"auth_time": NOW - 121}))).unwrap_err(), Fault::Remembered);
    // A renewal repeats the time of the sign-in.
    let first = token(json!({"auth_time": NOW - 3600, "iat": NOW - 3600}));
    assert!(verify_with("roles", &first, Some(&token(json!({"auth_time": NOW - 3600})))).is_ok());
}

#[test]
fn only_a_published_signing_key_can_make_a_token() {
    let message = |header| unsigned(header, json!({}));
    let keyed = |kid: Option<&str>, secret: &[u8]| {
        let message = message(json!({"alg": "HS256", "kid": kid}));
        let tag =
            aws_lc_rs::hmac::sign(&aws_lc_rs::hmac::Key::new(aws_lc_rs::hmac::HMAC_SHA256, secret), message.as_bytes());
        format!("{message}.{}", BASE64.encode(tag))
    };
    let own = json!({"kty": "OKP", "crv": "Ed25519", "x": BASE64.encode(SigningKey::from_seed([4; 32]).public().0)});
    assert!(verify(&signed(message(json!({"alg": "EdDSA"})), 3)).is_ok());
    for forged in [
        message(json!({"alg": "none", "kid": "one"})) + ".",
        message(json!({"alg": "EdDSA", "kid": "one"})) + ".",
        signed(message(json!({"alg": "EdDSA", "kid": "one"})), 4),
        signed(message(json!({"alg": "EdDSA", "jwk": own})), 4),
        signed(message(json!({"alg": "EdDSA", "kid": "sealing"})), 3),
        signed(message(json!({"alg": "RS256", "kid": "one"})), 3),
        keyed(Some("one"), &public()),
        keyed(Some("shared"), SECRET),
        keyed(None, SECRET),
    ] {
        assert!(verify(&forged).is_err(), "{forged}");
        assert!(verify_with("roles", &token(json!({})), Some(&forged)).is_err(), "{forged}");
    }
}

#[test]
fn no_damage_to_a_token_is_overlooked() {
    let sound = token(json!({}));
    for at in 0..sound.len() {
        assert!(verify(&sound[..at]).is_err());
        for other in [".", "A", "é", "\0"].into_iter().filter(|&other| other != &sound[at..=at]) {
            assert!(verify(&[&sound[..at], other, &sound[at + 1..]].concat()).is_err());
        }
    }
}

#[test]
fn the_roles_claim_may_be_nested_or_have_dots_in_its_name() {
    let token = token(json!({"realm_access": {"roles": ["clerk"]}, "https://example.org/roles": ["caseworker"]}));
    assert_eq!(verify_with("realm_access.roles", &token, None).unwrap().role, Role::Writer);
    assert_eq!(verify_with("https://example.org/roles", &token, None).unwrap().role, Role::Reader);
    assert_eq!(verify_with("realm_access", &token, None).unwrap_err(), Fault::NoRole);
}

#[test]
fn a_person_whose_object_id_was_revoked_is_known_by_that() {
    let (sign_in, token) = (sign_in("roles"), token(json!({"oid": "6f1c0e52"})));
    let known_as = |revoked: &str| {
        let revoked = &BTreeSet::from([sign_in.person(revoked)]);
        let expected = Expected { sign_in: &sign_in, library: LIBRARY, key: PAGE, now: NOW, revoked };
        expected.verify(&keys(ISSUER), &token, None).unwrap().0.key
    };
    assert_eq!(known_as("6f1c0e52"), sign_in.person("6f1c0e52"));
    assert_eq!(known_as("somebody else"), sign_in.person("ada"));
}
