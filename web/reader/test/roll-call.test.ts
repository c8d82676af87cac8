// A relay can prove that servers are up, and cannot pretend to.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import type { Front } from "../src/network/front.ts";
import { Membership } from "../src/network/membership.ts";
import { rollCall } from "../src/network/outage.ts";
import { Quiet } from "../src/network/quiet.ts";
import { MemoryStore } from "../src/network/store.ts";
import { sleep, unlessRefused } from "../src/network/waiting.ts";
import { loadProfile } from "../src/node/index.ts";
import { Library } from "./support/library.ts";

test("a roll call finds every share that is up, and none in the reply to an earlier one", async (t) => {
  const library = await Library.start(["--documents", "3", "--relays", "1"]);
  t.after(() => library.stop());
  const { config, session } = await loadProfile(join(library.home, "reader.toml"));
  const membership = await Membership.open(config, new MemoryStore(), new Quiet(0), () => {});
  membership.identity = session.identity;
  const [{ roster, relays }, { signal }] = [membership, new AbortController()];
  let round: unknown;
  const call = async (...asked: Parameters<Front["call"]>) => (round = await relays[0].call(...asked));

  // A relay leaves out the servers that are late, which a busy machine decides.
  const up = new Set<number>();
  for (let calls = 0; calls < 100 && up.size < roster.scheme.servers; calls++, await sleep(200)) {
    for (const share of (await unlessRefused(rollCall(roster, { call } as Front, signal))) ?? []) up.add(share);
  }
  assert.equal(up.size, roster.scheme.servers);
  assert.deepEqual(await rollCall(roster, { call: async () => round } as unknown as Front, signal), []);
});
