// Searching the text, in a real library that the Rust command has indexed.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { utf8 } from "../src/bytes.ts";
import { Listing, rankText, type Subject } from "../src/node/index.ts";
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
