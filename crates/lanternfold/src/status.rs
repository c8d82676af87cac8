use std::collections::BTreeMap;
use std::io::Write;

use anyhow::{Result, ensure};
use lanternfold_client::{LibraryStatus, NodeStatus};
use lanternfold_operations::doctor::{Facts, Severity, diagnose};
use lanternfold_protocol::trust::unix_seconds;
use lanternfold_protocol::waits::Waits;

use crate::doctor::in_words;
use crate::exit::Outage;
use crate::session::{Session, online};

#[derive(clap::Args)]
pub struct Status {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    // It gains a view that no relay can falsify, which was not measured. Off because it shows the asker to every
    // server. Turn it on when a relay is in doubt. See journal/decisions/no-final-word.md.
    /// Ask every node yourself instead of taking a relay's word. The servers then see who asked
    #[arg(long)]
    direct: bool,
}

impl Status {
    pub fn run(self, session: &Session) -> Result<()> {
        let status = online(session.reader(self.direct)?.tried_status())??;
        let printed = if self.json { serde_json::to_string(&status)? } else { table(&status) };
        let shown = writeln!(std::io::stdout(), "{printed}");

        let facts =
            Facts { status, own_clock_unix_seconds: unix_seconds(), seen: BTreeMap::new(), provider_failure: None };
        let outages = diagnose(&facts).into_iter().filter(|finding| finding.severity == Severity::Outage);
        let outages: String = outages.map(|finding| format!("\n{}", in_words(&finding, usize::MAX))).collect();
        // Before the outcome of printing, or `status | head` would hide an outage.
        ensure!(outages.is_empty(), Outage(format!("there is an outage.\n{}", outages.trim_end())));
        Ok(shown?)
    }
}

fn table(status: &LibraryStatus) -> String {
    let width =
        status.nodes.iter().filter_map(|node| Some(node.operator.as_ref()?.chars().count())).fold(8, usize::max);
    let row = |[name, operator, address, state, snapshot, wire, build, waits, remarks]: [&str; 9]| {
        let row = format!(
            "{name:<14} {operator:<width$} {address:<22} {state:<12} {snapshot:>8}  {wire:<5} {build:<20}  {waits:<26}  {remarks}"
        );
        format!("{}\n", row.trim_end())
    };
    let titles = "   WAIT ASKED  LAST MBIT/S";
    let mut table = row(["NODE", "OPERATOR", "ADDRESS", "STATE", "SNAPSHOT", "WIRE", "BUILD", titles, ""]);
    for node in &status.nodes {
        table += &row([
            &format!("{} {}", node.role, node.index),
            node.operator.as_deref().unwrap_or("-"),
            &node.address,
            node.state,
            &node.snapshot.map_or("-".into(), |number| number.to_string()),
            &node.wire.map_or("-".into(), |wire| wire.to_string()),
            node.build.as_deref().unwrap_or("-"),
            &node.waits.map(figures).unwrap_or_default(),
            &remarks(node),
        ]);
    }
    format!("{table}\n{} is at snapshot {}. {}", status.name, status.snapshot, slack(status))
}

fn figures(waits: Waits) -> String {
    let wait = waits.wait_ms.map_or("-".into(), |wait| format!("{wait} ms"));
    format!("{wait:>7} {:>4}% {:>4}% {:>6.1}", waits.asked_percent, waits.last_percent, waits.megabits_a_second())
}

fn remarks(node: &NodeStatus) -> String {
    let behind = (node.behind > 0).then(|| format!("{} snapshots behind", node.behind));
    let missing = (node.missing_pieces > 0).then(|| format!("{} pieces to rebuild", node.missing_pieces));
    // The words are the node's, and a terminal would obey any control characters in them.
    let trouble = node.trouble.as_ref().map(|trouble| trouble.replace(char::is_control, " "));
    let workers = node.scan.as_ref().filter(|scan| !scan.workers.is_empty() && scan.spare_workers >= 0);
    let workers = workers.map(|scan| format!("workers: {} ({} to spare)", scan.counts(), scan.spare_workers));
    let headroom = node.scan.as_ref().and_then(|scan| scan.headroom_percent).map(|left| format!("{left}% headroom"));
    let relays = Vec::from_iter(node.slow_for.iter().map(|at| format!("relay {at}"))).join(", ");
    let slow = (node.state == "ready" && !relays.is_empty())
        .then(|| if node.is_slow() { "slow".into() } else { format!("slow only for {relays}") });
    [behind, missing, trouble, slow, workers, headroom].into_iter().flatten().collect::<Vec<_>>().join("; ")
}

pub fn slack(status: &LibraryStatus) -> String {
    match status.spare_failures {
        0.. if !status.serves_retrievals => "Its servers are ready, but retrievals fail their verification.".into(),
        0 => "It cannot take another server failure.".into(),
        1 => "It can take 1 more server failure.".into(),
        spare @ 2.. => format!("It can take {spare} more server failures."),
        _ if status.serves_retrievals && status.refuses_long_retrievals => {
            "Long reads are refused until the servers that are catching up are ready.".into()
        }
        _ if status.has_few_whole() => "It may answer slowly until the servers that are catching up are ready.".into(),
        _ if status.awaits_the_register() => {
            "Its servers have started together, and cannot tell that they are current.".into()
        }
        short => format!("Too few servers are ready: {} more must return.", -short),
    }
}
