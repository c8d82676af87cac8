//! Coding generated documents into a library's first snapshot.

use anyhow::Result;
use bytes::Bytes;
use indicatif::ProgressBar;
use lanternfold_node::genesis::{Founders, Genesis, Sink, code_row, code_stripe};
use lanternfold_protocol::catalog::{
    Bulk, Catalog, Entry, Filling, Limits, Lodger, Packed, RecordSealer, Sealed, Seated, Sizing, Stripe, WideRow,
};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::SigningKey;
use lanternfold_scheme::Scheme;
use rayon::prelude::*;

use super::Generated;

/// A stripe's width, and the numbers of the documents in each of its seats.
type Seating = (u32, Vec<Vec<usize>>);

impl Generated {
    /// Codes the generated documents, hands their pieces to `sink`, and signs the result as the tenant.
    pub fn genesis(
        &self,
        tenant: &SigningKey,
        sizing: Sizing,
        keyring: &Keyring,
        sink: &Sink,
        progress: &ProgressBar,
    ) -> Result<Genesis> {
        let scheme = &sizing.scheme;
        let stripe = |(number, seating): (usize, &Seating)| {
            let (stripe, entries) = self.encode(scheme, keyring, number, seating, sink, progress)?;
            let listed = entries.into_iter().map(|(index, entry)| (self.name(index), (entry, self.details(index))));
            Ok((stripe, listed.collect::<Vec<_>>()))
        };
        let (stripes, entries): (Vec<_>, Vec<_>) =
            self.seating(scheme, keyring).par_iter().enumerate().map(stripe).collect::<Result<_>>()?;
        let catalog = Catalog::founding(keyring.clone().into(), entries.into_iter().flatten().collect(), stripes);
        Ok(Genesis::of(
            &tenant.public(),
            tenant,
            1,
            sizing,
            catalog.with_wide_rows(self.wide_rows(scheme, keyring, sink)?),
        ))
    }

    /// Makes these servers' pieces in place, so that they need not cross the network.
    pub fn fill(&self, scheme: &Scheme, keyring: &Keyring, founders: &Founders, progress: &ProgressBar) -> Result<()> {
        if !founders.has_servers() {
            return Ok(());
        }
        self.wide_rows(scheme, keyring, &|pieces| founders.keep(pieces))?;
        self.seating(scheme, keyring).par_iter().enumerate().try_for_each(|(number, seating)| {
            self.encode(scheme, keyring, number, seating, &|pieces| founders.keep(pieces), progress).map(drop)
        })
    }

    fn seating(&self, scheme: &Scheme, keyring: &Keyring) -> Vec<Seating> {
        // Texts are compressed twice, since all of them together may not fit in memory.
        let stored = |index| match self.length(scheme, index) {
            length if self.is_text(index) || length > scheme.slot_bytes => {
                self.sealed(scheme, keyring, index).seat.len()
            }
            length => Scheme::HEADER_BYTES + length,
        };
        let bulks = (0..self.documents).into_par_iter().map(|index| Bulk::of(&self.name(index), stored(index)));
        Filling::pack(scheme, &bulks.collect::<Vec<_>>())
    }

    pub(super) fn packed(&self, scheme: &Scheme, index: usize) -> Packed {
        let (document, limits) = (Bytes::from(self.document(scheme, index)), Limits { slot_bytes: scheme.slot_bytes });
        match self.is_text(index) || document.len() > scheme.slot_bytes {
            true => Packed::new(limits, document).expect("it is within the limit"),
            false => Packed::verbatim(document),
        }
    }

    fn sealed(&self, scheme: &Scheme, keyring: &Keyring, index: usize) -> Sealed {
        let sealer = RecordSealer::new(keyring, &self.name(index)).expect("a founder has every key");
        sealer.seal(Limits { slot_bytes: scheme.slot_bytes }, b"", self.packed(scheme, index))
    }

    /// Likewise, long documents are made once to be arranged and once to be coded.
    fn wide_rows(&self, scheme: &Scheme, keyring: &Keyring, sink: &Sink) -> Result<Vec<WideRow>> {
        let long = (0..self.documents).into_par_iter().filter(|&index| self.length(scheme, index) > scheme.slot_bytes);
        let lodger = |index| Some((self.sealed(scheme, keyring, index).long?.0, index));
        let code = |row: Vec<(Lodger, usize)>| {
            let stored = row.into_iter().filter_map(|(_, index)| self.sealed(scheme, keyring, index).long);
            code_row(scheme, &Vec::from_iter(stored), sink)
        };
        WideRow::arrange(scheme, long.filter_map(lodger).collect()).into_par_iter().map(code).collect()
    }

    /// Returns each document's number and entry too.
    fn encode(
        &self,
        scheme: &Scheme,
        keyring: &Keyring,
        number: usize,
        (width, seats): &Seating,
        sink: &Sink,
        progress: &ProgressBar,
    ) -> Result<(Stripe, Vec<(usize, Entry)>)> {
        let (mut documents, mut entries) = (vec![Vec::new(); scheme.seats], Vec::new());
        for (seat, indices) in seats.iter().enumerate() {
            for &index in indices {
                let sealed = self.sealed(scheme, keyring, index);
                let (slots, Sealed { seat: bytes, length, .. }) = (sealed.slots(), sealed);
                let (slot, stored) = (scheme.slot(number, seat), bytes.len() as u32);
                entries.push((index, Entry { slot, stored, length, slots, is_text: false }));
                documents[seat].push(Seated { name: keyring.tag(&self.name(index)), bytes });
            }
        }
        progress.inc(entries.len() as u64);
        Ok((code_stripe(scheme, number, *width, &documents, sink)?, entries))
    }
}
