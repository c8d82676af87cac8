// Fetching the blocks of the index of the text: what a relay sees of it, and what a relay can do to it.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { utf8 } from "../src/bytes.ts";
import type { BlockNumber } from "../src/node/index.ts";
import { openHalves, QUIET_MS } from "./support/halves.ts";
import { Library } from "./support/library.ts";
import { spoiling, type Tap, withholding } from "./support/tap.ts";

// Slots so small that the index has several stripes, and so wide that four blocks leave no column of a fold unused.
const library = await Library.start(["--documents", "100", "--relays", "1", "--slot-bytes", "7400"]);
const textOf = (text: number) =>
  Array.from({ length: 900 }, (_, word) => `t${text}w${word}`)
    .join(" ")
    .slice(0, 7000);
const { reader: writer } = await library.reader("writer");
await Promise.all(Array.from({ length: 20 }, (_, text) => writer.put(`text ${text}`, utf8(textOf(text)))));
await library.index();
afterEach(() => library.closeReaders());
after(() => library.stop());

const numbered = (...blocks: number[]): BlockNumber[] => blocks.map((block) => ({ generation: 0, block }));
const setsOf = (relay: Tap) => relay.seen.filter(({ kind }) => kind === "Retrieve");

test("none, one or sixteen blocks, in range or not, take the same four calls, and a block is the same in any position", async () => {
  const { reader, relays } = await library.reader("reader", { isPatient: true });
  relays[0].conduct.Pin = withholding([]);
  const index = await reader.textIndex();
  const last = index.generations[0].blocks - 1;
  assert.ok(last > 48);
  const [[first], [final]] = [
    await reader.getBlocks(index, numbered(0)),
    await reader.getBlocks(index, numbered(last)),
  ];
  assert.ok(first.length > 0 && final.length > 0);
  assert.deepEqual(await reader.getBlocks(index, []), []);
  const mixed = await reader.getBlocks(
    index,
    numbered(
      ...Array(4)
        .fill([last, last + 1, 0, last])
        .flat(),
    ),
  );
  assert.deepEqual(mixed, Array(4).fill([final, new Uint8Array(), first, final]).flat());

  const lengths = setsOf(relays[0]).map(({ body }) => body.length);
  assert.deepEqual(lengths, Array(4 * 4).fill(lengths[0]));
});

test("damage to any of the four replies fails a search, even to one whose blocks only make up the number", async () => {
  const { reader, relays } = await library.reader();
  const index = await reader.textIndex();
  for (let spoiled = 0; spoiled < 4; spoiled++) {
    let count = 0;
    relays[0].conduct = { Retrieve: (it) => (count++ === spoiled ? spoiling(0)(it) : it.pass()) };
    await assert.rejects(reader.getBlocks(index, numbered(0)), { kind: "verification" });
    assert.equal(count, 4);
  }
});

test("a search leaves the queries that an open reader has sent ahead for its next document", async () => {
  const { reader, relays } = await library.reader("reader", { isPatient: true });
  await reader.follow();
  const index = await reader.textIndex();
  // It asks after its set only once the relay has said that it keeps that.
  while (!relays[0].seen.some((it) => it.kind === "GetNews" && it.asked.parked)) await sleep(50);
  await reader.getBlocks(index, numbered(1));
  assert.equal((await reader.get("text 3")).outcome, "found");
  const kinds = setsOf(relays[0]).map(({ asked }) => Object.keys(asked.queries)[0]);
  assert.deepEqual(kinds, [...Array(4).fill("Enclosed"), "Parked"]);
});

test("an index that has been replaced is refused before any query is sent", async () => {
  const { reader, relays } = await library.reader();
  const old = await reader.textIndex();
  await library.put("another", utf8("Another text."));
  await library.index();
  await assert.rejects(reader.getBlocks(old, numbered(0)), { kind: "superseded" });
  assert.equal(setsOf(relays[0]).length, 0);
  assert.ok((await reader.textIndex()).switched > old.switched);
});

test("a search neither ends the quiet of a document that is being drawn, nor takes it from one on its way", async ({
  mock,
}) => {
  const { secret, half, sentAt, quietsAt } = await openHalves(library, mock);
  const [index] = await half.textIndex();

  const open = (number: number) => {
    void secret.want(number, { name: "text 3", slots: 1, orText: false });
    return half.retrieve(number, 1);
  };
  const search = (number: number) => {
    const round = { switched: index.switched, blocks: 16 };
    void secret.want(number, { round, generations: index.generations, numbers: [] });
    return half.retrieveBlocks(number, round, true);
  };
  const silenceUntil = async (sending: () => Promise<unknown>) => {
    // This thread may have been held up since. If the document has begun no quiet, the silence is not a number.
    const from = quietsAt.splice(0).at(-1)!;
    sentAt.length = 0;
    await sending();
    return sentAt[0] - from;
  };

  await open(0);
  const beforeSearch = await silenceUntil(() => search(1));

  const opening = open(2);
  const searching = search(3);
  await opening;
  const afterOpening = await silenceUntil(() => half.refresh());
  await searching;
  assert.deepEqual(
    [beforeSearch, afterOpening].map((ms) => ms >= 0.75 * QUIET_MS),
    [true, true],
    `sent ${beforeSearch} and ${afterOpening} ms into the drawing`,
  );
});
