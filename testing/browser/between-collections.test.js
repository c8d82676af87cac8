// What the page does with a document of another collection than the one that is chosen.

import assert from "node:assert/strict";
import { test } from "node:test";
import { click, lists, sees, texts } from "./support/browser.js";
import { lengthened, rulingPdf } from "./support/documents.js";
import { suite } from "./support/suite.js";

const LAFLER = "SUPREME COURT OF THE UNITED STATES\nLAFLER v. COOPER\nNo. 10-209\nDecided March 21, 2012\n\nA plea calls for counsel.";
const { library, enter } = await suite({ "lafler.txt": LAFLER }, ["--settling-ms", "0", "--collections", "A", "--long-documents"]);
const { address } = await library.room("writer-A");
for (const [query, body] of [
  ["name=memo.txt&collection=A", "Our plea was no bargain. See Lafler v. Cooper, 566 U. S. 156 (2012)."],
  ["name=memo.txt&everybody=true", "The kitchen is closed."],
  ["name=vance.pdf&collection=A", lengthened(rulingPdf("Vance v. Orchard County", "22-301"))],
]) {
  assert.ok((await fetch(new URL(`v1/document?${query}`, address), { method: "PUT", body })).ok);
}
await library.index();

test("a result stays its own collection's document after another is chosen", async () => {
  const page = await enter(address);
  await sees(page, "#count", "2 documents in the library");
  await sees(page, "#collections");
  await page.select("#collection", "A");
  await lists(page, "vance", "vance.pdf");
  await lists(page, "lafler", "lafler.txt");
  await page.keyboard.press("Enter");
  await sees(page, ".sheet", "calls for counsel");
  await click(page, "Cited by");
  await click(page, "memo");
  await sees(page, ".sheet", "no bargain");
  await page.select("#collection", "");
  await click(page, "Back to");
  await click(page, "memo");
  await sees(page, ".sheet", "no bargain");
});

test("a link to a long PDF that is not in the list opens its text, and Cited by asks for its collection", async () => {
  const page = await enter(`${address}#document=vance.pdf&collection=A`);
  await sees(page, ".sheet", "Orchard County");
  await sees(page, "#as-text", "only the text");
  await click(page, "Cited by");
  await sees(page, "#cases-detail", "choose the collection A first");
});

test("what is dropped goes to the collection of that moment, whichever is chosen while the browser lists it", async () => {
  const page = await enter(address);
  await sees(page, "#count", "in the library");
  await sees(page, "#collections");
  await page.select("#collection", "A");
  await click(page, "Add or delete");
  await sees(page, "#audience", "Files go to A");
  await page.evaluate(() => {
    const listed = new Promise((list) => (window.list = list));
    const folder = (name) => {
      const left = [{ isFile: true, name: `${name}.txt`, file: (found) => found(new File(["Privileged."], `${name}.txt`)) }];
      return { isDirectory: true, name, createReader: () => ({ readEntries: (found) => listed.then(() => found(left.splice(0))) }) };
    };
    const item = (entry) => ({ kind: "file", webkitGetAsEntry: () => entry, getAsFile: () => new File(["Privileged."], "loose.txt") });
    dispatchEvent(Object.assign(new Event("drop"), { dataTransfer: { types: ["Files"], items: [folder("first"), folder("second"), null].map(item) } }));
  });
  await page.select("#collection", "");
  await sees(page, "#audience", "Files go to Everybody");
  await page.evaluate(() => window.list());
  await sees(page, "#batch-count", "3 of 3 changes acknowledged");
  assert.deepEqual((await texts(page, "#writes .name")).sort(), ["first.txt from first in A", "loose.txt in A", "second.txt from second in A"]);
  for (const name of ["first", "second", "loose"]) await assert.rejects(library.command("get", `${name}.txt`));
});
