/**
 * Lists name documents by number. A device works the numbers out from its own listing, and checks them against the
 * roll, as crates/text/src/roll.rs explains. Nothing here depends on what was typed.
 */

import { type Bytes, readU32 } from "../protocol/bytes.ts";
import { mix, TAG_BITS } from "./hashes.ts";
import type { Header } from "./header.ts";

const BUCKET_BYTES = 6;
const MOST_VANISHED = 2 ** 20;
const TRIES_A_NAME = 32;
/** In place of a position: the number is of no document that is listed now. */
export const GONE = -1;

interface Member {
  key: number;
  position: number;
}

/** A print, or the XOR of several: a key's first 32 bits, its other 20, and 28 of a hash of both. */
type Print = [number, number, number];

export interface Numbering {
  /** For each part of the index and each of its numbers, a position in the listing. */
  numbers: [Int32Array, Int32Array];
  /** Up to so many documents are both indexed and listed, but cannot be found. */
  unnumbered: number;
}

/** The blocks begin with the roll, and `keys` are those of the listing's names. */
export function numbering(header: Header, [roll, rest]: Bytes[], keys: Float64Array): Numbering {
  const { buckets } = header;
  const [outdated, recent] = [new Set(header.outdated), new Map(header.recent.map((key) => [key, [] as number[]]))];
  const [members, starts] = [new Int32Array(keys.length), new Int32Array(buckets + 1)];
  let [size, unnumbered] = [0, 0];
  for (let position = 0; position < keys.length; position++) {
    const key = keys[position];
    if (recent.size > 0 && recent.has(key)) recent.get(key)!.push(position);
    else if (outdated.size === 0 || !outdated.has(key)) members[size++] = position;
  }
  const sorted = byBucket(members.subarray(0, size), keys, starts);
  const gone = header.outdated.map((key) => ({ key, position: GONE }));
  const withGone = new Set(header.outdated.map((key) => bucketOf(key, buckets)));

  const inRoll = Math.min(buckets, Math.floor(Math.min(roll.length, rest.length) / BUCKET_BYTES));
  const counts = Array.from(
    { length: inRoll },
    (_, at) => roll[BUCKET_BYTES * at] | (roll[BUCKET_BYTES * at + 1] << 8),
  );
  const claimed = counts.reduce((sum, count) => sum + count, 0);
  const ofMain = new Int32Array(Math.min(claimed, 2 * keys.length + MOST_VANISHED)).fill(GONE);
  for (let bucket = 0, at = 0; bucket < inRoll && at + counts[bucket] <= ofMain.length; at += counts[bucket++]) {
    const [here, from] = [sorted.subarray(starts[bucket], starts[bucket + 1]), BUCKET_BYTES * bucket];
    const xor: Print = [readU32(roll, from + 2), readU32(rest, from) % 2 ** TAG_BITS, readU32(rest, from + 2) >>> 4];
    const isIntact =
      here.length === counts[bucket] && isZero(here.reduce((odd, position) => toggle(odd, keys[position]), copy(xor)));
    if (isIntact && !withGone.has(bucket)) {
      ofMain.set(here, at);
      continue;
    }
    const belongs = (key: number) => bucketOf(key, buckets) === bucket;
    const now = Array.from(here, (position) => ({ key: keys[position], position }));
    if (withGone.has(bucket)) now.push(...gone.filter(({ key }) => belongs(key)));
    const then = asIndexed(now.sort(byKey), counts[bucket], xor, belongs);
    if (!then && counts[bucket] > 1) unnumbered += Math.min(counts[bucket], here.length);
    ofMain.set(then?.map(({ position }) => position) ?? [], at);
  }

  // Names that share a key are told apart by their order, so only while none of them has come or gone.
  const ofRecent = Int32Array.from(header.recent, (key, at) => {
    const [first, last, now] = [header.recent.indexOf(key), header.recent.lastIndexOf(key), recent.get(key)!];
    return now.length === last + 1 - first ? now[at - first] : GONE;
  });
  return { numbers: [ofMain, ofRecent], unnumbered };
}

const byKey = (one: Member, other: Member) => one.key - other.key;

const firstBits = (key: number) => Math.floor(key / 2 ** TAG_BITS) >>> 0;
const bucketOf = (key: number, buckets: number) => firstBits(key) % buckets;
const copy = (xor: Print): Print => [xor[0] | 0, xor[1], xor[2]];
const isZero = (xor: Print) => (xor[0] | xor[1] | xor[2]) === 0;

/** Adds a key's print to `xor`, or takes it out. */
function toggle(xor: Print, key: number): Print {
  const first = firstBits(key);
  const tag = key - first * 2 ** TAG_BITS;
  xor[0] ^= first;
  xor[1] ^= tag;
  xor[2] ^= mix(first ^ mix(tag)) >>> 4;
  return xor;
}

/** The XOR of the prints that have come or gone. */
const oddOf = (now: Member[], xor: Print) => now.reduce((odd, { key }) => toggle(odd, key), copy(xor));

/** Sorts positions by bucket and then by key, with no object for each, and notes in `starts` where each bucket begins. */
function byBucket(positions: Int32Array, keys: Float64Array, starts: Int32Array): Int32Array {
  const buckets = starts.length - 1;
  for (let at = 0; at < positions.length; at++) starts[bucketOf(keys[positions[at]], buckets) + 1]++;
  for (let bucket = 0; bucket < buckets; bucket++) starts[bucket + 1] += starts[bucket];
  const [sorted, sortedKeys, ends] = [
    new Int32Array(positions.length),
    new Float64Array(positions.length),
    starts.slice(),
  ];
  for (let next = 0; next < positions.length; next++) {
    const key = keys[positions[next]];
    const bucket = bucketOf(key, buckets);
    const start = starts[bucket];
    let at = ends[bucket]++;
    for (; at > start && sortedKeys[at - 1] > key; at--) {
      sorted[at] = sorted[at - 1];
      sortedKeys[at] = sortedKeys[at - 1];
    }
    sorted[at] = positions[next];
    sortedKeys[at] = key;
  }
  return sorted;
}

/** What a bucket held when the roll was made, if that can be told from what it holds now. */
function asIndexed(now: Member[], count: number, xor: Print, belongs: (key: number) => boolean): Member[] | undefined {
  const odd = oddOf(now, xor);
  if (now.length === count && isZero(odd)) return now;
  if (now.length >= 2 * count) return onlySet(now, count, xor)?.map((at) => now[at]);
  if (now.length > count) {
    const added = onlySet(now, now.length - count, odd);
    return added && now.filter((_, at) => !added.includes(at));
  }
  const gone = (odd[0] >>> 0) * 2 ** TAG_BITS + odd[1];
  if (now.length + 1 === count && isZero(toggle(odd, gone)) && belongs(gone) && now.every(({ key }) => key !== gone))
    return [...now, { key: gone, position: GONE }].sort(byKey);
}

/** The places of so many members whose prints have this XOR, if there are few enough sets to try and just one fits. */
function onlySet(members: Member[], size: number, xor: Print): number[] | undefined {
  for (let at = 0, sets = 1; at < size; at++) {
    sets = (sets * (members.length - at)) / (at + 1);
    if (sets > TRIES_A_NAME * members.length) return;
  }
  const [set, fit] = [new Array<number>(size), [] as number[][]];
  const firsts = members.map(({ key }) => firstBits(key) | 0);
  const isWhollyRight = () => isZero(set.reduce((odd, at) => toggle(odd, members[at].key), copy(xor)));
  const search = (depth: number, from: number, rest: number) => {
    if (depth === size) return void (rest === 0 && isWhollyRight() && fit.push([...set]));
    for (let at = from; at <= members.length + depth - size; at++) {
      set[depth] = at;
      search(depth + 1, at + 1, rest ^ firsts[at]);
    }
  };
  search(0, 0, xor[0] | 0);
  return fit.length === 1 ? fit[0] : undefined;
}
