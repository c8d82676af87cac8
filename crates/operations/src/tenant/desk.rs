//! The desk: where invited servers hand in their cards and fetch their rosters and shards, so that no file travels by hand.
//!
//! It signs nothing, and never has the root key. Each end knows the other's key from the invitation, and a node checks
//! what it fetches as it would a file.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};

use anyhow::{Context, Result};
use bytes::Bytes;
use lanternfold_net::transport::{Admitted, Gate, bind, serve};
use lanternfold_node::genesis::{self, Genesis};
use lanternfold_node::settings::{port_of, read_binary, read_secret_toml, write_toml};
use lanternfold_node::{BadInput, bad_input, require, stop_signal};
use lanternfold_protocol::messages::MOST_REPLY_BYTES;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Credential, Node, PublicKey, Roster, Signed, SigningKey};
use lanternfold_protocol::{Refusal, offload};
use serde::{Deserialize, Serialize};

use super::invitations::Invited;
use super::{GENESIS, ROSTER, Tenant, files_in};
use crate::operator::Card;

const FILE: &str = "desk.toml";
/// Several times the longest card.
const MOST_REQUEST_BYTES: usize = 8 << 10;
/// In one reply, so that their names fit too.
const MOST_FILES: usize = 1024;

/// What a server needs in order to start.
#[derive(Serialize, Deserialize)]
pub(crate) struct Papers {
    pub roster: Signed<Roster>,
    /// Encoded, and only on the library's first day.
    pub genesis: Option<Vec<u8>>,
    /// Whether it is among the first servers of a library that begins with documents. It must then ask for its shard.
    pub founds_with_pieces: bool,
}

/// What a server asks of the desk.
#[derive(Serialize, Deserialize)]
pub(crate) enum Errand {
    /// Hands in its card's file, for its [`Papers`].
    Card(Bytes),
    /// For some of the [`Files`] of its shard, from this one on. There are none after the last.
    Shard(usize),
    /// For the file of the genesis, once it has its shard.
    Genesis,
}

/// Their names and bytes.
pub(crate) type Files = Vec<(String, Bytes)>;

#[derive(Serialize, Deserialize)]
struct Settings {
    address: String,
    secret_key: SigningKey,
}

/// A tenant's folder, as invited servers reach it. It holds the folder only while it answers one.
pub struct Desk {
    dir: PathBuf,
    /// Is told of each card that is filed or refused. Its lock keeps callers from waiting for the folder together.
    report: Mutex<Box<dyn Fn(String) + Send>>,
}

/// Someone who has shown an invitation's key.
pub struct Visitor {
    desk: Arc<Desk>,
    invitation: PublicKey,
    /// The files of its shard, once it has asked for any.
    shard: Arc<OnceLock<Vec<PathBuf>>>,
}

impl Tenant {
    /// The desk that invitations are to name. Its key stays the same if its address changes.
    pub fn desk_at(&self, address: &str) -> Result<Node> {
        require!(port_of(address).is_some(), "--desk takes HOST:PORT");
        let file = self.dir.join(FILE);
        let earlier = file.exists().then(|| read_secret_toml::<Settings>(&file)).transpose()?;
        let secret_key = earlier.map_or_else(SigningKey::generate, |earlier| earlier.secret_key);
        let desk = Node { address: address.into(), key: secret_key.public() };
        write_toml(&file, &Settings { address: address.into(), secret_key }).map(|()| desk)
    }

    /// `None` until a roster lists this server.
    fn papers_for(&self, key: &PublicKey) -> Result<Option<Papers>> {
        let published = self.published()?;
        let (Some((_, first)), Some((signed, last))) = (published.first(), published.last()) else { return Ok(None) };
        let Some(share) = last.share_of(key) else {
            let is_drafted = self.pending_draft()?.is_some_and(|draft| draft.share_of(key).is_some());
            let draft = is_drafted.then(|| read_binary(&self.dir.join(ROSTER))).transpose()?;
            return Ok(draft.map(|roster| Papers { roster, genesis: None, founds_with_pieces: false }));
        };
        let file = self.dir.join(GENESIS);
        let is_a_founder = first.share_of(key).is_some() && file.exists();
        let founds_with_pieces = is_a_founder && read_binary::<Genesis>(&file)?.has_pieces();
        let takes_genesis = is_a_founder && !founds_with_pieces && Invited::takes_genesis(&self.dir, share)?;
        let genesis = takes_genesis.then(|| std::fs::read(&file)).transpose()?;
        Ok(Some(Papers { roster: signed.clone(), genesis, founds_with_pieces }))
    }
}

impl Desk {
    /// Serves until SIGTERM or Ctrl-C, by default on the port that the invitations name.
    pub async fn run(dir: &Path, listen: Option<SocketAddr>, report: impl Fn(String) + Send + 'static) -> Result<()> {
        let file = dir.join(FILE);
        require!(file.exists(), "no invitation names a desk; run `lanternfold tenant invite --desk HOST:PORT` first");
        let Settings { address, secret_key } = read_secret_toml(&file)?;
        let port = port_of(&address).ok_or_else(|| bad_input!("{} lacks an address, as HOST:PORT", file.display()))?;
        let (listen, stop) = (listen.unwrap_or((Ipv4Addr::UNSPECIFIED, port).into()), stop_signal()?);
        let listener = bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
        report(format!("The desk is open at {address}."));
        let desk = Arc::new(Self { dir: dir.into(), report: Mutex::new(Box::new(report)) });
        serve(listener, &secret_key, desk, stop).await;
        Ok(())
    }

    fn receive(&self, card: &Card) -> Result<Option<Papers>> {
        let report = self.report.lock().expect("nothing panics under it");
        let tenant = Tenant::open(&self.dir)?;
        let enrolled = tenant.enrol_once(card).inspect_err(|why| report(format!("A card was refused: {why:#}")))?;
        if let Some(enrolled) = enrolled {
            let (operator, address, awaited) = (&card.operator, &card.address, enrolled.awaited.len());
            report(format!("{operator} has answered, from {address:?}. Invitations still open: {awaited}."));
        }
        tenant.papers_for(&card.key)
    }

    /// The share of the server that this invitation enrolled, if that is among the library's first and has yet to begin.
    fn founder(&self, invitation: &PublicKey) -> Result<(Tenant, usize)> {
        let (tenant, enrolled) = (Tenant::open(&self.dir)?, Invited::load(&self.dir)?.yet_to_begin(invitation));
        let first = tenant.published()?.into_iter().next().map(|(_, first)| first);
        let founder = enrolled.zip(first).filter(|((share, server), first)| first.share_of(server) == Some(*share));
        let ((share, _), _) = founder.ok_or_else(|| bad_input!("it hands each first server its shard only once"))?;
        Ok((tenant, share))
    }

    fn files(&self, invitation: &PublicKey, shard: &OnceLock<Vec<PathBuf>>, first: usize) -> Result<Files> {
        if shard.get().is_none() {
            let folder = genesis::shard(&self.dir.join(GENESIS), self.founder(invitation)?.1);
            require!(folder.is_dir(), "it no longer has this shard");
            _ = shard.set(files_in(&folder)?);
        }
        let (mut files, mut rest) = (Files::new(), shard.wait().iter().skip(first));
        while files.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() < MOST_REPLY_BYTES / 2
            && files.len() < MOST_FILES
            && let Some(file) = rest.next()
        {
            let bytes = std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
            files.push((file.file_name().unwrap_or_default().to_string_lossy().into(), bytes.into()));
        }
        Ok(files)
    }

    fn genesis(&self, invitation: &PublicKey) -> Result<Bytes> {
        let ((_turn, share), genesis) = (self.founder(invitation)?, std::fs::read(self.dir.join(GENESIS))?);
        Invited::takes_genesis(&self.dir, share).map(|_| genesis.into())
    }
}

impl Gate for Desk {
    type Caller = Visitor;

    fn admit(self: &Arc<Self>, key: PublicKey, _: Option<Signed<Credential>>) -> Result<Visitor, Refusal> {
        let invited = Invited::load(&self.dir).map_err(|error| Refusal::Unavailable(format!("{error:#}")))?;
        let stranger = || Refusal::Denied("this is not the newest invitation for any share".into());
        invited
            .has(&key)
            .then(|| Visitor { desk: self.clone(), invitation: key, shard: Arc::default() })
            .ok_or_else(stranger)
    }
}

impl Admitted for Visitor {
    fn request_limit(&self) -> usize {
        MOST_REQUEST_BYTES
    }

    /// The request is an [`Errand`].
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        let (desk, invitation, shard) = (self.desk.clone(), self.invitation, self.shard.clone());
        let reply = match decode(&request)? {
            Errand::Card(file) => {
                let card = toml::from_slice(&file).map_err(|_| Refusal::Malformed)?;
                offload(move || desk.receive(&card).map(|papers| encode(&papers))).await
            }
            Errand::Shard(first) => offload(move || desk.files(&invitation, &shard, first).map(|it| encode(&it))).await,
            Errand::Genesis => offload(move || desk.genesis(&invitation).map(|it| encode(&it))).await,
        };
        match reply {
            Ok(reply) => Ok(reply.into()),
            Err(error) if error.is::<BadInput>() => Err(Refusal::Denied(format!("{error:#}"))),
            Err(error) => Err(Refusal::Unavailable(format!("{error:#}"))),
        }
    }
}
