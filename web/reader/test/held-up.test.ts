// A device that is short of processor time, while every node is well.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { Worker } from "node:worker_threads";
import { FixedDelay } from "../src/network/fixed-delay.ts";
import { loadProfile, openReader, type Thread } from "../src/node/index.ts";
import type { Handover } from "../src/secret.ts";
import { noise } from "./support/documents.ts";
import { Library } from "./support/library.ts";

const library = await Library.start(["--documents", "1", "--slot-bytes", "16384"]);
after(() => library.stop());

/** Until `holds[0]` is cleared, its network half stands still in each turn of its event loop. A reply takes it some turns. */
function heldUpWorker(holds: Int32Array): Thread {
  const code = `
    const { parentPort, workerData: { holds, worker } } = require("node:worker_threads");
    const { setImmediate: nextTurn } = require("node:timers/promises");
    const send = fetch;
    let held;
    globalThis.fetch = async (url, init) => {
      held ??= (async () => { while (holds[0]) await nextTurn(), Atomics.wait(holds, 0, 1, 700); })();
      // As the handshake of TLS does.
      for (let turn = 0; turn < 4; turn++) await nextTurn();
      return send(url, init);
    };
    import(worker);`;
  const worker = new URL("./node-worker.js", import.meta.url).href;
  return new Worker(code, { eval: true, workerData: { holds, worker } }) as unknown as Thread;
}

test("a new reader's first write does not count the time that its own thread takes against the librarian", async (t) => {
  const holds = new Int32Array(new SharedArrayBuffer(4)).fill(1);
  const profile = await loadProfile(join(library.home, "writer.toml"));
  const reader = await openReader({ ...profile, state: null, worker: () => heldUpWorker(holds) });
  const end = setTimeout(() => (holds[0] = 0), 15_000);
  t.after(() => (clearTimeout(end), (holds[0] = 0), reader.close()));
  assert.equal((await reader.put("first", noise(100))).existed, false);
});

test("a long retrieval is unmasked in few steps, and a plain one is aimed between them", async () => {
  const steps: (string | number)[] = [];
  const secret: Handover = {
    takeOrder: async () => 0,
    aim: async () => (steps.push("aim"), new Uint8Array()),
    unmask: async (_, ranges) => (steps.push(ranges.length), []),
    open: async () => void steps.push("open"),
    release: async () => void steps.push("release"),
  };
  const delay = new FixedDelay(secret);
  for (let range = 0; range < 256; range++) delay.spool(0, range, new Uint8Array(1));
  await Promise.all([delay.finish(0, new Uint8Array(1)), delay.aim(1, new Uint8Array())]);
  assert.deepEqual(steps, [64, "aim", 64, 64, 64, "open", "release"]);
});

test("a device that is paused while it unmasks a long retrieval does not wait as long again", async ({ mock }) => {
  let clock = 0;
  mock.method(performance, "now", () => clock);
  const pauses = mock.method(globalThis, "setTimeout", setImmediate);
  const unmask = async () => ((clock += 60_020), [10, 60_000, 10]);
  const [takeOrder, aim, done] = [async () => 0, async () => new Uint8Array(), async () => {}];
  const delay = new FixedDelay({ takeOrder, aim, unmask, open: done, release: done });
  for (let range = 0; range < 2; range++) delay.spool(0, range, new Uint8Array(1));
  await delay.finish(0, new Uint8Array(1));
  assert.deepEqual(pauses.mock.calls[0].arguments[1], 10 + 900 + 10);
});
