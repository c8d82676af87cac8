//! The tenant's folder: its key, the description that it edits, and a record of what it has signed.
//!
//! A roster is signed as a draft first and published later, because new nodes need it before they can start. Each new
//! one is worked out from the last that was published, so one that was signed and then abandoned leaves no trace but
//! its revocations.

mod collections;
mod credentials;
mod departures;
mod description;
mod desk;
mod founding;
mod invitations;
mod key_file;
mod keys;
mod new_root;
mod publish;
mod succession;
mod surroundings;

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
pub use collections::{Collection, Membership, People};
pub use credentials::{Grant, Record, Terms};
pub use desk::Desk;
pub(crate) use desk::Papers;
pub use invitations::{Enrolled, Invitation, Proof};
pub(crate) use key_file::RecoveryKey;
pub use key_file::RecoveryPlan;
use lanternfold_front::site::Site;
use lanternfold_node::genesis::Genesis;
use lanternfold_node::settings::{create_folder, read_binary, read_roster, read_toml, write_binary, write_toml};
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::keyring::Vault;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Charter, Charters, Digest, PublicKey, Roster, Signed, SigningKey};
pub use new_root::{Replaced, Theft};
pub use publish::Published;
pub use surroundings::{Surroundings, ThisMachine};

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
        let _turn = take_turn(dir)?;
        let (library, charters) = read_toml::<KeyFile>(&dir.join(KEYS))?.public();
        Ok(Self {
            dir: dir.into(),
            library,
            charters,
            key: None,
            accepts_losses: false,
            surroundings: Arc::new(ThisMachine),
            _turn,
        })
    }

    /// Decrypts the root key.
    pub fn unlock(self, passphrase: impl FnOnce() -> Result<String>) -> Result<Self> {
        let key = read_toml::<KeyFile>(&self.dir.join(KEYS))?.decrypt(passphrase)?;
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
        self.published()?;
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
            return Ok((described, Vec::new()));
        };
        let earlier: Vec<_> = published.iter().map(|(_, roster)| roster).collect();
        let (signed, mut pending) = (self.signed()?, self.pending_revocations());
        pending.extend(self.revoked_subjects(&described)?);
        let follow = |version| {
            let mut roster = succession::follow(&earlier, described.clone(), version)?;
            roster.revoked.extend(&pending);
            anyhow::Ok(roster)
        };
        let is_newer = signed.version > in_force.version && self.require_current_draft().is_ok();
        let is_current = is_newer || encode(&signed) == encode(in_force);
        let roster = match (Roster { keys: signed.keys.clone(), ..follow(signed.version)? }) {
            same if encode(&same) == encode(&signed) && is_current => same,
            _ => self.with_keys(follow(self.next_version()?)?, self.vault()?)?,
        };
        write_binary(&self.dir.join(INTENDED), &roster)?;
        // The file stays the published one if nothing has changed, since that is also of use to people.
        if roster.version > in_force.version {
            self.draft(&roster)?;
        }
        let changes = succession::changes(in_force, &roster);
        Ok((roster, changes))
    }

    /// Signs the first of the two rosters by which the library goes on from whatever most servers hold. [`Self::publish`]
    /// puts both in force.
    pub fn declare_loss(&self) -> Result<()> {
        let mut roster = self.in_force()?.1.declaring_a_loss(self.next_version()?);
        roster.revoked.extend(self.pending_revocations());
        self.draft(&self.with_keys(roster, self.vault()?)?)
    }

    /// The snapshot that the library goes on from, if the roster in force declares a loss.
    pub fn kept_after_a_loss(&self) -> Result<Option<u64>> {
        Ok(self.in_force()?.1.kept_after_a_loss().map(|kept| kept.number))
    }

    /// Whether what [`Self::sign`] made last was never published, and a revocation or a new root key took its place.
    pub fn has_set_a_draft_aside(&self) -> Result<bool> {
        let Ok(intended) = std::fs::read(self.dir.join(INTENDED)) else { return Ok(false) };
        let differs = |roster: &Roster| encode(roster)[..] != intended[..];
        Ok(differs(&self.signed()?) && self.published()?.iter().all(|(_, roster)| differs(roster)))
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

    /// Writes a draft for new nodes to start with. No running node takes it.
    fn draft(&self, roster: &Roster) -> Result<()> {
        let draft = Roster { is_draft: true, ..roster.clone() };
        write_binary(&self.dir.join(BASIS), &self.basis_of(&draft)?)?;
        write_binary(&self.dir.join(ROSTER), &Signed::new(&draft, self.key()))
    }

    fn basis_of(&self, draft: &Roster) -> Result<Digest> {
        Ok(Digest::of(&encode(&(draft, self.last_published()?.1))))
    }

    /// The draft of a folder from a backup may have a higher version than a roster that was then copied in, and would undo it.
    fn require_current_draft(&self) -> Result<()> {
        let Some(draft) = self.pending_draft()? else { return Ok(()) };
        require!(
            read_binary::<Digest>(&self.dir.join(BASIS)).ok() == Some(self.basis_of(&draft)?),
            "nothing was published: the draft may have been made before roster {} came into {}, and would undo it. \
             Sign or revoke again. If you sign, check what it shows, since library.toml and the cards may be older too",
            self.last_published()?.1.version,
            self.dir.join(PUBLISHED).display()
        );
        Ok(())
    }

    /// The draft, if there is one that was never filed. Without one, [`Self::publish`] has nothing new to put in force.
    pub fn pending_draft(&self) -> Result<Option<Roster>> {
        let (signed, file) = (encode(&self.signed()?), read_roster(&self.dir.join(ROSTER), &self.library)?.1);
        let is_filed = self.published()?.iter().any(|(_, roster)| encode(roster) == signed);
        Ok((file.is_draft && !is_filed).then_some(file))
    }

    /// Signs the roster that nodes take, and records that they may have it. The same roster comes out the same again.
    fn release(&self, roster: &Roster) -> Result<Signed<Roster>> {
        let signed = Signed::new(roster, self.key());
        write_binary(&self.dir.join(PUBLISHED).join(format!("roster-{}", roster.version)), &signed)?;
        write_binary(&self.dir.join(ROSTER), &signed).map(|()| signed)
    }

    /// What the draft revokes. A `revoke` that was interrupted or refused has left it nowhere else.
    fn pending_revocations(&self) -> BTreeSet<PublicKey> {
        let signed = read_roster(&self.dir.join(ROSTER), &self.library).ok().map(|(_, signed)| signed);
        signed.filter(|signed| signed.is_draft).map(|draft| draft.revoked).unwrap_or_default()
    }

    fn next_version(&self) -> Result<u64> {
        Ok(self.signed()?.version.max(self.in_force()?.1.version) + 1)
    }

    /// The roster that was signed last, as it would be published.
    fn signed(&self) -> Result<Roster> {
        let (in_force, signed) = (self.in_force()?.1, read_roster(&self.dir.join(ROSTER), &self.library)?.1);
        Ok(if signed.charters == self.charters { Roster { is_draft: false, ..signed } } else { in_force })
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

    /// Oldest first.
    fn published(&self) -> Result<Vec<(Signed<Roster>, Roster)>> {
        let files = files_in(&self.dir.join(PUBLISHED))?;
        let mut rosters = files.iter().map(|file| read_roster(file, &self.library)).collect::<Result<Vec<_>>>()?;
        // A new node's file may be one, and may have been copied here.
        rosters.retain(|(_, roster)| !roster.is_draft);
        rosters.sort_by_key(|(_, roster)| roster.version);
        Ok(rosters)
    }
}

/// Holds the folder for this command. A revocation should not give up behind another command, so it says why it waits.
fn take_turn(dir: &Path) -> std::io::Result<std::fs::File> {
    lanternfold_disk::claim(dir).or_else(|error| {
        if error.kind() != std::io::ErrorKind::ResourceBusy {
            return Err(error);
        }
        eprintln!(
            "Waiting for another command that is using {}: `up`, or one that asks for the passphrase.",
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
