use bytes::Bytes;
use lanternfold_protocol::catalog::{Commit, Manifest};
use lanternfold_protocol::messages::{Call, GetRoster, Request, State};
use lanternfold_protocol::timing::LINK_PATIENCE;
use lanternfold_protocol::trust::SigningKey;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::{Health, Link};
use parking_lot::Mutex;

use super::*;
use crate::tenant::PUBLISHED;

/// Stands for every node at once. All are ready under roster 2.
#[derive(Clone, Default)]
struct Nodes {
    /// Those that run, but have yet to fetch their shards, and those that do not run.
    rebuilding: Arc<BTreeSet<PublicKey>>,
    stopped: Arc<BTreeSet<PublicKey>>,
    /// An address at which nobody listens.
    vacant: &'static str,
    /// Those that run, and lack a piece that they cannot rebuild.
    stuck: Arc<BTreeSet<PublicKey>>,
    /// Those whose packets vanish.
    cut_off: Arc<BTreeSet<PublicKey>>,
    /// Those that deny the tenant's credential.
    denying: Arc<BTreeSet<PublicKey>>,
    /// Those that give their status, and are gone before a roster comes.
    fading: Arc<BTreeSet<PublicKey>>,
    /// Those that were offered one.
    told: Arc<Mutex<BTreeSet<PublicKey>>>,
    /// The one that a link leads to.
    key: Option<PublicKey>,
    offered: Arc<Mutex<Option<Signed<Roster>>>>,
    /// Those that have another roster than the rest.
    holding: Arc<BTreeMap<PublicKey, (u64, Signed<Roster>)>>,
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
                let key = SigningKey::generate();
                let head = Head::sign(&key.public(), &Manifest::new(Commit { roster: 2, ..Commit::default() }), &key);
                let state = if is_among(&self.stuck) { State::CatchingUp } else { State::Ready };
                GetStatus::reply(Ok(Status { state, roster: 2, head: Some(head), ..Status::default() }))
            }
            Request::OfferRoster(_) if is_among(&self.fading) => Err(Refusal::Unreachable),
            Request::OfferRoster(OfferRoster(roster)) => {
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

#[tokio::test(start_paused = true)]
async fn servers_that_are_cut_off_are_waited_for_once_in_each_of_three_rounds() {
    let dir = tempfile::tempdir().unwrap();
    let tenant = test_tenant(dir.path());
    let roles = std::iter::repeat_n(Role::Server, 40).chain([Role::Librarian]);
    let nodes: Vec<_> = roles.map(|role| (role, "host:1".into())).collect();
    let old = Roster { version: 2, ..lanternfold_testbed::enlist("Test", Default::default(), &nodes).0 };
    tenant.release(&old).unwrap();
    tenant.draft(&Roster { version: 3, ..old.clone() }).unwrap();

    let (cut_off, began) = (old.servers[..6].iter().map(|server| server.key), Instant::now());
    let nodes = Nodes { cut_off: Arc::new(cut_off.collect()), ..Nodes::default() };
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
    new.servers[..6].iter_mut().for_each(|server| server.key = SigningKey::generate().public());
    tenant.release(&old).unwrap();
    tenant.draft(&new).unwrap();

    let keys = |servers: &[Node]| servers.iter().map(|server| server.key).collect::<BTreeSet<_>>();
    let (old, new) = (&old.servers, &new.servers);
    let nodes = Nodes {
        rebuilding: Arc::new(&keys(&new[..6]) | &keys(&new[40 - rebuilding..])),
        stopped: Arc::new(keys(if old_ones_run { &[] } else { &old[..6] })),
        ..Nodes::default()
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
        let denying = roster.servers[..shares].iter().chain(&roster.relays);
        let denying = Arc::new(denying.map(|node| node.key).collect());
        let network: Arc<dyn Network> = Arc::new(Nodes { denying, ..Nodes::default() });
        assert_eq!(tenant.unknown_roster(&network, &roster).await.is_ok(), goes_on);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_at_a_servers_old_address_does_not_show_that_it_runs_at_its_new_one() {
    for (moved, goes_on) in [(6, true), (7, false)] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, mut roster) = tenant_of(dir.path());
        roster.servers[..moved].iter_mut().for_each(|server| server.address = "mistyped:1".into());
        tenant.draft(&Roster { version: 3, ..roster }).unwrap();
        let nodes = Nodes { vacant: "mistyped:1", ..Nodes::default() };
        assert_eq!(tenant.publish_through(Arc::new(nodes.clone()), false).await.is_ok(), goes_on);
        assert_eq!(nodes.offered.lock().is_some(), goes_on);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_root_key_does_not_go_back_to_more_replaced_servers_than_may_be_down() {
    for (replaced, are_off, left_behind) in [(6, true, false), (7, true, true), (7, false, false)] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, ours) = tenant_of(dir.path());
        let mut later = Roster { version: 4, ..ours.clone() };
        later.servers[..replaced].iter_mut().for_each(|server| server.key = SigningKey::generate().public());
        let held = (later.version, Signed::new(&later, tenant.key()));
        let holding = Arc::new(ours.nodes().chain(later.nodes()).map(|(_, node)| (node.key, held.clone())).collect());
        let stopped = keys_of(if are_off { &ours.servers[..replaced] } else { &[] });
        let network: Arc<dyn Network> = Arc::new(Nodes { holding, stopped, ..Nodes::default() });
        assert_eq!(tenant.unknown_roster(&network, &ours).await.unwrap().is_left_behind, left_behind);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_root_key_does_not_go_back_to_more_old_addresses_than_servers_may_be_down() {
    for (moved, left_behind) in [(6, false), (7, true)] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, mut ours) = tenant_of(dir.path());
        let held = (4, Signed::new(&Roster { version: 4, ..ours.clone() }, tenant.key()));
        let holding = Arc::new(ours.nodes().map(|(_, node)| (node.key, held.clone())).collect());
        ours.servers[..moved].iter_mut().for_each(|server| server.address = "former:1".into());
        let nodes = Nodes { holding, vacant: "former:1", ..Nodes::default() };
        let network: Arc<dyn Network> = Arc::new(nodes);
        assert_eq!(tenant.unknown_roster(&network, &ours).await.unwrap().is_left_behind, left_behind);
    }
}

fn keys_of(servers: &[Node]) -> Arc<BTreeSet<PublicKey>> {
    Arc::new(servers.iter().map(|server| server.key).collect())
}

/// Has published roster 2.
fn tenant_of(dir: &std::path::Path) -> (Tenant, Roster) {
    let roles = std::iter::repeat_n(Role::Server, 40).chain([Role::Librarian]);
    let nodes: Vec<_> = roles.map(|role| (role, "host:1".into())).collect();
    let roster = Roster { version: 2, ..lanternfold_testbed::enlist("Test", Default::default(), &nodes).0 };
    let tenant = test_tenant(dir);
    let roster = tenant.with_keys(roster, lanternfold_protocol::keyring::Vault::founding(tenant.key())).unwrap();
    tenant.release(&roster).unwrap();
    (tenant, roster)
}

#[tokio::test(start_paused = true)]
async fn servers_that_an_interrupted_command_did_not_tell_are_told_with_the_next_roster() {
    let dir = tempfile::tempdir().unwrap();
    let (tenant, old) = tenant_of(dir.path());
    let (leaving, all_up) = (keys_of(&old.servers[..6]), Nodes::default);
    tenant.draft(&replacing(&old, 0..6)).unwrap();
    tenant.publish_through(Arc::new(Nodes { fading: leaving.clone(), ..all_up() }), false).await.unwrap();

    for are_told in [true, false] {
        tenant.revoke(&SigningKey::generate().public().to_string()).unwrap();
        let nodes = all_up();
        tenant.publish_through(Arc::new(nodes.clone()), false).await.unwrap();
        assert_eq!(nodes.told.lock().is_superset(&leaving), are_told);
    }
}

/// The next roster, with new servers for these shares.
fn replacing(old: &Roster, shares: std::ops::Range<usize>) -> Roster {
    let mut new = Roster { version: old.version + 1, ..old.clone() };
    new.servers[shares].iter_mut().for_each(|server| server.key = SigningKey::generate().public());
    new
}

#[tokio::test(start_paused = true)]
async fn servers_that_were_replaced_without_being_told_are_counted_over_all_rosters() {
    let dir = tempfile::tempdir().unwrap();
    let (tenant, first) = tenant_of(dir.path());
    let mut roster = first.clone();
    for round in 1..=3 {
        let replaced = &mut roster.servers[6 * (round - 1)..6 * round];
        replaced.iter_mut().for_each(|server| server.key = SigningKey::generate().public());
        roster.version += 1;
        tenant.draft(&roster).unwrap();
        let stopped = keys_of(&first.servers[..6 * round]);
        let nodes = || Arc::new(Nodes { stopped: stopped.clone(), ..Nodes::default() });
        if round == 3 {
            let outcome = tenant.publish_through(nodes(), false).await;
            assert!(outcome.is_err_and(|error| error.to_string().contains("18 servers cannot be told")));
        }
        tenant.publish_through(nodes(), round == 3).await.unwrap();
    }
}

/// Its versions would overtake the real ones, and then nothing would show that its servers have been retired.
#[tokio::test(start_paused = true)]
async fn a_folder_that_reaches_no_node_files_no_roster() {
    let dir = tempfile::tempdir().unwrap();
    let (tenant, roster) = tenant_of(dir.path());
    let (key, all_up) = (SigningKey::generate().public(), Nodes::default);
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
        let (tenant, roster) = tenant_of(dir.path());
        let stopped = roster.servers[running..].iter().map(|node| node.key);
        let nodes = Nodes { stopped: Arc::new(stopped.collect()), ..Nodes::default() };
        tenant.revoke(&SigningKey::generate().public().to_string()).unwrap();
        assert!(tenant.publish_through(Arc::new(nodes), false).await.is_err());
        assert_eq!(tenant.in_force().unwrap().1.version, version, "with {running} running");
    }
}

#[tokio::test(start_paused = true)]
async fn a_thiefs_machines_hold_up_no_roster_for_long_however_many_never_reply() {
    let dir = tempfile::tempdir().unwrap();
    let (tenant, roster) = tenant_of(dir.path());
    let machine = |_| Node { address: "loot:1".into(), key: SigningKey::generate().public() };
    let strangers: Vec<_> = (0..8 * NODES_AT_ONCE).map(machine).collect();
    let thiefs = Roster { relays: strangers.clone(), ..roster.clone() };
    crate::tenant::departures::add_strangers(dir.path(), &roster, &[thiefs]).unwrap();
    tenant.draft(&Roster { version: 3, ..roster }).unwrap();

    let began = Instant::now();
    let nodes = || Arc::new(Nodes { cut_off: keys_of(&strangers), ..Nodes::default() });
    assert_eq!(tenant.publish_through(nodes(), false).await.unwrap().strangers.len(), strangers.len());
    assert_eq!(began.elapsed(), NODE_PATIENCE);
    assert!(tenant.publish_through(nodes(), true).await.unwrap().strangers.is_empty());
}

/// Our servers hold roster 3, which added six. Only those know of roster 4, if there is one.
#[tokio::test(start_paused = true)]
async fn servers_that_are_named_only_in_a_later_roster_are_asked_whether_ours_were_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let (tenant, ours) = tenant_of(dir.path());
    let third = replacing(&ours, 0..6);
    for (theirs, is_left_behind) in [(&third, false), (&replacing(&third, 6..12), true)] {
        let held =
            [(&ours.servers[..], &third), (&third.servers[..6], theirs)].into_iter().flat_map(|(servers, roster)| {
                let signed = Signed::new(roster, tenant.key());
                servers.iter().map(move |server| (server.key, (roster.version, signed.clone())))
            });
        let nodes = Nodes { holding: Arc::new(held.collect()), ..Nodes::default() };
        let unknown = tenant.unknown_roster(&(Arc::new(nodes.clone()) as Arc<dyn Network>), &ours).await.unwrap();
        assert_eq!((unknown.is_left_behind, unknown.is_unheard), (is_left_behind, false));

        // Nobody can tell while too few of the later roster reply, even if enough of ours do.
        let network: Arc<dyn Network> = Arc::new(Nodes { stopped: keys_of(&third.servers[..17]), ..nodes });
        assert!(tenant.unknown_roster(&network, &ours).await.unwrap().is_unheard);
    }
}

#[tokio::test(start_paused = true)]
async fn the_only_librarian_that_answers_is_not_moved_to_an_address_where_none_does() {
    for (address, is_down, goes_on) in [("mistyped:1", false, false), ("other:1", false, true), ("other:1", true, true)]
    {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, mut roster) = tenant_of(dir.path());
        roster.librarians[0].address = address.into();
        let stopped = keys_of(if is_down { &roster.librarians } else { &[] });
        tenant.draft(&Roster { version: 3, ..roster }).unwrap();
        let nodes = Nodes { vacant: "mistyped:1", stopped, ..Nodes::default() };
        assert_eq!(tenant.publish_through(Arc::new(nodes.clone()), false).await.is_ok(), goes_on);
        assert_eq!(nodes.offered.lock().is_some(), goes_on);
    }
}

#[tokio::test(start_paused = true)]
async fn a_tenant_who_accepts_losses_replaces_gone_servers_of_a_library_that_lacks_a_stripe() {
    for (are_gone, accepts) in [(true, true), (true, false), (false, true)] {
        let dir = tempfile::tempdir().unwrap();
        let (tenant, old) = tenant_of(dir.path());
        let mut new = Roster { version: 3, ..old.clone() };
        new.servers[..6].iter_mut().for_each(|server| server.key = SigningKey::generate().public());
        tenant.draft(&new).unwrap();
        let nodes = Nodes {
            stopped: keys_of(&old.servers[if are_gone { 0 } else { 6 }..11]),
            rebuilding: keys_of(&new.servers[..6]),
            stuck: keys_of(&new.servers[34..]),
            ..Nodes::default()
        };
        let outcome = tenant.accepting_losses(accepts).publish_through(Arc::new(nodes), true).await;
        assert_eq!(outcome.is_ok(), are_gone && accepts);
    }
}
