//! What a new root key takes over from the rosters that it undoes. Any of them may be the tenant's own, from another copy of
//! its folder or from after its backup. So all stays whose loss would cost a document, or let somebody back in.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use lanternfold_node::require;
use lanternfold_protocol::Peer;
use lanternfold_protocol::catalog::{Head, Keeping, SnapshotId};
use lanternfold_protocol::keyring::{Generation, Member, Vault};
use lanternfold_protocol::messages::GetKeptRoster;
use lanternfold_protocol::timing::NODE_PATIENCE;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Charters, Digest, Epoch, EpochCause, PublicKey, Roster};
use tokio::time::Instant;

use super::publish::ask;
use super::rivals::losers;
use super::{Tenant, departures, succession};

/// A thief may have filled its rosters with revoked keys that this folder does not know, and with losses. The tenant's come first.
const MOST_UNKNOWN_KEYS: usize = 4096;
const MOST_LOSSES: usize = 64;

/// What became of the rosters that a new root key undid.
#[derive(Default)]
pub struct Undone {
    /// How the newest differed from this folder's, and every right in a collection that any of them gave.
    pub changes: Vec<String>,
    /// Their settings that stay, as lines of the description.
    pub retained: Vec<String>,
    /// The rights in collections that they took away, and that are not given back.
    pub removed: Vec<String>,
    /// Those whom they revoked, and who stay out.
    pub revoked: BTreeMap<PublicKey, String>,
    /// How many further keys they revoked, for which there is no room.
    pub forgotten: usize,
    gists: BTreeSet<Digest>,
}

impl Tenant {
    /// Brings into `roster` and its `vault` what must outlast the `undone` rosters.
    pub(super) fn take_over(&self, roster: &mut Roster, vault: &mut Vault, undone: &[Roster]) -> Result<Undone> {
        let ours = self.last_published()?.1;
        let mut report = Undone { gists: undone.iter().chain([&ours]).map(gist).collect(), ..Undone::default() };
        let Some(newest) = undone.iter().max_by_key(|it| it.version) else { return Ok(report) };
        report.changes = succession::changes(&ours, newest);
        report.retained = retain_settings(roster, undone);
        self.retain_losses(roster, undone);
        if !self.readmits {
            self.retain_revocations(roster, undone, &mut report)?;
        }

        let (own, mut given) = (self.lines_of(&vault.collections)?, BTreeSet::new());
        undone.iter().flat_map(|it| &it.revoked).for_each(|&key| vault.collections.expel(&Member::Key(key)));
        for era in BTreeSet::from_iter(undone.iter().map(|it| it.charters.era())) {
            let mut published = self.published()?.into_iter().map(|(_, it)| it).filter(|it| it.charters.era() <= era);
            let used = published.rfind(|it| !ours.charters.disown(it.version)).map(|it| it.keys.generation());
            let vaults = undone.iter().filter(|it| it.charters.era() == era).filter_map(|it| self.vault_of(it));
            let vaults = vaults.inspect(|it| given.extend(self.lines_of(&it.collections).unwrap_or_default()));
            vault.absorb_before(Generation(((era + 1) * Charters::VERSIONS) as u32), used.unwrap_or_default(), vaults);
        }
        let left = self.lines_of(&vault.collections)?;
        report.changes.extend(given.difference(&own).map(|line| format!("+ {line}")));
        report.removed = own.difference(&left).cloned().collect();
        Ok(report)
    }

    /// For when the roster that took over is on disk.
    pub(super) fn note_taken_over(&self, undone: &Undone) -> Result<()> {
        self.note(|notes| {
            notes.absorbed.extend(&undone.gists);
            notes.inherited.extend(undone.revoked.keys());
        })
    }

    /// Or given-up snapshots would count again, and displace what was written since. [`Self::endorse`] drops a false one.
    fn retain_losses(&self, roster: &mut Roster, undone: &[Roster]) {
        let is_loss = |it: &&Epoch| it.cause == EpochCause::Loss && (1..u64::MAX).contains(&it.kept.number);
        let room = roster.epochs.len() + MOST_LOSSES;
        for loss in undone.iter().flat_map(|it| &it.epochs).filter(is_loss) {
            if self.charters.disown(loss.since) && !roster.epochs.contains(loss) && roster.epochs.len() < room {
                roster.epochs.retain(|own| own.kept != Epoch::UNDECIDED || own.since > loss.since);
                roster.epochs.insert(roster.epochs.partition_point(|own| own.since <= loss.since), *loss);
            }
        }
        // No node takes a roster that endorses a lost snapshot, and none falls back before the next endorsement.
        if roster.endorsement.is_some_and(|it| roster.has_lost(it.head.id, it.head.roster))
            && let Some(endorsement) = &mut roster.endorsement
        {
            endorsement.head = Head::sign_for(&self.library, SnapshotId::default(), 0, self.key());
        }
    }

    fn retain_revocations(&self, roster: &mut Roster, undone: &[Roster], report: &mut Undone) -> Result<()> {
        let issued = self.live_credentials(roster)?;
        let people = issued.iter().map(|it| (it.key, format!("{:?}", it.holder)));
        let librarians = roster.librarians.iter().map(|it| (it.key, format!("the librarian at {}", it.address)));
        let known = BTreeMap::from_iter(people.chain(librarians));
        // The tenant has no reason to revoke these, and a thief could stop the library for good by it.
        let machines = roster.servers.iter().chain(&roster.relays).map(|node| node.key);
        let spared =
            BTreeSet::from_iter(machines.chain(self.charters.former_roots(0)).chain([self.library, self.root()]));
        let (mut unknown, mut forgotten) = (0, BTreeSet::new());
        for theirs in undone {
            let dismissed = issued.iter().filter(|it| theirs.dismisses(&it.holder, it.standing)).map(|it| it.key);
            for key in theirs.revoked.iter().copied().chain(dismissed) {
                if roster.revoked.contains(&key) || spared.contains(&key) {
                    continue;
                }
                unknown += usize::from(!known.contains_key(&key));
                if known.contains_key(&key) || unknown <= MOST_UNKNOWN_KEYS {
                    roster.revoked.insert(key);
                    report.revoked.insert(key, known.get(&key).cloned().unwrap_or_else(|| format!("the key {key}")));
                } else {
                    forgotten.insert(key);
                }
            }
        }
        report.forgotten = forgotten.len();
        Ok(())
    }

    /// Once the servers have shut the old key out, looks for rosters that it signed after [`Self::replace_root`] had looked.
    /// If there are any, drafts a roster that takes over from them too.
    pub(super) async fn take_over_late_rosters(&self) -> Result<Option<Undone>> {
        let late = self.undone_rosters(Vec::new()).await?;
        if late.is_empty() {
            return Ok(None);
        }
        self.require_recovery_keys()?;
        let (mut roster, mut vault) = self.next()?;
        let undone = self.take_over(&mut roster, &mut vault, &late)?;
        departures::add_strangers(&self.dir, &roster, &late)?;
        // The secrets are wrapped anew only when an era begins.
        vault.renew();
        self.describe(&roster)?;
        self.draft_next(roster, vault)?;
        // At once, since the next command would replace a draft, and keep none of its secrets.
        self.release(&self.to_publish()?)?;
        self.note_taken_over(&undone).map(|()| Some(undone))
    }

    pub(super) fn require_recovery_keys(&self) -> Result<()> {
        require!(
            !self.recovery.is_empty(),
            "the old root key has signed another roster since `replace-root` looked, and only the recovery keys can take \
             over its secrets. Run `lanternfold tenant replace-root --stolen` again"
        );
        Ok(())
    }

    /// Tells a roster of a root key that `ours` is replacing, if nothing has been taken over from it yet.
    pub(super) fn is_late(&self, ours: &Roster) -> impl Fn(&Roster) -> bool {
        let absorbed = self.notes().absorbed;
        move |other| is_outgoing(ours, other) && ours.charters.disown(other.version) && !absorbed.contains(&gist(other))
    }

    /// The rosters that nodes have `shown`, and those before them that servers keep, in the order in which their keys count.
    /// Each reached a write quorum, so enough servers must show all that they have.
    pub(super) async fn undone_rosters(&self, shown: Vec<Roster>) -> Result<Vec<Roster>> {
        let (ours, network) = (self.last_published()?.1, self.dialer());
        let (mut kept, mut keepers) = (BTreeMap::new(), BTreeMap::<_, BTreeSet<_>>::new());
        let after = ours.charters.last_of_era(ours.endorsed_era()).unwrap_or(ours.version);
        let (mut reached, mut finished) = (BTreeMap::from_iter(ours.servers.iter().map(|it| (it.key, after))), 0);
        // A server that works with the thief could show new ones for ever.
        let mut enough_since = None;
        while !reached.is_empty() {
            if finished >= ours.scheme.seats && enough_since.get_or_insert_with(Instant::now).elapsed() > NODE_PATIENCE
            {
                break;
            }
            let asked = std::mem::take(&mut reached);
            let next = async |server: &Peer| server.call(GetKeptRoster { after: asked[&server.node.key] }).await;
            for (server, signed) in
                ask(&network, ours.servers.iter().filter(|it| asked.contains_key(&it.key)), next).await
            {
                // What follows a roster of another root key is no concern of this one's.
                let roster = signed.and_then(|signed| self.open_sound(&signed));
                let roster = roster.filter(|it| it.charters.follow(&ours.charters) || is_outgoing(&ours, it));
                if let Some(roster) = roster.filter(|it| it.version > asked[&server]) {
                    reached.insert(server, roster.version);
                    keepers.entry(roster.id()).or_default().insert(server);
                    kept.insert(roster.id(), roster);
                } else {
                    finished += 1;
                }
            }
        }
        ensure!(
            finished >= ours.scheme.seats,
            crate::unavailable(format!(
                "only {finished} servers have shown the rosters that they keep, and those say whom you have shut out. \
                 Try again"
            ))
        );
        let is_late = self.is_late(&ours);
        kept.retain(|_, roster| roster.version > ours.version || is_late(roster));
        kept.extend(shown.into_iter().map(|roster| (roster.id(), roster)));
        let mut undone = Vec::from_iter(kept.into_values());
        let lost = losers(&undone, |roster| keepers.get(&roster.id()).map_or(0, BTreeSet::len));
        undone.sort_by_cached_key(|roster| lost.contains(&roster.id()));
        Ok(undone)
    }
}

/// Whether `other` was signed by a root key whose replacement `ours` has yet to finish.
fn is_outgoing(ours: &Roster, other: &Roster) -> bool {
    ours.charters.begin_with(&other.charters)
        && (ours.endorsed_era()..ours.charters.era()).contains(&other.charters.era())
}

/// Rosters that agree in this are all the same to a new root key.
fn gist(roster: &Roster) -> Digest {
    Digest::of(&encode(&(roster.legacy(), &roster.servers)))
}

/// To lower the time would erase kept versions at once, a smaller archive may be full and refuse writes, and readers hide the
/// time that expanding takes only where the roster has long documents.
fn retain_settings(roster: &mut Roster, undone: &[Roster]) -> Vec<String> {
    let (own, mut retained) = (roster.keeping, Vec::new());
    let most = |of: fn(Keeping) -> f64| undone.iter().map(|it| of(it.keeping)).fold(of(own), f64::max);
    let (days, gigabytes) = (most(Keeping::days), most(Keeping::gigabytes));
    if days > own.days() || gigabytes > own.gigabytes() {
        roster.keeping = Keeping::new(days, gigabytes);
        retained.push(format!("restore_days = {}", roster.keeping.days()));
        retained.push(format!("restore_gigabytes = {}", roster.keeping.gigabytes()));
    }
    if !roster.long_documents && undone.iter().any(|it| it.long_documents) {
        roster.long_documents = true;
        retained.push("long_documents = true".into());
    }
    retained
}
