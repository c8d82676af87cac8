//! The server's process, and the library around it: peers that only tell the head, relays and a librarian.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use lanternfold_net::gather::history::{Peers, Source, fetch_whole};
use lanternfold_net::transport::{Dialer, bind, serve};
use lanternfold_node::genesis::Genesis;
use lanternfold_node::settings::{NodeKeys, NodeSettings, create_folder, read_binary, read_toml, write, write_toml};
use lanternfold_protocol::catalog::{
    Commit, CommitAttempt, Head, History, Manifest, Move, Piece, Region, Stripe, Summary,
};
use lanternfold_protocol::messages::{GetPiece, GetStatus, Publish, Stage as StageCommit, State, Status};
use lanternfold_protocol::scanning::WorkerState;
use lanternfold_protocol::timing::RETRY_PAUSE;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Digest, Role, Roster, SealingKey, Signed, SigningKey};
use lanternfold_protocol::{AccessControl, Members, Membership};
use lanternfold_scheme::Slot;
use lanternfold_server::store::File;
use lanternfold_testbed::enlist;
use lanternfold_testbed::local::Process;
use parking_lot::Mutex;
use serde_json::json;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::Arguments;
use crate::peer::Peer;

pub struct Stage {
    /// The library as each relay sees it. The real server is share 0.
    pub relays: Vec<Arc<Members>>,
    pub sealing_key: SealingKey,
    /// At the first snapshot.
    pub summary: Summary,
    pub first: Arc<Manifest>,
    pub head: Mutex<Head>,
    pub workers: Mutex<Vec<Process>>,
    server: Process,
    librarian: (Arc<Members>, SigningKey),
    written: tokio::sync::Mutex<Written>,
    _folder: TempDir,
}

struct Written {
    newest: Arc<Manifest>,
    /// Up to that one's parent.
    history: History,
    stripes: Vec<Option<Stripe>>,
}

impl Stage {
    /// Prints how long the start took. Returns once the workers hold everything.
    pub async fn start(arguments: &Arguments) -> Result<Self> {
        let tenant = read_toml::<NodeKeys>(&arguments.plan.join("tenant.toml"))?.signing;
        let planned = read_binary::<Signed<Roster>>(&arguments.plan.join("roster"))?.open(&tenant.public())?;
        let head = read_binary::<Genesis>(&arguments.plan.join("genesis-bare"))?.head;
        let roles =
            [vec![Role::Server; planned.scheme.servers], vec![Role::Relay; arguments.relays], vec![Role::Librarian]];
        let roles = roles.concat();
        let listeners = roles.iter().map(|_| bind(([127, 0, 0, 1], 0).into())).collect::<Result<Vec<_>, _>>()?;
        let addresses = listeners.iter().map(TcpListener::local_addr).collect::<Result<Vec<_>, _>>()?;
        let nodes = Vec::from_iter(roles.into_iter().zip(addresses.iter().map(ToString::to_string)));
        let (roster, keys) = enlist("One share", planned.scheme, &nodes);
        let roster = Signed::new(&Roster { long_documents: true, ..roster }, &tenant);
        let mut others = Vec::new();
        for (listener, keys) in listeners.into_iter().zip(&keys).skip(1) {
            let (dialer, key) = (Arc::new(Dialer::new(keys.signing.clone(), None)), keys.signing.clone());
            let membership = Membership::new(tenant.public(), roster.clone(), dialer, |_: &_| Ok(()))?;
            others.push(membership.members());
            let access = AccessControl::new(membership, Arc::new(Peer(head)));
            tokio::spawn(async move { serve(listener, &key, access, std::future::pending()).await });
        }
        let librarian = (others.pop().expect("it was enlisted"), keys[keys.len() - 1].signing.clone());

        let folder = tempfile::tempdir_in(arguments.share.join(".."))?;
        let (dir, program) = (folder.path(), &arguments.program);
        let settings =
            NodeSettings { scan_threads: arguments.scan_threads, ..NodeSettings::new(tenant.public(), addresses[0]) };
        link_files(&arguments.share, &dir.join(&settings.data))?;
        write_toml(&dir.join(NodeSettings::FILE), &settings)?;
        write_toml(&dir.join(&settings.keys), &keys[0])?;
        write(&dir.join(&settings.roster), &encode(&roster))?;
        let workers = arguments.workers.start(dir, program)?;
        let mut server = Process::new(Role::Server, 0, addresses[0], dir, &dir.join("logs"), program);
        server.command = ["taskset", "--cpu-list", &arguments.cores].map(Into::into).into();
        server.command.extend([program.into(), "serve".into(), dir.into()]);
        server.start()?;
        let status = until_loaded(&mut server, &librarian.0, workers.len()).await?;

        let source = Peers::new(&librarian.0.servers[..1], 0);
        let (first, summary) = (source.outline(head.id).await?.0, fetch_whole::<Summary>(&source, head.id).await?);
        let written = Written { newest: first.clone(), history: History::default(), stripes: summary.stripes().into() };
        Ok(Self {
            relays: others.split_off(planned.scheme.servers - 1),
            sealing_key: status.sealing_key.context("a server that is ready offers a key")?.issue.key,
            summary,
            first,
            head: head.into(),
            workers: workers.into(),
            server,
            librarian,
            written: written.into(),
            _folder: folder,
        })
    }

    /// Adds a name, and gives one stripe of documents a new root. Its bytes stay, and so do the answers.
    pub async fn commit(&self) -> Result<()> {
        let (Written { newest, history, stripes }, (members, key)) = (&mut *self.written.lock().await, &self.librarian);
        let (number, server) = (rand::random_range(0..newest.size_of(Region::Documents)), &members.servers[0]);
        let stripe = stripes[number].as_mut().context("a founding leaves no stripe empty")?;
        let data = server.call(GetPiece::new(stripe.root, 0)).await?.data;
        let (attempt, digest) = (CommitAttempt { author: 1, count: newest.number }, Digest::of_piece(&data));
        let label = decode(&encode(&(attempt, number as u32, vec![digest; members.servers.len()])))?;
        let piece = Piece { label, data };
        stripe.root = piece.label.root();
        history.apply(newest)?;
        let manifest = Manifest::new(Commit {
            history: history.root(),
            number: newest.number + 1,
            parent: newest.id().manifest,
            attempt,
            stripes: vec![(number as u32, stripes[number].clone())],
            moves: vec![Move { key: rand::random::<u64>() | 1, from: None, to: Some(Slot(0)), is_redescribed: false }],
            ..Commit::clone(newest)
        });
        let head = Head::sign(&members.library, &manifest, key);
        server.call(StageCommit { manifest: manifest.bytes().clone(), pieces: vec![piece.into()] }).await?;
        server.call(Publish { head, is_settled: true }).await?;
        (*newest, *self.head.lock()) = (manifest.into(), head);
        Ok(())
    }

    /// The processor's seconds so far, for the server and for all workers: in all, and on the threads that scan.
    pub fn processor_seconds(&self) -> Result<BTreeMap<String, f64>> {
        let seconds = |folder: &Path| -> Result<f64> {
            let stat = fs::read_to_string(folder.join("stat"))?;
            let fields = stat.rsplit_once(") ").context("a process's statistics")?.1.split(' ');
            let ticks: f64 = fields.skip(11).take(2).map(str::parse::<f64>).sum::<Result<_, _>>()?;
            Ok(ticks / rustix::param::clock_ticks_per_second() as f64)
        };
        let mut totals = BTreeMap::new();
        for process in self.workers.lock().iter().chain([&self.server]) {
            let folder = Path::new("/proc").join(process.pid.to_string());
            *totals.entry(process.title.clone()).or_default() += seconds(&folder)?;
            for thread in fs::read_dir(folder.join("task"))?.flatten().map(|thread| thread.path()) {
                if fs::read_to_string(thread.join("comm")).is_ok_and(|name| name == "scan\n") {
                    *totals.entry(format!("{}_scan", process.title)).or_default() += seconds(&thread)?;
                }
            }
        }
        Ok(totals)
    }
}

/// A head is written over in place, and so is copied.
fn link_files(share: &Path, data: &Path) -> Result<()> {
    create_folder(data)?;
    for entry in fs::read_dir(share)? {
        let name = entry?.file_name();
        match name.to_str().and_then(File::parse) {
            Some(File::Head(_)) => _ = fs::copy(share.join(&name), data.join(&name))?,
            Some(_) => fs::hard_link(share.join(&name), data.join(&name))?,
            None => {}
        }
    }
    Ok(())
}

async fn until_loaded(server: &mut Process, members: &Members, workers: usize) -> Result<Status> {
    let (started, mut seconds) = (Instant::now(), BTreeMap::new());
    loop {
        ensure!(server.is_running(), "the server did not start: {}", server.last_words());
        if let Ok(status) = members.servers[0].call(GetStatus).await {
            let serving = status.scan.as_ref().map_or(0, |scan| scan.count(WorkerState::Serving));
            let is_ready = status.state == State::Ready;
            let phases = [
                ("catalog_s", status.applied > 0),
                ("plain_reads_s", is_ready),
                ("disk_checked_s", is_ready && status.missing_pieces == 0),
                ("long_documents_s", is_ready && serving == workers),
            ];
            for (phase, has_ended) in phases {
                match has_ended {
                    true => _ = seconds.entry(phase).or_insert(started.elapsed().as_millis() as f64 / 1e3),
                    false => _ = seconds.remove(phase),
                }
            }
            if seconds.len() == phases.len() {
                println!("{}", json!({ "start": seconds, "server_pid": server.pid }));
                return Ok(status);
            }
        }
        sleep(RETRY_PAUSE).await;
    }
}
