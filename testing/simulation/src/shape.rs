//! The kind of library that a seed gets.

use std::time::Duration;

use lanternfold_protocol::catalog::Keeping;
use lanternfold_protocol::timing::KEY_PERIOD;
use lanternfold_protocol::trust::Roster;
use lanternfold_scheme::{Scheme, Settings};

use crate::dice;

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub scheme: Scheme,
    pub librarians: usize,
    pub relays: usize,
    /// How many documents it begins with.
    pub documents: usize,
    pub long_documents: bool,
    pub settling_ms: u16,
    pub keeping: Keeping,
    /// Whether its readers follow the library and send queries ahead, or pin each time as a command does.
    pub open_readers: bool,
    /// How often its servers change their sealing keys.
    pub key_period: Duration,
    /// Whether its servers can be given workers.
    pub has_workers: bool,
    /// With how many names its readers begin to look them up, if not the usual number.
    pub large_from: Option<u64>,
}

impl Shape {
    /// Three in ten are the real [40, 24] code. In the smaller ones, as in that, a retrieval needs every server that
    /// is not allowed to be silent, and their runs cost a fraction as much.
    pub fn draw() -> Self {
        let (servers, seats, colluders, silent) = match dice::below(10) {
            0..3 => (40, 24, 4, 6),
            3..5 => (16, 8, 2, 3),
            _ => (10, 4, 1, 2),
        };
        let axes = dice::within(1..=2);
        let lanes = servers - silent - (seats + axes * colluders - 1);
        // The larger slot is the least that gives stripes of two widths.
        let slot_bytes = dice::pick(&[100, 320 * lanes]);
        let settings = Settings { servers, seats, colluders, silent, lanes, axes, slot_bytes };
        Self {
            scheme: settings.try_into().expect("the settings are valid"),
            librarians: dice::within(2..=3),
            relays: dice::within(0..=2),
            documents: dice::pick(&[0, seats, 5 * seats]),
            long_documents: false,
            settling_ms: 0,
            keeping: Keeping::default(),
            open_readers: false,
            key_period: KEY_PERIOD,
            has_workers: false,
            large_from: None,
        }
    }

    /// Ten servers, of which two may be out.
    pub fn small() -> Self {
        let (lanes, axes, slot_bytes) = (3, 2, 100);
        let settings = Settings { servers: 10, seats: 4, colluders: 1, silent: 2, lanes, axes, slot_bytes };
        let scheme = settings.try_into().expect("the settings are valid");
        Self {
            scheme,
            librarians: 2,
            relays: 0,
            documents: 8,
            long_documents: false,
            settling_ms: 0,
            keeping: Keeping::default(),
            open_readers: false,
            key_period: KEY_PERIOD,
            has_workers: false,
            large_from: None,
        }
    }

    /// With open readers, and writes that settle for the usual time.
    pub fn followed(self) -> Self {
        Self { settling_ms: Roster::USUAL_SETTLING_MS, open_readers: true, ..self }
    }

    /// With open readers. The librarian's pause is the only clock that settling has, so a short one stands for a clock
    /// that runs fast or jumps ahead, and leaves the readers' news too late.
    pub fn followed_at_random(self) -> Self {
        Self { settling_ms: dice::pick(&[0, 1, 300, 1000, 1000, 1000]), ..self.followed() }
    }
}
