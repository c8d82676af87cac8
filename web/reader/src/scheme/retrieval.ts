/** The algebra of a retrieval through a relay: queries, folding and unfolding. It has no I/O and draws nothing. */

import type { Bytes } from "../protocol/bytes.ts";
import { inv, invert, maskIfEqual, mul, product } from "./field.ts";
import { alpha, answerBytes, beta, interference, type Scheme } from "./settings.ts";

/** The length of each factor of a query: the base in which a stripe's number has `axes` digits. */
const sideOf = (scheme: Scheme, stripes: number) => (scheme.axes === 1 ? stripes : Math.ceil(Math.sqrt(stripes)));

/** How many uniform random bytes a set of queries consumes. */
export const noiseBytes = (s: Scheme, stripes: number) => s.lanes * s.axes * s.colluders * sideOf(s, stripes);

/** One query for each share. Those of any `colluders` shares are uniform and independent of `slot`. */
export function makeQueries(scheme: Scheme, slot: number, stripes: number, noise: Bytes): Bytes[] {
  const { lanes, axes, colluders, seats } = scheme;
  const [stripe, seat, side] = [Math.floor(slot / seats), slot % seats, sideOf(scheme, stripes)];
  const queries = Array.from({ length: scheme.servers }, () => new Uint8Array(lanes * axes * side));
  for (let factor = 0; factor < lanes * axes; factor++) {
    const [lane, axis] = [Math.floor(factor / axes), factor % axes];
    const digit = Math.floor(stripe / side ** (axes - 1 - axis)) % side;
    const unit = new Uint8Array(side).map((_, at) => maskIfEqual(at, digit) & 1);

    // q(x) = e + (x − β)·r(x). The first axis is divided by (x − β) here, not while decoding: there, liars could craft
    // errors that cancel for one seat and watch who fails.
    const matrix = queries.map((_, share) => {
      const gap = alpha(scheme, share) ^ beta(scheme, seat, lane);
      const row = [axis === 0 ? inv(gap) : 1];
      for (let degree = 0; degree < colluders; degree++) row.push(mul(row[degree], gap));
      return row;
    });
    const shares = product(matrix, [unit, ...cut(noise, side).slice(factor * colluders, (factor + 1) * colluders)]);
    cut(shares, side).forEach((share, at) => queries[at].set(share, factor * side));
  }
  return queries;
}

/** The rows that one step adds to a fold, given the sums of its shares. */
export function foldStep(scheme: Scheme, shares: number[], sums: Bytes[]): Bytes {
  return product(parityChecks(scheme, shares), sums);
}

/** The lanes of the document in `seat`, end to end, from the fold of these shares' sums. */
export function unfold(scheme: Scheme, steps: number[][], fold: Bytes, seat: number): Bytes {
  const system: number[][] = [];
  for (const shares of steps) {
    const width = scheme.lanes - system.length;
    const poles = Array.from({ length: scheme.lanes }, (_, lane) =>
      shares.map((share) => (lane < width ? inv(alpha(scheme, share) ^ beta(scheme, seat, lane)) : 0)),
    );
    for (const check of parityChecks(scheme, shares)) {
      system.push(poles.map((pole) => pole.reduce((sum, value, at) => sum ^ mul(check[at], value), 0)));
    }
  }
  return product(invert(system), cut(fold, answerBytes(scheme)));
}

/** Reorders the lanes of every slice so that the first `width` bytes of each come first, and all the rest follow. */
export function assemble(scheme: Scheme, slices: Bytes[], width: number): Bytes {
  const length = answerBytes(scheme);
  const [parts, used] = [slices.flatMap((slice) => cut(slice, length)), Math.min(64 * Math.ceil(width / 64), length)];
  const padded = new Uint8Array(parts.length * length);
  parts.forEach((part, at) => {
    padded.set(part.subarray(0, used), at * used);
    padded.set(part.subarray(used), parts.length * used + at * (length - used));
  });
  return padded;
}

/** The rows that cancel the interference in these shares' sums. */
function parityChecks(scheme: Scheme, shares: number[]): number[][] {
  const points = shares.map((share) => alpha(scheme, share));
  const checks = [points.map((x) => inv(points.reduce((all, point) => (point === x ? all : mul(all, x ^ point)), 1)))];
  while (checks.length < shares.length - interference(scheme)) {
    checks.push(checks.at(-1)!.map((value, at) => mul(value, points[at])));
  }
  return checks;
}

function cut(bytes: Bytes, length: number): Bytes[] {
  return Array.from({ length: bytes.length / length }, (_, at) => bytes.subarray(at * length, (at + 1) * length));
}
