// Searching the text, in a real library that the Rust command has indexed.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { utf8 } from "../src/bytes.ts";
import { type Listed, Listing, rankText, type Reader, type Subject } from "../src/node/index.ts";
import { Library } from "./support/library.ts";

const library = await Library.start(["--documents", "300", "--case-names", "--settling-ms", "0"]);
after(() => library.stop());

test("it finds what the command does, follows a new index, and drops what the listing no longer has", async () => {
  const { reader } = await library.reader("writer");
  let listing = Listing.empty;
  const found = async (subject: Subject) => {
    listing = listing.updated(await reader.updateListing());
    return (await reader.searchText(subject, listing)).documents.map(({ name }) => name);
  };
  assert.deepEqual(await found({ text: "plea" }), []);

  const details = { title: "Lafler v. Cooper", date: "2012", court: "Supreme Court of the United States" };
  await reader.put("lafler", utf8("A plea bargain, and pleas."), { details });
  await reader.put("§ brief", utf8("No plea was a bargain. Lafler v. Cooper, 566 U. S. 156 (2012)."));
  await library.index();
  for (const text of ["bargaining pleas", '"plea bargain"', "566 U.S. 156", "absent"]) {
    const { documents } = JSON.parse(String(await library.command("search", "--text", text, "--json")));
    const listed = (near: string | null) =>
      (documents as { name: string; near: string | null }[]).filter((hit) => hit.near === near).map(({ name }) => name);
    assert.deepEqual(await found({ text }), listed(null));
    const { near = [] } = await reader.searchText({ text }, listing);
    assert.deepEqual(
      [near.map(({ name }) => name), documents.length - listed(null).length],
      [listed("words"), text === '"plea bargain"' ? 1 : 0],
    );
  }
  assert.deepEqual(await found({ text: "plea" }), ["lafler", "§ brief"]);
  assert.deepEqual(await found({ citing: "lafler" }), ["§ brief"]);

  await reader.put("lease", utf8("An eviction, and a plea."));
  await library.index();
  // This reader has yet to hear of the new index.
  const delivery = await reader.fetchText({ text: "plea" });
  await reader.delete("lafler");
  listing = listing.updated(await reader.updateListing());
  assert.deepEqual(
    rankText(delivery, listing).documents.map(({ name }) => name),
    ["lease", "§ brief"],
  );
});

/** Whether new readers send the same for each subject, in any of so many rounds. A busy machine adds retries to some. */
async function sendTheSame(
  subjects: string[],
  rounds: number,
  errand: (reader: Reader, subject: string) => Promise<unknown>,
) {
  const transcripts = subjects.map(() => new Set<string>());
  for (let round = 0; round < rounds; round++) {
    for (const [at, subject] of subjects.entries()) {
      const { reader, relays, librarians } = await library.reader();
      const isDone = await errand(reader, subject).then(
        () => true,
        (error) => (["deadline", "unavailable", "overload"].includes(error.kind) ? false : Promise.reject(error)),
      );
      await library.closeReaders();
      const calls = [...relays, ...librarians].flatMap(({ seen }) => seen).filter(({ kind }) => kind !== "alive");
      if (isDone) transcripts[at].add(String(calls.map(({ kind, body }) => `${kind} ${body.length}`).sort()));
    }
    if ([...transcripts[0]].some((one) => transcripts.every((others) => others.has(one)))) return true;
  }
  return false;
}

test("a search or a read sends the same whatever it finds, and one that is repeated for finding nothing is caught", async () => {
  await library.put("writ", utf8("A writ of replevin."));
  await library.put("second writ", utf8("A writ."));
  await library.index();
  const search = async (reader: Reader, text: string) => {
    const listing = Listing.empty.updated(await reader.updateListing());
    const { total } = await reader.searchText({ text }, listing, () => true);
    assert.equal(total, ["absent", "replevin", "writ"].indexOf(text));
    return total > 0;
  };
  const read = async (reader: Reader, name: string) => (await reader.get(name)).outcome === "found";
  assert.ok(await sendTheSame(["absent", "replevin", "writ"], 12, search));
  assert.ok(await sendTheSame(["absent", "writ"], 12, read));

  const again = async (reader: Reader, text: string) => (await search(reader, text)) || reader.fetchText({ text });
  assert.ok(!(await sendTheSame(["absent", "writ"], 1, again)));
  assert.ok(!(await sendTheSame(["absent", "writ"], 1, async (...it) => (await read(...it)) || read(...it))));
});

test("a filter is asked about every document whatever is found, and what it throws counts only for those that are", async () => {
  const { reader } = await library.reader();
  const listing = Listing.empty.updated(await reader.updateListing());
  for (const text of ["writ", "absent"]) {
    let asked = 0;
    await reader.searchText({ text }, listing, () => ++asked > 0);
    assert.equal(asked, listing.size);
  }
  const fussy = ({ name }: Listed) => name === "writ" || assert.fail("not this one");
  assert.equal((await reader.searchText({ text: "replevin" }, listing, fussy)).total, 1);
  await assert.rejects(reader.searchText({ text: "writ" }, listing, fussy), /not this one/);
});
