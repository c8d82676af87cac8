// Neither a page's requests, nor the work of the thread that sends them, shows which collection it has chosen.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { Finder, Listing, type ListingUpdate, loadProfile, openReader, type Role } from "../src/node/index.ts";
import { noise } from "./support/documents.ts";
import { startWithProvider } from "./support/sign-in.ts";
import { spoiling } from "./support/tap.ts";

const { library, signIn } = await startWithProvider(["--documents", "0", "--librarians", "1", "--collections", "A"]);
await library.put("ruling", noise(100));
const member = async () => (await library.reader("writer-A" as Role)).reader;

test("the network half hands over the same sealed list, whichever collection is chosen", async () => {
  const writer = await member();
  await writer.choose("A");
  await writer.put("a sealed matter", noise(10));
  const seen = [];
  for (const collection of [null, "A"]) {
    const reader = await member();
    await reader.choose(collection);
    const update = await reader.updateListing();
    assert.ok(["ruling", "a sealed matter"].every((name) => !Buffer.from(update.bytes).includes(name)));
    seen.push({ length: update.bytes.length, names: Array.from(Listing.empty.updated(update), ({ name }) => name) });
  }
  assert.deepEqual([seen[0].names, seen[1].names], [["ruling"], ["a sealed matter", "ruling"]]);
  assert.equal(seen[0].length, seen[1].length);
});

test("a listing follows each choice, and a document's details are known whatever was chosen as they changed", async () => {
  const [reader, writer, finder] = [await member(), await member(), new Finder()];
  await writer.choose("A");
  finder.update(await reader.updateListing());
  const listed = { snapshot: finder.listing.snapshot, details: {} };
  const { snapshot } = await writer.put("advice", noise(10), { details: { title: "Advice" } });
  await reader.refreshListing();
  assert.equal(reader.detailsAt("advice", snapshot, listed, "A")?.title, "Advice");
  for (const collection of ["A", null, "A"]) {
    await reader.choose(collection);
    finder.update((await reader.updateListing({ stored: true }))!);
    assert.deepEqual([Boolean(finder.get("advice")), Boolean(finder.get("ruling"))], [collection === "A", true]);
  }
});

test("an update that does not open is an error, and the next one mends the listing", async () => {
  const [reader, finder] = [await member(), new Finder()];
  const update = await reader.updateListing();
  // That gives everybody's keys the number of another collection.
  update.bytes[2] = 5;
  assert.throws(() => finder.update(update), /the list of names cannot be opened/);
  finder.update(await reader.updateListing());
  assert.ok(finder.get("ruling"));
});

test("the call after a list is opened waits as long as any collection would need, whichever is chosen", async () => {
  const opens = [
    (update: ListingUpdate) => new Finder().update(update),
    (update: ListingUpdate) => Listing.empty.updated(update),
  ];
  await (await member()).put("a further matter", noise(10), { collection: "A" });
  for (const collection of [null, "A"]) {
    const reader = await member();
    await reader.choose(collection);
    const update = await reader.updateListing();
    for (const open of opens) {
      const began = performance.now();
      open(update);
      await reader.classes();
      assert.ok(performance.now() - began > 4096 * 0.03);
    }
  }
});

/**
 * What a page that is signed in sends for a read through a relay, and then for one through the librarian. As a planted
 * leak, the librarian is sent its last request of the `leaky` kind again if the document was found.
 */
async function traffic(name: string, collection: string | null, isSpoiled = false, leaky?: string) {
  const { reader, relays, librarians } = await signIn("ada");
  const taps = [...relays, ...librarians];
  for (const tap of taps) tap.conduct = isSpoiled ? { Retrieve: spoiling(0) } : {};
  const read = () =>
    reader.get(name, { collection }).then(
      ({ outcome }) => outcome,
      ({ kind }) => kind,
    );
  const outcome = await read();
  librarians[0].relays = true;
  for (const relay of relays) await relay.close();
  assert.equal(await read(), outcome);
  if (leaky && outcome === "found") {
    const { incoming, body } = librarians[0].seen.findLast(({ kind }) => kind === leaky)!;
    await (await fetch(librarians[0].url + incoming.url, { method: "POST", body })).arrayBuffer();
  }
  await library.closeReaders();
  // How often it pins, or asks for a sign of life, follows from how busy this machine is. The simulation compares pins.
  const sent = taps.map(({ seen }) => seen.filter(({ kind }) => ["GetTicket", "GetKeys", "Retrieve"].includes(kind)));
  return { outcome, sent: sent.map((calls) => calls.map(({ kind, body }) => `${kind} ${body.length}`).sort()) };
}

test("tickets, keys and reads through a librarian show neither the name, the collection nor how decoding went", async () => {
  const expected = await traffic("missing", null);
  const others = [await traffic("ruling", null), await traffic("ruling", "A"), await traffic("ruling", null, true)];
  for (const { sent } of others) assert.deepEqual(sent, expected.sent);
  const outcomes = [expected, ...others].map(({ outcome }) => outcome);
  assert.deepEqual(outcomes, ["missing", "found", "not-authorised", "verification"]);
  for (const leaky of ["GetTicket", "Retrieve"]) {
    assert.notDeepEqual((await traffic("ruling", null, false, leaky)).sent, expected.sent);
  }
});

test("a write goes to the collection that it names, whichever is chosen then or afterwards", async () => {
  const [writer, own, everybodys] = [await member(), { collection: "A" }, { collection: null }];
  const outcomes = async () => [
    (await writer.get("form", own)).outcome,
    (await writer.get("form", everybodys)).outcome,
  ];
  await writer.put("form", noise(10), own);
  assert.deepEqual(await outcomes(), ["found", "missing"]);
  assert.ok((await writer.describe("form", { title: "Ours" }, own)).existed);
  for (const write of [
    () => writer.put("form", noise(10)),
    () => writer.describe("form", {}),
    () => writer.delete("form"),
  ])
    await assert.rejects(write, { kind: "input" });
  await writer.choose(null);
  await Promise.all([writer.put("form", noise(10)), writer.choose("A")]);
  assert.ok((await writer.delete("form", everybodys)).existed);
  assert.deepEqual(await outcomes(), ["found", "missing"]);
});

test("an option that would be passed over is an error, and nothing is sent", async () => {
  const { reader, relays, librarians } = await library.reader("writer-A" as Role);
  const [loose, bytes, hint] = [reader as any, noise(10), { name: "a", collection: null }];
  const odd = [
    { colection: "A" },
    { collection: undefined },
    { collection: 1 },
    "A",
    ["A"],
    null,
    { seen: NaN },
    { seen: null },
  ];
  for (const call of [
    ...odd.flatMap((it) => [
      () => loose.put("a", bytes, it),
      () => loose.delete("a", it),
      () => loose.describe("a", {}, it),
    ]),
    () => loose.describe("a", { collection: "A" }),
    () => loose.put("a", bytes, { details: { collection: "A" } }),
    () => loose.get("a", { colection: "A" }),
    () => loose.get("a", { hint, collection: "A" }),
    () => loose.locate(["a"], { colection: "A" }),
    () => loose.updateListing({ collection: "A" }),
    () => loose.searchText({ text: "a", collection: "A" }, Listing.empty),
    () => loose.fetchText({ text: "a" }, { collection: "A" }),
    () =>
      loadProfile(join(library.home, "writer.toml"))
        .then((it) => openReader({ ...it, state: null, collection: "A" } as never))
        .then((it) => it.close()),
  ])
    await assert.rejects(call, { kind: "input" }, `${call}`);
  assert.deepEqual(
    [...relays, ...librarians].flatMap(({ seen }) => seen),
    [],
  );
});
