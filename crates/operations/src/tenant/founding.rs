//! A first roster, and a genesis that holds all of an export. Each server's pieces are put in a folder beside it.

use anyhow::Result;
use indicatif::ProgressBar;
use lanternfold_export::Export;
use lanternfold_node::genesis::{Founders, Genesis};
use lanternfold_node::settings::write_binary;
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::catalog::Sizing;
use lanternfold_protocol::keyring::{Keyring, Vault};
use lanternfold_protocol::trust::{Charters, Endorsement, PublicKey, Roster};

use super::description::Description;
use super::{GENESIS, PUBLISHED, ROSTER, Tenant, succession};

impl Tenant {
    /// As the first [`Self::sign`], for a library that begins with the documents, the log and the versions of an export.
    pub fn sign_with(&self, export: &Export, progress: &ProgressBar) -> Result<Roster> {
        require!(self.published()?.is_empty(), "this library has begun; `lanternfold put` adds documents to it");
        self.require_new()?;
        let restored = export.cover.restored.as_ref();
        restored.map(|restored| Description::take_on(&self.dir, restored)).transpose()?;
        let mut roster = self.described_for(export)?;
        export.revoke_in(&mut roster);
        roster.revoked.extend(self.revoked_subjects(&roster)?);
        for (role, node) in roster.nodes() {
            let why = "was revoked in the library that was exported; make it new keys";
            require!(!roster.revoked.contains(&node.key), "the {role} at {} {why}", node.address);
        }
        roster.validate()?;
        self.found(roster, export, progress)
    }

    /// Signs the first roster of a library that takes the place of an `earlier` one under the same key. That has the
    /// version and the epochs to go on with. Returns how the description and the cards make the new roster differ.
    pub fn succeed(&self, earlier: Roster, export: &Export, progress: &ProgressBar) -> Result<Vec<String>> {
        let mut roster = succession::follow(&[&earlier], self.described_for(export)?, earlier.version)?;
        roster.revoked.extend(self.revoked_subjects(&roster)?);
        roster.validate()?;
        Ok(succession::changes(&earlier, &self.found(roster, export, progress)?))
    }

    /// The public half of the root key.
    pub fn root(&self) -> PublicKey {
        self.charters.root(&self.library)
    }

    /// The roster that the description and its cards add up to, as it would be if it were the root key's first.
    pub(super) fn described(&self) -> Result<Roster> {
        let described = Description::load(&self.dir)?.roster(&self.dir).map_err(|error| bad_input!("{error:#}"))?;
        self.refuse_peoples_keys(&described)?;
        let version = self.charters.era() * Charters::VERSIONS + 1;
        Ok(Roster { version, charters: self.charters.clone(), ..described })
    }

    /// The same, once the description keeps the export's versions for as long as its library did. Otherwise they would be
    /// erased at once, or at the next signing.
    fn described_for(&self, export: &Export) -> Result<Roster> {
        let described = self.described()?;
        let keeping = Export::keeping_in(&export.dir, described.keeping);
        if keeping != described.keeping {
            let (days, gigabytes) = (keeping.days(), keeping.gigabytes());
            Description::keep(&self.dir, keeping)?;
            eprintln!(
                "library.toml now has restore_days = {days} and restore_gigabytes = {gigabytes}, so that no earlier \
                 version is lost. You can lower them once the library runs."
            );
        }
        Ok(Roster { keeping, ..described })
    }

    /// For a folder that has published nothing.
    pub(super) fn require_new(&self) -> Result<()> {
        require!(
            !self.dir.join(ROSTER).exists() && self.charters.era() == 0,
            "this folder has signed before, but {} is empty, and signing now would found a second library under \
             the same key; restore it from your backup, or copy a node's `roster` file into it",
            self.dir.join(PUBLISHED).display()
        );
        Ok(())
    }

    fn found(&self, roster: Roster, export: &Export, progress: &ProgressBar) -> Result<Roster> {
        let (mut vault, titles) = (Vault::founding(self.key()), &export.cover.collections);
        titles.iter().try_for_each(|title| vault.collections.create(title).map(drop))?;
        export.cover.restored.iter().try_for_each(|restored| restored.add_members(&mut vault.collections))?;
        let mut roster = self.with_keys(roster, vault)?;
        let file = self.dir.join(GENESIS);
        let founders = Founders::elsewhere(&file, &roster.scheme)?;
        let catalog = export.found(&roster, &Keyring::founding_with(self.key(), titles), &founders, progress)?;
        let genesis = Genesis::of(&self.library, self.key(), roster.version, Sizing::usual(roster.scheme), catalog);
        founders.keep_catalog(&genesis)?;
        // A root key that replaced another must have endorsed a snapshot.
        let endorsement = Endorsement { since: roster.version, head: genesis.head };
        roster.endorsement = (self.charters.era() > 0).then_some(endorsement);
        lanternfold_disk::sync_everything(&self.dir)?;
        write_binary(&file, &genesis.without_names())?;
        self.release(&roster).map(|_| roster)
    }
}
