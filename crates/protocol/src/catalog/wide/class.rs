use serde::{Deserialize, Serialize};

/// How many slots a retrieval has room for. Peers see it, so it is a person's choice, and never follows from the name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the numbers say it")]
pub enum Class {
    #[default]
    Plain = 1,
    Four = 4,
    Sixteen = 16,
    SixtyFour = 64,
    TwoFiftySix = 256,
    TenTwentyFour = 1024,
}

impl Class {
    /// The long ones, the smallest first.
    pub const LONG: [Self; 5] = [Self::Four, Self::Sixteen, Self::SixtyFour, Self::TwoFiftySix, Self::TenTwentyFour];
    /// What to tell somebody who has named another number.
    pub const CHOICES: &str = "a long retrieval fetches 4, 16, 64, 256 or 1024 slots";

    /// The slots that it fetches.
    pub const fn slots(self) -> usize {
        self as usize
    }

    /// The long retrieval of this many slots, if there is one.
    pub fn long(slots: usize) -> Option<Self> {
        Self::LONG.into_iter().find(|class| class.slots() == slots)
    }
}
