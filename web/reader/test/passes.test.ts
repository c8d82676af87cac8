/** The passes that a device makes for itself. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Membership } from "../src/network/membership.ts";
import { Quiet } from "../src/network/quiet.ts";
import { MemoryStore } from "../src/network/store.ts";
import { GetRoster } from "../src/protocol/messages.ts";
import { encode, uint } from "../src/protocol/postcard.ts";

const known = JSON.parse(readFileSync(new URL("../../../docs/vectors/roots.json", import.meta.url), "utf8"));
const DAY = 24 * 3600;

test("a pass that was made while the clock was a month behind is not shown once the clock is right", async (t) => {
  const roster = Buffer.from(known.cases[0].held, "hex").toString("base64");
  const config = { library: known.library, roster, via: "http://room/" };
  const membership = await Membership.open(config, new MemoryStore(), new Quiet(0), () => {});
  const { privateKey } = (await crypto.subtle.generateKey("Ed25519", false, ["sign"])) as CryptoKeyPair;
  const none = new Uint8Array();
  membership.identity = { secretKey: privateKey, publicKey: none, voucher: none, role: "reader" };
  let [seconds, sent] = [0, none];
  t.mock.method(Date, "now", () => seconds * 1000);
  t.mock.method(globalThis, "fetch", async (_: string, { body }: { body: typeof none }) => {
    sent = body;
    throw new TypeError("no network");
  });
  for (seconds of [1_800_000_000, 1_800_000_000 - 30 * DAY, 1_800_000_000]) {
    await assert.rejects(membership.relays[0].call(GetRoster, { newerThan: 0 }, new AbortController().signal));
    const until = encode(uint, seconds + DAY);
    assert.deepEqual(sent.slice(4, 4 + until.length), until);
  }
});
