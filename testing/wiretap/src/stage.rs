//! A tiny library of real processes, and the keys of the nodes that have turned against its readers.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use indicatif::ProgressBar;
use itertools::Itertools;
use lanternfold_client::{Class, Client, Error, Hint, Name, Options, Profile, Retrieved};
use lanternfold_net::gather::history::{Peers, Source};
use lanternfold_node::settings::{NodeKeys, NodeSettings, read_secret_toml, read_toml, write_toml};
use lanternfold_protocol::catalog::{MAX_EXPANSION, Region};
use lanternfold_protocol::keyring::CollectionId;
use lanternfold_protocol::messages::{Ask, GetStatus, OfferRoster, Queries, Request, Retrieve};
use lanternfold_protocol::queries::Span;
use lanternfold_protocol::timing::KEY_PERIOD;
use lanternfold_protocol::trust::{OpeningKey, Role, Roster, SealingKey, Signed, SigningKey};
use lanternfold_scheme::{Scheme, Settings};
use lanternfold_testbed::generated::Sizes;
use lanternfold_testbed::local::{Library, Plan, Process};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::tap::{Event, Post};
use crate::theft::{files_in, keys_in, memory_of};

/// The shares whose servers pool their views.
pub const COALITION: [usize; 4] = [3, 11, 20, 31];

/// Of the collections from 1 on.
pub(crate) const TITLES: [&str; 2] = ["A", "B"];
const DOCUMENTS: usize = 8 * 24;

pub struct Stage {
    pub scheme: Scheme,
    pub reader: Profile,
    pub names: Names,
    /// Where one server of the coalition serves its metrics.
    pub monitor: SocketAddr,
    pub(crate) roster: Roster,
    /// Whether it has texts, and an index of them.
    pub(crate) has_text: bool,
    pub(crate) is_large: bool,
    /// Signs rosters whose addresses lead through the taps.
    pub(crate) tenant: SigningKey,
    /// In the order of [`COALITION`].
    pub(crate) servers: Vec<NodeKeys>,
    opening_keys: Vec<OpeningKey>,
    pub(crate) relay: SigningKey,
    writer: Client,
    documents: BTreeMap<Name, Vec<u8>>,
    pub(crate) runtime: Runtime,
    library: Library,
    folder: TempDir,
}

/// The documents worth telling apart. All but `empty`, `neighbour`, `missing` and `compressed` fill their slots.
pub struct Names {
    pub first: Name,
    pub last: Name,
    pub empty: Name,
    /// It lies in the same seat as `empty`, and fills most of it.
    pub neighbour: Name,
    pub busy: Name,
    pub missing: Name,
    /// By their short keys.
    pub lowest: Name,
    pub highest: Name,
    /// These exist only where the library hands out long documents. This lies in one slot, and expands to four.
    pub compressed: Name,
    pub four_slots: Name,
    pub sixteen_slots: Name,
    /// Of two slots, in a shared row. Each of the others has a row of its own.
    pub sharer: Name,
    pub forty_slots: Name,
    /// These exist only where it has collections. The reader is a member of the first one's, and not of the second's.
    pub privileged: Name,
    pub foreign: Name,
    /// This exists only where it [has been sought](Stage::start_with_a_displaced_stripe).
    pub displaced: Name,
}

impl Stage {
    /// A full seat is then a little short of whole lanes, so the last lane ends in filler.
    pub const SMALL_SLOT_BYTES: usize = 4008 - Scheme::HEADER_BYTES;

    /// `program` runs the nodes.
    pub fn start(program: &Path, slot_bytes: usize) -> Result<Self> {
        Self::start_with(program, slot_bytes, false)
    }

    /// As [`Self::start`], with texts to search. Their index has a few hundred blocks.
    pub fn start_with_text(program: &Path) -> Result<Self> {
        Self::start(program, 8192)?.with_text()
    }

    /// The same for readers who hold no listing.
    pub fn start_large_with_text(program: &Path) -> Result<Self> {
        Self::start_as(program, 8192, false, true, KEY_PERIOD)?.with_text()
    }

    /// With texts, and with long and compressed documents.
    pub fn start_with_everything(program: &Path) -> Result<Self> {
        Self::start_with(program, 8192, true)?.with_text()
    }

    /// With texts, and a stripe of documents after those of their index. Its place in a query is then not its own number.
    pub fn start_with_a_displaced_stripe(program: &Path) -> Result<Self> {
        let mut stage = Self::start_with_text(program)?;
        let scheme = stage.scheme;
        for batch in 0..8 {
            let names = (0..scheme.seats).map(|seat| Name::new(&format!("later {batch} {seat}")));
            let names = names.collect::<Result<Vec<_>, _>>()?;
            let noise = || rand::random_iter().take(scheme.slot_bytes).collect();
            stage.documents.extend(names.iter().map(|name| (name.clone(), noise())));
            let put =
                async |name: &Name| patiently(|| stage.writer.put(name.clone(), stage.documents[name].clone())).await;
            stage.runtime.block_on(try_join_all(names.iter().map(put)))?;
            for name in names {
                if !stage.is_at_its_own_place(&name)? {
                    stage.names.displaced = name;
                    return Ok(stage);
                }
            }
        }
        anyhow::bail!("every stripe of documents has its own number for its place")
    }

    /// Whether a query knows this document's stripe by that stripe's own number.
    pub fn is_at_its_own_place(&self, name: &Name) -> Result<bool> {
        let catalog = self.runtime.block_on(patiently(|| self.writer.admin().catalog(None)))?;
        let (stripe, _) = self.scheme.stripe_and_seat(catalog.get(name).context("it is listed")?.slot);
        let (_, (_, index)) = catalog.public().clone().into_parts();
        let numbering = index.numbering_at(catalog.id())?.context("that is the index's snapshot")?;
        Ok(numbering.of(Region::Documents).get(stripe) == Some(&Some(stripe as u32)))
    }

    fn with_text(self) -> Result<Self> {
        self.runtime.block_on(crate::words::put_and_index(&self.writer, &self.folder().join("library")))?;
        Ok(Self { has_text: true, ..self })
    }

    /// As [`Self::start`], with long and compressed documents if `long_documents`.
    pub fn start_with(program: &Path, slot_bytes: usize, long_documents: bool) -> Result<Self> {
        Self::start_as(program, slot_bytes, long_documents, false, KEY_PERIOD)
    }

    /// With a document in each collection, and a reader who is a member of the first.
    pub fn start_with_collections(program: &Path) -> Result<Self> {
        let mut stage = Self::start(program, Self::SMALL_SLOT_BYTES)?;
        let profile = |name: String| Profile::load(stage.library.plan.dir.join(name + ".toml"));
        for (title, name) in TITLES.into_iter().zip([&stage.names.privileged, &stage.names.foreign]) {
            let writer = Client::open(&profile(format!("writer-{title}"))?, Options::forgetful())?;
            let document = Vec::from_iter(rand::random_iter::<u8>().take(Self::SMALL_SLOT_BYTES));
            stage.runtime.block_on(patiently(|| writer.put(name.clone(), document.clone())))?;
            stage.documents.insert(name.clone(), document);
        }
        stage.reader = profile(format!("reader-{}", TITLES[0]))?;
        Ok(stage)
    }

    /// With long documents, and readers who look names up.
    pub fn start_large(program: &Path) -> Result<Self> {
        Self::start_as(program, Self::SMALL_SLOT_BYTES, true, true, KEY_PERIOD)
    }

    /// With servers that change their keys this often. Only the coalition's first keys are known.
    pub fn start_with_keys_for(program: &Path, period: Duration) -> Result<Self> {
        Self::start_as(program, Self::SMALL_SLOT_BYTES, false, false, period)
    }

    fn start_as(
        program: &Path,
        slot_bytes: usize,
        long_documents: bool,
        is_large: bool,
        key_period: Duration,
    ) -> Result<Self> {
        lanternfold_node::allow_many_connections();
        let (runtime, folder) = (Runtime::new()?, tempfile::tempdir()?);
        let mut plan = Plan::new(folder.path().join("library"), DOCUMENTS);
        plan.scheme = Settings { slot_bytes, ..Settings::default() }.try_into()?;
        plan.generated.sizes = Sizes::Full;
        plan.collections = TITLES.map(String::from).into();
        plan.long_documents = long_documents;
        plan.large_from = is_large.then_some(0);
        let (scheme, generated) = (plan.scheme, plan.generated);
        let (plan, progress) = (plan.on_free_ports()?, ProgressBar::hidden());
        let mut library =
            runtime.block_on(Library::start_with(plan, program, &progress, |node| adjust(node, key_period)))?;

        let writer = Client::open(&library.writer()?, Options::forgetful())?;
        let catalog = runtime.block_on(patiently(|| writer.admin().catalog(None)))?;
        let by_slot: BTreeMap<u32, Name> = catalog.iter().map(|(name, entry)| (entry.slot.0, name)).collect();
        let by_slot: Vec<&str> = by_slot.values().map(Name::as_str).collect();
        let by_key =
            (0..DOCUMENTS).map(|index| generated.name(index)).minmax_by_key(|name| catalog.keyring().tag(name).short());
        let (lowest, highest) = by_key.into_option().context("there are documents")?;
        let names = Names {
            lowest,
            highest,
            first: by_slot[0].parse()?,
            last: by_slot[DOCUMENTS - 1].parse()?,
            busy: by_slot[DOCUMENTS / 2 + 7].parse()?,
            empty: "empty".parse()?,
            neighbour: "neighbour".parse()?,
            missing: "no/such/document/was/ever/uploaded".parse()?,
            compressed: "compressed".parse()?,
            four_slots: "four slots".parse()?,
            sixteen_slots: "sixteen slots".parse()?,
            sharer: "sharer 7".parse()?,
            forty_slots: "forty slots".parse()?,
            privileged: Name::new("brief")?.within(CollectionId(1)),
            foreign: Name::new("brief")?.within(CollectionId(2)),
            displaced: "displaced".parse()?,
        };
        let mut documents: BTreeMap<_, _> =
            (0..DOCUMENTS).map(|index| (generated.name(index), generated.document(&scheme, index))).collect();
        let mut uploads = vec![(names.empty.clone(), Vec::new())];
        uploads.push((names.neighbour.clone(), rand::random_iter().take(slot_bytes * 3 / 4).collect()));
        let sharers = (0..scheme.seats).filter(|_| long_documents).map(|seat| Name::new(&format!("sharer {seat}")));
        let sharers = sharers.collect::<Result<Vec<_>, _>>()?;
        if long_documents {
            let noise = |slots| rand::random_iter().take(slots * slot_bytes).collect();
            uploads.push((names.compressed.clone(), words(MAX_EXPANSION * slot_bytes)));
            uploads.extend([(names.four_slots.clone(), noise(4)), (names.sixteen_slots.clone(), noise(16))]);
            uploads.push((names.forty_slots.clone(), noise(40)));
            documents.extend(sharers.iter().map(|name| (name.clone(), noise(2))));
        }
        documents.extend(uploads.iter().cloned());

        let mut steal = |share: usize| {
            let offer = runtime.block_on(writer.members().servers[share].call(GetStatus))?.sealing_key;
            let wanted = [offer.context("a server offers a key")?.issue.key];
            let memory = memory_of(library.node(Role::Server, share)?.pid)?;
            // The shard, which takes longest to search, is in the larger parts.
            let mut parts = memory.iter().sorted_by_key(|part| part.len());
            parts.find_map(|part| keys_in(part, 16, &wanted).next()).context("its key is in its memory")
        };
        let opening_keys = COALITION.into_iter().map(&mut steal).collect::<Result<_>>()?;
        let mut keys = |role, index| NodeSettings::load(&library.node(role, index)?.settings)?.load_keys();
        let stage = Self {
            servers: COALITION.into_iter().map(|share| keys(Role::Server, share)).collect::<Result<_>>()?,
            opening_keys,
            relay: keys(Role::Relay, 0)?.signing,
            tenant: read_secret_toml::<NodeKeys>(&library.plan.dir.join("tenant.toml"))?.signing,
            monitor: monitor_of(library.node(Role::Server, COALITION[0])?),
            reader: library.reader()?,
            roster: writer.members().roster.clone(),
            has_text: false,
            is_large,
            library,
            scheme,
            names,
            writer,
            documents,
            runtime,
            folder,
        };
        stage.upload(&stage.names.empty)?;
        stage.take_the_free_seats()?;
        stage.upload(&stage.names.neighbour)?;
        // Before the longer uploads, which may lead to tidying.
        stage.ensure_neighbours()?;
        uploads[2..].iter().try_for_each(|(name, _)| stage.upload(name).map(drop))?;
        let importer = stage.writer.importing();
        let import = async |name: &Name| patiently(|| importer.put(name.clone(), stage.documents[name].clone())).await;
        stage.runtime.block_on(try_join_all(sharers.iter().map(import)))?;
        Ok(stage)
    }

    /// A librarian's tidying may part the two, and comparing them would then show nothing.
    pub(crate) fn ensure_neighbours(&self) -> Result<()> {
        let catalog = self.runtime.block_on(patiently(|| self.writer.admin().catalog(None)))?;
        let slots = [&self.names.empty, &self.names.neighbour].map(|name| catalog.get(name).map(|entry| entry.slot));
        ensure!(slots[0] == slots[1], "the empty document has lost its neighbour");
        Ok(())
    }

    /// Those beside the empty document's, which is then the emptiest.
    fn take_the_free_seats(&self) -> Result<()> {
        let put = async |seat: usize| {
            let name = Name::new(&format!("seat-{seat}"))?;
            anyhow::Ok(patiently(|| self.writer.put(name.clone(), "Taken.")).await?)
        };
        self.runtime.block_on(try_join_all((1..self.scheme.seats).map(put))).map(drop)
    }

    /// Whether a retrieval failed. It is an error if it came to anything else than it should.
    pub fn has_failed(&self, name: &Name, class: Class, outcome: &Result<Retrieved, Error>) -> Result<bool> {
        let slots = self.document(name).map_or(0, <[u8]>::len).div_ceil(self.scheme.slot_bytes);
        let is_too_long = *name != self.names.compressed && slots > class.slots();
        match outcome {
            Ok(found) => ensure!(found.bytes.as_deref() == self.document(name), "a retrieval returned wrong bytes"),
            Err(Error::Long { .. }) => ensure!(is_too_long, "a document that was fetched whole was called too long"),
            Err(Error::NotAuthorised(_)) if *name == self.names.foreign => {}
            Err(_) => return Ok(true),
        }
        Ok(false)
    }

    /// Writes until newcomers start from a later checkpoint than the present snapshot, whose number it returns. It changes
    /// none of the documents that are read.
    pub fn pass_a_checkpoint(&self) -> Result<u64> {
        self.runtime.block_on(async {
            let (present, servers) =
                (self.writer.refresh().await?, Peers::new(self.writer.members().servers.iter(), 0));
            let put = async |number: usize| {
                anyhow::Ok(self.writer.put(Name::new(&format!("unread-{number}"))?, "Noted.").await?)
            };
            loop {
                try_join_all((0..48).map(put)).await?;
                let newest = self.writer.steps().newest_head().context("a writer has seen its write")?;
                if servers.outline(newest.id).await?.0.checkpoint.number > present {
                    return Ok(present);
                }
            }
        })
    }

    /// Locates two documents, and then deletes the first.
    pub(crate) fn stale_and_fresh_hint(&self) -> Result<Vec<Hint>> {
        self.runtime.block_on(async {
            let names = [Name::new(&format!("fleeting-{}", rand::random::<u64>()))?, self.names.first.clone()];
            patiently(|| self.writer.put(names[0].clone(), "Soon gone.")).await?;
            let hints = patiently(|| self.writer.locate(&names)).await?;
            patiently(|| self.writer.delete(names[0].clone())).await?;
            Ok(hints)
        })
    }

    pub(crate) fn hints_of_missing_and_present(&self) -> Result<Vec<Hint>> {
        let names = [self.names.missing.clone(), self.names.first.clone()];
        Ok(self.runtime.block_on(patiently(|| self.writer.locate(&names)))?)
    }

    /// What a correct retrieval returns.
    pub fn document(&self, name: &Name) -> Option<&[u8]> {
        self.documents.get(name).map(Vec::as_slice)
    }

    /// For each share of the coalition, its distinct queries among `events`, opened and finished.
    pub fn opened_queries(&self, events: &[Event]) -> BTreeMap<usize, Vec<Vec<u8>>> {
        let open = |(share, key): (usize, &OpeningKey)| {
            let sent = events.iter().filter_map(|event| match event.request()? {
                Request::Ask(ask) if event.post == Post::Server(share) => {
                    Some((&ask.sealed, &ask.aim, ask.span, ask.axes))
                }
                Request::Retrieve(Retrieve { queries, aim, span, axes, .. }) => {
                    Some((sealed_of(queries, *span, share, events)?, aim, *span, *axes))
                }
                _ => None,
            });
            // A server whose key came too late gets a query that nobody can open.
            let sent = sent.filter(|(sealed, ..)| SealingKey::named_in(sealed) != SealingKey::NONE);
            let opened = sent.unique_by(|&(sealed, ..)| sealed).flat_map(|(sealed, aim, span, axes)| {
                let opened = key.open(&Ask::context(&self.reader.library, share), sealed);
                let (prepared, _) = opened.expect("a reader's query opens");
                let scheme = axes.scheme(&self.scheme);
                let side = prepared.as_bytes().len() / (span.slots() * scheme.lanes * scheme.axes);
                let stripes = side.pow(scheme.axes as u32);
                let queries = span.finish(&scheme, share, &prepared, aim, stripes);
                queries.expect("a reader's aim fits its queries").into_iter().map(|query| query.as_bytes().to_vec())
            });
            (share, opened.collect())
        };
        COALITION.into_iter().zip(&self.opening_keys).map(open).collect()
    }

    /// All that a server has in its memory.
    pub fn rob_memory(&self, share: usize) -> Result<Vec<Vec<u8>>> {
        Ok(memory_of(self.server(share)?.pid)?)
    }

    /// All that it has on disk: its settings, keys and data.
    pub fn rob_folder(&self, share: usize) -> Result<Vec<Vec<u8>>> {
        let server = self.server(share)?;
        Ok([files_in(&server.settings.with_file_name(""))?, files_in(&server.data)?].concat())
    }

    fn server(&self, share: usize) -> Result<&Process> {
        let mut nodes = self.library.nodes.iter();
        nodes.find(|node| (node.role, node.index) == (Role::Server, share)).context("there is no such server")
    }

    /// Holds all that the nodes and the readers write, with the nodes' logs at their most verbose.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// Has every server adopt a second version of the roster. Its addresses do not lead through the taps.
    pub fn renew_roster(&self) -> Result<()> {
        let roster = Signed::new(&Roster { version: self.roster.version + 1, ..self.roster.clone() }, &self.tenant);
        self.writer.members().servers.iter().try_for_each(|server| {
            let offer = async || Ok(server.call(OfferRoster(roster.clone())).await?);
            Ok(self.runtime.block_on(patiently(offer)).map(drop)?)
        })
    }

    /// Uploads a document's bytes anew, and returns the snapshot that this makes.
    pub fn upload(&self, name: &Name) -> Result<u64> {
        let put = || self.writer.put(name.clone(), self.documents[name].clone());
        Ok(self.runtime.block_on(patiently(put))?.snapshot)
    }
}

/// One share's query of a retrieval, which may have come ahead of it.
fn sealed_of<'a>(queries: &'a Queries, span: Span, share: usize, events: &'a [Event]) -> Option<&'a Bytes> {
    match queries {
        Queries::Enclosed(sealed) | Queries::ToKeep(_, sealed) => sealed.get(share),
        // They came with an earlier range.
        Queries::Kept(_) => None,
        Queries::Parked(id) => events.iter().find_map(|event| match event.request()? {
            Request::Prepare(prepare) if prepare.id == *id => {
                if matches!(span, Span::Directory(_)) { &prepare.look_up } else { &prepare.sealed }.get(share)
            }
            Request::Park(part) if part.id == *id => part.sealed.get(share.checked_sub(part.first.into())?),
            _ => None,
        }),
    }
}

/// Short words in a random order, which compress about fivefold and are as slow to expand as real text.
fn words(length: usize) -> Vec<u8> {
    let vocabulary: Vec<[u8; 14]> = (0..16).map(|_| rand::random()).collect();
    rand::random_iter::<u8>().flat_map(|draw| vocabulary[usize::from(draw % 16)]).take(length).collect()
}

fn adjust(node: &mut Process, key_period: Duration) {
    node.environment.push(("LANTERNFOLD_LOG".into(), "trace".into()));
    if node.role == Role::Server {
        let monitor = (node.index == COALITION[0]).then(|| monitor_of(node));
        let sealing_key_seconds = NonZero::new(key_period.as_secs());
        let adjusted = |settings| NodeSettings { monitor, sealing_key_seconds, ..settings };
        let rewritten = read_toml(&node.settings).and_then(|old| write_toml(&node.settings, &adjusted(old)));
        rewritten.expect("the settings were just written");
    }
}

/// The node's own port, which is known to be free, at another loopback address.
fn monitor_of(node: &Process) -> SocketAddr {
    ([127, 0, 0, 2], node.address.port()).into()
}

/// Setting the stage is not under test, and a busy machine may refuse for a while.
async fn patiently<T, F: Future<Output = Result<T, Error>>>(work: impl Fn() -> F) -> Result<T, Error> {
    for _ in 0..20 {
        match work().await {
            Err(Error::Refused(_) | Error::UnknownOutcome(_)) => tokio::time::sleep(Duration::from_millis(250)).await,
            outcome => return outcome,
        }
    }
    work().await
}
