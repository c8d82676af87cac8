//! The folder of a local library: profiles at the top, then `nodes/` for keys and settings, `data/` and `logs/`.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use lanternfold_disk::{claim, create_private_folder};
use lanternfold_export::Export;
use lanternfold_front::FrontSettings;
use lanternfold_node::cores;
use lanternfold_node::genesis::{Founders, Genesis};
use lanternfold_node::settings::{
    NodeKeys, NodeSettings, read_secret_toml, read_toml, write, write_binary, write_toml,
};
use lanternfold_node::{BadInput, bad_input};
use lanternfold_protocol::catalog::Sizing;
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::{Profile, ProfileError, Role, Roster, SigningKey, Web};

use super::{DEFAULT_PORT, Plan, Process, WorkerPlan};

/// Written last, so a folder with it holds a whole library.
const PLAN: &str = "library.toml";
/// Written first and removed after [`PLAN`], so a folder with it alone holds what an interrupted start left behind.
/// It has the path of the export, if the library is made from one.
const UNFINISHED: &str = "library.unfinished";
const TENANT_KEYS: &str = "tenant.toml";
/// What creating a library would destroy. A profile may hold the only copy of somebody's key.
const OWN: [&str; 7] = ["nodes", "data", "nodes.json", TENANT_KEYS, "reader.toml", "writer.toml", "admin.toml"];

/// Creates the library's folder or takes up an old one. Returns the plan in force, the claim on the folder, and the nodes.
pub async fn lay_out(mut plan: Plan, program: &Path, progress: &ProgressBar) -> Result<(Plan, File, Vec<Process>)> {
    let dir = std::path::absolute(&plan.dir)?;
    let take = || {
        claim(&dir)
            .map_err(|error| bad_input!("cannot use {}: {error}; stop that, or choose another --dir", dir.display()))
    };
    let early_claim = dir.exists().then(take).transpose()?;
    // Another version's plan would only look damaged.
    if let Err(other @ ProfileError::Format(..)) = Profile::load(dir.join("reader.toml")) {
        return Err(other.into());
    }
    let old: Option<Plan> = dir.join(PLAN).exists().then(|| read_toml(&dir.join(PLAN))).transpose()?;
    let why = "holds a library already; choose another --dir, or leave out --from";
    ensure!(old.is_none() || plan.from.is_none(), bad_input!("{} {why}", dir.display()));
    let port = plan.port.or(old.as_ref().and_then(|old| old.port)).or(Some(DEFAULT_PORT));
    let long_documents = plan.long_documents || old.as_ref().is_some_and(|old| old.long_documents);
    let mut collections = old.as_ref().map(|old| old.collections.clone()).unwrap_or_default();
    // They come first, and so keep their numbers.
    collections.extend(plan.from.iter().flat_map(|from| Export::collections_in(from)));
    collections.extend(Vec::from_iter(plan.collections.drain(..).filter(|name| !collections.contains(name))));
    crate::profiles::check_names(&collections)?;
    let unchanged = old.as_ref().filter(|_| plan.workers == WorkerPlan::default());
    plan = Plan {
        workers: unchanged.map_or(plan.workers, |old| old.workers),
        dir: dir.clone(),
        port,
        long_documents,
        collections,
        web: plan.web.clone(),
        scan: plan.scan,
        ..old.clone().unwrap_or(plan)
    };
    plan.workers.check()?;
    check_ports(&plan)?;

    create_private_folder(&dir)
        .map_err(|error| bad_input!("cannot create {}: {error}; choose another --dir", dir.display()))?;
    let claim = early_claim.map_or_else(take, Ok)?;
    let nodes = nodes(&plan, program);
    match &old {
        None => create(&plan, &nodes, progress).await?,
        Some(old)
            if (old.port, old.long_documents, &old.web, &old.collections)
                != (plan.port, plan.long_documents, &plan.web, &plan.collections) =>
        {
            amend_roster(&plan, &nodes)?
        }
        Some(_) => {}
    }
    for server in nodes.iter().filter(|node| node.role == Role::Server && plan.scan.is_some()) {
        write_toml(&server.settings, &NodeSettings { scan: plan.scan, ..read_toml(&server.settings)? })?;
    }
    if plan.workers.each() > 0 || old.is_some_and(|old| old.workers.each() > 0) {
        super::workers::furnish(&plan, &nodes, &workers(&plan, program))?;
    }
    create_private_folder(&dir.join("logs"))?;
    write_toml(&dir.join(PLAN), &plan)?;
    if dir.join(UNFINISHED).exists() {
        fs::remove_file(dir.join(UNFINISHED))?;
    }
    Ok((plan, claim, nodes))
}

/// One for each node, then one for each front, then one for each worker, then one for the page.
pub fn port_count(plan: &Plan) -> usize {
    plan.scheme.servers * (1 + plan.workers.each()) + plan.unused_ports + 2 * (plan.relays + plan.librarians) + 1
}

pub fn check_ports(plan: &Plan) -> Result<(), BadInput> {
    let (nodes, count, first) = (nodes(plan, Path::new("")), port_count(plan), plan.port.unwrap_or(DEFAULT_PORT));
    if first == 0 || usize::from(first) + count > 1 << 16 {
        return Err(bad_input!("{count} ports from {first} upward do not exist; choose another --port"));
    }
    let addresses = nodes.iter().flat_map(|node| [Some(node.address), node.front]).flatten();
    let addresses = addresses.chain(workers(plan, Path::new("")).into_iter().map(|worker| worker.address));
    addresses.chain([plan.page_address()]).try_for_each(|address| match std::net::TcpListener::bind(address) {
        Ok(_) => Ok(()),
        Err(error) => {
            Err(bad_input!("cannot use port {} ({error}); choose {count} free ones with --port", address.port()))
        }
    })
}

fn nodes(plan: &Plan, program: &Path) -> Vec<Process> {
    let roles = [(Role::Server, plan.scheme.servers), (Role::Relay, plan.relays), (Role::Librarian, plan.librarians)];
    let node = |(position, (role, index)): (usize, (Role, usize))| {
        let address = address(plan, position + if role == Role::Server { 0 } else { plan.unused_ports });
        let mut node = Process::new(role, index, address, &plan.dir, &plan.dir.join("logs"), program);
        let front = (address.ip(), address.port().wrapping_add((plan.relays + plan.librarians) as u16));
        node.front = (role != Role::Server).then(|| front.into());
        node
    };
    roles
        .into_iter()
        .flat_map(|(role, count)| (0..count).map(move |index| (role, index)))
        .enumerate()
        .map(node)
        .collect()
}

pub fn workers(plan: &Plan, program: &Path) -> Vec<Process> {
    let (each, first) =
        (plan.workers.each(), plan.scheme.servers + plan.unused_ports + 2 * (plan.relays + plan.librarians));
    let worker = |index| Process::worker(index, index / each, address(plan, first + index), &plan.dir, program);
    (0..each * plan.scheme.servers).map(worker).collect()
}

fn address(plan: &Plan, position: usize) -> SocketAddr {
    let own_ip = Ipv4Addr::new(127, 1, (position / 250) as u8, (position % 250) as u8 + 1);
    let ip = if plan.distinct_addresses { own_ip } else { Ipv4Addr::LOCALHOST };
    (ip, plan.port.unwrap_or(DEFAULT_PORT).wrapping_add(position as u16)).into()
}

async fn create(plan: &Plan, nodes: &[Process], progress: &ProgressBar) -> Result<()> {
    let begun = fs::read_to_string(plan.dir.join(UNFINISHED)).unwrap_or_default();
    let why = bad_input!("a restore into {} was cut short; repeat it with --from {begun}", plan.dir.display());
    ensure!(begun.is_empty() || plan.from.is_some(), why);
    for own in OWN.map(|name| plan.dir.join(name)).iter().filter(|own| own.exists()) {
        let in_the_way = bad_input!("{} is in the way; choose another --dir", own.display());
        ensure!(plan.dir.join(UNFINISHED).exists(), in_the_way);
        if own.is_dir() {
            fs::remove_dir_all(own)?;
        }
    }
    let export = plan.from.as_deref().map(Export::open).transpose()?;
    let from = plan.from.as_ref().map(std::path::absolute).transpose()?.unwrap_or_default();
    write(&plan.dir.join(UNFINISHED), from.to_string_lossy().as_bytes())?;
    let tenant = SigningKey::generate();
    write_toml(&plan.dir.join(TENANT_KEYS), &NodeKeys { signing: tenant.clone() })?;

    let (scheme, servers) = (plan.scheme, nodes.iter().filter(|node| node.role == Role::Server).count());
    let addresses: Vec<_> = nodes.iter().map(|node| (node.role, node.address.to_string())).collect();
    let (mut roster, keys) = crate::enlist("Local library", scheme, &addresses);
    (roster.long_documents, roster.settling_ms) = (plan.long_documents, plan.settling_ms);
    (roster.keeping, roster.web.sign_in) = (plan.keeping, plan.web.sign_in.clone());
    export.iter().for_each(|export| export.revoke_in(&mut roster));
    let furnish = |(node, keys): (&Process, &NodeKeys)| {
        let is_server = node.role == Role::Server;
        let settings = NodeSettings {
            scan_threads: is_server.then(|| cores().div_ceil(servers)),
            message_threads: Some(if is_server { 1 } else { cores().min(6) }),
            etcd: plan.etcd.clone().filter(|_| node.role == Role::Librarian),
            web: front_settings(plan, node),
            ..crate::node_settings(tenant.public(), node.role, node.index, node.address)
        };
        node.furnish(&settings, keys)
    };
    let all_settings = nodes.iter().zip(&keys).map(furnish).collect::<Result<Vec<_>>>()?;
    hand_out(plan, nodes, &tenant, roster.clone())?;

    let founders = Founders::open(&all_settings).await?;
    progress.set_length(plan.generated.documents as u64);
    let (generated, progress) = (plan.generated, progress.clone());
    let sizing = Sizing::new(scheme, plan.large_from);
    let generate = move || {
        let genesis = match export {
            None => generated.genesis(
                &tenant,
                sizing,
                &Keyring::founding(&tenant),
                &|pieces| founders.keep(pieces),
                &progress,
            ),
            Some(export) => {
                let catalog = export.found(
                    &roster,
                    &Keyring::founding_with(&tenant, &export.cover.collections),
                    &founders,
                    &progress,
                );
                catalog.map(|catalog| Genesis::of(&tenant.public(), &tenant, roster.version, sizing, catalog))
            }
        };
        genesis.map(|genesis| (genesis, founders))
    };
    let (genesis, founders) = tokio::task::spawn_blocking(generate).await??;
    founders.install(&genesis).await
}

/// Signs the next roster, with the ports and the settings that the plan now has.
fn amend_roster(plan: &Plan, nodes: &[Process]) -> Result<()> {
    let tenant: NodeKeys = read_secret_toml(&plan.dir.join(TENANT_KEYS))?;
    let (_, mut roster) = NodeSettings::load(&nodes[0].settings)?.load_roster()?;
    let servers = roster.servers.iter_mut();
    for (listed, node) in servers.chain(&mut roster.relays).chain(&mut roster.librarians).zip(nodes) {
        listed.address = node.address.to_string();
        write_toml(
            &node.settings,
            &NodeSettings { listen: node.address, web: front_settings(plan, node), ..read_toml(&node.settings)? },
        )?;
    }
    roster.version += 1;
    roster.long_documents |= plan.long_documents;
    hand_out(plan, nodes, &tenant.signing, roster)
}

fn front_settings(plan: &Plan, node: &Process) -> Option<FrontSettings> {
    let (certificate, certificate_key) = plan.web.certificate.clone().unzip();
    node.front.map(|listen| FrontSettings { certificate, certificate_key, ..FrontSettings::plain(listen) })
}

/// Lists the fronts in the roster, signs it, and writes it for each node and into a profile for each role.
fn hand_out(plan: &Plan, nodes: &[Process], tenant: &SigningKey, mut roster: Roster) -> Result<()> {
    let scheme = if plan.web.certificate.is_some() { "https" } else { "http" };
    let listed = roster.nodes().zip(nodes);
    let fronts = listed.filter_map(|((_, listed), node)| Some((listed.key, format!("{scheme}://{}", node.front?))));
    roster.web = Web { fronts: fronts.collect(), sign_in: plan.web.sign_in.clone() };
    let restored = plan.from.as_deref().and_then(Export::restored_in);
    let signed = crate::hand_out(&plan.dir, tenant, &roster, plan.generated, &plan.collections, restored.as_ref())?;
    nodes.iter().try_for_each(|node| write_binary(&node.settings.with_file_name("roster"), &signed))
}
