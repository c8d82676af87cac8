/** The public part of the index, which says which block holds what. docs/search.md describes it. */

import { ReaderError } from "../error.ts";
import { type Bytes, check } from "../protocol/bytes.ts";
import { decode, fixed, list, type Of, struct, u8, uint } from "../protocol/postcard.ts";

const FORMAT = 4;
const MOST_BUCKETS = 10_909;

const Part = struct({ documents: uint, steps: list(uint), pairBlocks: uint });
export type Part = Of<typeof Part>;

const Header = struct({
  format: u8,
  snapshot: uint,
  contents: fixed(8),
  withWords: uint,
  withoutText: uint,
  buckets: uint,
  /** The main part, and then perhaps the recent one. */
  parts: list(Part, 2),
  /** The keys of the main part's documents that have since been replaced or deleted, and of the recent part's. */
  outdated: list(uint),
  recent: list(uint),
});
export type Header = Of<typeof Header>;

export function parseHeader(bytes: Bytes): Header {
  try {
    const header = decode(Header, bytes);
    const { format, buckets, parts, recent } = header;
    check(format === FORMAT && buckets > 0 && buckets <= MOST_BUCKETS && parts.length > 0);
    check(parts.every(({ pairBlocks }) => pairBlocks > 0) && (parts[1]?.documents ?? 0) === recent.length);
    return header;
  } catch {
    const why = "the index of the text is in a format that this program cannot read";
    throw new ReaderError("unavailable", `${why}; the indexer and this program must be of one version`);
  }
}

/** It reads every step and branches on none, so it takes as long for any term. */
export function blockOfTerm({ steps }: Part, term: number): number {
  const cell = Math.floor(term / 2 ** 24);
  let block = 0;
  for (let at = 0, start = 0; at < steps.length; at++) block += ((start += steps[at]) - cell - 1) >>> 31;
  return block;
}

export const blockOfPair = ({ steps, pairBlocks }: Part, pair: number): number =>
  steps.length + 1 + Math.floor((pair * pairBlocks) / 2 ** 32);

/** The first of its two. */
export const blockOfRoll = ({ parts: [main] }: Header): number => main.steps.length + 1 + main.pairBlocks;
