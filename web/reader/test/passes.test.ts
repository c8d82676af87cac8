/** The passes that a device makes for itself. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Fronts } from "../src/network/fronts.ts";
import { Pace } from "../src/network/pace.ts";
import "../src/node/index.ts";

const DAY = 24 * 3600;
const [library, node] = ["ab".repeat(32), "cd".repeat(32)];

test("a pass that was made while the clock was a month behind is not shown once the clock is right", async (t) => {
  const fronts = new Fronts({ library, roster: "" }, new Pace(0), () => {});
  const { privateKey } = (await crypto.subtle.generateKey("Ed25519", false, ["sign"])) as CryptoKeyPair;
  fronts.signInAs({ secretKey: privateKey, publicKey: new Uint8Array(32), voucher: { idToken: "" }, role: "reader" });
  let seconds = 0;
  t.mock.method(Date, "now", () => seconds * 1000);
  for (seconds of [1_800_000_000, 1_800_000_000 - 30 * DAY, 1_800_000_000]) {
    // Its end is in the five bytes before the signature, seven bits in each.
    const until = (await fronts.passFor(node)).slice(-69, -64);
    assert.equal(
      until.reduceRight((sum, byte) => 128 * sum + (byte & 127), 0),
      seconds + DAY,
    );
  }
});
