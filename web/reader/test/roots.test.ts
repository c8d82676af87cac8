/** Which rosters a device takes when the root key changes. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Membership } from "../src/network/membership.ts";
import type { Front } from "../src/network/front.ts";
import { Quiet } from "../src/network/quiet.ts";
import { MemoryStore } from "../src/network/store.ts";
import { fromHex } from "../src/protocol/bytes.ts";
import { type Head, Signed } from "../src/protocol/messages.ts";
import { decode } from "../src/protocol/postcard.ts";
import { isVoid, openRoster, type Roster } from "../src/protocol/roster.ts";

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

test("a head that names a thief's roster stands until the next endorsement, however many root keys come first", () => {
  const [root, signer] = [new Uint8Array(32), new Uint8Array(32).fill(1)];
  const head = { id: { number: 2, manifest: root }, roster: 2, signer } as Head;
  const charters = [0, 1, 1_000_001].map((after) => ({ charter: { root, after } }));
  const roster = { root, charters, librarians: [{ key: signer }], revoked: [] } as unknown as Roster;
  assert.equal(isVoid(roster, head), false);
  const endorsement = { since: 1_000_002, head: { ...head, id: { number: 1, manifest: root } } };
  assert.equal(isVoid({ ...roster, endorsement }, head), true);
});

test("what a root key signed stands until the next endorsement, however many root keys come first", () => {
  const roots = [0, 1, 2].map((era) => new Uint8Array(32).fill(era));
  const charters = [0, 1, 1_000_001].map((after, era) => ({ charter: { root: roots[era], after } }));
  const head = (number: number, signer: Uint8Array) =>
    ({ id: { number, manifest: signer }, roster: 1, signer }) as Head;
  const stands = (since?: number) => {
    const endorsement = since && { since, head: head(7, roots[2]!) };
    const roster = { root: roots[2], charters, librarians: [], revoked: [], endorsement } as unknown as Roster;
    return roots.slice(0, 2).map((root) => !isVoid(roster, head(1, root)));
  };
  assert.deepEqual([undefined, 1_000_002, 2_000_002].flatMap(stands), [true, true, false, true, false, false]);
});
