/**
 * Lists name documents by number. A device works the numbers out from its own listing, and checks them against the
 * roll, as crates/text/src/roll.rs explains. Nothing here depends on what was typed.
 */

import { type Bytes, readU32 } from "../protocol/bytes.ts";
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

export interface Numbering {
  /** For each part of the index and each of its numbers, a position in the listing. */
  numbers: [Int32Array, Int32Array];
  /** Up to so many documents are both indexed and listed, but cannot be found. */
  unnumbered: number;
}

/** `keys` are those of the listing's names. */
export function numbering(header: Header, roll: Bytes, keys: Uint32Array): Numbering {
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
  const withGone = new Set(header.outdated.map((key) => key % buckets));

  const inRoll = Math.min(buckets, Math.floor(roll.length / BUCKET_BYTES));
  const counts = Array.from(
    { length: inRoll },
    (_, at) => roll[BUCKET_BYTES * at] | (roll[BUCKET_BYTES * at + 1] << 8),
  );
  const claimed = counts.reduce((sum, count) => sum + count, 0);
  const ofMain = new Int32Array(Math.min(claimed, 2 * keys.length + MOST_VANISHED)).fill(GONE);
  /** Buckets that seem to have lost one name. None is believed if another has lost several and gained some. */
  const short: { at: number; count: number; listed: number }[] = [];
  let areLossesSingle = true;
  for (let bucket = 0, at = 0; bucket < inRoll && at + counts[bucket] <= ofMain.length; at += counts[bucket++]) {
    const [here, xor] = [sorted.subarray(starts[bucket], starts[bucket + 1]), readU32(roll, BUCKET_BYTES * bucket + 2)];
    const isIntact =
      here.length === counts[bucket] && here.reduce((odd, position) => odd ^ keys[position], xor | 0) === 0;
    if (isIntact && !withGone.has(bucket)) {
      ofMain.set(here, at);
      continue;
    }
    const belongs = (key: number) => key % buckets === bucket;
    const now = Array.from(here, (position) => ({ key: keys[position], position }));
    if (withGone.has(bucket)) now.push(...gone.filter(({ key }) => belongs(key)));
    const then = asIndexed(now.sort(byKey), counts[bucket], xor, belongs);
    if (!then && counts[bucket] > 1) unnumbered += Math.min(counts[bucket], here.length);
    ofMain.set(then?.map(({ position }) => position) ?? [], at);
    if (now.length + 1 !== counts[bucket]) continue;
    areLossesSingle &&= belongs(oddOf(now, xor));
    if (then) short.push({ at, count: counts[bucket], listed: here.length });
  }
  for (const { at, count, listed } of areLossesSingle ? [] : short) {
    ofMain.fill(GONE, at, at + count);
    unnumbered += listed;
  }

  // Names that share a key are told apart by their order, so only while none of them has come or gone.
  const ofRecent = Int32Array.from(header.recent, (key, at) => {
    const [first, last, now] = [header.recent.indexOf(key), header.recent.lastIndexOf(key), recent.get(key)!];
    return now.length === last + 1 - first ? now[at - first] : GONE;
  });
  return { numbers: [ofMain, ofRecent], unnumbered };
}

const byKey = (one: Member, other: Member) => one.key - other.key;

/** The XOR of the keys that have come or gone. */
const oddOf = (now: Member[], xor: number) => now.reduce((odd, { key }) => odd ^ key, xor) >>> 0;

/** Sorts positions by bucket and then by key, with no object for each, and notes in `starts` where each bucket begins. */
function byBucket(positions: Int32Array, keys: Uint32Array, starts: Int32Array): Int32Array {
  const buckets = starts.length - 1;
  for (let at = 0; at < positions.length; at++) starts[(keys[positions[at]] % buckets) + 1]++;
  for (let bucket = 0; bucket < buckets; bucket++) starts[bucket + 1] += starts[bucket];
  const [sorted, sortedKeys, ends] = [
    new Int32Array(positions.length),
    new Uint32Array(positions.length),
    starts.slice(),
  ];
  for (let next = 0; next < positions.length; next++) {
    const key = keys[positions[next]];
    const start = starts[key % buckets];
    let at = ends[key % buckets]++;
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
function asIndexed(now: Member[], count: number, xor: number, belongs: (key: number) => boolean): Member[] | undefined {
  const odd = oddOf(now, xor);
  if (now.length === count && odd === 0) return now;
  if (now.length >= 2 * count) return onlySet(now, count, xor)?.map((at) => now[at]);
  if (now.length > count) {
    const added = onlySet(now, now.length - count, odd);
    return added && now.filter((_, at) => !added.includes(at));
  }
  if (now.length + 1 === count && belongs(odd) && now.every(({ key }) => key !== odd))
    return [...now, { key: odd, position: GONE }].sort(byKey);
}

/** The places of so many members whose keys have this XOR, if there are few enough sets to try and just one fits. */
function onlySet(members: Member[], size: number, xor: number): number[] | undefined {
  for (let at = 0, sets = 1; at < size; at++) {
    sets = (sets * (members.length - at)) / (at + 1);
    if (sets > TRIES_A_NAME * members.length) return;
  }
  const [set, fit] = [new Array<number>(size), [] as number[][]];
  const search = (depth: number, from: number, rest: number) => {
    if (depth === size) return void (rest === 0 && fit.push([...set]));
    for (let at = from; at <= members.length + depth - size; at++) {
      set[depth] = at;
      search(depth + 1, at + 1, rest ^ members[at].key);
    }
  };
  search(0, 0, xor | 0);
  return fit.length === 1 ? fit[0] : undefined;
}
