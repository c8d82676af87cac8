// Numbering a large library whose listing has moved on, with the names that crates/text/src/roll.rs tries.

import assert from "node:assert/strict";
import { test } from "node:test";
import { utf8 } from "../src/protocol/bytes.ts";
import { keyOf, mix } from "../src/text/hashes.ts";
import type { Header } from "../src/text/header.ts";
import { GONE, numbering } from "../src/text/numbering.ts";

const [BUCKETS, INDEXED] = [10_909, 100_000];

/** How many of the `listed` names get their numbers, and how many are said to have none. */
function numberedAmong(names: string[], listed: string[]): [number, number] {
  const [indexed, keys] = [names, listed].map((names) => Float64Array.from(names, (name) => keyOf(utf8(name))));
  const firstBits = (key: number) => Math.floor(key / 2 ** 20);
  indexed.sort((one, other) => (firstBits(one) % BUCKETS) - (firstBits(other) % BUCKETS) || one - other);
  const [roll, rest] = [0, 1].map(() => Buffer.alloc(6 * BUCKETS));
  for (const key of indexed) {
    const [first, tag] = [firstBits(key), key % 2 ** 20];
    const [at, hash] = [6 * (first % BUCKETS), mix(first ^ mix(tag)) >>> 4];
    roll.writeUInt16LE(roll.readUInt16LE(at) + 1, at);
    roll.writeInt32LE(roll.readInt32LE(at + 2) ^ first, at + 2);
    rest.writeInt32LE(rest.readInt32LE(at) ^ tag, at);
    rest.writeInt32LE(rest.readInt32LE(at + 2) ^ (hash << 4), at + 2);
  }
  const header = { buckets: BUCKETS, outdated: [], recent: [] } as unknown as Header;
  const { numbers, unnumbered } = numbering(header, [new Uint8Array(roll), new Uint8Array(rest)], keys);
  const isWrong = (position: number, number: number) => position !== GONE && keys[position] !== indexed[number];
  assert.equal(numbers[0].filter(isWrong).length, 0, "documents got the numbers of others");
  return [numbers[0].filter((position) => position !== GONE).length, unnumbered];
}

/** After the first names have gone and others have come. */
function numbered(prefix: string, gone: number, come: number): [number, number] {
  const names = Array.from({ length: INDEXED + come }, (_, number) => prefix + number);
  return numberedAmong(names.slice(0, INDEXED), names.slice(gone));
}

test("after many deletions and uploads no document gets the number of another, and those without are counted", () => {
  for (let library = 0; library < 10; library++) {
    const [found, unnumbered] = numbered(`${library}/`, 10_000, 10_000);
    assert.ok(found > 30_000 && found + unnumbered >= 90_000, `${found} and ${unnumbered}`);
  }
});

test("it counts as Rust does", () => assert.deepEqual(numbered("case ", 10_000, 10_000), [48_502, 46_073]));

test("a new name does not get the number of a deleted one whose key begins alike", () => {
  assert.deepEqual(numberedAmong(["costarring"], ["liquid"]), [0, 0]);
});

test("two names that went and one that came are not taken for one that went", () => {
  assert.deepEqual(numberedAmong(["case 421", "case 18817"], ["case 24236"]), [0, 1]);
});

test("everyday deletions hide nothing", () => {
  assert.deepEqual(numbered("case ", 1, 0), [INDEXED - 1, 0]);
  assert.deepEqual(numbered("case ", 1, 100), [INDEXED - 1, 0]);
  assert.deepEqual(numbered("case ", 20, 20), [INDEXED - 20, 0]);
});
