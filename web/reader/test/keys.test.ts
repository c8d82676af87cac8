// Sealing keys change under an open reader, and a relay meddles with them. That costs only time.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { noise } from "./support/documents.ts";
import { Library } from "./support/library.ts";
import type { Tap } from "./support/tap.ts";
import { hex } from "./support/wire.ts";

const library = await Library.start(["--documents", "24", "--relays", "2", "--settling-ms", "3000"]);
await library.put("brief", noise(100));
afterEach(() => library.closeReaders());
after(() => library.stop());

async function until(condition: () => unknown) {
  for (const began = Date.now(); !condition(); await sleep(10)) assert.ok(Date.now() < began + 30_000, `${condition}`);
}

async function restartEverything() {
  await library.pause();
  assert.ok(await library.resume());
}

/** For each set that was sent ahead, the key that its first query is sealed to. */
const keysParkedAt = (relays: Tap[]) =>
  relays
    .flatMap(({ seen }) => seen.filter(({ kind }) => kind === "Prepare"))
    .map(({ asked }) => hex(asked.sealed[0].slice(0, 32)));

test("a pin brings only the keys that the reader lacks", async () => {
  const { reader, relays } = await library.reader("reader", { isPatient: true });
  const counts: number[] = [];
  for (const relay of relays) {
    relay.conduct.Pin = async (it) => {
      // A relay does not wait long for a server's key.
      const round = await it.honestRound(({ keys }) => counts.length > 0 || keys.length === 40);
      counts.push(round.keys.length);
      it.reply(round);
    };
  }
  for (let pins = 0; pins < 2; pins++) await reader.refresh();
  assert.deepEqual([counts[0], counts.at(-1)], [40, 0]);
});

test("after all servers have lost their keys, an open reader's next pin has it prepare anew", async () => {
  const { reader, relays } = await library.reader();
  await reader.follow();
  await reader.refresh();
  await until(() => keysParkedAt(relays).length > 0);
  await restartEverything();
  await reader.refresh();
  await until(() => new Set(keysParkedAt(relays)).size === 2);
  assert.equal((await reader.get("brief")).outcome, "found");
});

test("a relay that replays old keys is told so by the servers, and the reader seals afresh", async () => {
  const before = await library.reader();
  let old: any;
  for (const relay of before.relays) relay.conduct.Pin = async (it) => it.reply((old = await it.honest()));
  await before.reader.refresh();
  await restartEverything();

  const { reader, relays } = await library.reader();
  relays[0].conduct.Pin = async (it) => {
    const round = await it.honest();
    it.reply(relays[0].count("Retrieve") === 0 ? { ...round, keys: old!.keys } : round);
  };
  relays[1].conduct.Pin = (it) => it.hold();
  assert.equal((await reader.get("brief")).outcome, "found");
  assert.equal(relays[0].count("Retrieve"), 2);
});

test("nothing is sealed to a key whose offer was made for another pin", async () => {
  const before = await library.reader();
  let old: any;
  for (const relay of before.relays) {
    relay.conduct.Pin = async (it) => {
      const round = await it.honest();
      old ??= round;
      it.reply(round);
    };
  }
  await before.reader.refresh();
  const replayed = old!.keys[0];

  const { reader, relays } = await library.reader();
  for (const relay of relays) {
    relay.conduct.Pin = async (it) => {
      const round = await it.honest();
      it.reply({ ...round, keys: [replayed, ...round.keys.filter(([share]: [number]) => share !== replayed[0])] });
    };
  }
  assert.equal((await reader.get("brief")).outcome, "found");
  const sent = relays.flatMap(({ seen }) => seen.filter(({ kind }) => kind === "Retrieve" || kind === "Prepare"));
  assert.ok(sent.length > 0 && sent.every(({ request }) => !hex(request).includes(replayed[1].issue.key)));
});

const LONG_LINE_MS = 2000;

/** Has the relay say of so many sets that their keys have changed, each after the time that a long line would take. */
function refuseKeys(relay: Tap, sets: number) {
  relay.conduct.Retrieve = async (it) => {
    if (relay.count("Retrieve") >= sets) delete relay.conduct.Retrieve;
    if (relay.count("Retrieve") === 2) await sleep(LONG_LINE_MS);
    it.refuse("UnknownKey");
  };
}

test("keys that change twice in a read on a long line do not end it while no other relay has taken over", async () => {
  const { reader, relays } = await library.reader("reader", { deadlineMs: 30_000 });
  refuseKeys(relays[0], 2);
  relays[1].conduct.Pin = (it) => it.refuse("Broken");
  assert.equal((await reader.get("brief")).outcome, "found");
  assert.equal(relays[0].count("Retrieve"), 3);
});

test("a relay that always says that the keys have changed is left for another", async () => {
  const { reader, relays } = await library.reader("reader", { deadlineMs: 30_000 });
  refuseKeys(relays[0], Infinity);
  assert.equal((await reader.get("brief")).outcome, "found");
});

test("a read is refused if the only relay always says that the keys have changed", async () => {
  const { reader, relays } = await library.reader("reader", { deadlineMs: 4400 });
  refuseKeys(relays[0], Infinity);
  relays[1].conduct.Pin = (it) => it.refuse("Broken");
  await assert.rejects(reader.get("brief"), /keys have changed|in time/);
});
