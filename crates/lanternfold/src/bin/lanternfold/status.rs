use std::io::Write;

use anyhow::Result;
use lanternfold_client::{LibraryStatus, NodeStatus};

use crate::session::{Session, online};

#[derive(clap::Args)]
pub struct Status {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Ask every node yourself instead of taking a relay's word. The servers then see who asked
    #[arg(long)]
    direct: bool,
}

impl Status {
    pub fn run(self, session: &Session) -> Result<()> {
        let status = online(session.reader(self.direct)?.status())??;
        let mut out = std::io::stdout().lock();
        if self.json {
            return Ok(writeln!(out, "{}", serde_json::to_string(&status)?)?);
        }
        writeln!(out, "{:<14} {:<22} {:<12} {:>8}  {:<5} BUILD", "NODE", "ADDRESS", "STATE", "SNAPSHOT", "WIRE")?;
        for node in &status.nodes {
            let (name, snapshot) = (
                format!("{} {}", node.role, node.index),
                node.snapshot.map_or("-".into(), |number| number.to_string()),
            );
            let (wire, build) = (node.wire.map_or("-".into(), |wire| wire.to_string()), node.build.as_deref());
            let (address, state, build) = (&node.address, node.state, build.unwrap_or("-"));
            let row =
                format!("{name:<14} {address:<22} {state:<12} {snapshot:>8}  {wire:<5} {build:<20}  {}", remarks(node));
            writeln!(out, "{}", row.trim_end())?;
        }
        Ok(writeln!(out, "\n{} is at snapshot {}. {}", status.name, status.snapshot, summary(&status))?)
    }
}

fn remarks(node: &NodeStatus) -> String {
    let behind = (node.behind > 0).then(|| format!("{} snapshots behind", node.behind));
    let missing = (node.missing_pieces > 0).then(|| format!("{} pieces to rebuild", node.missing_pieces));
    // The words are the node's, and a terminal would obey any control characters in them.
    let trouble = node.trouble.as_ref().map(|trouble| trouble.replace(char::is_control, " "));
    [behind, missing, trouble].into_iter().flatten().collect::<Vec<_>>().join("; ")
}

fn summary(status: &LibraryStatus) -> String {
    match status.spare_failures {
        0 => "It cannot take another server failure.".into(),
        1 => "It can take 1 more server failure.".into(),
        spare @ 2.. => format!("It can take {spare} more server failures."),
        short => format!("Too few servers are ready: {} more must return.", -short),
    }
}
