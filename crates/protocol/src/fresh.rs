//! Randomness that no other process has.
//!
//! `rand` keeps a generator in each thread, which a forked child inherits, so two children would draw the same ids, keys and
//! queries. A client runs inside other people's programs, which may fork. So nothing here keeps any state.
//!
//! The system's own generator is cloned with a virtual machine, and stays so for up to a minute unless the hypervisor tells it.
//! So the clocks are mixed in, whose last digits differ between copies.

use rand::distr::{Distribution, StandardUniform};
use rand::rngs::{StdRng, SysRng};
use rand::{RngExt, SeedableRng, TryRng};
use zeroize::Zeroizing;

use crate::runtime::{SystemTime, Uptime};

/// A generator that the operating system has just seeded. Use it for one job, and do not keep it.
pub fn generator() -> StdRng {
    let mut drawn = Zeroizing::new([0; 32]);
    SysRng.try_fill_bytes(&mut *drawn).expect("the operating system has randomness");
    seeded_now(&drawn)
}

fn seeded_now(drawn: &[u8; 32]) -> StdRng {
    let clocks = format!("{:?}", (SystemTime::now(), Uptime::now()));
    StdRng::from_seed(blake3::keyed_hash(drawn, clocks.as_bytes()).into())
}

/// One value.
pub fn random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    generator().random()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_of_a_machine_whose_system_draws_the_same_bytes_draw_different_values() {
        let (first, then) = (seeded_now(&[7; 32]).random::<u128>(), Uptime::now());
        while Uptime::now() == then {}
        assert_ne!(first, seeded_now(&[7; 32]).random());
    }
}
