//! The small linear algebra that prepares coefficients. The bulk work is `multiply_add`'s.

use lanternfold_field::{inv, mul, multiply_add, pow};
use subtle::{ConditionallySelectable, ConstantTimeEq};

/// `matrix` (row after row) times `inputs`, each result `length` bytes.
pub fn product(matrix: &[u8], inputs: &[&[u8]], length: usize) -> Vec<u8> {
    let mut rows = vec![0; matrix.len() / inputs.len() * length];
    multiply_add(matrix, inputs, &mut rows.chunks_exact_mut(length).collect::<Vec<_>>());
    rows
}

/// Π (x − p) over the points other than x itself.
pub fn vanishing(x: u8, points: &[u8]) -> u8 {
    points.iter().filter(|&&p| p != x).fold(1, |product, &p| mul(product, x ^ p))
}

/// The matrix that takes a polynomial's values at `known` to its values at `wanted`, which are other points.
pub fn lagrange(known: &[u8], wanted: impl Iterator<Item = u8>) -> Vec<u8> {
    let weights: Vec<u8> = known.iter().map(|&p| inv(vanishing(p, known))).collect();
    let mut matrix = Vec::new();
    for x in wanted {
        let whole = vanishing(x, known);
        matrix.extend(known.iter().zip(&weights).map(|(&p, &weight)| mul(mul(whole, inv(x ^ p)), weight)));
    }
    matrix
}

/// The first `count` parity checks of the Reed-Solomon codes on `points`: each cancels every polynomial of
/// dimension `points.len() - count` or less.
pub fn parity_checks(points: &[u8], count: usize) -> Vec<u8> {
    let mut checks: Vec<u8> = points.iter().map(|&p| inv(vanishing(p, points))).collect();
    for at in 0..(count - 1) * points.len() {
        checks.push(mul(checks[at], points[at % points.len()]));
    }
    checks
}

/// The field's own `inv` reads a table, at a place that would show a secret to the processor's cache.
pub fn inv_secret(secret: u8) -> u8 {
    pow(secret, 254)
}

/// The inverse of an invertible matrix, row after row, by Gauss-Jordan elimination that never branches on a value.
pub fn invert(mut rows: Vec<Vec<u8>>) -> Vec<u8> {
    let size = rows.len();
    rows.iter_mut().enumerate().for_each(|(at, row)| row.extend((0..size).map(|column| u8::from(column == at))));
    for column in 0..size {
        // In place of a search for the pivot: each later row is added for as long as the pivot is zero.
        let mut pivot = rows[column].clone();
        for later in &rows[column + 1..] {
            let factor = u8::conditional_select(&0, &1, pivot[column].ct_eq(&0));
            add(&mut pivot, later, factor);
        }
        let scale = inv_secret(pivot[column]);
        pivot.iter_mut().for_each(|value| *value = mul(*value, scale));
        for row in &mut rows {
            let factor = row[column];
            add(row, &pivot, factor);
        }
        rows[column] = pivot;
    }
    rows.iter().flat_map(|row| &row[size..]).copied().collect()
}

/// Inlined, it would first compare the rows' addresses. They are no secret, but would blur the count of instructions by
/// which a test shows that decoding always does the same work.
#[inline(never)]
fn add(row: &mut [u8], other: &[u8], factor: u8) {
    row.iter_mut().zip(other).for_each(|(a, &b)| *a ^= mul(factor, b));
}
