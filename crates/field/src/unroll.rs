//! Loops that must be spelled out.

/// Repeats `body` with `i` as a constant. A loop would index an array of registers, and so move it to the stack. And
/// `map` or `from_fn` would call their closure, because they are compiled without its instructions.
macro_rules! each {
    ($i:ident < 4 $body:block) => { each!($i in [0 1 2 3] $body) };
    ($i:ident < 8 $body:block) => { each!($i in [0 1 2 3 4 5 6 7] $body) };
    ($i:ident < 24 $body:block) => { each!($i in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23] $body) };
    ($i:ident in [$($n:literal)*] $body:block) => {{ $({ const $i: usize = $n; $body })* }};
}
pub(crate) use each;

/// `sum` plus those of `terms` whose bit is set in `which`.
#[inline(always)]
pub fn add_some<V: Copy>(mut sum: V, terms: [V; 8], which: u8, xor: impl Fn(V, V) -> V) -> V {
    each!(I < 8 {
        if which >> I & 1 == 1 {
            sum = xor(sum, terms[I]);
        }
    });
    sum
}
