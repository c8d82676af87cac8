//! Coding generated documents into a library's first snapshot.

use anyhow::Result;
use bytes::Bytes;
use indicatif::ProgressBar;
use lanternfold_node::genesis::{Founders, Genesis, Sink, code_stripe};
use lanternfold_protocol::catalog::{Bulk, Entry, Filling, Limits, Packed, Seated, Stripe};
use lanternfold_protocol::trust::SigningKey;
use lanternfold_scheme::Scheme;
use rayon::prelude::*;

use super::{Generated, Sizes};

/// A stripe's width, and the numbers of the documents in each of its seats.
type Seating = (u32, Vec<Vec<usize>>);

impl Generated {
    /// Codes the generated documents, hands their pieces to `sink`, and signs the result as the tenant.
    pub fn genesis(
        &self,
        tenant: &SigningKey,
        scheme: &Scheme,
        sink: &Sink,
        progress: &ProgressBar,
    ) -> Result<Genesis> {
        let stripe = |(number, seating): (usize, &Seating)| {
            let (stripe, entries) = self.encode(scheme, number, seating, sink, progress)?;
            let listed = entries.into_iter().map(|(index, entry)| (self.name(index), (entry, self.details(index))));
            Ok((stripe, listed.collect::<Vec<_>>()))
        };
        let (stripes, entries): (Vec<_>, Vec<_>) =
            self.seating(scheme).par_iter().enumerate().map(stripe).collect::<Result<_>>()?;
        Ok(Genesis::new(&tenant.public(), tenant, entries.into_iter().flatten().collect(), stripes))
    }

    /// Makes these servers' pieces in place, so that they need not cross the network.
    pub fn fill(&self, scheme: &Scheme, founders: &Founders, progress: &ProgressBar) -> Result<()> {
        if !founders.has_servers() {
            return Ok(());
        }
        self.seating(scheme).par_iter().enumerate().try_for_each(|(number, seating)| {
            self.encode(scheme, number, seating, &|pieces| founders.keep(pieces), progress).map(drop)
        })
    }

    fn seating(&self, scheme: &Scheme) -> Vec<Seating> {
        // Texts are compressed twice, since all of them together may not fit in memory.
        let stored = |index| match self.sizes {
            Sizes::Texts => self.stored(scheme, index).len(),
            _ => Scheme::HEADER_BYTES + self.length(scheme, index),
        };
        let bulks = (0..self.documents).into_par_iter().map(|index| Bulk::of(&self.name(index), stored(index)));
        Filling::pack(scheme, &bulks.collect::<Vec<_>>())
    }

    /// A document as it lies in its seat.
    pub(super) fn stored(&self, scheme: &Scheme, index: usize) -> Bytes {
        let (document, limits) =
            (self.document(scheme, index).into(), Limits { slot_bytes: scheme.slot_bytes, parts: 1 });
        let packed = match self.sizes {
            Sizes::Texts => Packed::new(limits, document).expect("it fits a slot"),
            _ => Packed::verbatim(document),
        };
        packed.slots().next().expect("it has one part")
    }

    /// Returns each document's number and entry too.
    fn encode(
        &self,
        scheme: &Scheme,
        number: usize,
        (width, seats): &Seating,
        sink: &Sink,
        progress: &ProgressBar,
    ) -> Result<(Stripe, Vec<(usize, Entry)>)> {
        let (mut documents, mut entries) = (vec![Vec::new(); scheme.seats], Vec::new());
        for (seat, indices) in seats.iter().enumerate() {
            for &index in indices {
                let (bytes, length) = (self.stored(scheme, index), self.length(scheme, index) as u32);
                let (slot, stored) = (scheme.slot(number, seat), bytes.len() as u32);
                entries.push((index, Entry { slot, stored, length, is_text: false }));
                documents[seat].push(Seated { name: self.name(index).key(), bytes });
            }
        }
        progress.inc(entries.len() as u64);
        Ok((code_stripe(scheme, number, *width, &documents, sink)?, entries))
    }
}
