//! One reader's way into the library, through taps and a relay of its own. So everything that the taps see belongs to
//! that reader's present visit, and many benches can work side by side.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use itertools::Itertools;
use lanternfold_client::{About, Class, Client, Delivery, Error, Hint, Name, Options, Profile, Wanted};
use lanternfold_net::transport::Dialer;
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::timing::NEWS_PAUSE;
use lanternfold_protocol::trust::{Roster, Signed};
use lanternfold_protocol::{AccessControl, Membership, Network};
use lanternfold_relay::Relay;
use tempfile::TempDir;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::conditions::Condition;
use crate::stage::{COALITION, Stage, TITLES};
use crate::tap::{Event, Move, Node, Notes, Pool, Post, Script, Tap};
use crate::words::Words;

/// Nothing listens here.
const NOWHERE: &str = "127.0.0.1:1";
const CLOSING_LIMIT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, clap::ValueEnum)]
pub enum Route {
    Direct,
    Relayed,
}

pub struct Bench<'a> {
    stage: &'a Stage,
    route: Route,
    profile: Profile,
    state: TempDir,
    pool: Arc<Pool>,
    _tasks: JoinSet<()>,
}

/// What the coalition saw of one run of a reader, and what the reader came away with.
pub struct Visit {
    pub events: Vec<Event>,
    pub deliveries: Vec<Result<Delivery, Error>>,
}

/// What the coalition saw of a search, and the rest of the reader's work, which says whether it failed.
pub(crate) type Search = (Vec<Event>, Box<dyn FnOnce() -> Result<bool>>);

impl<'a> Bench<'a> {
    /// The servers of the last `down` shares cannot be reached from here.
    pub fn new(stage: &'a Stage, route: Route, down: usize) -> Result<Self> {
        let bench = stage.runtime.block_on(async { Self::set_up(stage, route, down) })?;
        // So that the first visit that counts is like the others, with a catalog at hand.
        bench.visit(std::slice::from_ref(&stage.names.first), Arc::new(|_, request, _| Move::pass(request)))?;
        if stage.has_text {
            drop(bench.search(Words::Absent, Condition::Healthy, Arc::new(|_, request, _| Move::pass(request)))?);
        }
        Ok(bench)
    }

    fn set_up(stage: &'a Stage, route: Route, down: usize) -> Result<Self> {
        let Profile { library, secret_key, credential, .. } = stage.reader.clone();
        let (notes, open, cue, members) = Default::default();
        let pool = Arc::new(Pool { reader: secret_key.public(), notes, open, cue, members });
        let (mut roster, mut tasks) = (stage.roster.clone(), JoinSet::new());
        let listen = |address: &mut String| {
            let listener = lanternfold_net::transport::bind(([127, 0, 0, 1], 0).into())?;
            *address = listener.local_addr()?.to_string();
            anyhow::Ok(listener)
        };

        let (servers, dialer) = (&mut roster.servers, Dialer::new(secret_key, Some(credential)));
        servers.iter_mut().rev().take(down).for_each(|server| server.address = NOWHERE.into());
        for (share, keys) in COALITION.into_iter().zip(&stage.servers) {
            let node = Node::Remote(dialer.link(&servers[share]));
            let tap = Tap { post: Post::Server(share), key: keys.signing.clone(), node, pool: pool.clone() };
            tasks.spawn(tap.serve(listen(&mut servers[share].address)?));
        }
        let listener = listen(&mut roster.relays[0].address)?;
        let roster = Signed::new(&roster, &stage.tenant);
        if route == Route::Relayed {
            let network = Arc::new(Dialer::new(stage.relay.clone(), None));
            let membership = Membership::new(library, roster.clone(), network, |_| Ok(()))?;
            _ = pool.members.set(membership.members());
            let relay = Relay::new(stage.relay.public(), membership.clone(), rand::random());
            let access = AccessControl::new(membership, relay.clone());
            let node = Node::Local(access.admit(pool.reader, Some(stage.reader.credential.clone()))?);
            tasks.spawn(relay.run());
            tasks.spawn(Tap { post: Post::Relay, key: stage.relay.clone(), node, pool: pool.clone() }.serve(listener));
        }
        let (profile, state) = (Profile { roster, ..stage.reader.clone() }, tempfile::tempdir_in(stage.folder())?);
        Ok(Self { stage, route, profile, state, pool, _tasks: tasks })
    }

    /// Runs a reader as `lanternfold get` does: it starts from its state on disk, connects, fetches each name and
    /// disconnects.
    pub fn visit(&self, names: &[Name], script: Script) -> Result<Visit> {
        self.visit_as(names, Class::Plain, script)
    }

    /// As [`Self::visit`], with retrievals of this class.
    pub fn visit_as(&self, names: &[Name], class: Class, script: Script) -> Result<Visit> {
        self.fetch_and_leave(self.start_reader(script)?, names, class)
    }

    /// Removes the reader's index, so that its next visit starts from a checkpoint, as after a long absence.
    pub fn drop_index(&self) -> Result<()> {
        Ok(std::fs::remove_dir_all(self.state.path().join(format!("{:.16}/index", self.profile.library)))?)
    }

    fn start_reader(&self, script: Script) -> Result<Client> {
        *self.pool.notes.lock() = Notes::starting_with(script);
        let (state, direct) = (Some(self.state.path().into()), self.route == Route::Direct);
        Ok(Client::open(&self.profile, Options { state, direct, follow: false, ..Options::default() })?)
    }

    /// Searches the text as the command does, which ranks once it has disconnected. A hasty reader ranks first.
    pub(crate) fn search(&self, words: Words, condition: Condition, script: Script) -> Result<Search> {
        let start = if condition == Condition::OpenReader { Self::start_open_reader } else { Self::start_reader };
        let (client, runtime) =
            (start(self, script)?, tokio::runtime::Builder::new_current_thread().enable_all().build()?);
        let has_failed: Box<dyn FnOnce() -> _> = if condition == Condition::HastyReader {
            let found = runtime.block_on(client.search_text(About::Words, words.query()));
            Box::new(move || words.has_failed(found))
        } else {
            let delivery = runtime.block_on(client.steps().fetch_text(About::Words, words.query()));
            Box::new(move || words.has_failed(delivery.and_then(|delivery| delivery.open())))
        };
        client.steps().disconnect();
        Ok((self.events()?, has_failed))
    }

    /// As [`Self::visit_as`], by a reader that has been open for long enough to send its queries ahead.
    pub fn follow(&self, names: &[Name], class: Class, script: Script) -> Result<Visit> {
        self.fetch_and_leave(self.start_open_reader(script)?, names, class)
    }

    fn start_open_reader(&self, script: Script) -> Result<Client> {
        *self.pool.notes.lock() = Notes::starting_with(script);
        // Only the reader is told that writes settle. The librarian settles each at once, which is as safe.
        let roster =
            Roster { settling_ms: Roster::USUAL_SETTLING_MS, ..self.profile.roster.open(&self.profile.library)? };
        let profile = Profile { roster: Signed::new(&roster, &self.stage.tenant), ..self.profile.clone() };
        let client = Client::open(&profile, Options { state: Some(self.state.path().into()), ..Options::default() })?;
        let is_prepare = |event: &Event| matches!(event.request(), Some(Request::Prepare(_)));
        let settle_in = async {
            while client.refresh().await.is_err() {}
            while !self.pool.notes.lock().events.iter().any(is_prepare) {
                sleep(NEWS_PAUSE / 10).await;
            }
            sleep(NEWS_PAUSE / 4).await;
        };
        let limited = async { timeout(CLOSING_LIMIT, settle_in).await };
        self.stage.runtime.block_on(limited).context("an open reader sent no queries ahead")?;
        Ok(client)
    }

    fn fetch_and_leave(&self, client: Client, names: &[Name], class: Class) -> Result<Visit> {
        let deliveries = tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let mut deliveries = Vec::new();
            let scoped = |name: &Name| match usize::from(name.collection().0).checked_sub(1) {
                Some(at) => client.collection(TITLES[at]),
                None => client.everybodys(),
            };
            // All are made ready before the first message.
            let wanted: Vec<_> = names.iter().map(|name| (scoped(name), Wanted::new(name, class))).collect();
            for (client, wanted) in wanted {
                deliveries.push(client.steps().fetch(wanted).await);
            }
            deliveries
        });
        client.steps().disconnect();

        Ok(Visit { events: self.events()?, deliveries })
    }

    /// Runs a reader as the simplest program would: on one thread it calls `get` for each name, and then at once
    /// disconnects. Returns what the coalition saw, and how many retrievals failed.
    pub fn stay(&self, names: &[Name], class: Class, script: Script) -> Result<(Vec<Event>, usize)> {
        *self.pool.notes.lock() = Notes::starting_with(script);
        let (state, direct) = (Some(self.state.path().into()), self.route == Route::Direct);
        let client =
            Client::open(&self.profile, Options { state, direct, follow: false, threads: 1, ..Options::default() })?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let outcomes: Vec<_> = names.iter().map(|name| runtime.block_on(client.get_as(name, class))).collect();
        client.steps().disconnect();

        let failed = outcomes.iter().zip(names).map(|(outcome, name)| self.stage.has_failed(name, class, outcome));
        Ok((self.events()?, failed.map_ok(usize::from).sum::<Result<_>>()?))
    }

    /// Likewise for one retrieval by a hint.
    pub(crate) fn open_result(&self, hint: &Hint, script: Script) -> Result<(Vec<Event>, bool)> {
        let client = self.start_reader(script)?;
        let outcome = tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(client.get_by(hint));
        client.steps().disconnect();
        Ok((self.events()?, self.stage.has_failed(hint.name(), Class::Plain, &outcome)?))
    }

    /// Runs `lanternfold get` itself. Returns what the coalition saw, and whether a retrieval failed.
    pub fn run_get(&self, program: Command, names: &[Name], script: Script) -> Result<(Vec<Event>, bool)> {
        self.run_get_as(program, names, Class::Plain, script)
    }

    /// As [`Self::run_get`], with retrievals of this class.
    pub fn run_get_as(
        &self,
        mut program: Command,
        names: &[Name],
        class: Class,
        script: Script,
    ) -> Result<(Vec<Event>, bool)> {
        let (folder, profile) = self.written_profile()?;
        let get = program.arg("get");
        get.args(names.iter().map(Name::as_str)).args((self.route == Route::Direct).then_some("--direct"));
        get.args((class != Class::Plain).then(|| format!("--long={}", class.slots())));
        get.arg("--profile")
            .arg(profile)
            .arg("--state")
            .arg(self.state.path())
            .arg("-o")
            .arg(folder.path().join("out"));

        *self.pool.notes.lock() = Notes::starting_with(script);
        let output = get.output().with_context(|| format!("cannot run {}", get.get_program().display()))?;
        let failed = match output.status.code() {
            Some(0 | 3 | 8) => false,
            Some(4 | 5) => true,
            _ => bail!("the reader broke down: {}", String::from_utf8_lossy(&output.stderr)),
        };
        Ok((self.events()?, failed))
    }

    /// Runs any program, which is given a profile and a state folder. The taps pass everything on.
    pub(crate) fn run_any<T>(&self, program: impl FnOnce(&Path, &Path) -> T) -> Result<(Vec<Event>, T)> {
        let (_folder, profile) = self.written_profile()?;
        *self.pool.notes.lock() = Notes::starting_with(Arc::new(|_, request, _| Move::pass(request)));
        let outcome = program(&profile, self.state.path());
        Ok((self.events()?, outcome))
    }

    fn written_profile(&self) -> Result<(TempDir, PathBuf)> {
        let folder = tempfile::tempdir_in(self.stage.folder())?;
        let path = folder.path().join("reader.toml");
        lanternfold_node::settings::write(&path, self.profile.to_toml().as_bytes())?;
        Ok((folder, path))
    }

    /// Ends a visit, once the taps have seen the reader leave.
    fn events(&self) -> Result<Vec<Event>> {
        let mut open = self.pool.open.subscribe();
        let closed = async { timeout(CLOSING_LIMIT, open.wait_for(|&open| open == 0)).await.map(drop) };
        self.stage.runtime.block_on(closed).context("a reader's connection stayed open")?;
        Ok(std::mem::take(&mut *self.pool.notes.lock()).events)
    }
}
