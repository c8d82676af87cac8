/** The passes that a device makes for itself. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { openNetworkHalf } from "../src/network/half.ts";
import { loadProfile } from "../src/node/index.ts";
import { SecretHalf } from "../src/secret.ts";
import { Library } from "./support/library.ts";

const DAY = 24 * 3600;
const library = await Library.start(["--relays", "1"]);
after(() => library.stop());

test("a pass that was made while the clock was a month behind is not shown once the clock is right", async (t) => {
  const { config, session } = await loadProfile(join(library.home, "reader.toml"));
  const setup = { config, identity: session.identity, quietMs: 0 };
  const half = await openNetworkHalf(setup, undefined, new SecretHalf(), () => {});
  const [today, send] = [Math.floor(Date.now() / 1000), fetch];
  let [seconds, sent] = [0, Buffer.of()];
  t.mock.method(Date, "now", () => seconds * 1000);
  t.mock.method(globalThis, "fetch", (url: string, init: RequestInit) => {
    if (init.body) sent = Buffer.from(init.body as Uint8Array);
    return send(url, init);
  });
  for (seconds of [today, today - 30 * DAY, today]) {
    const outcome = await half.refresh().then(
      () => "refreshed",
      ({ kind }) => kind,
    );
    assert.equal(outcome, seconds === today ? "refreshed" : "sign-in-expired");
    // The pass's end is in the five bytes before its signature, seven bits in each.
    const until = sent.subarray(4, 4 + sent.readUInt32LE(0)).subarray(-69, -64);
    assert.equal(
      until.reduceRight((sum, byte) => 128 * sum + (byte & 127), 0),
      seconds + DAY,
    );
  }
});
