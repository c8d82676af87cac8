//! The tenant's folder: its key, the description that it edits, and a record of what it has signed.
//!
//! A roster is signed first and published later, because new nodes need it before they can start. Each new
//! one is worked out from the last that was published, so one that was signed and then abandoned leaves no trace.

mod credentials;
mod description;
mod publish;
mod succession;

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
pub use credentials::{Grant, Terms};
use indicatif::ProgressBar;
use lanternfold_disk::{create_private_folder, take_turn};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{PublicKey, Roster, Signed, SigningKey};
pub use publish::Published;

use self::description::Description;
use crate::deploy::BadInput;
use crate::deploy::generated::{Generated, Sizes};
use crate::deploy::genesis::Genesis;
use crate::deploy::settings::{NodeKeys, open_roster, read_binary, read_secret_toml, write_binary, write_toml};
use crate::site::Site;

const KEYS: &str = "tenant.toml";
/// The newest signed roster, for operators.
const ROSTER: &str = "roster";
/// Every roster that may have reached a running node.
const PUBLISHED: &str = "published";

/// A tenant's folder, opened.
pub struct Tenant {
    dir: PathBuf,
    key: SigningKey,
    /// Two commands at once could sign two rosters of one version.
    _turn: File,
}

impl Tenant {
    /// Makes the tenant's key, and a description to fill in.
    pub fn create(dir: &Path, name: &str, slices: usize) -> Result<Self> {
        ensure!(!dir.join(KEYS).exists(), BadInput(format!("{} already holds a tenant's key", dir.display())));
        refuse_if_key_is_missing(dir)?;
        create_private_folder(&dir.join(PUBLISHED)).with_context(|| format!("cannot create {}", dir.display()))?;
        Description::begin(dir, name, slices)?;
        write_toml(&dir.join(KEYS), &NodeKeys { signing: SigningKey::generate(), opening: None })?;
        Self::open(dir)
    }

    /// Opens a folder that was set up earlier.
    pub fn open(dir: &Path) -> Result<Self> {
        refuse_if_key_is_missing(dir)?;
        ensure!(
            dir.join(KEYS).exists(),
            BadInput(format!("{} is not a tenant's folder; make one with `lanternfold tenant init`", dir.display()))
        );
        let keys: NodeKeys = read_secret_toml(&dir.join(KEYS))?;
        Ok(Self { dir: dir.into(), key: keys.signing, _turn: take_turn(dir)? })
    }

    /// The key that names the library.
    pub fn library(&self) -> PublicKey {
        self.key.public()
    }

    /// Signs the roster that the description and its cards now add up to. Returns it, and how it differs from the one
    /// in force. The first comes with the genesis, and is in force from the start.
    pub fn sign(&self) -> Result<(Roster, Vec<String>)> {
        let (published, described) = (self.published()?, Description::load(&self.dir)?.roster(&self.dir)?);
        let Some((_, in_force)) = published.last() else {
            ensure!(
                !self.dir.join(ROSTER).exists(),
                BadInput(format!(
                    "this folder has signed before, but {} is empty, and signing now would found a second library under \
                     the same key; restore it from your backup, or copy a node's `roster` file into it",
                    self.dir.join(PUBLISHED).display()
                ))
            );
            let nothing = Generated { documents: 0, sizes: Sizes::Mixed, seed: 0, case_names: false };
            let genesis =
                Genesis::create(&self.key, &described.scheme, nothing, &|_, _| Ok(()), &ProgressBar::hidden());
            write_binary(&self.dir.join("genesis"), &genesis?)?;
            self.record(&self.seal(&described)?, described.version)?;
            return Ok((described, Vec::new()));
        };
        let earlier: Vec<_> = published.iter().map(|(_, roster)| roster).collect();
        let follow = |version| succession::follow(&earlier, described.clone(), version);
        let signed = self.signed()?.1;
        let is_current = signed.version > in_force.version || encode(&signed) == encode(in_force);
        let roster = match follow(signed.version)? {
            same if encode(&same) == encode(&signed) && is_current => same,
            _ => follow(self.next_version()?)?,
        };
        self.seal(&roster)?;
        let changes = succession::changes(in_force, &roster);
        Ok((roster, changes))
    }

    /// The page, for the roster in force.
    pub fn site(&self) -> Result<Site> {
        let (signed, roster) = self.in_force()?;
        let has_front = roster.relays.iter().any(|relay| roster.web.fronts.contains_key(&relay.key));
        let advice = "docs/web.md says what to add; then sign and publish";
        ensure!(has_front, BadInput(format!("no relay in the roster has a web address; {advice}")));
        ensure!(roster.web.sign_in.is_some(), BadInput(format!("the roster names no sign-in provider; {advice}")));
        Site::new(self.library(), &signed)
    }

    /// Has the next roster that is signed allow long documents.
    pub fn allow_long_documents(&self) -> Result<()> {
        // This refuses a folder of another format, which must not be changed.
        self.published()?;
        Description::allow_long_documents(&self.dir)
    }

    /// Signing is deterministic, so the same roster comes out the same again.
    fn seal(&self, roster: &Roster) -> Result<Signed<Roster>> {
        let signed = Signed::new(roster, &self.key);
        write_binary(&self.dir.join(ROSTER), &signed).map(|()| signed)
    }

    fn record(&self, roster: &Signed<Roster>, version: u64) -> Result<()> {
        write_binary(&self.dir.join(PUBLISHED).join(format!("roster-{version}")), roster)
    }

    fn next_version(&self) -> Result<u64> {
        Ok(self.signed()?.1.version.max(self.in_force()?.1.version) + 1)
    }

    fn signed(&self) -> Result<(Signed<Roster>, Roster)> {
        self.in_force()?;
        self.read_roster(&self.dir.join(ROSTER))
    }

    fn in_force(&self) -> Result<(Signed<Roster>, Roster)> {
        Ok(self
            .published()?
            .pop()
            .ok_or_else(|| BadInput("there is no roster yet; run `lanternfold tenant sign`".into()))?)
    }

    /// Oldest first.
    fn published(&self) -> Result<Vec<(Signed<Roster>, Roster)>> {
        let files = files_in(&self.dir.join(PUBLISHED))?;
        let mut rosters = files.iter().map(|file| self.read_roster(file)).collect::<Result<Vec<_>>>()?;
        rosters.sort_by_key(|(_, roster)| roster.version);
        Ok(rosters)
    }

    fn read_roster(&self, path: &Path) -> Result<(Signed<Roster>, Roster)> {
        let signed: Signed<Roster> = read_binary(path)?;
        let roster = open_roster(&signed, &self.library(), path)?;
        Ok((signed, roster))
    }
}

/// Another key would be another library, which no node or reader of this one accepts.
fn refuse_if_key_is_missing(dir: &Path) -> Result<()> {
    let was_begun = [description::FILE, ROSTER].iter().any(|file| dir.join(file).exists());
    ensure!(
        !was_begun || dir.join(KEYS).exists(),
        BadInput(format!(
            "{} is missing. That key is the library's identity, and no other can take its place: restore it from your \
             backup. If it is lost, see \"If the tenant's key is lost\" in the operators' guide",
            dir.join(KEYS).display()
        ))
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
