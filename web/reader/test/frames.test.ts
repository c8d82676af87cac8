// A server chooses how a blob is framed, and a relay keeps what it finds good. So this reader must take no less.

import assert from "node:assert/strict";
import { test } from "node:test";
import { openBlob } from "../src/catalog/manifest.ts";
import { concat, Malformed, sha256, u32, utf8 } from "../src/protocol/bytes.ts";
import { compress, decompress, loadZstd } from "../src/protocol/zstd.ts";

await loadZstd();
const plain = utf8("one half, and the other");
const frame = compress(plain, 3);
const padding = concat([u32(0x184d2a50), u32(2), Uint8Array.of(0, 0)]);

const FRAMINGS = {
  "in two frames": concat([compress(plain.subarray(0, 9), 3), compress(plain.subarray(9), 3)]),
  "after padding": concat([padding, frame]),
  "before padding": concat([frame, padding]),
  "that names dictionary 0": concat([frame.subarray(0, 4), Uint8Array.of(frame[4] | 1, 0), frame.subarray(5)]),
};
for (const [how, compressed] of Object.entries(FRAMINGS)) {
  test(`a blob ${how} opens`, async () => {
    assert.deepEqual(await openBlob(await sha256(plain), compressed), plain);
  });
}

test("no frames expand to more than is allowed, whatever they declare", () => {
  const boast = concat([frame.subarray(0, 4), Uint8Array.of(0xa0), u32(2 ** 31), frame.subarray(6)]);
  for (const compressed of [concat([frame, frame]), boast]) {
    assert.throws(() => decompress(compressed, plain.length), Malformed);
  }
  assert.throws(() => decompress(frame, plain.length - 1), Malformed);
});

test("a frame of Zstandard 0.7 is refused, as it is by a relay", () => {
  assert.throws(
    () => decompress(Uint8Array.of(0x27, 0xb5, 0x2f, 0xfd, 0, 0, 0x40, 0, 1, 120, 0xc0, 0, 0), 9),
    Malformed,
  );
});
