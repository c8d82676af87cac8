// Following citations, going back and forward, and quoting.

import assert from "node:assert/strict";
import { existsSync, mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { assertAccessible, chosenMatch, click, fill, linger, lists, open, quoter, sees, select, settled, texts, until } from "./support/browser.js";
import { PDF, RULINGS, citingPdf, lengthened, scannedPdf } from "./support/documents.js";
import { suite } from "./support/suite.js";

const MEMO = "The duty to repair is settled. 12 F. 3d 7.";
// Writes do not settle here, so the page sends nothing by the clock.
const documents = { ...RULINGS, "23-5.pdf": citingPdf(), "memo.txt": MEMO, "exhibit.pdf": lengthened(scannedPdf()) };
const { library, browser, proxy, enter, retrievalsDuring } = await suite(documents, ["--long-documents", "--settling-ms", "0"]);
const dated = Object.keys(RULINGS).map((name) => `${name},${name === PDF ? "310 F.3d 41" : ""},${name.match(/_(\d{4})_/)[1]},${name.startsWith("Vance") ? "9th Cir." : ""}`);
writeFileSync(join(library.dir, "details.csv"), ["name,citations,date,court", ...dated].join("\n"));
await library.command("put", ...Object.keys(RULINGS).map((name) => join(library.dir, "documents", name)), "--details", join(library.dir, "details.csv"));

const isOpen = (page, title) => sees(page, "#announcer", new RegExp(`^${title}.* is open`));
const isAtPage = (page, number) => until(async () => (await page.$eval("#page", ({ value }) => value)) === `${number}`);
const scrolled = (page) => page.$eval("#sheets", (desk) => desk.scrollTop);
const go = (page, steps) => page.evaluate((steps) => history.go(steps), steps);
const sendsNothing = async (action) => assert.deepEqual((await proxy.during(async () => (await action(), linger()))).map(({ url }) => url), []);

async function openBrief(page, { at, isReflowed }) {
  await open(page, "ibarra holt");
  await isOpen(page, "Ibarra");
  if (isReflowed) await click(page, "Reflow text");
  await sees(page, isReflowed ? ".reflowed" : ".textLayer", "We reverse");
  // The page notes a place when it is told of the scrolling, and a reflowed text scrolls only once it is complete.
  await page.$eval("#sheets", (desk) => ((window.hasMoved = false), desk.addEventListener("scroll", () => (window.hasMoved ||= desk.scrollTop > 0))));
  await fill(page, "#page", `${at}`);
  await page.keyboard.press("Enter");
  await until(() => page.evaluate(() => window.hasMoved));
}

for (const isReflowed of [false, true]) {
  test(`in a PDF's ${isReflowed ? "reflowed text" : "pages"} a citation opens its case, and Back returns to the place and sends nothing`, async () => {
    const page = await enter();
    await settled(page);
    assert.equal(await retrievalsDuring(async () => (await openBrief(page, { at: 7, isReflowed }), sees(page, ".citation"))), 1);
    await page.$eval("#sheets", (desk) => (desk.scrollTop += 25));
    await assertAccessible(page);
    const place = await scrolled(page);
    await sendsNothing(async () => {
      await page.hover(".citation");
      await click(page, "Quagga v. Zebra", ".citation");
      await sees(page, "#cases", "does not list a case");
      await click(page, "Close");
      // A case of that name is there, but it is of another year.
      await click(page, "State v. Pruitt", ".citation");
      await sees(page, "#cases", "State v. Pruitt, 3 U.S. 9 (1950)");
      await assertAccessible(page);
      await click(page, "Close");
    });

    assert.equal(await retrievalsDuring(async () => (await click(page, "Reyes v. Alder", ".citation"), isOpen(page, "Reyes"))), 1);
    assert.deepEqual(await texts(page, "#unconfirmed"), []);
    await sendsNothing(async () => {
      await click(page, "Back to Ibarra v. Holt");
      await isOpen(page, "Ibarra");
      await until(async () => Math.abs((await scrolled(page)) - place) < 3, async () => `${await scrolled(page)} is not ${place}`);
      await go(page, 1);
      await isOpen(page, "Reyes");
      await go(page, -1);
      await isOpen(page, "Ibarra");
    });
    await click(page, "Vance v. Old Mill", ".citation");
    await isOpen(page, "Vance");
    await sees(page, "#unconfirmed", "Citation not confirmed");
    await go(page, -2);
    await sees(page, "#welcome", "No server learns");
  });
}

test("what cites a case, and the case behind a bare citation, take a search that only a button starts", async () => {
  await library.index();
  const page = await enter();
  await settled(page);
  await open(page, "memo");
  await isOpen(page, "memo");
  await sendsNothing(async () => (await click(page, "12 F.3d 7", ".citation"), sees(page, "#cases", "does not list a case")));
  await click(page, "Look in the library’s text");
  await click(page, "Vance v. Old Mill");
  await isOpen(page, "Vance");
  await sees(page, "#inferred", "Citation inferred");
  await click(page, "Cited by");
  await sees(page, "#cases-list", "Ibarra v. Holt");
  await assertAccessible(page);
  await click(page, "Ibarra v. Holt");
  await isOpen(page, "Ibarra");
  await until(async () => (await chosenMatch(page)).startsWith("Vance v."), () => chosenMatch(page));
  await isAtPage(page, 7);
  await sendsNothing(async () => (await go(page, -1), sees(page, "#cases-list", "Ibarra v. Holt")));
});

test("reopening keeps the page, and neither a closed document nor a reload leaves anything to go back to", async () => {
  const page = await enter();
  await openBrief(page, { at: 9 });
  await open(page, "lindqvist");
  await isOpen(page, "Lindqvist");
  await open(page, "ibarra");
  await isOpen(page, "Ibarra");
  await isAtPage(page, 9);

  await click(page, "Close the document");
  await go(page, -1);
  await isOpen(page, "Lindqvist");
  await go(page, 1);
  await sees(page, "#welcome", "No server learns");
  await page.reload();
  assert.equal(await retrievalsDuring(() => go(page, -1)), 0);
  assert.deepEqual(await texts(page, "#title"), []);
});

test("a quotation is one clean run of words, with the citation, the page, and whose opinion it is", async () => {
  const page = await enter();
  const press = await quoter(page);
  const quote = async (selector) => {
    await sees(page, selector, "We reverse");
    await select(page, selector, "The trial", "judgment");
    return press();
  };
  const expected = "“The trial court entered judgment” Ibarra v. Holt, No. 23-5 (Mar. 21, 2024) (Holt, J., dissenting) [page 11 of the file; name guessed]";
  await openBrief(page, { at: 11 });
  assert.equal(await quote('[data-page-number="11"] .textLayer'), expected);
  await click(page, "Reflow text");
  assert.equal(await quote('.sheet[data-page="11"]'), expected);
  await isAtPage(page, 11);
});

test("a text of nothing but citations, or of countless lines, makes a bounded number of elements", async () => {
  await library.put("many-citations.txt", `${"1 F. 1, ".repeat(400)}\n`.repeat(250));
  await library.put("many-lines.txt", "a\n".repeat(400_000));
  const page = await enter();
  for (const name of ["many-citations", "many-lines"]) {
    await lists(page, name, `${name}.txt`);
    await page.keyboard.press("Enter");
    await isOpen(page, name);
    assert.ok((await page.$eval("#sheets", (desk) => desk.querySelectorAll("*").length)) < 6000);
  }
});

test("Enter with nothing listed sends nothing, and leads to the search of the text", async () => {
  const page = await enter();
  await settled(page);
  await sendsNothing(() => open(page, "quagga habitat"));
  assert.equal(await page.evaluate(() => document.activeElement.id), "in-text");
});

test("nor does it when the list was already empty, and the key is still down as the focus moves", async () => {
  const page = await enter();
  await settled(page);
  await fill(page, "#query", "quagga habitat");
  await sees(page, "#count", "Nothing matches");
  await linger();
  await sendsNothing(() => page.keyboard.press("Enter"));
  assert.equal(await page.evaluate(() => document.activeElement.id), "in-text");
});

test("a file whose name is only a number is saved under its title", async () => {
  const page = await enter();
  await open(page, "ibarra holt");
  await click(page, "Save");
  await until(() => existsSync(join(browser.downloads, "Ibarra v. Holt (2024).pdf")));
});

test("a long scan does not open as its stamp, and on a phone its pages are shown since there is no text", async () => {
  const page = await enter();
  await page.setViewport({ width: 390, height: 700 });
  assert.equal(await retrievalsDuring(async () => (await open(page, "exhibit"), sees(page, ".notice", "It is a scan"))), 1);
  assert.deepEqual(await texts(page, "#seal"), []);
  await click(page, "Get the whole document");
  await sees(page, ".textLayer", "Filed 03/21/19");
  await sees(page, "#no-text", "is a scan");
});

test("what cites a case says how many documents it could not search", async () => {
  const folder = join(library.dir, "notes");
  mkdirSync(folder);
  writeFileSync(join(folder, "note.txt"), MEMO);
  await library.index();
  await library.command("put", folder);
  const page = await enter(undefined, { isNew: true });
  await open(page, "lindqvist");
  await isOpen(page, "Lindqvist");
  await click(page, "Cited by");
  await sees(page, "#cases-detail", "Not searched until the index is updated: 1 new document");
});
