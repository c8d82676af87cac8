/** What a device makes of the relays' accusations. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { describe } from "../src/network/status.ts";
import type { Status } from "../src/protocol/messages.ts";
import type { Roster } from "../src/protocol/roster.ts";

const node = (number: number) => ({ key: new Uint8Array(32).fill(number), address: `host:${number}` });
const cells = [0, 1, 2, 3].map((id) => ({ id, slice: 0, servers: [node(id)] }));
const relays = [10, 11, 12, 13].map(node);
const roster = { cells, relays, librarians: [], shares: [{}], scheme: { servers: 1, silent: 0 } } as unknown as Roster;

/** Of the first cell's server. The first relay and the last use that cell. */
async function state(accusers: number[], heard = [0, 1, 2, 3]) {
  const [server] = cells[0].servers;
  const saying = (key: typeof server.key, liars: unknown[]) => ({ key, status: { state: "ready", liars } as Status });
  const survey = heard.map((at) => saying(relays[at].key, accusers.includes(at) ? [server.key] : []));
  return (await describe(roster, [...survey, saying(server.key, [])])).nodes[0].state;
}

test("a server is lying if the relays that use its cell say so, though the others cannot", async () => {
  assert.equal(await state([0, 3]), "lying");
});

test("one relay's word is enough only if no other was heard", async () => {
  assert.deepEqual([await state([0]), await state([1]), await state([1], [1, 2])], ["ready", "ready", "ready"]);
  assert.equal(await state([0], [0]), "lying");
});
