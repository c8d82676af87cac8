// Numbering a large library whose listing has moved on, with the names that crates/text/src/roll.rs tries.

import assert from "node:assert/strict";
import { test } from "node:test";
import { utf8 } from "../src/protocol/bytes.ts";
import { keyOf } from "../src/text/hashes.ts";
import type { Header } from "../src/text/header.ts";
import { GONE, numbering } from "../src/text/numbering.ts";

const [BUCKETS, INDEXED] = [10_909, 100_000];

/** How many get their numbers after the first names have gone and others have come, and how many are said to have none. */
function numbered(prefix: string, gone: number, come: number): [number, number] {
  const keys = Uint32Array.from({ length: INDEXED + come }, (_, number) => keyOf(utf8(prefix + number)));
  const indexed = Array.from(keys.subarray(0, INDEXED));
  indexed.sort((one, other) => (one % BUCKETS) - (other % BUCKETS) || one - other);
  const roll = new DataView(new ArrayBuffer(6 * BUCKETS));
  for (const key of indexed) {
    const at = 6 * (key % BUCKETS);
    roll.setUint16(at, roll.getUint16(at, true) + 1, true);
    roll.setUint32(at + 2, roll.getUint32(at + 2, true) ^ key, true);
  }
  const header = { buckets: BUCKETS, outdated: [], recent: [] } as unknown as Header;
  const { numbers, unnumbered } = numbering(header, new Uint8Array(roll.buffer), keys.subarray(gone));
  const isWrong = (position: number, number: number) => position !== GONE && keys[gone + position] !== indexed[number];
  assert.equal(numbers[0].filter(isWrong).length, 0, "documents got the numbers of others");
  return [numbers[0].filter((position) => position !== GONE).length, unnumbered];
}

test("after many deletions and uploads no document gets the number of another, and those without are counted", () => {
  for (let library = 0; library < 10; library++) {
    const [found, unnumbered] = numbered(`${library}/`, 10_000, 10_000);
    assert.ok(found > 30_000 && found + unnumbered >= 90_000, `${found} and ${unnumbered}`);
  }
});

test("it counts as Rust does", () => assert.deepEqual(numbered("case ", 10_000, 10_000), [34_858, 59_717]));

test("everyday deletions hide nothing", () => {
  assert.deepEqual(numbered("case ", 1, 0), [INDEXED - 1, 0]);
  assert.deepEqual(numbered("case ", 1, 100), [INDEXED - 1, 0]);
  assert.deepEqual(numbered("case ", 20, 20), [INDEXED - 20, 0]);
});
