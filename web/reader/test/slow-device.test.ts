// A device's own slowness is not taken for the library's.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { type Context, withFailover } from "../src/network/failover.ts";
import { Front } from "../src/network/front.ts";
import { Quiet } from "../src/network/quiet.ts";
import { Relays } from "../src/network/relays.ts";
import { now, sleep } from "../src/network/waiting.ts";
import { Settle } from "../src/protocol/messages.ts";
import { assertFound, noise, SLOT } from "./support/documents.ts";
import { Library } from "./support/library.ts";

const frontAt = (url: string) =>
  new Front(new Uint8Array(), url, async () => new Uint8Array(), { received: 0 }, new Quiet(0));

test("the time that it takes to make queries passes no deadline, and makes no relay late", async () => {
  const [fronts, began] = [[frontAt("one"), frontAt("other")], now()];
  const membership = {
    traffic: { received: 0 },
    quiet: new Quiet(0),
    async askGivenRelays() {},
  } as Context["membership"];
  const relays = new Relays(0, () => fronts);
  const context = { membership, relays, deadlineMs: 2000, checkRoster: async () => {}, aimingMs: () => now() - began };
  let attempts = 0;
  await withFailover(context, 0, async (attempt) => {
    attempts++;
    attempt.notePinned();
    await sleep(2500);
  });
  assert.equal(attempts, 1);
});

test("a front whose reply came while the thread stood still is not taken for silent", async () => {
  const server = createServer((_, response) => {
    for (const end = now() + 2500; now() < end;);
    setTimeout(() => response.end(Uint8Array.of(1, 0, 0, 0, 0)), 1);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const front = frontAt(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  await front.call(Settle, 0, new AbortController().signal).finally(() => server.close().closeAllConnections());
});

test("a device that seals 16 sets more slowly than snapshots expire still reads a long document, with no set twice", async (t) => {
  const library = await Library.start(["--documents", "30", "--long-documents"]);
  t.after(() => library.stop());
  const bytes = noise(5 * SLOT);
  await library.put("long", bytes);
  const { reader, relays } = await library.reader("reader", {}, 400);

  let isDone = false;
  const keepWriting = async () => {
    while (!isDone) await library.put("other", noise(10));
  };
  const [retrieved] = await Promise.all([
    reader.get("long", { slots: 16 }).finally(() => (isDone = true)),
    keepWriting(),
  ]);
  assertFound(retrieved, bytes);

  const sent = relays.flatMap(({ seen }) => seen).filter(({ kind }) => kind === "Retrieve");
  const sets = sent.map(({ request }) => Buffer.from(request.subarray(400, 500)).toString("hex"));
  assert.ok(sets.length > 16, "the snapshot never expired");
  assert.equal(new Set(sets).size, sets.length);
});
