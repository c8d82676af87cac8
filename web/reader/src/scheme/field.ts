/** GF(2^8) with the polynomial 0x11B. Nothing here branches on a value. */

import type { Bytes } from "../protocol/bytes.ts";

/** Each of the four bytes times x. */
const double = (word: number) => ((word & 0x7f7f7f7f) << 1) ^ (((word >>> 7) & 0x01010101) * 0x1b);

export function mul(a: number, b: number): number {
  let product = 0;
  for (let bit = 0; bit < 8; bit++, a = double(a)) product ^= a & -((b >> bit) & 1);
  return product;
}

/** a^254, which is 0 for 0. */
export function inv(a: number): number {
  let result = 1;
  for (let bit = 1; bit < 8; bit++) result = mul(result, (a = mul(a, a)));
  return result;
}

/** All ones if two 32-bit numbers are equal, and otherwise 0. */
export const maskIfEqual = (a: number, b: number) => ~(((a ^ b) | -(a ^ b)) >> 31);

/**
 * `matrix` times `inputs`, which are of one length. The rows of the result lie end to end.
 *
 * One look-up in a table of 1 KiB multiplies an input's byte by the coefficients of four rows at once.
 */
export function product(matrix: number[][], inputs: Uint8Array[]): Bytes {
  const { length } = inputs[0];
  const rows = new Uint8Array(matrix.length * length);
  const [sums, tables] = [new Int32Array(length), new Int32Array(512)];
  for (let first = 0; first < matrix.length; first += 4) {
    const group = matrix.slice(first, first + 4);
    const column = (at: number) => group.reduce((word, row, place) => word | ((row[at] ?? 0) << (8 * place)), 0);
    sums.fill(0);
    for (let at = 0; at < inputs.length; at += 2) {
      fillTable(tables, 0, column(at));
      fillTable(tables, 256, column(at + 1));
      addProducts(sums, tables, inputs[at], inputs[at + 1] ?? inputs[at]);
    }
    group.forEach((_, place) => copyPlace(rows, (first + place) * length, sums, place));
  }
  return rows;
}

function fillTable(tables: Int32Array, start: number, coefficients: number) {
  for (let bit = 1; bit < 256; bit *= 2, coefficients = double(coefficients)) {
    for (let lower = start; lower < start + bit; lower++) tables[lower + bit] = tables[lower] ^ coefficients;
  }
}

function addProducts(sums: Int32Array, tables: Int32Array, one: Uint8Array, other: Uint8Array) {
  for (let at = 0; at < sums.length; at++) sums[at] ^= tables[one[at]] ^ tables[256 + other[at]];
}

function copyPlace(rows: Uint8Array, start: number, sums: Int32Array, place: number) {
  for (let at = 0; at < sums.length; at++) rows[start + at] = sums[at] >>> (8 * place);
}

/** The inverse of an invertible matrix, by Gauss-Jordan elimination. */
export function invert(matrix: number[][]): number[][] {
  const rows = matrix.map((row, at) => [...row, ...row.map((_, column) => Number(column === at))]);
  const add = (row: number[], other: number[], factor: number) =>
    row.map((value, at) => value ^ mul(factor, other[at]));
  for (let column = 0; column < rows.length; column++) {
    // In place of a search for the pivot: each later row is added for as long as the pivot is zero.
    let pivot = rows[column];
    for (const later of rows.slice(column + 1)) pivot = add(pivot, later, maskIfEqual(pivot[column], 0) & 1);
    const scale = inv(pivot[column]);
    pivot = pivot.map((value) => mul(value, scale));
    rows.forEach((row, at) => (rows[at] = at === column ? pivot : add(row, pivot, row[column])));
  }
  return rows.map((row) => row.slice(rows.length));
}
