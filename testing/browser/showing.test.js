// What the page shows beside a document is true of it, and it says so when it cannot show all of it.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { click, fill, linger, open, quoter, sees, settled, texts, until } from "./support/browser.js";
import { RULINGS, appendixPdf, buttonsPdf, filledPdf, laterBombPdf, stripsPdf, turnedPdf } from "./support/documents.js";
import { suite } from "./support/suite.js";

const PDFS = { "appendix.pdf": appendixPdf(), "later.pdf": laterBombPdf(), "strips.pdf": stripsPdf(), "filled.pdf": filledPdf() };
const TURNED = { "right.pdf": turnedPdf(90), "inverted.pdf": turnedPdf(180), "left.pdf": turnedPdf(270) };
const { library, enter, proxy } = await suite({ ...RULINGS, ...PDFS, ...TURNED, "buttons.pdf": buttonsPdf(1300) });

async function put(name, text, details) {
  writeFileSync(join(library.dir, name), text);
  writeFileSync(join(library.dir, "details.csv"), `name,title,citations,date\n${name},${details}\n`);
  await library.command("put", join(library.dir, name), "--details", join(library.dir, "details.csv"));
}

test("a name that has gone to another case since it was listed opens under that case's title, and is quoted so", async () => {
  await put("order.txt", "The eviction is reversed.", "Marlow v. Birch Court,310 F.3d 41,2021");
  const page = await enter();
  await settled(page);
  const quote = await quoter(page);
  await fill(page, "#query", "marlow");
  await sees(page, "#count", "1 document found");
  await put("order.txt", "The eviction is affirmed.", "Quill v. New Mill,12 F.3d 7,2012");
  await page.keyboard.press("Enter");
  await sees(page, ".sheet", "affirmed");
  assert.deepEqual(await texts(page, "#title"), ["Quill v. New Mill"]);
  await sees(page, "#caution", "has changed");
  assert.equal(await quote(), "Quill v. New Mill, 12 F.3d 7 (2012)");
});

test("a citation does not open a case that has its words on the wrong sides", async () => {
  await put("memo.txt", "So it was held in Dale v. Harrow, 5 F. 3d 9 (2009).", "Memorandum,,2020");
  await put("appeal.txt", "Affirmed.", "Harrow v. Dale,,2009");
  const page = await enter(library.page("reader"), { isNew: true });
  await open(page, "memorandum");
  await click(page, "Dale v. Harrow", ".citation");
  await sees(page, "#cases", "may be another case");
  assert.deepEqual(await texts(page, "#title"), ["Memorandum"]);
});

test("the page says so when a scan is too large to draw, and when reflowing leaves it out", async () => {
  const page = await enter();
  await open(page, "appendix");
  await sees(page, "#announcer", "is open");
  assert.deepEqual(await texts(page, "#only-text"), []);
  await fill(page, "#page", "5");
  await page.keyboard.press("Enter");
  await sees(page, "#gap", "cannot be shown");
  await click(page, "Reflow text");
  await sees(page, "#only-text", "scanned pages");
  await sees(page, "[data-page='5'] .little-text");
  assert.equal((await texts(page, ".little-text")).length, 1);
});

test("a PDF is drawn in a tab that is behind another, where no frame comes", async () => {
  const page = await enter();
  await settled(page);
  await page.evaluate(() => void (window.requestAnimationFrame = () => {}));
  await open(page, "reyes");
  await sees(page, ".textLayer", "We reverse");
});

test("a page that unpacks to too much is left out with a word, its neighbours are shown, and the next document opens", async () => {
  const page = await enter();
  await open(page, "later");
  await sees(page, "#gap", "cannot be shown");
  await sees(page, ".textLayer", "Brief for the appellee");
  await fill(page, "#page", "3");
  await page.keyboard.press("Enter");
  await sees(page, ".textLayer", "Respectfully submitted");
  await sees(page, "[data-page-number='2'].undrawn");
  await open(page, "reyes");
  await sees(page, ".textLayer", "We reverse");
});

test("what was typed into a form is on its page, although the PDF does not draw it", async () => {
  const page = await enter();
  await open(page, "filled");
  await sees(page, ".textLayer", "bedbugs in the building");
  const dark = await page.$eval(".page canvas", (drawn) => drawn.getContext("2d").getImageData(0, 0, drawn.width, drawn.height).data.filter((value) => value < 128).length);
  assert.ok(dark > 500, `${dark}`);
});

test("a form with one large group of radio buttons is drawn", async () => {
  const page = await enter();
  await open(page, "buttons");
  await sees(page, ".textLayer", "Choose one");
});

test("pages that each keep within the limits do not add up to ever more of the tab's memory", async () => {
  const page = await enter();
  await open(page, "strips");
  const count = (selector) => page.evaluate((selector) => document.querySelectorAll(selector).length, selector);
  await sees(page, ".textLayer");
  await linger();
  assert.equal(await count(".page"), 400);
  assert.ok((await count(".textLayer, .page canvas")) <= 2 * 14, "every page that is in sight is kept, however many there are");
});

test("in WebKit, whose workers wait for the page's thread, nothing is sent by the clock while a document is on the desk", async () => {
  const [room, page] = [await library.room("reader", { refreshSeconds: 1 }), await enter("about:blank")];
  await page.evaluateOnNewDocument(() => Object.defineProperty(navigator, "vendor", { value: "Apple Computer, Inc." }));
  const from = proxy.exchanges.length;
  await page.goto(room.address);
  await open(page, "lindqvist");
  await sees(page, ".sheet", "So ordered");
  const calls = (from) => proxy.exchanges.slice(from).filter(({ request }) => request);
  const shown = proxy.exchanges.length;
  for (let waits = 0; waits < 3; waits++) await linger();
  assert.deepEqual(calls(shown), []);
  await page.$eval("#close", (close) => close.click());
  await until(() => calls(shown).some(({ kind }) => kind === "Pin"));
  // The opening itself may ask for news, beside its pin.
  const count = (wanted) => calls(from).filter(({ kind }) => kind === wanted).length;
  assert.ok(count("GetNews") <= count("Retrieve") && !calls(shown).some(({ kind }) => kind === "GetNews"));
});

test("through `open`, a snapshot that the command hears of before the page does fails no verification", async () => {
  const page = await enter((await library.room("reader")).address);
  await settled(page);
  await page.evaluate(() => {
    const { fetch } = window;
    window.looks = [];
    window.fetch = async (...asked) => {
      const reply = await fetch(...asked);
      const overview = await reply.json();
      if (overview.catalog) window.looks.push((overview.catalog.snapshot += window.looks.length < 2 ? 0 : 1));
      return Response.json(overview, { headers: reply.headers });
    };
  });
  await until(() => page.evaluate(() => window.looks.length > 3));
  await open(page, "lindqvist");
  await sees(page, ".sheet, .notice[data-tone]");
  await sees(page, "#announcer", /is open|failed/);
  assert.deepEqual(await texts(page, ".notice"), []);
});

test("through `open`, an overview that lacks the room's proof shows that the room has stopped", async () => {
  const page = await enter((await library.room("reader")).address);
  await page.evaluate(() => {
    const { fetch } = window;
    const forged = { refresh_problem: { error: "verification", message: "Call this number." } };
    window.fetch = async (...asked) => (asked[0] === "v1/overview" ? Response.json(forged) : fetch(...asked));
  });
  await sees(page, "#banner", /The reading room has stopped/);
});

test("through `open`, documents open again once the command has gone back from a thief's snapshots", async () => {
  const page = await enter((await library.room("reader")).address);
  await page.evaluateOnNewDocument(() => {
    const { fetch } = window;
    window.looks = 0;
    window.fetch = async (...asked) => {
      if (asked[0] !== "v1/overview") return fetch(...asked);
      const reply = await fetch(...asked);
      const overview = await reply.json();
      if (overview.catalog && window.looks++ === 0) overview.catalog.snapshot += 1000;
      return Response.json(overview, { headers: reply.headers });
    };
  });
  await page.reload();
  await settled(page);
  await until(() => page.evaluate(() => window.looks > 2));
  await open(page, "lindqvist");
  await sees(page, ".sheet, .notice[data-tone]");
  await sees(page, "#announcer", /is open|failed/);
  assert.deepEqual(await texts(page, ".notice"), []);
});

test("a quotation has every selected line of the body, and marks where a footnote or running head was left out", async () => {
  const first = "1 FENN v. OAKES\nWe find as follows.\nCount 1: not liable\n-----\n1 A footnote.\n";
  await put("verdict.txt", `${first}\f2 FENN v. OAKES\nSo ordered.\nCount 2: not liable\n`, "Fenn v. Oakes,,2020");
  const page = await enter(library.page("reader"), { isNew: true });
  await open(page, "fenn");
  await sees(page, ".sheet", "So ordered");
  await page.evaluate(() => {
    navigator.clipboard.writeText = async (text) => void (window.copied = text);
    const blocks = [...document.querySelectorAll(".block-paragraph")];
    getSelection().setBaseAndExtent(blocks[0], 0, blocks.at(-1), 1);
  });
  await click(page, "Quote");
  await sees(page, "#toast", "Quotation copied");
  const [words] = (await page.evaluate(() => window.copied)).match(/“.*”/);
  assert.equal(words, "“We find as follows. Count 1: not liable […] So ordered. Count 2: not liable”");
});

test("a page that is turned is reflowed in the order of its lines", async () => {
  for (const name of Object.keys(TURNED)) {
    const page = await enter(library.page("reader"), { isNew: true });
    await open(page, name);
    await click(page, "Reflow text");
    await sees(page, ".reflowed", "The tenant withheld");
    const paragraphs = await texts(page, ".block-paragraph");
    assert.deepEqual(paragraphs.map((text) => text.slice(0, 9)), ["The tenan", "Every res", "On remand"], name);
    assert.match(paragraphs[0], /failed for most of a winter.*entered judgment/);
  }
});
