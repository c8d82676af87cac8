// Reading by the hints that `locate` gives in a large library.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, test } from "node:test";
import { assertFound, noise, prose, SLOT } from "./support/documents.ts";
import { Library } from "./support/library.ts";
import { LOOK_UP, READ, RESULTS, watchedReader } from "./support/spans.ts";

// A commit that changes over 24 names ends all hints, and the librarian tidies when it likes. So until the last test the
// library has fewer names than that.
const library = await Library.start(["--documents", "12", "--relays", "1", "--long-documents", "--large-from", "0"]);
const [full, text] = [noise(SLOT), prose(2000)];
await library.put("long", noise(3 * SLOT));
await library.put("long.txt", text);
afterEach(() => library.closeReaders());
after(() => library.stop());

test("what has been located opens without a look-up, also after it has moved", async () => {
  const { reader, spans } = await watchedReader(library);
  await library.put("leaving", noise(10));
  await library.put("growing", noise(10));
  const [growing, ofLong] = await reader.locate(["growing", "long"]);
  assert.deepEqual(spans(), [RESULTS]);

  await library.command("rm", "leaving");
  await library.put("growing", full);
  assertFound(await reader.get("growing", { hint: growing }), full);
  assertFound(await reader.get("long", { hint: ofLong, orText: true }), text);
  assert.deepEqual(spans(), [READ, READ]);
  assert.notDeepEqual((await reader.locate(["growing"]))[0].parts[1], growing.parts[1], "it has moved");
  await assert.rejects(reader.get("long", { hint: growing }), { kind: "input" });
  await assert.rejects(reader.get("growing", { hint: growing, collection: "Housing" }), { kind: "input" });
});

test("a located name that is missing takes the same requests as any other, also once it has come", async () => {
  const { reader, spans } = await watchedReader(library);
  const [missing, present] = await reader.locate(["missing", "long.txt"]);
  assert.deepEqual(spans(), [RESULTS]);
  assert.equal((await reader.get("missing", { hint: missing })).outcome, "missing");
  assert.deepEqual([spans(), missing.exists, present.exists], [[READ], false, true]);

  await library.put("missing", text);
  assertFound(await reader.get("missing", { hint: missing }), text);
  assert.deepEqual(spans(), [READ]);
});

test("a damaged hint is refused before anything is sent, and holds up no later read", async () => {
  const { reader, spans } = await watchedReader(library);
  const [hint] = await reader.locate(["long.txt"]);
  const [snapshot, rest] = hint.parts;
  const throughJson = JSON.parse(JSON.stringify(hint.parts));
  for (const parts of [[snapshot, rest.slice(0, -1)], [snapshot.slice(0, -1), rest], throughJson, [], undefined]) {
    await assert.rejects(reader.get("long.txt", { hint: { ...hint, parts } }), { kind: "input" });
  }
  assertFound(await reader.get("long.txt", { hint }), text);
  assert.deepEqual(spans(), [RESULTS, READ]);
});

test("after a commit of many new names every hint takes a look-up, and changes no outcome", async () => {
  const { reader, spans } = await watchedReader(library);
  await library.put("scan", noise(3 * SLOT));
  const [ofNote, ofScan, ofText] = await reader.locate(["note-500", "scan", "long.txt"]);
  const names = Array.from({ length: 1000 }, (_, at) => (at === 501 ? "scan.txt" : `note-${at}`));
  const records = join(library.dir, "records.jsonl");
  writeFileSync(records, names.map((name) => `${JSON.stringify({ name, text: name })}\n`).join(""));
  await library.command("import", records);

  assertFound(await reader.get("note-500", { hint: ofNote }), Buffer.from("note-500"));
  assertFound(await reader.get("scan", { hint: ofScan, orText: true }), Buffer.from("scan.txt"));
  assertFound(await reader.get("long.txt", { hint: ofText }), text);
  assert.deepEqual(spans(), [RESULTS, LOOK_UP, READ, LOOK_UP, READ, LOOK_UP, READ]);
});
