/** Reads the two kinds of block: lists of documents, and Bloom filters of pairs of words. */

import type { Bytes } from "../protocol/bytes.ts";
import { fixed, Input, struct, u8, uint } from "../protocol/postcard.ts";
import { mix } from "./hashes.ts";

const BITS_SET = 3;

const Heading = struct({ term: fixed(6), documents: uint, unlisted: uint, scoreOfRest: u8, widths: u8, bytes: uint });

export interface List {
  /** How many documents have the term, and how many of those were cut from the list. */
  documents: number;
  unlisted: number;
  /** The mean score of the documents that are not listed, in 256ths. */
  scoreOfRest: number;
  widths: number;
  bits: Bytes;
}

export function findList(block: Bytes, wanted: number): List | undefined {
  try {
    for (const input = new Input(block); input.left > 0;) {
      const { term, bytes, ...heading } = Heading.read(input);
      const bits = input.take(bytes);
      if (heading.documents === 0) return;
      if (term.reduceRight((value, byte) => value * 256 + byte, 0) === wanted) return { ...heading, bits };
    }
  } catch {
    // A damaged block has no more lists.
  }
}

/** Each listed document below `end`, and its score from 0 to 1. The work is bounded by the list's bytes. */
export function readList({ widths, bits }: List, end: number, found: (document: number, score: number) => void) {
  const [rice, scoreBits, length] = [widths & 31, (widths >> 5) + 1, 8 * bits.length];
  let at = 0;
  const take = (width: number) => {
    let value = 0;
    for (let bit = 0; bit < width; bit++, at++) value |= ((bits[at >> 3] >> (at & 7)) & 1) << bit;
    return value;
  };
  for (let document = 0; ; document++) {
    while (at < length && take(1) === 0) document += 2 ** rice;
    if (at + rice + scoreBits > length) return;
    document += take(rice);
    if (document >= end) return;
    found(document, (take(scoreBits) + 0.5) / 2 ** scoreBits);
  }
}

export function mayHoldPair(block: Bytes, pair: number, document: number): boolean {
  const seed = pair ^ mix(document);
  for (let at = 0; at < BITS_SET; at++) {
    const bit = Math.floor((mix(seed + at) * 8 * block.length) / 2 ** 32);
    if (!((block[bit >> 3] >> (bit & 7)) & 1)) return false;
  }
  return true;
}
