//! An admin's `purge`. It succeeds only once the library has let go of the document's bytes, its words and its details.
//! docs/undoing.md is its guide.

mod copies;
mod orders;
mod striking;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use lanternfold_client::{Client, Error, GenerationId, Logged, Name, SiftedCatalog};
use lanternfold_intake::indexer::Goal;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::Item;
use lanternfold_protocol::keyring::CollectionId;
use lanternfold_protocol::messages::{Erased, Remnant};
use lanternfold_protocol::timing::RETENTION;
use lanternfold_protocol::trust::Role;
use tokio::time::{Instant, sleep};

use self::copies::{Copy, Sought};
use self::orders::{Orders, Repeated};
use self::striking::Striking;
use crate::exit::{Code, Failure};
use crate::session::{Session, online};
use crate::terminal::shown;
use crate::undo::in_a_sentence;

/// How long it waits for the librarian's next step, and then for the servers.
const ERASING_PATIENCE: Duration = Duration::from_secs(30);
const WORDS_ARE_LEFT: &str = "its words may still be in the index of the text; purge again when this is mended";
const COPIES_UNKNOWN: &str = "it is purged, but copies of it may remain; purge again when this is mended";

#[derive(clap::Args)]
pub struct Purge {
    /// The document's name, or the one that it was last moved from
    name: String,
    /// Also erase the same bytes under other names, in earlier versions and in other collections
    #[arg(long)]
    with_copies: bool,
    /// Do not look for those
    #[arg(long, conflicts_with = "with_copies")]
    leave_copies: bool,
}

/// What a snapshot still has that may be the purged document's.
struct Remains {
    /// With its bytes.
    volumes: usize,
    /// Of earlier indexes of the text, with its words.
    blocks: usize,
    /// Whether manifests and checkpoints from before the purge are kept, which have its details.
    has_history: bool,
}

impl Purge {
    pub fn run(self, session: &Session) -> Result<()> {
        let (name, client) = (Name::new(&self.name)?, session.reader(false)?);
        online(async {
            let name = client.scoped(name).await?;
            // This one leaves each name in the collection that it has.
            let client = client.everybodys();
            let mut striking = Striking::new(&client, Orders::of(session, &client)?).await?;
            let was_followed = striking.document(&name).await?;
            // The rest goes on even if these fail, since the document itself must go.
            let left = if self.leave_copies { Ok(Vec::new()) } else { striking.copies(self.with_copies).await };
            let Striking { catalog, snapshot, names, others, .. } = striking;
            let remnants = erase(session, &client, Some(catalog), snapshot).await?;
            let on_remnants = report_on_remnants(&client, &names, remnants).await;
            if !self.leave_copies {
                was_followed?;
                report_on_copies(&client, &left.context(COPIES_UNKNOWN)?, &others)?;
            }
            on_remnants
        })?
    }
}

fn report_on_copies(client: &Client, copies: &[Copy], others: &BTreeSet<Name>) -> Result<()> {
    let keyring = client.keyring();
    for Copy { name, entry, .. } in copies {
        let version = entry.map_or(String::new(), |entry| format!(", as it was before entry {entry} of the log"));
        eprintln!("The same bytes remain as {}{version}.", in_a_sentence(name, &keyring));
    }
    for name in others {
        eprintln!("Another document once had this name, and remains as {}.", in_a_sentence(name, &keyring));
    }
    let why = match copies.is_empty() {
        true => "purge that name too if you meant it. If not, add --leave-copies",
        false => {
            "it is purged, but those copies remain. Purge again with --with-copies to erase them too, or with --leave-copies"
        }
    };
    anyhow::ensure!(copies.is_empty() && others.is_empty(), Failure(Code::Blocked, why.into()));
    Ok(())
}

/// Repeats the purges of this device's that a declared loss has undone.
pub async fn repeat_those_lost(session: &Session, client: &Client, role: Role) -> Result<()> {
    let why = "purges that this device made may be undone; repeat this command once the library takes writes";
    let Repeated { names, snapshot, rewritten } = match Orders::of(session, client)?.repeat_those_lost(role).await {
        Err(error) if !error.is::<Failure>() => return Err(error.context(why)),
        outcome => outcome?,
    };
    for name in &rewritten {
        eprintln!(
            "The loss undid the purge of {}, which is NOT repeated.",
            crate::undo::shown(name, &client.keyring())
        );
    }
    if !names.is_empty() {
        report_on_remnants(client, &names, erase(session, client, None, snapshot).await?).await?;
        let mut catalog = client.admin().sifted_catalog().await?;
        let copies = Sought::new(client, names, []).find(&mut catalog).await.context(COPIES_UNKNOWN)?;
        report_on_copies(client, &copies, &BTreeSet::new())?;
    }
    let why = "other bytes have been stored under such a name since the loss, and a purge would erase those too. Save them, \
               `purge` the name, and `put` them again";
    anyhow::ensure!(rewritten.is_empty(), Failure(Code::Blocked, why.into()));
    Ok(())
}

/// Sees to all that follows the purges up to snapshot `purged`. Returns what the servers cannot erase.
async fn erase(session: &Session, client: &Client, catalog: Option<SiftedCatalog>, purged: u64) -> Result<Remnants> {
    // An indexer may be building from a catalog that had the document.
    let overtaken = client.admin().overtake_indexers().await.context(WORDS_ARE_LEFT)?;
    let mut catalog = if let Some(catalog) = catalog { catalog } else { client.admin().sifted_catalog().await? };
    client.admin().refresh(&mut catalog).await?;
    if catalog.text_index().exists() {
        crate::index::bring_to(Goal::Exact, Some(overtaken), session).await.context(WORDS_ARE_LEFT)?;
        eprintln!("Its words are out of the index of the text.");
    }
    let erased = until_erased(client, catalog, purged).await?;
    let copies = report_on_servers(client, erased).await?;
    report_on_relays(client, erased).await.map(|()| copies)
}

/// Returns a snapshot that needs nothing of what was purged at snapshot `purged`.
async fn until_erased(client: &Client, mut catalog: SiftedCatalog, purged: u64) -> Result<u64> {
    catalog.sift(Some(CollectionId::EVERYBODY), |_, name, _| GenerationId::of_block(name).is_some())?;
    let (mut fewest, mut since) = (usize::MAX, Instant::now());
    loop {
        client.admin().refresh(&mut catalog).await?;
        let index = catalog.text_index();
        let left = Remains {
            volumes: catalog.archive().volumes().filter(|volume| volume.holds_purged).count(),
            blocks: catalog.blocks().filter(|&(generation, _)| index.has_overtaken(generation)).count(),
            has_history: client.admin().history_begins_after(catalog.id()).await? < purged,
        };
        let count = left.volumes + left.blocks + usize::from(left.has_history);
        // Checkpoints rest between one and the next, for a time that grows with the library.
        let patience = ERASING_PATIENCE * (1 + catalog.all_names() as u32 / 100_000);
        if count == 0 {
            return Ok(catalog.snapshot());
        } else if count < fewest {
            (fewest, since) = (count, Instant::now());
        } else if since.elapsed() > patience {
            let why = format!("{left}. The librarian goes on trying; purge again to see that it has finished");
            return Err(Failure(Code::Refused, why).into());
        }
        sleep(Duration::from_millis(500)).await;
    }
}

impl std::fmt::Display for Remains {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match *self {
            Self { volumes: volumes @ 1.., .. } => write!(f, "{volumes} volumes still hold purged bytes"),
            Self { blocks: blocks @ 1.., .. } => {
                write!(f, "{blocks} blocks of an earlier index may still hold its words")
            }
            _ => write!(f, "the catalog's history still has its details, since no checkpoint could be made"),
        }
    }
}

/// By the addresses of their servers.
type Remnants = BTreeMap<String, Vec<Remnant>>;

/// The addresses of nodes, by whether they have erased.
struct Erasing {
    done: BTreeSet<String>,
    down: Vec<String>,
    late: Vec<String>,
    remnants: Remnants,
}

/// Waits until each node that is up says that it has erased what came before snapshot `erased`, or takes too long.
async fn until_all_say_so(
    erased: u64,
    ask: impl AsyncFn() -> Result<Vec<(String, Result<Erased, Refusal>)>, Error>,
) -> Result<Erasing> {
    let (mut done, mut remnants, deadline) = (BTreeSet::new(), Remnants::new(), Instant::now() + ERASING_PATIENCE);
    loop {
        let (mut down, mut late) = (Vec::new(), Vec::new());
        for (address, reply) in ask().await? {
            match reply {
                _ if done.contains(&address) => {}
                Ok(reply) => {
                    remnants.insert(address.clone(), reply.remnants);
                    if reply.up_to >= erased { _ = done.insert(address) } else { late.push(address) }
                }
                Err(refusal) if refusal.is_passing() => down.push(address),
                _ => late.push(address),
            }
        }
        if late.is_empty() || Instant::now() > deadline {
            return Ok(Erasing { done, down, late, remnants });
        }
        sleep(Duration::from_millis(500)).await;
    }
}

async fn report_on_relays(client: &Client, erased: u64) -> Result<()> {
    let Erasing { down, late, .. } = until_all_say_so(erased, async || client.admin().erased_by_relays().await).await?;
    down.iter().for_each(|at| eprintln!("The relay at {at} is down. It forgets the details as soon as it is back."));
    let why = |at| format!("the relay at {at} still has its details in memory; restart that relay, and purge again");
    late.first().map_or(Ok(()), |at| Err(Failure(Code::Refused, why(at)).into()))
}

/// Returns what they cannot erase.
async fn report_on_servers(client: &Client, erased: u64) -> Result<Remnants> {
    sleep(RETENTION).await;
    let Erasing { done, down, late, mut remnants } =
        until_all_say_so(erased, async || client.admin().erased().await).await?;
    eprintln!("{} servers have erased their pieces of it.", done.len());
    down.iter().for_each(|at| eprintln!("The server at {at} is down. It erases its pieces when it has caught up."));
    late.iter().for_each(|at| eprintln!("The server at {at} has not erased its pieces yet. It goes on trying."));
    remnants.iter_mut().for_each(|(at, all)| all.retain(|one| !one.goes_by_itself() || late.contains(at)));
    if !late.is_empty() || down.len() > client.members().roster.scheme.silent {
        name_each(&remnants);
        let why = "it is not erased yet: a server removes a piece once enough others hold what replaces it, and its disk \
                   lets it; see `lanternfold status`, and purge again when that is mended";
        return Err(Failure(Code::Refused, why.into()).into());
    }
    Ok(remnants)
}

async fn report_on_remnants(client: &Client, names: &[Name], mut copies: Remnants) -> Result<()> {
    let is_old = |one: &Remnant| matches!(one, Remnant::BeforeMigration(_));
    let are_all_new = futures::stream::iter(names).all(|name| came_after_the_move(client, name));
    if copies.values().flatten().any(is_old) && are_all_new.await {
        copies.values_mut().for_each(|all| all.retain(|one| !is_old(one)));
    }
    name_each(&copies);
    let why = "it is gone from the library, but not from those copies; have their operators delete them, and purge again. \
         If documents were lost or given up, `salvage` any `data.before` first, and take this one out of that export. \
         A server that may not look into its `shards` names them until its file `founded-from` is deleted too";
    anyhow::ensure!(copies.values().all(Vec::is_empty), Failure(Code::Refused, why.into()));
    Ok(())
}

/// Whether the log shows that the name had no document until the library had been migrated.
async fn came_after_the_move(client: &Client, name: &Name) -> bool {
    let mut first = None;
    let note = |one: Logged| first = first.or((one.write.name == *name).then_some((one.number, one.write.existed)));
    let Ok((log, archive, pages)) = client.admin().pass_over_log(note).await else { return false };
    let since_the_move =
        |first: Option<u64>, item: Item| (item.entry != Item::AFTER_A_MOVE).then(|| first.unwrap_or(item.entry));
    let since = pages.items(&archive).fold(None, since_the_move);
    log.gap.is_none() && first.zip(since).is_some_and(|((entry, existed), since)| !existed && entry >= since)
}

fn name_each(remnants: &Remnants) {
    let mut by_place = BTreeMap::<String, Vec<&str>>::new();
    for (at, remnant) in remnants.iter().flat_map(|(at, all)| all.iter().map(move |one| (at, one))) {
        let folder = |path| shown(Path::new(path));
        let place = match remnant {
            Remnant::Worker => "on a worker that is silent or off its list, which drops them in about a minute".into(),
            Remnant::BeingCleared(path) => format!("in {}, which it has not been able to clear", folder(path)),
            Remnant::Copy(path) => format!("in the copy {}", folder(path)),
            Remnant::BeforeMigration(path) if !path.ends_with("before-migration") => {
                format!("in {}, from before the library began", folder(path))
            }
            Remnant::BeforeMigration(path) => format!("in {}, from before the migration and unsealed", folder(path)),
        };
        by_place.entry(place).or_default().push(at);
    }
    by_place.iter().for_each(|(place, at)| eprintln!("Pieces of it may remain {place}, at {}.", at.join(", ")));
}
