// Searching the text: the cases that crates/text answers too, and a real library that the Rust command has indexed.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { Listing, rankText, type Subject } from "../src/node/index.ts";
import { fromHex, utf8 } from "../src/protocol/bytes.ts";
import { keyOf } from "../src/text/hashes.ts";
import { parseHeader } from "../src/text/header.ts";
import { numbering } from "../src/text/numbering.ts";
import { plan } from "../src/text/plan.ts";
import { best, INFERRED, rank } from "../src/text/rank.ts";
import { BLANK, citationsIn, split, stem } from "../src/text/words.ts";
import { Library } from "./support/library.ts";

const cases = JSON.parse(readFileSync(new URL("../../../crates/text/cases.json", import.meta.url), "utf8"));

test("words, stems and citations are those of the indexer", () => {
  const stemsOf = (text: string) => split(text).flatMap((word) => (word === BLANK ? [] : [stem(word)]));
  for (const { text, stems } of cases.words) assert.equal(stemsOf(text).join(" "), stems);
  const keysOf = (text: string) => citationsIn(split(text)).map(({ key }) => key);
  for (const { text, citations } of cases.citations) assert.deepEqual(keysOf(text), citations);
});

test("a search takes the same blocks as in Rust, and ranks alike", () => {
  const header = parseHeader(fromHex(cases.index.header));
  const names: string[] = cases.listing.split(",");
  const keys = Float64Array.from(names, (name) => keyOf(utf8(name)));
  for (const { answer, ...subject } of cases.searches) {
    const made = plan(header, subject);
    const blocks = made.blocks.map(({ generation, block }) => fromHex(cases.index.parts[generation][block]));
    const found = rank(header, made, blocks, numbering(header, blocks, keys));
    const first = best(found, 5).map(
      ({ position, score, identity }) =>
        `${names[position]} ${score.toFixed(4)}${identity === INFERRED ? " inferred" : ""}`,
    );
    assert.deepEqual(
      {
        blocks: made.blocks.map(({ generation, block }) => `${generation}.${block}`).join(" "),
        leftOut: made.leftOut.join(" "),
        total: found.length,
        first: first.join(", "),
      },
      answer,
    );
  }
});

test("after an import and some deletions it finds the same documents as Rust, and counts the others alike", () => {
  const header = parseHeader(fromHex(cases.index.header));
  const names: string[] = cases.later.listing.split(",");
  const keys = Float64Array.from(names, (name) => keyOf(utf8(name)));
  const numbered = numbering(header, cases.index.parts[0].slice(-2).map(fromHex), keys);
  const found = Array.from({ length: 250 }, (_, number) => {
    const made = plan(header, { text: String(number) });
    const blocks = made.blocks.map(({ generation, block }) => fromHex(cases.index.parts[generation][block]));
    return best(rank(header, made, blocks, numbered), 250).map(({ position }) => names[position]);
  });
  assert.equal(found.flat().join(), cases.later.found);
  assert.equal(numbered.unnumbered, cases.later.unsearched);
});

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
    assert.deepEqual(
      await found({ text }),
      documents.map(({ name }: { name: string }) => name),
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
