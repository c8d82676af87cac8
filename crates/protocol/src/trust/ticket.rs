//! What a page shows to relays in the place of its sign-in token, whose groups would tell them which collections it holds.

use serde::{Deserialize, Serialize};

use crate::trust::encoding::encode;
use crate::trust::{Credential, Digest, PublicKey, Role, Roster, Signed, SigningKey, Statement};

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
}

impl Statement for Terms {
    const PURPOSE: &'static str = "lanternfold ticket 1";
}

impl Ticket {
    /// For the `person` who has `signed_in` under this roster. It expires with their token.
    pub fn new(
        person: &Credential,
        &SignedIn { page, alias, ends_unix_seconds, .. }: &SignedIn,
        (library, roster): (&PublicKey, &Roster),
        librarian: &SigningKey,
    ) -> Self {
        let (rules, &Credential { key: person, expires_unix_seconds, .. }) = (rules(library, roster), person);
        let terms = Terms { rules, page, person, alias, expires_unix_seconds, ends_unix_seconds };
        Self { librarian: librarian.public(), terms: Signed::new(&terms, librarian) }
    }

    /// The reader whose `page` it is for, if it counts under this roster, and when their sign-in ends. It may have expired.
    pub fn open(&self, page: PublicKey, library: &PublicKey, roster: &Roster) -> Option<(Credential, u64)> {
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
        (terms.page == page && terms.rules == rules(library, roster)).then_some((credential, terms.ends_unix_seconds))
    }
}

fn rules(library: &PublicKey, roster: &Roster) -> Digest {
    Digest::of(&encode(&(library, &roster.web.sign_in)))
}
