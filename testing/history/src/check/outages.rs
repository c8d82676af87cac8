//! Turns faults into the times when too many nodes were down.
//!
//! A fault takes time to bite and a node takes time to come back, so there are two views. What *may* have been down
//! excuses a refusal; what was *surely* down demands one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::{Fault, FaultKind, Micros, Node, SECOND};

/// How long a librarian or a writer may take to find a node that is serving again.
pub(super) const REJOIN: Micros = 5 * SECOND;
/// A node that was started counts as up after this long even if nobody saw it serve: it had to rebuild by then.
const REBUILD: Micros = 120 * SECOND;
const FOREVER: Micros = Micros::MAX / 2;

/// When each node was down. One node's spans may overlap.
pub(super) struct Downtime(Vec<(Node, Range<Micros>)>);

pub(super) struct Outages {
    pub maybe: Downtime,
    pub surely: Downtime,
}

impl Outages {
    pub fn new(mut faults: Vec<&Fault>, clock_error: Micros) -> Self {
        faults.sort_by_key(|fault| fault.began);
        let mut by_node = BTreeMap::<Node, Vec<&Fault>>::new();
        for fault in faults {
            fault.nodes.iter().for_each(|node| by_node.entry(*node).or_default().push(fault));
        }
        let (mut maybe, mut surely) = (Vec::new(), Vec::new());
        for (node, faults) in by_node {
            for (index, fault) in faults.iter().enumerate() {
                let next = |kinds: &[FaultKind]| faults[index..].iter().find(|later| kinds.contains(&later.kind));
                let undo = match fault.kind {
                    FaultKind::Kill | FaultKind::Wipe => next(&[FaultKind::Start]),
                    FaultKind::Pause => next(&[FaultKind::Resume, FaultKind::Kill, FaultKind::Wipe]),
                    FaultKind::Cut => next(&[FaultKind::Heal]),
                    FaultKind::Start | FaultKind::Resume | FaultKind::Heal | FaultKind::Ready => continue,
                };
                let serving = undo.map_or(FOREVER, |undo| match (undo.kind, node) {
                    (FaultKind::Start, Node::Server(_)) => {
                        let ready =
                            faults.iter().find(|seen| seen.kind == FaultKind::Ready && seen.began >= undo.began);
                        ready.map_or(FOREVER, |ready| ready.done).min(undo.done + REBUILD)
                    }
                    _ => undo.done,
                });
                maybe.push((node, fault.began - clock_error..serving + clock_error));
                surely.push((node, fault.done + clock_error..undo.map_or(FOREVER, |undo| undo.began) - clock_error));
            }
        }
        Self { maybe: Downtime(maybe), surely: Downtime(surely) }
    }
}

impl Downtime {
    /// As if each node had been down for `time` longer.
    pub fn prolonged(&self, time: Micros) -> Self {
        Self(self.0.iter().map(|(node, span)| (*node, span.start..span.end + time)).collect())
    }

    /// The times when the set of nodes that were down satisfied `condition`.
    pub fn when(&self, condition: impl Fn(&BTreeSet<Node>) -> bool) -> Spans {
        let edges: BTreeSet<Micros> = self.0.iter().flat_map(|(_, span)| [span.start, span.end]).collect();
        let mut spans: Vec<Range<Micros>> = Vec::new();
        for (&start, &end) in edges.iter().zip(edges.iter().skip(1)) {
            let down = self.0.iter().filter(|(_, span)| span.contains(&start)).map(|(node, _)| *node).collect();
            if condition(&down) {
                spans.push(start..end);
            }
        }
        Spans::new(spans)
    }
}

/// Stretches of time, in order and apart.
pub(super) struct Spans(Vec<Range<Micros>>);

impl Spans {
    pub fn new(mut spans: Vec<Range<Micros>>) -> Self {
        spans.sort_by_key(|span| span.start);
        spans.dedup_by(|later, kept| {
            let joins = later.start <= kept.end;
            if joins {
                kept.end = kept.end.max(later.end);
            }
            joins
        });
        Self(spans)
    }

    /// As if each had lasted for `time` longer.
    pub fn prolonged(self, time: Micros) -> Self {
        Self::new(self.0.into_iter().map(|span| span.start..span.end + time).collect())
    }

    /// The longest unbroken overlap with `from..=until`, if they meet at all.
    pub fn overlap(&self, from: Micros, until: Micros) -> Option<Micros> {
        let first = self.0.partition_point(|span| span.end < from);
        let met = self.0[first..].iter().take_while(|span| span.start <= until);
        met.map(|span| span.end.min(until) - span.start.max(from)).max()
    }
}
