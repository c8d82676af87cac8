/** All that a retrieval needs of the catalog: a short hash of the name in each slot, and a digest for each stripe. */

import { type Bytes, discard, readU32 } from "../protocol/bytes.ts";
import { Input } from "../protocol/postcard.ts";
import { type Manifest, readHeader, TextIndex } from "./manifest.ts";
import { nameKey } from "./names.ts";

/** It is plain data, so that it can be posted to the secret half. */
export interface Index {
  stripes: number;
  /** Two words for each slot, which are 0 if it is free. There may be spare room at the end of each array. */
  keys: Int32Array;
  widths: Int32Array;
  /** Eight words for each stripe. */
  digests: Int32Array;
  textIndex: TextIndex;
}

/** The two words that the index holds of a name's hash. The lowest bit is set so that they are never both 0. */
export const shortKey = (key: Bytes): [number, number] => [readU32(key, 0) | 1, readU32(key, 4) | 0];

/** Every platform that runs JavaScript today is little-endian, as the format is. */
const wordsOf = (bytes: Bytes) => new Int32Array(bytes.slice().buffer);

/** The caller gives up `section`. */
export function parseIndex(section: Bytes): Index {
  const input = new Input(section);
  const [stripes, slots] = readHeader(input, 2).counts;
  const [widths, digests, keys] = [4 * stripes, 32 * stripes, 8 * slots].map((bytes) => wordsOf(input.take(bytes)));
  const textIndex = detached(TextIndex.read(input));
  discard(section);
  return { stripes, keys, widths, digests, textIndex };
}

/** Moves the index on to the next snapshot, in place. */
export function applyToIndex(index: Index, manifest: Manifest) {
  const most = Math.max(index.stripes, manifest.stripeCount);
  index.widths = withRoom(index.widths, most);
  index.digests = withRoom(index.digests, 8 * most);
  for (const { number, version } of manifest.stripes.filter(({ number }) => number < most)) {
    index.widths[number] = version?.width ?? 0;
    index.digests.set(version ? wordsOf(version.digest) : new Int32Array(8), 8 * number);
  }
  const set = (slot: number, key: number[]) => {
    if (slot >= 256 * most) return;
    index.keys = withRoom(index.keys, 2 * slot + 2);
    index.keys.set(key, 2 * slot);
  };
  for (const slot of manifest.vacated) set(slot, [0, 0]);
  for (const { name, entry } of manifest.names) if (entry) set(entry.slot, shortKey(nameKey(name)));
  index.stripes = manifest.stripeCount;
  if (manifest.textIndex) index.textIndex = detached(manifest.textIndex);
  index.widths.fill(0, index.stripes, most);
  index.digests.fill(0, 8 * index.stripes, 8 * most);
}

/** Its header would otherwise keep, and be posted with, all of the bytes that it was read from. */
const detached = (index: TextIndex) => ({ ...index, header: index.header.slice() });

function withRoom(words: Int32Array, length: number): Int32Array {
  if (length <= words.length) return words;
  const longer = new Int32Array(length + 2 * (length >> 5));
  longer.set(words);
  return longer;
}
