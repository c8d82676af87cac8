//! The desk: where invited servers hand in their cards and fetch their rosters, so that no file travels by hand.
//!
//! It signs nothing, and never has the root key. Each end knows the other's key from the invitation, and a node checks
//! what it fetches as it would a file.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use bytes::Bytes;
use lanternfold_net::transport::{Admitted, Gate, bind, serve};
use lanternfold_node::genesis::Genesis;
use lanternfold_node::settings::{port_of, read_binary, read_secret_toml, write_toml};
use lanternfold_node::{BadInput, bad_input, require, stop_signal};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Credential, Node, PublicKey, Roster, Signed, SigningKey};
use lanternfold_protocol::{Refusal, offload};
use serde::{Deserialize, Serialize};

use super::invitations::Invited;
use super::{GENESIS, ROSTER, Tenant};
use crate::operator::Card;

const FILE: &str = "desk.toml";
/// Several times the longest card.
const MOST_REQUEST_BYTES: usize = 8 << 10;

/// What a server needs in order to start.
#[derive(Serialize, Deserialize)]
pub(crate) struct Papers {
    pub roster: Signed<Roster>,
    /// Encoded, and only on the library's first day.
    pub genesis: Option<Vec<u8>>,
    /// Whether it is among the first servers of a library that begins with documents. The desk does not carry those.
    pub founds_with_pieces: bool,
}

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
pub struct Visitor(Arc<Desk>);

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
}

impl Gate for Desk {
    type Caller = Visitor;

    fn admit(self: &Arc<Self>, key: PublicKey, _: Option<Signed<Credential>>) -> Result<Visitor, Refusal> {
        let invited = Invited::load(&self.dir).map_err(|error| Refusal::Unavailable(format!("{error:#}")))?;
        let stranger = || Refusal::Denied("this is not the newest invitation for any share".into());
        invited.has(&key).then(|| Visitor(self.clone())).ok_or_else(stranger)
    }
}

impl Admitted for Visitor {
    fn request_limit(&self) -> usize {
        MOST_REQUEST_BYTES
    }

    /// The request is the card's file.
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        let (desk, card) = (self.0.clone(), toml::from_slice(&request).map_err(|_| Refusal::Malformed)?);
        match offload(move || desk.receive(&card)).await {
            Ok(papers) => Ok(encode(&papers).into()),
            Err(error) if error.is::<BadInput>() => Err(Refusal::Denied(format!("{error:#}"))),
            Err(error) => Err(Refusal::Unavailable(format!("{error:#}"))),
        }
    }
}
