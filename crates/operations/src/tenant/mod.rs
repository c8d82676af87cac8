//! The tenant's folder: its key, the description that it edits, and a record of what it has signed.
//!
//! A roster is signed as a draft first and published later, because new nodes need it before they can start. Each new
//! one is worked out from the last that was published, so one that was signed and then abandoned leaves no trace but
//! those whom it shut out.

mod collections;
mod credentials;
mod departures;
mod description;
mod desk;
mod drafts;
mod founding;
mod invitations;
mod key_file;
mod leavers;
mod new_root;
mod notes;
mod publish;
mod rivals;
mod succession;
mod surroundings;
mod undone;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
pub use collections::{Collection, Membership, People};
pub use credentials::{Grant, Record, Terms};
pub use desk::Desk;
pub(crate) use desk::{Errand, Files, Papers};
pub use invitations::{Enrolled, Invitation, Proof};
pub(crate) use key_file::RecoveryKey;
pub use key_file::RecoveryPlan;
use lanternfold_front::site::Site;
use lanternfold_node::genesis::Genesis;
use lanternfold_node::settings::{create_folder, read_roster, read_toml, write_binary, write_toml};
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::keyring::Vault;
use lanternfold_protocol::trust::{Charter, Charters, PublicKey, Roster, Signed, SigningKey};
pub use leavers::Exposed;
pub use new_root::{Occasion, Replaced, Theft};
pub use publish::Published;
pub(crate) use rivals::losers;
pub use surroundings::{Surroundings, ThisMachine};
pub use undone::Undone;

use self::description::Description;
use self::key_file::KeyFile;

const KEYS: &str = "tenant.toml";
/// The newest signed roster, for operators.
const ROSTER: &str = "roster";
/// What the first operators begin with.
const GENESIS: &str = "genesis";
/// The roster that `sign` made last, unsigned.
const INTENDED: &str = "intended";
/// A hash of the draft together with the published roster that it was worked out from.
const BASIS: &str = "basis";
/// Every roster that may have reached a running node.
const PUBLISHED: &str = "published";

/// A tenant's folder, opened.
pub struct Tenant {
    dir: PathBuf,
    library: PublicKey,
    /// They lead to `key`.
    charters: Charters,
    /// The root key, unless the folder was opened for something that signs nothing.
    key: Option<SigningKey>,
    /// The recovery keys, if they have just appointed that.
    recovery: Vec<SigningKey>,
    /// See [`Theft::readmit`].
    readmits: bool,
    /// See [`Self::accepting_losses`].
    accepts_losses: bool,
    surroundings: Arc<dyn Surroundings>,
    /// Two commands at once could sign two rosters of one version.
    _turn: File,
}

impl Tenant {
    /// Makes the root key, the recovery keys, and a description to fill in.
    pub fn create(
        dir: &Path,
        name: &str,
        recovery: &RecoveryPlan,
        passphrase: impl FnOnce() -> Result<String>,
    ) -> Result<Self> {
        require!(!dir.join(KEYS).exists(), "{} already holds a tenant's key", dir.display());
        refuse_if_key_is_missing(dir)?;
        // The library's own key signs the first charter and is never stored, so nobody can sign another first one.
        let (own, root) = (SigningKey::generate(), SigningKey::generate());
        let (library, (keys, secrets)) = (own.public(), recovery.generate()?);
        let charters =
            Charters::default().then(&library, Charter { root: root.public(), after: 0, recovery: keys }, &[own]);
        let charters = charters.map_err(|error| bad_input!("{error}"))?;
        let file = KeyFile::encrypt(library, charters, &root, &passphrase()?)?;

        create_folder(&dir.join(PUBLISHED))?;
        Description::begin(dir, name)?;
        recovery.write(library, secrets, "")?;
        write_toml(&dir.join(KEYS), &file)?;
        Ok(Self { key: Some(root), ..Self::open(dir)? })
    }

    /// Opens a folder that was set up earlier. To sign anything, [unlock](Self::unlock) it.
    pub fn open(dir: &Path) -> Result<Self> {
        refuse_if_key_is_missing(dir)?;
        require!(
            dir.join(KEYS).exists(),
            "{} is not a tenant's folder; make one with `lanternfold tenant init`",
            dir.display()
        );
        require!(
            !dir.join("nodes").is_dir() || [PUBLISHED, ROSTER].iter().any(|name| dir.join(name).exists()),
            "{} was made by `up`, and the tenant's commands do not work on it; see \"Rehearse on one machine\" in docs/tenants.md",
            dir.display()
        );
        let _turn = take_turn(dir)?;
        let (library, charters) = read_toml::<KeyFile>(&dir.join(KEYS))?.public();
        Ok(Self {
            dir: dir.into(),
            library,
            charters,
            key: None,
            recovery: Vec::new(),
            readmits: false,
            accepts_losses: false,
            surroundings: Arc::new(ThisMachine),
            _turn,
        })
    }

    /// Decrypts the root key.
    pub fn unlock(self, passphrase: impl FnOnce() -> Result<String>) -> Result<Self> {
        let key = read_toml::<KeyFile>(&self.dir.join(KEYS))?.decrypt(passphrase)?;
        // The first `sign` may have ended between filing its roster and writing this file.
        if !self.dir.join(ROSTER).exists()
            && let Ok((signed, _)) = self.last_published()
        {
            write_binary(&self.dir.join(ROSTER), &signed)?;
        }
        Ok(Self { key: Some(key), ..self })
    }

    /// Lets gone servers be replaced even if the rest cannot rebuild all that the library held.
    pub fn accepting_losses(self, accepts_losses: bool) -> Self {
        Self { accepts_losses, ..self }
    }

    /// Has it reach the nodes in another way than [`ThisMachine`]'s.
    pub fn within(self, surroundings: Arc<dyn Surroundings>) -> Self {
        Self { surroundings, ..self }
    }

    /// The key that names the library.
    pub fn library(&self) -> PublicKey {
        self.library
    }

    fn key(&self) -> &SigningKey {
        self.key.as_ref().expect("the folder was unlocked")
    }

    /// Signs the roster that the description and its cards now add up to. Returns it, and how it differs from the one
    /// in force. The first comes with the genesis, and is in force from the start.
    pub fn sign(&self) -> Result<(Roster, Vec<String>)> {
        // This refuses a folder of another format, whose description may not be readable.
        self.published()?.last().map(|(_, last)| self.describe(last)).transpose()?;
        self.sign_as(self.described()?)
    }

    /// As [`Self::sign`], for the nodes and settings of `described`.
    pub fn sign_as(&self, described: Roster) -> Result<(Roster, Vec<String>)> {
        let published = self.published()?;
        let Some((_, in_force)) = published.last() else {
            self.require_new()?;
            let genesis = Genesis::new(&self.library, self.key(), described.scheme);
            let described = self.with_keys(described, Vault::founding(self.key()))?;
            write_binary(&self.dir.join(GENESIS), &genesis)?;
            self.release(&described)?;
            self.note_as_original()?;
            return Ok((described, Vec::new()));
        };
        let earlier: Vec<_> = published.iter().map(|(_, roster)| roster).collect();
        let (signed, (next, vault)) = (self.signed()?, self.next()?);
        let mut roster = Roster { annex: next.annex, ..succession::follow(&earlier, described, next.version)? };
        roster.revoked.extend(next.revoked.into_iter().chain(self.revoked_subjects(&roster)?));
        let (had, has) = (self.lines_of(&self.vault_in_force()?.collections)?, self.lines_of(&vault.collections)?);
        let is_current = match self.pending_draft()? {
            Some(_) => self.require_current_draft().is_ok(),
            None => drafts::are_alike(&signed, in_force) && self.overruled()?.is_empty(),
        };
        let again = Roster { version: signed.version, keys: signed.keys.clone(), ..roster.clone() };
        let roster =
            if is_current && drafts::are_alike(&again, &signed) { signed } else { self.draft_next(roster, vault)? };
        write_binary(&self.dir.join(INTENDED), &roster)?;
        let mut changes = succession::changes(in_force, &roster);
        changes.extend(had.difference(&has).map(|line| format!("- {line}")));
        Ok((roster, changes))
    }

    /// Signs the first of the two rosters by which the library goes on from whatever most servers hold. [`Self::publish`]
    /// puts both in force.
    pub fn declare_loss(&self) -> Result<()> {
        let (mut roster, mut vault) = self.next()?;
        // What is given up may include rosters, whose keys people have.
        vault.renew();
        // A restored folder does not know their versions. Devices tell keys by those, and servers what the loss gives up.
        if !roster.is_declaring_a_loss() {
            let (now, last) = (self.surroundings.unix_seconds(), self.in_force()?.1.version);
            let age = now.saturating_sub(self.notes().filed_unix_seconds.unwrap_or(now));
            // The later of two uses of one backup must skip what followed the earlier too.
            let skipped = Charters::SKIPPED + (100 * age).isqrt();
            roster.version =
                roster.version.max(last + skipped.min((Charters::VERSIONS - last % Charters::VERSIONS) / 4));
        }
        let version = roster.version;
        self.draft_next(roster.declaring_a_loss(version), vault).map(drop)
    }

    /// The snapshot that the library goes on from, if the roster in force declares a loss.
    pub fn kept_after_a_loss(&self) -> Result<Option<u64>> {
        Ok(self.in_force()?.1.kept_after_a_loss().map(|kept| kept.number))
    }

    /// The page, for the roster in force.
    pub fn site(&self) -> Result<Site> {
        let (signed, roster) = self.in_force()?;
        let has_front = roster.relays.iter().any(|relay| roster.web.fronts.contains_key(&relay.key));
        let advice = "docs/web.md says what to add; then sign and publish";
        require!(has_front, "no relay in the roster has a web address; {advice}");
        let can_sign_in = roster.librarians_in_office().any(|it| roster.web.fronts.contains_key(&it.key));
        require!(can_sign_in, "no librarian in the roster has a web address, and pages sign in there; {advice}");
        require!(roster.web.sign_in.is_some(), "the roster names no sign-in provider; {advice}");
        Site::new(self.library(), &signed)
    }

    /// Has the next roster that is signed allow long documents.
    pub fn allow_long_documents(&self) -> Result<()> {
        // This refuses a folder of another format, which must not be changed.
        self.published()?;
        Description::allow_long_documents(&self.dir)
    }

    fn in_force(&self) -> Result<(Signed<Roster>, Roster)> {
        let (signed, roster) = self.last_published()?;
        let why = "this folder's root key is not the one that signed its last roster; restore the newer tenant.toml, \
                   or run `lanternfold tenant replace-root`";
        require!(roster.charters == self.charters, "{why}");
        Ok((signed, roster))
    }

    fn last_published(&self) -> Result<(Signed<Roster>, Roster)> {
        Ok(self
            .published()?
            .pop()
            .ok_or_else(|| bad_input!("there is no roster yet; run `lanternfold tenant sign`"))?)
    }

    /// Oldest first. Of two with one version, a node's file that was copied here comes after the folder's own.
    fn published(&self) -> Result<Vec<(Signed<Roster>, Roster)>> {
        let mut files = files_in(&self.dir.join(PUBLISHED))?;
        files.sort_by_key(|file| !file.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"roster-")));
        let mut rosters = files.iter().map(|file| read_roster(file, &self.library)).collect::<Result<Vec<_>>>()?;
        // A new node's file may be one, and may have been copied here.
        rosters.retain(|(_, roster)| !roster.is_draft);
        rosters.sort_by_key(|(_, roster)| roster.version);
        Ok(rosters)
    }

    /// What a node shows, if it is a roster that was published. Any key that was ever the root, and any recovery keys that
    /// were replaced, can sign one, so its charters remain to be looked at.
    fn open_sound(&self, shown: &Signed<Roster>) -> Option<Roster> {
        shown.open(&self.library).ok().filter(|roster| roster.validate().is_ok() && !roster.is_draft)
    }
}

/// Holds the folder for this command. A revocation should not give up behind another command, so it says why it waits.
fn take_turn(dir: &Path) -> std::io::Result<std::fs::File> {
    lanternfold_disk::claim(dir).or_else(|error| {
        if error.kind() != std::io::ErrorKind::ResourceBusy {
            return Err(error);
        }
        eprintln!(
            "Waiting for another command that is using {}, such as one that asks for the passphrase.",
            dir.display()
        );
        lanternfold_disk::take_turn(dir, std::time::Duration::MAX)
    })
}

/// A new first key would be another library, which no node or reader of this one accepts.
fn refuse_if_key_is_missing(dir: &Path) -> Result<()> {
    let was_begun = [description::FILE, ROSTER].iter().any(|file| dir.join(file).exists());
    require!(
        !was_begun || dir.join(KEYS).exists(),
        "{} is missing: restore it from your backup. If it is lost, see \"If the root key is lost\" in \
             docs/disasters.md",
        dir.join(KEYS).display()
    );
    Ok(())
}

/// In the order of their names, and without the hidden ones.
fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let entries = folder.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let entries = entries.with_context(|| format!("cannot read {}", folder.display()))?;
    let shown = entries.iter().filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    let mut files: Vec<_> = shown.map(|entry| entry.path()).collect();
    files.sort();
    Ok(files)
}
