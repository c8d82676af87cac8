//! The rules for storing the index of the documents' text, for switching readers to it, and for erasing what they no
//! longer search. No I/O.
//!
//! Nothing here goes by a clock. A switch succeeds only against the index that it replaces, so a generation that was begun
//! before the last switch, and is no part of it, can never come into use.

use std::collections::BTreeSet;

use bytes::Bytes;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Generation, GenerationId, TextIndex};
use lanternfold_protocol::messages::IndexChange;
use lanternfold_protocol::queries::Span;
use lanternfold_scheme::Scheme;

use crate::seating::SeatingPlan;

/// Of the generations that still await a switch, only the newest are kept. That bounds what an indexer leaves behind
/// that crashes again and again.
const MOST_WAITING: usize = 4;

/// An [`IndexChange`] that has been checked.
pub enum IndexWrite {
    Store { generation: GenerationId, first: u32, blocks: Vec<Bytes>, are_dealt: bool },
    Switch(TextIndex),
}

impl IndexWrite {
    pub fn new(scheme: &Scheme, change: IndexChange) -> Result<Self, Refusal> {
        let require = |holds: bool, why: &str| if holds { Ok(()) } else { Err(Refusal::Invalid(why.into())) };
        match change {
            IndexChange::Store { generation, first, blocks, are_dealt } => {
                Span::Blocks.narrowed(scheme)?;
                require(blocks.iter().all(|block| block.len() <= scheme.block_bytes()), "a block is too long")?;
                require(first.checked_add(blocks.len() as u32).is_some(), "a block's number is too high")?;
                Ok(Self::Store { generation, first, blocks, are_dealt })
            }
            IndexChange::Switch { replaces, header, generations } => {
                require(header.len() <= TextIndex::MOST_HEADER_BYTES, "the index's header is too long")?;
                Ok(Self::Switch(TextIndex { switched: replaces, header, generations }))
            }
        }
    }

    /// Adds it to a commit. Returns `false`, and changes nothing, if it has been overtaken.
    pub fn add_to(&self, plan: &mut SeatingPlan) -> bool {
        let next_snapshot = plan.catalog().snapshot() + 1;
        match self {
            Self::Store { generation, first, blocks, are_dealt } => {
                let names: Vec<_> = (0..blocks.len() as u32).map(|at| generation.block(first + at)).collect();
                let is_open = generation.begun < next_snapshot && !plan.text_index().has_overtaken(*generation);
                if !is_open || !names.iter().all(|name| plan.is_new(name)) {
                    return false;
                }
                names.into_iter().zip(blocks).for_each(|(name, block)| plan.put_block(name, block.clone(), *are_dealt));
            }
            Self::Switch(new) => {
                // Each switch lists millions of blocks, of which this commit has changed hardly any.
                let is_whole = |&generation @ Generation { id, blocks }| match plan
                    .names
                    .range(id.block(0)..id.block(blocks))
                    .next()
                {
                    None => plan.catalog().has_all_of(generation),
                    Some(_) => (0..blocks).all(|number| plan.has(&id.block(number))),
                };
                let is_usable = |generation: &Generation| !plan.text_index().has_overtaken(generation.id);
                if new.switched != plan.text_index().switched
                    || !new.generations.iter().all(|generation| is_usable(generation) && is_whole(generation))
                {
                    return false;
                }
                plan.switched_to = Some(TextIndex { switched: next_snapshot, ..new.clone() });
            }
        }
        true
    }
}

/// Erases blocks that nobody will search, until the commit `is_full`. Returns whether there were any.
pub fn erase_unused(plan: &mut SeatingPlan, is_full: impl Fn(&SeatingPlan) -> bool) -> bool {
    let (catalog, in_use) = (plan.catalog(), plan.text_index().clone());
    let unused = || catalog.generations().filter(|&id| !in_use.uses(id));
    let waiting: BTreeSet<_> = unused().filter(|&id| !in_use.has_overtaken(id)).collect();
    let kept: Vec<_> = waiting.into_iter().rev().take(MOST_WAITING).collect();
    let mut has_erased = false;
    let unwanted = unused().filter(|id| !kept.contains(id));
    for block in unwanted.flat_map(|id| catalog.blocks_of(id).map(move |number| id.block(number))) {
        if is_full(plan) {
            break;
        }
        has_erased |= plan.remove(&block);
    }
    has_erased
}
