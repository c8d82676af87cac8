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

/// Reorders unfolded lanes, so that the document of `length` bytes comes first and every other decoded byte follows it.
pub fn assemble(scheme: &Scheme, lanes: &[u8], length: usize) -> Vec<u8> {
    let used = length.div_ceil(scheme.lanes).next_multiple_of(Scheme::DEALT_BYTES);
    let (parts, rest): (Vec<_>, Vec<_>) = lanes.chunks(scheme.answer_bytes()).map(|lane| lane.split_at(used)).unzip();
    [parts, rest].concat().concat()
}
