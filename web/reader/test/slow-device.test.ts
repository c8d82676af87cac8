// A device's own slowness is not taken for the library's.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import type { Need, Order } from "../src/handover.ts";
import { CLIENT_DEADLINE_MS, LONGEST_OVERRUN_MS, LONG_CATCH_UP_MS } from "../src/limits.ts";
import { type Context, withFailover } from "../src/network/failover.ts";
import { FixedDelay } from "../src/network/fixed-delay.ts";
import { Front } from "../src/network/front.ts";
import { isTooSlow } from "../src/network/long.ts";
import { Quiet } from "../src/network/quiet.ts";
import { Relays } from "../src/network/relays.ts";
import { now, sleep } from "../src/network/waiting.ts";
import { Retrieve, Settle } from "../src/protocol/messages.ts";
import { decode } from "../src/protocol/postcard.ts";
import type { SecretHalf } from "../src/secret/half.ts";
import { SUITE } from "../src/secret/sealing.ts";
import type { Retrieved } from "../src/types.ts";
import { assertFound, noise, SLOT } from "./support/documents.ts";
import { openHalves } from "./support/halves.ts";
import { Library } from "./support/library.ts";
import { type Exchange, Tap } from "./support/tap.ts";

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
  const context = {
    membership,
    relays,
    deadlineMs: 2000,
    checkRoster: async () => {},
    aimingMs: () => now() - began,
    rollCall: async () => [],
  };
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

/**
 * A long read, of which the relay refuses a slot as the servers would if `hasExpired`. So no test waits for a snapshot
 * to be dropped. `since` counts from the last pin.
 */
async function readWhileSnapshotsExpire(
  t: TestContext,
  { sealingMs = 0, slowSets = Infinity, deadlineMs = 4400 },
  hasExpired: (since: { sealed: number; slots: number }) => boolean,
  meddle?: (secret: SecretHalf) => void,
) {
  const library = await Library.start(["--documents", "30", "--long-documents", "--relays", "1"]);
  t.after(() => library.stop());
  const bytes = noise(5 * SLOT);
  await library.put("long", bytes);
  const { secret, half } = await openHalves(library, t.mock, deadlineMs);
  meddle?.(secret);

  let [since, sealings] = [{ sealed: 0, slots: 0 }, 0];
  const encrypt = crypto.subtle.encrypt.bind(crypto.subtle);
  t.mock.method(crypto.subtle, "encrypt", async (...given: Parameters<typeof encrypt>) => {
    if ((given[0] as Algorithm).name === "AES-GCM")
      await sleep(sealings++ < 40 * slowSets ? sealingMs : 0).then(() => (since.sealed += 1 / 40));
    return encrypt(...given);
  });
  const tap = await Tap.before(`http://${library.nodes("relay")[0].front}`);
  t.after(() => tap.close());
  tap.conduct.Pin = (it) => ((since = { sealed: 0, slots: 0 }), it.pass());
  tap.conduct.Retrieve = (it) => {
    since.slots++;
    return hasExpired(since)
      ? it.refuse({ kind: "expired", head: decode(Retrieve.request, it.request).head })
      : it.pass();
  };
  const send = fetch;
  const viaTap = (url: string, init: RequestInit) => send(init.redirect ? url.replace(tap.front, tap.url) : url, init);
  globalThis.fetch = viaTap as typeof fetch;

  const [, { opened }] = await Promise.all([half.retrieve(0, 16), secret.want(0, { name: "long", orText: false })]);
  assertFound(opened as Retrieved, bytes);
  return tap.seen.filter(({ kind }) => kind === "Retrieve");
}

function assertBeganAgainWithNewSets(sent: Exchange[]) {
  const sets = sent.map(({ request }) => Buffer.from(request.subarray(400, 500)).toString("hex"));
  assert.ok(sets.length > 16, "there was no second try");
  assert.equal(new Set(sets).size, sets.length);
}

test("a device that seals 16 sets more slowly than snapshots expire still reads a long document, with no set twice", async (t) => {
  const sent = await readWhileSnapshotsExpire(
    t,
    { sealingMs: LONG_CATCH_UP_MS / 10, deadlineMs: 120_000 },
    ({ sealed }) => sealed > 10.5,
  );
  assertBeganAgainWithNewSets(sent);
});

test("so does one whose snapshot expires before its pace is known", async (t) => {
  // Pace counts only once a slot has come, and the first is refused.
  let [asked, expiries] = [0, 0];
  const hasExpired = ({ sealed }: { sealed: number }) => (asked++ === 0 || sealed > 10.5) && ++expiries > 0;
  const sent = await readWhileSnapshotsExpire(t, { sealingMs: 1200, slowSets: 1, deadlineMs: 120_000 }, hasExpired);
  assert.equal(expiries, 1);
  assertBeganAgainWithNewSets(sent);
});

test(
  "a line that carries 16 slots more slowly than snapshots expire still brings a long document",
  { todo: "bug 49" },
  async (t) => {
    await readWhileSnapshotsExpire(t, {}, ({ slots }) => slots > 10);
  },
);

test("a device that needs longer for 16 sets than any deadline allows still reads a long document", async (t) => {
  await readWhileSnapshotsExpire(t, { sealingMs: 1500 }, () => false);
});

test("so does one that is in the middle of a set when its time for sealing runs out", async (t) => {
  // Each has a pause as long as its sealing, so the third would end after the deadline.
  await readWhileSnapshotsExpire(t, { sealingMs: 3400, slowSets: 3 }, () => false);
});

test("a try whose time for sealing runs out before any slot has come does not wait for the set under way", async (t) => {
  const { aim, stock } = FixedDelay.prototype;
  let [aimed, aimedAtGivingUp] = [0, undefined as number | undefined];
  t.mock.method(FixedDelay.prototype, "aim", function (this: FixedDelay, ...given: Parameters<typeof aim>) {
    return aim.apply(this, given).finally(() => aimed++);
  });
  t.mock.method(FixedDelay.prototype, "stock", function (this: FixedDelay, ...given: Parameters<typeof stock>) {
    aimedAtGivingUp ??= aimed;
    return stock.apply(this, given);
  });
  // With its pause, the first set ends when the usual deadline can be put off no further.
  const sealingMs = (CLIENT_DEADLINE_MS + LONGEST_OVERRUN_MS) / 2;
  await readWhileSnapshotsExpire(t, { sealingMs, slowSets: 1, deadlineMs: 120_000 }, () => false);
  assert.equal(aimedAtGivingUp, 0);
});

test("a long retrieval on such a device is answered or refused within 30 s", { todo: "bug 244" }, async (t) => {
  const began = performance.now();
  await readWhileSnapshotsExpire(t, { sealingMs: 1500 }, () => false).catch((error) => assert.ok(error.kind, error));
  assert.ok(performance.now() - began < 30_000, "it had no end in 30 s");
});

test("a first try that cannot end in time is given up after a few sets", async (t) => {
  const sent = await readWhileSnapshotsExpire(t, { sealingMs: 500, deadlineMs: 120_000 }, () => false);
  assert.ok(sent.length <= 16 + 8, `${sent.length - 16} sets were sent in vain`);
});

test("a try is given up only if it has run out of time, or at its pace will", () => {
  // Slots, sets begun, whether a slot has come, the time for sealing, and since when there is a later snapshot.
  const cases: [number, number, boolean, number, number | undefined, boolean][] = [
    [16, 2, true, 1900, 1000, false],
    [16, 4, true, 3000, undefined, false],
    [16, 4, true, 4000, undefined, true],
    [16, 4, true, 2100, 1000, false],
    [16, 4, true, 2100, 2000, true],
    [16, 16, true, 9000, 9000, false],
    [16, 1, false, 14_000, 9000, false],
    [16, 0, false, 15_100, undefined, true],
    [4, 2, true, 4000, 3000, false],
  ];
  for (const [slots, begun, hasASlot, sealedMs, supersededMs, expected] of cases) {
    const pace = { slots, begun, hasASlot, sealedMs, supersededMs };
    assert.equal(isTooSlow(pace), expected, JSON.stringify(pace));
  }
});

test("of sets that were sealed beforehand, only the queries whose keys have changed are sealed again", async (t) => {
  const [CHANGED, seal] = [20, t.mock.method(SUITE, "Seal")];
  let [stocked, refusals, sealedAgain] = [0, 0, undefined as number | undefined];
  const stockForOtherKeys = (secret: SecretHalf) => {
    const [stock, prepare] = [secret.stock.bind(secret), secret.prepare.bind(secret)];
    t.mock.method(secret, "stock", async (retrieval: number, need: Need) => {
      const sealingKeys = need.sealingKeys.map((key, share, all) => (share < CHANGED ? all.at(-1)! : key));
      return (stocked = await stock(retrieval, { ...need, sealingKeys }));
    });
    t.mock.method(secret, "prepare", async (order: Order) => {
      const [before, prepared] = [seal.mock.callCount(), await prepare(order)];
      if (stocked > 0) sealedAgain ??= seal.mock.callCount() - before;
      return prepared;
    });
  };
  const slowAtFirst = { sealingMs: 1200, slowSets: 1, deadlineMs: 120_000 };
  await readWhileSnapshotsExpire(t, slowAtFirst, () => refusals++ === 0, stockForOtherKeys);
  assert.equal(stocked, 16);
  assert.ok(sealedAgain! < 40, "the set was made anew");
});
