//! What the tenant's commands have promised by ending with 0, and whether the library keeps that.

use std::collections::{BTreeMap, BTreeSet};

use lanternfold_node::settings::{NodeSettings, read_roster};
use lanternfold_protocol::keyring::CollectionId;
use lanternfold_protocol::trust::{Epoch, EpochCause, Profile, Roster};

use crate::guide::Shell;

#[derive(Clone, Debug)]
pub enum Command {
    Revoke(&'static str),
    Create(String),
    Add(String, &'static str),
    Remove(String, &'static str),
    TurnKeys,
    /// Signs and publishes the description, perhaps after raising its `restore_days`.
    Sign(Option<u32>),
    DeclareLoss,
    ReplaceRoot,
}

#[derive(Default)]
pub struct Model {
    /// Each profile's holder.
    pub profiles: BTreeMap<String, &'static str>,
    pub collections: BTreeSet<String>,
    /// The holders whom some command has tried to add to a collection since their last removal.
    pub may_be_members: BTreeSet<(String, &'static str)>,
    /// By collection, with "" for everybody's. A document's text is its name.
    pub documents: BTreeMap<String, Vec<String>>,
    /// Every file `roster` that a folder has had. People are handed those.
    pub handed_out: BTreeMap<Vec<u8>, Roster>,
    revoked: BTreeSet<String>,
    least_days: u32,
    losses: Vec<Epoch>,
}

impl Model {
    pub fn note_begun(&mut self, command: &Command) {
        if let Command::Add(collection, holder) = command {
            self.may_be_members.insert((collection.clone(), holder));
        }
    }

    /// The command has ended with 0, and published `roster`.
    pub fn note_done(&mut self, shell: &Shell, command: &Command, roster: &Roster) {
        match command {
            Command::Revoke(holder) => {
                self.revoked.extend(self.profiles_of(holder));
                self.check_keys_are_new(shell, roster, holder, "");
            }
            Command::Remove(collection, holder) => {
                self.may_be_members.remove(&(collection.clone(), *holder));
                self.check_keys_are_new(shell, roster, holder, collection);
            }
            Command::Create(title) => _ = self.collections.insert(title.clone()),
            Command::Sign(Some(days)) => self.least_days = self.least_days.max(*days),
            Command::DeclareLoss => self.losses.extend(roster.epochs.iter().rfind(|it| it.cause == EpochCause::Loss)),
            _ => self.note_begun(command),
        }
    }

    fn profiles_of(&self, holder: &str) -> Vec<String> {
        self.profiles.iter().filter(|(_, it)| **it == holder).map(|(profile, _)| profile.clone()).collect()
    }

    /// No spare in any file that the holder may have been handed opens what is sealed under `roster`.
    fn check_keys_are_new(&self, shell: &Shell, roster: &Roster, holder: &str, title: &str) {
        let librarian = NodeSettings::load(&shell.path("librarian")).unwrap().load_keys().unwrap().signing;
        let all = roster.keys.open(&librarian).unwrap().keyring().clone();
        let collection = if title.is_empty() { CollectionId::EVERYBODY } else { all.find(title).unwrap() };
        let sealed = all.sealer(collection).unwrap().seal("test", b"", b"later");
        for name in self.profiles_of(holder) {
            let profile = Profile::load(shell.path(&format!("{name}.toml"))).unwrap();
            let spares =
                self.handed_out.values().filter_map(|it| it.keys.with_spare(&profile.keys, &profile.secret_key));
            for ring in spares.chain([profile.keys.clone()]) {
                assert!(ring.open(collection, "test", b"", &sealed).is_err(), "{name} has the new keys of {title:?}");
            }
        }
    }

    /// Reads so many of each collection's newest documents.
    pub fn check(&self, shell: &mut Shell, depth: usize) {
        let roster = roster_in(shell, "librarian");
        assert!(roster.keeping.days() >= self.least_days.into(), "restore_days went back from {}", self.least_days);
        assert!(self.losses.iter().all(|loss| roster.epochs.contains(loss)), "a declared loss is forgotten");
        for (collection, names) in &self.documents {
            for name in names.iter().rev().take(depth) {
                assert_eq!(get(shell, "registrar", collection, name), Ok(name.clone()), "in {collection:?}");
            }
            for (profile, holder) in &self.profiles {
                let is_outside =
                    !collection.is_empty() && !self.may_be_members.contains(&(collection.clone(), *holder));
                if self.revoked.contains(profile) && collection.is_empty() || is_outside {
                    let outcome = get(shell, profile, collection, names.last().unwrap());
                    assert!(matches!(outcome, Err((6, _))), "{profile} got {outcome:?} in {collection:?}");
                }
            }
        }
    }
}

pub fn roster_in(shell: &Shell, folder: &str) -> Roster {
    let library = Profile::load(shell.path("clerk.toml")).unwrap().library;
    read_roster(&shell.path(&format!("{folder}/roster")), &library).unwrap().1
}

pub fn within(collection: &str) -> String {
    if collection.is_empty() { "--everybody".into() } else { format!("--collection {collection}") }
}

/// What a command prints, with its exit code if that is not 0.
pub fn outcome(shell: &mut Shell, command: &str) -> Result<String, (u8, String)> {
    let printed = shell.run(&format!("code=0; {command} || code=$?; echo; echo $code"));
    let (said, code) = printed.trim_end().rsplit_once('\n').unwrap();
    if code == "0" { Ok(said.trim().into()) } else { Err((code.parse().unwrap(), said.trim().into())) }
}

/// The same once the library no longer says that it is unavailable.
pub fn settled_outcome(shell: &mut Shell, command: &str) -> Result<String, (u8, String)> {
    let mut tries = (0..100).map(|pauses| outcome(shell, &format!("sleep 0.{}; {command}", pauses.min(3))));
    tries.find(|outcome| !matches!(outcome, Err((4, _)))).unwrap_or_else(|| outcome(shell, command))
}

fn get(shell: &mut Shell, profile: &str, collection: &str, name: &str) -> Result<String, (u8, String)> {
    let device = format!("lanternfold --profile {profile}.toml --state state-{profile}");
    settled_outcome(shell, &format!("{device} get {name} {}", within(collection)))
}
