use std::path::PathBuf;

use anyhow::{Result, ensure};
use lanternfold_operations::doctor::{Finding, Severity, examine_library, examine_node, was_never_backed_up};

use crate::browse::print;
use crate::exit::Outage;
use crate::session::{Session, online};
use crate::status::slack;

const NODES_SHOWN: usize = 20;

#[derive(clap::Args)]
pub struct Doctor {
    /// For an operator: a node's folder. Without it the whole library is examined, and the servers see who asked
    dir: Option<PathBuf>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Doctor {
    pub fn run(self, session: &Session) -> Result<()> {
        let (status, findings) = match &self.dir {
            Some(dir) => online(examine_node(dir))??,
            None => online(examine_library(&session.reader(true)?))??,
        };
        let mut lines = Vec::new();
        if self.json {
            lines
                .push(serde_json::json!({ "spare_failures": status.spare_failures, "findings": findings }).to_string());
        } else {
            lines.extend(findings.iter().map(|finding| in_words(finding, NODES_SHOWN)));
            if findings.is_empty() {
                let sound = "Nothing is wrong with reach, pace, clocks, disks, certificates, the sign-in provider, versions or congestion control.";
                lines.push(sound.into());
            }
            if self.dir.is_none() && was_never_backed_up(&status) {
                lines.push("The servers know of no backup. The tenant makes one with `lanternfold backup`.".into());
            }
            lines.push(format!("{} is at snapshot {}. {}", status.name, status.snapshot, slack(&status)));
        }
        print(lines.iter())?;
        let outages = findings.iter().filter(|finding| finding.severity == Severity::Outage);
        let outages: Vec<_> = outages.map(|finding| finding.trouble.as_str()).collect();
        ensure!(outages.is_empty(), Outage(outages.join(" ")));
        Ok(())
    }
}

/// A finding as a paragraph, with at most so many of its nodes.
pub fn in_words(finding: &Finding, most_nodes: usize) -> String {
    let label = if finding.severity == Severity::Outage { "OUTAGE " } else { "Warning" };
    let mut text = format!("{label}  {}\n", finding.trouble);
    for node in finding.nodes.iter().take(most_nodes) {
        let separator = if node.detail.is_empty() { "" } else { ": " };
        text += &format!("           {}{separator}{}\n", node.name, node.detail);
    }
    if finding.nodes.len() > most_nodes {
        text += &format!("           and {} more, which --json lists\n", finding.nodes.len() - most_nodes);
    }
    text + &format!("         {}\n", finding.advice)
}
