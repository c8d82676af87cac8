//! The small linear algebra that prepares coefficients. The bulk work is `multiply_add`'s.

use lanternfold_field::{inv, mul, multiply_add};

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

/// Gauss-Jordan elimination on the first `columns` columns. Returns their rank.
pub fn eliminate(rows: &mut [Vec<u8>], columns: usize) -> usize {
    let mut rank = 0;
    for column in 0..columns {
        let Some(found) = (rank..rows.len()).find(|&row| rows[row][column] != 0) else { continue };
        rows.swap(rank, found);
        let scale = inv(rows[rank][column]);
        let pivot: Vec<u8> = rows[rank].iter().map(|&value| mul(value, scale)).collect();
        for row in rows.iter_mut() {
            let factor = row[column];
            row.iter_mut().zip(&pivot).for_each(|(value, &p)| *value ^= mul(factor, p));
        }
        rows[rank] = pivot;
        rank += 1;
    }
    rank
}
