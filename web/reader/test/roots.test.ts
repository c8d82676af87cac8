/** Which rosters a device takes when the root key changes. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Membership } from "../src/network/membership.ts";
import type { Front } from "../src/network/front.ts";
import { Quiet } from "../src/network/quiet.ts";
import { MemoryStore } from "../src/network/store.ts";
import { fromHex } from "../src/protocol/bytes.ts";
import { Signed } from "../src/protocol/messages.ts";
import { decode } from "../src/protocol/postcard.ts";
import { openRoster } from "../src/protocol/roster.ts";

const known = JSON.parse(readFileSync(new URL("../../../docs/vectors/roots.json", import.meta.url), "utf8"));

for (const { about, held, offered, is_taken } of known.cases) {
  test(`${about} is ${is_taken ? "taken" : "refused"}`, async () => {
    const config = { library: known.library, roster: Buffer.from(held, "hex").toString("base64") };
    let isTaken = false;
    const membership = await Membership.open(config, new MemoryStore(), new Quiet(0), () => (isTaken = true));
    const node = { call: async () => decode(Signed, fromHex(offered)) };
    await membership.learnFrom(node as unknown as Front, 1000);
    assert.equal(isTaken, is_taken);
  });
}

test("a stored roster from recovery keys that were replaced gives way to the configuration's", async () => {
  const { held, offered } = known.cases.find(({ about }: { about: string }) => about.startsWith("a longer chain"));
  const [library, store] = [fromHex(known.library), new MemoryStore()];
  const versionOf = async (roster: string) => (await openRoster(library, decode(Signed, fromHex(roster)))).version;
  await store.raise("roster", { version: await versionOf(offered), bytes: fromHex(offered) });
  const config = { library: known.library, roster: Buffer.from(held, "hex").toString("base64") };
  const membership = await Membership.open(config, store, new Quiet(0), () => {});
  assert.equal(membership.roster.version, await versionOf(held));
});
