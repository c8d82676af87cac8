//! The servers that have left the roster, and may not know it. They go on attesting to an ever older head, and readers
//! who have not heard of the new roster believe them. So the tenant's folder has a list of them, which outlasts a command
//! that is interrupted, and every later roster is offered to them too.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use lanternfold_node::settings::{read_toml_or_default, write_toml};
use lanternfold_protocol::trust::{Node, PublicKey, Role, Roster};
use serde::{Deserialize, Serialize};

const FILE: &str = "untold.toml";
/// A thief may have listed any number.
const MOST_NAMED: usize = 256;

#[derive(Default, Serialize, Deserialize)]
struct Untold {
    servers: BTreeSet<PublicKey>,
    /// The nodes of rosters that a new root key undid. They may be a thief's, so no roster waits for them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    strangers: BTreeSet<Node>,
    /// The keys of the servers among them, those of the newest rosters first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    strange_servers: Vec<PublicKey>,
}

/// Has the next roster offered also to the nodes that only the `undone` ones list. The tenant may have added them after the
/// backup that it now works from.
pub fn add_strangers(dir: &Path, ours: &Roster, undone: &[Roster]) -> Result<()> {
    let mut untold: Untold = read_toml_or_default(&dir.join(FILE))?;
    let known = BTreeSet::from_iter(ours.nodes().map(|(_, node)| node.key));
    for (role, node) in undone.iter().rev().flat_map(Roster::nodes).filter(|(_, node)| !known.contains(&node.key)) {
        if untold.strangers.insert(node.clone()) && role == Role::Server {
            untold.strange_servers.push(node.key);
        }
    }
    if untold.strangers.is_empty() { Ok(()) } else { write_toml(&dir.join(FILE), &untold) }
}

/// The servers among those that have yet to be told, for `roster` to name. Its nodes then let them ask for it.
pub fn untold_servers(dir: &Path, roster: &Roster) -> Result<BTreeSet<PublicKey>> {
    let untold: Untold = read_toml_or_default(&dir.join(FILE))?;
    Ok(untold.strange_servers.into_iter().filter(|key| roster.share_of(key).is_none()).take(MOST_NAMED).collect())
}

pub struct Departures<'a> {
    file: PathBuf,
    untold: Untold,
    /// A reader may still hold any of these.
    earlier: Vec<&'a Roster>,
    new: &'a Roster,
}

impl<'a> Departures<'a> {
    /// Those from the `earlier` rosters, as they stand when `new` is about to be published.
    pub fn load(dir: &Path, earlier: Vec<&'a Roster>, new: &'a Roster) -> Result<Self> {
        let file = dir.join(FILE);
        let mut untold: Untold = read_toml_or_default(&file)?;
        untold.servers.retain(|key| new.share_of(key).is_none());
        let listed: BTreeSet<_> = new.nodes().map(|(_, node)| node.key).collect();
        untold.strangers.retain(|node| !listed.contains(&node.key));
        Ok(Self { file, untold, earlier, new })
    }

    /// Adds the servers of `old` that the new roster lacks, and that are `to_be_told`.
    pub fn begin(&mut self, old: &Roster, to_be_told: impl Fn(&PublicKey) -> bool) {
        let keys = old.servers.iter().map(|node| node.key);
        self.untold.servers.extend(keys.filter(|key| self.new.share_of(key).is_none() && to_be_told(key)));
    }

    pub fn save(&self) -> Result<()> {
        if self.untold.servers.is_empty() && !self.file.exists() {
            Ok(())
        } else {
            write_toml(&self.file, &self.untold)
        }
    }

    /// Takes those off the list that need no more telling. Returns the addresses of the strangers that are left.
    pub fn end(mut self, is_done: impl Fn(&PublicKey) -> bool) -> Result<Vec<String>> {
        self.untold.servers.retain(|key| !is_done(key));
        self.untold.strangers.retain(|node| !is_done(&node.key));
        let left = BTreeSet::from_iter(self.untold.strangers.iter().map(|node| node.key));
        self.untold.strange_servers.retain(|key| left.contains(key));
        self.save()?;
        Ok(self.untold.strangers.into_iter().map(|node| node.address).collect())
    }

    pub fn strangers(&self) -> impl Iterator<Item = &Node> {
        self.untold.strangers.iter()
    }

    /// At every address that each has had.
    pub fn untold(&self) -> impl Iterator<Item = &Node> {
        let servers = self.earlier.iter().flat_map(|roster| &roster.servers);
        servers.filter(|node| self.untold.servers.contains(&node.key))
    }

    /// Fails if enough of one roster are left that neither `know` nor are `gone` to make a pin, with the colluders' help.
    pub fn check(&self, gone: bool, know: impl Fn(&PublicKey) -> bool) -> Result<()> {
        let is_unaware = |node: &&Node| self.untold.servers.contains(&node.key) && !know(&node.key);
        let unaware =
            self.earlier.iter().map(|roster| roster.servers.iter().filter(is_unaware).count()).max().unwrap_or(0);
        let why = format!(
            "{unaware} servers cannot be told that they were replaced, and could pass an old snapshot off as the \
             newest. So nothing was published, and that goes for any revocation in it. Bring them back and run \
             `lanternfold tenant publish`, or if they will never run again, publish with --gone"
        );
        ensure!(gone || unaware + self.new.scheme.colluders < self.new.scheme.pin_quorum(), crate::unavailable(why));
        Ok(())
    }
}
