// Searching a large library, of which the page holds no listing. Writes do not settle, so nothing is sent by the clock.

import assert from "node:assert/strict";
import { test } from "node:test";
import { click, fill, linger, sees, settled } from "./support/browser.js";
import { choose, clerk, find } from "./support/clerk.js";
import { lengthened, rulingPdf } from "./support/documents.js";
import { spoilIf } from "./support/openings.js";
import { suite } from "./support/suite.js";

const CAPTION = "SUPREME COURT OF THE UNITED STATES\nLAFLER v. COOPER\nNo. 10-209\nDecided March 21, 2012\n\n";
const DOCUMENTS = {
  ...Object.fromEntries(Array.from({ length: 15 }, (_, at) => [`lease-${at}.txt`, "A notice of eviction."])),
  "lafler.txt": `${CAPTION}A plea bargain calls for counsel.`,
  "okafor.pdf": lengthened(rulingPdf("Okafor v. Quill", "18-1172")),
  "brief.txt": "His plea was no bargain. See Lafler v. Cooper, 566 U. S. 156 (2012). He was deported.",
};
const { library, enter, proxy } = await suite(DOCUMENTS, ["--settling-ms", "0", "--large-from", "0"]);
await library.index();

const listed = (page) => page.$$eval("[role=option]", (options) => options.map(({ title }) => title));

async function search(page, typed, outcome) {
  await fill(page, "#query", typed);
  await page.keyboard.press("Enter");
  await sees(page, "#count", outcome);
}

test("typing sends nothing, Enter searches, and a result opens and shows what cites it", async () => {
  const page = await enter();
  await settled(page);
  assert.deepEqual(await proxy.during(async () => (await fill(page, "#query", "Lafler"), linger())), []);
  await sees(page, "#count", "press Enter");

  await search(page, "lease", "Cut short");
  assert.equal((await listed(page)).length, 12);
  await click(page, "Show more");
  await sees(page, "#count", "15 documents found");
  assert.equal(new Set(await listed(page)).size, 15);

  await fill(page, "#query", "deportation");
  await click(page, "Search the text");
  await sees(page, "#count", "text of 1 document");

  await search(page, "Lafler v. Cooper", "1 document found");
  await page.keyboard.press("Enter");
  await sees(page, "main", "calls for counsel");
  await sees(page, "#title", "Cooper");
  await click(page, "Cited by");
  await sees(page, "#cases-list", "brief");
});

test("a document that was replaced since it was indexed is not shown under its old details", async () => {
  const page = await enter();
  await settled(page);
  await search(page, "lease-14.txt", "1 document found");
  await library.put("lease-14.txt", "A notice of dismissal");
  await page.keyboard.press("Enter");
  await sees(page, "#caution", "only this document’s name is shown");
});

test("another upload that takes the name of a long PDF's text is not shown as that", async () => {
  const page = await enter();
  await settled(page);
  await search(page, "okafor.pdf", "found");
  await page.keyboard.press("Enter");
  await sees(page, "#details", "okafor.pdf.txt");
  assert.ok(await page.$eval("#caution", ({ hidden }) => hidden));
  await library.command("rm", "okafor.pdf.txt");
  await library.put("okafor.pdf.txt", "Somebody's notes.");
  await page.click("[role=option][title='okafor.pdf']");
  await sees(page, "#caution", "not the PDF’s own text");
});

test("a search sends the same whether it finds much, nothing, or answers that do not verify", async () => {
  const page = await enter(library.page("reader"), { isNew: true, isPatient: true });
  await search(page, "brief", "1 document found");
  const records = [];
  for (const [typed, outcome] of [["lease", "Cut short"], ["quagga", "Nothing matches"], ["lafler", "was not searched"]]) {
    proxy.meddle = spoilIf(outcome.includes("not searched"));
    const sent = await proxy.during(async () => (await search(page, typed, outcome), linger()));
    records.push(sent.filter(({ isRetrieval }) => isRetrieval).length);
  }
  assert.ok(records[0] > 9);
  assert.deepEqual(records, Array(3).fill(records[0]));
});

test("Enter that is pressed before the page has started searches once it has", async () => {
  let resolve;
  const promise = new Promise((release) => (resolve = release));
  proxy.meddle = ({ url }) => (url.endsWith("reader.wasm") ? promise : undefined);
  const page = await enter(library.page("reader"), { isNew: true });
  await fill(page, "#query", "brief");
  await page.keyboard.press("Enter");
  resolve();
  await sees(page, "#count", "1 document found");
});

test("a document that the index does not have yet is recognised, and replaced only on request", async () => {
  const { stored, file, enterToWrite } = clerk(library, enter);
  await library.put("fresh.txt", "a colleague's");
  await library.put("lease-3.txt", "a colleague's");
  const page = await enterToWrite();
  await choose(page, "Choose files", [file("same/fresh.txt", "a colleague's"), file("fresh.txt", "mine")]);
  await sees(page, "#writes li", "Already there, byte for byte");
  await sees(page, "#writes li", "taken by a document that the index cannot describe yet");
  await click(page, "Replace it");
  await sees(page, "#replacing", "details will be dropped");
  await click(page, "Replace");
  await sees(page, "#writes li", "Replaced. Acknowledged");
  assert.equal(await stored("fresh.txt"), "mine");

  // Her own correction is newer than the index too, so a second form would lack it.
  await find(page, "lafler.txt");
  await page.focus("#change-query");
  await page.keyboard.press("Enter");
  await click(page, "Correct lafler.txt");
  await sees(page, "#correcting");
  await fill(page, "#correct-custom", "Matter: 24-117");
  await click(page, "Save");
  await sees(page, "#writes li", "Corrected. Acknowledged");
  await click(page, "Correct lafler.txt");
  await sees(page, "#writes li", "Not changed: its details could not be looked up");

  await find(page, "lease-3.txt");
  await page.focus("#change-query");
  await page.keyboard.press("Enter");
  await click(page, "Delete lease-3.txt");
  await click(page, "Delete");
  await sees(page, "#writes li", "Not deleted: it has been changed since you looked");
  await click(page, "Delete it");
  await click(page, "Delete");
  await sees(page, "#writes li", "Deleted. Acknowledged");
});

test("a colleague's version is not replaced unannounced by whoever has offered an earlier one", async () => {
  const { stored, file, enterToWrite } = clerk(library, enter);
  await library.put("draft.txt", "the first");
  const page = await enterToWrite();
  await choose(page, "Choose files", [file("same/draft.txt", "the first")]);
  await sees(page, "#writes li", "Already there, byte for byte");
  await library.put("draft.txt", "the colleague's").then(() => library.index());
  await choose(page, "Choose files", [file("draft.txt", "the first, edited")]);
  for (const [outcome, held] of [["changed since you looked", "the colleague's"], ["Replaced. Acknowledged", "the first, edited"]]) {
    await click(page, "Replace it");
    await sees(page, "#writes li", outcome);
    assert.equal(await stored("draft.txt"), held);
  }
});

test("a colleague's version is not deleted by whoever last opened an earlier one", async () => {
  await library.put("offer.txt", "the first");
  const page = await enter(library.page("writer"), { isNew: true });
  await settled(page);
  for (const [shown, outcome] of [["the first", "changed since you looked at it in the Library"], ["the other", "Deleted. Acknowledged"]]) {
    await page.evaluate(() => void (location.hash = "#document=offer.txt"));
    await sees(page, ".sheet", shown);
    if (shown === "the first") await library.put("offer.txt", "the other").then(() => library.index());
    await click(page, "Add or delete");
    await find(page, "offer.txt");
    await page.focus("#change-query");
    await page.keyboard.press("Enter");
    await click(page, "Delete offer.txt");
    await click(page, "Delete", "#confirm button");
    await sees(page, "#writes li", outcome);
  }
});

test("a search for a cited case, or for a document to change, says that new documents were not searched", async () => {
  await library.put("unindexed.txt", "Stored since the index was made.");
  const page = await enter(library.page("writer"), { isNew: true });
  await search(page, "brief", "1 document found");
  await page.keyboard.press("Enter");
  await click(page, "Lafler v. Cooper", ".citation");
  await click(page, "Find it in the library");
  await sees(page, "#cases-detail", "Not searched until the index is updated");
  await page.click("#cases-close");

  await click(page, "Add or delete");
  await fill(page, "#change-query", "unindexed");
  await page.keyboard.press("Enter");
  await sees(page, "#change-count", /^Nothing matches.*Not searched until the index is updated/);
});
