//! The purges that this device has made. Servers that go back to backups forget them, so the device keeps its own record,
//! sealed for the staff, and repeats those that a declared loss has undone.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use lanternfold_client::{Catalog, Cause, Client, Error, Logged, Name};
use lanternfold_node::settings::{create_folder, write_binary};
use lanternfold_protocol::catalog::{Action, Change, NameTag};
use lanternfold_protocol::keyring::{CollectionId, Generation};
use lanternfold_protocol::trust::encoding::{decode, encode, trailing};
use lanternfold_protocol::trust::{Digest, EpochCause, Role, Roster, Seen, unix_seconds};
use serde::{Deserialize, Serialize};

use crate::exit::{Code, Failure};
use crate::session::Session;
use crate::undo::shown;

const PURPOSE: &str = "purge order";

/// One library's, in a file for each name.
pub struct Orders<'a> {
    client: &'a Client,
    folder: PathBuf,
}

/// The last purge of one name.
#[derive(Serialize, Deserialize)]
struct Order {
    snapshot: u64,
    /// The version of the roster that the device had when it began.
    roster: u64,
    unix_seconds: u64,
    /// A [`Subject`].
    sealed: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Subject {
    name: Name,
    /// What the purges of that name added to the archive's marks, the newest first.
    marks: Vec<NameTag>,
    /// Whether other documents have had the name. A loss may give it back to one of those, so only a person repeats the purge.
    #[serde(with = "trailing", skip_serializing_if = "trailing::is_absent")]
    is_shared: bool,
}

/// An order that a loss may have undone, and what the log has of its name from then on.
struct Doubted {
    order: Order,
    marks: Vec<NameTag>,
    is_shared: bool,
    /// The last snapshot that certainly is from before the purge.
    before: u64,
    first_write: Option<u64>,
    is_purged: bool,
}

/// What came of the purges that had to be repeated.
#[derive(Default)]
pub struct Repeated {
    pub names: Vec<Name>,
    /// That of the last.
    pub snapshot: u64,
    /// Somebody has stored other bytes under these since, which nobody has ordered to be erased.
    pub rewritten: Vec<Name>,
}

impl Order {
    /// The fewest snapshots that a later loss has kept.
    fn kept_since(&self, roster: &Roster) -> Option<u64> {
        let losses = roster.epochs_over(self.roster).filter(|epoch| epoch.cause != EpochCause::Migration);
        losses.map(|epoch| epoch.kept.number).min()
    }
}

impl Doubted {
    /// A library that went back unnoticed has used the numbers before the purge's again, and only the time tells of that.
    fn note(&mut self, one: &Logged) {
        if one.snapshot > self.before || one.unix_seconds > self.order.unix_seconds {
            self.first_write.get_or_insert(one.snapshot);
            self.is_purged |= one.write.action == Action::Purge;
        }
    }
}

impl<'a> Orders<'a> {
    pub fn of(session: &Session, client: &'a Client) -> Result<Self> {
        Ok(Self { client, folder: session.state()?.join(format!("purges-{}", client.members().library)) })
    }

    /// Records a purge at this `snapshot`, which has left at least these new `marks`. Call it again when more are known.
    pub fn keep(
        &self,
        name: &Name,
        mut marks: Vec<NameTag>,
        is_shared: bool,
        snapshot: u64,
        roster: u64,
    ) -> Result<()> {
        let keyring = self.client.keyring();
        let path = self.folder.join(Digest::of(&encode(&NameTag::of(&keyring, name, false))).to_string());
        let earlier = fs::read(&path).ok().and_then(|bytes| self.open(&decode(&bytes).ok()?).ok());
        let earlier = Vec::from_iter(earlier.into_iter().flat_map(|it| it.marks).filter(|it| !marks.contains(it)));
        marks.extend(earlier);
        marks.truncate(Change::MOST_MARKS);
        // A loss can give up any later generation.
        let sealer = keyring.sealer_at(CollectionId::STAFF, Generation(0))?;
        let sealed = sealer.seal(PURPOSE, b"", &encode(&Subject { name: name.clone(), marks, is_shared }));
        create_folder(&self.folder)?;
        write_binary(&path, &Order { snapshot, roster, unix_seconds: unix_seconds(), sealed })
    }

    /// Purges again whatever the library no longer has as purged. It sends nothing unless a loss has followed an order.
    pub async fn repeat_those_lost(&self, role: Role) -> Result<Repeated> {
        let (members, mut doubted, mut repeated) = (self.client.members(), BTreeMap::new(), Repeated::default());
        for order in self.all()? {
            let Some(kept) = order.kept_since(&members.roster) else { continue };
            if role != Role::Admin {
                let why =
                    "this device has made a purge that the loss undid; repeat this command with an admin's profile";
                ensure!(order.snapshot <= kept, Failure(Code::NotAuthorised, why.into()));
                continue;
            }
            let (Subject { name, marks, is_shared }, before) = (self.open(&order)?, kept.min(order.snapshot - 1));
            doubted.insert(name, Doubted { order, marks, is_shared, before, first_write: None, is_purged: false });
        }
        if doubted.is_empty() {
            return Ok(repeated);
        }
        let now = self.client.refresh().await?;
        let note = |one: Logged| doubted.get_mut(&one.write.name).into_iter().for_each(|it| it.note(&one));
        let (log, archive, _) = self.client.admin().pass_over_log(note).await?;
        let marked = BTreeSet::from_iter(archive.purge_marks());
        for (name, Doubted { marks, is_shared, before, first_write, is_purged, .. }) in doubted {
            if is_purged && marks.iter().all(|mark| marked.contains(mark)) {
                continue;
            } else if is_shared {
                repeated.rewritten.push(name);
                continue;
            }
            // Pages that were given up may have had a write to the name.
            let unwritten_to = if log.gap.is_some() { before } else { now };
            let snapshot = first_write.map_or(unwritten_to, |it| unwritten_to.min(it - 1));
            let seen = Seen { snapshot, history: self.client.history() };
            match self.client.having_seen_exactly(seen).admin().purge_again(name.clone(), marks).await {
                Ok(receipt) => {
                    self.keep(&name, Vec::new(), false, receipt.snapshot, members.roster.version)?;
                    eprintln!(
                        "The loss undid the purge of {}, which is now repeated.",
                        shown(&name, &self.client.keyring())
                    );
                    repeated.names.push(name);
                    repeated.snapshot = receipt.snapshot;
                }
                Err(Error::Refused(Cause::Changed)) => repeated.rewritten.extend((!is_purged).then_some(name)),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(repeated)
    }

    fn all(&self) -> Result<Vec<Order>> {
        let files = match self.folder.read_dir() {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            files => files?,
        };
        let mut orders = Vec::new();
        for file in files {
            let path = file?.path();
            // Any other is a draft that a killed command left.
            if path.file_name().is_some_and(|name| name.as_encoded_bytes().iter().all(u8::is_ascii_hexdigit)) {
                let read = || anyhow::Ok(decode(&fs::read(&path)?)?);
                orders
                    .push(read().with_context(|| format!("cannot read the record of a purge in {}", path.display()))?);
            }
        }
        Ok(orders)
    }

    fn open(&self, order: &Order) -> Result<Subject> {
        let plain = self.client.keyring().open(CollectionId::STAFF, PURPOSE, b"", &order.sealed);
        Ok(decode(&plain.with_context(|| format!("cannot open the record of a purge in {}", self.folder.display()))?)?)
    }
}

/// The marks of purged bytes that `after` has and not `before`. Other admins' may be among them, which does no harm.
pub fn new_marks(before: &BTreeSet<NameTag>, after: &Catalog) -> Vec<NameTag> {
    let is_new = |&mark: &NameTag| !before.contains(&mark) && after.keyring().trace_in(mark).is_some();
    after.archive().purge_marks().filter(is_new).collect()
}
