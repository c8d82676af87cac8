// What a relay sees of a reader is the same whatever is asked for, and however decoding goes.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { after, afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { FixedDelay } from "../src/network/fixed-delay.ts";
import type { Slots } from "../src/node/index.ts";
import type { Handover } from "../src/secret.ts";
import { noise, prose, SLOT } from "./support/documents.ts";
import { openHalves, QUIET_MS } from "./support/halves.ts";
import { Library } from "./support/library.ts";
import { spoiling, type Tap, withholding, withoutAStall } from "./support/tap.ts";
import { hex } from "./support/wire.ts";

const library = await Library.start(["--documents", "100", "--long-documents"]);
const documents = { empty: noise(0), full: noise(SLOT), compressed: prose(3 * SLOT), long: noise(3 * SLOT) };
for (const [name, bytes] of Object.entries(documents)) await library.put(name, bytes);
const names = [...Object.keys(documents), "missing", "x".repeat(1024)];
// A relay's first reader finds its cache of blobs empty, and so has one more request to make than the rest.
await (await library.reader()).reader.refresh();
afterEach(() => library.closeReaders());
after(() => library.stop());

/** Everything that a new reader sends for one retrieval and in the pause after it, apart from the random bytes. */
const traffic = (name: string, slots: Slots, conduct: Tap["conduct"] = {}) =>
  withoutAStall(() => visit(name, slots, conduct));

async function visit(name: string, slots: Slots, conduct: Tap["conduct"]) {
  const { reader, relays, librarians } = await library.reader("reader", { isPatient: true });
  relays[0].conduct = { Pin: withholding([]), ...conduct };
  const outcome = await reader.get(name, { slots }).then(
    ({ outcome }) => outcome,
    ({ kind }) => kind,
  );
  await sleep(200);
  await library.closeReaders();
  // Whether a sign of life is asked for follows from how busy this machine is.
  const seen = [...relays[0].seen, ...librarians[0].seen].filter(({ kind }) => kind !== "alive");
  // A blob and a page of manifests are asked for side by side.
  const sent = seen.map(({ kind, incoming, body }) => {
    return JSON.stringify([kind, incoming.url, body.length, { ...incoming.headers, host: undefined }]);
  });
  return { outcome, seen, sent: sent.sort() };
}

for (const slots of [1, 4] as const) {
  test(`a retrieval of ${slots} sends the same for any name, and when verification fails`, async () => {
    const expected = (await traffic("full", slots)).sent;
    assert.equal(expected.filter((line) => line.includes("Retrieve")).length, slots === 1 ? 1 : 1 + slots);
    const outcomes = [];
    for (const name of names) {
      const [honest, spoiled] = [await traffic(name, slots), await traffic(name, slots, { Retrieve: spoiling(0) })];
      assert.deepEqual([honest.sent, spoiled.sent], [expected, expected]);
      assert.equal(spoiled.outcome, "verification");
      outcomes.push(honest.outcome);
    }
    assert.deepEqual(outcomes, ["found", "found", "found", slots === 1 ? "long" : "found", "missing", "missing"]);
  });

  test(`so does a retrieval of ${slots} whose relay withholds four keys`, async () => {
    const Pin = withholding([3, 11, 20, 31]);
    const expected = (await traffic("full", slots, { Pin })).sent;
    assert.equal(expected.filter((line) => line.includes("Retrieve")).length, slots === 1 ? 1 : 1 + slots);
    assert.notDeepEqual(expected, (await traffic("full", slots)).sent);
    const outcomes = [];
    for (const name of names) {
      const honest = await traffic(name, slots, { Pin });
      const spoiled = await traffic(name, slots, { Pin, Retrieve: spoiling(0) });
      assert.deepEqual([honest.sent, spoiled.sent], [expected, expected]);
      assert.equal(spoiled.outcome, "verification");
      outcomes.push(honest.outcome);
    }
    assert.deepEqual(outcomes, ["found", "found", "found", slots === 1 ? "long" : "found", "missing", "missing"]);
  });
}

test("damage to any one slot of a long retrieval fails it, even past the document's end", async () => {
  const { reader, relays } = await library.reader();
  for (let spoiled = 0; spoiled < 4; spoiled++) {
    let count = 0;
    relays[0].conduct = { Retrieve: (it) => (count++ === spoiled ? spoiling(0)(it) : it.pass()) };
    await assert.rejects(reader.get("empty", { slots: 4 }), { kind: "verification" });
  }
});

test("a document that was just read is fetched again, with a new aim and a new key for each of the 40 queries", async () => {
  const { reader, relays } = await library.reader();
  for (let turn = 0; turn < 3; turn++) await reader.get("full");
  const sets = relays[0].seen.filter(({ kind }) => kind === "Retrieve").map((it) => it.asked);
  const keys = sets.flatMap(({ queries }) =>
    (queries.Enclosed ?? []).map((query: number[]) => hex(query.slice(32, 64))),
  );
  assert.deepEqual([sets.length, new Set(sets.map(({ aim }) => hex(aim))).size, new Set(keys).size], [3, 3, 3 * 40]);
});

test("the network half goes on at one of few moments, however long the secret half took", async ({ mock }) => {
  mock.timers.enable({ apis: ["setTimeout"] });
  let clock = 0;
  mock.method(performance, "now", () => clock);
  const moments = async (workMs: number) => {
    const work = () => new Promise<never>((done) => setTimeout(done, workMs - 0.5));
    const [began, seen] = [clock, [] as number[]];
    const release = async () => void seen.push(clock - began);
    const secret: Handover = { takeOrder: async () => 0, aim: work, unmask: async () => [], open: work, release };
    const delay = new FixedDelay(secret);
    void delay.aim(0, new Uint8Array()).then(release);
    // It is held up by the first, which must not show in it either.
    void delay.finish(1, new Uint8Array(SLOT));
    while (seen.length < 2) {
      await new Promise(setImmediate);
      clock++;
      mock.timers.tick(1);
    }
    return seen;
  };
  for (const workMs of [1, 4, 7]) assert.deepEqual(await moments(workMs), [8, 8 + 10]);
  for (const workMs of [11, 15]) assert.deepEqual(await moments(workMs), [16, 16 + 20]);
  for (const workMs of [21, 31]) assert.deepEqual(await moments(workMs), [32, 32 + 40]);
});

test("a relay that makes unmasking slow does not use up the quiet that is meant for drawing", async ({ mock }) => {
  const { secret, half, sentAt } = await openHalves(library, mock);

  let [refreshing, releasedAt] = [Promise.resolve(0), Infinity];
  const unmask = secret.unmask.bind(secret);
  mock.method(secret, "unmask", async (...args: Parameters<typeof unmask>) => {
    const times = await unmask(...args);
    await sleep(2 * QUIET_MS);
    return times;
  });
  mock.method(secret, "release", async () => {
    [releasedAt, sentAt.length] = [performance.now(), 0];
    refreshing = half.refresh();
  });
  void secret.want(0, { name: "full", slots: 1, orText: false });
  await half.retrieve(0, 1);
  await refreshing;
  assert.ok(sentAt[0] - releasedAt >= 0.75 * QUIET_MS, `sent ${sentAt[0] - releasedAt} ms into the drawing`);
});

test("neither half imports the other, and the secret half has no way out", () => {
  const [secret, network] = [new URL("../src/secret.ts", import.meta.url), new URL("../src/network/", import.meta.url)];
  for (const file of readdirSync(network)) {
    assert.doesNotMatch(
      readFileSync(new URL(file, network), "utf8"),
      /import \{.*secret\.ts|wasm\.(SecretHalf|Wish|Retrieval)/,
    );
  }
  assert.doesNotMatch(
    readFileSync(secret, "utf8"),
    /network\/(?!waiting)|NetworkHalf|\bfetch\(|indexedDB|"idb"|"node:|console\./,
  );
  // Its binding imports no function of JavaScript's, and of its own crate only what converts values.
  assert.doesNotMatch(
    readFileSync(new URL("../../../crates/wasm/src/secret.rs", import.meta.url), "utf8"),
    /extern "C"|crate::(?!values)|super::|web_sys|global\(|Function|lanternfold_net/,
  );
});
