/** The hashes that stand for words and names in the index. They only spread things evenly, and hide nothing. */

import { utf8 } from "../protocol/bytes.ts";

const FNV_BASIS = 0x811c9dc5;

/** A stem, the documents that hold a citation, the case that it stands for, those that cite a name, or the scans. */
export type TermKind = "" | "#" | "=" | ">" | "!";

/** 48 bits, for something that has a list of documents. */
export function termOf(kind: TermKind, text: string): number {
  const bytes = utf8(kind + text);
  return keyOf(bytes) * 2 ** 16 + (keyOf(bytes.toReversed(), 0, bytes.length, ~FNV_BASIS) >>> 16);
}

/** The stems of two uncommon words, and of any common ones between them. */
export const pairOf = (stems: string[]): number => keyOf(utf8(`${stems.join(" ")} `));

/** FNV-1a, mixed. Of a name's bytes, it is the name's key. */
export function keyOf(bytes: Uint8Array, start = 0, end = bytes.length, basis = FNV_BASIS): number {
  let hash = basis | 0;
  for (let at = start; at < end; at++) hash = Math.imul(hash ^ bytes[at], 0x01000193);
  return mix(hash);
}

/** The last step of MurmurHash3. */
export function mix(value: number): number {
  value = Math.imul(value ^ (value >>> 16), 0x85ebca6b);
  value = Math.imul(value ^ (value >>> 13), 0xc2b2ae35);
  return (value ^ (value >>> 16)) >>> 0;
}
