// Reading, listing and writing against a library in good order, with the Rust command as the other party.

import assert from "node:assert/strict";
import { readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, test } from "node:test";
import { Listing, loadProfile, openReader, type Progress } from "../src/node/index.ts";
import { assertFound, noise, prose, SLOT } from "./support/documents.ts";
import { Library } from "./support/library.ts";

const library = await Library.start(["--documents", "300", "--case-names", "--long-documents"]);
afterEach(() => library.closeReaders());
after(() => library.stop());

/** What the Rust reader lists. */
const names = async () =>
  String(await library.command("ls"))
    .trimEnd()
    .split("\n");

test("it retrieves what the Rust reader does", async () => {
  const reader = await openReader({ ...(await loadProfile(join(library.home, "reader.toml"))), state: null });
  try {
    for (const name of (await names()).filter((_, at) => at % 13 === 0)) {
      assertFound(await reader.get(name), await library.command("get", name));
    }
  } finally {
    await reader.close();
  }
});

test("what either writes, the other reads, at every length around a limit", async () => {
  const { reader } = await library.reader("writer");
  for (const [at, bytes] of [noise(0), noise(1), noise(SLOT), prose(SLOT), prose(3 * SLOT)].entries()) {
    await library.put(`rust-${at}`, bytes);
    assertFound(await reader.get(`rust-${at}`), bytes);
    assert.equal((await reader.put(`§ web-${at}`, bytes)).existed, false);
    assert.ok((await library.command("get", `§ web-${at}`)).equals(bytes));
  }
});

test("a document is seen as soon as it is put, replaced or deleted, and many can be read at once", async () => {
  const [{ reader: writer }, { reader }] = [await library.reader("writer"), await library.reader()];
  const rounds = ["one", "two", "three", "four"].map(async (name) => {
    assert.equal((await reader.get(name)).outcome, "missing");
    for (const existed of [false, true, true]) {
      const bytes = noise(1000);
      assert.equal((await writer.put(name, bytes)).existed, existed);
      assertFound(await reader.get(name), bytes);
    }
    const { snapshot } = await writer.delete(name);
    const gone = await reader.get(name);
    assert.ok(gone.outcome === "missing" && gone.snapshot >= snapshot);
  });
  await Promise.all(rounds);
});

test("a long document takes a long retrieval, and its text a plain one", async () => {
  const { reader } = await library.reader("writer");
  const [bytes, text] = [noise(5 * SLOT + 1), prose(2 * SLOT)];
  await reader.put("long.pdf", bytes, { text: async () => new TextDecoder().decode(text) });
  for (const slots of [1, 4] as const) {
    const { snapshot: _, ...outcome } = await reader.get("long.pdf", { slots });
    assert.deepEqual(outcome, { outcome: "long", parts: 6 });
  }
  assertFound(await reader.get("long.pdf", { slots: 16 }), bytes);
  assertFound(await reader.get("long.pdf.txt"), text);
  assertFound(await reader.get("long.pdf.txt", { slots: 4 }), text);
  assert.equal((await reader.get("nothing", { slots: 4 })).outcome, "missing");
  assert.ok((await library.command("get", "long.pdf", "--long")).equals(bytes));
});

test("the listing has what the Rust reader lists, and follows changes", async () => {
  const progress: Progress[] = [];
  const { reader } = await library.reader("writer", { onProgress: (step) => progress.push(step) });
  assert.equal(await reader.updateListing({ stored: true }), undefined);
  const first = Listing.empty.updated(await reader.updateListing());
  assert.deepEqual(
    Array.from(first, ({ name }) => name),
    await names(),
  );
  assert.deepEqual(progress.at(-1), { of: "listing", done: 1, total: 1 });
  assert.ok([...first].filter(({ details }) => details.title?.includes(" v. ") && details.date).length > 150);

  const details = { title: "Lafler v. Cooper", date: "2012-03-21", citations: ["566 U.S. 156", "132 S. Ct. 1376"] };
  await reader.put("lafler", noise(3 * SLOT), { details: { ...details, title: " Lafler \n v. Cooper" } });
  await reader.delete([...first][7].name);
  const second = first.updated(await reader.updateListing());
  assert.deepEqual(second.get("lafler"), { name: "lafler", bytes: 3 * SLOT, parts: 3, isText: false, details });
  assert.deepEqual(
    Array.from(second, ({ name }) => name),
    await names(),
  );
  assert.ok(second.size === first.size && !first.get("lafler"));

  await reader.put("lafler", noise(10));
  assert.equal(second.updated(await reader.updateListing()).get("lafler")!.parts, 1);
});

test("a later start downloads no catalog, unless its copy is damaged", async () => {
  const [state, bytes] = [join(library.dir, "state"), noise(100)];
  const visit = async () => {
    const { reader, relays } = await library.reader("reader", { state });
    const stored = await reader.updateListing({ stored: true });
    assert.equal(relays[0].seen.length, 0);
    const listing = (stored ? Listing.empty.updated(stored) : Listing.empty).updated(await reader.updateListing());
    assert.deepEqual(
      Array.from(listing, ({ name }) => name),
      await names(),
    );
    assertFound(await reader.get("later"), bytes);
    await reader.close();
    return { wasStored: stored !== undefined, downloaded: relays[0].count("GetOutline") > 0 };
  };
  await library.put("later", bytes);
  assert.deepEqual(await visit(), { wasStored: false, downloaded: true });
  await library.put("later still", bytes);
  assert.deepEqual(await visit(), { wasStored: true, downloaded: false });
  const folder = join(state, readdirSync(state)[0]);
  const files = () => readdirSync(folder, { recursive: true, encoding: "utf8" });
  const damage = (kind: string) =>
    files().forEach((file) => file.includes(kind) && writeFileSync(join(folder, file), "rubbish"));
  damage("/changes/");
  assert.equal((await visit()).wasStored, true);
  damage("/checkpoint");
  assert.deepEqual(await visit(), { wasStored: false, downloaded: true });
});

test("the status has every node", async () => {
  const { nodes, sharesUp, sharesNeeded, spareFailures, snapshot } = await (await library.reader()).reader.status();
  assert.deepEqual([nodes.length, sharesUp, sharesNeeded, spareFailures], [42, 40, 34, 6]);
  assert.equal(snapshot, JSON.parse(String(await library.command("status", "--json"))).snapshot);
});

test("a caller's mistake is refused, and sends no query and no write", async () => {
  const { reader, relays, librarians } = await library.reader("writer");
  for (const mistake of [
    () => reader.get(""),
    () => reader.get("two\nlines"),
    () => reader.get("x".repeat(1025)),
    () => reader.get("x", { slots: 2 as 1 }),
    () => reader.put("x", new Uint8Array(1024 * SLOT + 1)),
    () => reader.put("x", noise(1), { details: { date: "2011-02-29" } }),
    () => reader.put("x", noise(1), { details: { title: "x".repeat(401) } }),
  ]) {
    await assert.rejects(mistake, { kind: "input" });
  }
  assert.equal(relays[0].seen.length + librarians[0].seen.length, 0);
  await assert.rejects((await library.reader()).reader.delete("x"), { kind: "not-authorised" });
  const profile = await loadProfile(join(library.home, "reader.toml"));
  await assert.rejects(
    openReader({ ...profile, state: null, config: { ...profile.config, library: "ab".repeat(32) } }),
    {
      kind: "input",
    },
  );
});

test("a long document's ranges may have one axis where its plain part had two", async () => {
  const [{ reader, relays }, bytes] = [await library.reader("writer"), noise(3 * SLOT)];
  await reader.put("exhibit", bytes);
  for (const relay of relays) {
    relay.conduct = {
      Retrieve: (it) => (it.asked.span === "Documents" || it.asked.axes === "One" ? it.pass() : it.refuse("FewWhole")),
    };
  }
  assertFound(await reader.get("exhibit", { slots: 4 }), bytes);
});

test("a long retrieval keeps to a low rate instead of failing", async () => {
  const { reader, relays } = await library.reader();
  let allowedAt = 0;
  relays[0].conduct = {
    Retrieve: (it) => {
      if (it.arrived < allowedAt) return it.refuse("Throttled");
      allowedAt = it.arrived + 350;
      return it.pass();
    },
  };
  assert.equal((await reader.get("nothing", { slots: 16 })).outcome, "missing");
  assert.equal(relays[0].count("Pin"), 1);
});

test("a device that is far behind catches up, to the listing that a newcomer reads from a checkpoint", async () => {
  const [{ reader: writer }, { reader }] = [await library.reader("writer"), await library.reader()];
  const first = Listing.empty.updated(await reader.updateListing());
  let [followed, bytes] = [Listing.empty.updated(await writer.updateListing()), noise(0)];
  await reader.refresh();
  const nameOf = (commit: number) => `Peña-v-Łódź_${commit % 70}_\u{1d504}${"é".repeat(commit % 7)}`;
  for (let commit = 0; commit < 300; commit++) {
    const details = [{}, { title: "Łódź v. Peña, Peña" }, { court: `${commit % 70}` }, { citations: ["1 v", "Peña"] }];
    // Only the last waits to settle, or this would take five minutes.
    const options = { details: details[commit % 4], provisional: commit < 299 };
    await writer.put(nameOf(commit), (bytes = noise(commit)), options);
    followed = followed.updated(await writer.updateListing());
  }
  assertFound(await reader.get(nameOf(299)), bytes);
  const fresh = Listing.empty.updated(await (await library.reader()).reader.updateListing());
  assert.ok(fresh.size > first.size + 60);
  assert.deepEqual([...first.updated(await reader.updateListing())], [...followed]);
  assert.deepEqual([...fresh], [...followed]);
  assert.deepEqual(
    Array.from(fresh, ({ name }) => name),
    await names(),
  );
});

test("every call names the version of its messages, so that a later front does not take it for its own", async () => {
  const { reader, relays } = await library.reader();
  await reader.refresh();
  const calls = relays.flatMap(({ seen }) => seen).filter(({ body }) => body.length > 0);
  const { newest } = JSON.parse(String(await library.command("status", "--json"))).nodes[0].wire;
  assert.deepEqual([...new Set(calls.map(({ incoming }) => incoming.url))], [`/v1/call?wire=${newest}`]);
});
