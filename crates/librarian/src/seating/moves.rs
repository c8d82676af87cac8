//! A document under another name.

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{EarlierDetails, Limits, Name, Opened, RecordSealer, Sealed, Version};
use lanternfold_protocol::keyring::Keyring;

use super::{Occupant, Put, SeatingPlan};
use crate::wide::{Long, Supply};

impl Put {
    /// The put that gives a `version` to another name. A long one stays in its row unless its `stored` bytes are given.
    pub fn moved(
        limits: Limits,
        keyring: &Keyring,
        salt: &[u8],
        (version, stored): (Version, Option<Vec<u8>>),
        to: &Name,
    ) -> Result<Self, Refusal> {
        let stays = stored.is_none();
        let seal = |from: &Name, to: Name, seat: &[u8], stored, is_text| {
            let opened = Opened::new(keyring, limits, from, seat);
            let opened = opened.map_err(|why| Refusal::Invalid(format!("the document does not open: {why}")))?;
            let Sealed { seat, length, long } = RecordSealer::new(keyring, &to)?.moved(limits, salt, &opened, stored);
            let lodger = long.as_ref().map(|(lodger, _)| *lodger);
            Ok::<_, Refusal>((Occupant::new(keyring, to, seat, length, is_text).with_lodger(lodger), long))
        };
        let (document, long) = seal(&version.name, to.clone(), &version.seat, stored, version.is_text)?;
        let text = version.text.map(|(_, seat)| {
            let too_long = || Refusal::Invalid("the new name is too long for the name of the PDF's text".into());
            let (from, to) = version.name.of_text().zip(to.of_text()).ok_or_else(too_long)?;
            seal(&from, to, &seat, None, true).map(|(text, _)| text)
        });
        let supply = |stored| if stays { Supply::Held } else { Supply::Enclosed(stored) };
        Ok(Self {
            document,
            long: long.map(|(lodger, stored)| Long { lodger, supply: supply(stored), has_company: false }.into()),
            text: text.transpose()?,
            details: version.details,
            earlier: EarlierDetails::Clear,
            is_one_of_many: false,
            content: None,
            is_alone: false,
            is_reseal: false,
        })
    }

    /// Whether it is the text of a long PDF.
    pub fn is_text(&self) -> bool {
        self.document.entry.is_text
    }

    pub fn has(&self, name: &Name) -> bool {
        self.occupants().any(|occupant| occupant.name == *name)
    }
}

impl SeatingPlan<'_> {
    /// Whether a document that somebody uploaded has the name that the text of `old` would get at `to`.
    pub fn has_no_room_for_the_text(&self, old: &Put, to: &Name) -> bool {
        let is_taken = |text: Name| !old.has(&text) && self.entry(&text).is_some_and(|entry| !entry.is_text);
        old.text.is_some() && to.of_text().is_some_and(is_taken)
    }
}
