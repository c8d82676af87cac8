//! The tenant's signed list of the library's nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanternfold_scheme::Scheme;
use serde::{Deserialize, Serialize};

use crate::catalog::{Head, Keeping, SnapshotId};
use crate::keyring::LockedKeys;
use crate::timing::{LONGEST_SETTLING, USUAL_SETTLING};
use crate::trust::encoding::{FORMAT, OtherFormat, decode_start, encode, trailing};
use crate::trust::{
    Annex, Charters, Credential, Digest, Epoch, EpochCause, Forged, PublicKey, Role, Signed, Statement, Web,
};

/// The longest name of a host, and a port.
const LONGEST_ADDRESS: usize = 260;

/// A library's settings and nodes. A higher version replaces a lower one everywhere, without a restart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    /// They lead to the root key that signs it. They come first, to be read before that signature is checked.
    pub charters: Charters,
    /// What people call the library.
    pub name: String,
    /// Rises with every change, and stays within the [era](Charters::VERSIONS) of its root key. A node takes only a higher one.
    pub version: u64,
    /// Marks a library that makes no claim to privacy, such as one whose shares are all on one machine.
    pub test: bool,
    /// The library's parameters.
    pub scheme: Scheme,
    /// Whether readers may fetch documents that are longer than a slot. Once it is on, it stays on.
    pub long_documents: bool,
    /// How long a write waits after its commit before it is acknowledged. In that time open readers hear of it, so that
    /// they need not pin before they query. It affects only waits: the promises hold at any value.
    pub settling_ms: u16,
    /// How much of what was deleted or replaced can be restored.
    pub keeping: Keeping,
    /// Who runs each share, in the order of the shares.
    pub shares: Vec<Share>,
    /// Each share's server, in the same order.
    pub servers: Vec<Node>,
    /// The relays.
    pub relays: Vec<Node>,
    /// In the order that writers try them.
    pub librarians: Vec<Node>,
    /// The keys of credentials that no longer count.
    pub revoked: BTreeSet<PublicKey>,
    /// Where the library stood when a librarian was last revoked, the root key replaced, or a loss declared.
    pub endorsement: Option<Endorsement>,
    /// The [digests](Credential::digest) of the credentials that still count although an earlier root key signed them.
    pub kept_credentials: BTreeSet<Digest>,
    /// A draft lets new nodes start, and nobody takes it from another. The tenant signs it again when it publishes it.
    pub is_draft: bool,
    /// How pages get in.
    pub web: Web,
    /// The breaks in the library's history, oldest first. The list only ever grows.
    pub epochs: Vec<Epoch>,
    /// Whether it [checked commits](Self::checks_commits) when a librarian last left it.
    pub keeps_checking: bool,
    /// The keys that everything is sealed under, and the collections, for those who may open them.
    pub keys: LockedKeys,
    /// What it says of the rosters before it.
    #[serde(with = "trailing", skip_serializing_if = "trailing::is_absent")]
    pub annex: Annex,
}

/// The tenant's word for the snapshot that the servers held once they had shut a revoked librarian out. The newest head
/// may bear that librarian's signature, so without this the librarian could not leave the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    /// The version of the roster that made it.
    pub since: u64,
    /// Signed by the tenant.
    pub head: Head,
}

/// One position of the code.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// Who runs this share's server.
    pub operator: String,
    /// How to reach that operator when it is down, or nothing. Every reader sees it.
    pub contact: String,
}

impl Share {
    /// With no contact.
    pub fn run_by(operator: impl Into<String>) -> Self {
        Self { operator: operator.into(), contact: String::new() }
    }
}

/// A node, as the roster lists it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Node {
    /// `host:port`.
    pub address: String,
    /// The key by which it signs and is known.
    pub key: PublicKey,
}

impl Node {
    /// Ends the address of a server that stands in for one that is yet to come. No host has such a name (RFC 6761).
    pub const NOWHERE: &str = ".invalid:1";
}

/// Why a [`Roster`] cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum RosterError {
    /// It breaks this rule on what it must list.
    #[error("the roster is incomplete: {0}")]
    Incomplete(&'static str),
    /// It uses one key twice.
    #[error("two nodes have the same key; each must make its own")]
    SharedKey,
    /// What it says of pages and signing in is wrong in this way.
    #[error("{0}")]
    Web(String),
    /// One operator runs too many shares.
    #[error(
        "{operator} would run {shares} shares, and more than {limit} together can tell what is read; \
         spread the shares over more operators, or mark the library as a test"
    )]
    Concentrated {
        /// Which operator.
        operator: String,
        /// How many shares it runs.
        shares: usize,
        /// The most that one may.
        limit: usize,
    },
}

impl Statement for Roster {
    /// Ends in the [`FORMAT`].
    const PURPOSE: &'static str = "lanternfold roster 4";

    fn signer(library: &PublicKey, encoded: &[u8]) -> Result<PublicKey, Forged> {
        decode_start::<Charters>(encoded).map_err(|_| Forged)?.verify(library)
    }
}

impl Signed<Roster> {
    /// For a roster that does not open: its format, if the tenant signed it in another. A roster is the first thing that a
    /// node or a reader reads, so this is where most of them meet another version's files.
    pub fn other_format(&self, library: &PublicKey) -> Option<OtherFormat> {
        let mut others = (1..64).filter(|&format| format != FORMAT);
        others.find(|format| self.is_signed_for(&format!("lanternfold roster {format}"), library)).map(OtherFormat)
    }
}

impl Roster {
    /// Well within a reply, so that the tenant can fetch any roster that a node has taken from a thief.
    pub const MOST_BYTES: usize = 2 << 20;
    /// For a new library.
    pub const USUAL_SETTLING_MS: u16 = USUAL_SETTLING.as_millis() as u16;

    /// Checks the rules that every roster must meet, whoever signed it.
    pub fn validate(&self) -> Result<(), RosterError> {
        let require = |holds: bool, rule| if holds { Ok(()) } else { Err(RosterError::Incomplete(rule)) };
        let scheme = &self.scheme;
        require(Charters::era_of(self.version) == self.charters.era(), "its version is not one of its root key's")?;
        require(self.endorsement.is_none_or(|it| it.since <= self.version), "its endorsement is a later roster's")?;
        let declared = self.epochs.iter().map(|epoch| epoch.since).chain([self.version]);
        require(declared.is_sorted(), "its epochs are out of order, or a later roster's")?;
        require(self.keys.are_no_later_than(self.version), "its keys are a later roster's")?;
        require(encode(self).len() <= Self::MOST_BYTES, "it is longer than 2 MiB")?;
        require(self.shares.len() == scheme.servers, "it must list every share")?;
        require(self.servers.len() == scheme.servers, "it must list one server for each share")?;
        require(!self.librarians.is_empty() || self.endorsement.is_some(), "it names no librarian")?;
        require(self.settling() <= LONGEST_SETTLING, "settling_ms is at most 5000")?;
        require(self.settling_ms == 0 || scheme.can_settle(), "settling_ms must be 0 with so few servers")?;
        // `status` and `doctor` print these, and whoever signed may be a thief.
        let operators = self.shares.iter().flat_map(|share| [&share.operator, &share.contact]);
        let mut words = operators.chain(self.nodes().map(|(_, node)| &node.address)).chain([&self.name]);
        require(!words.any(|words| words.contains(char::is_control)), "a name or address has a control character")?;
        self.web.check(self.test).map_err(RosterError::Web)?;
        if !distinct(self.nodes().map(|(_, node)| node.key)) {
            return Err(RosterError::SharedKey);
        }
        match self.operators_of_several_shares().find(|&(_, shares)| shares > scheme.colluders && !self.test) {
            Some((name, shares)) => {
                Err(RosterError::Concentrated { operator: name.into(), shares, limit: scheme.colluders })
            }
            None => Ok(()),
        }
    }

    /// The librarians that have not been revoked.
    pub fn librarians_in_office(&self) -> impl Iterator<Item = &Node> {
        self.librarians.iter().filter(|librarian| !self.revoked.contains(&librarian.key))
    }

    /// Whether two librarians must sign each commit. With fewer than three, writes would then stop when any one does. But two
    /// that are left of three go on so, since the tenant may have revoked the wrong one.
    pub fn checks_commits(&self) -> bool {
        // A new root key lists a thief's librarians too, in order to revoke them.
        let were_three = self.keeps_checking || self.librarians.len() >= 3 && !self.has_a_new_root();
        self.librarians_in_office().count() >= if were_three { 2 } else { 3 }
    }

    /// Whether a credential that has been opened counts under this roster, if it is neither revoked nor expired. One from a
    /// later root key does, which is how the tenant gets in at a node that holds a thief's roster.
    pub fn honours(&self, credential: &Credential) -> bool {
        credential.charters.follow(&self.charters) || self.kept_credentials.contains(&credential.digest())
    }

    /// The epochs that may give up what a device saw under this version of the roster.
    pub fn epochs_over(&self, seen_under: u64) -> impl DoubleEndedIterator<Item = &Epoch> {
        let applies = move |epoch: &Epoch| epoch.cause != EpochCause::StolenRoot || self.charters.disown(seen_under);
        self.epochs.iter().filter(move |epoch| epoch.since > seen_under && applies(epoch))
    }

    /// Whether a snapshot that was committed under this version of the roster has been declared lost.
    pub fn has_lost(&self, id: SnapshotId, committed_under: u64) -> bool {
        self.epochs.iter().any(|epoch| match epoch.cause {
            EpochCause::Loss => epoch.drops_snapshot(id, committed_under),
            EpochCause::StolenRoot => epoch.has_skipped(committed_under),
            EpochCause::Migration => false,
        })
    }

    /// The first of the two rosters that declare a loss. No write is acknowledged under it, so the second keeps them all.
    pub fn declaring_a_loss(mut self, version: u64) -> Self {
        if !self.is_declaring_a_loss() {
            self.epochs.push(Epoch { since: version, kept: Epoch::UNDECIDED, cause: EpochCause::Loss });
        }
        Self { version, ..self }
    }

    /// Whether it is [such a roster](Self::declaring_a_loss).
    pub fn is_declaring_a_loss(&self) -> bool {
        self.epochs.last().is_some_and(|epoch| epoch.kept == Epoch::UNDECIDED)
    }

    /// The snapshot that is kept, if this very roster is the second. Later ones only list the epoch, and so do their copies.
    pub fn kept_after_a_loss(&self) -> Option<SnapshotId> {
        let last = self.epochs.last().filter(|epoch| epoch.cause == EpochCause::Loss && epoch.since == self.version);
        last.map(|epoch| epoch.kept).filter(|&kept| kept != Epoch::UNDECIDED)
    }

    /// Whether the root key has been replaced since the last endorsement.
    pub fn has_a_new_root(&self) -> bool {
        self.endorsed_era() < self.charters.era()
    }

    /// That of the root key which made the last endorsement.
    pub fn endorsed_era(&self) -> u64 {
        self.endorsement.map_or(0, |it| Charters::era_of(it.since))
    }

    /// Whether it is the first of the two rosters that it takes to revoke a librarian, replace the root key or declare a loss.
    pub fn awaits_endorsement(&self) -> bool {
        let is_revoked = |librarian: &Node| self.revoked.contains(&librarian.key);
        self.has_a_new_root() || self.is_declaring_a_loss() || self.librarians.iter().any(is_revoked)
    }

    /// The second of those rosters, in which the tenant's `head` stands in for all that the keys which were shut out signed.
    /// Revoking a librarian begins no epoch, since that keeps every snapshot that was certified.
    pub fn endorsing(mut self, head: Head, version: u64) -> Self {
        let loss = self.epochs.pop_if(|epoch| epoch.kept == Epoch::UNDECIDED).map(|loss| loss.cause);
        let cause = loss.or(self.has_a_new_root().then_some(EpochCause::StolenRoot));
        self.epochs.extend(cause.map(|cause| Epoch { since: version, kept: head.id, cause }));
        self.keeps_checking = self.checks_commits();
        self.librarians.retain(|librarian| !self.revoked.contains(&librarian.key));
        self.web.fronts.retain(|key, _| !self.revoked.contains(key));
        Self { version, endorsement: Some(Endorsement { since: version, head }), ..self }
    }

    /// Of the librarians that only the `undone` rosters list, those that have signed one of the servers' `heads`.
    pub fn strange_signers(&self, library: &PublicKey, undone: &[Roster], heads: &[Head]) -> Vec<Node> {
        let is_strange = |key: &PublicKey| self.nodes().all(|(_, node)| node.key != *key);
        let signers: BTreeSet<_> =
            heads.iter().filter(|head| head.is_of(library)).map(Head::signer).filter(is_strange).collect();
        let listed = |key| undone.iter().flat_map(|roster| &roster.librarians).find(|node| node.key == key);
        // A thief's address must not make our roster too long.
        let shortened =
            |node: &Node| Node { address: node.address.chars().take(LONGEST_ADDRESS).collect(), key: node.key };
        signers.into_iter().filter_map(listed).map(shortened).collect()
    }

    /// Lists librarians as revoked. They can do nothing, but readers accept their heads until the next endorsement.
    pub fn list_as_revoked(&mut self, librarians: Vec<Node>) {
        self.revoked.extend(librarians.iter().map(|librarian| librarian.key));
        self.librarians.extend(librarians);
    }

    /// See [`Self::settling_ms`].
    pub fn settling(&self) -> Duration {
        Duration::from_millis(self.settling_ms.into())
    }

    /// Each of these counts as that many colluders by itself.
    pub fn operators_of_several_shares(&self) -> impl Iterator<Item = (&str, usize)> {
        let mut counts = BTreeMap::new();
        self.shares.iter().for_each(|share| *counts.entry(share.operator.as_str()).or_default() += 1);
        counts.into_iter().filter(|&(_, shares)| shares > 1)
    }

    /// Servers, then relays, then librarians.
    pub fn nodes(&self) -> impl Iterator<Item = (Role, &Node)> {
        let servers = self.servers.iter().map(|node| (Role::Server, node));
        let relays = self.relays.iter().map(|node| (Role::Relay, node));
        servers.chain(relays).chain(self.librarians.iter().map(|node| (Role::Librarian, node)))
    }

    /// The share of the server with this key.
    pub fn share_of(&self, key: &PublicKey) -> Option<usize> {
        self.servers.iter().position(|node| node.key == *key)
    }
}

fn distinct<T: Ord>(mut items: impl Iterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.all(|item| seen.insert(item))
}
