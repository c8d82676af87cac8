/**
 * Finding a name's seat in the index, and verifying what was decoded from it.
 *
 *     path (32 bytes a level) | SHA-256 of the name | length (u32) | document | zeros
 */

import { sha256 as sha256Now } from "@noble/hashes/sha2.js";
import { type Index, shortKey } from "../catalog/index.ts";
import { type Bytes, check, equal, readU32, sha256 } from "../protocol/bytes.ts";
import { maskIfEqual } from "../scheme/field.ts";
import { assemble } from "../scheme/retrieval.ts";
import { bindingBytes, paddedBytes, pathBytes, type Scheme } from "../scheme/settings.ts";

/** What to fetch for a name at one snapshot, and how to recognise it. */
export interface Location {
  slot: number;
  name: Bytes;
  /** Of the slot's stripe. */
  width: number;
  digest: Bytes;
}

/** The digest under which the first seat of a stripe that does not exist verifies. */
export const emptyDigest = (scheme: Scheme) => climb(scheme, 0, new Uint8Array(paddedBytes(scheme)));

/** Reads all of the index and branches on none of it. A name that is absent gets the empty stripe after the last. */
export function find(scheme: Scheme, index: Index, name: Bytes, empty: Bytes): Location {
  const [low, high] = shortKey(name);
  // Only a rogue librarian seats a document outside the library. It then counts as absent.
  const slot = Math.min((search(index.keys, low, high) - 1) >>> 0, index.stripes * scheme.seats);
  const stripe = Math.floor(slot / scheme.seats);
  const digest = new Int32Array(empty.slice().buffer).map((word) => word & maskIfEqual(stripe, index.stripes));
  let width = 0;
  for (let at = 0; at < index.stripes; at++) {
    const mask = maskIfEqual(at, stripe);
    width |= index.widths[at] & mask;
    for (let word = 0; word < 8; word++) digest[word] |= index.digests[8 * at + word] & mask;
  }
  return { slot, name, width, digest: new Uint8Array(digest.buffer) };
}

/** `preferred` if the index has it and `provided`, and otherwise `fallback`. It branches on nothing. */
export function choose(index: Index, preferred: Bytes, provided: Bytes, fallback: Bytes): Bytes {
  const lacks = (name: Bytes) => maskIfEqual(search(index.keys, ...shortKey(name)), 0);
  const mask = lacks(preferred) | lacks(provided);
  return preferred.map((byte, at) => (byte & ~mask) | (fallback[at] & mask));
}

/** One more than the slot that has this key, or 0. */
function search(keys: Int32Array, low: number, high: number): number {
  let found = 0;
  for (let at = 0; at < keys.length; at += 2) {
    found |= ((at >> 1) + 1) & maskIfEqual((keys[at] ^ low) | (keys[at + 1] ^ high), 0);
  }
  return found;
}

/**
 * What the seat holds under the place's name, if anything, from what each slice unfolded to. Throws `Malformed` unless
 * every decoded byte is right: damage aimed at bytes that went unchecked would reveal the length or the seat by passing.
 * Columns beyond the `narrow` scheme's were not fetched, and count as zeros.
 */
export async function openSeat(scheme: Scheme, location: Location, slices: Bytes[], narrow = scheme) {
  const padded = new Uint8Array(paddedBytes(scheme));
  padded.set(assemble(narrow, slices, location.width));
  check(equal(await climb(scheme, location.slot % scheme.seats, padded), location.digest));
  const [name, start] = [padded.subarray(pathBytes(scheme), pathBytes(scheme) + 32), bindingBytes(scheme)];
  const end = start + readU32(padded, start - 4);
  check(end <= padded.length);
  return equal(name, location.name) ? padded.subarray(start, end) : undefined;
}

/** The root that a seat's bytes lead to. */
async function climb(scheme: Scheme, seat: number, padded: Bytes): Promise<Bytes> {
  let node = await sha256(padded.subarray(pathBytes(scheme)));
  const pair = new Uint8Array(64);
  for (let level = 0; 32 * level < pathBytes(scheme); level++) {
    const side = 32 * ((seat >> level) & 1);
    pair.set(node, side);
    pair.set(padded.subarray(32 * level, 32 * level + 32), 32 - side);
    node = sha256Now(pair) as Bytes;
  }
  return node;
}
