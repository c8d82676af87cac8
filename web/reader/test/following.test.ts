// A reader that stays open: what it sends ahead, and that nothing a relay does with it costs more than time.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { noise, SLOT } from "./support/documents.ts";
import { Library } from "./support/library.ts";
import { type Exchange, spoiling, type Tap, withholding, withoutAStall } from "./support/tap.ts";
import { hex } from "./support/wire.ts";

// News stays current for as long as writes take to settle, so a busy machine needs longer.
const library = await Library.start(["--documents", "100", "--relays", "1", "--settling-ms", "3000"]);
const full = noise(SLOT);
await library.put("full", full);
afterEach(() => library.closeReaders());
after(() => library.stop());

const SHORTEST_TICK_MS = 375;

async function until(condition: () => unknown) {
  for (const began = Date.now(); !condition(); await sleep(10)) assert.ok(Date.now() < began + 30_000, `${condition}`);
}

const of = (relay: Tap, kind: string, from = 0) => relay.seen.slice(from).filter((it) => it.kind === kind);
const retrievalsOf = (relay: Tap, from = 0) => of(relay, "Retrieve", from).map((it) => it.asked);

/** Until the reader has parked a new set, and asked after it twice. Then it has had the first of those replies. */
async function untilReady(relay: Tap) {
  const [from, aimed] = [
    relay.seen.length,
    retrievalsOf(relay).map(({ queries }) => queries.Parked && hex(queries.Parked)),
  ];
  const isNew = ({ asked: { parked } }: Exchange) => parked && !aimed.includes(hex(parked));
  await until(() => of(relay, "GetNews", from).filter(isNew).length >= 2);
}

async function openReader(conduct: Tap["conduct"] = {}, options: Parameters<Library["reader"]>[1] = {}) {
  const { reader, relays } = await library.reader("reader", options);
  relays[0].conduct = conduct;
  await reader.follow();
  await reader.refresh();
  await untilReady(relays[0]);
  return { reader, relay: relays[0] };
}

test("an open reader's aim leaves before its pin is answered, and its queries have gone ahead", async () => {
  const { reader, relay } = await openReader();
  relay.conduct = { Pin: (pin) => until(() => relay.count("Retrieve") > 0).then(() => pin.pass()) };
  const got = await reader.get("full");
  assert.deepEqual(got.outcome === "found" && got.bytes, full);
  assert.deepEqual(
    retrievalsOf(relay).map(({ queries }) => Object.keys(queries)[0]),
    ["Parked"],
  );
});

/** One reader's visits. After a stall all are made again, since what one leaves behind must not show in the next. */
async function visitEach(withheld: number[]) {
  const always = { Pin: withholding(withheld) };
  const { reader, relay } = await openReader(always, { isPatient: true });
  const [first, sent, errors] = [relay.seen.length, new Set<string>(), [] as string[][]];
  const visits = [["full"], ["missing"], ["full", { Retrieve: spoiling(0) }], ["full"]] as const;
  for (const [name, conduct] of visits) {
    const from = relay.seen.length;
    relay.conduct = { ...always, ...conduct };
    await reader.get(name).catch(({ kind }) => errors.push([conduct ? "spoiled" : "honest", kind]));
    await untilReady(relay);
    // A certificate follows from a commit, such as a librarian's tidying, as news does. Those are checked below.
    const calls = relay.seen.slice(from).filter(({ kind }) => !["GetNews", "Certify"].includes(kind));
    sent.add(String(calls.map(({ kind, body }) => `${kind} ${body.length}`).sort()));
  }
  return { seen: relay.seen.slice(first), relay, sent, errors };
}

async function assertSendsTheSame(withheld: number[]) {
  const { relay, sent, errors } = await withoutAStall(() => visitEach(withheld));
  assert.deepEqual(errors, [["spoiled", "verification"]]);
  const certified = of(relay, "Certify").map(({ request }) => hex(request.subarray(1, 33)));
  const queried = of(relay, "Retrieve").map(({ request }) => hex(request.subarray(1, 33)));
  // The first may be that of the reader's refresh.
  assert.deepEqual(certified, [...new Set([certified[0], ...queried])]);
  assert.equal(sent.size, 1, [...sent].join("\n"));
  assert.match([...sent][0], /^Pin \d+,Prepare \d+,Retrieve \d+$/);
  return relay;
}

test("it sends the same for any name, and when verification fails", async () => {
  await assertSendsTheSame([]);
});

test("so it does if its relay withholds four keys, whose shares are sent nothing", async () => {
  const shares = [3, 11, 20, 31];
  const relay = await assertSendsTheSame(shares);
  for (const { asked } of of(relay, "Prepare")) {
    const empty = asked.sealed.flatMap((query: number[], share: number) => (query.length > 0 ? [] : [share]));
    assert.deepEqual(empty, shares);
  }
});

test("a set of queries is aimed once, even by retrievals that begin together", async () => {
  const { reader, relay } = await openReader();
  await Promise.all([reader.get("full"), reader.get("missing"), reader.get("full")]);
  const parked = new Map(
    of(relay, "Prepare")
      .map((it) => it.asked)
      .map(({ id, sealed }) => [hex(id), sealed]),
  );
  const sets = retrievalsOf(relay).map(({ queries }) => queries.Enclosed ?? parked.get(hex(queries.Parked)));
  assert.deepEqual([sets.length, new Set(sets.map(([query]) => hex(query))).size], [3, 3]);
});

test("a relay that has lost the queries gets them again, with the same aim", async () => {
  const { reader, relay } = await openReader();
  relay.conduct = { Retrieve: (it) => (relay.count("Retrieve") === 1 ? it.refuse("Missing") : it.pass()) };
  assert.equal((await reader.get("full")).outcome, "found");
  const [first, second] = retrievalsOf(relay);
  assert.ok(first.queries.Parked && second.queries.Enclosed);
  assert.deepEqual(second.aim, first.aim);
});

test("old news cannot hide an upload, and the second try has queries of its own", async () => {
  const { reader, relay } = await openReader();
  let old: unknown;
  relay.conduct = { GetNews: async (it) => it.reply((old ??= await it.honest())) };
  await until(() => old);
  await library.put("late", noise(9));
  await untilReady(relay);
  // The first try must get as far as its aim, or there would be nothing to compare.
  relay.conduct.Pin = (pin) => until(() => relay.count("Retrieve") > 0).then(() => pin.pass());
  assert.equal((await reader.get("late")).outcome, "found");
  const [first, second] = retrievalsOf(relay);
  assert.ok(first.head.id.number < second.head.id.number && second.queries.Enclosed);
  const parked = of(relay, "Prepare")[0].asked;
  assert.notDeepEqual(second.queries.Enclosed[0], parked.sealed[0]);
});

test("a relay that withholds manifests cannot make the reader call between two ticks, again and again", async () => {
  const [{ relay }, { reader: writer }] = [await openReader(), await library.reader("writer")];
  let resolve!: () => void;
  const written = new Promise<void>((done) => (resolve = done));
  relay.conduct = {
    GetNews: (it) => (it.hold(), written.then(async () => it.reply({ ...(await it.honest()), manifests: [] }))),
    // One at a time, so that each reply would bring the next call.
    GetManifests: async (it) => it.reply((await it.honest()).slice(0, 1)),
  };
  const from = relay.seen.length;
  for (const name of ["a", "b", "c", "d", "e", "f"]) await writer.put(name, noise(9), { provisional: true });
  resolve();
  await until(() => of(relay, "GetManifests", from).length >= 5);
  const calls = of(relay, "GetManifests", from);
  // Five ticks are at least four pauses apart. One is left for a call that was slow to arrive.
  assert.ok(calls[4].arrived - calls[0].arrived >= 3 * SHORTEST_TICK_MS);
  assert.equal(of(relay, "Pin", from).length, 0);
});

test("a relay that holds its news back is not asked for signs of life, which would be a clock for it to watch", async () => {
  const { relay } = await openReader();
  const from = relay.seen.length;
  relay.conduct = {
    GetNews: (it) => sleep(1500).then(() => it.pass()),
    alive: (it) => it.response.writeHead(404).end(),
  };
  await until(() => of(relay, "GetNews", from).length >= 2);
  assert.equal(of(relay, "alive", from).length, 0);
});

test("the time that a retrieval says is left does not tell a relay how soon the reader reacted", async () => {
  const { reader, relay } = await openReader();
  const loseLate = (it: Exchange) => sleep(300).then(() => it.refuse("Missing"));
  relay.conduct = { Retrieve: (it) => (relay.count("Retrieve") === 1 ? loseLate(it) : it.pass()) };
  await reader.get("full");
  const [first, second] = retrievalsOf(relay);
  assert.equal(second.time_left_ms, first.time_left_ms);
});

test("once a pin has gone unanswered, no aim leaves before a valid one", async () => {
  const { reader, relay } = await openReader({}, { deadlineMs: 4400 });
  relay.conduct = { Pin: (pin) => pin.hold() };
  await assert.rejects(reader.get("full"));
  await untilReady(relay);
  await assert.rejects(reader.get("full"));
  assert.equal(relay.count("Retrieve"), 1);
});

test("many provisional writes are acknowledged by few calls, and are then seen", async () => {
  const [{ reader }, { reader: writer, librarians }] = [await openReader(), await library.reader("writer")];
  const names = ["a", "b", "c", "d", "e", "f"];
  const receipts = await Promise.all(names.map((name) => writer.put(name, noise(9), { provisional: true })));
  await Promise.all(receipts.map(({ snapshot }) => writer.settle(snapshot)));
  assert.ok(librarians[0].count("Settle") <= 2, "one for the first to ask, and one for all the rest");
  for (const name of names) assert.equal((await reader.get(name)).outcome, "found");
});

test("a receipt for a snapshot that never comes does not keep later writes from being acknowledged", async () => {
  const { reader: writer, librarians } = await library.reader("writer");
  librarians[0].conduct = { Settle: (it) => it.refuse({ Undecided: "there is no such snapshot" }) };
  await assert.rejects(writer.settle(2 ** 50), { kind: "unknown-outcome" });
  librarians[0].conduct = {};
  await writer.settle((await writer.put("g", noise(9), { provisional: true })).snapshot);
});

test("a reader moves on from a snapshot that is admitted but dropped, when the next one never settles", async () => {
  const [{ reader }, { reader: witness }] = [await library.reader(), await library.reader()];
  const before = await reader.refresh();
  // The writer gives up on the stopped librarian.
  const write = library.put("unsettled", full).catch(() => {});
  while ((await witness.refresh()) === before) await sleep(10);
  const [{ pid }] = library.nodes("librarian");
  process.kill(pid, "SIGSTOP");
  try {
    await sleep(10_000);
    assert.equal((await reader.get("full")).outcome, "found");
  } finally {
    process.kill(pid, "SIGCONT");
    await write;
  }
});
