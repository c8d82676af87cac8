//! From the old roster to the first of the new library.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use lanternfold_format3 as old;
use lanternfold_protocol::catalog::{Keeping, SnapshotId};
use lanternfold_protocol::trust::{Digest, Epoch, EpochCause, Node, PublicKey, Roster, Share, SignIn, Web};
use lanternfold_scheme::Settings;

pub fn read(library: &PublicKey, file: &Path) -> Result<old::Roster> {
    let read = || old::Roster::parse(&library.0, &std::fs::read(file)?);
    read().with_context(|| format!("cannot use {}", file.display()))
}

/// Of the rosters in these files the one in force, with all that any of them revokes, and a version above them all. A
/// revocation that was interrupted is only in a draft.
pub fn in_force(library: &PublicKey, files: impl Iterator<Item = PathBuf>) -> Option<(old::Roster, u64)> {
    let mut rosters: Vec<_> = files.filter_map(|file| read(library, &file).ok()).collect();
    rosters.sort_by_key(|roster| roster.version);
    let next_version = rosters.last()?.version + 1;
    let drafts = rosters.split_off(rosters.iter().rposition(|roster| !roster.is_draft)? + 1);
    let mut roster = rosters.pop()?;
    roster.revoked.extend(drafts.into_iter().flat_map(|draft| draft.revoked));
    Some((roster, next_version))
}

/// The same settings and revocations, and the same nodes but for the servers of other cells than this one, under an epoch
/// that begins after the old library's `last` snapshot. The caller adds the charters, if there are any.
pub fn convert(old: old::Roster, cell: u32, version: u64, last: old::SnapshotId) -> Result<Roster> {
    let nodes = |nodes: Vec<old::Node>| {
        Vec::from_iter(nodes.into_iter().map(|old::Node { address, key }| Node { address, key: PublicKey(key) }))
    };
    let cell = old.cells.into_iter().find(|it| it.id == cell).context("the roster lacks the cell that is to stay")?;
    let sign_in = |it: old::SignIn| {
        let old::SignIn { issuer, client_id, scope, roles_claim, readers, writers, retrievals_per_second } = it;
        SignIn { issuer, client_id, scope, roles_claim, readers, writers, retrievals_per_second }
    };
    let old::Scheme { servers, seats, colluders, silent, lanes, axes, slot_bytes, .. } = old.scheme;
    let fronts = old.fronts.into_iter().map(|(key, origin)| (PublicKey(key), origin)).collect();
    Ok(Roster {
        name: old.name,
        version,
        test: old.test,
        scheme: Settings { servers, seats, colluders, silent, lanes, axes, slot_bytes }.try_into()?,
        long_documents: old.long_documents,
        settling_ms: old.settling_ms,
        keeping: Keeping { seconds: old.keeping_seconds, bytes: old.keeping_bytes },
        shares: old.shares.into_iter().map(|(operator, _)| Share::run_by(operator)).collect(),
        servers: nodes(cell.servers),
        relays: nodes(old.relays),
        librarians: nodes(old.librarians),
        revoked: old.revoked.into_iter().map(PublicKey).collect(),
        kept_credentials: old.kept_credentials.into_iter().map(Digest).collect(),
        web: Web { fronts, sign_in: old.sign_in.map(sign_in) },
        epochs: vec![Epoch { since: version, kept: snapshot(last), cause: EpochCause::Migration }],
        ..Roster::default()
    })
}

pub fn snapshot(old::SnapshotId { number, manifest }: old::SnapshotId) -> SnapshotId {
    SnapshotId { number, manifest: Digest(manifest) }
}
