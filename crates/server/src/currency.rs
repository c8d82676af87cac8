//! Making sure, after a start, that this disk is not an old copy.
//!
//! Nothing on a disk tells a power cut from a restore, and servers that start all at once would only confirm each other. So a
//! server takes the word of those who cannot have been restored with it: servers that have run on, or the register. Until
//! then it follows its peers and repairs itself, but attests to nothing, answers no query and agrees to no new commit.

use std::time::Duration;

use futures::future::join_all;
use lanternfold_net::gather::Remnant;
use lanternfold_net::gather::quorum::of_cell;
use lanternfold_protocol::catalog::{Head, SnapshotId};
use lanternfold_protocol::messages::{GetStatus, ReadRegister, State, Status};
use lanternfold_protocol::timing::{CHORE_PAUSE, LARGE_CALL, REGISTER_LIMIT, RETRY_PAUSE};
use lanternfold_protocol::{Members, Peer, Refusal};
use tokio::time::{sleep, timeout};

use crate::Server;
use crate::store::File;

/// Why a server cannot tell that it is current, when too few others have run on.
#[derive(Clone, Copy, Default, thiserror::Error, Debug)]
pub enum Doubt {
    #[default]
    #[error("too few servers have run on to show that its disk is no old copy, so it waits for a librarian; start one")]
    NoReading,
    #[error("only one librarian has read the register for it, and this library takes the word of two; start another")]
    OneReading,
    #[error(
        "the register holds snapshot {0}, which its disk lacks; if disks were restored from copies, bring back newer ones, \
         or see \"If the library goes back to a backup\" in docs/disasters.md"
    )]
    Lacks(u64),
    #[error(
        "the register is empty or older than its disk, so nothing shows that to be current; bring back the register, \
         or see \"If the library goes back to a backup\" in docs/disasters.md"
    )]
    RegisterIsBehind,
    #[error(
        "a relay or a librarian has seen a snapshot {0} which its disk lacks; if disks were restored from copies, bring back \
         newer ones, or see \"If the library goes back to a backup\" in docs/disasters.md"
    )]
    Reminded(u64),
}

impl Server {
    /// Makes sure once, and doubts again for as long as it lacks something that it is reminded of.
    pub(crate) async fn stay_current(&self) {
        self.become_current().await;
        loop {
            while let Some(head) = self.unmet_reminder().await {
                self.inventory.lock().doubt = Some(Doubt::Reminded(head.number()));
                sleep(RETRY_PAUSE).await;
            }
            self.change(|inventory| {
                if inventory.doubt.take().is_some() {
                    // Or a pin would still admit the snapshot of an old copy.
                    inventory.settled = inventory.head.map_or(0, |it| it.number());
                    tracing::info!("made sure that it is current");
                }
            });
            self.until(|inventory| inventory.reminder).await;
            // That head may be on its way.
            sleep(LARGE_CALL).await;
        }
    }

    pub(crate) async fn take_reminder(&self, head: Head) -> Result<(), Refusal> {
        head.is_of(&self.members().library).then_some(()).ok_or(Refusal::Malformed)?;
        if self.lacks(&head).await.ok_or(Refusal::Behind)? {
            self.change(|inventory| _ = inventory.reminder.get_or_insert(head));
            return Err(Refusal::Behind);
        }
        Ok(())
    }

    async fn unmet_reminder(&self) -> Option<Head> {
        let head = self.inventory.lock().reminder?;
        let unmet = (self.lacks(&head).await == Some(true)).then_some(head);
        self.inventory.lock().reminder = unmet;
        unmet
    }

    /// Whether `head` should be in our history and is not, if we can tell yet.
    async fn lacks(&self, head: &Head) -> Option<bool> {
        let members = self.members();
        // Its signer may be a librarian that our roster, being as old as our disk, does not list yet.
        let roster = Some(&members.roster).filter(|it| it.version >= head.roster || members.upholds(head))?;
        let is_overruled = roster.endorsement.is_some_and(|endorsement| endorsement.since > head.roster);
        if is_overruled || !members.upholds(head) || head.signer_is_revoked(roster) {
            return Some(false);
        }
        let own = Some(self.inventory.lock()).filter(|inventory| inventory.informed)?.head?;
        if own.number() <= head.number() {
            return Some(own.id != head.id);
        }
        self.has_in_history(head.id).await.map(|has_it| !has_it)
    }

    /// Returns once this server has every write that was acknowledged before its start, and the roster of those who say so.
    async fn become_current(&self) {
        let of_peers = async {
            let mut round = 0;
            while self.hear_running_peers(&self.members()).await.is_err() {
                sleep(next_pause(&mut round)).await;
            }
        };
        let of_register = async {
            let mut round = 0;
            while let Err(doubt) = self.hear_the_register(&self.members()).await {
                self.inventory.lock().doubt = Some(doubt);
                // What it lacks may be on its way from a librarian that has just started.
                let own = self.inventory.lock().head;
                let has_changed = self.until(|inventory| (inventory.head != own).then_some(()));
                _ = timeout(next_pause(&mut round), has_changed).await;
            }
        };
        tokio::select! { biased; () = of_peers => {} () = of_register => {} }
    }

    /// Succeeds if a pin quorum runs. Every acknowledged head is on more of those than can lie.
    async fn hear_running_peers(&self, members: &Members) -> Result<(), Refusal> {
        let servers = &members.servers;
        let ask = async |share: usize| {
            let head = head_if_running(members, &servers[share].call(GetStatus).await?)?;
            // Or we would let in those who were revoked while we were away. A full disk may keep that roster from us.
            _ = self.membership.learn_from(&servers[share]).await;
            Ok(head)
        };
        let heads = of_cell(servers, self.scheme.pin_quorum(), None, ask).await?;
        self.take_head(heads.into_iter().map(|(_, head)| head)).await
    }

    /// Succeeds if we have the snapshot that the librarians find there.
    async fn hear_the_register(&self, members: &Members) -> Result<(), Doubt> {
        // Before the readings: whatever head we have was in the register before we had it.
        let own = self.inventory.lock().head.map(|head| head.id).unwrap_or_default();
        // All of them, since one that was replaced may still run, with a register of its own.
        let readings =
            join_all(Vec::from_iter(members.librarians.iter().map(|librarian| self.reading_of(librarian)))).await;
        let needed = 1 + usize::from(members.roster.checks_commits());
        let is_one_librarians_word = readings.iter().flatten().flatten().count() < needed;
        match readings.into_iter().flatten().max() {
            // A newer roster may list other librarians.
            _ if self.members().roster.version != members.roster.version => Err(Doubt::NoReading),
            None => Err(Doubt::NoReading),
            Some(Some(_)) if is_one_librarians_word => Err(Doubt::OneReading),
            Some(Some(held)) if held == own || held.number > own.number => {
                // To have it staged is not enough: we would attest to the snapshot before, and this one may be acknowledged.
                let inventory = self.inventory.lock();
                let has_it = inventory.head.is_some_and(|head| head.id == held) && inventory.manifest(held).is_some();
                if has_it { Ok(()) } else { Err(Doubt::Lacks(held.number)) }
            }
            Some(_) => Err(Doubt::RegisterIsBehind),
        }
    }

    /// A head to repair itself by, if too few others have one. That makes nobody current.
    pub(crate) async fn head_without_a_quorum(&self, members: &Members) -> Option<Head> {
        let remnant = Remnant::gather(members, &self.key.public()).await;
        if remnant.is_all_there_is() && remnant.can_rebuild() {
            return remnant.newest();
        }
        let on_disk = Some(self.inventory.lock()).filter(|inventory| inventory.head.is_none())?.all_manifests();
        if on_disk.is_empty() && !remnant.can_rebuild() {
            return None;
        }
        // Head files that nobody can read may be of a later snapshot than the register's, and would be written over.
        if remnant.heads.is_empty() && self.store.list().await.ok()?.iter().any(|file| matches!(file, File::Head(_))) {
            return None;
        }
        // Only the register can speak for the silent servers, and for those that have lost their heads.
        let ask = async |librarian: &Peer| {
            let signed = timeout(LARGE_CALL, librarian.call(GetStatus)).await.ok()?.ok()?.head;
            Some((self.reading_of(librarian).await??, signed.filter(|head| members.verify(head).is_ok())))
        };
        let replies = join_all(Vec::from_iter(members.librarians.iter().map(|librarian| ask(librarian)))).await;
        let held = replies.iter().flatten().map(|&(held, _)| held).max()?;
        // The register may be an old copy. Only a head that is left shows that the next commit was merely staged.
        let staged = u64::from(remnant.heads.iter().any(|head| head.id == held));
        let numbers = on_disk.iter().map(|manifest| manifest.number.saturating_sub(staged));
        if numbers.chain(remnant.heads.iter().map(Head::number)).any(|number| number > held.number) {
            return None;
        }
        let heads = remnant.heads.into_iter().chain(replies.into_iter().filter_map(|reply| reply?.1));
        // The register's own commit may have yet to be published.
        heads
            .filter(|head| head.id == held || Some(head.number()) == held.number.checked_sub(1))
            .max_by_key(Head::number)
    }

    /// What the register holds now, if this librarian can tell. We take its roster first.
    async fn reading_of(&self, librarian: &Peer) -> Option<Option<SnapshotId>> {
        let held = timeout(REGISTER_LIMIT, librarian.call(ReadRegister)).await.ok()?.ok()?;
        let learned = self.membership.learn_from(librarian).await;
        // One that we cannot store still shuts out those whom it revokes.
        let is_listed = || !self.members().roster.revoked.contains(&librarian.node.key);
        (matches!(learned, Ok(()) | Err(Refusal::Unavailable(_))) && is_listed()).then_some(held)
    }
}

fn next_pause(round: &mut u32) -> Duration {
    *round = round.saturating_add(1);
    CHORE_PAUSE.min(RETRY_PAUSE * *round)
}

/// The newest head among as many running servers as are `needed`.
pub(crate) async fn newest_of_running(members: &Members, needed: usize) -> Result<Head, Refusal> {
    let servers = &members.servers;
    let ask = async |share: usize| head_if_running(members, &servers[share].call(GetStatus).await?);
    let heads = of_cell(servers, needed, None, ask).await?;
    heads.into_iter().map(|(_, head)| head).max_by_key(Head::number).ok_or(Refusal::Missing)
}

fn head_if_running(members: &Members, status: &Status) -> Result<Head, Refusal> {
    // One that is blocked before it has heard its peers has applied nothing, and one that is in doubt says that it is starting.
    let head = status.head.filter(|_| status.state != State::Starting && status.applied > 0).ok_or(Refusal::Missing)?;
    // It may be of a librarian that our roster, being as old as our disk, does not list yet.
    members.verify(&head)?;
    Ok(head)
}
