//! Gathers the facts to judge. It asks every node itself, so that no relay can speak for another.

use std::path::Path;

use anyhow::{Context, Result};
use futures::future::{OptionFuture, join_all};
use lanternfold_client::{Client, Error, LibraryStatus};
use lanternfold_front::visit;
use lanternfold_net::gather::survey;
use lanternfold_node::membership;
use lanternfold_node::monitor::Gauges;
use lanternfold_node::settings::NodeSettings;
use lanternfold_protocol::messages::{GetStatus, GetSurvey, Survey};
use lanternfold_protocol::timing::{LINK_PATIENCE, QUERY_LIFETIME};
use lanternfold_protocol::trust::{PublicKey, unix_seconds};
use lanternfold_protocol::{Members, Refusal};
use tokio::time::timeout;

use crate::doctor::{Facts, Finding, Seen, diagnose, diagnose_for};
use crate::operator::own_node;

/// Each relay that is asked whether it reaches a node asks all the others too.
const WITNESSES: usize = 3;

/// The state of the whole library, and what is wrong with it. `client` must ask the servers directly.
pub async fn examine_library(client: &Client) -> Result<(LibraryStatus, Vec<Finding>)> {
    let facts = look_from_outside(client.tried_status().await?, &client.members(), |_| true, None).await;
    let findings = diagnose(&facts);
    Ok((facts.status, findings))
}

/// The same for the operator of the node in `dir`.
pub async fn examine_node(dir: &Path) -> Result<(LibraryStatus, Vec<Finding>)> {
    let settings = NodeSettings::load(dir)?;
    let keys = settings.load_keys()?;
    let (key, members) = (keys.signing.public(), membership(&settings, &keys)?.members());
    let role = members.role_of(&key).context("the roster no longer lists this node; it can be switched off")?;

    let own = own_node(&settings)?;
    let (first, own) = tokio::join!(survey(&members), timeout(LINK_PATIENCE, own.call(GetStatus)));
    let first = first
        .map_err(|refusal| match refusal {
            Refusal::Denied(_) => Refusal::Unavailable(
                "the other nodes do not know this one: the tenant has yet to publish its roster, or has taken it off"
                    .into(),
            ),
            other => other,
        })
        .map_err(Error::from)?;
    let (own, mut unreached_by) = (own.ok().and_then(Result::ok), Vec::new());
    if own.is_some() {
        unreached_by = relays_that_miss(&members, &key).await;
        if first.0.iter().all(|(heard, _)| *heard != key) {
            unreached_by.push("this machine".into());
        }
    }

    let with_own = |Survey(statuses)| {
        let own = own.clone().map(|own| (key, own));
        LibraryStatus::new(&members, &own.into_iter().chain(statuses).collect())
    };
    let again = || async { survey(&members).await.ok().map(with_own) };
    let mut status = with_own(first).once_caught_up(again).await;
    // A full disk may be the very reason that the node does not run.
    let node = status.nodes.iter_mut().find(|node| node.key == key).expect("the roster lists it");
    node.vitals.get_or_insert_with(|| Gauges::new(&settings, role, None).read());

    let authority = settings.web.as_ref().and_then(|web| web.provider_ca.as_deref());
    let mut facts = look_from_outside(status, &members, |front| *front == key, authority).await;
    facts.seen.entry(key).or_default().unreached_by = unreached_by;
    let findings = diagnose_for(&facts, &key);
    Ok((facts.status, findings))
}

/// A node cannot see for itself that its firewall keeps others out.
async fn relays_that_miss(members: &Members, key: &PublicKey) -> Vec<String> {
    let relays = members.relays.iter().enumerate().filter(|(_, relay)| relay.node.key != *key).take(WITNESSES);
    let misses = relays.map(async |(at, relay)| {
        let survey = timeout(QUERY_LIFETIME, relay.call(GetSurvey)).await.ok()?.ok()?;
        survey.0.iter().all(|(heard, _)| heard != key).then(|| format!("relay {at}"))
    });
    join_all(misses).await.into_iter().flatten().collect()
}

/// Calls on the chosen fronts as the page's host would, and on the provider as they would.
async fn look_from_outside(
    status: LibraryStatus,
    members: &Members,
    is_chosen: impl Fn(&PublicKey) -> bool,
    provider_authority: Option<&Path>,
) -> Facts {
    let (own_clock_unix_seconds, web) = (unix_seconds(), &members.roster.web);
    let fronts: Vec<_> = web.fronts.iter().filter(|(key, _)| is_chosen(key)).collect();
    let visits = fronts.iter().map(async |&(key, origin)| {
        let (answer, certificate_ends_unix_seconds) =
            tokio::join!(visit::front(origin), visit::certificate_end(origin));
        let front_failure = answer.err().map(|error| format!("{origin}: {}", plainly(&error)));
        (*key, Seen { front_failure, certificate_ends_unix_seconds, ..Seen::default() })
    });
    let sign_in = web.sign_in.as_ref().filter(|_| !fronts.is_empty());
    let provider = sign_in.map(|sign_in| visit::provider(&sign_in.issuer, provider_authority, members.roster.test));

    let (seen, provider) = tokio::join!(join_all(visits), OptionFuture::from(provider));
    let provider_failure = provider.and_then(Result::err).map(|error| plainly(&error));
    Facts { status, own_clock_unix_seconds, seen: seen.into_iter().collect(), provider_failure }
}

/// The cause may quote the other end, and a terminal would obey any control characters in that.
fn plainly(error: &anyhow::Error) -> String {
    error.root_cause().to_string().chars().take(300).filter(|c| !c.is_control()).collect()
}
