//! Between a document in its seats and a version in the archive.

use bytes::Bytes;
use lanternfold_protocol::catalog::{EarlierDetails, MAX_PARTS, Name, NameTag, Seated, Version, unpack};
use lanternfold_scheme::Scheme;

use super::{Occupant, Put, SeatingPlan};

impl SeatingPlan<'_> {
    /// The document that a write to `name` would displace, as the put that would bring it back.
    pub fn standing(&self, name: &Name) -> Option<Put> {
        let parts: Vec<_> = (0..MAX_PARTS).map_while(|number| self.occupant(name.part(number))).collect();
        let text = name.of_text().and_then(|text| self.occupant(text)).filter(|text| text.entry.is_text);
        (!parts.is_empty()).then(|| Put {
            parts,
            text,
            details: self.details_of(name),
            earlier: EarlierDetails::Clear,
            is_alone: false,
        })
    }

    /// The document that `put` would displace, if that may be the same one and it matters whether it is.
    pub fn rival_of(&self, put: &Put) -> Option<Put> {
        let old = self.standing(put.name()).filter(|old| old.length() == put.length())?;
        let has_more_details =
            put.earlier == EarlierDetails::KeepIfSame && put.details.over(&old.details) != put.details;
        (has_more_details || put.must_be_a_repeat()).then_some(old)
    }

    /// Whether `put` is the text of a long PDF that is not there.
    pub fn would_strand(&self, put: &Put) -> bool {
        put.parts[0].entry.is_text && self.entry(&put.owner()).is_none()
    }

    fn occupant(&self, name: Name) -> Option<Occupant> {
        let (entry, (stripe, _)) = (self.entry(&name)?, self.seat_of(&name)?);
        let planned = self.rows.get(&stripe).map(|row| row[&name].1.clone());
        Some(planned.unwrap_or(Occupant { name, entry, document: None }))
    }
}

impl Put {
    /// The put that brings a version back. `None` if no honest librarian could have kept it.
    pub fn of_version(scheme: &Scheme, version: Version) -> Option<Self> {
        let Version { name, details, length, is_text, parts, text } = version;
        let room = scheme.seat_bytes() - scheme.binding_bytes();
        let occupant = |name: Name, length, is_text, bytes: Bytes| {
            (bytes.len() <= room).then(|| Occupant::new(name, bytes, length, is_text))
        };
        if !(1..=MAX_PARTS).contains(&parts.len()) {
            return None;
        }
        let part = |(number, bytes)| occupant(name.part(number), if number == 0 { length } else { 0 }, is_text, bytes);
        let parts = parts.into_iter().enumerate().map(part).collect::<Option<_>>()?;
        let text = text.and_then(|(length, bytes)| occupant(name.of_text()?, length, true, bytes));
        Some(Self { parts, text, details, earlier: EarlierDetails::Clear, is_alone: false })
    }

    /// For the text of a PDF that was given up. It may be all that is left, so it can be restored without that PDF.
    pub fn alone(self) -> Self {
        Self { is_alone: true, ..self }
    }

    /// Whether it is to be refused, unless [`Self::as_repeat_of`] has made another of it.
    pub fn must_be_a_repeat(&self) -> bool {
        self.earlier == EarlierDetails::Repeat
    }

    /// The put that keeps the details of its [rival](SeatingPlan::rival_of), if the two have the same bytes.
    pub fn as_repeat_of(&self, rival: Version, scheme: &Scheme) -> Option<Self> {
        let parts = [self.to_version(|new| new.document.clone()).parts, rival.parts];
        // One writer may have compressed it and the other not.
        let [new, old] = parts.map(|parts| unpack(scheme.slot_bytes, &parts).ok());
        (new? == old?).then(|| Self { earlier: EarlierDetails::Keep, ..self.clone() })
    }

    /// What the archive keeps of it. `document_of` has the bytes of those occupants that are not new.
    pub fn to_version(&self, document_of: impl Fn(&Occupant) -> Option<Seated>) -> Version {
        let bytes = |occupant| document_of(occupant).map(|seated| seated.bytes).unwrap_or_default();
        let Occupant { name, entry, .. } = &self.parts[0];
        Version {
            name: name.clone(),
            details: self.details.clone(),
            length: entry.length,
            is_text: entry.is_text && !self.is_alone,
            parts: self.parts.iter().map(bytes).collect(),
            text: self.text.as_ref().map(|text| (text.entry.length, bytes(text))),
        }
    }

    pub fn occupants(&self) -> impl Iterator<Item = &Occupant> {
        self.parts.iter().chain(&self.text)
    }

    pub fn name(&self) -> &Name {
        &self.parts[0].name
    }

    /// The document's length before compression.
    pub fn length(&self) -> u32 {
        self.parts[0].entry.length
    }

    /// The tag that its version is purged by.
    pub fn tag(&self) -> NameTag {
        if self.parts[0].entry.is_text { NameTag::of_text(self.name()) } else { NameTag::of(self.name()) }
    }

    /// The text of a long PDF belongs to that PDF, and any other document to itself.
    pub fn owner(&self) -> Name {
        self.name().of_pdf().filter(|_| self.parts[0].entry.is_text).unwrap_or_else(|| self.name().clone())
    }
}
