use bytes::Bytes;
use lanternfold_protocol::catalog::{Commit, Manifest};
use lanternfold_protocol::messages::{Call, GetHeld, Held, Page, Request};
use lanternfold_protocol::timing::LINK_PATIENCE;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::{Health, Link};
use parking_lot::Mutex;

use super::*;

/// Stands for every node at once. All are ready under roster 2, and the first commit under that comes at `commit`.
#[derive(Clone)]
struct Nodes {
    commit: Instant,
    /// Those that run, but have yet to fetch their shards, and those that do not run.
    rebuilding: Arc<BTreeSet<PublicKey>>,
    stopped: Arc<BTreeSet<PublicKey>>,
    /// Those that have a head, and wait for others to confirm it.
    starting: Arc<BTreeSet<PublicKey>>,
    /// An address at which nobody listens.
    vacant: &'static str,
    /// Those of them whose disks lack a piece.
    unfilled: Arc<BTreeSet<PublicKey>>,
    /// Those that have a later head than the rest.
    ahead: Arc<BTreeSet<PublicKey>>,
    /// Librarians that have been blocked from their start, and so have signed nothing.
    blocked: Arc<BTreeSet<PublicKey>>,
    /// Those that have the manifest of the later head.
    staged: Arc<BTreeSet<PublicKey>>,
    /// Those that run, and lack a piece that they cannot rebuild.
    stuck: Arc<BTreeSet<PublicKey>>,
    /// Those that show this head.
    showing: Arc<BTreeMap<PublicKey, Head>>,
    /// Those whose packets vanish.
    cut_off: Arc<BTreeSet<PublicKey>>,
    /// Those that deny the tenant's credential.
    denying: Arc<BTreeSet<PublicKey>>,
    /// Those that give their status, and are gone before a roster comes.
    fading: Arc<BTreeSet<PublicKey>>,
    /// Those that were offered one.
    told: Arc<Mutex<BTreeSet<PublicKey>>>,
    /// With this they tell drafts, and refuse them.
    library: Option<PublicKey>,
    /// Each offer so far, and whether it was of a draft.
    offers: Arc<Mutex<Vec<(PublicKey, bool)>>>,
    /// The one that a link leads to.
    key: Option<PublicKey>,
    offered: Arc<Mutex<Option<Signed<Roster>>>>,
    /// Those that have another roster than the rest.
    holding: Arc<BTreeMap<PublicKey, (u64, Signed<Roster>)>>,
}

impl Nodes {
    fn committing_at(commit: Instant) -> Self {
        Self {
            commit,
            rebuilding: Arc::default(),
            stopped: Arc::default(),
            starting: Arc::default(),
            vacant: "",
            unfilled: Arc::default(),
            ahead: Arc::default(),
            blocked: Arc::default(),
            staged: Arc::default(),
            stuck: Arc::default(),
            showing: Arc::default(),
            cut_off: Arc::default(),
            denying: Arc::default(),
            fading: Arc::default(),
            told: Arc::default(),
            library: None,
            offers: Arc::default(),
            key: None,
            offered: Arc::default(),
            holding: Arc::default(),
        }
    }
}

impl Network for Nodes {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        let stopped = if node.address == self.vacant { Arc::new([node.key].into()) } else { self.stopped.clone() };
        Arc::new(Self { key: Some(node.key), stopped, ..self.clone() })
    }
}

#[async_trait::async_trait]
impl Link for Nodes {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        let is_among = |keys: &BTreeSet<_>| self.key.is_some_and(|key| keys.contains(&key));
        let own = self.key.and_then(|key| self.holding.get(&key));
        match decode(&request)? {
            _ if is_among(&self.stopped) => Err(Refusal::Unreachable),
            _ if is_among(&self.denying) => Err(Refusal::Denied("no".into())),
            _ if is_among(&self.cut_off) => {
                sleep(LINK_PATIENCE).await;
                Err(Refusal::Broken)
            }
            Request::GetStatus(_) if let Some(&(roster, _)) = own => {
                GetStatus::reply(Ok(Status { roster, applied: 1, ..Status::default() }))
            }
            Request::GetRoster(GetRoster { newer_than, .. }) if let Some((version, roster)) = own => {
                GetRoster::reply(Ok((*version > newer_than).then(|| roster.clone())))
            }
            Request::GetStatus(_) if is_among(&self.rebuilding) => {
                GetStatus::reply(Ok(Status { state: State::CatchingUp, roster: 2, ..Status::default() }))
            }
            Request::GetStatus(_) => {
                let (key, roster) = (SigningKey::generate(), if Instant::now() < self.commit { 1 } else { 2 });
                let mut head = Head::sign(&key.public(), &Manifest::new(Commit { roster, ..Commit::default() }), &key);
                head.id.number += u64::from(is_among(&self.ahead));
                let state = if is_among(&self.starting) { State::Starting } else { State::Ready };
                let state = if is_among(&self.stuck) { State::CatchingUp } else { state };
                let committed = Some(head.id);
                let head = self.key.and_then(|key| self.showing.get(&key).copied()).unwrap_or(head);
                let (state, head) = if is_among(&self.blocked) { (State::Blocked, None) } else { (state, Some(head)) };
                let applied = head.map_or(0, |head| head.number());
                GetStatus::reply(Ok(Status { state, roster: 2, head, applied, committed, ..Status::default() }))
            }
            Request::GetManifests(_) if is_among(&self.staged) => GetManifests::reply(Ok(Page(vec![Bytes::new()]))),
            Request::GetHeld(_) if is_among(&self.rebuilding) => Err(Refusal::Behind),
            Request::GetHeld(_) => {
                let id = SnapshotId { number: 1 + u64::from(is_among(&self.ahead)), ..SnapshotId::default() };
                let committed_under = if Instant::now() < self.commit && !is_among(&self.ahead) { 1 } else { 2 };
                GetHeld::reply(Ok(Held { id, committed_under, roster: 2, is_running: !is_among(&self.starting) }))
            }
            Request::GetManifests(_) => Err(Refusal::Missing),
            Request::GetLacking(_) => {
                GetLacking::reply(Ok(Lacking(vec![Digest::default(); is_among(&self.unfilled).into()])))
            }
            Request::OfferRoster(_) if is_among(&self.fading) => Err(Refusal::Unreachable),
            Request::OfferRoster(OfferRoster(roster)) => {
                let is_draft = self.library.is_some_and(|library| roster.open(&library).unwrap().is_draft);
                self.offers.lock().extend(self.key.map(|key| (key, is_draft)));
                if is_draft {
                    return Err(Refusal::Invalid("a draft".into()));
                }
                *self.offered.lock() = Some(roster);
                self.told.lock().extend(self.key);
                OfferRoster::reply(Ok(u64::MAX))
            }
            Request::GetRoster(_) => GetRoster::reply(Ok(self.offered.lock().clone())),
            other => panic!("the tenant sent {}", other.name()),
        }
    }

    fn health(&self) -> Health {
        Health::default()
    }
}

/// With the key of a test library, whose rosters need no charter.
fn test_tenant(dir: &std::path::Path) -> Tenant {
    let key = crate::tenant::KeyFile::Test { signing: SigningKey::generate() };
    lanternfold_node::settings::write_toml(&dir.join("tenant.toml"), &key).unwrap();
    std::fs::create_dir(dir.join(PUBLISHED)).unwrap();
    Tenant::open(dir).unwrap().unlock(|| unreachable!()).unwrap()
}

/// Publishes roster 3, which retires cell 0 in favour of the cell that roster 2 added. Also says if any node got it.
async fn retire_when_the_commit_comes_after(wait: Duration) -> (Result<Published>, bool) {
    let dir = tempfile::tempdir().unwrap();
    let tenant = test_tenant(dir.path());
    let roles = std::iter::repeat_n(Role::Server, 80).chain([Role::Librarian]);
    let nodes: Vec<_> = roles.map(|role| (role, "host:1".into())).collect();
    let mut both = Roster { version: 2, ..lanternfold_testbed::enlist("Test", Default::default(), &nodes).0 };
    both.cells[1].since = 2;
    tenant.release(&both).unwrap();
    tenant.draft(&Roster { version: 3, cells: both.cells[1..].to_vec(), ..both }).unwrap();

    let nodes = Nodes::committing_at(Instant::now() + wait);
    (tenant.publish_through(Arc::new(nodes.clone()), false).await, nodes.offered.lock().is_some())
}

#[tokio::test(start_paused = true)]
async fn a_cell_can_be_retired_right_after_its_successor_became_ready() {
    let (outcome, _) = retire_when_the_commit_comes_after(Duration::from_secs(1)).await;
    assert_eq!(outcome.unwrap().reached, 41);
}

#[tokio::test(start_paused = true)]
async fn a_cell_is_not_retired_for_a_successor_that_no_commit_lets_speak() {
    let (outcome, was_offered) = retire_when_the_commit_comes_after(Duration::from_secs(60)).await;
    assert!(outcome.is_err_and(|error| error.to_string().contains("cell 0 cannot retire")) && !was_offered);
}

#[tokio::test(start_paused = true)]
async fn servers_that_are_cut_off_are_waited_for_once_in_each_of_three_rounds() {
    let dir = tempfile::tempdir().unwrap();
    let tenant = test_tenant(dir.path());
    let roles = std::iter::repeat_n(Role::Server, 40).chain([Role::Librarian]);
    let nodes: Vec<_> = roles.map(|role| (role, "host:1".into())).collect();
    let old = Roster { version: 2, ..lanternfold_testbed::enlist("Test", Default::default(), &nodes).0 };
    tenant.release(&old).unwrap();
    tenant.draft(&Roster { version: 3, ..old.clone() }).unwrap();

    let (cut_off, began) = (old.cells[0].servers[..6].iter().map(|server| server.key), Instant::now());
    let nodes = Nodes { cut_off: Arc::new(cut_off.collect()), ..Nodes::committing_at(began) };
    assert_eq!(tenant.publish_through(Arc::new(nodes), false).await.unwrap().unreached.len(), 6);
    assert_eq!(began.elapsed(), 3 * LINK_PATIENCE);
}

/// Publishes a roster that replaces the first 6 servers, while the last ones have yet to fetch their shards.
async fn replace_six(rebuilding: usize, old_ones_run: bool, gone: bool) -> Result<(), String> {
    let dir = tempfile::tempdir().unwrap();
    let tenant = test_tenant(dir.path());
    let roles = std::iter::repeat_n(Role::Server, 40).chain([Role::Librarian]);
    let nodes: Vec<_> = roles.map(|role| (role, "host:1".into())).collect();
    let old = Roster { version: 2, ..lanternfold_testbed::enlist("Test", Default::default(), &nodes).0 };
    let mut new = Roster { version: 3, ..old.clone() };
    new.cells[0].servers[..6].iter_mut().for_each(|server| server.key = SigningKey::generate().public());
    tenant.release(&old).unwrap();
    tenant.draft(&new).unwrap();

    let keys = |servers: &[Node]| servers.iter().map(|server| server.key).collect::<BTreeSet<_>>();
    let (old, new) = (&old.cells[0].servers, &new.cells[0].servers);
    let nodes = Nodes {
        rebuilding: Arc::new(&keys(&new[..6]) | &keys(&new[40 - rebuilding..])),
        stopped: Arc::new(keys(if old_ones_run { &[] } else { &old[..6] })),
        ..Nodes::committing_at(Instant::now())
    };
    let outcome = tenant.publish_through(Arc::new(nodes.clone()), gone).await;
    assert_eq!(outcome.is_ok(), nodes.offered.lock().is_some());
    outcome.map(drop).map_err(|error| error.to_string())
}

#[tokio::test(start_paused = true)]
async fn servers_are_not_replaced_while_earlier_replacements_hold_nothing() {
    assert_eq!(replace_six(0, true, false).await, Ok(()));
    for old_ones_run in [true, false] {
        assert!(replace_six(6, old_ones_run, false).await.unwrap_err().contains("only 28 servers that hold"));
    }
}

#[tokio::test(start_paused = true)]
async fn servers_that_are_gone_for_good_are_replaced_while_the_others_can_rebuild_them() {
    assert_eq!(replace_six(10, false, true).await, Ok(()));
    assert!(replace_six(11, false, true).await.is_err());
    assert!(replace_six(1, true, true).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn four_shares_and_the_relays_cannot_keep_the_root_key_from_being_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let roles = std::iter::repeat_n(Role::Server, 80).chain([Role::Relay, Role::Librarian]);
    let nodes: Vec<_> = roles.map(|role| (role, "host:1".into())).collect();
    let (tenant, roster) = (test_tenant(dir.path()), lanternfold_testbed::enlist("Test", Default::default(), &nodes).0);
    for (shares, goes_on) in [(4, true), (5, false)] {
        let denying = roster.cells.iter().flat_map(|cell| &cell.servers[..shares]).chain(&roster.relays);
        let denying = Arc::new(denying.map(|node| node.key).collect());
        let network: Arc<dyn Network> = Arc::new(Nodes { denying, ..Nodes::committing_at(Instant::now()) });
        assert_eq!(tenant.unknown_roster(&network, &roster).await.is_ok(), goes_on);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_at_a_servers_old_address_does_not_show_that_it_runs_at_its_new_one() {
    for (moved, goes_on) in [(6, true), (7, false)] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, mut roster) = tenant_of(dir.path(), 40);
        roster.cells[0].servers[..moved].iter_mut().for_each(|server| server.address = "mistyped:1".into());
        tenant.draft(&Roster { version: 3, ..roster }).unwrap();
        let nodes = Nodes { vacant: "mistyped:1", ..Nodes::committing_at(Instant::now()) };
        assert_eq!(tenant.publish_through(Arc::new(nodes.clone()), false).await.is_ok(), goes_on);
        assert_eq!(nodes.offered.lock().is_some(), goes_on);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_root_key_does_not_go_back_to_more_replaced_servers_than_may_be_down() {
    for (replaced, are_off, left_behind) in [(6, true, vec![]), (7, true, vec![0]), (7, false, vec![])] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, ours) = tenant_of(dir.path(), 40);
        let mut later = Roster { version: 4, ..ours.clone() };
        later.cells[0].servers[..replaced].iter_mut().for_each(|server| server.key = SigningKey::generate().public());
        let held = (later.version, Signed::new(&later, tenant.key()));
        let holding = Arc::new(ours.nodes().chain(later.nodes()).map(|(_, node)| (node.key, held.clone())).collect());
        let stopped = keys_of(if are_off { &ours.cells[0].servers[..replaced] } else { &[] });
        let network: Arc<dyn Network> = Arc::new(Nodes { holding, stopped, ..Nodes::committing_at(Instant::now()) });
        assert_eq!(tenant.unknown_roster(&network, &ours).await.unwrap().left_behind, left_behind);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_root_key_does_not_go_back_to_more_old_addresses_than_servers_may_be_down() {
    for (moved, left_behind) in [(6, vec![]), (7, vec![0])] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, mut ours) = tenant_of(dir.path(), 40);
        let held = (4, Signed::new(&Roster { version: 4, ..ours.clone() }, tenant.key()));
        let holding = Arc::new(ours.nodes().map(|(_, node)| (node.key, held.clone())).collect());
        ours.cells[0].servers[..moved].iter_mut().for_each(|server| server.address = "former:1".into());
        let nodes = Nodes { holding, vacant: "former:1", ..Nodes::committing_at(Instant::now()) };
        let network: Arc<dyn Network> = Arc::new(nodes);
        assert_eq!(tenant.unknown_roster(&network, &ours).await.unwrap().left_behind, left_behind);
    }
}

fn keys_of(servers: &[Node]) -> Arc<BTreeSet<PublicKey>> {
    Arc::new(servers.iter().map(|server| server.key).collect())
}

/// Has published roster 2, with this many servers.
fn tenant_of(dir: &std::path::Path, servers: usize) -> (Tenant, Roster) {
    let roles = std::iter::repeat_n(Role::Server, servers).chain([Role::Librarian]);
    let nodes: Vec<_> = roles.map(|role| (role, "host:1".into())).collect();
    let roster = Roster { version: 2, ..lanternfold_testbed::enlist("Test", Default::default(), &nodes).0 };
    let tenant = test_tenant(dir);
    tenant.release(&roster).unwrap();
    (tenant, roster)
}

#[tokio::test(start_paused = true)]
async fn a_cell_that_an_interrupted_command_did_not_tell_is_told_before_any_later_roster_is_in_force() {
    let dir = tempfile::tempdir().unwrap();
    let (tenant, both) = tenant_of(dir.path(), 80);
    let (retiring, all_up) = (keys_of(&both.cells[0].servers), || Nodes::committing_at(Instant::now()));
    tenant.draft(&Roster { version: 3, cells: both.cells[1..].to_vec(), ..both }).unwrap();
    assert!(tenant.publish_through(Arc::new(Nodes { fading: retiring.clone(), ..all_up() }), false).await.is_err());
    assert_eq!(tenant.in_force().unwrap().1.version, 3);
    let handed_out = lanternfold_node::settings::read_roster(&dir.path().join("roster"), &tenant.library());
    assert!(handed_out.unwrap().1.is_draft);

    tenant.revoke(&SigningKey::generate().public().to_string()).unwrap();
    let nodes = Nodes { stopped: retiring.clone(), ..all_up() };
    assert!(tenant.publish_through(Arc::new(nodes.clone()), false).await.is_err() && nodes.told.lock().is_empty());
    let nodes = all_up();
    tenant.publish_through(Arc::new(nodes.clone()), false).await.unwrap();
    assert!(nodes.told.lock().is_superset(&retiring));

    // From then on they may be switched off.
    tenant.revoke(&SigningKey::generate().public().to_string()).unwrap();
    tenant.publish_through(Arc::new(Nodes { stopped: retiring, ..all_up() }), false).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_lost_cell_can_be_retired_while_the_other_waits_to_hear_from_it() {
    for (is_lost, gone) in [(true, true), (true, false), (false, true)] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, both) = tenant_of(dir.path(), 80);
        let stopped = keys_of(if is_lost { &both.cells[0].servers } else { &[] });
        let nodes =
            Nodes { stopped, starting: keys_of(&both.cells[1].servers), ..Nodes::committing_at(Instant::now()) };
        tenant.draft(&Roster { version: 3, cells: both.cells[1..].to_vec(), ..both }).unwrap();
        assert_eq!(tenant.publish_through(Arc::new(nodes), gone).await.is_ok(), is_lost && gone);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_cell_is_not_retired_for_a_waiting_one_that_could_not_rebuild_its_pieces() {
    for unfilled in [16, 17] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, both) = tenant_of(dir.path(), 80);
        let nodes = Nodes {
            stopped: keys_of(&both.cells[0].servers),
            starting: keys_of(&both.cells[1].servers),
            unfilled: keys_of(&both.cells[1].servers[..unfilled]),
            ..Nodes::committing_at(Instant::now())
        };
        tenant.draft(&Roster { version: 3, cells: both.cells[1..].to_vec(), ..both }).unwrap();
        assert_eq!(tenant.publish_through(Arc::new(nodes), true).await.is_ok(), unfilled == 16);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_cell_is_retired_for_one_of_old_copies_only_if_the_tenant_accepts_the_loss() {
    // Four may lie.
    for (current, accepts, goes_on) in [(24, false, true), (23, false, false), (23, true, true), (4, false, true)] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, both) = tenant_of(dir.path(), 80);
        let nodes = Nodes {
            stopped: keys_of(&both.cells[0].servers),
            starting: keys_of(&both.cells[1].servers),
            ahead: keys_of(&both.cells[1].servers[..current]),
            ..Nodes::committing_at(Instant::now())
        };
        tenant.draft(&Roster { version: 3, cells: both.cells[1..].to_vec(), ..both }).unwrap();
        let outcome = tenant.accepting_losses(accepts).publish_through(Arc::new(nodes), true).await;
        assert_eq!(outcome.is_ok(), goes_on, "{current} are current");
        assert!(outcome.err().is_none_or(|error| error.to_string().contains("--accept-losses")));
    }
}

#[tokio::test(start_paused = true)]
async fn servers_that_were_replaced_without_being_told_are_counted_over_all_rosters() {
    let dir = tempfile::tempdir().unwrap();
    let (tenant, first) = tenant_of(dir.path(), 40);
    let mut roster = first.clone();
    for round in 1..=3 {
        let replaced = &mut roster.cells[0].servers[6 * (round - 1)..6 * round];
        replaced.iter_mut().for_each(|server| server.key = SigningKey::generate().public());
        roster.version += 1;
        tenant.draft(&roster).unwrap();
        let stopped = keys_of(&first.cells[0].servers[..6 * round]);
        let nodes = || Arc::new(Nodes { stopped: stopped.clone(), ..Nodes::committing_at(Instant::now()) });
        if round == 3 {
            let outcome = tenant.publish_through(nodes(), false).await;
            assert!(outcome.is_err_and(|error| error.to_string().contains("18 servers of cell 0 cannot be told")));
        }
        tenant.publish_through(nodes(), round == 3).await.unwrap();
    }
}

/// Its versions would overtake the real ones, and then nothing would show that its servers have been retired.
#[tokio::test(start_paused = true)]
async fn a_folder_that_reaches_no_node_files_no_roster() {
    let dir = tempfile::tempdir().unwrap();
    let (tenant, roster) = tenant_of(dir.path(), 40);
    let (key, all_up) = (SigningKey::generate().public(), || Nodes::committing_at(Instant::now()));
    let stopped = Arc::new(roster.nodes().map(|(_, node)| node.key).collect());
    tenant.revoke(&key.to_string()).unwrap();
    assert!(tenant.publish_through(Arc::new(Nodes { stopped, ..all_up() }), false).await.is_err());
    assert_eq!(tenant.in_force().unwrap().1.version, 2);

    tenant.publish_through(Arc::new(all_up()), false).await.unwrap();
    assert!(tenant.in_force().unwrap().1.revoked.contains(&key));
}

/// So many servers may have been retired without being told, and a librarian that is removed is never told.
#[tokio::test(start_paused = true)]
async fn a_folder_that_reaches_only_nodes_that_may_not_know_of_their_retirement_files_no_roster() {
    for (running, version) in [(0, 2), (1, 2), (16, 2), (17, 3)] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, roster) = tenant_of(dir.path(), 80);
        let stopped = roster.cells.iter().flat_map(|cell| &cell.servers[running..]).map(|node| node.key);
        let nodes = Nodes { stopped: Arc::new(stopped.collect()), ..Nodes::committing_at(Instant::now()) };
        tenant.revoke(&SigningKey::generate().public().to_string()).unwrap();
        assert!(tenant.publish_through(Arc::new(nodes), false).await.is_err());
        assert_eq!(tenant.in_force().unwrap().1.version, version, "with {running} of each cell running");
    }
}

#[tokio::test(start_paused = true)]
async fn a_thiefs_machines_hold_up_no_roster_for_long_however_many_never_reply() {
    let dir = tempfile::tempdir().unwrap();
    let (tenant, roster) = tenant_of(dir.path(), 40);
    let machine = |_| Node { address: "loot:1".into(), key: SigningKey::generate().public() };
    let strangers: Vec<_> = (0..8 * NODES_AT_ONCE).map(machine).collect();
    crate::tenant::departures::add_strangers(dir.path(), strangers.iter().cloned().collect()).unwrap();
    tenant.draft(&Roster { version: 3, ..roster }).unwrap();

    let began = Instant::now();
    let nodes = || Arc::new(Nodes { cut_off: keys_of(&strangers), ..Nodes::committing_at(began) });
    assert_eq!(tenant.publish_through(nodes(), false).await.unwrap().strangers.len(), strangers.len());
    assert_eq!(began.elapsed(), NODE_PATIENCE);
    assert!(tenant.publish_through(nodes(), true).await.unwrap().strangers.is_empty());
}

/// The one server that hears from the tenant is hostile, and hands a librarian what it was sent.
#[tokio::test(start_paused = true)]
async fn nothing_that_would_retire_a_cell_leaves_the_tenant_until_that_cell_has_been_told() {
    let dir = tempfile::tempdir().unwrap();
    let (tenant, both) = tenant_of(dir.path(), 80);
    tenant.draft(&Roster { version: 3, cells: both.cells[1..].to_vec(), ..both.clone() }).unwrap();
    let nodes = Nodes { fading: keys_of(&both.cells[0].servers[1..]), ..Nodes::committing_at(Instant::now()) };
    assert!(tenant.publish_through(Arc::new(nodes.clone()), false).await.is_err());

    let sent = nodes.offered.lock().clone().expect("the hostile server was told");
    let librarian = Membership::new(tenant.library(), Signed::new(&both, tenant.key()), Arc::new(nodes), |_| Ok(()));
    assert!(librarian.unwrap().offer(sent).is_err(), "a librarian would stop waiting for the cell");
}

/// Cell 0 holds roster 3, which added cell 1. Roster 4 retired it, and only cell 1 knows.
#[tokio::test(start_paused = true)]
async fn a_cell_that_is_named_only_in_a_later_roster_is_asked_whether_ours_was_retired() {
    let dir = tempfile::tempdir().unwrap();
    let (tenant, both) = tenant_of(dir.path(), 80);
    let with = |version, cells: &[Cell]| Roster { version, cells: cells.to_vec(), ..both.clone() };
    let (ours, added) = (with(2, &both.cells[..1]), with(3, &both.cells));
    for (second, left_behind) in [(&added, vec![]), (&with(4, &both.cells[1..]), vec![0])] {
        let held = both.cells.iter().zip([&added, second]).flat_map(|(cell, roster)| {
            let signed = Signed::new(roster, tenant.key());
            cell.servers.iter().map(move |server| (server.key, (roster.version, signed.clone())))
        });
        let nodes = Nodes { holding: Arc::new(held.collect()), ..Nodes::committing_at(Instant::now()) };
        let unknown = tenant.unknown_roster(&(Arc::new(nodes.clone()) as Arc<dyn Network>), &ours).await.unwrap();
        assert_eq!((unknown.left_behind, unknown.unheard), (left_behind, vec![]));

        // Nobody can tell while it is down, whether or not the backup has it.
        let network: Arc<dyn Network> = Arc::new(Nodes { stopped: keys_of(&both.cells[1].servers[..17]), ..nodes });
        for backup in [&ours, &added].into_iter().filter(|_| second.version == 3) {
            assert_eq!(tenant.unknown_roster(&network, backup).await.unwrap().unheard, [1]);
        }
    }
}

/// They got a notice, and the roster that retired them never followed. A folder from before that must not bring them back.
#[tokio::test(start_paused = true)]
async fn a_folder_that_reaches_only_servers_with_a_notice_that_it_never_sent_files_no_roster() {
    let dir = tempfile::tempdir().unwrap();
    let (tenant, ours) = tenant_of(dir.path(), 40);
    let holding = |roster: &Roster| {
        let held = (roster.version, Signed::new(roster, tenant.key()));
        let holding = Arc::new(ours.cells[0].servers.iter().map(|server| (server.key, held.clone())).collect());
        Arc::new(Nodes { holding, stopped: keys_of(&ours.librarians), ..Nodes::committing_at(Instant::now()) })
    };
    let cells = tenant_of(tempfile::tempdir().unwrap().path(), 40).1.cells;
    let moved = Roster { version: 4, cells, ..ours.clone() };
    let notice = moved.notice_to(ours.cells[0].servers.iter().map(|server| server.key));
    for version in 3..=5 {
        tenant.draft(&Roster { version, ..ours.clone() }).unwrap();
        assert!(tenant.publish_through(holding(&notice), false).await.is_err());
        assert_eq!(tenant.in_force().unwrap().1.version, 2);
    }

    // A folder that is only signing again what they have goes on.
    assert_eq!(tenant.publish_through(holding(&tenant.signed().unwrap()), false).await.unwrap().reached, 40);
}

/// Whether `publish --gone` retires cell 0, which is lost, for cell 1, which waits for it.
async fn retires_for_a_waiting_cell(change: impl FnOnce(&mut Nodes, &Roster, &Tenant)) -> bool {
    let dir = tempfile::tempdir().unwrap();
    let (tenant, both) = tenant_of(dir.path(), 80);
    let mut nodes = Nodes {
        stopped: keys_of(&both.cells[0].servers),
        starting: keys_of(&both.cells[1].servers),
        blocked: keys_of(&both.librarians),
        ..Nodes::committing_at(Instant::now())
    };
    change(&mut nodes, &both, &tenant);
    tenant.draft(&Roster { version: 3, cells: both.cells[1..].to_vec(), ..both }).unwrap();
    let outcome = tenant.publish_through(Arc::new(nodes.clone()), true).await;
    assert_eq!(outcome.is_ok(), nodes.offered.lock().is_some());
    outcome.inspect_err(|error| assert!(error.to_string().contains("--accept-losses"))).is_ok()
}

/// All 40 servers of the cell that waits are from old copies, unless they have the register's commit staged.
#[tokio::test(start_paused = true)]
async fn a_lost_cell_is_not_retired_for_one_that_is_older_than_the_register() {
    for (staged, goes_on) in [(0, false), (23, false), (24, true)] {
        let retires = retires_for_a_waiting_cell(|nodes, both, _| {
            (nodes.ahead, nodes.staged) = (keys_of(&both.librarians), keys_of(&both.cells[1].servers[..staged]));
        });
        assert_eq!(retires.await, goes_on, "{staged} have it staged");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_cell_is_not_retired_for_a_waiting_one_while_no_librarian_shows_its_register() {
    assert!(retires_for_a_waiting_cell(|_, _, _| {}).await);
    assert!(!retires_for_a_waiting_cell(|nodes, both, _| nodes.cut_off = keys_of(&both.librarians)).await);
}

/// The register is an old copy too.
#[tokio::test(start_paused = true)]
async fn one_valid_head_shows_that_a_waiting_cell_is_old_and_a_forged_one_does_not() {
    for is_forged in [false, true] {
        let retires = retires_for_a_waiting_cell(|nodes, both, tenant| {
            let (id, forger) = (SnapshotId { number: 9, ..SnapshotId::default() }, SigningKey::generate());
            let head = Head::sign_for(&tenant.library(), id, 2, if is_forged { &forger } else { tenant.key() });
            nodes.showing = Arc::new([(both.cells[1].servers[0].key, head)].into());
        });
        assert_eq!(retires.await, is_forged);
    }
}

#[tokio::test(start_paused = true)]
async fn the_only_librarian_that_answers_is_not_moved_to_an_address_where_none_does() {
    for (address, is_down, goes_on) in [("mistyped:1", false, false), ("other:1", false, true), ("other:1", true, true)]
    {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, mut roster) = tenant_of(dir.path(), 40);
        roster.librarians[0].address = address.into();
        let stopped = keys_of(if is_down { &roster.librarians } else { &[] });
        tenant.draft(&Roster { version: 3, ..roster }).unwrap();
        let nodes = Nodes { vacant: "mistyped:1", stopped, ..Nodes::committing_at(Instant::now()) };
        assert_eq!(tenant.publish_through(Arc::new(nodes.clone()), false).await.is_ok(), goes_on);
        assert_eq!(nodes.offered.lock().is_some(), goes_on);
    }
}

#[tokio::test(start_paused = true)]
async fn a_retirement_can_be_published_again_with_its_cell_off_once_that_has_been_told() {
    for was_told in [true, false] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, both) = tenant_of(dir.path(), 80);
        let (retiring, all_up) = (keys_of(&both.cells[0].servers), || Nodes::committing_at(Instant::now()));
        tenant.draft(&Roster { version: 3, cells: both.cells[1..].to_vec(), ..both }).unwrap();
        let fading = if was_told { Arc::default() } else { retiring.clone() };
        assert_eq!(tenant.publish_through(Arc::new(Nodes { fading, ..all_up() }), false).await.is_ok(), was_told);
        let again = tenant.publish_through(Arc::new(Nodes { stopped: retiring, ..all_up() }), false).await;
        assert_eq!(again.is_ok(), was_told);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_cell_is_retired_for_as_few_waiting_servers_as_can_rebuild_the_rest() {
    for (lost, unfilled, goes_on) in [(7, 0, true), (16, 0, true), (17, 0, false), (7, 9, true), (7, 10, false)] {
        let retires = retires_for_a_waiting_cell(|nodes, both, _| {
            nodes.cut_off = keys_of(&both.cells[1].servers[..lost]);
            nodes.unfilled = keys_of(&both.cells[1].servers[40 - unfilled..]);
        });
        assert_eq!(retires.await, goes_on, "{lost} are lost, and {unfilled} lack a piece");
    }
}

#[tokio::test(start_paused = true)]
async fn a_tenant_who_accepts_losses_retires_a_lost_cell_for_one_that_runs_and_lacks_a_stripe() {
    for (is_lost, accepts) in [(true, true), (true, false), (false, true)] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, both) = tenant_of(dir.path(), 80);
        let stopped = keys_of(if is_lost { &both.cells[0].servers } else { &[] });
        let stuck = keys_of(&both.cells[1].servers[..17]);
        let nodes = Nodes { stopped, stuck, ..Nodes::committing_at(Instant::now()) };
        tenant.draft(&Roster { version: 3, cells: both.cells[1..].to_vec(), ..both }).unwrap();
        let outcome = tenant.accepting_losses(accepts).publish_through(Arc::new(nodes), true).await;
        assert_eq!(outcome.is_ok(), is_lost && accepts);
    }
}

#[tokio::test(start_paused = true)]
async fn a_tenant_who_accepts_losses_replaces_gone_servers_of_a_cell_that_lacks_a_stripe() {
    for (are_gone, accepts) in [(true, true), (true, false), (false, true)] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, old) = tenant_of(dir.path(), 40);
        let mut new = Roster { version: 3, ..old.clone() };
        new.cells[0].servers[..6].iter_mut().for_each(|server| server.key = SigningKey::generate().public());
        tenant.draft(&new).unwrap();
        let nodes = Nodes {
            stopped: keys_of(&old.cells[0].servers[if are_gone { 0 } else { 6 }..11]),
            rebuilding: keys_of(&new.cells[0].servers[..6]),
            stuck: keys_of(&new.cells[0].servers[34..]),
            ..Nodes::committing_at(Instant::now())
        };
        let outcome = tenant.accepting_losses(accepts).publish_through(Arc::new(nodes), true).await;
        assert_eq!(outcome.is_ok(), are_gone && accepts);
    }
}

/// Cell 0 is a commit ahead, and 6 of it are down. With one empty disk more it cannot say so.
#[tokio::test(start_paused = true)]
async fn no_snapshot_is_endorsed_on_the_word_of_a_cell_that_waits_for_another() {
    for (empty, waits, accepts, endorsed) in
        [(0, true, false, Some(2)), (1, true, false, None), (1, true, true, Some(1)), (1, false, false, Some(1))]
    {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, both) = tenant_of(dir.path(), 80);
        let (sound, other) = (&both.cells[0].servers, &both.cells[1].servers);
        let nodes = Nodes {
            ahead: keys_of(sound),
            stopped: keys_of(&sound[..6]),
            rebuilding: keys_of(&sound[40 - empty..]),
            starting: Arc::new(&*keys_of(sound) | &*keys_of(if waits { other } else { &[] })),
            ..Nodes::committing_at(Instant::now())
        };
        let tenant = tenant.accepting_losses(accepts);
        assert_eq!(tenant.endorse(Arc::new(nodes)).await.is_ok(), endorsed.is_some());
        assert_eq!(tenant.signed().unwrap().endorsement.map(|it| it.head.number()), endorsed);
    }
}

/// Whether cell 1, which roster 2 added, is retired for cell 0, which says that it is ready.
async fn retires_for_a_ready_cell(gone: bool, accepts: bool, change: impl FnOnce(&mut Nodes, &Roster)) -> bool {
    let dir = tempfile::tempdir().unwrap();
    let (tenant, mut both) = tenant_of(dir.path(), 80);
    (both.cells[0].since, both.cells[1].since) = (1, 2);
    tenant.release(&both).unwrap();
    let stopped = keys_of(if gone { &both.cells[1].servers } else { &[] });
    let mut nodes = Nodes { stopped, ..Nodes::committing_at(Instant::now()) };
    change(&mut nodes, &both);
    tenant.draft(&Roster { version: 3, cells: both.cells[..1].to_vec(), ..both }).unwrap();
    let outcome = tenant.accepting_losses(accepts).publish_through(Arc::new(nodes.clone()), gone).await;
    assert_eq!(outcome.is_ok(), nodes.offered.lock().is_some());
    outcome.inspect_err(|error| assert!(error.to_string().contains("old copies"), "{error}")).is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_cell_is_not_retired_for_a_ready_one_that_is_older_than_the_register() {
    for (gone, accepts, staged, goes_on) in [
        (true, false, 0, false),
        (true, false, 23, false),
        (true, false, 24, true),
        (true, true, 0, true),
        (false, false, 33, false),
        (false, false, 34, true),
    ] {
        let retires = retires_for_a_ready_cell(gone, accepts, |nodes, both| {
            (nodes.ahead, nodes.staged) = (keys_of(&both.librarians), keys_of(&both.cells[0].servers[..staged]));
        });
        assert_eq!(retires.await, goes_on, "{staged} have it staged");
    }
}

#[tokio::test(start_paused = true)]
async fn a_cell_with_no_commit_since_the_lost_one_was_added_needs_a_librarians_word() {
    for (has_commit, has_librarian) in [(false, false), (false, true), (true, false)] {
        let retires = retires_for_a_ready_cell(true, false, |nodes, both| {
            nodes.commit += Duration::from_secs(if has_commit { 0 } else { 3600 });
            nodes.cut_off = keys_of(if has_librarian { &[] } else { &both.librarians });
        });
        assert_eq!(retires.await, has_commit || has_librarian);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cell_counts_as_lost_when_too_few_of_it_run_to_rebuild_the_rest() {
    for (running, accepts, goes_on) in [(21, true, true), (23, true, true), (24, true, false), (23, false, false)] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, both) = tenant_of(dir.path(), 80);
        let (stopped, stuck) = (keys_of(&both.cells[0].servers[running..]), keys_of(&both.cells[1].servers[..17]));
        let nodes = Nodes { stopped, stuck, ..Nodes::committing_at(Instant::now()) };
        tenant.draft(&Roster { version: 3, cells: both.cells[1..].to_vec(), ..both }).unwrap();
        let outcome = tenant.accepting_losses(accepts).publish_through(Arc::new(nodes), true).await;
        assert_eq!(outcome.is_ok(), goes_on, "{running} run");
        assert!(accepts || outcome.is_err_and(|error| error.to_string().contains("--accept-losses")));
    }
}

/// Cell 0 runs, and has no commit since cell 1 was added. Too few of that reply to say what it holds.
#[tokio::test(start_paused = true)]
async fn no_snapshot_from_before_a_cell_was_added_is_endorsed_while_that_cell_names_a_later_one() {
    for (ahead, accepts, endorsed) in [(33, false, None), (5, false, None), (4, false, Some(1)), (33, true, Some(1))] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, mut both) = tenant_of(dir.path(), 80);
        (both.cells[0].since, both.cells[1].since) = (1, 2);
        tenant.release(&both).unwrap();
        let added = &both.cells[1].servers;
        let nodes = Nodes {
            ahead: keys_of(&added[..ahead]),
            stopped: keys_of(&added[33..]),
            ..Nodes::committing_at(Instant::now() + Duration::from_secs(3600))
        };
        let tenant = tenant.accepting_losses(accepts);
        assert_eq!(tenant.endorse(Arc::new(nodes)).await.is_ok(), endorsed.is_some(), "{ahead} are ahead");
        assert_eq!(tenant.signed().unwrap().endorsement.map(|it| it.head.number()), endorsed);
    }
}
