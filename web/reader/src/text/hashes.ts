/** The hashes that stand for words and names in the index. They only spread things evenly, and hide nothing. */

import { utf8 } from "../protocol/bytes.ts";

const FNV_BASIS = 0x811c9dc5;
const FNV_PRIME = 0x01000193;

/** A stem, the documents that hold a citation, the case that it stands for, those that cite a name, or the scans. */
export type TermKind = "" | "#" | "=" | ">" | "!";

/** 48 bits, for something that has a list of documents. */
export function termOf(kind: TermKind, text: string): number {
  const bytes = utf8(kind + text);
  return hash(bytes) * 2 ** 16 + (hashBackwards(bytes) >>> 16);
}

/** The stems of two uncommon words, and of any common ones between them. */
export const pairOf = (stems: string[]): number => hash(utf8(`${stems.join(" ")} `));

/** The bits of a name's key after its first 32. */
export const TAG_BITS = 20;

/** Of a name's bytes. */
export const keyOf = (bytes: Uint8Array, start = 0, end = bytes.length): number =>
  hash(bytes, start, end) * 2 ** TAG_BITS + (hashBackwards(bytes, start, end) >>> (32 - TAG_BITS));

/** FNV-1a, mixed. */
function hash(bytes: Uint8Array, start = 0, end = bytes.length): number {
  let hash = FNV_BASIS | 0;
  for (let at = start; at < end; at++) hash = Math.imul(hash ^ bytes[at], FNV_PRIME);
  return mix(hash);
}

function hashBackwards(bytes: Uint8Array, start = 0, end = bytes.length): number {
  let hash = ~FNV_BASIS;
  for (let at = end - 1; at >= start; at--) hash = Math.imul(hash ^ bytes[at], FNV_PRIME);
  return mix(hash);
}

/** The last step of MurmurHash3. */
export function mix(value: number): number {
  value = Math.imul(value ^ (value >>> 16), 0x85ebca6b);
  value = Math.imul(value ^ (value >>> 13), 0xc2b2ae35);
  return (value ^ (value >>> 16)) >>> 0;
}
