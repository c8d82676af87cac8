use lanternfold_scheme::{Query, Scheme, Slot};
use rand::CryptoRng;

/// Every share's query, prepared and aimed as a reader does it, and finished as its server does.
pub fn queries(scheme: &Scheme, slot: Slot, stripes: usize, rng: &mut impl CryptoRng) -> Vec<Query> {
    let (prepared, pads) = scheme.prepare(stripes, rng);
    let aim = scheme.aim(pads, slot);
    prepared
        .iter()
        .enumerate()
        .map(|(share, prepared)| scheme.finish(share, prepared, &aim, stripes).unwrap())
        .collect()
}
