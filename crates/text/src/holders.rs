//! What one shelf's pages of runs tell a search.

use foldhash::HashMap;
use itertools::Itertools;

use crate::plan::SearchPlan;
use crate::question::Kind;
use crate::rank::Pages;
use crate::runs::{self, Run};

/// For each run of a question, the documents that were seen to have it.
pub struct Holders<'a> {
    plan: &'a SearchPlan,
    of: HashMap<Run, Seen>,
}

struct Seen {
    /// Ascending.
    documents: Vec<u64>,
    /// Whether all of the run's pages were read, so that no other document has it.
    is_whole: bool,
}

/// The documents of each run that a match must have.
pub struct Demands<'a>(Vec<&'a [u64]>);

impl<'a> Holders<'a> {
    /// Each run is read once, however often it was typed.
    pub fn new(plan: &'a SearchPlan, at: usize, pages: &Pages) -> Self {
        let wanted = plan.needs.iter().filter_map(|(need, wanted)| match need.kind {
            Kind::Run(run) | Kind::Check(run) => Some((run, &wanted[at])),
            _ => None,
        });
        let see = |(run, wanted): (Run, &Vec<u32>)| {
            let entries = wanted.iter().flat_map(|page| runs::read(&pages[page], run.keys()));
            let mut documents = entries.map(|entry| entry.document).collect_vec();
            documents.sort_unstable();
            documents.dedup();
            (run, Seen { documents, is_whole: wanted.len() == plan.shelves[at].pages_of_run(run).count() })
        };
        let longest = wanted.into_grouping_map().max_by_key(|_, wanted| wanted.len());
        Self { plan, of: longest.into_iter().map(see).collect() }
    }

    /// Whether some document may have a run that a match needs, and not have been seen.
    pub fn are_cut_short(&self) -> bool {
        self.plan.needs.iter().any(|(need, _)| matches!(need.kind, Kind::Run(run) if !self.of[&run].is_whole))
    }

    /// Those of one [typed word](crate::compounds), or else of all the phrases.
    pub fn demands(&self, compound: Option<u32>) -> Demands<'_> {
        let needs = self.plan.needs.iter().filter(|(need, _)| need.compound == compound);
        let seen = needs.filter_map(|(need, _)| match need.kind {
            Kind::Run(run) => Some(&self.of[&run]),
            Kind::Check(run) => Some(&self.of[&run]).filter(|seen| seen.is_whole),
            _ => None,
        });
        Demands(seen.map(|seen| &seen.documents[..]).sorted_by_key(|documents| documents.len()).collect())
    }
}

impl Demands<'_> {
    /// The documents that meet them all, ascending, or `None` if there are no demands.
    pub fn met_by(&self) -> Option<Vec<u64>> {
        let (shortest, others) = self.0.split_first()?;
        let is_in_all = |number: &u64| others.iter().all(|documents| documents.binary_search(number).is_ok());
        Some(shortest.iter().copied().filter(is_in_all).collect())
    }

    pub fn are_met_by(&self, number: u64) -> bool {
        self.0.iter().all(|documents| documents.binary_search(&number).is_ok())
    }
}
