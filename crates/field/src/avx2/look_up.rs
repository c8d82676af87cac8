//! The inner loop over packed rows.

use super::tables::Tables;
use super::vector::Vector;
use crate::planes::EIGHTS;
use crate::unroll::each;

/// Adds one plane of a tile to the first [`Vector::ROWS_OF_SUMS`] rows of sums, each with its own tables.
/// `nibbles` is asked once for each eight rows
/// and register across.
///
/// # Safety
///
/// The processor must have registers like `V`.
#[inline(always)]
pub unsafe fn look_up<V: Vector>(tables: &[Tables], sums: &mut [V::Row], nibbles: impl FnMut(usize, usize) -> [V; 2]) {
    // SAFETY: the caller vouches for the instructions.
    unsafe {
        match sums.len().min(V::ROWS_OF_SUMS) {
            1 => in_registers::<V, 1>(tables, sums, nibbles),
            2 => in_registers::<V, 2>(tables, sums, nibbles),
            3 => in_registers::<V, 3>(tables, sums, nibbles),
            _ => in_registers::<V, 4>(tables, sums, nibbles),
        }
    }
}

#[inline(always)]
unsafe fn in_registers<V: Vector, const N: usize>(
    tables: &[Tables],
    sums: &mut [V::Row],
    mut nibbles: impl FnMut(usize, usize) -> [V; 2],
) {
    let (tables, place) = (&tables[..N], sums.first_chunk_mut::<N>().expect("there are sums"));
    let mut sums = *place;
    for eight in 0..EIGHTS {
        // SAFETY: the caller vouches for the instructions.
        unsafe {
            let mut both = [[V::broadcast(tables[0][0]); 2]; N];
            each!(O < 4 {
                if O < N {
                    both[O] = [V::broadcast(tables[O][2 * eight]), V::broadcast(tables[O][2 * eight + 1])];
                }
            });
            each!(A < 4 {
                if A < V::ACROSS {
                    let nibbles = nibbles(eight, A);
                    each!(O < 4 {
                        if O < N {
                            let sum = &mut sums[O].as_mut()[A];
                            *sum = sum.add_lookups(both[O], nibbles);
                        }
                    });
                }
            });
        }
    }
    *place = sums;
}
