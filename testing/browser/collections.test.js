// Collections in the page and in the HTTP API. Writes do not settle, so nothing is sent by the clock.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { assertAccessible, click, fill, lists, open, sees, until } from "./support/browser.js";
import { choose } from "./support/clerk.js";
import { suite } from "./support/suite.js";

const DOCUMENTS = { "ruling.txt": "The eviction is void." };
const { library, enter } = await suite(DOCUMENTS, ["--settling-ms", "0", "--collections", "A,B"]);
const { address } = await library.room("writer-A");
const api = (path, init) => fetch(new URL(`v1/${path}`, address), init);
await api("document?name=memo.txt&collection=A", { method: "PUT", body: "Her eviction was retaliation." });
await library.index();

test("the API reaches the collection that is named, and no other", async () => {
  const status = async (path, init) => (await api(path, init)).status;
  assert.equal(await (await api("document?collection=A&name=memo.txt")).text(), "Her eviction was retaliation.");
  assert.equal(await status("document?name=memo.txt"), 404);
  for (const path of ["document?name=memo.txt", "search?q=memo", "search/text?q=eviction"]) {
    assert.equal(await status(`${path}&collection=B`), 403);
  }
  assert.equal(await status("document?name=x&collection=", { method: "PUT", body: "Oops." }), 403);
  for (const method of ["PUT", "DELETE"])
    for (const query of ["", "&everybody=false", "&everybody=true&collection=A"])
      assert.equal(await status(`document?name=x${query}`, { method }), 400);
  assert.equal(await status("document?name=memo.txt&collection=A&collection=B"), 400);
  assert.equal(await status("document?name=%030001memo.txt"), 400);
  const found = async (path) => (await (await api(path)).json()).documents.map((hit) => [hit.name, hit.in_collection]).sort();
  assert.deepEqual(await found("search/text?q=eviction&collection=A"), [["memo.txt", true], ["ruling.txt", undefined]]);
  assert.deepEqual([await found("search?q=memo&collection=A"), await found("search?q=memo")], [[["memo.txt", true]], []]);
});

test("the page finds and opens both the chosen collection's documents and everybody's, and adds to the chosen one", async () => {
  const page = await enter(address);
  await sees(page, "#count", "1 document in the library");
  await sees(page, "#collections");
  assert.deepEqual(await page.$$eval("#collection option", (all) => all.map(({ text }) => text)), ["Everybody’s", "A"]);
  await page.select("#collection", "A");
  await sees(page, "#count", "2 documents in the library");
  await assertAccessible(page);
  await open(page, "memo");
  await sees(page, "main", "retaliation");
  await open(page, "ruling");
  await sees(page, "main", "is void");
  await fill(page, "#query", "eviction");
  await click(page, "Search the text");
  await sees(page, "#count", "text of 2 documents");

  writeFileSync(join(library.dir, "letter.txt"), "Dear client.");
  await click(page, "Add or delete");
  await choose(page, "Choose files", [join(library.dir, "letter.txt")]);
  await until(async () => (await api("document?name=letter.txt&collection=A")).ok);
  assert.equal((await api("document?name=letter.txt")).status, 404);
  await click(page, "Library");
  await lists(page, "letter", "letter.txt");
  await fill(page, "#query", "");
  await page.select("#collection", "");
  await sees(page, "#count", "1 document in the library");
});
