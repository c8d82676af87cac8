//! What a page shows to relays in the place of its sign-in token, whose groups would tell them which collections it holds.

use serde::{Deserialize, Serialize};

use crate::trust::encoding::{at_most, encode};
use crate::trust::{Credential, Digest, PublicKey, Role, Roster, Signed, SigningKey, Statement, unix_seconds};

/// What a librarian has learned from a person's tokens, beyond what a credential says.
#[derive(Clone, Debug)]
pub struct SignedIn {
    /// The page's key, to which the tokens are bound.
    pub page: PublicKey,
    /// What else may stand for this person among the revoked.
    pub alias: Option<PublicKey>,
    /// The values of the `roles_claim`.
    pub groups: Vec<String>,
    /// No renewal keeps the sign-in beyond this.
    pub ends_unix_seconds: u64,
    /// The hashes of the provider's keys that signed the first token and the newest.
    pub signers: [Digest; 2],
}

/// The hashes of the keys that the provider publishes, as a librarian knew them at a time by its own clock.
#[derive(Clone, Serialize, Deserialize)]
pub struct Signers {
    unix_seconds: u64,
    #[serde(deserialize_with = "at_most::<{ Signers::MOST }, _, _>")]
    keys: Vec<Digest>,
}

/// What a ticket rests on.
#[derive(Clone, Copy)]
pub struct Grounds {
    /// Who gave it.
    pub librarian: PublicKey,
    /// When the sign-in ends.
    pub ends_unix_seconds: u64,
    given_unix_seconds: u64,
    signers: [Digest; 2],
}

impl Signers {
    /// Further keys of a provider are not used.
    pub const MOST: usize = 32;

    /// As of this moment.
    pub fn now(keys: impl FnOnce() -> Vec<Digest>) -> Self {
        Self { unix_seconds: unix_seconds(), keys: keys() }
    }

    /// A list from before the ticket may only have yet to get its key.
    pub fn have_withdrawn(&self, ticket: &Grounds) -> bool {
        self.unix_seconds > ticket.given_unix_seconds && !ticket.signers.iter().all(|key| self.keys.contains(key))
    }
}

/// A librarian's word that a page's key is that of somebody who may read. No librarian takes one, so a stolen librarian
/// gains neither keys nor a write by it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ticket {
    librarian: PublicKey,
    terms: Signed<Terms>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Terms {
    /// A hash of the library's key and of the roster's sign-in, since another sign-in may not let this person in.
    rules: Digest,
    page: PublicKey,
    person: PublicKey,
    alias: Option<PublicKey>,
    expires_unix_seconds: u64,
    ends_unix_seconds: u64,
    given_unix_seconds: u64,
    signers: [Digest; 2],
}

impl Statement for Terms {
    const PURPOSE: &'static str = "lanternfold ticket 1";
}

impl Ticket {
    /// For the `person` who has `signed_in` under this roster. It expires with their token.
    pub fn new(
        person: &Credential,
        &SignedIn { page, alias, ends_unix_seconds, signers, .. }: &SignedIn,
        (library, roster): (&PublicKey, &Roster),
        librarian: &SigningKey,
    ) -> Self {
        let (rules, &Credential { key: person, expires_unix_seconds, .. }) = (rules(library, roster), person);
        let given_unix_seconds = unix_seconds();
        let terms =
            Terms { rules, page, person, alias, expires_unix_seconds, ends_unix_seconds, given_unix_seconds, signers };
        Self { librarian: librarian.public(), terms: Signed::new(&terms, librarian) }
    }

    /// The reader whose `page` it is for, if it counts under this roster. It may have expired.
    pub fn open(&self, page: PublicKey, library: &PublicKey, roster: &Roster) -> Option<(Credential, Grounds)> {
        roster.librarians_in_office().find(|librarian| librarian.key == self.librarian)?;
        let terms = self.terms.open(&self.librarian).ok()?;
        let credential = Credential {
            charters: Default::default(),
            holder: String::new(),
            key: terms.alias.filter(|alias| roster.revoked.contains(alias)).unwrap_or(terms.person),
            role: Role::Reader,
            expires_unix_seconds: terms.expires_unix_seconds,
            retrievals_per_second: roster.web.sign_in.as_ref()?.retrievals_per_second,
            standing: 0,
        };
        let Terms { ends_unix_seconds, given_unix_seconds, signers, .. } = terms;
        let grounds = Grounds { librarian: self.librarian, ends_unix_seconds, given_unix_seconds, signers };
        (terms.page == page && terms.rules == rules(library, roster)).then_some((credential, grounds))
    }
}

fn rules(library: &PublicKey, roster: &Roster) -> Digest {
    Digest::of(&encode(&(library, &roster.web.sign_in)))
}
