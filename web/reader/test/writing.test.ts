// What a writer is told is what became of its write.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { assertFound, noise } from "./support/documents.ts";
import { Library } from "./support/library.ts";
import type { Exchange } from "./support/tap.ts";

const library = await Library.start(["--documents", "10", "--relays", "1", "--librarians", "2"]);
const bytes = noise(10);
afterEach(() => library.closeReaders());
after(() => library.stop());

test("a receipt for a write that the servers do not hold is not believed, and the next librarian stores it", async () => {
  const { reader, librarians } = await library.reader("writer");
  const { snapshot } = await reader.put("other", bytes);
  librarians[0].conduct = { Write: (it) => it.reply({ snapshot, existed: false }) };
  assert.ok((await reader.put("ruling", bytes)).snapshot > snapshot);
  assertFound(await reader.get("ruling"), bytes);
});

test("a move is conditional, overwrites nothing unasked, and takes a prefix", async () => {
  const { reader } = await library.reader("writer");
  const { snapshot } = await reader.put("open/1", bytes);
  await reader.put("open/2", bytes);
  await assert.rejects(reader.move("open/1", "open/2"), { kind: "exists" });
  await assert.rejects(reader.move("open/2", "open/3", { seen: snapshot }), { kind: "changed" });
  await assert.rejects(reader.move("open/2", "open/3", { toCollection: undefined }), { kind: "input" });
  assert.equal((await reader.move("open/3", "open/4")).existed, false);
  await reader.move("open/2", "open/3");
  await reader.move("open/", "closed/");
  for (const name of ["closed/1", "closed/3"]) assertFound(await reader.get(name), bytes);
});

test("a librarian's word that a write has settled is not believed", async () => {
  const { reader, librarians } = await library.reader("writer");
  const { snapshot } = await reader.put("unsettled", bytes, { provisional: true });
  for (const librarian of librarians) librarian.conduct = { Settle: (it) => it.reply(new Uint8Array()) };
  await assert.rejects(reader.settle(snapshot), { kind: "unknown-outcome" });
});

test("writes are settled although each librarian is away when it is first asked", async () => {
  const { reader, librarians } = await library.reader("writer");
  const { snapshot } = await reader.put("in a restart", bytes, { provisional: true });
  for (const librarian of librarians) {
    librarian.conduct.Settle = (it) => (delete librarian.conduct.Settle, it.response.destroy());
  }
  await reader.settle(snapshot);
});

test("writes are settled although the writer is over its rate, or the librarians busy, when it first asks", async () => {
  const { reader, librarians } = await library.reader("writer");
  for (const kind of ["Throttled", "Busy"]) {
    const { snapshot } = await reader.put("in a hurry", bytes, { provisional: true });
    for (const librarian of librarians) {
      librarian.conduct.Settle = (it) => (delete librarian.conduct.Settle, it.refuse(kind));
    }
    await reader.settle(snapshot);
  }
});

test("a call to settle does not wait for another to give up, and then go round for as long again", async () => {
  const { reader, librarians } = await library.reader("writer");
  const asked: number[] = [];
  let beginTheSecond: (() => void) | undefined;
  const second = new Promise<void>((resolve) => (beginTheSecond = resolve)).then(() => reader.settle(2));
  for (const librarian of librarians) {
    librarian.conduct.Settle = (it) => (asked.push(it.request[1]), beginTheSecond!(), it.response.destroy());
  }
  const outcomes = await Promise.allSettled([reader.settle(1), second]);
  assert.ok(outcomes.every(({ status }) => status === "rejected"));
  assert.ok(asked.indexOf(2) < asked.lastIndexOf(1) / 2, "the second began only once the first was nearly over");
});

test("a call to settle with a wrong number neither ends another's early nor makes it fail", async () => {
  const { reader, librarians } = await library.reader("writer");
  const { snapshot } = await reader.put("beside a slip", bytes, { provisional: true });
  const slips = [undefined, NaN, -1, "7", {}].map((it) =>
    assert.rejects(reader.settle(it as never), { kind: "input" }),
  );
  reader.settle(snapshot + 50).catch(() => {});
  await Promise.all([reader.settle(snapshot), ...slips]);
  const sent = librarians.flatMap(({ seen }) => seen);
  assert.ok(sent.some(({ kind, request }) => kind === "Settle" && request[1] === snapshot));
});

test("a proof is followed over several pages of manifests", async () => {
  const { reader, librarians } = await library.reader("writer");
  const cutShort = async (it: Exchange) => {
    const proof = await it.honest();
    it.reply({ ...proof, manifests: proof.manifests.slice(0, 1) });
  };
  const overtake = async (it: Exchange) => {
    it.hold();
    const receipt = await it.honest();
    await library.put("later", bytes);
    it.reply(receipt);
  };
  for (const librarian of librarians) librarian.conduct = { Write: overtake, GetProof: cutShort };
  await reader.put("earlier", bytes);
  assert.ok(librarians.some((librarian) => librarian.count("GetManifests") > 0));
});

test("a write that was decided on a snapshot is refused if its name has been written since", async () => {
  const { reader } = await library.reader("writer");
  const { snapshot: seen } = await reader.put("order", noise(10));
  await reader.put("order", bytes, { seen });
  await assert.rejects(reader.put("order", noise(10), { seen }), { kind: "changed" });
  await assert.rejects(reader.describe("order", { title: "Stale" }, { seen }), { kind: "changed" });
  await assert.rejects(reader.delete("order", { seen }), { kind: "changed" });
  assertFound(await reader.get("order"), bytes);
});

test("a document that is not an array of bytes is refused, and not stored as other bytes", async () => {
  const { reader } = await library.reader("writer");
  for (const other of [Uint16Array.of(300, 400), new ArrayBuffer(4), "text", [1, 2], undefined]) {
    await assert.rejects(reader.put("wide", other as never), { kind: "input" });
  }
  await reader.put("buffer", Buffer.from(bytes));
  assertFound(await reader.get("buffer"), bytes);
});

test("a write that is under way when its reader is closed is said to be in doubt", async () => {
  const { reader, librarians } = await library.reader("writer");
  // The writer turns to another if the first is late with its status.
  const sent = new Promise<Exchange>((resolve) => librarians.forEach((one) => (one.conduct = { Write: resolve })));
  const deleting = assert.rejects(reader.delete("order"), { kind: "unknown-outcome" });
  (await sent).hold();
  await reader.close();
  await deleting;
  await assert.rejects(reader.delete("order"), { kind: "unavailable" });
});
