//! Randomness that no other process has.
//!
//! `rand` keeps a generator in each thread, which a forked child inherits, so two children would draw the same ids, keys and
//! queries. A client runs inside other people's programs, which may fork. So nothing here keeps any state.

use rand::distr::{Distribution, StandardUniform};
use rand::rngs::{StdRng, SysRng};
use rand::{RngExt, SeedableRng};

/// A generator that the operating system has just seeded. Use it for one job, and do not keep it.
pub fn generator() -> StdRng {
    StdRng::try_from_rng(&mut SysRng).expect("the operating system has randomness")
}

/// One value.
pub fn random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    generator().random()
}
