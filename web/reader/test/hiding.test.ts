// Work whose time is secret holds up the thread's calls to the library, but not for ever.

import assert from "node:assert/strict";
import { test } from "node:test";
import { endOfHiding, hidden } from "../src/network/waiting.ts";
import { connect } from "../src/threads.ts";

test("a call leaves at an end of the pause, though hidden work goes on", async (t) => {
  let clock = 0;
  const { mock } = t.mock.method(performance, "now", () => (clock += 1 / 64));
  const sentAt: number[] = [];
  const port = { postMessage: () => sentAt.push(Math.floor(clock)) } as unknown as MessagePort;
  const worker = connect<{ get(): void }>(port);
  hidden(50, () => {});
  void worker.get();
  for (let search = 0; search < 100; search++) hidden(50, () => (clock += 7));
  const sentMeanwhile = [...sentAt];
  mock.restore();
  await endOfHiding();
  assert.deepEqual(sentMeanwhile, [100]);
});
