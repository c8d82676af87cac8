//! From the roster in force to a draft, and from a draft to a roster that is filed as published.
//!
//! Every draft begins with [`Tenant::next`], so whoever a roster shut out stays out, even if that never came into force.

use anyhow::Result;
use lanternfold_node::settings::{read_binary, read_roster, write_binary};
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::keyring::Vault;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Ancestors, Annex, Digest, Roster, Signed};

use super::description::Description;
use super::{BASIS, INTENDED, PUBLISHED, ROSTER, Tenant, departures};

impl Tenant {
    /// The roster in force under the next version, and its keys, for a command to change.
    pub(super) fn next(&self) -> Result<(Roster, Vault)> {
        let (mut roster, mut vault) = (self.in_force()?.1, self.vault_in_force()?);
        roster.version = self.next_version()?;
        self.carry_on(&mut roster, &mut vault)?;
        if self.is_a_copy() && vault.has_ample_room() {
            vault.renew();
        }
        Ok((roster, vault))
    }

    /// Takes away what the pending draft does, and each roster that lost to a rival. A command that was refused or
    /// interrupted has left its change nowhere else.
    pub(super) fn carry_on(&self, roster: &mut Roster, vault: &mut Vault) -> Result<()> {
        for abandoned in self.overruled()?.into_iter().chain(self.pending_draft().ok().flatten()) {
            let parent = self.parent_of(&abandoned)?;
            roster.revoked.extend(abandoned.revoked.difference(&parent.revoked));
            for (holder, &theirs) in &abandoned.annex.dismissed {
                let [before, ours] = [&parent, &*roster].map(|it| it.annex.dismissed.get(holder).copied());
                if before != Some(theirs) && ours != Some(theirs) {
                    // If both revoked the name, what either issued in between must not count.
                    let others = ours.filter(|_| ours != before).unwrap_or(0);
                    roster.annex.dismissed.insert(*holder, theirs.wrapping_add(others).max(1));
                }
            }
            if let Some((before, after)) = self.vault_of(&parent).zip(self.vault_of(&abandoned)) {
                vault.collections.repeat_removals(&before.collections, &after.collections);
            }
            vault.supersede(&abandoned.keys, &parent.keys);
        }
        Ok(())
    }

    /// The roster of this folder that a draft, or a roster that lost, was worked out from. Failing that, the last one before.
    fn parent_of(&self, child: &Roster) -> Result<Roster> {
        let mut earlier = Vec::from_iter(self.published()?.into_iter().map(|(_, it)| it).chain(self.set_aside()?));
        earlier.retain(|it| it.version < child.version && !it.rivals(child) && !child.annex.ancestors.reject(it.id()));
        let basis = read_binary::<Digest>(&self.dir.join(BASIS)).ok();
        match earlier.into_iter().max_by_key(|it| (child.is_draft && basis == Some(basis_of(child, it)), it.version)) {
            Some(parent) => Ok(parent),
            None => Ok(self.last_published()?.1),
        }
    }

    /// The keys and collections of the roster in force.
    pub(super) fn vault_in_force(&self) -> Result<Vault> {
        Ok(self.in_force()?.1.keys.open(self.key())?)
    }

    /// Those of any roster that the recovery keys open, if they were given, and otherwise the root key.
    pub(super) fn vault_of(&self, roster: &Roster) -> Option<Vault> {
        if self.recovery.is_empty() { roster.keys.open(self.key()) } else { roster.keys.recover(&self.recovery) }.ok()
    }

    /// `roster` with the keys of `vault`, turned if it shuts anybody out.
    pub(super) fn with_keys(&self, mut roster: Roster, mut vault: Vault) -> Result<Roster> {
        let credentials = self.live_keys(&roster)?;
        vault.salt(self.surroundings.chance());
        vault.lock(&mut roster, self.key(), &credentials).map_err(|error| bad_input!("{error}"))?;
        Ok(roster)
    }

    /// Drafts what a command has made of [`Self::next`].
    pub(super) fn draft_next(&self, roster: Roster, vault: Vault) -> Result<Roster> {
        let roster = self.with_keys(roster, vault)?;
        self.draft(&roster)?;
        self.note_as_original().map(|()| roster)
    }

    /// Writes a draft for new nodes to start with. No running node takes it.
    pub(super) fn draft(&self, roster: &Roster) -> Result<()> {
        let parent = self.last_published()?.1;
        self.describe(&parent)?;
        let annex = Annex {
            ancestors: Ancestors::new(roster.version, &parent, self.overruled()?.iter().map(Roster::id)),
            untold: departures::untold_servers(&self.dir, roster)?,
            ..roster.annex.clone()
        };
        let has_turned = roster.keys.generation() != parent.keys.generation();
        let keys = if has_turned { roster.keys.without_spares() } else { roster.keys.clone() };
        let draft = Roster { is_draft: true, annex, keys, ..roster.clone() };
        write_binary(&self.dir.join(BASIS), &basis_of(&draft, &parent))?;
        self.write_roster(&Signed::new(&draft, self.key()))
    }

    /// Brings into the description the settings that have changed, up to `roster`, since this folder last signed.
    pub(super) fn describe(&self, roster: &Roster) -> Result<()> {
        let Ok((_, signed)) = read_roster(&self.dir.join(ROSTER), &self.library) else { return Ok(()) };
        let has_lost = self.overruled()?.iter().any(|it| it.id() == signed.id());
        let known = if has_lost || self.pending_draft()?.is_some() { self.parent_of(&signed)? } else { signed };
        Description::follow(&self.dir, &known, roster)
    }

    /// The draft of a folder from a backup may have a higher version than a roster that was then copied in, and would undo it.
    pub(super) fn require_current_draft(&self) -> Result<()> {
        let (Some(draft), last) = (self.pending_draft()?, self.last_published()?.1) else { return Ok(()) };
        require!(
            read_binary::<Digest>(&self.dir.join(BASIS)).ok() == Some(basis_of(&draft, &last))
                && self.overruled()?.iter().all(|lost| draft.annex.ancestors.include(lost.id())),
            "nothing was published: the draft may have been made before roster {} came into {}, and would undo it. \
             Sign or revoke again. If you sign, check what it shows, since the cards may be older too",
            last.version,
            self.dir.join(PUBLISHED).display()
        );
        Ok(())
    }

    /// The draft, if there is one that was never filed. Without one, [`Self::publish`] has nothing new to put in force.
    pub fn pending_draft(&self) -> Result<Option<Roster>> {
        self.last_published()?;
        let file = read_roster(&self.dir.join(ROSTER), &self.library)?.1;
        let is_pending = file.is_draft && self.published()?.iter().all(|(_, filed)| !are_alike(filed, &file));
        Ok(is_pending.then_some(file))
    }

    /// What is to be offered to the nodes: the pending draft with its spares, or else the roster in force.
    pub(super) fn to_publish(&self) -> Result<Roster> {
        let in_force = self.in_force()?.1;
        self.require_current_draft()?;
        let Some(draft) = self.pending_draft()? else { return Ok(in_force) };
        let mut roster = Roster { is_draft: false, ..draft };
        if roster.keys.generation() != in_force.keys.generation() {
            let credentials = self.live_keys(&roster)?;
            roster.keys.open(self.key())?.add_spares(&mut roster, &credentials);
        }
        Ok(roster)
    }

    /// Signs the roster that nodes take, and records that they may have it. The same roster comes out the same again.
    pub(super) fn release(&self, roster: &Roster) -> Result<Signed<Roster>> {
        if let Some((_, last)) = self.published()?.last().filter(|(_, last)| last.version < roster.version) {
            self.note_leavers(last, roster)?;
            self.note(|notes| {
                notes.unconfirmed_from.get_or_insert(roster.version);
                notes.filed_unix_seconds = None;
            })?;
        }
        self.note(|notes| _ = notes.filed_unix_seconds.get_or_insert(self.surroundings.unix_seconds()))?;
        let signed = Signed::new(roster, self.key());
        write_binary(&self.dir.join(PUBLISHED).join(format!("roster-{}", roster.version)), &signed)?;
        self.write_roster(&signed).map(|()| signed)
    }

    fn write_roster(&self, signed: &Signed<Roster>) -> Result<()> {
        let is_a_copy = self.is_a_copy();
        write_binary(&self.dir.join(ROSTER), signed)?;
        if is_a_copy { Ok(()) } else { self.note_as_original() }
    }

    /// Whether what [`Self::sign`] made last was never published, and a revocation or a new root key took its place.
    pub fn has_set_a_draft_aside(&self) -> Result<bool> {
        let Ok(intended) = std::fs::read(self.dir.join(INTENDED)) else { return Ok(false) };
        let (intended, ancestors) = (decode(&intended).ok(), self.last_published()?.1.annex.ancestors);
        let is_intended = |roster: &Roster| intended.as_ref().is_some_and(|it| are_alike(it, roster));
        let is_filed = self.published()?.iter().any(|(_, it)| is_intended(it) && !ancestors.reject(it.id()));
        Ok(!is_filed && !is_intended(&self.signed()?))
    }

    pub(super) fn next_version(&self) -> Result<u64> {
        let lost = self.set_aside()?.into_iter().filter(|it| it.charters == self.charters);
        Ok(lost.chain([self.signed()?, self.in_force()?.1]).fold(0, |most, it| it.version.max(most)) + 1)
    }

    /// The roster that was signed last, as it would be published but for its spares.
    pub(super) fn signed(&self) -> Result<Roster> {
        let (in_force, signed) = (self.in_force()?.1, read_roster(&self.dir.join(ROSTER), &self.library)?.1);
        Ok(if signed.charters == self.charters { Roster { is_draft: false, ..signed } } else { in_force })
    }
}

fn basis_of(draft: &Roster, parent: &Roster) -> Digest {
    Digest::of(&encode(&(draft, parent)))
}

/// Whether they differ only in what drafting and publishing fill in.
pub(super) fn are_alike(one: &Roster, other: &Roster) -> bool {
    let bare = |roster: &Roster| {
        let annex = Annex { dismissed: roster.annex.dismissed.clone(), ..Annex::default() };
        encode(&Roster { is_draft: false, keys: roster.keys.without_spares(), annex, ..roster.clone() })
    };
    one.version == other.version && bare(one) == bare(other)
}
