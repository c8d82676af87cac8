//! Carrying the library's keys from one roster into the next.

use anyhow::Result;
use lanternfold_node::bad_input;
use lanternfold_protocol::keyring::Vault;
use lanternfold_protocol::trust::Roster;

use super::Tenant;

impl Tenant {
    /// The keys and collections of the roster in force.
    pub(super) fn vault(&self) -> Result<Vault> {
        Ok(self.in_force()?.1.keys.open(self.key())?)
    }

    /// `roster` with the keys of `vault`, turned if it shuts anybody out.
    pub(super) fn with_keys(&self, mut roster: Roster, vault: Vault) -> Result<Roster> {
        let credentials = Vec::from_iter(self.live_credentials(&roster)?.iter().map(|record| record.key));
        vault.lock(&mut roster, self.key(), &credentials).map_err(|error| bad_input!("{error}"))?;
        Ok(roster)
    }
}
