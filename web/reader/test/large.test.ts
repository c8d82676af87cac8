// A library whose readers hold no names, and look each one up.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { assertFound, noise, prose, SLOT } from "./support/documents.ts";
import { Library } from "./support/library.ts";
import { LOOK_UP, READ, watchedReader } from "./support/spans.ts";
import { spoiling } from "./support/tap.ts";

const library = await Library.start(["--documents", "100", "--relays", "1", "--long-documents", "--large-from", "0"]);
const [full, long, text] = [noise(SLOT), noise(3 * SLOT), prose(2000)];
await library.put("full", full);
await library.put("long", long);
await library.put("long.txt", text);
afterEach(() => library.closeReaders());
after(() => library.stop());

test("a retrieval follows its look-up, whether the name was found, missing or forged", async () => {
  const { reader, relay, spans } = await watchedReader(library);
  assertFound(await reader.get("full"), full);
  assert.deepEqual([spans(), reader.about.isLarge], [[LOOK_UP, READ], true]);
  assert.equal((await reader.get("missing")).outcome, "missing");
  assert.deepEqual(spans(), [LOOK_UP, READ]);

  relay.conduct = { Retrieve: (it) => (it.asked.span === READ ? it.pass() : spoiling(0)(it)) };
  for (const name of ["full", "missing"]) {
    await assert.rejects(reader.get(name), { kind: "verification" });
    assert.deepEqual(spans(), [LOOK_UP, READ]);
  }
});

test("one look-up finds a long document's row, and its text", async () => {
  const { reader, spans } = await watchedReader(library);
  assertFound(await reader.get("long", { orText: true }), text);
  assert.deepEqual(spans(), [LOOK_UP, READ]);
  assert.equal((await reader.get("long")).outcome, "long");
  assertFound(await reader.get("long", { slots: 4 }), long);
});
