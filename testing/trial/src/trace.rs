//! What a trial will do and when: operations and faults, each in order of time.

use std::io::BufRead;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use lanternfold_client::Name;
use lanternfold_history::{FaultKind, Node};
use lanternfold_testbed::generated::Generated;
use serde::Deserialize;

#[derive(Debug, Default)]
pub struct Trace {
    pub requests: Vec<Request>,
    pub faults: Vec<PlannedFault>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Request {
    pub at: Duration,
    pub client: u32,
    pub name: Name,
    pub verb: Verb,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verb {
    Get,
    /// A long retrieval of 16 slots.
    GetLong,
    Put {
        size: usize,
    },
    Delete,
    /// Of this library's index of noise, for the blocks that follow from the seed.
    Search(Generated, u64),
}

impl Verb {
    pub fn is_write(self) -> bool {
        matches!(self, Self::Put { .. } | Self::Delete)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct PlannedFault {
    pub at: Duration,
    pub kind: FaultKind,
    pub nodes: Vec<Node>,
}

/// A line of a trace file, as written.
#[derive(Deserialize)]
struct Line {
    at: f64,
    client: Option<u32>,
    op: Option<String>,
    name: Option<String>,
    size: Option<usize>,
    #[serde(default)]
    long: bool,
    fault: Option<FaultKind>,
    #[serde(default)]
    servers: Vec<usize>,
    #[serde(default)]
    relays: Vec<usize>,
    #[serde(default)]
    librarians: Vec<usize>,
    #[serde(default)]
    workers: Vec<usize>,
}

impl Trace {
    pub fn read(input: impl BufRead) -> anyhow::Result<Self> {
        let mut trace = Self::default();
        let mut latest = 0.0;
        for (text, number) in input.lines().zip(1..) {
            let text = text?;
            if !text.trim().is_empty() {
                latest = trace.add(&text, latest).with_context(|| format!("line {number}"))?;
            }
        }
        Ok(trace)
    }

    fn add(&mut self, text: &str, not_before: f64) -> anyhow::Result<f64> {
        let line: Line = serde_json::from_str(text)?;
        ensure!(line.at >= not_before, "`at` goes back in time; sort the trace by `at`");
        let at = Duration::try_from_secs_f64(line.at)?;
        if let Some(kind) = line.fault {
            let nodes = (line.servers.into_iter().map(Node::Server))
                .chain(line.relays.into_iter().map(Node::Relay))
                .chain(line.librarians.into_iter().map(Node::Librarian))
                .chain(line.workers.into_iter().map(Node::Worker));
            self.faults.push(PlannedFault::new(at, kind, nodes.collect())?);
        } else {
            let verb = match line.op.as_deref() {
                Some("get") if line.long => Verb::GetLong,
                Some("get") => Verb::Get,
                Some("put") => Verb::Put { size: line.size.context("a put needs a `size`")? },
                Some("delete") => Verb::Delete,
                _ => bail!("expected a `fault`, or an `op` of get, put or delete"),
            };
            let client = line.client.context("an operation needs a `client`")?;
            let name = line.name.context("an operation needs a `name`")?.parse()?;
            self.requests.push(Request { at, client, name, verb });
        }
        Ok(line.at)
    }
}

impl PlannedFault {
    fn new(at: Duration, kind: FaultKind, nodes: Vec<Node>) -> anyhow::Result<Self> {
        ensure!(kind != FaultKind::Ready, "`ready` is something that a trial sees, not something it can do");
        ensure!(!nodes.is_empty(), "a fault needs some `servers`, `workers`, `relays` or `librarians`");
        Ok(Self { at, kind, nodes })
    }
}

/// The command line's short form: `10:kill:0-5,9,relay0,librarian1`.
impl FromStr for PlannedFault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let [at, kind, list] = text.split(':').collect::<Vec<_>>()[..] else { bail!("expected SECONDS:FAULT:NODES") };
        let mut nodes = Vec::new();
        for item in list.split(',') {
            let range = item.trim_start_matches(char::is_alphabetic);
            let node = match &item[..item.len() - range.len()] {
                "" | "server" => Node::Server,
                "relay" => Node::Relay,
                "librarian" => Node::Librarian,
                "worker" => Node::Worker,
                role => bail!("{role:?} is not server, worker, relay or librarian"),
            };
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            nodes.extend((first.parse::<u16>()?..=last.parse()?).map(|index| node(index.into())));
        }
        Self::new(Duration::try_from_secs_f64(at.parse()?)?, serde_json::from_value(kind.into())?, nodes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_documented_trace_is_read() {
        let text = r#"{"at":0.012,"client":17,"op":"get","name":"doc-000123"}
            {"at":0.5,"client":3,"op":"put","name":"new/abc","size":48211}
            {"at":0.9,"client":3,"op":"delete","name":"doc-000007"}
            {"at":10.0,"fault":"kill","servers":[1,2,9],"relays":[0]}"#;
        let trace = Trace::read(text.as_bytes()).unwrap();
        let verbs: Vec<_> = trace.requests.iter().map(|request| request.verb).collect();
        assert_eq!(verbs, [Verb::Get, Verb::Put { size: 48211 }, Verb::Delete]);
        assert_eq!(trace.faults, ["10:kill:1-2,9,relay0".parse().unwrap()]);
    }

    #[test]
    fn a_bad_line_is_named() {
        for bad in [
            r#"{"at":0.5,"client":1,"op":"get","name":"earlier"}"#,
            r#"{"at":2,"client":1,"op":"put","name":"no size"}"#,
            r#"{"at":2,"client":1,"op":"get","name":""}"#,
            r#"{"at":2,"fault":"kill"}"#,
            r#"{"at":2,"fault":"melt","servers":[1]}"#,
        ] {
            let text = format!("{}\n{bad}", r#"{"at":1,"client":1,"op":"get","name":"fine"}"#);
            assert_eq!(Trace::read(text.as_bytes()).unwrap_err().to_string(), "line 2");
        }
    }
}
