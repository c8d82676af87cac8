//! Opening the nights of a backup, with the recovery keys or with an admin's profile.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use lanternfold_backup::{Backup, Night};
use lanternfold_client::{Client, Given};
use lanternfold_export::Restored;
use lanternfold_node::require;
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::{Profile, Role};

use crate::salvage::{Disks, Gone, recover_vault};
use crate::tenant::RecoveryKey;

/// A backup and its keys.
pub struct Opened<'a> {
    backup: &'a Backup,
    /// Whichever night is restored, this one says who is revoked, who is a member and what is purged.
    pub last: Night,
    keys: Keyring,
    /// What the new library takes on.
    pub restored: Restored,
}

impl<'a> Opened<'a> {
    /// With enough of the recovery keys that the library had on the last night.
    pub fn by_recovery_keys(backup: &'a Backup, files: &[PathBuf]) -> Result<Self> {
        let (last, files) = (last_night(backup)?, files.iter().map(|file| RecoveryKey::load(file)));
        let recovery = files.map(|file| Ok(file?.recovery_key)).collect::<Result<Vec<_>>>()?;
        let nights = Vec::from_iter(backup.numbers().rev().filter_map(|number| backup.night(number).ok()));
        let vault = recover_vault(&Vec::from_iter(nights.iter().map(|night| &night.roster)), &recovery)?;
        let keys = vault.keyring_up_to(last.roster.version);
        // The other has only the rights that every night gives.
        let members = last.roster.keys.recover(&recovery).unwrap_or(vault).collections;
        Ok(Self { backup, keys, restored: Restored::of(&last.roster, &members), last })
    }

    /// With the keys in an admin's profile, which cannot open the list of members.
    pub fn by_profile(backup: &'a Backup, profile: &Profile) -> Result<Self> {
        let (last, role) = (last_night(backup)?, profile.credential.open(&profile.library)?.role);
        require!(profile.library == last.library, "this is another library's profile; name the keys with --recovery");
        require!(role == Role::Admin, "a {role}'s profile opens no backup; name the keys with --recovery");
        let (locked, keys) = (&last.roster.keys, profile.keys.clone());
        require!(
            keys.generation() >= locked.generation() && keys.collections().count() >= locked.collection_count(),
            "this profile is older than the library's keys; issue it again, or name the keys with --recovery"
        );
        Ok(Self { backup, keys, restored: Restored::of(&last.roster, &Default::default()), last })
    }

    /// The nights that tell what has been purged since this one: the last, and the last before each declared loss, which may have
    /// undone purges.
    pub fn nights_after(&self, night: &Night) -> Vec<Night> {
        let later = Vec::from_iter((night.number + 1..=self.last.number).filter_map(|it| self.backup.night(it).ok()));
        let ends = later.chunk_by(|one, next| one.roster.epochs == next.roster.epochs).filter_map(<[_]>::last);
        ends.filter(|end| end.head.id != night.head.id).cloned().collect()
    }

    /// An admin's client of that night's snapshot.
    pub fn client(&self, night: &Night) -> Result<Client> {
        let (library, roster, keys) = (self.last.library, self.last.signed.clone(), self.keys.clone());
        let given =
            Given { library, roster, role: Role::Admin, rate: 1, signer: Arc::new(Gone), keys, secret_key: None };
        let client = Client::at_rest(&given, Arc::new(Disks::default()), night.head)?;
        Ok(client.reading_from(self.backup.at_rest(night.roster.scheme)))
    }
}

fn last_night(backup: &Backup) -> Result<Night> {
    require!(!backup.numbers().is_empty(), "this backup has no complete night");
    backup.night(*backup.numbers().end()).context("only the last night tells what has been purged; see docs/backups.md")
}
