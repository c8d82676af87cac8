//! Between a document in its seats and a version in the archive.

use bytes::Bytes;
use lanternfold_protocol::catalog::{
    Details, EarlierDetails, Limits, Name, NameTag, Opened, RecordSealer, Seated, Version,
};
use lanternfold_protocol::keyring::{Generation, Keyring, Trace};
use lanternfold_scheme::Scheme;

use super::{Occupant, Put, SeatingPlan};
use crate::wide::{Long, Supply};

/// The mark that a purge leaves in the archive of the document in this `seat`, and the one that an earlier release's left.
pub fn content_marks(scheme: &Scheme, keyring: &Keyring, name: &Name, seat: &[u8]) -> Option<[NameTag; 2]> {
    let content = Opened::new(keyring, Limits { slot_bytes: scheme.slot_bytes }, name, seat).ok()?.content()?;
    let collection = name.collection();
    Some([keyring.mark_of(Trace::of(collection, content)), NameTag::of_content(keyring, collection, content)])
}

impl SeatingPlan<'_> {
    /// The document that a write to `name` would displace, as the put that would bring it back.
    pub fn standing(&self, name: &Name) -> Option<Put> {
        let text = name.of_text().and_then(|text| self.occupant(text)).filter(|text| text.entry.is_text);
        Some(Put {
            document: self.occupant(name.clone())?,
            long: None,
            text,
            details: self.details_of(name),
            earlier: EarlierDetails::Clear,
            is_one_of_many: false,
            content: None,
            is_alone: false,
            is_reseal: false,
        })
    }

    /// The document that `put` would displace, if that may be the same one and it matters whether it is.
    pub fn rival_of(&self, put: &Put) -> Option<Put> {
        let old = self.standing(put.name()).filter(|old| old.length() == put.length())?;
        let has_other_details = put.details != old.details || !put.details.guessed().is_empty();
        (has_other_details || old.text.is_some() || put.must_be_a_repeat() || put.is_one_of_many).then_some(old)
    }

    /// Seals the [standing](Self::standing) version of a name under the newest generation. It keeps its seat and its serial.
    pub fn reseal(&mut self, keyring: &Keyring, version: Version) {
        let (Version { name, seat, .. }, limits) = (&version, Limits { slot_bytes: self.seating.scheme.slot_bytes });
        if Generation::of(seat) < Some(keyring.generation())
            && let (Ok(sealer), Ok(opened)) =
                (RecordSealer::new(keyring, name), Opened::new(keyring, limits, name, seat))
        {
            self.refill(&Version { seat: sealer.afresh(seat, &opened), ..version });
        }
    }

    /// Whether `put` is the text of a long PDF that is not there.
    pub fn would_strand(&self, put: &Put) -> bool {
        put.document.entry.is_text && self.entry(&put.owner()).is_none()
    }

    fn occupant(&self, name: Name) -> Option<Occupant> {
        let (entry, (stripe, _)) = (self.entry(&name)?, self.seat_of(&name)?);
        let planned = self.rows.get(&stripe).map(|row| row[&name].1.clone());
        Some(planned.unwrap_or(Occupant::seated(name.clone(), self.seating.key_of(&name), entry)))
    }
}

impl Put {
    /// The put that brings a version back, under the newest generation. `None` if no honest librarian could have kept it.
    pub fn of_version(scheme: &Scheme, keyring: &Keyring, version: Version) -> Option<Self> {
        let Version { name, details, length, is_text, seat, text } = version;
        let (room, limits) = (scheme.seat_bytes() - scheme.binding_bytes(), Limits { slot_bytes: scheme.slot_bytes });
        let occupant = |name: Name, length, is_text, seat: Bytes| {
            let opened = Opened::new(keyring, limits, &name, &seat).ok().filter(|_| seat.len() <= room)?;
            let seat = RecordSealer::new(keyring, &name).ok()?.afresh(&seat, &opened);
            Some((Occupant::new(keyring, name, seat, length, is_text).with_lodger(opened.lodger()), opened.lodger()))
        };
        let (document, lodger) = occupant(name.clone(), length, is_text, seat)?;
        let long = lodger.map(|lodger| Long { lodger, supply: Supply::Held, has_company: false }.into());
        let text = text.and_then(|(length, seat)| Some(occupant(name.of_text()?, length, true, seat)?.0));
        let earlier = EarlierDetails::Clear;
        Some(Self {
            document,
            long,
            text,
            details,
            earlier,
            is_one_of_many: false,
            content: None,
            is_alone: false,
            is_reseal: false,
        })
    }

    /// For the text of a PDF that was given up. It may be all that is left, so it can be restored without that PDF.
    pub fn alone(self) -> Self {
        Self { is_alone: true, ..self }
    }

    /// Whether it is to be refused, unless [`Self::as_repeat_of`] has made another of it.
    pub fn must_be_a_repeat(&self) -> bool {
        self.earlier == EarlierDetails::Repeat
    }

    /// Whether its writer wants only to learn that the document is there, and to give it what it lacks.
    fn is_a_question(&self) -> bool {
        self.must_be_a_repeat() && !self.is_reseal
    }

    /// Whether it would give details to a PDF's text, which has none.
    pub fn describes_a_text(&self, rival: &Self) -> bool {
        rival.document.entry.is_text && self.details_as_repeat(&rival.details) != rival.details
    }

    /// Whether there is nothing to do, given that its [rival](SeatingPlan::rival_of) has the same bytes.
    pub fn leaves(&self, rival: &Self) -> bool {
        let adds_text = self.text.is_some() && rival.text.is_none();
        // Of a rival that came in chunks, that is only its writer's word.
        let is_known = !self.long().is_some_and(|long| matches!(long.supply, Supply::Shelved(_)));
        // A PDF's text goes with its PDF, as an upload must not.
        if rival.document.entry.is_text {
            return self.is_a_question();
        }
        (self.is_one_of_many || self.is_a_question())
            && is_known
            && !adds_text
            && self.details_as_repeat(&rival.details) == rival.details
    }

    /// The put that keeps the details and the text of its [rival](SeatingPlan::rival_of), if the two have the same bytes.
    pub fn as_repeat_of(&self, rival: Version, scheme: &Scheme, keyring: &Keyring) -> Option<Self> {
        let (own, limits) = (self.to_version(|new| new.document.clone()), Limits { slot_bytes: scheme.slot_bytes });
        let are_same = |name: &Name, seats: [&Bytes; 2]| {
            let [new, old] = seats.map(|seat| Opened::new(keyring, limits, name, seat).ok());
            new.zip(old).is_some_and(|(new, old)| new.is_same_as(&old))
        };
        let has_same_text = match (&self.text, &own.text, &rival.text) {
            (Some(text), Some((_, new)), Some((_, old))) => are_same(&text.name, [new, old]),
            (_, new, old) => new.is_none() && old.is_none(),
        };
        // One that clears what was there, as from a backup, replaces another text too.
        let is_same =
            are_same(self.name(), [&own.seat, &rival.seat]) && (self.earlier != EarlierDetails::Clear || has_same_text);
        let details = self.details_as_repeat(&rival.details);
        // This writer may have been unable to read the text that another could.
        let keeps_text = self.must_be_a_repeat() || self.text.is_none() && self.earlier != EarlierDetails::Clear;
        is_same.then(|| {
            let keeps_text = rival.text.is_some() && (keeps_text || has_same_text);
            // A long one's row tells that it is the same. Without a change of details, only a new serial tells a `sync` of this put.
            let is_a_correction = self.long.is_none() && !rival.is_text && details != rival.details;
            // They keep their records too, or those that earlier stripes have might not fit their entries.
            let old = (keeps_text || is_a_correction).then(|| Self::of_version(scheme, keyring, rival)).flatten();
            let [old_document, old_text] = old.map_or([None, None], |old| [Some(old.document), old.text]);
            let kept = |old: Option<Occupant>| old.map(|old| Occupant { keeps_serial: true, ..old });
            let document = kept(old_document).filter(|_| is_a_correction).unwrap_or_else(|| self.document.clone());
            let text = kept(old_text).filter(|_| keeps_text).or_else(|| self.text.clone().filter(|_| !self.is_reseal));
            Self { document, details, text, earlier: EarlierDetails::Clear, ..self.clone() }
        })
    }

    /// What the name is known by afterwards, if it had the same bytes with the `earlier` details. The same bytes would only
    /// give the same guesses again, which somebody may have taken off.
    fn details_as_repeat(&self, earlier: &Details) -> Details {
        match self.earlier {
            EarlierDetails::Clear => self.details.clone(),
            _ => self.details.given().over(earlier),
        }
    }

    /// For one of many that has a text, the marks that a purge of that text alone would have left.
    pub fn marks_of_text(&self, scheme: &Scheme, keyring: &Keyring) -> Vec<NameTag> {
        let Some(text) = self.text.as_ref().filter(|_| self.is_one_of_many) else { return Vec::new() };
        let of_bytes = text.document.as_ref().and_then(|it| content_marks(scheme, keyring, &text.name, &it.bytes));
        of_bytes.into_iter().flatten().chain([NameTag::of_key(text.key, false)]).collect()
    }

    pub fn without_text(&self) -> Self {
        Self { text: None, ..self.clone() }
    }

    /// The marks of purges that would bar it: those of all that it would add without anybody having chosen that. `same` is its
    /// rival, if that has the same bytes.
    pub fn barred_by(&self, same: Option<&Self>) -> Vec<NameTag> {
        let is_new = |own: &&Occupant| same.is_none_or(|same| same.occupants().all(|old| old.name != own.name));
        let is_unchosen = self.is_one_of_many || self.must_be_a_repeat() && same.is_some();
        let filled = self.occupants().filter(|_| is_unchosen).filter(is_new);
        filled
            .map(|occupant| NameTag::of_key(occupant.key, false))
            .chain(self.content.filter(|_| same.is_none()).into_iter().flatten())
            .collect()
    }

    /// What the archive keeps of it. `document_of` has the bytes of those occupants that are not new.
    pub fn to_version(&self, document_of: impl Fn(&Occupant) -> Option<Seated>) -> Version {
        let bytes = |occupant| document_of(occupant).map(|seated| seated.bytes).unwrap_or_default();
        let Occupant { name, entry, .. } = &self.document;
        Version {
            name: name.clone(),
            details: self.details.clone(),
            length: entry.length,
            is_text: entry.is_text && !self.is_alone,
            seat: bytes(&self.document),
            text: self.text.as_ref().map(|text| (text.entry.length, bytes(text))),
        }
    }

    pub fn occupants(&self) -> impl Iterator<Item = &Occupant> {
        [&self.document].into_iter().chain(&self.text)
    }

    pub fn name(&self) -> &Name {
        &self.document.name
    }

    /// The document's length before compression.
    pub fn length(&self) -> u32 {
        self.document.entry.length
    }

    /// The tag that its version is purged by.
    pub fn tag(&self) -> NameTag {
        NameTag::of_key(self.document.key, self.document.entry.is_text)
    }

    /// The text of a long PDF belongs to that PDF, and any other document to itself.
    pub fn owner(&self) -> Name {
        self.name().of_pdf().filter(|_| self.document.entry.is_text).unwrap_or_else(|| self.name().clone())
    }
}
