//! A library of which only the recovery keys and some servers' data folders are left. The folders stand in for their
//! servers, and are only read.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use lanternfold_client::{Client, Given};
use lanternfold_net::gather::history::{catalogs, page};
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::catalog::{Blob, Head, Manifest, SnapshotId, Tile};
use lanternfold_protocol::keyring::Vault;
use lanternfold_protocol::messages::{
    Call, GetBlob, GetCatalogs, GetManifests, GetOutline, GetPiece, GetTile, Outline, Page, Request,
};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Node, PublicKey, Role, Roster, Signed, SigningKey};
use lanternfold_protocol::warrant::{Autograph, Intent, Signer};
use lanternfold_protocol::{Health, Link, Network, Refusal, offload};
use lanternfold_server::Mark;
use lanternfold_server::store::{File, parse_head, parse_piece};

use crate::tenant::RecoveryKey;

/// The data folders of one share, which may be copies of different ages.
#[derive(Clone)]
struct Disk {
    folders: Arc<[PathBuf]>,
    share: usize,
}

/// By the keys that the roster has for their shares.
#[derive(Default)]
pub(crate) struct Disks(BTreeMap<PublicKey, Disk>);

/// A head in a folder.
struct Found<'a> {
    head: Head,
    server: PublicKey,
    folder: &'a PathBuf,
}

/// A server whose folder is not at hand.
pub(crate) struct Gone;

/// An admin's client of the newest snapshot that these folders have.
pub fn open(folders: &[PathBuf], recovery: &[PathBuf]) -> Result<Client> {
    let recovery = recovery.iter().map(|file| RecoveryKey::load(file)).collect::<Result<Vec<_>>>()?;
    let library = recovery.first().ok_or_else(|| bad_input!("name the recovery keys"))?.library;
    let recovery = Vec::from_iter(recovery.into_iter().map(|file| file.recovery_key));

    let (mut servers, mut heads, mut rosters) = (Vec::new(), Vec::new(), BTreeMap::new());
    for folder in folders {
        let entries = folder.read_dir().map_err(|error| bad_input!("cannot read {}: {error}", folder.display()))?;
        let (mut mark, mut own_heads) = (None, Vec::new());
        for name in entries.flatten().filter_map(|entry| entry.file_name().into_string().ok()) {
            let bytes = || std::fs::read(folder.join(&name)).unwrap_or_default();
            match File::parse(&name) {
                Some(File::Head(_)) => own_heads.extend(parse_head(&bytes())),
                Some(File::Keys(_)) => _ = rosters.entry(bytes()).or_insert_with_key(|it| roster_in(it, &library)),
                _ => mark = mark.or(Mark::parse(&name).filter(|mark| mark.library == library)),
            }
        }
        let strange = || bad_input!("{} is not the data folder of a server of this library", folder.display());
        let server = mark.ok_or_else(strange)?.server;
        servers.push((server, folder));
        heads.extend(own_heads.into_iter().map(|head| Found { head, server, folder }));
    }
    let mut rosters = Vec::from_iter(rosters.into_values().flatten());
    rosters.sort_by_key(|(_, roster)| Reverse(roster.version));

    let keeps = |folder: &PathBuf, roster: &Roster| {
        let file = std::fs::read(folder.join(File::Keys(roster.version).to_string())).unwrap_or_default();
        roster_in(&file, &library).is_some_and(|(_, kept)| kept.id() == roster.id())
    };
    let copies = |roster: &Roster| folders.iter().filter(|folder| keeps(folder, roster)).count();
    let lost = crate::tenant::losers(rosters.iter().map(|(_, roster)| roster), copies);
    rosters.retain(|(_, roster)| !lost.contains(&roster.id()));

    let (signed, roster) = rosters.first().ok_or_else(|| bad_input!("no folder has the library's keys"))?;
    let vault = recover_vault(&Vec::from_iter(rosters.iter().map(|(_, roster)| roster)), &recovery)?;

    // A stolen librarian can sign a head for a snapshot that does not exist.
    let exists = |head: &Head| folders.iter().any(|folder| folder.join(File::Manifest(head.id).to_string()).exists());
    // A head that was linked into a copy has moved on with the server.
    let has_no_head = !heads.iter().any(|found| exists(&found.head));
    heads.retain(|Found { head, .. }| exists(head) && !roster.has_lost(head.id, head.roster));
    let valid_under = |(_, roster): &(_, Roster)| {
        Vec::from_iter(heads.iter().filter(|found| found.head.verify(&library, roster).is_ok()))
    };
    let valid = rosters.iter().map(valid_under).find(|valid| !valid.is_empty()).unwrap_or_default();
    let head = if has_no_head { None } else { Some(newest(&valid, roster.scheme.silent)?) };

    let mut by_share = BTreeMap::<usize, Vec<PathBuf>>::new();
    for (server, folder) in servers {
        if let Some(share) = rosters.iter().find_map(|(_, it)| it.share_of(&server)) {
            by_share.entry(share).or_default().push(folder.clone());
        }
    }
    let disk = |(share, folders): (usize, Vec<_>)| {
        Some((roster.servers.get(share)?.key, Disk { folders: folders.into(), share }))
    };
    let (disks, needed) = (BTreeMap::from_iter(by_share.into_iter().filter_map(disk)), roster.scheme.seats);
    require!(disks.len() >= needed, "these are the folders of {} shares, and it takes at least {needed}", disks.len());
    let head = head.map_or_else(|| head_from_manifests(&disks, &library, roster), Ok)?;
    let (keys, signer) = (vault.keyring_up_to(roster.version), Arc::new(Gone));
    let given = Given { library, roster: signed.clone(), role: Role::Admin, rate: 1, signer, keys, secret_key: None };
    Ok(Client::at_rest(&given, Arc::new(Disks(disks)), head)?)
}

/// The keys of some rosters, of which the first is the newest.
pub(crate) fn recover_vault(rosters: &[&Roster], recovery: &[SigningKey]) -> Result<Vault> {
    // The newest root key's first roster has all earlier secrets. Later ones may be a thief's, and may lack some.
    let of_its_root = rosters.iter().rev().filter(|it| it.charters == rosters[0].charters);
    let mut vaults = of_its_root.filter_map(|it| it.keys.recover(recovery).ok());
    let mut vault = vaults.next().ok_or_else(|| {
        let needed = rosters[0].charters.last().map_or(1, |charter| charter.recovery.threshold);
        bad_input!("it takes {needed} different recovery keys of this library, and not those that have been replaced")
    })?;
    vaults.for_each(|later| vault.absorb(later));
    Ok(vault)
}

/// A head that reached only a few servers may have been forgotten, and its number given to a commit that was acknowledged.
/// That one is the commoner, which tells nothing unless more servers have it than a write can do without.
fn newest(heads: &[&Found], silent: usize) -> Result<Head> {
    let number = heads.iter().map(|found| found.head.number()).max();
    let mut rivals = BTreeMap::<SnapshotId, Vec<&Found>>::new();
    for &found in heads.iter().filter(|found| Some(found.head.number()) == number) {
        rivals.entry(found.head.id).or_default().push(found);
    }
    let servers = |holders: &[&Found]| BTreeSet::from_iter(holders.iter().map(|found| found.server)).len();
    let mut rivals = Vec::from_iter(rivals.into_values());
    rivals.sort_by_key(|holders| Reverse(servers(holders)));
    if let [first, second, ..] = &rivals[..] {
        let [ones, others] = [first, second].map(|holders| BTreeSet::from_iter(holders.iter().map(|it| it.folder)));
        require!(
            servers(first) > silent.max(servers(second)),
            "{ones:?} and {others:?} have different snapshots of one number, and nothing tells which was acknowledged. \
             Add folders that are as new, or salvage once without each of the two groups"
        );
    }
    Ok(rivals.first().ok_or_else(|| bad_input!("no folder has a snapshot"))?[0].head)
}

/// For the copies that an upgrade makes, which have no heads. Nobody checks who signed the result.
fn head_from_manifests(disks: &BTreeMap<PublicKey, Disk>, library: &PublicKey, roster: &Roster) -> Result<Head> {
    let (mut holders, enough) = (BTreeMap::<File, usize>::new(), roster.scheme.seats);
    disks.values().flat_map(Disk::files).for_each(|file| *holders.entry(file).or_default() += 1);
    let is_scarce =
        |(file, &holders): (&File, &usize)| matches!(file, File::Piece(_) | File::Volume(_)) && holders < enough;
    let read =
        |file| if let File::Manifest(id) = file { disks.values().find_map(|it| it.manifest(id).ok()) } else { None };
    let mut manifests = Vec::from_iter(holders.iter().filter_map(|(&file, &holders)| Some((read(file)?, holders))));
    manifests.retain(|(manifest, _)| !roster.has_lost(manifest.id(), manifest.roster));
    let nearly_all = disks.len().saturating_sub(roster.scheme.silent);
    let manifest = last_made(&manifests, [enough, nearly_all], holders.iter().any(is_scarce));
    let manifest = manifest.ok_or_else(|| bad_input!("no folder has a head, and too few have a snapshot in common"))?;
    eprintln!(
        "No folder has a head, so this is snapshot {}, the newest that enough have. Its own writes may not have been acknowledged.",
        manifest.number
    );
    Ok(Head::sign(library, manifest, &SigningKey::generate()))
}

/// Of `manifests`, each with how many shares have it, the newest that `enough` have to read it. If none follows that one, and
/// not `nearly_all` have it, it may be a write that was refused. Its parent is then taken, if that can be read: copies are made
/// in turn, and after a commit the later ones lack the pieces that it displaced.
fn last_made(
    manifests: &[(Arc<Manifest>, usize)],
    [enough, nearly_all]: [usize; 2],
    is_any_piece_scarce: bool,
) -> Option<&Manifest> {
    let parents = BTreeSet::from_iter(manifests.iter().map(|(manifest, _)| manifest.parent_id()));
    let is_followed = |manifest: &Manifest| parents.contains(&manifest.id());
    let readable = manifests.iter().filter(|(_, holders)| *holders >= enough);
    let (newest, holders) = readable.max_by_key(|(it, holders)| (it.number, is_followed(it), *holders))?;
    let goes_back = !is_followed(newest) && *holders < nearly_all && !is_any_piece_scarce;
    let parent = manifests.iter().find(|(it, more)| goes_back && it.id() == newest.parent_id() && more > holders);
    Some(parent.map_or(&**newest, |(parent, _)| &**parent))
}

fn roster_in(file: &[u8], library: &PublicKey) -> Option<(Signed<Roster>, Roster)> {
    let signed: Signed<Roster> = decode(file).ok()?;
    let roster = signed.open(library).ok().filter(|roster| !roster.is_draft && roster.validate().is_ok())?;
    Some((signed, roster))
}

impl Disk {
    fn answer(&self, request: Request) -> Result<Bytes, Refusal> {
        match request {
            Request::GetPiece(GetPiece { root, .. }) => {
                let piece = |file| self.read(file, |bytes| parse_piece(&bytes, &root, self.share));
                GetPiece::reply(piece(File::Piece(root)).or_else(|_| piece(File::Volume(root))))
            }
            Request::GetBlob(GetBlob { checkpoint, digest }) => {
                let is_sound = |bytes: &Bytes| Blob { digest, compressed: bytes.clone() }.open().is_ok();
                GetBlob::reply(self.read(File::Blob(checkpoint, digest), |bytes| Some(bytes).filter(is_sound)))
            }
            Request::GetTile(GetTile(root)) => {
                GetTile::reply(self.read(File::Tile(root), |bytes| Tile::parse_as(root, &bytes).ok().map(|_| bytes)))
            }
            Request::GetManifests(wanted) => {
                let page = page(&wanted, |id| self.manifest(id).ok())?;
                GetManifests::reply(Ok(Page(page.iter().map(|manifest| manifest.bytes().clone()).collect())))
            }
            Request::GetOutline(GetOutline(id)) => {
                GetOutline::reply(Ok(Outline { manifest: self.manifest(id)?.bytes().clone(), contents: None }))
            }
            Request::GetCatalogs(_) => {
                let files = self.files();
                let manifest = |file: &File| if let File::Manifest(id) = *file { self.manifest(id).ok() } else { None };
                let manifests = Vec::from_iter(files.iter().filter_map(manifest));
                GetCatalogs::reply(Ok(catalogs(&manifests, |id| files.contains(&File::Blob(id.number, id.contents)))))
            }
            _ => Err(Refusal::Missing),
        }
    }

    fn files(&self) -> BTreeSet<File> {
        let entries = self.folders.iter().flat_map(|folder| folder.read_dir()).flatten().flatten();
        entries.filter_map(|entry| File::parse(entry.file_name().to_str()?)).collect()
    }

    fn manifest(&self, id: SnapshotId) -> Result<Arc<Manifest>, Refusal> {
        self.read(File::Manifest(id), |bytes| Manifest::parse_as(id, bytes).ok().map(Arc::new))
    }

    /// The first copy of a file that is sound.
    fn read<T>(&self, file: File, parse: impl Fn(Bytes) -> Option<T>) -> Result<T, Refusal> {
        let copies = self.folders.iter().flat_map(|folder| std::fs::read(folder.join(file.to_string())));
        copies.map(Bytes::from).find_map(parse).ok_or(Refusal::Missing)
    }
}

impl Network for Disks {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        self.0.get(&node.key).map_or(Arc::new(Gone), |disk| Arc::new(disk.clone()))
    }
}

#[async_trait::async_trait]
impl Link for Disk {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        let disk = self.clone();
        offload(move || disk.answer(decode(&request)?)).await
    }

    fn health(&self) -> Health {
        Health::default()
    }
}

#[async_trait::async_trait]
impl Link for Gone {
    async fn call(&self, _: Bytes) -> Result<Bytes, Refusal> {
        Err(Refusal::Unreachable)
    }

    fn health(&self) -> Health {
        Health { down: true, ..Health::default() }
    }
}

#[async_trait::async_trait]
impl Signer for Gone {
    async fn sign(&self, _: &Intent) -> Option<Autograph> {
        None
    }
}

#[cfg(test)]
mod tests {
    use lanternfold_protocol::catalog::Commit;
    use lanternfold_protocol::trust::Digest;

    use super::*;

    /// Which group's snapshot is taken. Each has so many servers, with two files each of a snapshot of this number.
    fn chosen(groups: &[(usize, u64)]) -> Option<u8> {
        let (key, folder, mut heads) = (SigningKey::generate(), &PathBuf::new(), Vec::new());
        for (group, &(servers, number)) in (0..).zip(groups) {
            let head = Head::sign_for(&key.public(), SnapshotId { number, manifest: Digest([group; 32]) }, 1, &key);
            let servers = (0..servers).flat_map(|_| [SigningKey::generate().public(); 2]);
            heads.extend(servers.map(|server| Found { head, server, folder }));
        }
        newest(&Vec::from_iter(&heads), 6).ok().map(|head| head.id.manifest.0[0])
    }

    /// Bugs 2141 and 2220.
    #[test]
    fn without_heads_a_snapshot_is_taken_that_enough_have_and_that_was_not_merely_staged() {
        let choose = |holders: &[usize], is_any_piece_scarce| {
            let mut manifests = Vec::<(Arc<Manifest>, usize)>::new();
            for (number, &holders) in (1..).zip(holders) {
                let parent = manifests.last().map(|(last, _)| last.id().manifest).unwrap_or_default();
                manifests.push((Manifest::new(Commit { number, parent, ..Commit::default() }).into(), holders));
            }
            last_made(&manifests, [24, 34], is_any_piece_scarce).map(|manifest| manifest.number)
        };
        let chosen = |holders: &[usize]| choose(holders, false);
        assert_eq!([chosen(&[40, 34]), chosen(&[40, 33]), chosen(&[40, 24, 23, 1])], [Some(2), Some(1), Some(2)]);
        assert_eq!(chosen(&[23, 23]), None);
        assert_eq!([choose(&[40, 24], true), choose(&[40, 23], true)], [Some(2), Some(1)]);
    }

    #[test]
    fn of_two_snapshots_of_one_number_one_is_taken_only_if_the_other_cannot_have_been_acknowledged() {
        assert_eq!([chosen(&[(39, 5), (1, 5)]), chosen(&[(6, 5), (18, 5)])], [Some(0), Some(1)]);
        assert_eq!(chosen(&[(30, 4), (4, 5), (6, 5)]), None);
        assert_eq!(chosen(&[(12, 5), (12, 5)]), None);
        assert_eq!(chosen(&[(12, 5), (12, 5), (1, 6)]), Some(2));
    }
}
