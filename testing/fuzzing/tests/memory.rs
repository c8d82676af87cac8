//! A message that nothing vouches for takes memory in proportion to its length, however it spends its bytes.

use lanternfold_fuzzing::{FRAME, MESSAGE};
use lanternfold_protocol::trust::encoding::encode;
use peak_alloc::PeakAlloc;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const LENGTH: usize = 200_000;
/// Room for a few copies, and for the longest list of empty items that is allowed.
const MOST: usize = 2 << 20;

#[test]
fn a_long_list_of_tiny_items_begun_anywhere_in_any_message_takes_little_memory() {
    for target in [FRAME, MESSAGE] {
        for seed in (target.seeds)() {
            for (at, filler) in (0..seed.len().min(300)).flat_map(|at| [(at, 0), (at, 1)]) {
                let input = [&seed[..at], &encode(&(LENGTH - 1)), &vec![filler; LENGTH]].concat();
                let before = HEAP.current_usage();
                HEAP.reset_peak_usage();
                (target.run)(&input);
                let taken = HEAP.peak_usage() - before;
                assert!(taken < MOST, "{} takes {taken} bytes after {}", target.name, hex::encode(&seed[..at]));
            }
        }
    }
}
