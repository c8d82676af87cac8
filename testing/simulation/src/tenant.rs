//! The tenant, who runs the product's own commands on a real folder, over the simulated network.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use lanternfold_node::settings::{create_folder, read_roster, write_binary, write_toml};
use lanternfold_operations::tenant::{Occasion, Surroundings, Tenant, Terms, Theft};
use lanternfold_protocol::trust::{Credential, Digest, Node, PublicKey, Role, Roster, Signed, SigningKey};
use lanternfold_protocol::{Link, Network};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::sleep;

use crate::library::Library;
use crate::network::Dialer;
use crate::outages::observe;
use crate::{dice, report};

/// As its messages advise, the tenant repeats a command that falls short.
const MOST_TRIES: usize = 120;

/// What the tenant has.
#[derive(Default)]
pub struct Office {
    /// Made for the first command, which most runs never come to.
    folder: std::sync::OnceLock<TempDir>,
    /// The folder's own lock would stop the simulation's one thread.
    turn: tokio::sync::Mutex<()>,
    /// Credentials that the folder has yet to record.
    unrecorded: Mutex<Vec<Credential>>,
    /// Whether `replace-root` has the folder, and has yet to read which credentials to keep.
    is_appointing: Mutex<bool>,
    /// How often a command has drawn by chance.
    draws: AtomicU64,
    /// Every root key that a command has made.
    pub roots: Mutex<Vec<SigningKey>>,
}

/// `tenant sign` and `tenant publish`, after this change to the description. New nodes start with the draft.
pub async fn change(library: &Arc<Library>, change: impl FnOnce(&mut Roster)) {
    with_folder(library, async |tenant| {
        let mut described = Roster::clone(&library.roster());
        change(&mut described);
        let (roster, _) = tenant.sign_as(described).expect("the tenant may make this change");
        library.start_new_nodes(&roster, &read_roster(&folder(library).join("roster"), &library.key()).unwrap().0);
        repeat(async || tenant.publish(false).await).await;
    })
    .await
}

/// Publishes a roster that differs only in the library's name.
pub async fn rename(library: &Arc<Library>) {
    change(library, |roster| roster.name = format!("simulated {}", roster.version)).await
}

/// Publishes a roster in which a new machine of this name holds that share.
pub async fn replace_server(library: &Arc<Library>, share: usize, name: &str) {
    change(library, |roster| roster.servers[share] = library.add_machine(name.into(), Role::Server).node()).await
}

/// `tenant revoke`.
pub async fn revoke(library: &Arc<Library>, key: PublicKey) {
    sign_and_publish(library, |tenant| tenant.revoke(&key.to_string())).await
}

/// The same for a librarian, with a pause between asking what the servers hold and telling them.
pub async fn revoke_around(library: &Arc<Library>, key: PublicKey, pause: impl Future<Output = ()>) {
    with_folder(library, async |tenant| {
        tenant.revoke(&key.to_string()).expect("it can be revoked");
        repeat(async || tenant.publish_one(false).await).await;
        tenant.endorse().await.expect("enough servers are up");
        pause.await;
        repeat(async || tenant.publish(false).await).await;
    })
    .await
}

/// The roster that the tenant is about to publish, if that does not turn the keys.
pub fn next_roster(library: &Library) -> Signed<Roster> {
    let (_, draft) = read_roster(&folder(library).join("roster"), &library.key()).unwrap();
    Signed::new(&Roster { is_draft: false, ..draft }, &library.root())
}

/// `tenant declare-loss`.
pub async fn declare_loss(library: &Arc<Library>) {
    sign_and_publish(library, Tenant::declare_loss).await
}

/// `tenant replace-root`.
pub async fn replace_root(library: &Arc<Library>, is_stolen: bool) {
    report::count("root keys replaced");
    with_a_new_root(library, is_stolen, async |tenant| _ = repeat(async || tenant.publish(false).await).await).await
}

/// The same, interrupted before any node has the new key's first roster. Returns that.
pub async fn appoint_a_new_root(library: &Arc<Library>, is_stolen: bool) -> Roster {
    with_a_new_root(library, is_stolen, async |_| {}).await;
    Roster::clone(&library.roster())
}

/// The same in a folder that is then lost, so that the next root key is of another chain.
pub async fn roster_of_another_root(library: &Arc<Library>) -> Signed<Roster> {
    let (lost, surroundings) = (first_folder(library), Arc::new(Simulated(library.clone())));
    let recovery = [lost.path().join("recovery.toml")];
    Tenant::replace_root(lost.path(), &recovery, None, Occasion::Routine, || Ok("passphrase".into()), surroundings)
        .await
        .unwrap();
    read_roster(&lost.path().join("roster"), &library.key()).unwrap().0
}

/// `tenant publish`, which finishes whatever was interrupted.
pub async fn publish(library: &Arc<Library>) {
    sign_and_publish(library, |_| Ok(())).await
}

/// The same, interrupted after the first of two rosters.
pub async fn publish_one(library: &Arc<Library>) {
    with_folder(library, async |tenant| _ = repeat(async || tenant.publish_one(false).await).await).await
}

/// Lengthens the folder's record by so many credentials that nobody holds. Issuing each would take minutes.
pub fn have_issued(library: &Arc<Library>, count: usize) {
    drop(open(library));
    let file = folder(library).join("issued.toml");
    let mut record = std::fs::read_to_string(&file).unwrap_or_default();
    record.extend((0..count).map(|number| {
        format!(
            "\n[[credential]]\nholder = 'somebody'\nkey = '{number:064x}'\nrole = 'reader'\n\
             expires_unix_seconds = {}\nretrievals_per_second = 1\ndigest = '{number:064x}'\n",
            i64::MAX
        )
    }));
    std::fs::write(file, record).unwrap();
}

/// Any command that signs a roster and publishes it at once.
pub async fn sign_and_publish(library: &Arc<Library>, sign: impl FnOnce(&Tenant) -> anyhow::Result<()>) {
    with_folder(library, async |tenant| {
        sign(tenant).expect("the tenant may sign this");
        repeat(async || tenant.publish(false).await).await;
    })
    .await
}

async fn with_folder(library: &Arc<Library>, command: impl AsyncFnOnce(&Tenant)) {
    let _turn = library.office.turn.lock().await;
    command(&open(library)).await;
    note_the_end(library);
}

async fn with_a_new_root(library: &Arc<Library>, is_stolen: bool, command: impl AsyncFnOnce(&Tenant)) {
    let _turn = library.office.turn.lock().await;
    let (dir, occasion) = (
        folder(library),
        if is_stolen { Occasion::Theft(Theft { abandon_writes: true, readmit: true }) } else { Occasion::Routine },
    );
    let replace = async || {
        drop(open(library));
        let (recovery, surroundings) = ([dir.join("recovery.toml")], Arc::new(Simulated(library.clone())));
        Tenant::replace_root(dir, &recovery, None, occasion, || Ok("passphrase".into()), surroundings).await
    };
    *library.office.is_appointing.lock() = true;
    let (tenant, _) = repeat(replace).await;
    *library.office.is_appointing.lock() = false;
    note_published(library);
    command(&tenant).await;
    note_the_end(library);
}

async fn repeat<T>(command: impl AsyncFn() -> anyhow::Result<T>) -> T {
    for _ in 1..MOST_TRIES {
        match command().await {
            Ok(outcome) => return outcome,
            Err(error) => tracing::info!("The tenant is told: {error:#}"),
        }
        report::count("tenant's commands repeated");
        sleep(Duration::from_millis(500)).await;
    }
    command().await.unwrap_or_else(|error| panic!("the tenant's command never succeeds: {error:#}"))
}

/// As that of a test library, whose own key is its first root key and its only recovery key.
fn first_folder(library: &Library) -> TempDir {
    let (folder, key) = (tempfile::tempdir().expect("there is room"), library.root());
    for file in ["tenant.toml", "recovery.toml"] {
        write_toml(&folder.path().join(file), &std::collections::BTreeMap::from([("signing", &key)])).unwrap();
    }
    create_folder(&folder.path().join("published")).unwrap();
    for file in ["roster", "published/first"] {
        write_binary(&folder.path().join(file), &Signed::new(&*library.roster(), &key)).unwrap();
    }
    folder
}

fn folder(library: &Library) -> &Path {
    library.office.folder.get_or_init(|| first_folder(library)).path()
}

fn open(library: &Arc<Library>) -> Tenant {
    open_and_record(library, folder(library)).within(Arc::new(Simulated(library.clone())))
}

fn open_and_record(library: &Library, dir: &Path) -> Tenant {
    let tenant = Tenant::open(dir).and_then(|it| it.unlock(|| Ok("passphrase".into()))).unwrap();
    for Credential { holder, key, role, retrievals_per_second, .. } in library.office.unrecorded.lock().drain(..) {
        tenant.issue(key, Terms { holder, role, lifetime: Duration::MAX, retrievals_per_second }).unwrap();
    }
    tenant
}

/// A real `issue` would wait for `replace-root`. Stories cannot, so theirs counts as having come just before it.
pub fn note_issued(library: &Library, credential: Credential) {
    library.office.unrecorded.lock().push(credential);
    if *library.office.is_appointing.lock() {
        let (dir, copy) = (folder(library), first_folder(library));
        ["tenant.toml", "issued.toml"]
            .iter()
            .for_each(|file| _ = std::fs::copy(dir.join(file), copy.path().join(file)));
        open_and_record(library, copy.path());
        std::fs::copy(copy.path().join("issued.toml"), dir.join("issued.toml")).unwrap();
    }
}

/// The checkers go by a roster from the moment that the folder has it as published.
fn note_published(library: &Library) {
    let (old, (_, new)) = (library.roster(), read_roster(&folder(library).join("roster"), &library.key()).unwrap());
    if new.version > old.version && !new.is_draft {
        tracing::info!("Roster {}", new.version);
        library.rosters.lock().push(new.into());
        library.outages.lock().outgoing_roster = Some(old);
        observe(library);
    }
}

fn note_the_end(library: &Library) {
    library.outages.lock().outgoing_roster = None;
    observe(library);
}

struct Simulated(Arc<Library>);

impl Surroundings for Simulated {
    fn new_key(&self) -> SigningKey {
        let key = SigningKey::from_seed(dice::array());
        self.0.office.roots.lock().push(key.clone());
        key
    }

    fn chance(&self) -> [u8; 32] {
        Digest::of(&self.0.office.draws.fetch_add(1, Relaxed).to_le_bytes()).0
    }

    fn unix_seconds(&self) -> u64 {
        0
    }

    fn dial(&self, vouch_for: &dyn Fn(PublicKey) -> Signed<Credential>) -> Arc<dyn Network> {
        let machine = self.0.machine_for(Role::Admin);
        let credential = Some(vouch_for(machine.key.public()));
        Arc::new(Watched(Dialer { library: self.0.clone(), process: machine.boot(), credential }))
    }
}

/// A command files a roster before it makes the links on which it offers it.
struct Watched(Dialer);

impl Network for Watched {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        note_published(&self.0.library);
        self.0.link(node)
    }
}
