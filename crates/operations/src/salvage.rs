//! A library of which only the recovery keys and some servers' data folders are left. The folders stand in for their
//! servers, and are only read.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use lanternfold_client::{Client, Given};
use lanternfold_net::gather::history::page;
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::catalog::{Head, Manifest};
use lanternfold_protocol::messages::{Call, GetBlob, GetManifests, GetOutline, GetPiece, Outline, Page, Request};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Node, PublicKey, Role, Roster, Signed};
use lanternfold_protocol::warrant::{Autograph, Intent, Signer};
use lanternfold_protocol::{Health, Link, Network, Refusal, offload};
use lanternfold_server::Mark;
use lanternfold_server::store::{File, parse_head, parse_piece};

use crate::tenant::RecoveryKey;

/// One server's data folder.
#[derive(Clone)]
struct Disk {
    path: Arc<PathBuf>,
    share: usize,
}

/// By the keys that the roster has for their shares.
struct Disks(BTreeMap<PublicKey, Disk>);

/// A server whose folder is not at hand.
struct Gone;

/// An admin's client of the newest snapshot that these folders have.
pub fn open(folders: &[PathBuf], recovery: &[PathBuf]) -> Result<Client> {
    let recovery = recovery.iter().map(|file| RecoveryKey::load(file)).collect::<Result<Vec<_>>>()?;
    let library = recovery.first().ok_or_else(|| bad_input!("name the recovery keys"))?.library;
    let recovery = Vec::from_iter(recovery.into_iter().map(|file| file.recovery_key));

    let (mut servers, mut heads, mut rosters) = (Vec::new(), Vec::new(), BTreeMap::new());
    for folder in folders {
        let entries = folder.read_dir().map_err(|error| bad_input!("cannot read {}: {error}", folder.display()))?;
        let mut mark = None;
        for name in entries.flatten().filter_map(|entry| entry.file_name().into_string().ok()) {
            let bytes = || std::fs::read(folder.join(&name)).unwrap_or_default();
            match File::parse(&name) {
                Some(File::Head(_)) => heads.extend(parse_head(&bytes())),
                Some(File::Keys(_)) => _ = rosters.entry(bytes()).or_insert_with_key(|it| roster_in(it, &library)),
                _ => mark = mark.or(Mark::parse(&name).filter(|mark| mark.library == library)),
            }
        }
        let strange = || bad_input!("{} is not the data folder of a server of this library", folder.display());
        servers.push((mark.ok_or_else(strange)?.server, folder));
    }
    let mut rosters = Vec::from_iter(rosters.into_values().flatten());
    rosters.sort_by_key(|(_, roster)| std::cmp::Reverse(roster.version));

    let keeps = |folder: &PathBuf, roster: &Roster| {
        let file = std::fs::read(folder.join(File::Keys(roster.version).to_string())).unwrap_or_default();
        roster_in(&file, &library).is_some_and(|(_, kept)| kept.id() == roster.id())
    };
    let copies = |roster: &Roster| folders.iter().filter(|folder| keeps(folder, roster)).count();
    let lost = crate::tenant::losers(rosters.iter().map(|(_, roster)| roster), copies);
    rosters.retain(|(_, roster)| !lost.contains(&roster.id()));

    // The newest root key's first roster has all earlier secrets. Later ones may be a thief's, and may lack some.
    let (signed, roster) = rosters.first().ok_or_else(|| bad_input!("no folder has the library's keys"))?;
    let of_its_root = rosters.iter().rev().filter(|(_, it)| it.charters == roster.charters);
    let mut vaults = of_its_root.filter_map(|(_, it)| it.keys.recover(&recovery).ok());
    let mut vault = vaults.next().ok_or_else(|| {
        let needed = roster.charters.last().map_or(1, |charter| charter.recovery.threshold);
        bad_input!("it takes {needed} different recovery keys of this library, and not those that have been replaced")
    })?;
    vaults.for_each(|later| vault.absorb(later));

    // A stolen librarian can sign a head for a snapshot that does not exist.
    let exists = |head: &Head| folders.iter().any(|folder| folder.join(File::Manifest(head.id).to_string()).exists());
    heads.retain(|head| exists(head) && !roster.has_lost(head.id, head.roster));
    let newest_under = |(_, roster): &(_, Roster)| {
        heads.iter().filter(|head| head.verify(&library, roster).is_ok()).max_by_key(|head| head.number()).copied()
    };
    let head = rosters.iter().find_map(newest_under).ok_or_else(|| bad_input!("no folder has a snapshot"))?;

    let disk = |(server, folder): (PublicKey, &PathBuf)| {
        let share = rosters.iter().find_map(|(_, it)| it.share_of(&server))?;
        Some((roster.servers.get(share)?.key, Disk { path: folder.clone().into(), share }))
    };
    // Of two folders for one share, that of the present server counts.
    servers.sort_by_key(|(server, _)| roster.share_of(server).is_some());
    let (disks, needed) = (BTreeMap::from_iter(servers.into_iter().filter_map(disk)), roster.scheme.seats);
    require!(disks.len() >= needed, "these are the folders of {} shares, and it takes at least {needed}", disks.len());
    let (keys, signer) = (vault.keyring_up_to(roster.version), Arc::new(Gone));
    let given = Given { library, roster: signed.clone(), role: Role::Admin, rate: 1, signer, keys, secret_key: None };
    Ok(Client::at_rest(&given, Arc::new(Disks(disks)), head)?)
}

fn roster_in(file: &[u8], library: &PublicKey) -> Option<(Signed<Roster>, Roster)> {
    let signed: Signed<Roster> = decode(file).ok()?;
    let roster = signed.open(library).ok().filter(|roster| !roster.is_draft && roster.validate().is_ok())?;
    Some((signed, roster))
}

impl Disk {
    fn answer(&self, request: Request) -> Result<Bytes, Refusal> {
        let read = |file: File| std::fs::read(self.path.join(file.to_string())).ok().map(Bytes::from);
        match request {
            Request::GetPiece(GetPiece { root, .. }) => {
                let piece = read(File::Piece(root)).or_else(|| read(File::Volume(root)));
                GetPiece::reply(piece.and_then(|file| parse_piece(&file, &root, self.share)).ok_or(Refusal::Missing))
            }
            Request::GetBlob(GetBlob { checkpoint, digest }) => {
                GetBlob::reply(read(File::Blob(checkpoint, digest)).ok_or(Refusal::Missing))
            }
            Request::GetManifests(wanted) => {
                let page = page(&wanted, |id| Manifest::parse_as(id, read(File::Manifest(id))?).ok().map(Arc::new))?;
                GetManifests::reply(Ok(Page(page.iter().map(|manifest| manifest.bytes().clone()).collect())))
            }
            Request::GetOutline(GetOutline(id)) => GetOutline::reply(Ok(Outline {
                manifest: read(File::Manifest(id)).ok_or(Refusal::Missing)?,
                contents: None,
            })),
            _ => Err(Refusal::Missing),
        }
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
