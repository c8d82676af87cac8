//! Enrolling operators without comparing keys by hand. Each gets a key that works once, and signs its card with it. So
//! cards can come back by any route, and the tenant's command can tell whose they are.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use lanternfold_node::settings::{create_folder, read_toml, read_toml_or_default, write, write_toml};
use lanternfold_node::{BadInput, bad_input, require};
use lanternfold_protocol::trust::encoding::armored;
use lanternfold_protocol::trust::{Node, PublicKey, Role, Signature, SigningKey, Statement};
use serde::{Deserialize, Serialize};

use super::Tenant;
use super::description::Description;
use crate::operator::Card;

const INVITED: &str = "invited.toml";

/// What the tenant sends an operator, in private.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Invitation {
    /// The key that names the library.
    pub library: PublicKey,
    /// The share that the operator is to hold.
    pub share: usize,
    /// The tenant's name for the operator.
    pub operator: String,
    pub(crate) secret_key: SigningKey,
    /// Where the server hands in its card and fetches its roster. Without it, both travel by hand.
    pub desk: Option<Node>,
}

/// An invitation's signature on the rest of a card.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proof(#[serde(with = "armored")] Signature);

#[derive(Serialize)]
struct Accepted(Card);

impl Statement for Accepted {
    const PURPOSE: &'static str = "lanternfold card 1";
}

/// The newest invitation for each share, without its secret.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Invited {
    share: BTreeMap<usize, Sent>,
}

#[derive(Serialize, Deserialize)]
struct Sent {
    operator: String,
    key: PublicKey,
    /// The key of the server that it enrolled.
    used_by: Option<PublicKey>,
    /// Whether the desk has given that server the genesis.
    #[serde(default)]
    has_genesis: bool,
}

/// How enrolling some cards went.
pub struct Enrolled {
    /// Why each of the others was left out.
    pub refused: Vec<String>,
    /// The shares and operators whose invitations no card has answered.
    pub awaited: Vec<(usize, String)>,
}

impl Invitation {
    /// Shows that `card` was made by whoever was sent this.
    pub fn sign(&self, card: Card) -> Card {
        let unsigned = Accepted(Card { proof: None, ..card });
        Card { proof: Some(Proof(self.secret_key.sign(&unsigned))), ..unsigned.0 }
    }
}

impl Tenant {
    /// Writes an invitation into the new folder `to` for each line of `list`, which has a share's number and then its
    /// operator's name. Earlier invitations for those shares stop working. Returns how many there are.
    pub fn invite(&self, list: &str, to: &Path, desk: Option<&Node>) -> Result<usize> {
        let (shares, mut operators) = (Description::load(&self.dir)?.scheme.servers, BTreeMap::new());
        for line in list.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#')) {
            let parsed =
                line.split_once(char::is_whitespace).and_then(|(share, name)| Some((share.parse().ok()?, name)));
            let wrong = || bad_input!("{line:?} is not a share below {shares}, and then an operator's name");
            let (share, name): (usize, _) = parsed.filter(|&(share, _)| share < shares).ok_or_else(wrong)?;
            require!(operators.insert(share, name.trim()).is_none(), "share {share} is listed twice");
        }
        require!(!to.exists(), "{} exists; name a new folder", to.display());
        create_folder(to)?;

        let mut invited = Invited::load(&self.dir)?;
        for (&share, &operator) in &operators {
            let secret_key = SigningKey::generate();
            invited.share.insert(
                share,
                Sent { operator: operator.into(), key: secret_key.public(), used_by: None, has_genesis: false },
            );
            let body = toml::to_string(&Invitation {
                library: self.library,
                share,
                operator: operator.into(),
                secret_key,
                desk: desk.cloned(),
            })?;
            let text = format!("# For `lanternfold node init --invitation`. Keep it secret until it is used.\n{body}");
            write(&to.join(format!("{share}.toml")), text.as_bytes())?;
        }
        write_toml(&self.dir.join(INVITED), &invited).map(|()| operators.len())
    }

    /// Files each card that answers an invitation, in the place of its share's old one.
    pub fn enrol(&self, files: &[PathBuf]) -> Result<Enrolled> {
        self.file_cards(files.iter().map(|file| (file.display().to_string(), read_toml(file))))
    }

    /// The same for a card that its server sends again and again. `None` if it was filed before.
    pub(super) fn enrol_once(&self, card: &Card) -> Result<Option<Enrolled>> {
        let invited = Invited::load(&self.dir)?;
        let share = invited.share_of(card)?;
        if invited.share[&share].used_by == Some(card.key) {
            // Filing it again would let whoever came first with a stolen invitation win by asking on.
            let why = format!("the card for share {share} was taken out again; ask the tenant for a new invitation");
            let filed = read_toml::<Card>(&self.cards_of_servers()?.join(format!("{share}.toml")));
            require!(filed.is_ok_and(|filed| filed.key == card.key), "{why}");
            return Ok(None);
        }
        let enrolled = self.file_cards([(card.operator.clone(), Ok(card.clone()))].into_iter())?;
        require!(enrolled.refused.is_empty(), "{}", enrolled.refused.concat());
        Ok(Some(enrolled))
    }

    /// Has the first roster list a server that never runs for each share whose invitation is unanswered. Returns those
    /// shares and their operators. Each counts as down until its operator's own server has taken its place.
    pub fn leave_vacant(&self) -> Result<Vec<(usize, String)>> {
        require!(self.published()?.is_empty(), "this library has begun, so it waits for no operator");
        let (awaited, silent) = (self.enrol(&[])?.awaited, Description::load(&self.dir)?.scheme.silent);
        let (late, most) = (awaited.len(), silent / 2);
        require!(late <= most, "{late} operators have yet to answer, and a library begins without at most {most}");
        for (share, operator) in &awaited {
            let card = Card {
                role: Role::Server,
                operator: operator.clone(),
                address: format!("vacant{}", Node::NOWHERE),
                key: SigningKey::generate().public(),
                share: Some(*share),
                web: None,
                contact: None,
                own_register: false,
                proof: None,
            };
            let file = self.cards_of_servers()?.join(format!("{share}.toml"));
            if !file.exists() {
                write_toml(&file, &card)?;
            }
        }
        Ok(awaited)
    }

    fn cards_of_servers(&self) -> Result<PathBuf> {
        Ok(self.dir.join(Description::load(&self.dir)?.cards_of_servers()))
    }

    /// Each comes after what to call it.
    fn file_cards(&self, handed_in: impl Iterator<Item = (String, Result<Card>)>) -> Result<Enrolled> {
        let folder = self.cards_of_servers()?;
        let mut invited = Invited::load(&self.dir)?;
        create_folder(&folder)?;
        let published = self.published()?;
        let has_served = |key: &PublicKey| published.iter().any(|(_, roster)| roster.share_of(key).is_some());
        let (mut refused, mut cards) = (Vec::new(), BTreeMap::<usize, Vec<Card>>::new());
        for (source, card) in handed_in {
            match card.and_then(|card| Ok((invited.share_of(&card)?, card))) {
                Ok((share, card)) => cards.entry(share).or_default().push(card),
                Err(why) => refused.push(format!("{source}: {why:#}")),
            }
        }
        for (share, cards) in cards {
            let (sent, card) = (invited.share.get_mut(&share).expect("it was just found"), &cards[0]);
            let file = folder.join(format!("{share}.toml"));
            // Its operator was told that it need be secret only until it was used.
            if let Some(used) = sent.used_by.filter(has_served) {
                let listed = || published.iter().flat_map(|(_, roster)| roster.nodes());
                let is_same = |card: &Card| {
                    card.key == used && listed().any(|(_, node)| node.key == card.key && node.address == card.address)
                };
                if !cards.iter().all(is_same) {
                    refused.push(format!(
                        "the invitation for share {share} is used up, since its server is in a roster, and that server's \
                         card stays. Ask {} whether the server is theirs, and for a new one invite them again",
                        sent.operator
                    ));
                }
                continue;
            }
            let mut claims = cards.iter().map(|card| card.key).chain(sent.used_by);
            if claims.any(|claim| claim != card.key) {
                // The card that came first may be the thief's. Without it, `sign` refuses until this is settled.
                if read_toml::<Card>(&file).is_ok_and(|filed| sent.used_by == Some(filed.key)) {
                    std::fs::remove_file(&file).with_context(|| format!("cannot remove {}", file.display()))?;
                }
                let operator = &sent.operator;
                refused.push(format!(
                    "the invitation for share {share} was used twice, so someone else may have read it; \
                     ask {operator}, and invite them again"
                ));
                continue;
            }
            sent.used_by = Some(card.key);
            write_toml(&self.dir.join(INVITED), &invited)?;
            write_toml(&file, card)?;
        }
        let unused = invited.share.into_iter().filter(|(_, sent)| sent.used_by.is_none());
        Ok(Enrolled { refused, awaited: unused.map(|(share, sent)| (share, sent.operator)).collect() })
    }
}

impl Invited {
    pub fn load(dir: &Path) -> Result<Self> {
        read_toml_or_default(&dir.join(INVITED))
    }

    pub fn has(&self, key: &PublicKey) -> bool {
        self.share.values().any(|sent| sent.key == *key)
    }

    /// The share that this invitation is for and the server that it enrolled, unless that has had the genesis.
    pub fn yet_to_begin(&self, key: &PublicKey) -> Option<(usize, PublicKey)> {
        let (&share, sent) = self.share.iter().find(|(_, sent)| sent.key == *key && !sent.has_genesis)?;
        Some((share, sent.used_by?))
    }

    /// True just once for a share, so that servers which lose their disks cannot found the library again.
    pub fn takes_genesis(dir: &Path, share: usize) -> Result<bool> {
        let mut invited = Self::load(dir)?;
        let Some(sent) = invited.share.get_mut(&share).filter(|sent| !sent.has_genesis) else { return Ok(false) };
        sent.has_genesis = true;
        write_toml(&dir.join(INVITED), &invited).map(|()| true)
    }

    fn share_of(&self, card: &Card) -> Result<usize, BadInput> {
        let answers = |share: &usize| {
            let (Some(sent), Some(Proof(signature))) = (self.share.get(share), &card.proof) else { return false };
            let is_signed = sent.key.verify(&Accepted(Card { proof: None, ..card.clone() }), signature).is_ok();
            is_signed && card.role == Role::Server && card.operator == sent.operator
        };
        let why = "it was not made with the newest invitation for its share, or has been changed since";
        card.share.filter(answers).ok_or_else(|| bad_input!("{why}"))
    }
}
