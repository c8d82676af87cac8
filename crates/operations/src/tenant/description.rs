//! `library.toml`, which the tenant edits, and the folders of cards that it names.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use lanternfold_disk::create_private_folder;
use lanternfold_export::Restored;
use lanternfold_node::bad_input;
use lanternfold_node::settings::{port_of, read_toml, write, write_toml};
use lanternfold_protocol::catalog::Keeping;
use lanternfold_protocol::trust::{Node, Role, Roster, Share, SignIn, Web};
use lanternfold_scheme::Scheme;
use serde::Deserialize;

use super::files_in;
use crate::operator::Card;

pub const FILE: &str = "library.toml";
/// The provider that people sign in through, if there is one.
const SIGN_IN: &str = "sign-in.toml";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Description {
    name: String,
    // Lets one operator run all the shares, so that a library fits one machine; there is no gain to measure. It is
    // off in a new description because that operator can tell what is read. Turn it on only to try or test. See
    // journal/decisions/roster-and-credentials.md.
    test: bool,
    // Hands out long documents: 131 of 598 real opinions were larger than a slot. It is off because servers can
    // tell that a reader fetches a long document, every retrieval pauses 4 ms longer, and it cannot be turned off
    // again. Turn it on if the library must hold such documents. See journal/decisions/long-documents.md.
    #[serde(default)]
    long_documents: bool,
    // It takes about 100 ms off a retrieval, and adds itself to each upload. If it is 0 or left out, any but a test library
    // gets the usual. See journal/decisions/one-round-trip.md.
    #[serde(default)]
    settling_ms: u16,
    restore_days: Option<f64>,
    restore_gigabytes: Option<f64>,
    servers: PathBuf,
    relays: PathBuf,
    librarians: PathBuf,
    pub scheme: Scheme,
}

impl Description {
    /// Writes a description, and makes its empty folders.
    pub fn begin(dir: &Path, name: &str) -> Result<()> {
        let scheme = toml::to_string(&Scheme::default())?;
        let name = toml::Value::from(name);
        let settling_ms = Roster::USUAL_SETTLING_MS;
        let (days, gigabytes) = (Keeping::default().days(), Keeping::default().gigabytes());
        let text = format!(
            "name = {name}\n\
             # A test library lets one operator run enough shares to tell what is read.\n\
             test = false\n\
             # Hand out documents that are longer than a slot. Servers can tell that a reader fetches one. It cannot be turned off again.\n\
             long_documents = false\n\
             # Uploads wait this long to be acknowledged, so that reads take one round trip.\n\
             settling_ms = {settling_ms}\n\
             # What is deleted or replaced can be restored for this long. Lowering it erases older versions at once.\n\
             restore_days = {days}\n\
             # When those versions come to this much, deleting and replacing are refused. Each server holds a 24th of it.\n\
             restore_gigabytes = {gigabytes}\n\n\
             # Folders of the operators' cards. Writers try the librarians in the order of the cards' names.\n\
             servers = \"cards/cell-0\"\n\
             relays = \"cards/relays\"\n\
             librarians = \"cards/librarians\"\n\n\
             # Fixed once the first roster is signed.\n\
             [scheme]\n{scheme}"
        );
        write(&dir.join(FILE), text.as_bytes())?;
        let Self { relays, librarians, servers, .. } = Self::load(dir)?;
        let mut folders = [servers, relays, librarians].into_iter();
        Ok(folders.try_for_each(|folder| create_private_folder(&dir.join(folder)))?)
    }

    pub fn load(dir: &Path) -> Result<Self> {
        Ok(read_toml(&dir.join(FILE)).map_err(|error| bad_input!("{error:#}"))?)
    }

    /// The folder of the servers' cards, within the tenant's.
    pub fn cards_of_servers(self) -> PathBuf {
        self.servers
    }

    /// Turns long documents on, and leaves the rest of the file as the tenant wrote it.
    pub fn allow_long_documents(dir: &Path) -> Result<()> {
        Self::load(dir)?;
        Self::set(dir, vec![("long_documents", true.into())])
    }

    /// Likewise takes on the settings of a restored backup. A provider that the tenant has named here stays.
    pub fn take_on(dir: &Path, restored: &Restored) -> Result<()> {
        if restored.long_documents {
            Self::allow_long_documents(dir)?;
        }
        let file = dir.join(SIGN_IN);
        restored.sign_in.iter().filter(|_| !file.exists()).try_for_each(|sign_in| write_toml(&file, sign_in))
    }

    /// Likewise sets what is kept of earlier versions.
    pub fn keep(dir: &Path, keeping: Keeping) -> Result<()> {
        Self::set(
            dir,
            vec![("restore_days", number(keeping.days())), ("restore_gigabytes", number(keeping.gigabytes()))],
        )
    }

    /// Takes on the settings that changed between the roster that the description is `known` to match, and `now`. Another copy
    /// of the folder changed those, and signing must not change them back. What the tenant has edited here stays, unless it
    /// would erase versions that are now kept.
    pub fn follow(dir: &Path, known: &Roster, now: &Roster) -> Result<()> {
        // A test library has none, and a damaged one must not hold up a revocation.
        let Ok(own) = Self::load(dir) else { return Ok(()) };
        let mut settings: Vec<(&str, toml_edit::Value)> = Vec::new();
        let amounts = [("restore_days", Keeping::days as fn(_) -> _), ("restore_gigabytes", Keeping::gigabytes)];
        for (name, of) in amounts {
            let [own, known, now] = [own.keeping(), known.keeping, now.keeping].map(of);
            settings.extend((now != known && (own == known || own < now)).then(|| (name, number(now))));
        }
        let is_newly_long = now.long_documents && !known.long_documents && !own.long_documents;
        settings.extend(is_newly_long.then(|| ("long_documents", true.into())));
        settings.extend((own.name == known.name && own.name != now.name).then(|| ("name", (&now.name).into())));
        let settles_anew = now.settling_ms != known.settling_ms && [0, known.settling_ms].contains(&own.settling_ms);
        settings.extend(settles_anew.then(|| ("settling_ms", i64::from(now.settling_ms).into())));
        Self::set(dir, settings)?;

        let file = dir.join(SIGN_IN);
        match &now.web.sign_in {
            now if *now == known.web.sign_in || sign_in(dir).ok().as_ref() != Some(&known.web.sign_in) => Ok(()),
            Some(now) => write_toml(&file, now),
            None => Ok(std::fs::remove_file(file)?),
        }
    }

    /// Changes these settings, and leaves the rest of the file as the tenant wrote it.
    fn set(dir: &Path, settings: Vec<(&str, toml_edit::Value)>) -> Result<()> {
        if settings.is_empty() {
            return Ok(());
        }
        let mut file: toml_edit::DocumentMut = std::fs::read_to_string(dir.join(FILE))?.parse()?;
        settings.into_iter().for_each(|(name, value)| file[name] = value.into());
        write(&dir.join(FILE), file.to_string().as_bytes())
    }

    fn keeping(&self) -> Keeping {
        let usual = Keeping::default();
        Keeping::new(self.restore_days.unwrap_or(usual.days()), self.restore_gigabytes.unwrap_or(usual.gigabytes()))
    }

    /// The roster as it would be if it were the library's first.
    pub fn roster(self, dir: &Path) -> Result<Roster> {
        let keeping = self.keeping();
        let (shares, servers) = servers(&dir.join(self.servers), self.scheme.servers)?;
        let relays = cards(&dir.join(self.relays), Role::Relay)?;
        let librarians = cards(&dir.join(self.librarians), Role::Librarian)?;
        if let Some(card) = librarians.iter().find(|card| card.own_register && librarians.len() > 1) {
            bail!(
                "the librarian at {} keeps its register in a file of its own, so with another it would fork the \
                 library's history; give each the same [etcd] in node.toml, and then remove own_register from its card",
                card.address
            );
        }
        let fronts = relays.iter().chain(&librarians).filter_map(|card| Some((card.key, card.web.clone()?))).collect();
        let web = Web { fronts, sign_in: sign_in(dir)? };
        let (relays, librarians) = (relays.iter().map(node).collect(), librarians.iter().map(node).collect());
        let Self { name, test, scheme, long_documents, settling_ms, .. } = self;
        let is_unset = settling_ms == 0 && !test && scheme.can_settle();
        let settling_ms = if is_unset { Roster::USUAL_SETTLING_MS } else { settling_ms };
        ensure!(
            self.restore_days.is_none_or(|days| days >= 0.0) && self.restore_gigabytes.is_none_or(|it| it > 0.0),
            "restore_days cannot be negative, and restore_gigabytes must be positive"
        );
        let roster = Roster {
            name,
            version: 1,
            test,
            scheme,
            long_documents,
            settling_ms,
            keeping,
            shares,
            servers,
            relays,
            librarians,
            web,
            ..Roster::default()
        };
        roster.validate()?;
        Ok(roster)
    }
}

/// A whole one is written without a point, as a person would.
fn number(amount: f64) -> toml_edit::Value {
    if amount.fract() == 0.0 { (amount as i64).into() } else { amount.into() }
}

fn sign_in(dir: &Path) -> Result<Option<SignIn>> {
    dir.join(SIGN_IN).exists().then(|| read_toml(&dir.join(SIGN_IN))).transpose()
}

/// The one card of each share in `folder`.
fn servers(folder: &Path, shares: usize) -> Result<(Vec<Share>, Vec<Node>)> {
    let (cards, shown) = (cards(folder, Role::Server)?, folder.display());
    let mut by_share = BTreeMap::new();
    for card in &cards {
        let Some(share) = card.share.filter(|&share| share < shares) else {
            bail!("in {shown}, the card of {} needs a share below {shares}", card.address);
        };
        // One operator must not pass for two by a capital letter or a space.
        let operator = card.operator.split_whitespace().collect::<Vec<_>>().join(" ").to_lowercase();
        let is_first = by_share
            .insert(share, (Share { operator, contact: card.contact.clone().unwrap_or_default() }, node(card)))
            .is_none();
        ensure!(is_first, "{shown} has two cards for share {share}; remove the old one");
    }
    let missing: Vec<_> = (0..shares).filter(|share| !by_share.contains_key(share)).collect();
    ensure!(missing.is_empty(), "{shown} lacks the cards of shares {missing:?}");
    Ok(by_share.into_values().unzip())
}

fn cards(folder: &Path, role: Role) -> Result<Vec<Card>> {
    let read = |path: &PathBuf| {
        let (card, shown): (Card, _) = (read_toml(path)?, path.display());
        ensure!(card.role == role, "{shown} is a {}'s card, in the folder for {role}s", card.role);
        // Both are printed on the tenant's terminal, and on every reader's.
        let is_plain = |text: &str| !text.trim().is_empty() && text.len() <= 255 && !text.contains(char::is_control);
        ensure!(is_plain(&card.operator), "{shown} lacks a plain name for its operator");
        ensure!(card.contact.as_deref().is_none_or(is_plain), "{shown} has a contact that is not one short line");
        ensure!(is_plain(&card.address) && port_of(&card.address).is_some(), "{shown} lacks an address, as HOST:PORT");
        ensure!(card.key.is_sound(), "{shown} has a key that `node init` did not make");
        Ok(card)
    };
    files_in(folder)?.iter().map(read).collect()
}

fn node(card: &Card) -> Node {
    Node { address: card.address.clone(), key: card.key }
}
