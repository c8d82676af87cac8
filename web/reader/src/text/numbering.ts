/**
 * Lists name documents by number. A device works the numbers out from its own listing, and checks them against the
 * roll, as crates/text/src/roll.rs explains. Nothing here depends on what was typed.
 */

import { type Bytes, readU32 } from "../protocol/bytes.ts";
import type { Header } from "./header.ts";

const BUCKET_BYTES = 6;
const MOST_VANISHED = 2 ** 20;
/** In place of a position: the number is of no document that is listed now. */
export const GONE = -1;

interface Member {
  key: number;
  position: number;
}

/** For each part of the index and each of its numbers, a position among `keys`, which are those of the listing's names. */
export function numbering(header: Header, roll: Bytes, keys: Uint32Array): [number[], number[]] {
  const { buckets } = header;
  const [outdated, recent] = [new Set(header.outdated), new Map(header.recent.map((key) => [key, [] as number[]]))];
  const members = Array.from({ length: buckets }, (): Member[] => []);
  keys.forEach((key, position) => {
    if (recent.has(key)) recent.get(key)!.push(position);
    else if (!outdated.has(key)) members[key % buckets].push({ key, position });
  });
  for (const key of header.outdated) members[key % buckets].push({ key, position: GONE });

  const ofMain: number[] = [];
  for (let bucket = 0, at = 0; bucket < buckets && at + BUCKET_BYTES <= roll.length; bucket++, at += BUCKET_BYTES) {
    const count = Math.min(roll[at] | (roll[at + 1] << 8), 2 * keys.length + MOST_VANISHED - ofMain.length);
    const now = members[bucket].sort((one, other) => one.key - other.key);
    const then = asIndexed(now, count, readU32(roll, at + 2), (key) => key % buckets === bucket);
    for (let rank = 0; rank < count; rank++) ofMain.push(then?.[rank].position ?? GONE);
  }

  // Names that share a key are told apart by their order, so only while none of them has come or gone.
  const ofRecent = header.recent.map((key, at) => {
    const [first, last, now] = [header.recent.indexOf(key), header.recent.lastIndexOf(key), recent.get(key)!];
    return now.length === last + 1 - first ? now[at - first] : GONE;
  });
  return [ofMain, ofRecent];
}

/** What a bucket held when the roll was made, if that can be told from what it holds now. */
function asIndexed(now: Member[], count: number, xor: number, belongs: (key: number) => boolean): Member[] | undefined {
  const odd = now.reduce((odd, { key }) => odd ^ key, xor) >>> 0;
  if (now.length === count && odd === 0) return now;
  const having = (wanted: number) => now.filter(({ key }) => key === wanted >>> 0);
  if (count === 1) return having(xor).length === 1 ? having(xor) : undefined;
  if (now.length === count + 1 && having(odd).length === 1) return now.filter(({ key }) => key !== odd);
  if (now.length + 1 === count && belongs(odd) && having(odd).length === 0)
    return [...now, { key: odd, position: GONE }].sort((one, other) => one.key - other.key);
}
