//! What can be wrong with the library as a whole. Every outage is here.

use std::collections::BTreeSet;

use lanternfold_client::{LibraryStatus, NodeStatus};
use lanternfold_protocol::catalog::Archive;
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::waits::middle;

use crate::doctor::Severity::{Outage, Warning};
use crate::doctor::node::clock_error;
use crate::doctor::{Affected, Facts, Finding, Norm, Subject};

/// With so few failures to spare, two operators who restart at once may use them up.
const FEW_SPARE: i64 = 2;

pub fn findings(facts: &Facts, norm: &Norm) -> Vec<Finding> {
    let status = &facts.status;
    let all = [
        slack(status),
        answers(status),
        pace(status),
        writes(status),
        archive(status),
        register(status),
        librarians(status),
        pages(facts, norm),
        own_clock(facts, norm),
        signing_in(facts),
        provider(facts),
    ];
    all.into_iter().flatten().collect()
}

fn slack(status: &LibraryStatus) -> Option<Finding> {
    let (subject, spare) = (Subject::Slack, status.spare_failures);
    if spare >= 0 {
        let trouble = format!("Few servers can be spared: with {} more down, the library stops.", spare + 1);
        let advice = "Restart and upgrade nothing until more are back.";
        let is_any_out = with_role(status, Role::Server).any(|server| server.state != "ready")
            || with_role(status, Role::Librarian).any(NodeStatus::lacks_a_link);
        return (spare <= FEW_SPARE && is_any_out).then_some(Finding::warning(subject, trouble, advice));
    }
    if status.has_few_whole() && !status.refuses_long_retrievals {
        let trouble =
            "No server can be spared, and retrievals may be slow, until those that are catching up are ready.";
        return Some(Finding::warning(subject, trouble.into(), "Restart and upgrade nothing until more are back."));
    }
    let refused = if status.serves_retrievals { "Writes are" } else { "Retrievals and writes are" };
    let (trouble, advice) = match status.awaits_the_register() {
        _ if status.has_few_whole() => (
            "Long reads are refused, since too many servers lack pieces of long documents.".into(),
            "Restart nothing, and bring back any server or disk that is away. If the figures do not move, an admin runs \
             `lanternfold give-up`.",
        ),
        true => (
            format!(
                "{refused} refused until the register shows that the servers, which started together, are current."
            ),
            "Start a librarian, or do as the servers say. Delete no disk.",
        ),
        false => (
            format!("{refused} refused for want of servers. Of these, {} must return.", -spare),
            "Call their operators, and delete no disk. If none replies, check this machine's network first.",
        ),
    };
    Some(Finding {
        severity: Outage,
        subject,
        trouble,
        nodes: with_role(status, Role::Server).filter(|server| server.state != "ready").map(with_its_words).collect(),
        advice,
    })
}

fn answers(status: &LibraryStatus) -> Option<Finding> {
    (status.spare_failures >= 0 && !status.serves_retrievals).then(|| Finding {
        severity: Outage,
        subject: Subject::Answers,
        trouble: "Enough servers are ready, but retrievals fail their verification.".into(),
        nodes: Vec::new(),
        advice: "A librarian may have coded a stripe wrongly. An admin finds it with `lanternfold give-up --read-all`.",
    })
}

/// Relays compare each server with the others, so a library that is slow all over has no finding here.
fn pace(status: &LibraryStatus) -> Option<Finding> {
    let with_figures = |server: &NodeStatus| {
        let waits = server.waits.filter(|_| server.is_slow())?;
        let (wait, longest, rate) = (waits.wait_ms?, waits.longest_ms, waits.megabits_a_second());
        let (asked, last, missed) = (waits.asked_percent, waits.last_percent, waits.missed_percent);
        let detail = format!(
            "takes {wait} ms, and up to {longest}; asked in {asked}% of reads, last in {last}% of those and too late \
             for {missed}%; sends {rate:.1} Mbit/s"
        );
        Some(Affected::new(server, detail))
    };
    let servers = || with_role(status, Role::Server);
    let nodes = Vec::from_iter(servers().filter_map(with_figures));
    let others = || servers().filter(|server| server.state == "ready" && !server.is_slow()).filter_map(|it| it.waits);
    let (wait, usual) =
        (middle(others().filter_map(|it| it.wait_ms))?, middle(others().map(|it| it.bytes_a_second))? as f64 * 8e-6);
    let trouble = format!(
        "Some servers are far later than the others, which take {wait} ms and send {usual:.1} Mbit/s. \
         Reads wait for them, or cost more bytes to do without them."
    );
    let advice = "Each one's operator looks for stalls: stolen time or other work in `top`, swapping, or a container's limit on \
                  processor time. If there are none, check the link for loss and distance, and that it carries three \
                  times what the others send. If `status` shows little headroom, add workers.";
    (!nodes.is_empty()).then(|| Finding { nodes, ..Finding::warning(Subject::Pace, trouble, advice) })
}

fn writes(status: &LibraryStatus) -> Option<Finding> {
    if with_role(status, Role::Librarian).any(|librarian| matches!(librarian.state, "ready" | "no-pages")) {
        return None;
    }
    let nodes: Vec<_> = with_role(status, Role::Librarian).map(with_its_words).collect();
    Some(Finding {
        // To have none on the roster is the tenant's own doing.
        severity: if nodes.is_empty() { Warning } else { Outage },
        subject: Subject::Writes,
        trouble: "No librarian is ready, so writes are refused.".into(),
        nodes,
        advice: "Start one, or do as it says. If it is lost, see \"Replace a librarian\" in the tenant's guide.",
    })
}

fn archive(status: &LibraryStatus) -> Option<Finding> {
    let percent = with_role(status, Role::Librarian).map(|librarian| librarian.archive_percent).max()?;
    let (severity, outcome) = match percent {
        ..Archive::NEARLY_FULL_PERCENT => return None,
        100.. => (Outage, "so deletions and replacements are refused"),
        _ => (Warning, "and at 100% deletions and replacements are refused"),
    };
    Some(Finding {
        severity,
        subject: Subject::Archive,
        trouble: format!("Earlier versions take {percent}% of their room, {outcome}."),
        nodes: Vec::new(),
        advice: "See in `lanternfold log` whether a thief is filling it. Then raise restore_gigabytes in the tenant's \
                 library.toml, sign and publish.",
    })
}

fn register(status: &LibraryStatus) -> Option<Finding> {
    let registers: BTreeSet<_> = with_role(status, Role::Librarian).filter_map(|node| node.vitals?.register).collect();
    (registers.len() > 1).then(|| Finding {
        severity: Warning,
        subject: Subject::Writes,
        trouble: "The librarians do not share one register, so they can fork the library's history.".into(),
        nodes: with_role(status, Role::Librarian).map(|librarian| Affected::new(librarian, String::new())).collect(),
        advice: "Stop all but one now. Give each the same [etcd] in node.toml, and run `lanternfold recover-register`.",
    })
}

fn librarians(status: &LibraryStatus) -> Option<Finding> {
    let few = match with_role(status, Role::Librarian).count() {
        1 => "one librarian",
        2 => "two librarians",
        _ => return None,
    };
    let trouble = format!("The library has only {few}. It takes three to outlast the loss or theft of one.");
    Some(Finding::warning(Subject::Librarians, trouble, "The tenant should follow \"Set up three librarians\"."))
}

fn pages(facts: &Facts, norm: &Norm) -> Option<Finding> {
    let (status, is_a_route) = (&facts.status, |node: &&NodeStatus| norm.case(facts, node).is_a_route_for_pages());
    let routes = Vec::from_iter(status.nodes.iter().filter(is_a_route));
    // A page adds up what relays and librarians reach, so a relay that only misses servers is not lost to it.
    if routes.iter().any(|route| route.role == Role::Relay) && status.can_be_read_through(&routes) {
        return None;
    }
    let fronts = with_role(status, Role::Relay).filter(|relay| relay.front.is_some());
    let shut = |relay| Some(Affected::new(relay, norm.case(facts, relay).why_shut_to_pages()?));
    let nodes = fronts.map(shut).collect::<Option<Vec<_>>>().filter(|nodes| !nodes.is_empty())?;
    Some(Finding {
        severity: Outage,
        subject: Subject::Pages,
        trouble: "No relay can serve those who read in a browser.".into(),
        nodes,
        advice: "Mend any one of these. The command does not need them.",
    })
}

/// Only librarians check the provider's tokens.
fn signing_in(facts: &Facts) -> Option<Finding> {
    let fronts = with_role(&facts.status, Role::Librarian).filter(|it| it.front.is_some() && it.vitals.is_some());
    let shut =
        |it: &NodeStatus| Some(Affected::new(it, it.vitals.filter(|it| it.lacks_provider)?.front_trouble()?.into()));
    Some(Finding {
        severity: Outage,
        subject: Subject::Pages,
        trouble: "No librarian can sign in those who read in a browser.".into(),
        nodes: fronts.map(shut).collect::<Option<Vec<_>>>().filter(|nodes| !nodes.is_empty())?,
        advice: "Mend any one of these. The command does not need them.",
    })
}

fn own_clock(facts: &Facts, norm: &Norm) -> Option<Finding> {
    let error = clock_error(facts.own_clock_unix_seconds, norm.now)?;
    let trouble = format!("This machine's clock is {error}, by most servers'.");
    Some(Finding::warning(Subject::Clock, trouble, "Set it. The credentials that a tenant issues end by it."))
}

fn provider(facts: &Facts) -> Option<Finding> {
    let trouble = format!("The sign-in provider's keys cannot be had from here: {}", facts.provider_failure.as_ref()?);
    let advice =
        "If the provider is down, nobody can sign in. If it is up, check `issuer` in the tenant's sign-in.toml.";
    Some(Finding::warning(Subject::Provider, trouble, advice))
}

fn with_role(status: &LibraryStatus, role: Role) -> impl Iterator<Item = &NodeStatus> {
    status.nodes.iter().filter(move |node| node.role == role)
}

fn with_its_words(node: &NodeStatus) -> Affected {
    Affected::new(node, node.trouble.clone().unwrap_or(node.state.into()))
}
