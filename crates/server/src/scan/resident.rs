//! A piece's bytes in memory, wherever the scan has put them.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::scan::memory::Stretch;
use crate::scan::packing::{Packs, Slot};

/// The bytes of one piece, which never change. They are held once: loose at first, and later perhaps in a pack.
#[derive(Clone)]
pub struct Resident {
    length: usize,
    /// Locked while a pack is read, so that the slot is not given to another piece meanwhile.
    home: Arc<Mutex<Home>>,
}

/// Reaches the bytes for as long as any copy of their [`Resident`] lasts, which may be longer than the piece does.
pub(crate) struct WeakResident {
    length: usize,
    home: Weak<Mutex<Home>>,
}

enum Home {
    Loose(Bytes),
    Packed(Arc<Packs>, Slot),
}

impl Resident {
    /// A copy of `bytes`.
    pub fn new(bytes: &[u8]) -> Self {
        let mut loose = Stretch::for_a_piece(bytes.len());
        loose.copy_from_slice(bytes);
        Self { length: bytes.len(), home: Arc::new(Mutex::new(Home::Loose(Bytes::from_owner(loose)))) }
    }

    /// How many bytes there are.
    pub fn length(&self) -> usize {
        self.length
    }

    /// The bytes. Out of a pack that reads eight times as many, so hold no busy lock meanwhile.
    pub fn read(&self) -> Bytes {
        self.home.lock().read(self.length)
    }

    /// Lets the loose bytes go, since `slot` now has them.
    pub(crate) fn move_to(&self, packs: &Arc<Packs>, slot: Slot) {
        *self.home.lock() = Home::Packed(packs.clone(), slot);
    }

    pub(crate) fn downgrade(&self) -> WeakResident {
        WeakResident { length: self.length, home: Arc::downgrade(&self.home) }
    }
}

impl WeakResident {
    /// After this, nobody depends on what `slot` holds.
    pub fn move_out_of(&self, packs: &Arc<Packs>, slot: Slot) {
        let Some(home) = self.home.upgrade() else { return };
        let mut home = home.lock();
        if matches!(&*home, Home::Packed(own, at) if Arc::ptr_eq(own, packs) && *at == slot) {
            *home = Home::Loose(home.read(self.length));
        }
    }
}

impl Home {
    fn read(&self, length: usize) -> Bytes {
        match self {
            Self::Loose(bytes) => bytes.clone(),
            Self::Packed(packs, slot) => {
                let mut loose = Stretch::for_a_piece(length);
                packs.read(*slot, &mut loose);
                Bytes::from_owner(loose)
            }
        }
    }
}
