/** The algebra of a retrieval through a relay: queries, folding and unfolding. It has no I/O and draws nothing. */

import { type Bytes, concat } from "../protocol/bytes.ts";
import { inv, invert, maskIfEqual, mul, product } from "./field.ts";
import { alpha, answerBytes, beta, interference, type Scheme } from "./settings.ts";

/** The randomness that hides the target in an aim. Two aims under the same pads would show both targets. */
export interface Pads {
  /** For the first axis, one row for each seat. */
  rows: Bytes[];
  /** For the second axis, each lane's polynomial. */
  polynomials: Bytes[][];
}

/** How many uniform random bytes a set of queries consumes. */
export const noiseBytes = (s: Scheme, side: number) => (s.seats + s.lanes * (s.axes * s.colluders + s.axes - 1)) * side;

/** One query for each share, which depends on no document. Any `colluders` of them and the aim are together uniform. */
export function prepare(scheme: Scheme, side: number, noise: Bytes): { queries: Bytes[]; pads: Pads } {
  const { lanes, axes, colluders, seats } = scheme;
  const drawn = cut(noise, side);
  const rows = drawn.splice(0, seats);
  const [first, polynomials = []] = count(axes).map((axis) =>
    count(lanes).map(() => drawn.splice(0, colluders + axis)),
  );

  const points = count(scheme.servers).map((share) => alpha(scheme, share));
  const queries = points.map(() => new Uint8Array(lanes * axes * side));
  const setFactors = (lane: number, axis: number, factors: Bytes) =>
    cut(factors, side).forEach((factor, share) => queries[share].set(factor, (lane * axes + axis) * side));
  const inverses = count(256).map(inv);
  for (const lane of count(lanes)) {
    const poles = (x: number) => count(seats).map((seat) => inverses[x ^ beta(scheme, seat, lane)]);
    const weights = points.map((x) => [...poles(x), ...powers(x, colluders)]);
    setFactors(lane, 0, product(weights, [...rows, ...first[lane]]));
    if (axes === 2) setFactors(lane, 1, evaluate(polynomials[lane], points));
  }
  return { queries, pads: { rows, polynomials } };
}

/** The target under the pads, which this empties so that they cannot serve again. Each server adds it to its query. */
export function aimAt(scheme: Scheme, pads: Pads, slot: number): Bytes {
  const [rows, polynomials] = [pads.rows.splice(0), pads.polynomials.splice(0)];
  const [stripe, seat, side] = [Math.floor(slot / scheme.seats), slot % scheme.seats, rows[0].length];
  const columns = side ** (scheme.axes - 1);
  const withOneAdded = (pad: Bytes, where: number) => pad.map((byte, at) => byte ^ (maskIfEqual(at, where) & 1));
  const lanes = polynomials.map((polynomial, lane) => evaluate(polynomial, [beta(scheme, seat, lane)]));
  return concat([
    withOneAdded(concat(rows), seat * side + Math.floor(stripe / columns)),
    ...lanes.map((pad) => withOneAdded(pad, stripe % columns)),
  ]);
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

/** The columns of a fold that answer the query in this position of a bundle, whose slots are as wide as `narrow`'s. */
export function columnsOf(scheme: Scheme, narrow: Scheme, position: number, fold: Bytes): Bytes {
  const width = answerBytes(narrow);
  return concat(cut(fold, answerBytes(scheme)).map((row) => row.subarray(position * width, (position + 1) * width)));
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

function count(length: number): number[] {
  return Array.from({ length }, (_, at) => at);
}

function powers(x: number, terms: number): number[] {
  const powers = [1];
  while (powers.length < terms) powers.push(mul(powers.at(-1)!, x));
  return powers;
}

/** A polynomial's values at these points, end to end. */
function evaluate(coefficients: Bytes[], points: number[]): Bytes {
  const matrix = points.map((x) => powers(x, coefficients.length));
  return product(matrix, coefficients);
}
