//! Every kernel this processor can run, against the portable one.

use lanternfold_field::{Kernel, KernelError, inv, mul, multiply_add};
use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};

/// Bytes before and after each row, so that rows are unaligned and a stray read or write changes the result.
const MARGIN: usize = 67;

fn check(input_lengths: &[usize], outputs: usize, width: usize) {
    let mut rng = StdRng::seed_from_u64((input_lengths.len() << 32 | outputs << 20 | width) as u64);
    let mut random = |len: usize| {
        let mut bytes = vec![0; len];
        rng.fill_bytes(&mut bytes);
        bytes
    };
    let coefficients = random(input_lengths.len() * outputs);
    let rows: Vec<Vec<u8>> = input_lengths.iter().map(|len| random(len + 2 * MARGIN)).collect();
    let inputs: Vec<&[u8]> = rows.iter().map(|row| &row[MARGIN..row.len() - MARGIN]).collect();
    let before = random(outputs * (width + 2 * MARGIN));
    let run = |kernel: Kernel| {
        let mut sums = before.clone();
        let mut outputs: Vec<_> = sums.chunks_mut(width + 2 * MARGIN).map(|row| &mut row[MARGIN..][..width]).collect();
        kernel.multiply_add(&coefficients, &inputs, &mut outputs);
        sums
    };
    let expected = run(Kernel::Portable);
    for kernel in Kernel::available().skip(1) {
        assert!(run(kernel) == expected, "{kernel}: {} inputs, {outputs} outputs of {width} bytes", inputs.len());
    }
}

#[test]
fn the_field_is_the_one_in_the_aes_standard() {
    assert_eq!([mul(0x57, 0x83), mul(0x57, 0x13), inv(0x53), inv(0)], [0xc1, 0xfe, 0xca, 0]);
    assert!((1..=255).all(|a| mul(a, inv(a)) == 1));
}

#[test]
fn a_product_adds_to_its_outputs_and_pads_short_inputs() {
    let (mut first, mut second) = ([1, 1], [0, 0]);
    multiply_add(&[0x57, 1, 0, 2], &[&[0x83, 0x13], &[4]], &mut [&mut first, &mut second]);
    assert_eq!([first, second], [[1 ^ 0xc1 ^ 4, 1 ^ 0xfe], [8, 0]]);
}

#[test]
fn every_kernel_knows_all_65536_products() {
    let elements: Vec<u8> = (0..=255).collect();
    for kernel in Kernel::available() {
        let mut table = [[0; 256]; 256];
        kernel.multiply_add(&elements, &[&elements], &mut table.each_mut().map(|row| &mut row[..]));
        assert!((0..=255).all(|a| (0..=255).all(|b| table[a as usize][b as usize] == mul(a, b))), "{kernel}");
    }
}

#[test]
fn every_kernel_knows_all_65536_products_in_planes() {
    let elements: Vec<u8> = (0..=255).collect();
    let inputs = [&elements[..]; 200];
    for (kernel, input) in Kernel::available().flat_map(|kernel| [0, 77, 199].map(|input| (kernel, input))) {
        let mut coefficients = [[0; 200]; 256];
        coefficients.iter_mut().zip(&elements).for_each(|(list, &a)| list[input] = a);
        let mut table = [[0; 256]; 256];
        kernel.multiply_add(coefficients.as_flattened(), &inputs, &mut table.each_mut().map(|row| &mut row[..]));
        assert!((0..=255).all(|a| (0..=255).all(|b| table[a as usize][b as usize] == mul(a, b))), "{kernel}");
    }
}

#[test]
fn kernels_agree_on_every_batch_size() {
    (0..=257).for_each(|outputs| check(&[1100; 131], outputs, 1100));
}

#[test]
fn kernels_agree_on_every_length() {
    for width in 0..=1100 {
        check(&[width; 5], 7, width);
        [17, 25].into_iter().for_each(|outputs| check(&[width; 99], outputs, width));
    }
}

#[test]
fn kernels_agree_on_every_number_of_inputs() {
    for inputs in 0..=270 {
        [3, 33].into_iter().for_each(|outputs| check(&vec![1030; inputs], outputs, 1030));
    }
}

#[test]
fn kernels_agree_on_ragged_inputs() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..200 {
        let (width, short) = (rng.random_range(0..5000), rng.random::<f64>().powi(2));
        let lengths: Vec<usize> = (0..rng.random_range(1..300))
            .map(|_| if rng.random_bool(short) { rng.random_range(0..=width) } else { width })
            .collect();
        let outputs = if rng.random() { rng.random_range(1..16) } else { rng.random_range(16..140) };
        check(&lengths, outputs, width);
    }
}

#[test]
fn kernels_agree_on_a_scan_a_fold_and_an_encoding() {
    check(&[11_008; 768], 131, 11_008);
    check(&[87_382; 34], 3, 87_382);
    check(&[87_382; 24], 40, 87_382);
}

#[test]
fn kernels_agree_across_slabs_and_bands() {
    (1150..1160).chain([1280, 1440, 1441]).for_each(|inputs| check(&vec![700; inputs], 25, 700));
    let ragged: Vec<usize> = (0..1500).map(|input| if input % 200 == 7 { input } else { 4700 }).collect();
    check(&ragged, 250, 4700);
}

#[test]
fn kernels_agree_when_a_batch_outgrows_the_cache() {
    for width in [1151, 1152, 1153, 2305, 3457] {
        check(&[width; 97], 256, width);
    }
    check(&[600; 97], 2500, 600);
}

#[test]
#[should_panic(expected = "no input is longer than the outputs")]
fn an_input_longer_than_the_outputs_is_refused() {
    multiply_add(&[1], &[&[1, 2]], &mut [&mut [0]]);
}

#[test]
fn a_kernel_is_found_by_its_name() {
    assert!(Kernel::available().all(|kernel| Kernel::named(&kernel.to_string()) == Ok(kernel)));
    assert_eq!(Kernel::named("abacus"), Err(KernelError::Unknown("abacus".into())));
}
