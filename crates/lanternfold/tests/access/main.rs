//! Who gets in and how much they may take, tried on the sockets of real processes.

mod abuse;
mod front;
mod pdfs;
mod roles;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use indicatif::ProgressBar;
use lanternfold_client::{Client, Options};
use lanternfold_net::transport::Dialer;
use lanternfold_node::settings::{NodeKeys, NodeSettings, read_toml};
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{GetStatus, Request};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Credential, Node, Profile, Role, Roster, SealingKey, Signed, SigningKey};
use lanternfold_protocol::{Link, Network, Peer, Refusal};
use lanternfold_scheme::Settings;
use lanternfold_testbed::local::{Library, Plan, Process};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

const PROGRAM: &str = env!("CARGO_BIN_EXE_lanternfold");
const KINDS_OF_NODE: [Role; 3] = [Role::Server, Role::Relay, Role::Librarian];

/// A running library, and its tenant's key. Access control is the same at any size, so it has few servers.
struct Tenancy {
    library: Library,
    tenant: SigningKey,
    roster: Roster,
    _folder: TempDir,
}

/// A key, and what it shows to a node.
#[derive(Clone)]
struct Caller {
    key: SigningKey,
    credential: Option<Signed<Credential>>,
}

impl Tenancy {
    async fn start(documents: usize) -> Self {
        Self::start_with(documents, |_| {}).await
    }

    /// `prepare` may change each node before it runs.
    async fn start_with(documents: usize, prepare: impl Fn(&mut Process)) -> Self {
        let folder = if documents > 100 { folder_in_memory() } else { tempfile::tempdir() }.unwrap();
        let few = Settings { servers: 9, seats: 3, colluders: 2, silent: 1, lanes: 2, axes: 2, ..Settings::default() };
        // Where there are many documents, it is their names that matter.
        let scheme = Settings { slot_bytes: if documents > 100 { 64 } else { few.slot_bytes }, ..few };
        let plan = Plan { scheme: scheme.try_into().unwrap(), ..Plan::new(folder.path(), documents) };
        let (plan, progress) = (plan.on_free_ports().unwrap(), ProgressBar::hidden());
        let library = Library::start_with(plan, Path::new(PROGRAM), &progress, prepare).await.unwrap();
        let tenant = read_toml::<NodeKeys>(&folder.path().join("tenant.toml")).unwrap().signing;
        let roster = library.reader().unwrap().roster.open(&tenant.public()).unwrap();
        Self { library, tenant, roster, _folder: folder }
    }

    /// The first node of a role.
    fn node(&self, role: Role) -> &Node {
        self.roster.nodes().find(|&(other, _)| other == role).unwrap().1
    }

    /// A new person, or the last node of a role.
    fn caller(&self, role: Role) -> Caller {
        if role.is_person() {
            return self.person(role, |_| {});
        }
        let node = self.library.nodes.iter().rfind(|node| node.role == role).unwrap();
        Caller { key: NodeSettings::load(&node.settings).unwrap().load_keys().unwrap().signing, credential: None }
    }

    fn person(&self, role: Role, amend: impl FnOnce(&mut Credential)) -> Caller {
        let key = SigningKey::generate();
        let (holder, expires_unix_seconds) = ("Ada".into(), u64::MAX);
        let mut credential = Credential {
            charters: Default::default(),
            holder,
            key: key.public(),
            role,
            expires_unix_seconds,
            retrievals_per_second: 20,
            standing: 0,
        };
        amend(&mut credential);
        Caller { key, credential: Some(Signed::new(&credential, &self.tenant)) }
    }

    fn client(&self, Caller { key, credential }: Caller, direct: bool) -> Client {
        let profile = Profile { secret_key: key, credential: credential.unwrap(), ..self.library.reader().unwrap() };
        Client::open(&profile, Options { direct, ..Options::forgetful() }).unwrap()
    }

    async fn head(&self) -> Head {
        self.caller(Role::Reader).peer(self.node(Role::Server)).call(GetStatus).await.unwrap().head.unwrap()
    }

    /// Checks that no node has ended, and that somebody else can write, and read by either route.
    async fn assert_serves(&mut self) {
        let (generated, scheme) = (self.library.plan.generated, self.roster.scheme);
        for direct in [false, true] {
            let client = self.client(self.caller(Role::Writer), direct);
            client.put("new".parse().unwrap(), vec![direct.into()]).await.unwrap();
            assert_eq!(client.get(&"new".parse().unwrap()).await.unwrap().bytes, Some(vec![direct.into()]));
            assert!(client.get(&generated.name(0)).await.unwrap().bytes == Some(generated.document(&scheme, 0)));
        }
        assert!(self.library.nodes.iter_mut().all(|node| node.is_running()));
    }
}

impl Caller {
    fn dialer(&self) -> Dialer {
        Dialer::new(self.key.clone(), self.credential.clone())
    }

    fn peer(&self, node: &Node) -> Peer {
        Peer::new(node.clone(), Arc::new(self.dialer()))
    }

    fn link(&self, node: &Node) -> Arc<dyn Link> {
        self.dialer().link(node)
    }
}

/// If there is room. On a disk, making and deleting 200,000 small files takes minutes, and holds up other tests' writes.
fn folder_in_memory() -> std::io::Result<TempDir> {
    let has_room = rustix::fs::statvfs("/dev/shm").is_ok_and(|memory| memory.f_bavail * memory.f_frsize > 4 << 30);
    if has_room { tempfile::tempdir_in("/dev/shm") } else { tempfile::tempdir() }
}

/// Sends these bytes to a port, and returns all that comes before it hangs up.
async fn exchange(address: &str, request: &[u8]) -> Vec<u8> {
    let (mut stream, mut reply) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    _ = stream.write_all(request).await;
    _ = timeout(Duration::from_secs(60), stream.read_to_end(&mut reply)).await.expect("it hangs up");
    reply
}

async fn is_denied(link: &Arc<dyn Link>, request: impl Into<Request>) -> bool {
    match link.call(encode(&request.into()).into()).await {
        Err(refusal @ (Refusal::Unreachable | Refusal::Broken)) => panic!("no reply: {refusal}"),
        outcome => matches!(outcome, Err(Refusal::Denied(_))),
    }
}

async fn sealing_key_of(server: &Peer) -> SealingKey {
    server.call(GetStatus).await.unwrap().sealing_key.unwrap().issue.key
}
