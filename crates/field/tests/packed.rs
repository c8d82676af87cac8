//! Packed rows with every kernel this processor can run, against the plain product.

use lanternfold_field::Kernel;
use lanternfold_field::packed::{COLUMNS, Coefficients, ROWS, block_bytes};
use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};

/// A block's memory, which starts on a cache line and is full of rubbish at first.
struct Block {
    room: Vec<u8>,
    bytes: std::ops::Range<usize>,
}

impl Block {
    fn new(kernel: Kernel, width: usize, rows: &[Vec<u8>]) -> Self {
        let mut room = vec![0xA5; block_bytes(width) + 63];
        let start = room.as_ptr().addr().wrapping_neg() % 64;
        let bytes = start..start + block_bytes(width);
        kernel.write_block(&mut room[bytes.clone()], &slices(rows));
        Self { room, bytes }
    }

    fn bytes(&self) -> &[u8] {
        &self.room[self.bytes.clone()]
    }
}

fn slices(rows: &[Vec<u8>]) -> Vec<&[u8]> {
    rows.iter().map(|row| &row[..]).collect()
}

fn slices_mut(rows: &mut [Vec<u8>]) -> Vec<&mut [u8]> {
    rows.iter_mut().map(|row| &mut row[..]).collect()
}

fn random(rng: &mut StdRng, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    rng.fill_bytes(&mut bytes);
    bytes
}

/// Rows of which a fifth end early.
fn ragged(rng: &mut StdRng, rows: usize, width: usize) -> Vec<Vec<u8>> {
    let row = |_| {
        let len = if rng.random_bool(0.2) { rng.random_range(0..=width) } else { width };
        random(rng, len)
    };
    (0..rows).map(row).collect()
}

fn resized(row: &[u8], len: usize) -> Vec<u8> {
    row.iter().copied().chain(std::iter::repeat(0)).take(len).collect()
}

/// In order with gaps, or anywhere.
fn starts(rng: &mut StdRng, blocks: usize) -> Vec<usize> {
    if rng.random_bool(0.5) {
        return (0..).step_by(ROWS).filter(|_| rng.random_bool(0.7)).take(blocks).collect();
    }
    (0..blocks).map(|_| rng.random_range(0..blocks * ROWS)).collect()
}

fn check(rng: &mut StdRng, widths: &[usize], starts: &[usize], outputs: usize, width: usize) {
    let rows: Vec<_> = widths.iter().map(|&width| ragged(rng, ROWS, width)).collect();
    // The lists end with the last coefficient that is used.
    let reach = starts.iter().max().map_or(0, |start| start + ROWS);
    let lists: Vec<_> = (0..outputs).map(|_| random(rng, reach)).collect();
    let matrix: Vec<u8> =
        lists.iter().flat_map(|list| starts.iter().flat_map(|&start| &list[start..][..ROWS])).copied().collect();
    // A few inputs at a time, which is too few for any step in planes.
    let mut expected = vec![vec![0; width]; outputs];
    for (first, rows) in (0..).step_by(32).zip(rows.iter().flat_map(|rows| rows.chunks(32))) {
        let matrix: Vec<u8> =
            matrix.chunks(starts.len() * ROWS).flat_map(|list| &list[first..][..32]).copied().collect();
        let inputs: Vec<&[u8]> = rows.iter().map(|row| &row[..row.len().min(width)]).collect();
        lanternfold_field::multiply_add(&matrix, &inputs, &mut slices_mut(&mut expected));
    }
    for kernel in Kernel::available() {
        let blocks: Vec<_> = widths.iter().zip(&rows).map(|(&width, rows)| Block::new(kernel, width, rows)).collect();
        let blocks: Vec<_> = blocks.iter().map(Block::bytes).collect();
        let mut sums = vec![vec![0x5A; width]; outputs];
        let coefficients = Coefficients { lists: &slices(&lists), starts };
        kernel.multiply_packed_into(&coefficients, &blocks, &mut slices_mut(&mut sums));
        assert!(sums == expected, "{kernel}: blocks of {widths:?}, {outputs} outputs of {width} bytes");
    }
}

#[test]
fn rows_are_read_back_as_they_were_written() {
    let mut rng = StdRng::seed_from_u64(1);
    for (kernel, width) in Kernel::available().flat_map(|kernel| [0, 1, 127, 128, 129, 700].map(|w| (kernel, w))) {
        let count = rng.random_range(0..=ROWS);
        let mut rows = ragged(&mut rng, count, width);
        let mut block = Block::new(kernel, width, &rows);
        rows.resize(ROWS, Vec::new());
        for _ in 0..40 {
            let nth = rng.random_range(0..ROWS);
            rows[nth] = ragged(&mut rng, 1, width).remove(0);
            kernel.write_row(&mut block.room[block.bytes.clone()], nth, &rows[nth]);
        }
        assert!(block.bytes() == Block::new(kernel, width, &rows).bytes(), "{kernel}, {width}");
        let mut all: Vec<_> = rows.iter().map(|_| vec![1; rng.random_range(0..width + 200)]).collect();
        kernel.read_block(block.bytes(), &mut slices_mut(&mut all));
        for (nth, (row, read)) in rows.iter().zip(all).enumerate() {
            let mut one = vec![1; read.len()];
            kernel.read_row(block.bytes(), nth, &mut one);
            assert!(one == resized(row, one.len()) && one == read, "{kernel}, row {nth} of {width}");
        }
    }
}

#[test]
fn empty_rows_are_zeros_and_a_prefix_is_a_narrower_block() {
    let rows = ragged(&mut StdRng::seed_from_u64(2), ROWS, 3 * COLUMNS);
    let narrow: Vec<_> = rows.iter().map(|row| resized(row, 2 * COLUMNS)).collect();
    for kernel in Kernel::available() {
        assert!(Block::new(kernel, 300, &[]).bytes() == vec![0; 3 * COLUMNS * ROWS]);
        let (wide, narrow) = (Block::new(kernel, 3 * COLUMNS, &rows), Block::new(kernel, 2 * COLUMNS, &narrow));
        assert!(wide.bytes().starts_with(narrow.bytes()), "{kernel}");
    }
}

#[test]
fn the_packed_product_is_the_plain_one_at_every_batch_size() {
    let mut rng = StdRng::seed_from_u64(3);
    for outputs in 0..=257 {
        let starts = starts(&mut rng, 2);
        check(&mut rng, &[200, 128], &starts, outputs, 200);
    }
}

#[test]
fn the_packed_product_is_the_plain_one_on_odd_shapes() {
    let mut rng = StdRng::seed_from_u64(4);
    for round in 0..150 {
        let (width, blocks) = (rng.random_range(0..700), rng.random_range(0..[4, 30][round % 2]));
        let widths: Vec<_> =
            (0..blocks).map(|_| if rng.random_bool(0.3) { rng.random_range(0..900) } else { width }).collect();
        let (starts, outputs) = (starts(&mut rng, blocks), rng.random_range(1..[5, 20, 70][round % 3]));
        check(&mut rng, &widths, &starts, outputs, width);
    }
}

#[test]
fn the_packed_product_is_the_plain_one_when_sums_outgrow_the_cache() {
    let mut rng = StdRng::seed_from_u64(5);
    let starts: Vec<usize> = (0..14).map(|block| block * ROWS).collect();
    check(&mut rng, &[5632; 14], &starts, 250, 5632);
}

#[test]
#[should_panic(expected = "each output has a list that reaches every block")]
fn a_block_beyond_a_list_is_refused() {
    let block = Block::new(Kernel::chosen(), 1, &[]);
    let coefficients = Coefficients { lists: &[&[0; ROWS + 6]], starts: &[7] };
    lanternfold_field::packed::multiply_into(&coefficients, &[block.bytes()], &mut [&mut [0]]);
}
