//! What a provider's ID tokens must say for their bearer to be let in. There is no I/O here.

use std::collections::BTreeSet;

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use jsonwebtoken::{AlgorithmFamily, DecodingKey, Validation, dangerous, decode, decode_header};
use lanternfold_protocol::trust::{Credential, Digest, PublicKey, SignIn, SignedIn, Signers};
use serde::Deserialize;
use serde_json::{Map, Value};

/// How far ahead of ours the provider's clock may be.
const SKEW_SECONDS: u64 = 60;
/// With the skew, this is the 15 minutes within which someone who leaves is out, whatever lifetime the provider grants.
const LONGEST_SECONDS: u64 = 14 * 60;
/// How long renewals can keep one of a page's keys in use.
const LONGEST_RENEWED_SECONDS: u64 = 12 * 3600;
/// How long before its first token a person may have proved who they are. An older proof is a cookie in a browser.
const OLDEST_PROOF_SECONDS: u64 = 120;

/// The keys that a provider has published.
#[derive(Default)]
pub struct Keys {
    /// Rises whenever they change.
    pub version: u64,
    issuer: String,
    keys: Vec<(Option<String>, DecodingKey, Digest)>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("this token is damaged, or lacks the claims of an ID token")]
    Damaged,
    #[error("this token is from another provider, or for another application")]
    Foreign,
    #[error("this token is forged")]
    Forged,
    #[error("this token was signed with a key that the provider does not publish")]
    UnknownKey,
    #[error("the provider has withdrawn the key of your first sign-in; sign in again")]
    KeyWithdrawn,
    #[error("this token was issued for another page's key")]
    Unbound,
    #[error("the renewal is another person's")]
    Mismatched,
    #[error("this token is dated in the future; the provider's clock or this node's is wrong")]
    Early,
    #[error("you signed in too long ago; sign in again")]
    TooOld,
    #[error("the provider did not ask who you are just now; sign in again, and tell the tenant if this goes on")]
    Remembered,
    #[error("your account has no role in this library; ask whoever manages your sign-in")]
    NoRole,
}

pub struct Expected<'a> {
    pub sign_in: &'a SignIn,
    pub library: PublicKey,
    /// The key that signed the pass.
    pub key: PublicKey,
    pub now: u64,
    pub revoked: &'a BTreeSet<PublicKey>,
}

#[derive(Deserialize)]
struct Claims {
    iss: String,
    sub: String,
    iat: Seconds,
    exp: Seconds,
    nbf: Option<Seconds>,
    auth_time: Option<Seconds>,
    azp: Option<String>,
    nonce: Option<String>,
    #[serde(flatten)]
    rest: Map<String, Value>,
    /// The hash of the key that they were verified with.
    #[serde(skip)]
    signer: Digest,
}

/// A Unix time, less the fraction that it may have had.
#[derive(Clone, Copy, Deserialize)]
#[serde(from = "f64")]
struct Seconds(u64);

impl From<f64> for Seconds {
    fn from(time: f64) -> Self {
        Self(time as u64)
    }
}

impl Keys {
    /// Keys of unknown kinds are passed over, as are shared secrets, with which anyone who can read the set could sign.
    pub fn new(version: u64, issuer: &str, published: &[Value]) -> Self {
        let usable = |published: &Value| {
            let jwk = Jwk::deserialize(published).ok()?;
            let key = DecodingKey::from_jwk(&jwk).ok()?;
            let signs = jwk.common.public_key_use.is_none_or(|purpose| purpose == PublicKeyUse::Signature);
            let hash = Digest::of(&serde_json::to_vec(&jwk.algorithm).ok()?);
            (signs && key.family() != AlgorithmFamily::Hmac).then_some((jwk.common.key_id, key, hash))
        };
        Self { version, issuer: issuer.into(), keys: published.iter().filter_map(usable).take(Signers::MOST).collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn hashes(&self) -> Vec<Digest> {
        self.keys.iter().map(|&(.., hash)| hash).collect()
    }
}

impl Expected<'_> {
    /// The person whom the tokens vouch for. The credential may have expired.
    pub fn verify(&self, keys: &Keys, id_token: &str, renewal: Option<&str>) -> Result<(Credential, SignedIn), Fault> {
        let renewal = renewal.map(|renewal| self.open(keys, renewal)).transpose()?;
        let first = match self.open(keys, id_token) {
            Err(Fault::UnknownKey) if renewal.is_some() => Err(Fault::KeyWithdrawn),
            opened => opened,
        }?;
        let (newest, last_moment) = (renewal.as_ref().unwrap_or(&first), first.iat.0 + LONGEST_RENEWED_SECONDS);
        require(first.nonce == Some(SignIn::nonce(self.library, self.key)), Fault::Unbound)?;
        let proof_age = first.auth_time.map_or(0, |proved| first.iat.0.saturating_sub(proved.0));
        require(proof_age <= OLDEST_PROOF_SECONDS, Fault::Remembered)?;
        require(newest.sub == first.sub, Fault::Mismatched)?;
        require(self.now < last_moment, Fault::TooOld)?;
        // Entra shows its admins no subject, only the `oid`. So a person is out if either was revoked.
        let alias = first.values_of("oid").first().map(|name| self.sign_in.person(name));
        let (revoked_as, groups) =
            (alias.filter(|key| self.revoked.contains(key)), newest.values_of(&self.sign_in.roles_claim));
        let credential = Credential {
            charters: Default::default(),
            holder: first.sub.clone(),
            key: revoked_as.unwrap_or_else(|| self.sign_in.person(&first.sub)),
            role: self.sign_in.role(&groups).ok_or(Fault::NoRole)?,
            expires_unix_seconds: newest.exp.0.min(newest.iat.0 + LONGEST_SECONDS).min(last_moment),
            retrievals_per_second: self.sign_in.retrievals_per_second,
            standing: 0,
        };
        let groups = groups.into_iter().map(Into::into).collect();
        let signers = [first.signer, newest.signer];
        Ok((credential, SignedIn { page: self.key, alias, groups, ends_unix_seconds: last_moment, signers }))
    }

    /// Checks all but the token's expiry, which a first token may be past.
    fn open(&self, keys: &Keys, token: &str) -> Result<Claims, Fault> {
        let SignIn { issuer, client_id, .. } = self.sign_in;
        let header = decode_header(token).map_err(|_| Fault::Damaged)?;
        // Only to give the better reason, and to spare the provider a look at its keys.
        let unverified: Claims = dangerous::insecure_decode_claims(token).map_err(|_| Fault::Damaged)?;
        require(unverified.iss == *issuer, Fault::Foreign)?;

        let mut rules = Validation::new(header.alg);
        rules.set_required_spec_claims(&["iss", "aud", "sub"]);
        rules.set_issuer(&[issuer]);
        rules.set_audience(&[client_id]);
        rules.validate_exp = false;
        let mut fault = Fault::UnknownKey;
        let named =
            keys.keys.iter().filter(|(id, ..)| keys.issuer == *issuer && (header.kid.is_none() || *id == header.kid));
        for &(_, ref key, signer) in named {
            match decode::<Claims>(token, key, &rules).map(|token| token.claims) {
                Ok(claims) => {
                    require(claims.is_issued_to(client_id), Fault::Foreign)?;
                    require(
                        claims.iat.0.max(claims.nbf.map_or(0, |it| it.0)) <= self.now + SKEW_SECONDS,
                        Fault::Early,
                    )?;
                    return Ok(Claims { signer, ..claims });
                }
                Err(error) if matches!(error.kind(), ErrorKind::InvalidAudience) => return Err(Fault::Foreign),
                Err(_) if header.kid.is_some() => fault = Fault::Forged,
                Err(_) => {}
            }
        }
        Err(fault)
    }
}

impl Claims {
    /// A token for several audiences may have been issued to any of them, unless it says to which.
    fn is_issued_to(&self, client_id: &str) -> bool {
        match &self.azp {
            Some(party) => party == client_id,
            None => self.values_of("aud").iter().all(|audience| *audience == client_id),
        }
    }

    /// The claim's one string, or its list of them.
    fn values_of(&self, claim: &str) -> Vec<&str> {
        let mut path = claim.split('.');
        let nested = || path.next().and_then(|top| path.try_fold(self.rest.get(top)?, |value, name| value.get(name)));
        match self.rest.get(claim).or_else(nested) {
            Some(Value::Array(values)) => values.iter().filter_map(Value::as_str).collect(),
            value => value.and_then(Value::as_str).into_iter().collect(),
        }
    }
}

fn require(holds: bool, fault: Fault) -> Result<(), Fault> {
    if holds { Ok(()) } else { Err(fault) }
}

#[cfg(test)]
mod tests;
