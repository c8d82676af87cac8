//! Setting a register that was lost, damaged or restored from an old copy, from what the library itself remembers.
//!
//! An acknowledged head is on a write quorum, and any two such quorums share most of their servers. So
//! the newest head that a write quorum reports is never older than an acknowledged write, unless they have all started
//! at once. Then they may be old copies, and only the tenant can say that nothing newer is left.

use futures::future::join_all;
use lanternfold_protocol::catalog::{Fork, Manifest, SnapshotId};
use lanternfold_protocol::messages::{GetHeld, GetManifests, GetStatus, Page, State, Status};
use lanternfold_protocol::timing::{LINK_PATIENCE, RETRY_PAUSE};
use lanternfold_protocol::trust::{Role, Roster};
use lanternfold_protocol::{Members, Membership, Peer, Refusal};
use tokio::time::{Instant, sleep, timeout};

use crate::register::{Register, RegisterError};

/// What recovering a register did.
#[derive(Debug)]
pub struct Recovered {
    /// What the register held before, if that could be read.
    pub was: Option<SnapshotId>,
    /// The snapshot that the register holds now.
    pub is: SnapshotId,
    /// The servers and librarians that gave no valid head.
    pub unheard: Vec<String>,
}

/// Why a register could not be recovered.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    /// Too few servers replied to be sure of the newest head.
    #[error(
        "nothing was changed: only {heard} servers gave a head, and {needed} must; \
         bring some of these back and try again: {}", unheard.join(", ")
    )]
    TooFewServers {
        /// How many servers replied.
        heard: usize,
        /// How many must.
        needed: usize,
        /// Those that did not.
        unheard: Vec<String>,
    },
    /// Some node has a validly signed head, but the servers do not have what a commit leaves with them.
    #[error(
        "nothing was changed: there is a head for snapshot {0}, but the servers do not hold that snapshot; if disks \
         were restored, bring back newer ones, and if a librarian's key was stolen, first `lanternfold tenant revoke` it"
    )]
    NotHeld(u64),
    /// The servers have all started at once, and the tenant has not said that theirs is the newest snapshot.
    #[error(
        "nothing was changed: the servers have started all at once, and may be old copies; start a librarian with \
         the newest disks and register, or if none is newer, first run `lanternfold tenant declare-loss`"
    )]
    NotShownCurrent,
    /// The nodes hold two snapshots with one number.
    #[error("nothing was changed: {0}")]
    Fork(#[from] Fork),
    /// The register changed meanwhile.
    #[error("the register changed meanwhile; see `lanternfold status`, and try again if writes are still stopped")]
    Contended,
    /// The register itself failed.
    #[error(transparent)]
    Register(#[from] RegisterError),
}

/// Raises the register to the newest valid head. It is safe while librarians run, and on a register that is in order.
pub async fn recover_register(membership: &Membership, register: &dyn Register) -> Result<Recovered, RecoveryError> {
    // Under an old roster we might ask servers that commits no longer wait for.
    let old = membership.members();
    join_all(old.servers.iter().map(|peer| membership.learn_from(peer))).await;
    let members = membership.members();
    // Just after a loss is declared, servers that are falling back give no head.
    let began = Instant::now();
    let Surveyed { newest, is_current, unheard } = loop {
        match survey(&members).await {
            Err(RecoveryError::TooFewServers { .. }) if began.elapsed() < LINK_PATIENCE => sleep(RETRY_PAUSE).await,
            outcome => break outcome?,
        }
    };

    // The servers first: whatever head they have was in a sound register before they had it.
    let was = register.read().await?;
    let is_declared = members.roster.kept_after_a_loss() == Some(newest);
    if !is_current && !is_declared && (was != Some(newest) || !is_held(&members, newest).await) {
        return Err(RecoveryError::NotShownCurrent);
    }
    let is = match was.filter(|was| was.number > newest.number) {
        Some(ahead) if !is_given_up(&members, newest, ahead).await => ahead,
        _ => newest,
    };
    if was != Some(is) && !is_held(&members, is).await {
        return Err(RecoveryError::NotHeld(is.number));
    }
    if was != Some(is) && !register.swap(was, is).await? {
        return Err(RecoveryError::Contended);
    }
    Ok(Recovered { was, is, unheard })
}

/// Whether `ahead`, which is beyond the `newest` snapshot that the servers hold, was declared lost, or a thief of the root
/// key had the librarians commit it. Only then is a register lowered. That lasts until the next commit.
async fn is_given_up(members: &Members, newest: SnapshotId, ahead: SnapshotId) -> bool {
    let roster @ Roster { charters, endorsement, .. } = &members.roster;
    let is_endorsed = endorsement.is_some_and(|it| it.head.id == newest) && !roster.has_a_new_root();
    if !is_endorsed || charters.era() == 0 && roster.kept_after_a_loss().is_none() {
        return false;
    }
    // An honest commit is on a write quorum, so only those that missed it and the liars would deny it.
    let denies = async |server: &Peer| match server.call(GetManifests { newest: ahead, above: ahead.number - 1 }).await
    {
        Ok(Page(page)) => page
            .first()
            .and_then(|it| Manifest::parse_as(ahead, it.clone()).ok())
            .is_none_or(|it| charters.disown(it.roster) || roster.has_lost(ahead, it.roster)),
        Err(refusal) => refusal == Refusal::Missing,
    };
    let replies = join_all(members.servers.iter().map(|server| timeout(2 * LINK_PATIENCE, denies(server)))).await;
    let scheme = members.roster.scheme;
    replies.into_iter().filter(|reply| *reply == Ok(true)).count() > scheme.silent + scheme.colluders
}

struct Surveyed {
    /// The newest snapshot that anyone has a head for.
    newest: SnapshotId,
    /// Whether more shares have made sure that they are current than can have missed a write since, or lie.
    is_current: bool,
    /// Who gave no head.
    unheard: Vec<String>,
}

async fn survey(members: &Members) -> Result<Surveyed, RecoveryError> {
    let replies = join_all(members.servers.iter().chain(&members.librarians).map(|peer| head_of(members, peer))).await;
    let heads = Vec::from_iter(replies.iter().map(|reply| reply.map(|(id, _)| id)));
    let (of_servers, of_librarians) = heads.split_at(members.servers.len());
    let silent = |role: Role, peers: Vec<&Peer>, heads: &[Option<SnapshotId>]| {
        let silent = peers.iter().zip(heads).enumerate().filter(|(_, (_, head))| head.is_none());
        silent.map(|(index, (peer, _))| format!("{role} {index} ({})", peer.node.address)).collect::<Vec<_>>()
    };
    let mut unheard = silent(Role::Server, members.servers.iter().map(AsRef::as_ref).collect(), of_servers);

    let scheme = members.roster.scheme;
    let (heard, needed) = (of_servers.iter().flatten().count(), scheme.write_quorum());
    if heard < needed {
        return Err(RecoveryError::TooFewServers { heard, needed, unheard });
    }
    let on_servers = *of_servers.iter().flatten().max().expect("a quorum answered");
    if of_servers.iter().flatten().any(|id| id.number == on_servers.number && *id != on_servers) {
        return Err(Fork(on_servers.number).into());
    }
    // A librarian may have signed one more, which is staged and may yet arrive somewhere. Its number must not be reused.
    let signed = of_librarians.iter().flatten().copied().filter(|id| id.number > on_servers.number).max();
    unheard.extend(silent(Role::Librarian, members.librarians.iter().map(AsRef::as_ref).collect(), of_librarians));
    let running = replies[..of_servers.len()].iter().flatten().filter(|(_, state)| *state != State::Starting);
    let is_current = running.count() > scheme.silent + scheme.colluders;
    Ok(Surveyed { newest: signed.unwrap_or(on_servers), is_current, unheard })
}

/// Whether honest servers have this snapshot's manifest, and have applied the one before, as after every commit.
async fn is_held(members: &Members, snapshot: SnapshotId) -> bool {
    let above = snapshot.number.saturating_sub(1);
    let holds = async |server: &Peer| {
        let has_parent = server.call(GetHeld::NEWEST).await.is_ok_and(|held| held.id.number >= above);
        has_parent && server.call(GetManifests { newest: snapshot, above }).await.is_ok()
    };
    let replies = join_all(members.servers.iter().map(|server| timeout(2 * LINK_PATIENCE, holds(server)))).await;
    replies.into_iter().filter(|reply| *reply == Ok(true)).count() > members.roster.scheme.colluders
}

async fn head_of(members: &Members, peer: &Peer) -> Option<(SnapshotId, State)> {
    let Status { state, head, roster, applied, .. } =
        timeout(2 * LINK_PATIENCE, peer.call(GetStatus)).await.ok()?.ok()?;
    // A later roster, which it would not give us, may have retired it.
    let head = head.filter(|_| roster <= members.roster.version);
    // Until a server has heard from its peers, it applies nothing, and its head may be far behind theirs.
    head.filter(|head| (state != State::Starting || applied > 0) && members.verify(head).is_ok())
        .map(|head| (head.id, state))
}
