//! Coding generated documents into a library's first snapshot.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use indicatif::ProgressBar;
use lanternfold_node::genesis::{Founders, Genesis, Sink, code_row, code_stripe};
use lanternfold_protocol::catalog::{
    Bulk, Catalog, CommitAttempt, Details, Entry, Filling, Limits, Lodger, Opened, Packed, RecordSealer, Sealed,
    Seated, Sizing, Stripe, WideRow,
};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::SigningKey;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_scheme::Scheme;
use rayon::prelude::*;

use super::{Generated, Sizes};

/// A stripe's width, and the numbers of the documents in each of its seats.
type Seating = (u32, Vec<Vec<usize>>);
/// A wide row, and the numbers of its documents.
type Row = (WideRow, Vec<usize>);

/// Codes one library, and hands its pieces to `sink`.
struct Coder<'a> {
    generated: &'a Generated,
    scheme: &'a Scheme,
    keyring: &'a Keyring,
    sink: &'a Sink<'a>,
}

/// What a catalog says of all that.
struct Coded {
    /// Those of documents, and then those of the index.
    stripes: Vec<Stripe>,
    /// For each stripe of documents, their numbers and entries.
    entries: Vec<Vec<(usize, Entry)>>,
    rows: Vec<WideRow>,
}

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
        let (scheme, index) = (&sizing.scheme, self.index(&sizing.scheme));
        let Coded { stripes, entries, rows } = Coder { generated: self, scheme, keyring, sink }.all(progress)?;
        let (first_of_index, count) = (entries.len(), stripes.len());
        let listed = |(number, entry)| (self.name(number), (entry, self.details(number)));
        let mut named: Vec<_> = entries.into_par_iter().flatten_iter().map(listed).collect();
        let blocks = index.into_iter().flat_map(|index| index.entries(first_of_index));
        named.extend(blocks.map(|(name, entry)| (name, (entry, Details::default()))));
        named.par_sort_unstable_by(|one, other| one.0.cmp(&other.0));
        let catalog = Catalog::founding(keyring.clone().into(), named.into_iter().collect(), stripes);
        let mut catalog = catalog.with_wide_rows(rows).with_directory(sizing);
        if let Some(index) = index {
            catalog = catalog.with_text_index(index.text_index(), count - index.dealt);
        }
        Ok(Genesis::of_whole(&tenant.public(), tenant, 1, catalog))
    }

    /// Makes these servers' pieces in place, so that they need not cross the network.
    pub fn fill(&self, scheme: &Scheme, keyring: &Keyring, founders: &Founders, progress: &ProgressBar) -> Result<()> {
        if founders.has_servers() {
            Coder { generated: self, scheme, keyring, sink: &|pieces| founders.keep(pieces) }.all(progress)?;
        }
        Ok(())
    }

    pub(super) fn packed(&self, scheme: &Scheme, index: usize) -> Packed {
        let (document, limits) = (Bytes::from(self.document(scheme, index)), Limits { slot_bytes: scheme.slot_bytes });
        match self.is_text(index) {
            true => Packed::new(limits, document).expect("it is within the limit"),
            false => Packed::incompressible(limits, document),
        }
    }
}

impl Coder<'_> {
    fn all(&self, progress: &ProgressBar) -> Result<Coded> {
        let rows = self.wide_rows()?;
        let lodgers = rows.iter().flat_map(|(row, numbers)| numbers.iter().copied().zip(&row.lodgers)).collect();
        let stripe = |(number, seating): (usize, &Seating)| {
            self.stripe(number, seating, &lodgers).inspect(|(_, entries)| progress.inc(entries.len() as u64))
        };
        let (mut stripes, entries): (Vec<_>, Vec<_>) =
            self.seating(&lodgers).par_iter().enumerate().map(stripe).collect::<Result<_>>()?;
        if let Some(index) = self.generated.index(self.scheme) {
            stripes.extend(index.encode(self.keyring, entries.len(), self.sink)?);
        }
        Ok(Coded { stripes, entries, rows: rows.into_iter().map(|(row, _)| row).collect() })
    }

    fn seating(&self, lodgers: &BTreeMap<usize, &Lodger>) -> Vec<Seating> {
        let Self { generated, scheme, .. } = *self;
        // Texts are compressed twice, since all of them together may not fit in memory.
        let stored = |index| match generated.length(scheme, index) {
            length if length > scheme.slot_bytes => lodgers[&index].seat().len(),
            _ if generated.is_text(index) => self.sealed(index).seat.len(),
            length => Scheme::HEADER_BYTES + length,
        };
        let bulks = (0..generated.documents).into_par_iter().map(|at| Bulk::of(&generated.name(at), stored(at)));
        Filling::pack(scheme, &bulks.collect::<Vec<_>>())
    }

    fn sealer(&self, index: usize) -> RecordSealer {
        RecordSealer::new(self.keyring, &self.generated.name(index)).expect("a founder has every key")
    }

    fn limits(&self) -> Limits {
        Limits { slot_bytes: self.scheme.slot_bytes }
    }

    fn sealed(&self, index: usize) -> Sealed {
        self.sealer(index).seal(self.limits(), b"", self.generated.packed(self.scheme, index))
    }

    fn sealed_long(&self, index: usize) -> (Lodger, Bytes) {
        self.sealed(index).long.expect("it is longer than a slot")
    }

    fn wide_rows(&self) -> Result<Vec<Row>> {
        let Self { generated, scheme, sink, .. } = *self;
        let is_long = |&index: &usize| generated.length(scheme, index) > scheme.slot_bytes;
        let long: Vec<_> = (0..generated.documents).into_par_iter().filter(is_long).collect();
        let rows: Vec<Vec<usize>> = match generated.sizes {
            Sizes::Stored => long.chunks(scheme.seats).map(<[_]>::to_vec).collect(),
            // Likewise, these are made once to be arranged and once to be coded.
            _ => {
                let rows = WideRow::arrange(scheme, long.par_iter().map(|&at| (self.sealed_long(at).0, at)).collect());
                rows.into_iter().map(|row| row.into_iter().map(|(_, at)| at).collect()).collect()
            }
        };
        let code = |numbers: Vec<usize>| {
            let row = match generated.is_a_copy(scheme, numbers[0]) {
                true => self.row_of_copies(&numbers),
                false => code_row(scheme, &Vec::from_iter(numbers.iter().map(|&at| self.sealed_long(at))), sink),
            };
            Ok((row?, numbers))
        };
        rows.into_par_iter().map(code).collect()
    }

    /// They share the first one's key, as if that had been moved to each of their names, and so are stored as the same bytes.
    fn row_of_copies(&self, numbers: &[usize]) -> Result<WideRow> {
        let (first, stored) = self.sealed_long(numbers[0]);
        let opened = Opened::new(self.keyring, self.limits(), &self.generated.name(numbers[0]), &first.seat())?;
        let lodger = |&at: &usize| self.sealer(at).moved(self.limits(), b"", &opened, None).long.expect("it is long").0;
        let attempt = CommitAttempt::standing_for(&encode(&first));
        let code = |(nth, range)| {
            let pieces = WideRow::encode_alike(self.scheme, attempt, nth, range);
            (self.sink)(&pieces).map(|()| pieces[0].label.root())
        };
        let roots = (0..).zip(stored.chunks(self.scheme.slot_bytes)).map(code).collect::<Result<_>>()?;
        Ok(WideRow { lodgers: numbers.iter().map(lodger).collect(), roots, kept_by: None })
    }

    /// Returns each document's number and entry too.
    fn stripe(
        &self,
        number: usize,
        (width, seats): &Seating,
        lodgers: &BTreeMap<usize, &Lodger>,
    ) -> Result<(Stripe, Vec<(usize, Entry)>)> {
        let Self { generated, scheme, keyring, sink } = *self;
        let (mut documents, mut entries) = (vec![Vec::new(); scheme.seats], Vec::new());
        for (seat, indices) in seats.iter().enumerate() {
            for &index in indices {
                let (bytes, slots) = match lodgers.get(&index) {
                    Some(lodger) => (lodger.seat(), lodger.stub.slots() as u16),
                    None => (self.sealed(index).seat, 1),
                };
                let (slot, stored) = (scheme.slot(number, seat), bytes.len() as u32);
                let length = generated.length(scheme, index) as u32;
                entries.push((index, Entry { slot, stored, length, slots, is_text: false }));
                documents[seat].push(Seated { name: keyring.tag(&generated.name(index)), bytes });
            }
        }
        Ok((code_stripe(scheme, number, *width, &documents, sink)?, entries))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use lanternfold_protocol::catalog::Piece;
    use lanternfold_scheme::Settings;

    use super::*;

    #[test]
    fn a_row_of_copies_is_what_coding_it_would_give_and_no_two_stripes_are_alike() {
        let scheme: &Scheme = &Settings { slot_bytes: 8192, ..Settings::default() }.try_into().unwrap();
        let (generated, kept) = ("5000:stored:1:index=300".parse::<Generated>().unwrap(), Mutex::new(Vec::new()));
        let keyring = &Keyring::founding(&SigningKey::generate());
        let sink = &|pieces: &[Piece]| {
            kept.lock().unwrap().push(pieces[39].data.clone());
            Ok(())
        };
        let coder = Coder { generated: &generated, scheme, keyring, sink };

        let rows = coder.wide_rows().unwrap();
        let (row, numbers) = rows.iter().find(|(_, numbers)| generated.is_a_copy(scheme, numbers[0])).unwrap();
        let stored = coder.sealed_long(numbers[0]).1;
        let documents = Vec::from_iter(row.lodgers.iter().map(|&lodger| (lodger, stored.clone())));
        assert_eq!(code_row(scheme, &documents, &|_| Ok(())).unwrap().roots, row.roots);

        kept.lock().unwrap().clear();
        let Coded { stripes, rows, .. } = coder.all(&ProgressBar::hidden()).unwrap();
        let pieces = std::collections::BTreeSet::from_iter(kept.into_inner().unwrap());
        assert_eq!(pieces.len(), stripes.len() + rows.iter().map(|row| row.roots.len()).sum::<usize>());
    }

    #[test]
    fn ten_million_stored_documents_come_to_the_bytes_of_real_ones() {
        let (scheme, recipe) = (Scheme::default(), "500000:stored:1:index=9000:slots=16");
        let stored: Generated = recipe.parse().unwrap();
        assert_eq!(stored.to_string(), recipe);
        let bytes = |sizes, slots: std::ops::RangeInclusive<usize>| {
            let lengths = (0..stored.documents).map(|at| Generated { sizes, ..stored }.length(&scheme, at));
            lengths.filter(|length| slots.contains(&length.div_ceil(scheme.slot_bytes))).sum::<usize>() as f64
        };
        for (other, slots) in [(Sizes::Scanned, 0..=1), (Sizes::Real, 2..=16)] {
            let ratio = bytes(Sizes::Stored, slots.clone()) / bytes(other, slots);
            assert!((0.9..1.1).contains(&ratio), "{other}: {ratio}");
        }
    }
}
