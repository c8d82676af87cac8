//! For the simulation, all of whose nodes share one thread: what one of them has signed or sealed, another need not
//! verify or open, if it arrives with every bit as it was. Anything else takes the usual way.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};

use crate::trust::PublicKey;

#[derive(Default)]
struct Memory {
    signed: HashSet<blake3::Hash>,
    sealed: HashMap<blake3::Hash, Vec<u8>>,
}

thread_local! {
    static MEMORY: RefCell<Option<Memory>> = const { RefCell::new(None) };
}

/// Remembers what this thread signs and seals, for as long as `run` takes.
pub fn remembering<T>(run: impl FnOnce() -> T) -> T {
    MEMORY.set(Some(Memory::default()));
    let outcome = run();
    MEMORY.set(None);
    outcome
}

pub(super) fn note_signed(key: &PublicKey, signature: &[u8], message: &[u8]) {
    with_memory([&key.0, signature, message], |memory, name| memory.signed.insert(name));
}

pub(super) fn was_signed(key: &PublicKey, signature: &[u8], message: &[u8]) -> bool {
    with_memory([&key.0, signature, message], |memory, name| memory.signed.contains(&name)).unwrap_or(false)
}

/// `sealed` begins with the key that it is sealed to.
pub(super) fn note_sealed(context: &[u8], sealed: &[u8], plain: &[u8]) {
    with_memory([context, sealed], |memory, name| memory.sealed.insert(name, plain.to_vec()));
}

pub(super) fn take_sealed(context: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
    with_memory([context, sealed], |memory, name| memory.sealed.remove(&name))?
}

fn with_memory<T, const N: usize>(parts: [&[u8]; N], act: impl FnOnce(&mut Memory, blake3::Hash) -> T) -> Option<T> {
    MEMORY.with_borrow_mut(|memory| {
        let (memory, mut hasher) = (memory.as_mut()?, blake3::Hasher::new());
        parts.iter().for_each(|part| _ = hasher.update(&part.len().to_le_bytes()).update(part));
        Some(act(memory, hasher.finalize()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trust::{OpeningKey, SigningKey, Statement};

    #[derive(serde::Serialize)]
    struct Number(u8);

    impl Statement for Number {
        const PURPOSE: &'static str = "a test";
    }

    #[test]
    fn every_verdict_is_the_same_with_a_memory() {
        let judge = || {
            let (key, other) = (SigningKey::generate(), SigningKey::generate());
            let signature = key.sign(&Number(1));
            assert!(key.public().verify(&Number(1), &signature).is_ok());
            assert!(key.public().verify(&Number(2), &signature).is_err());
            assert!(key.public().verify(&Number(1), &other.sign(&Number(1))).is_err());
            assert!(other.public().verify(&Number(1), &signature).is_err());

            let (key, other) = (OpeningKey::generate(), OpeningKey::generate());
            let (sealed, _) = key.public().seal(b"here", &vec![7; 16].into());
            assert!(other.open(b"here", &sealed).is_err() && key.open(b"there", &sealed).is_err());
            for place in 0..sealed.len() {
                let mut altered = sealed.to_vec();
                altered[place] ^= 1;
                assert!(key.open(b"here", &altered).is_err());
            }
            (0..2).for_each(|_| assert_eq!(key.open(b"here", &sealed).unwrap().0.as_bytes(), [7; 16]));
        };
        judge();
        remembering(judge);
    }
}
