// Lateness that is nobody's failure, and relays that disagree. The clock is simulated.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import type { Handover, Need, Order } from "../src/handover.ts";
import { type Attempt, type Context, withFailover } from "../src/network/failover.ts";
import { Front, type Traffic } from "../src/network/front.ts";
import { FixedDelay } from "../src/network/fixed-delay.ts";
import { Source } from "../src/network/history.ts";
import { fetchAll, sealFirst } from "../src/network/long.ts";
import type { Membership } from "../src/network/membership.ts";
import { Proofs } from "../src/network/proof.ts";
import { Quiet } from "../src/network/quiet.ts";
import { Relays } from "../src/network/relays.ts";
import { now, Queue, sleep } from "../src/network/waiting.ts";
import { Writer } from "../src/network/writer.ts";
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

const shares = (count: number) => [...Array(count).keys()];

function library(count: number, rollCall: Context["rollCall"] = async () => shares(40)) {
  const [traffic, quiet] = [{ received: 0 }, new Quiet(0)];
  const front = (at: number) => new Front(Uint8Array.of(at), `${at}`, async () => new Uint8Array(), traffic, quiet);
  const fronts = Array.from({ length: count }, (_, at) => front(at));
  const roster = { scheme: { servers: 40, silent: 6 } };
  const membership = { roster, traffic, quiet, async askGivenRelays() {}, noteFailure() {} } as Context["membership"];
  const relays = new Relays(0, () => fronts);
  const context = { membership, relays, deadlineMs: 4400, checkRoster: async () => {}, aimingMs: () => 0, rollCall };
  const run = <T>(steps: (attempt: Attempt) => Promise<T>) => withFailover(context, 0, steps);
  return { fronts, traffic, quiet, run, context };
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

test("nor do they overrule one that takes 600 ms over its status", async (t) => {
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

/** Every relay but the last pins at once, and accuses after `failsAfter`. The last says in `callMs` that all is well. */
function disputed(count: number, failsAfter: number, callMs: number, dissenting: (attempt: Attempt) => Promise<void>) {
  const { fronts, run, context } = library(count, async () => shares(33));
  const order = context.relays.inOrder(0);
  report(fronts, () => true);
  order.at(-1)!.call = (async () => (await sleep(callMs), { reachesServers: true, state: "ready" })) as Front["call"];
  context.relays.notePin(10);
  return run(async (attempt) => {
    if (attempt.relay === order.at(-1)) return dissenting(attempt);
    attempt.notePinned();
    await sleep(failsAfter);
    throw new Refused({ kind: "unavailable", why: "only 33 of 40 servers are available" });
  });
}

for (const count of [3, 5]) {
  for (const [failsAfter, callMs] of [
    [1800, 200],
    [1800, 500],
    [100, 300],
  ]) {
    test(`nor do ${count - 1} that accuse after ${failsAfter} ms overrule one whose every call takes ${callMs} ms`, async (t) => {
      const pinCatchUpAndRetrieve = async (attempt: Attempt) => {
        await sleep(callMs);
        attempt.notePinned();
        await sleep(2 * callMs);
      };
      await simulated(t, () => disputed(count, failsAfter, callMs, pinCatchUpAndRetrieve));
    });
  }
}

/** The sound relay is so far away that it is silent until each reply comes. The reader's index is current. */
async function farAway(t: TestContext, callMs: number, place: number) {
  const { fronts, run, context } = library(3, async () => shares(33));
  const sound = context.relays.inOrder(0)[place];
  let [underWay, heardAt] = [0, 0];
  const call = async (signal: AbortSignal) => {
    if (underWay++ === 0) heardAt = now();
    for (const began = now(); now() - began < callMs && !signal.aborted;) await sleep(5);
    underWay--;
    if (signal.aborted) throw refused("broken");
    heardAt = now();
  };
  t.mock.getter(sound, "silence", () => (underWay > 0 ? now() - heardAt : 0));
  report(fronts, () => true);
  sound.call = (async (_call, _request, signal) => (
    await call(signal),
    { reachesServers: true, state: "ready" }
  )) as Front["call"];
  context.relays.notePin(10);
  const steps = async (attempt: Attempt) => {
    if (attempt.relay === sound) await call(attempt.signal);
    attempt.notePinned();
    if (attempt.relay === sound) return call(attempt.signal);
    await sleep(1800);
    throw new Refused({ kind: "unavailable", why: "only 33 of 40 servers are available" });
  };
  await simulated(t, () => run(steps));
}

test("nor do they overrule one that is so far away that it seems silent", (t) => farAway(t, 840, 2));

test("nor do they take turns to overtake one that is asked first, and is 1.2 s away", (t) => farAway(t, 1200, 0));

test("nor do they overrule one that is asked last, and is 1.2 s away", { todo: "bug 44" }, (t) => farAway(t, 1200, 2));

for (const held of ["pin", "retrieval"]) {
  for (const failsAfter of [100, 1800]) {
    test(`an outage that shows after ${failsAfter} ms is called one in time, though a relay denies it and holds the ${held}`, async (t) => {
      const hold = (attempt: Attempt) => (held === "pin" || attempt.notePinned(), new Promise<void>(() => {}));
      await assert.rejects(
        simulated(t, () => disputed(3, failsAfter, 10, hold)),
        { kind: "unavailable" },
      );
      assert.ok(now() <= 4500, `the refusal came after ${now()} ms`);
    });
  }
}

for (const failsAfter of [1410, 2100, 3500]) {
  test(`an outage that shows after ${failsAfter} ms is called one in time, though a relay never gives its status`, async (t) => {
    const { fronts, run } = library(3);
    report(fronts, () => true);
    fronts[2].call = (_call, _request, signal) =>
      new Promise((_, reject) => signal.addEventListener("abort", () => reject(refused("broken"))));
    const steps = async (attempt: Attempt) => {
      attempt.notePinned();
      await sleep(failsAfter);
      throw new Refused({ kind: "unavailable", why: "only 33 of 40 servers are available" });
    };
    await assert.rejects(
      simulated(t, () => run(steps)),
      { kind: "unavailable" },
    );
    assert.ok(now() <= 4400, `the refusal came after ${now()} ms`);
  });
}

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

/** Has each relay answer a request for its status. */
function report(fronts: Front[], isBlocked: (at: number) => boolean) {
  for (const [at, front] of fronts.entries()) {
    const status = async () => (await sleep(10), { reachesServers: true, state: isBlocked(at) ? "blocked" : "ready" });
    front.call = status as Front["call"];
  }
}

for (const [count, slots, after] of [
  [2, 1, 0],
  [3, 16, 0],
  [2, 1, 1000],
  [2, 16, 2400],
]) {
  test(`filler for ${slots} slots after ${after} ms, by one of ${count} relays, does not put off the refusal in an outage`, async (t) => {
    const { fronts, traffic, run } = library(count, async () => (await sleep(200), shares(33)));
    report(fronts, (at) => at > 0);
    const steps = async (attempt: Attempt) => {
      attempt.notePinned();
      attempt.dueBytes = slots * FOLD;
      if (attempt.isFirst) await sleep(after).then(() => trickle(traffic, Infinity, attempt.signal));
      throw new Refused({ kind: "unavailable", why: "only 33 of 40 servers are available" });
    };
    await assert.rejects(simulated(t, () => run(steps)));
    assert.ok(now() <= 5000, `the refusal came after ${now()} ms`);
  });
}

test("a relay that falsely reports an outage spoils no read on a slow line, also if each roll call lacks a server", async (t) => {
  let calls = 0;
  const { fronts, traffic, run } = library(2, async (relay) => {
    await sleep(400);
    return relay === fronts[0] ? shares(34).toSpliced(calls++, 1) : [];
  });
  report(fronts, (at) => at > 0);
  const steps = async (attempt: Attempt) => {
    attempt.notePinned();
    attempt.dueBytes = 2 * FOLD;
    await trickle(traffic, 2 * FOLD, attempt.signal);
  };
  await simulated(t, () => run(steps));
  assert.equal(calls, 2);
});

/** A device that takes so long to seal a set, and as long again for the pause after it. */
function starved(sealingMs: number) {
  const secret = { prepare: () => sleep(sealingMs).then(() => ({})), aim: async () => {} };
  const delay = new FixedDelay({ ...secret, stock: () => sleep(sealingMs) } as unknown as Handover);
  const made = library(2, async () => shares(33));
  made.context.aimingMs = () => delay.aimingMs;
  let retrievals = 0;
  const read = (slots: number, retrieval = retrievals++) =>
    made.run((attempt) => {
      attempt.notePinned();
      attempt.dueBytes = slots * FOLD;
      const aim = (_: number, signal: AbortSignal) =>
        delay.aim(() => (signal.throwIfAborted(), { retrieval } as Order), { retrieval, slots });
      return fetchAll(attempt, { slots, rate: 10 }, attempt.signal, aim);
    });
  return { ...made, delay, read };
}

test("the deadline waits for as long as a try may take over sealing", async (t) => {
  await simulated(t, () =>
    starved(9000)
      .read(16)
      .catch(() => {}),
  );
  assert.ok(now() > 18_000, `it ended after ${now()} ms`);
});

test("on a starved device a plain read goes ahead of the sealing of long ones", async (t) => {
  const { read } = starved(1500);
  await simulated(t, async () => {
    for (let long = 0; long < 3; long++) read(16).catch(() => {});
    await sleep(100);
    await read(1);
  });
  assert.ok(now() < 7000, `it took ${now()} ms`);
});

for (const slots of [1, 4]) {
  test(`a steady stream of reads of ${slots} does not starve one of 16 slots`, async (t) => {
    const { read } = starved(20);
    const took = await simulated(t, async () => {
      let took: number | undefined;
      const stream = async () => {
        while (took === undefined && now() < 10_000) await read(slots);
      };
      const streams = Promise.all(shares(4).map(stream));
      await read(16).finally(() => (took = now()));
      return streams.then(() => took!);
    });
    assert.ok(took < 3000, `it took ${took} ms`);
  });
}

test("of two long ones the first goes ahead, so that they do not both run out of time", async (t) => {
  const { read } = starved(300);
  await simulated(t, () => Promise.race([read(16), read(16)]));
  assert.ok(now() < 12_000, `it took ${now()} ms`);
});

test("a long retrieval whose slots keep coming asks no relay for its status, however slow the device", async (t) => {
  const { fronts, traffic, read } = starved(400);
  const asked = fronts.map((front) => t.mock.method(front, "call"));
  const over = new AbortController();
  await simulated(t, () => (trickle(traffic, Infinity, over.signal), read(16).finally(() => over.abort())));
  assert.deepEqual(
    asked.map(({ mock }) => mock.callCount()),
    [0, 0],
  );
});

test(
  "a relay that drips whole slots of rubbish does not put off the refusal in an outage",
  { todo: "bug 222" },
  async (t) => {
    const { fronts, run } = library(2, async () => shares(33));
    report(fronts, (at) => at > 0);
    const steps = async (attempt: Attempt) => {
      attempt.notePinned();
      if (!attempt.isFirst) throw new Refused({ kind: "unavailable", why: "only 33 of 40 servers are available" });
      await fetchAll(attempt, { slots: 16, rate: 10 }, attempt.signal, (part) =>
        sleep(part < 4 ? 1000 * (part + 1) : 4000),
      );
    };
    await simulated(t, () => run(steps)).catch(() => {});
    assert.ok(now() <= 5000, `the refusal came after ${now()} ms`);
  },
);

/** Long retrievals that seal their sets first. Each brings the kind of its error, if any, and when it ended. */
function sealingFirst({ context, delay }: ReturnType<typeof starved>, count: number) {
  const queue = new Queue();
  const one = async (retrieval: number) => {
    const seal = (signal: AbortSignal) => delay.stock({ retrieval, slots: 16 }, {} as Need, signal);
    const kind = await sealFirst(context, queue, seal, async () => "found").catch(({ kind }) => kind);
    return { kind, at: now() };
  };
  return Promise.all(shares(count).map(one));
}

test("an outage is reported in time while a starved device seals its sets first, or waits for its turn to", async (t) => {
  const device = starved(1500);
  report(device.fronts, () => now() > 10_000);
  for (const { kind, at } of await simulated(t, () => sealingFirst(device, 2))) {
    assert.equal(kind, "unavailable");
    assert.ok(at <= 15_000, `the refusal came after ${at} ms`);
  }
});

test("long retrievals that pile up on a starved device are refused after two minutes", async (t) => {
  const device = starved(3000);
  report(device.fronts, () => false);
  const outcomes = await simulated(t, () => sealingFirst(device, 4));
  assert.deepEqual(
    outcomes.map(({ kind }) => kind),
    ["found", "found", "deadline", "deadline"],
  );
  assert.ok(now() < 121_000);
});

/** Calls `settle` at each of these times, with three librarians that all do as `conduct` says. */
function settling(t: TestContext, times: number[], conduct: (signal: AbortSignal) => Promise<unknown>) {
  const librarians = library(3).fronts;
  for (const front of librarians) front.call = ((_call, _request, signal) => conduct(signal)) as Front["call"];
  t.mock.method(Proofs.prototype, "confirmSettled", async () => ({}));
  const membership = { librarians, relays: [], roster: { settlingMs: 1000 }, async askGivenRelays() {} };
  const writer = new Writer(
    membership as unknown as Membership,
    async () => {},
    async () => {},
  );
  const one = async (at: number, snapshot: number) => {
    await sleep(at);
    const kind = await writer.settle(snapshot + 1).catch(({ kind }) => kind);
    return { kind: kind ?? "settled", took: now() - at };
  };
  return simulated(t, () => Promise.all(times.map(one)));
}

test("a call to settle that joins a waiting one goes round for its own 12 s", async (t) => {
  const outcomes = await settling(t, [0, 100, 11_000], async () => {
    if (now() < 20_000) throw refused("broken");
  });
  assert.deepEqual(
    outcomes.map(({ kind }) => kind),
    ["unknown-outcome", "unknown-outcome", "settled"],
  );
});

for (const [conduct, givenUpAfter] of [
  ["are paused", 2000],
  ["hold it", Infinity],
] as const) {
  test(`each call to settle ends within 17 s, though it waits for another and the librarians ${conduct}`, async (t) => {
    const outcomes = await settling(t, [0, 100, 6000, 11_900, 12_500], async (signal) => {
      for (const began = now(); !signal.aborted && now() - began < givenUpAfter;) await sleep(5);
      throw refused("broken");
    });
    for (const { kind, took } of outcomes) {
      assert.equal(kind, "unknown-outcome");
      assert.ok(took >= 12_000 && took <= 17_000, `it took ${took} ms`);
    }
  });
}

test("a call to settle that has waited 12 s for another is still given a try", async (t) => {
  const [, second] = await settling(t, [0, 10], async (signal) => {
    if (now() >= 12_000) return sleep(1000);
    while (!signal.aborted) await sleep(5);
    throw refused("broken");
  });
  assert.equal(second.kind, "settled");
});

test("an attempt that meets retired servers goes on under a roster that came meanwhile", async (t) => {
  const { context, run } = library(1);
  const membership = Object.assign(context.membership, { async learnFrom() {} });
  const old = Object.assign(membership.roster, { version: 1 });
  const steps = async (attempt: Attempt) => {
    attempt.notePinned();
    if (membership.roster !== old) return;
    Object.assign(membership, { roster: { ...old, version: 2 } });
    throw new Refused({ kind: "retired" });
  };
  await simulated(t, () => run(steps));
});
