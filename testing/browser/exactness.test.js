// What is quoted, linked and marked is what the document has, across its footnotes and the ends of its lines and pages.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chosenMatch, click, fill, isFirefox, open, quoter, sees, select, texts, until } from "./support/browser.js";
import { hebrewPdf, printed } from "./support/documents.js";
import { suite } from "./support/suite.js";

const BARBER = `          Cite as: 560 U. S. ____ (2010)          1

               Opinion of the Court

SUPREME COURT OF THE UNITED STATES

No. 09-52

T. BARBER, PETITIONER v. STEVEN FRANK HOLT

ON WRIT OF CERTIORARI TO THE DISTRICT OF COLUMBIA
COURT OF APPEALS
[May 24, 2010]

An officer of ICE took a phone and more than $5,100.1
It is the most important part 2—of two as-
applied challenges, as in Alder Grove City v.
——————
  1 The police had no warrant.
  2 The law has changed its nomenclature.
\f2               BARBER v. HOLT

               Opinion of the Court

Reyes, 555 U. S. ___ (2009). The price is for the fact-
finder. Such notices were rarely issued
\f          Cite as: 560 U. S. ____ (2010)          3

                   the
          Opinion of S   Court
                    CALIA, J.

until modern times.
`;
const ALDER = "SUPREME COURT OF THE UNITED STATES\n\nALDER GROVE CITY, UTAH v. MARIA REYES\n\nNo. 07-6. Decided February 25, 2009\n\nWe reverse the judgment below.";
const HEBREW = "השוכר שילם 5,100 שקלים לבעל הבית.";
const { library, enter } = await suite({ "barber.txt": BARBER, "print.pdf": printed(BARBER), "alder.txt": ALDER, "lease.pdf": hebrewPdf(HEBREW) });
await library.index();

const LAYOUTS = { "a reflowed text": ["barber.txt", ".sheet"], "a text's own lines": ["barber.txt", ".sheet pre"], "a PDF's pages": ["print.pdf", ".textLayer"] };
const isOpen = (page, title) => sees(page, "#announcer", new RegExp(`^${title}.* is open`));
const marked = (page) => page.evaluate(() => [...(CSS.highlights.get("match") ?? [])].map(String));

async function openBarber([name, selector], page) {
  page ??= await enter();
  await open(page, name);
  await isOpen(page, "Barber");
  if (selector.endsWith("pre")) await click(page, "Original layout");
  await sees(page, selector, "rarely issued");
  return page;
}

for (const [layout, [name, selector]] of Object.entries(LAYOUTS)) {
  test(`in ${layout}, a quotation has the figures, the hyphens, the name, the day and the note`, async () => {
    const page = await openBarber([name, selector]);
    const press = await quoter(page);
    const quote = async (from, to) => (await select(page, selector, from, to), press());
    assert.equal(
      await quote("more than", "challenges"),
      "“more than $5,100. It is the most important part—of two as-applied challenges” Barber v. Holt, No. 09-52, slip op. at 1 (U.S. May 24, 2010) (footnotes omitted) [page 1 of the file]",
    );
    assert.equal(await quote("The law", "nomenclature"), "“The law has changed its nomenclature” Barber v. Holt, No. 09-52, slip op. at 1 n.2 (U.S. May 24, 2010) [page 1 of the file]");
    assert.match(await quote("The price", "finder."), /^“The price is for the fact\[-\?\]finder\.”/);
    await fill(page, "#page", "3");
    await page.keyboard.press("Enter");
    await sees(page, selector, "modern times");
    assert.match(await quote("rarely", "times."), /^“rarely issued until modern times\.”/);
  });

  test(`in ${layout}, a citation across a page's end leads to its case from either side`, async () => {
    const page = await openBarber([name, selector]);
    assert.deepEqual((await texts(page, ".citation")).map((text) => text.trim()), ["Alder Grove City v.", "Reyes, 555 U. S. ___"]);
    for (const side of [0, 1]) {
      await page.$$eval(".citation", (all, side) => all[side].click(), side);
      await sees(page, "#cases-title", "Alder Grove City v. Reyes (2009)");
      assert.deepEqual(await texts(page, "#cases-list .title"), ["Alder Grove City, Utah v. Maria Reyes"]);
      await click(page, "Close");
    }
  });
}

test("a row of Cited by opens at the citation, though that shortens the title", async () => {
  const page = await enter();
  await open(page, "alder.txt");
  await isOpen(page, "Alder");
  await click(page, "Cited by");
  await click(page, "Barber v. Holt");
  await until(async () => /^Alder Grove City v\. ?Reyes$/.test(await chosenMatch(page)), () => chosenMatch(page));
});

test("a result of a search of the text has the search's words marked, each as a word", async () => {
  const page = await enter();
  await sees(page, "#count", "in the library");
  for (const [typed, words] of [["ICE", ["ICE"]], ["can police take a phone without a warrant", ["phone", "police", "warrant"]], ["556 U.S. 662 modern", ["modern"]]]) {
    await fill(page, "#query", typed);
    await sees(page, "#count", /^(?!.*in the text of)/);
    await click(page, "Search the text");
    await sees(page, "#count", "in the text of");
    await page.click('[role=option][title="barber.txt"]');
    await until(async () => `${await marked(page)}` === `${words}`, async () => `${typed}: ${await marked(page)}`);
  }
});

test("Back brings back what Find had, unless it was closed", async () => {
  const page = await openBarber(LAYOUTS["a reflowed text"]);
  const leaveAndReturn = async () => (await open(page, "alder.txt"), await isOpen(page, "Alder"), await click(page, "Back to"), isOpen(page, "Barber"));
  await click(page, "Find");
  await fill(page, "#find-query", "ice");
  await sees(page, "#find-count", "1 of 5");
  await click(page, "Next match");
  await leaveAndReturn();
  assert.deepEqual([await texts(page, "#find-count"), await chosenMatch(page)], [["2 of 5"], "ICE"]);
  await page.click("#find-close");
  await leaveAndReturn();
  assert.deepEqual([await texts(page, "#finding"), await marked(page)], [[], []]);
});

test("a year that cannot be read lists nothing", async () => {
  const page = await enter();
  await sees(page, "#count", "in the library");
  await fill(page, "#years", "2010-12");
  await sees(page, "#count", "Write a year as");
  await until(async () => (await texts(page, "[role=option]")).length === 0);
});

test("words that run from right to left are quoted from a PDF as they are read, and are selected where they are printed", async () => {
  const page = await enter();
  await open(page, "lease.pdf");
  await sees(page, ".textLayer", "5,100");
  const quote = await quoter(page);
  const [[first]] = await select(page, ".textLayer", "השוכר", "השוכר");
  const [[last]] = await select(page, ".textLayer", "הבית", "הבית");
  const [left, width] = await page.$eval(".page", (sheet) => [sheet.getBoundingClientRect().left, sheet.offsetWidth]);
  const letterAt = (x) => Math.round((((x - left) / width) * 612 - 90) / 7.2);
  assert.deepEqual([first, last].map(letterAt), [HEBREW.length - 1, 4]);
  await select(page, ".textLayer", "השוכר", ".");
  assert.equal((await quote()).match(/“(.*)”/)[1], HEBREW);
});

test("on a phone, a finger can hit the heading's buttons, select a word and quote it", async () => {
  const page = await enter();
  await page.setViewport({ width: 390, height: 800, hasTouch: true });
  await openBarber(LAYOUTS["a reflowed text"], page);
  const sides = await page.$$eval("#cited-by, #close", (all) => all.flatMap((one) => [one.offsetWidth, one.offsetHeight]));
  assert.ok(Math.min(...sides) >= 44, `${sides}`);
  await quoter(page);
  await page.$eval(".block-note", (note) => note.scrollIntoView({ block: "center" }));
  const [[x, y]] = await select(page, ".sheet", "nomenclature", "nomenclature");
  // Firefox can be sent touches, but makes no long press of them.
  if (!isFirefox) {
    await page.evaluate(() => getSelection().removeAllRanges());
    // Nor does Chromium, but from a mouse that stands in for a finger. It may never confirm such a mouse's events.
    const session = await page.createCDPSession();
    const finger = (type) => void session.send("Input.dispatchMouseEvent", { type, x: x + 20, y, button: "left", clickCount: 1 }).catch(() => {});
    await session.send("Emulation.setEmitTouchEventsForMouse", { enabled: true, configuration: "mobile" });
    finger("mousePressed");
    await until(() => page.evaluate(() => !getSelection().isCollapsed));
    finger("mouseReleased");
    await session.send("Emulation.setEmitTouchEventsForMouse", { enabled: false });
  }
  await page.tap("#quote");
  await until(() => page.evaluate(() => "copied" in window));
  assert.match(await page.evaluate(() => window.copied), /^“nomenclature” Barber v\. Holt, .* at 1 n\.2 /);
});
