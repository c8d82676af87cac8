/**
 * From a document to the contents of one slot or several, and back.
 *
 *     the document's length (u32) | parts (u8) | 1 if Zstandard, else 0 | two zeros | one part
 */

import { HEADER_BYTES, MOST_EXPANSION, MOST_PARTS } from "../limits.ts";
import { type Bytes, check, concat, equal, readU32 } from "../protocol/bytes.ts";
import type { Packed } from "../protocol/messages.ts";
import { compress, decompress } from "../protocol/zstd.ts";

const LEVEL = 9;

/** Compresses the document if that makes it shorter, and cuts it into parts of one length. */
export function pack(slotBytes: number, document: Bytes): Packed {
  const { length } = document;
  const shorter = compress(document, LEVEL);
  const stored = shorter.length < length ? shorter : document;
  const count = Math.max(1, Math.ceil(Math.max(stored.length, Math.ceil(length / MOST_EXPANSION)) / slotBytes));
  const edge = (at: number) => Math.floor((stored.length * at) / count);
  const parts = Array.from({ length: count }, (_, at) => stored.subarray(edge(at), edge(at + 1)));
  return { length, compressed: stored !== document, parts };
}

/**
 * A document from what its first few slots hold, verified, or its number of parts if that is more than were fetched.
 * Throws `Malformed` if its writer packed it wrongly. The time that this takes tells of the document.
 */
export function unpack(slotBytes: number, slots: Bytes[]): Bytes | { parts: number } {
  const header = slots[0].subarray(0, HEADER_BYTES);
  const [length, parts, compressed] = [readU32(header, 0), header[4], header[5]];
  check(header.length === HEADER_BYTES && compressed < 2 && header[6] === 0 && header[7] === 0);
  check(parts <= MOST_PARTS && length <= slotBytes * Math.min(parts * MOST_EXPANSION, MOST_PARTS));
  if (parts > slots.length) return { parts };
  const used = slots.slice(0, parts);
  check(used.every((slot) => equal(slot.subarray(0, HEADER_BYTES), header)));
  const stored = concat(used.map((slot) => slot.subarray(HEADER_BYTES)));
  const document = compressed ? decompress(stored, length) : stored;
  check(document.length === length);
  return document;
}
