// Lateness that is nobody's failure, and relays that disagree. The clock is simulated.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { type Attempt, type Context, withFailover } from "../src/network/failover.ts";
import { Front, type Traffic } from "../src/network/front.ts";
import { Source } from "../src/network/history.ts";
import { Quiet } from "../src/network/quiet.ts";
import { Relays } from "../src/network/relays.ts";
import { now, sleep } from "../src/network/waiting.ts";
import { sha256 } from "../src/protocol/bytes.ts";
import { Refused, refused } from "../src/protocol/refusal.ts";
import { compress, loadZstd } from "../src/protocol/zstd.ts";

const FOLD = 256 << 10;

/** Runs `story` on a clock that moves only when nothing else can happen. */
async function simulated<T>(t: TestContext, story: () => Promise<T>): Promise<T> {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  let isOver = false;
  const outcome = story().finally(() => (isOver = true));
  outcome.catch(() => {});
  for (; !isOver; await setImmediate()) t.mock.timers.tick(5);
  return outcome;
}

function library(count: number) {
  const [traffic, quiet] = [{ received: 0 }, new Quiet(0)];
  const front = (at: number) => new Front(Uint8Array.of(at), `${at}`, async () => new Uint8Array(), traffic, quiet);
  const fronts = Array.from({ length: count }, (_, at) => front(at));
  const membership = { traffic, quiet, async askGivenRelays() {}, noteFailure() {} } as Context["membership"];
  const relays = new Relays(0, () => fronts);
  const context = { membership, relays, deadlineMs: 4400, checkRoster: async () => {}, aimingMs: () => 0 };
  const run = <T>(steps: (attempt: Attempt) => Promise<T>) => withFailover(context, 0, steps);
  return { fronts, traffic, quiet, run };
}

/** So many bytes come at 500 kbit/s. */
async function trickle(traffic: Traffic, bytes: number, signal: AbortSignal) {
  for (let came = 0; came < bytes && !signal.aborted; came += 1250, traffic.received += 1250) await sleep(20);
}

test("no second try begins while the first is filling a slow line, and the deadline waits for it", async (t) => {
  const { traffic, run } = library(3);
  let attempts = 0;
  const steps = async (attempt: Attempt) => {
    attempts++;
    attempt.notePinned();
    attempt.dueBytes = 2 * FOLD;
    await trickle(traffic, 2 * FOLD, attempt.signal);
  };
  await simulated(t, () => run(steps));
  assert.equal(attempts, 1);
});

test("a relay that poses as a slow line is waited for only until a fold should have come", async (t) => {
  const { traffic, run } = library(2);
  const steps = async (attempt: Attempt) => {
    attempt.notePinned();
    attempt.dueBytes = FOLD;
    if (attempt.isFirst) await trickle(traffic, Infinity, attempt.signal);
    return now();
  };
  assert.ok((await simulated(t, () => run(steps))) < 7000);
});

test("a relay that poses as a slow line cannot use up a long retrieval", async (t) => {
  const { traffic, run } = library(2);
  const steps = async (attempt: Attempt) => {
    attempt.notePinned();
    attempt.dueBytes = 16 * FOLD;
    await (attempt.isFirst ? trickle(traffic, Infinity, attempt.signal) : sleep(1000));
  };
  await simulated(t, () => run(steps));
});

test("a relay that drips a blob at the pace of a slow line cannot use up the deadline", async (t) => {
  const { fronts, traffic, run } = library(2);
  fronts[0].call = async () => {
    traffic.received += 16 << 10;
    for (let came = 0; came < 54_000; came += 1800, traffic.received += 1800) await sleep(100);
    return new Promise<never>(() => {});
  };
  const steps = async (attempt: Attempt) => {
    attempt.notePinned();
    attempt.reach("downloading");
    const asked = new Promise<void>((resolve) => (fronts[1].call = () => (resolve(), new Promise<never>(() => {}))));
    new Source(fronts, traffic, false, attempt.signal).blob(1, new Uint8Array(32)).catch(() => {});
    await asked;
    await sleep(1000);
  };
  await simulated(t, () => run(steps));
});

test("a blob that fills a slow line is not asked of other relays too", async (t) => {
  const { fronts, traffic } = library(3);
  const asked: number[] = [];
  for (const front of fronts) {
    front.call = async (_call, _request, signal) => {
      asked.push(now());
      await trickle(traffic, asked.length === 1 ? FOLD : 0, signal);
      throw refused("broken");
    };
  }
  const source = new Source(fronts, traffic, false, new AbortController().signal);
  await assert.rejects(simulated(t, () => source.blob(1, new Uint8Array(32))));
  assert.ok(asked[1] > 4000, `the second was asked after ${asked[1]} ms`);
});

test("how long a blob took while a document was drawn does not decide when another relay is asked", async (t) => {
  const [{ fronts, traffic, quiet }, plain] = [library(2), Uint8Array.of(1)];
  const [digest, asked] = [await sha256(plain), [] as number[]];
  await loadZstd();
  // The simulated clock would run on while a real hash is made.
  t.mock.method(crypto.subtle, "digest", async () => digest.slice().buffer);
  for (const front of fronts) {
    front.call = (async (_call, _request, signal) => {
      if (asked.push(now()) > 1) {
        await trickle(traffic, asked.length === 2 ? FOLD : 0, signal);
        throw refused("broken");
      }
      const until = now() + 1;
      t.mock.getter(quiet, "until", () => until);
      traffic.received += 1e12;
      return compress(plain, 1);
    }) as Front["call"];
  }
  const source = new Source(fronts, traffic, false, new AbortController().signal);
  await assert.rejects(simulated(t, () => source.blob(1, digest).then(() => source.blob(1, digest))));
  assert.ok(asked[2] - asked[1] > 4000, `another was asked after ${asked[2] - asked[1]} ms`);
});

test("relays that have lost their way to some servers do not overrule one that has not", async (t) => {
  const { fronts, run } = library(5);
  const isSound = (front: Front) => front === fronts[4];
  for (const front of fronts) {
    const status = async () => {
      await sleep(isSound(front) ? 100 : 10);
      return { reachesServers: true, state: isSound(front) ? "ready" : "blocked" };
    };
    front.call = status as Front["call"];
  }
  const steps = async (attempt: Attempt) => {
    attempt.notePinned();
    if (isSound(attempt.relay)) return;
    await sleep(1410);
    throw new Refused({ kind: "unavailable", why: "only 33 of 40 servers are available" });
  };
  await simulated(t, () => run(steps));
});

test("nor do they overrule one that takes 600 ms over its status", { todo: "bug 44" }, async (t) => {
  const { fronts, run } = library(5);
  const isSound = (front: Front) => front === fronts[4];
  for (const front of fronts) {
    const status = async (_call: unknown, _request: unknown, signal: AbortSignal) => {
      const replyAt = now() + (isSound(front) ? 600 : 10);
      while (now() < replyAt && !signal.aborted) await sleep(5);
      if (signal.aborted) throw refused("broken");
      return { reachesServers: true, state: isSound(front) ? "ready" : "blocked" };
    };
    front.call = status as Front["call"];
  }
  const steps = async (attempt: Attempt) => {
    attempt.notePinned();
    if (isSound(attempt.relay)) return;
    await sleep(1410);
    throw new Refused({ kind: "unavailable", why: "only 33 of 40 servers are available" });
  };
  await simulated(t, () => run(steps));
});

test("a relay that throttles a download cannot then hold the next pin for ever", async (t) => {
  const { fronts, run } = library(2);
  const steps = async (attempt: Attempt) => {
    if (attempt.relay !== fronts[0]) return attempt.notePinned();
    if (!attempt.isFirst) await new Promise(() => {});
    attempt.notePinned();
    attempt.reach("downloading");
    throw new Refused({ kind: "throttled" });
  };
  await simulated(t, () => run(steps));
});

test("history that is removed during a download is not called lost", async (t) => {
  const steps = async (attempt: Attempt) => {
    attempt.notePinned();
    attempt.reach("downloading");
    if (attempt.isFirst) throw refused("missing");
  };
  await simulated(t, () => library(1).run(steps));
});
