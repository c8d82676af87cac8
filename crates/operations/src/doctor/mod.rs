//! From what is known of a library's nodes to what is wrong, and what to do about it. Only `examine` does I/O.
//!
//! A node is judged by its own word, by what was seen of it from outside, and against the middle of all the servers.
//! So a node that lies can hide its own trouble, but not another's. `docs/monitoring.md` has the rules as a table, each
//! with its metric and its alert.

mod backups;
mod examine;
mod library;
mod node;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use lanternfold_client::{LibraryStatus, NodeStatus};
use lanternfold_protocol::trust::{PublicKey, Role};
use lanternfold_protocol::vitals::common_time;
use serde::Serialize;

pub use self::backups::was_never_backed_up;
pub use self::examine::{examine_library, examine_node};

/// All that a diagnosis goes by.
pub struct Facts {
    /// What the nodes said of themselves.
    pub status: LibraryStatus,
    /// The clock of the machine that asked.
    pub own_clock_unix_seconds: u64,
    /// What that machine saw of some nodes for itself.
    pub seen: BTreeMap<PublicKey, Seen>,
    /// Why it could not get the sign-in provider's keys, if it tried.
    pub provider_failure: Option<String>,
}

/// What was seen of a node from outside.
#[derive(Clone, Debug, Default)]
pub struct Seen {
    /// Why its front did not answer.
    pub front_failure: Option<String>,
    /// When the certificate that its front showed ends.
    pub certificate_ends_unix_seconds: Option<u64>,
    /// Those who get no reply at its address in the roster, though it runs.
    pub unreached_by: Vec<String>,
}

/// One thing that is wrong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    /// How bad it is.
    pub severity: Severity,
    /// What it is about.
    pub subject: Subject,
    /// What is wrong.
    pub trouble: String,
    /// Where, if it is with particular nodes.
    pub nodes: Vec<Affected>,
    /// What to do.
    pub advice: &'static str,
}

/// A node that a finding is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Affected {
    /// Its key in the roster.
    pub key: PublicKey,
    /// Such as `server 3 (Ashgrove, a.example:7400)`.
    pub name: String,
    /// Its own figures or words, if there are any.
    pub detail: String,
}

/// The worst comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Severity {
    /// Some people cannot read, or nobody can write, or nobody can delete.
    Outage,
    /// The library serves, but somebody should act.
    Warning,
}

/// What the doctor looks at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs, reason = "each is named in words below")]
pub enum Subject {
    Slack,
    Answers,
    Writes,
    Archive,
    Pages,
    Reach,
    State,
    Clock,
    Disk,
    Certificate,
    Provider,
    Version,
    CongestionControl,
    HugePages,
    SealingKey,
    TextIndex,
    Workers,
    Headroom,
    Pace,
    Librarians,
    Backup,
}

/// Everything that is wrong, the worst first.
pub fn diagnose(facts: &Facts) -> Vec<Finding> {
    let nodes = &facts.status.nodes;
    let norm = Norm::of(facts);
    let mut findings = library::findings(facts, &norm);
    findings.extend(backups::finding(&facts.status));
    for rule in node::RULES {
        let check = |node| Some(Affected::new(node, (rule.check)(&norm.case(facts, node))?));
        let affected: Vec<_> = nodes.iter().filter_map(check).collect();
        if !affected.is_empty() {
            findings
                .push(Finding { nodes: affected, ..Finding::warning(rule.subject, rule.trouble.into(), rule.advice) });
        }
    }
    findings.sort_by_key(|finding| (finding.severity, finding.subject));
    findings
}

/// What concerns the operator of the node with this key: its own trouble, and that of the library as a whole. For them
/// it is an outage too if that node does not serve.
fn diagnose_for(facts: &Facts, key: &PublicKey) -> Vec<Finding> {
    let serves = facts.status.nodes.iter().any(|node| node.key == *key && node.state == "ready");
    let narrow = |mut finding: Finding| {
        if finding.severity == Severity::Outage || finding.nodes.is_empty() {
            return Some(finding);
        }
        finding.nodes.retain(|node| node.key == *key);
        if !serves
            && matches!(finding.subject, Subject::Reach | Subject::State | Subject::Certificate | Subject::Provider)
        {
            finding.severity = Severity::Outage;
        }
        (!finding.nodes.is_empty()).then_some(finding)
    };
    let mut findings: Vec<_> = diagnose(facts).into_iter().filter_map(narrow).collect();
    findings.sort_by_key(|finding| finding.severity);
    findings
}

/// What most servers agree on. Relays have no say, since anyone may run any number of them.
struct Norm<'a> {
    now: u64,
    build: Option<&'a str>,
}

impl<'a> Norm<'a> {
    fn of(facts: &'a Facts) -> Self {
        let servers = || facts.status.nodes.iter().filter(|node| node.role == Role::Server);
        let clocks = servers().filter_map(|server| Some(server.vitals?.clock_unix_seconds));
        let now = common_time(clocks.chain([facts.own_clock_unix_seconds])).expect("there is our own clock");

        let mut builds = BTreeMap::<&str, usize>::new();
        for build in servers().filter_map(|server| server.build.as_deref()) {
            *builds.entry(build).or_default() += 1;
        }
        Self { now, build: builds.into_iter().max_by_key(|&(_, count)| count).map(|(build, _)| build) }
    }

    fn case(&self, facts: &'a Facts, node: &'a NodeStatus) -> node::Case<'a> {
        let seen = facts.seen.get(&node.key);
        node::Case { node, seen, now: self.now, usual_build: self.build, roster: facts.status.roster }
    }
}

impl Finding {
    /// About the library as a whole.
    fn warning(subject: Subject, trouble: String, advice: &'static str) -> Self {
        Self { severity: Severity::Warning, subject, trouble, nodes: Vec::new(), advice }
    }
}

impl Affected {
    fn new(node: &NodeStatus, detail: String) -> Self {
        let operator = [&node.operator, &node.contact]
            .map(|it| it.as_ref().map_or(String::new(), |it| format!("{it}, ")))
            .concat();
        Self { key: node.key, name: format!("{} {} ({operator}{})", node.role, node.index, node.address), detail }
    }
}

/// A length of time, in the largest unit of which it has two.
fn roughly(seconds: u64) -> String {
    let units = [(86_400, "days"), (3600, "hours"), (60, "minutes")];
    let (length, unit) = units.into_iter().find(|(length, _)| seconds >= 2 * length).unwrap_or((1, "seconds"));
    format!("{} {unit}", (seconds.saturating_add(length / 2)) / length)
}
