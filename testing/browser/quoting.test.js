// A quotation is the document's words, and Find finds what is there, in either layout.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chosenMatch, click, fill, linger, open, quoter, sees, select, settled, texts, until } from "./support/browser.js";
import { PDF, RULINGS, lengthened, slipPdf } from "./support/documents.js";
import { suite } from "./support/suite.js";

const documents = { [PDF]: RULINGS[PDF], "08-1.pdf": slipPdf(), "09-2.pdf": lengthened(slipPdf()) };
const { library, enter } = await suite(documents, ["--long-documents"]);
await library.index();

const LAYOUTS = { "original layout": ["08-1.pdf", ".textLayer"], "reflowed text": ["08-1.pdf", ".sheet"], "text of a long PDF": ["09-2.pdf", ".sheet"] };

async function openSlip([name, selector]) {
  const page = await enter();
  await open(page, name);
  await sees(page, "#details", name);
  if (name === "08-1.pdf" && selector === ".sheet") await click(page, "Reflow text");
  await sees(page, selector, "competent counsel");
  return page;
}

async function goTo(page, number) {
  await fill(page, "#page", `${number}`);
  await page.keyboard.press("Enter");
}

for (const [layout, [name, selector]] of Object.entries(LAYOUTS)) {
  test(`in the ${layout}, a sentence that crosses a page is quoted as it reads, and under the head that is printed`, async () => {
    const page = await openSlip([name, selector]);
    const quote = await quoter(page);
    await select(page, selector, "a plea offer", "counsel.");
    assert.equal(
      await quote(),
      "“a plea offer was made on a drug-distribution charge. It sometimes has consequences. A tenant is owed the effective assistance " +
        "of competent counsel.” Alder v. Reyes, No. 08-1, slip op. at 7–8 (Mar. 31, 2010) (footnote omitted) [pages 1–2 of the file]",
    );
    await goTo(page, 3);
    await sees(page, selector, "Four of us");
    for (const [from, to, remark] of [["That is our", "holding", ""], ["The fee", "tax", ""], ["Four of", "us", " (opinion of Holt, J.)"], ["strike", "Four", " (opinion not identified)"]]) {
      await sees(page, selector, from);
      await select(page, selector, from, to);
      assert.equal((await quote()).match(/2010\)(.*) \[/)[1], remark, from);
    }
  });

  test(`in the ${layout}, Find has a phrase that crosses a page, and one that only the index would match`, async () => {
    const page = await openSlip([name, selector]);
    await click(page, "Find");
    for (const [query, count, found] of [
      ["effective assistance of competent counsel", "1 of 1", /^effective assis-?tance ?of competent counsel$/],
      ["plea offers", "1 of 1 similar", /^plea offer$/],
      ["consequences. A tenant", "1 of 1", /^consequences\. A tenant$/],
      ["counsel of competence", "Not found", /^$/],
    ]) {
      await fill(page, "#find-query", query);
      await until(async () => found.test(await chosenMatch(page)) && `${await texts(page, "#find-count")}` === count, async () => `${query}: ${await chosenMatch(page)}`);
    }
  });
}

test("a drag may start and end on a citation, and selects just what it covers without opening the case", async () => {
  const page = await openSlip(LAYOUTS["original layout"]);
  const quote = await quoter(page);
  await sees(page, ".citation", "Reyes v. Alder");
  for (const [from, to, words] of [
    ["reflected in", "310 F. 3d", "reflected in Reyes v. Alder Court Housing LLC, 310 F. 3d"],
    ["Reyes v.", "plea offer", "Reyes v. Alder Court Housing LLC, 310 F. 3d 41 (2021), where a plea offer"],
    ["Reyes v.", "Alder Court", "Reyes v. Alder Court"],
  ]) {
    const [start, end] = await select(page, ".textLayer", from, to);
    await page.evaluate(() => getSelection().removeAllRanges());
    await page.mouse.move(...start);
    await page.mouse.down();
    await page.mouse.move(...end, { steps: 5 });
    await page.mouse.up();
    assert.equal((await quote()).match(/“(.*)”/)?.[1], words);
  }
  await linger();
  assert.deepEqual(await texts(page, "#title, #cases"), ["Alder v. Reyes"]);
});

test("a document that a search of the text has found opens at its phrase, or else at one of its words", async () => {
  const page = await enter();
  await settled(page);
  for (const [typed, found] of [['"plea offer"', "plea offer"], ["legislature waiver", "legislature"]]) {
    await fill(page, "#query", typed);
    await click(page, "Search the text");
    await sees(page, "#count", typed.startsWith('"') ? "Found in the text" : "Some or all of this is in the text");
    await page.click('[role=option][title="08-1.pdf"]');
    await until(async () => (await chosenMatch(page)) === found, () => chosenMatch(page));
  }
});

test("a search that a filter leaves empty names the filter", async () => {
  const page = await enter();
  await settled(page);
  await fill(page, "#years", "1999");
  await fill(page, "#query", "alder");
  await sees(page, "#count", "Nothing matches with Year set to 1999.");
});

test("Back returns to the same place sideways too", async () => {
  const page = await openSlip(LAYOUTS["original layout"]);
  for (let step = 0; step < 3; step++) await click(page, "Zoom in");
  await page.$eval("#sheets", (desk) => new Promise((done) => (desk.addEventListener("scroll", done), desk.scrollTo(333, 444))));
  await open(page, "reyes housing");
  await sees(page, ".textLayer", "We reverse");
  await click(page, "Back to");
  await sees(page, ".textLayer", "plea offer");
  const [left, top] = await page.$eval("#sheets", (desk) => [desk.scrollLeft, desk.scrollTop]);
  assert.ok(Math.abs(left - 333) < 3 && Math.abs(top - 444) < 3, `${left}, ${top}`);
});

test("a phone shows the year and labelled buttons, leaves most of its screen to the document, and prints a PDF's own pages", async () => {
  const page = await enter();
  await page.evaluate(() => void (window.print = () => (window.printed = true)));
  await page.setViewport({ width: 360, height: 740 });
  await open(page, "08-1.pdf");
  await sees(page, ".reflowed", "competent counsel");
  await sees(page, "#details", /^2010/);
  const sizes = (selector) => page.$$eval(selector, (all) => all.map((one) => Math.min(one.offsetWidth, one.offsetHeight)));
  assert.ok(Math.min(...(await sizes("#toolbar .button"))) >= 44 && Math.min(...(await sizes("#toolbar .button .wide"))) > 8);
  await click(page, "Print");
  await until(() => page.evaluate(() => window.printed));
  assert.equal((await page.$$("#paper img")).length, 4);
  await page.setViewport({ width: 740, height: 360 });
  await until(() => page.$eval("#sheets", (desk) => desk.clientHeight > 0.65 * 360), () => page.$eval("#sheets", (desk) => `${desk.clientHeight}`));
});

/** Runs in the page. Each write begins a second late. */
function slowClipboard() {
  const write = navigator.clipboard.writeText.bind(navigator.clipboard);
  navigator.clipboard.writeText = (text) => new Promise((wake) => setTimeout(wake, 1000)).then(() => write(text));
}

for (const isSlow of [false, true]) {
  test(`signing out empties the clipboard${isSlow ? ", also one that is slow" : ""}`, async () => {
    const page = await openSlip(LAYOUTS["original layout"]);
    await click(page, "Copy link");
    await sees(page, "#toast", "Link copied");
    const pasted = async () => {
      await page.evaluate(() => {
        const field = document.body.appendChild(document.createElement("input"));
        window.pasted = () => field.value;
        field.focus();
      });
      await page.keyboard.down("Control");
      await page.keyboard.press("v");
      await page.keyboard.up("Control");
      return page.evaluate(() => window.pasted());
    };
    assert.match(await pasted(), /08-1\.pdf/);
    if (isSlow) await page.evaluate(slowClipboard);
    await click(page, "Sign out");
    await sees(page, "#gate", "not signed in");
    assert.doesNotMatch(await pasted(), /08-1/);
  });
}
