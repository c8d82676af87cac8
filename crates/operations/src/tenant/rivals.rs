//! Comparing this folder's rosters with those that the nodes hold. Another copy of the folder may have published too.
//!
//! Nodes refuse a rival of their roster, so at most one of two reaches a write quorum, and only under that is anything written.
//! The folder goes on from the winner. Its next roster names the loser too, so that every node takes it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use lanternfold_node::settings::{create_folder, read_roster, write_binary};
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::messages::GetRoster;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Digest, Node, PublicKey, Roster, RosterId};
use lanternfold_protocol::{Network, Peer, Refusal};

use super::publish::ask;
use super::{PUBLISHED, Tenant, files_in};

/// Rosters that were filed as published, and lost to a rival.
const SET_ASIDE: &str = "set-aside";

/// Each sound roster that nodes have shown, with those nodes.
pub(super) struct Shown(pub Vec<(Roster, Vec<Node>)>);

impl Shown {
    /// Whether so many of the servers of `ours` hold such a roster that no other is on a write quorum.
    fn is_widespread(&self, ours: &Roster, is_such: impl Fn(&Roster) -> bool) -> bool {
        let holders = self.0.iter().filter(|(roster, _)| is_such(roster)).flat_map(|(_, nodes)| nodes);
        holders.filter(|node| ours.share_of(&node.key).is_some()).count() > ours.scheme.silent + ours.scheme.colluders
    }

    /// Those that hold this very roster.
    pub fn holders_of(&self, roster: &Roster) -> impl Iterator<Item = PublicKey> {
        let id = roster.id();
        self.0.iter().filter(move |(held, _)| held.id() == id).flat_map(|(_, nodes)| nodes).map(|node| node.key)
    }
}

impl Tenant {
    /// A version alone would not do: another copy of the folder signs the same ones.
    pub(super) async fn shown_by<'a>(
        &self,
        network: &Arc<dyn Network>,
        nodes: impl Iterator<Item = &'a Node>,
    ) -> Shown {
        // Only one copy of each is kept, since a roster may be long.
        let distinct = std::sync::Mutex::new(BTreeMap::new());
        let show = async |peer: &Peer| {
            let signed = peer.call(GetRoster::newer_than(0)).await?.ok_or(Refusal::Behind)?;
            let mut distinct = distinct.lock().expect("nothing panics under it");
            distinct.entry(Digest::of(&encode(&signed))).or_insert((signed, Vec::new())).1.push(peer.node.clone());
            Ok(())
        };
        ask(network, nodes, show).await;
        let distinct = distinct.into_inner().expect("nothing panics under it").into_values();
        Shown(distinct.filter_map(|(signed, nodes)| Some((self.open_sound(&signed)?, nodes))).collect())
    }

    /// Fails if a node holds a roster that `new` would undo unknowingly.
    pub(super) fn require_no_rival(&self, shown: &Shown, new: &Roster) -> Result<()> {
        let has_lost = self.set_losers_aside(shown)?;
        let (last, overruled) = (self.last_published()?.1, Vec::from_iter(self.overruled()?.iter().map(Roster::id)));
        let is_settled = shown.is_widespread(&last, |held| !overruled.contains(&held.id()));
        let is_unknown = |held: &Roster| match held.id() {
            id if overruled.contains(&id) => !is_settled,
            id if id == new.id() || last.annex.ancestors.include(id) => false,
            // What an earlier root key signed is about to be replaced, whoever held that key.
            _ => held.charters.follow(&self.charters) && (held.version > last.version || held.rivals(&last)),
        };
        let unknown = shown.0.iter().filter(|(held, _)| is_unknown(held));
        if let Some((_, nodes)) = unknown.max_by_key(|(held, nodes)| (nodes.len(), held.version)) {
            bail!(bad_input!(
                "the node at {} holds a roster that this folder does not know of; \
                 copy that node's `roster` file into {}, and sign or revoke again",
                nodes.iter().min().expect("somebody showed it").address,
                self.dir.join(PUBLISHED).display()
            ));
        }
        require!(
            !has_lost,
            "the servers took another roster in the place of this folder's last, which is now set aside. Whoever that shut \
             out stays out. Repeat the command, and any other change that it made"
        );
        Ok(())
    }

    /// Returns whether the last was among them. A roster that was seen in force stays, unless the tenant itself has filed a rival:
    /// a thief of the root key can sign one for any.
    pub(super) fn set_losers_aside(&self, shown: &Shown) -> Result<bool> {
        let (published, unconfirmed_from) = (self.published()?, self.notes().unconfirmed_from);
        let (last, mut left) = (self.last_published()?.1, published.len());
        for file in files_in(&self.dir.join(PUBLISHED))? {
            let (signed, filed) = read_roster(&file, &self.library)?;
            let is_beaten = |other: &Roster| self.charters.follow(&other.charters) && other.rivals(&filed);
            let has_lost = !filed.is_draft && shown.is_widespread(&last, is_beaten);
            let is_unconfirmed = unconfirmed_from.is_some_and(|from| filed.version >= from);
            if has_lost && left > 1 && (is_unconfirmed || published.iter().any(|(_, other)| is_beaten(other))) {
                create_folder(&self.dir.join(SET_ASIDE))?;
                let name = format!("roster-{}-{:.8}", filed.version, Digest::of(&encode(&signed)));
                write_binary(&self.dir.join(SET_ASIDE).join(name), &signed)?;
                std::fs::remove_file(&file).with_context(|| format!("cannot remove {}", file.display()))?;
                left -= 1;
            }
        }
        Ok(self.last_published()?.1.id() != last.id())
    }

    /// The folder's rosters that lost to a rival, and that no published roster has yet taken into account. Oldest first.
    pub(super) fn overruled(&self) -> Result<Vec<Roster>> {
        let published = Vec::from_iter(self.published()?.into_iter().map(|(_, roster)| roster));
        let Some(last) = published.last() else { return Ok(Vec::new()) };
        let (rivals, line): (Vec<_>, Vec<_>) = published.iter().partition(|filed| filed.rivals(last));
        let lost = rivals.into_iter().cloned().chain(self.set_aside()?);
        let mut lost = BTreeMap::from_iter(lost.map(|roster| (roster.id(), roster)));
        let absorbed = self.notes().absorbed;
        lost.retain(|&id, roster| {
            let is_named =
                line.iter().any(|it| it.annex.ancestors.include(id) || it.version == id.version && it.id() == id);
            // A new root key's first roster names no other.
            !is_named && !absorbed.contains(&Digest::of(&encode(roster)))
        });
        Ok(lost.into_values().collect())
    }

    pub(super) fn set_aside(&self) -> Result<Vec<Roster>> {
        let folder = self.dir.join(SET_ASIDE);
        let files = if folder.exists() { files_in(&folder)? } else { Vec::new() };
        files.iter().map(|file| Ok(read_roster(file, &self.library)?.1)).collect()
    }
}

/// Those of the rosters that servers keep of which a rival has clearly more `copies`. Nothing was written under them, and
/// their secrets must not stand in the way of the winner's.
pub(crate) fn losers<'a>(
    kept: impl IntoIterator<Item = &'a Roster>,
    copies: impl Fn(&Roster) -> usize,
) -> BTreeSet<RosterId> {
    let kept = Vec::from_iter(kept.into_iter().map(|roster| (roster.id(), roster)));
    let has_lost = |&&(id, roster): &&(RosterId, &Roster)| {
        kept.iter().any(|&(others, other)| {
            let is_twin = others.version == id.version && others != id;
            let is_rival = is_twin || other.annex.ancestors.reject(id) || roster.annex.ancestors.pass_over(others);
            is_rival && copies(other) > copies(roster) + roster.scheme.colluders
        })
    };
    kept.iter().filter(has_lost).map(|&(id, _)| id).collect()
}
