//! Coding generated documents into a library's first snapshot.

use std::collections::BTreeMap;

use anyhow::Result;
use indicatif::ProgressBar;
use lanternfold_node::genesis::{Founders, Genesis, Sink, code_stripe};
use lanternfold_protocol::catalog::{Entry, Packed, Seated, Stripe};
use lanternfold_protocol::trust::SigningKey;
use lanternfold_scheme::Scheme;
use rayon::prelude::*;

use super::Generated;

impl Generated {
    /// Codes the generated documents, hands their pieces to `sink`, and signs the result as the tenant.
    pub fn genesis(
        &self,
        tenant: &SigningKey,
        scheme: &Scheme,
        sink: &Sink,
        progress: &ProgressBar,
    ) -> Result<Genesis> {
        let stripe = |(number, seated): (usize, &Vec<usize>)| {
            let stripe = encode(scheme, self, number, seated, sink)?;
            let entry = |(seat, &index)| {
                let length = self.length(scheme, index) as u32;
                (
                    self.name(index),
                    (Entry { slot: scheme.slot(number, seat), length, is_text: false }, self.details(index)),
                )
            };
            progress.inc(seated.len() as u64);
            Ok((stripe, seated.iter().enumerate().map(entry).collect::<Vec<_>>()))
        };
        let (stripes, entries): (Vec<_>, Vec<_>) =
            seating(scheme, self).par_iter().enumerate().map(stripe).collect::<Result<_>>()?;
        Ok(Genesis::new(&tenant.public(), tenant, entries.into_iter().flatten().collect(), stripes))
    }

    /// Makes these servers' pieces in place, so that they need not cross the network.
    pub fn fill(&self, scheme: &Scheme, founders: &Founders, progress: &ProgressBar) -> Result<()> {
        if !founders.has_servers() {
            return Ok(());
        }
        seating(scheme, self).par_iter().enumerate().try_for_each(|(number, seated)| {
            progress.inc(seated.len() as u64);
            encode(scheme, self, number, seated, &|pieces| founders.keep(pieces)).map(drop)
        })
    }
}

/// The documents of each stripe, which all have one width.
fn seating(scheme: &Scheme, generated: &Generated) -> Vec<Vec<usize>> {
    let mut by_width: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
    for index in 0..generated.documents {
        by_width
            .entry(scheme.stripe_width(Scheme::HEADER_BYTES + generated.length(scheme, index)))
            .or_default()
            .push(index);
    }
    by_width.values().flat_map(|indices| indices.chunks(scheme.seats)).map(<[usize]>::to_vec).collect()
}

fn encode(scheme: &Scheme, generated: &Generated, number: usize, seated: &[usize], sink: &Sink) -> Result<Stripe> {
    let document = |&index| {
        let slot = Packed::verbatim(generated.document(scheme, index).into()).slots().next().expect("it has one part");
        Seated::new(scheme, generated.name(index).key(), slot)
    };
    let documents: Vec<_> = (0..scheme.seats).map(|seat| seated.get(seat).map(document)).collect();
    let width = scheme.stripe_width(Scheme::HEADER_BYTES + generated.length(scheme, seated[0])) as u32;
    code_stripe(scheme, number, width, &documents, sink)
}
