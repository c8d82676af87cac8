//! Prepared queries that readers have sent ahead. Losing one costs its reader a round trip and an upload.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::messages::{Park, ParkingId};
use lanternfold_protocol::timing::PARKING_LIFETIME;
use lanternfold_protocol::{Account, AccountId, Refusal, Reservation};
use parking_lot::Mutex;
use tokio::time::Instant;

/// What a set costs beyond its queries' bytes.
const OVERHEAD_BYTES: usize = 2048;

/// Each set is filed under its reader's account, so nobody else can use it up or ask after it. The account's memory
/// bounds what is kept, for each reader and for all.
#[derive(Default)]
pub struct Parked(Mutex<BTreeMap<(AccountId, ParkingId), Set>>);

struct Set {
    sealed: Vec<Bytes>,
    /// The queries of the look-up that comes first, if there is one. `None` once they have been asked for.
    look_up: Option<Vec<Bytes>>,
    /// Only a set for ranges is kept after it has been aimed.
    aim: Bytes,
    /// How many ranges it has then served.
    uses: usize,
    wanted_at: Instant,
    memory: Vec<Reservation>,
}

impl Parked {
    /// Keeps the queries of a retrieval, and any of its look-up.
    pub fn keep(&self, account: &Arc<Account>, id: ParkingId, both: [&[Bytes]; 2], aim: &[u8]) -> Result<(), Refusal> {
        let bytes: usize = both.into_iter().flatten().map(Bytes::len).sum();
        let memory = vec![account.keep(bytes + aim.len() + OVERHEAD_BYTES)?];
        // Copies, since a part of a request keeps the whole of its buffer alive.
        let [sealed, look_up] = both.map(|set| set.iter().map(|query| Bytes::copy_from_slice(query)).collect());
        let (look_up, aim) = (Some(look_up), Bytes::copy_from_slice(aim));
        self.0
            .lock()
            .insert((account.id(), id), Set { sealed, look_up, aim, uses: 0, wanted_at: Instant::now(), memory });
        Ok(())
    }

    /// Takes in a part of a set for so many `shares`. Its retrieval is under way, so it counts as a call's memory does.
    pub fn add(&self, account: &Arc<Account>, Park { id, first, sealed }: Park, shares: usize) -> Result<(), Refusal> {
        if usize::from(first) + sealed.len() > shares {
            return Err(Refusal::Invalid(format!("a retrieval has {shares} queries, one for each share")));
        }
        let memory = account.reserve(sealed.iter().map(Bytes::len).sum::<usize>() + OVERHEAD_BYTES)?;
        let sealed = Vec::from_iter(sealed.iter().map(|query| Bytes::copy_from_slice(query)));
        let (mut sets, now) = (self.0.lock(), Instant::now());
        let empty = || Set {
            sealed: vec![Bytes::new(); shares],
            look_up: Some(Vec::new()),
            aim: Bytes::new(),
            uses: 0,
            wanted_at: now,
            memory: Vec::new(),
        };
        let set = sets.entry((account.id(), id)).or_insert_with(empty);
        set.sealed.iter_mut().skip(first.into()).zip(sealed).for_each(|(place, query)| *place = query);
        set.memory.push(memory);
        set.wanted_at = now;
        Ok(())
    }

    /// Keeps a set for longer. Returns whether all of it is here: a copy of its reader must not aim any part again.
    pub fn renew(&self, account: &Account, id: ParkingId) -> bool {
        let mut sets = self.0.lock();
        let whole = sets.get_mut(&(account.id(), id)).filter(|set| set.look_up.is_some());
        whole.map(|set| set.wanted_at = Instant::now()).is_some()
    }

    /// The rest of the set stays for the retrieval that follows.
    pub fn take_look_up(&self, account: &Account, id: ParkingId) -> Result<Vec<Bytes>, Refusal> {
        let look_up = self.0.lock().get_mut(&(account.id(), id)).and_then(|set| set.look_up.take());
        look_up.filter(|sealed| !sealed.is_empty()).ok_or(Refusal::Missing)
    }

    pub fn take(&self, account: &Account, id: ParkingId) -> Result<Vec<Bytes>, Refusal> {
        Ok(self.0.lock().remove(&(account.id(), id)).ok_or(Refusal::Missing)?.sealed)
    }

    /// Makes a set that came in parts one for ranges.
    pub fn aim(&self, account: &Arc<Account>, id: ParkingId, aim: &[u8]) -> Result<(), Refusal> {
        let mut sets = self.0.lock();
        let set = sets.get_mut(&(account.id(), id)).ok_or(Refusal::Missing)?;
        if set.aim != aim {
            set.memory.push(account.reserve(aim.len())?);
            set.aim = Bytes::copy_from_slice(aim);
        }
        Ok(())
    }

    /// A set for ranges, and its aim.
    pub fn reuse(&self, account: &Account, id: ParkingId) -> Result<(Vec<Bytes>, Bytes), Refusal> {
        let mut sets = self.0.lock();
        let set = sets.get_mut(&(account.id(), id)).ok_or(Refusal::Missing)?;
        set.wanted_at = Instant::now();
        Ok((set.sealed.clone(), set.aim.clone()))
    }

    /// Such a set stays until all of its `ranges` have been answered, in whatever order.
    pub fn note_answer(&self, account: &Account, id: ParkingId, ranges: usize) {
        if let Entry::Occupied(mut set) = self.0.lock().entry((account.id(), id)) {
            set.get_mut().uses += 1;
            if set.get().uses >= ranges {
                set.remove();
            }
        }
    }

    /// Drops the sets of readers who have left, for ever.
    pub async fn expire(&self) {
        loop {
            tokio::time::sleep(PARKING_LIFETIME / 4).await;
            self.0.lock().retain(|_, set| set.wanted_at.elapsed() < PARKING_LIFETIME);
        }
    }
}
