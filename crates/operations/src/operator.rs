//! What an operator does to set up one node. Its secret keys are made in its folder and never leave it: the tenant
//! gets a [`Card`].

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use lanternfold_disk::{DRAFT_PREFIX, claim, create_folder_for_owner, replace_for_owner};
use lanternfold_node::genesis::{Founders, Genesis, has_moved_on};
use lanternfold_node::membership;
use lanternfold_node::settings::{NodeKeys, NodeSettings, create_folder, read_binary, read_roster, write_toml};
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::messages::{CheckDisk, GetStatus, State, Status};
use lanternfold_protocol::timing::NODE_PATIENCE;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Node, PublicKey, Role, Roster, Signed};
use lanternfold_protocol::{Members, Peer, Refusal};
use lanternfold_server::Mark;
use lanternfold_server::store::File;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::tenant::Proof;

/// The name of the [`Card`] in a node's folder.
pub const CARD: &str = "card.toml";

/// The public half of a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Card {
    /// What the node is to be.
    pub role: Role,
    /// Who runs it.
    pub operator: String,
    /// For a server: how to reach its operator.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub contact: Option<String>,
    /// `host:port`, as the others reach it.
    pub address: String,
    /// The key by which it signs and is known.
    pub key: PublicKey,
    /// For a server.
    pub share: Option<usize>,
    /// For a relay or librarian that pages reach: the address of its front, such as `https://relay.example.org`.
    pub web: Option<String>,
    /// For a librarian, that it keeps its register in a file of its own, and so can have no colleague.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub own_register: bool,
    /// For a server that was set up with an invitation.
    pub proof: Option<Proof>,
}

/// Writes a new node's keys, settings and card into `dir`.
pub fn create(dir: &Path, keys: &NodeKeys, settings: &NodeSettings, card: &Card) -> Result<()> {
    let keys_file = dir.join(&settings.keys);
    let is_used = keys_file.exists() || dir.join(NodeSettings::FILE).exists();
    require!(!is_used, "{} already holds a node; name a new folder", dir.display());
    create_folder(dir)?;
    write_toml(&dir.join(NodeSettings::FILE), settings)?;
    write_toml(&dir.join(CARD), card)?;
    write_toml(&keys_file, keys)
}

/// Gives a node the tenant's roster, and returns its role there. With a `genesis`, the node also founds the library.
pub async fn join(settings: &NodeSettings, roster: &Path, genesis: Option<&Path>) -> Result<Role> {
    let (keys, signed): (_, Signed<Roster>) = (settings.load_keys()?, read_binary(roster)?);
    let (key, bad) = (keys.signing.public(), |why: &str| bad_input!("{} {why}", roster.display()));
    let new = signed.open(&settings.library).map_err(|_| match signed.other_format(&settings.library) {
        Some(other) => bad(&format!("cannot be used: {other}")),
        None => bad("was not signed by this node's tenant"),
    })?;
    new.validate()?;
    let role = new.nodes().find(|(_, node)| node.key == key).map(|(role, _)| role);
    let role = role.ok_or_else(|| bad("does not list this node; ask the tenant for one that has its card"))?;
    // An older roster would let in again those whom a newer one revoked.
    let rank = |roster: &Roster| (roster.version, !roster.is_draft);
    let own = settings.load_roster().ok().map(|(_, own)| own);
    let is_older = own.as_ref().is_some_and(|own| own.version > new.version);
    let is_usurped = own.as_ref().is_some_and(|own| !is_older && !new.charters.follow(&own.charters));
    ensure!(!is_usurped, bad("has a root key that this node's recovery keys did not appoint"));
    ensure!(!is_older, bad("is older than the roster that this node has"));
    if let Some(own) = own.as_ref().filter(|own| !own.is_draft && own.nodes().any(|(_, node)| node.key == key)) {
        let why = "is a draft, which is for new nodes alone: this one would act on changes that are not in force. \
                   Ask the tenant for the file once it has run `lanternfold tenant publish`";
        ensure!(!new.is_draft, bad(why));
        // In another place a server would drop its shard, and fetch another.
        let started_for = read_roster(&settings.given_roster(), &settings.library).ok().map(|it| it.1.share_of(&key));
        if let Some(served) = own.share_of(&key).filter(|place| started_for == Some(Some(*place))) {
            let why = format!("would move this server, which holds {served}; for another place, make a new node");
            ensure!(new.share_of(&key) == Some(served), bad(&why));
        }
    }
    create_folder_for_owner(&settings.data).with_context(|| format!("cannot create {}", settings.data.display()))?;
    let keep = |path: &Path| {
        replace_for_owner(path, &encode(&signed)).with_context(|| format!("cannot write {}", path.display()))
    };
    keep(&settings.given_roster())?;
    if own.is_none_or(|own| rank(&new) >= rank(&own)) {
        keep(&settings.roster)?;
    }

    let Some(file) = genesis else { return Ok(role) };
    let (genesis, members): (Genesis, _) = (read_binary(file)?, membership(settings, &keys)?.members());
    require!(members.verify(&genesis.head).is_ok(), "this is another library's genesis");
    require!(
        !has_moved_on(&members).await,
        "the library has begun already; join without --genesis, and the node will catch up"
    );
    let shard = new.share_of(&key).map(|place| Founders::shard_for(&genesis, file, place)).transpose()?;
    let founders = Founders::open(std::slice::from_ref(settings)).await?;
    if let Some(shard) = shard.flatten() {
        lanternfold_node::copies::note_founding(settings, &shard)?;
        founders.copy_pieces(&shard).await?;
    }
    founders.install(&genesis).await?;
    Ok(role)
}

/// Asks a node of this machine for its status until it is ready.
pub async fn until_ready(settings: &NodeSettings, patience: Duration) -> Result<Status> {
    let peer = own_node(settings)?;
    let began = Instant::now();
    loop {
        let why = match timeout(NODE_PATIENCE, peer.call(GetStatus)).await {
            Ok(Ok(status)) if holds_its_shard(&status) => return Ok(status),
            Ok(Ok(Status { trouble: Some(trouble), .. })) => trouble,
            Ok(Ok(Status { state: State::Starting, .. })) => "it is waiting for enough servers to let it in".into(),
            Ok(Ok(status)) => format!("it is catching up, with {} pieces to go", status.missing_pieces),
            Ok(Err(refusal)) => format!("{}: {refusal}", settings.listen),
            Err(_) => "it does not reply".into(),
        };
        ensure!(began.elapsed() < patience, crate::unavailable(format!("the node is not ready: {why}")));
        sleep(Duration::from_millis(100)).await;
    }
}

/// Deletes a stopped server's data, or the `copy` of it that has this name, if the library can do without it. A server that
/// has left the roster is told nothing, so another node, `asker`, must find that out. Returns the folder if it stays for
/// what else is in it.
pub async fn discard(settings: &NodeSettings, copy: Option<&str>, asker: &NodeSettings) -> Result<Option<PathBuf>> {
    require!(asker.library == settings.library, "--ask takes a node of the same library");
    let keys = settings.load_keys()?;
    // A server that was retired is in the roster no more, and nor is a librarian that was revoked.
    let (key, roster) = (keys.signing.public(), settings.load_roster()?.1);
    let is_revoked = roster.revoked.contains(&key);
    let is_other = is_revoked || roster.librarians.iter().chain(&roster.relays).any(|n| n.key == key);
    require!(!is_other, "this is not a server; a librarian's data is the register");
    let folder = copy.map_or(settings.data.clone(), |name| settings.data.with_file_name(name));
    let own_name = settings.data.file_name().unwrap_or_default().to_string_lossy();
    require!(
        copy.is_none_or(|name| name.starts_with(&format!("{own_name}.")) && !name.contains('/')),
        "--copy takes the name of a folder beside the data, such as {own_name}.before"
    );
    // A server whose folder was renamed under it still counts as holding its shard, but has it nowhere else.
    let _claim = claim(&folder).map_err(|error| match error.kind() {
        ErrorKind::ResourceBusy => bad_input!("a server is running on {}; stop it first", folder.display()),
        _ => bad_input!("cannot use {}: {error}", folder.display()),
    })?;
    // What this library can do without says nothing of any other folder.
    let names = std::fs::read_dir(&folder)?.map(|file| Ok(file?.file_name().to_string_lossy().into_owned()));
    let names: Vec<String> = names.collect::<Result<_>>()?;
    let marks: Vec<_> = names.iter().filter_map(|name| Mark::parse(name)).collect();
    let is_own = marks.iter().map(|mark| (mark.library, mark.server)).eq([(settings.library, key)]);
    require!(
        is_own || names.is_empty(),
        "nothing was deleted: {} is not marked as this server's folder",
        folder.display()
    );

    if !marks.is_empty() {
        let members = membership(asker, &asker.load_keys()?)?.members();
        let deadline = Instant::now() + NODE_PATIENCE;
        // While writes go on, a few servers are short of a piece at any moment.
        while let Err(refusal) = check_spare(&members).await {
            ensure!(Instant::now() < deadline, refusal);
            sleep(Duration::from_millis(100)).await;
        }
    }
    // A server marks any folder that has no shard, even one with other nodes' folders in it. The mark goes last, so that
    // the command can be repeated.
    let own = names.iter().filter(|name| File::parse(name).is_some() || name.starts_with(DRAFT_PREFIX));
    let own: Vec<_> = own.cloned().chain(marks.iter().map(Mark::to_string)).collect();
    let cannot = || format!("cannot delete {}", folder.display());
    own.iter().try_for_each(|name| std::fs::remove_file(folder.join(name))).with_context(cannot)?;
    // It may also be a link, or where a disk is mounted.
    Ok(std::fs::remove_dir(&folder).is_err().then_some(folder))
}

/// Fails unless a write quorum holds the documents now. That the tenant let a server go is not enough: `--gone` does so
/// with fewer, and others may have failed since.
async fn check_spare(members: &Members) -> Result<(), lanternfold_client::Error> {
    let replies = join_all(members.servers.iter().map(|server| timeout(NODE_PATIENCE, server.call(CheckDisk)))).await;
    let holding = replies.iter().flatten().flatten().filter(|it| holds_its_shard(it)).count();
    let denials = replies.iter().flatten().filter(|reply| matches!(reply, Err(Refusal::Denied(_)))).count();

    let scheme = members.roster.scheme;
    let (quorum, seats) = (scheme.write_quorum(), scheme.seats);
    if holding >= quorum {
        return Ok(());
    }
    Err(crate::unavailable(match denials > scheme.colluders {
        true => "nothing was deleted: the servers do not tell a node that has left the roster whether they hold the \
                 documents. Add --ask and the folder of a node that is in service"
            .into(),
        false => format!(
            "nothing was deleted: only {holding} servers hold the documents, and with fewer than {seats} \
             they are lost for good. Keep this disk until {quorum} are ready"
        ),
    }))
}

/// A server calls itself ready while the last few pieces are on their way, and those may be all that a library has.
pub(crate) fn holds_its_shard(status: &Status) -> bool {
    status.state == State::Ready && status.missing_pieces == 0
}

/// The node of this machine, at the address on which it listens.
pub(crate) fn own_node(settings: &NodeSettings) -> Result<Peer> {
    let key = settings.load_keys()?.signing;
    let node = Node { address: settings.listen.to_string(), key: key.public() };
    Ok(Peer::new(node, Arc::new(lanternfold_net::transport::Dialer::new(key, None))))
}
