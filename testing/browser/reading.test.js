import assert from "node:assert/strict";
import { existsSync, readFileSync, readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { assertAccessible, chosenMatch, click, fill, lists, open, sees, texts, until } from "./support/browser.js";
import { PDF, RULINGS, TEXT, demandingPdf, hyphenatedPdf, rulingPdf } from "./support/documents.js";
import { run } from "./support/library.js";
import { suite } from "./support/suite.js";

const others = {
  "archive.zip": Buffer.from([80, 75, 3, 4, 0, 255]),
  "blank.txt": "",
  "old.txt": Buffer.from("Peña § 4", "latin1"),
  "demanding.pdf": demandingPdf(),
};
const { library, browser, enter, retrievalsDuring } = await suite({ ...RULINGS, ...others }, ["--documents", "70", "--case-names"]);
const value = (page, selector) => page.$eval(selector, (field) => field.value);
const focused = (page) => page.evaluate(() => document.activeElement.id);

test("search forgives word order, punctuation and typos, and marks what is only a near miss", async () => {
  const page = await enter();
  await sees(page, "#count", "86 documents in the library");
  await assertAccessible(page);
  const typings = { "alder reyes": 0, "20-418": 0, "Reyse vs. Adler Court": 1, "No. 20418": 0, "Reyes v. Alder, No. 20-419": 1 };
  for (const [typed, marks] of Object.entries(typings)) {
    await fill(page, "#query", "quagga");
    await sees(page, "#count", "Nothing matches");
    await fill(page, "#query", typed);
    await sees(page, "#result-0", "Reyes v. Alder Court Housing LLC");
    await until(async () => (await texts(page, "#result-0 .near")).length === marks, () => typed);
  }
  await assertAccessible(page);
});

test("results come page by page and by court and year, as the command gives them, and a citation finds its case", async () => {
  const [page, room] = [await enter(), await library.room("reader")];
  await until(async () => (await fetch(`${room.address}v1/search`)).ok);
  const command = async (query) => (await (await fetch(`${room.address}v1/search?limit=999&${new URLSearchParams(query)}`)).json()).documents;
  const lists = async (documents) => {
    const names = () => page.$$eval("[role=option]", (options) => options.map(({ title }) => title).join());
    await until(async () => (await names()) === documents.map(({ name }) => name).join(), names);
  };
  const all = await command({});
  await click(page, "Show more (56 left)");
  await click(page, "Show more (26 left)");
  await lists(all);
  assert.deepEqual(await texts(page, "#more"), []);

  const { court, date, citations, title } = all.find(({ citations, court, date }) => citations && court && date);
  await fill(page, "#court", court);
  await lists(await command({ court }));
  await fill(page, "#years", date.slice(0, 4));
  await lists(await command({ court, year: date.slice(0, 4) }));
  await fill(page, "#years", "soon");
  await sees(page, "#count", "Write a year as");
  await page.focus("#query");
  await page.keyboard.press("Escape");
  await sees(page, "#count", "in the library");
  await fill(page, "#query", `${title}, ${citations[0]} (${date.slice(0, 4)})`);
  await sees(page, "#count", "1 document found");
  for (const shown of [title, citations[0], court]) await sees(page, "#result-0", shown);
});

test("a PDF is drawn, can be read aloud and copied, and says where it was verified", async () => {
  const page = await enter();
  await open(page, "reyes alder");
  await sees(page, ".textLayer", /hearing her defence\. We reverse\./);
  const inked = await page.$eval(".page canvas", (drawn) => {
    const { data } = drawn.getContext("2d").getImageData(0, 0, drawn.width, drawn.height);
    return data.filter((value) => value < 128).length / data.length;
  });
  assert.ok(inked > 0.005 && inked < 0.2, `${inked} of the page is dark`);
  assert.equal(await page.$eval(".textLayer span", (span) => span.closest("[aria-hidden=true], [inert]")), null);
  await page.$eval(".textLayer", (layer) => (layer.focus(), getSelection().selectAllChildren(layer)));
  await shortcut(page, "c");
  await page.evaluate(() => addEventListener("paste", ({ clipboardData }) => (window.pasted = clipboardData.getData("text"))));
  await page.focus("#court");
  await shortcut(page, "v");
  assert.match(await page.evaluate(() => window.pasted), /failed for most\s+of a winter/);

  const { snapshot } = JSON.parse(await library.command("status", "--json"));
  await sees(page, "#seal", `Verified at snapshot ${snapshot}. No server can tell which document this was.`);
  await click(page, "Why?", "span");
  await sees(page, "#seal p", "Any four servers that compare notes see only noise");
  await sees(page, "#seal .for-tests", "this is a test library");
  await assertAccessible(page);
});

async function shortcut(page, key) {
  await page.keyboard.down("Control");
  await page.keyboard.press(key);
  await page.keyboard.up("Control");
}

test("a PDF that needs a character map shows its words", async () => {
  const page = await enter();
  await open(page, "demanding");
  await sees(page, ".textLayer", /判決.*demanding/);
});

test("a text is shown exactly, page by page", async () => {
  const page = await enter();
  await open(page, "lindqvist harbor");
  await click(page, "Original layout");
  await sees(page, ".sheet pre", "So ordered");
  assert.deepEqual(await texts(page, ".sheet"), RULINGS[TEXT].toString().split("\f"));
  await assertAccessible(page);
  await open(page, "old.txt");
  await sees(page, ".sheet", "Peña § 4");
});

test("finding crosses the ends of lines and words that they break, and reaches pages not yet drawn", async () => {
  const page = await enter();
  for (const [typed, matches] of [["lindqvist harbor", 1], ["okafor human", 180]]) {
    await open(page, typed);
    await sees(page, "#announcer", new RegExp(`${typed.split(" ")[0]}.* is open`, "i"));
    await shortcut(page, "f");
    for (const phrase of ["failed for most of a winter", "court entered judgment"]) {
      await fill(page, "#find-query", "quagga");
      await sees(page, "#find-count", "Not found");
      await fill(page, "#find-query", phrase);
      await sees(page, "#find-count", new RegExp(`^1 of ${matches}$`));
    }
    await assertAccessible(page);
  }
  await click(page, "Previous match");
  await sees(page, "#find-count", "180 of 180");
  await sees(page, '[data-page-number="90"] .textLayer');
  assert.match(await chosenMatch(page), /^court en.tered judgment$/);
  await until(async () => (await value(page, "#page")) === "90");
});

test("a page number leads to its page, and a link to its document and page, with one retrieval and no trace in the address", async () => {
  const page = await enter();
  await open(page, "okafor human");
  await sees(page, "#pages", "of 90");
  await fill(page, "#page", "45");
  await page.keyboard.press("Enter");
  await sees(page, ".textLayer", "Page 45");
  await click(page, "Copy link");
  await sees(page, "#toast", "Link copied");
  await fill(page, "#query", "");
  await shortcut(page, "v");
  const link = await value(page, "#query");
  assert.match(link, /\/#document=Okafor.*&page=45$/);

  const entries = await page.evaluate(() => history.length);
  const ways = [() => page.keyboard.press("Enter"), () => page.evaluate((link) => location.replace(link), link)];
  ways.push(() => page.evaluate((link) => (history.replaceState(null, "", link), location.reload()), link));
  for (const follow of ways) {
    await click(page, "Close the document");
    assert.equal(await retrievalsDuring(async () => (await follow(), sees(page, ".textLayer", "Page 45"))), 1);
    assert.equal(await value(page, "#page"), "45");
    assert.deepEqual(await page.evaluate(() => [location.href, history.length]), [library.page(), entries]);
  }
});

test("printing gives one sheet with ink on it for each page, of a PDF or a text, and nothing of the room", async () => {
  const page = await enter();
  await page.evaluate(() => void (window.print = () => (window.printed = true)));
  for (const [typed, pages] of [["okafor human", 90], ["lindqvist harbor", 2]]) {
    await open(page, typed);
    await sees(page, "#pages", `of ${pages}`);
    await shortcut(page, "p");
    await until(() => page.evaluate(() => window.printed && delete window.printed));
    const file = join(library.dir, `printed-${pages}.pdf`);
    writeFileSync(file, await page.pdf({ format: "letter", timeout: 0 }));
    assert.match((await run("pdfinfo", [file])).stdout, new RegExp(`Pages: +${pages}\n`));
    const printed = (await run("pdftotext", [file, "-"])).stdout;
    assert.doesNotMatch(printed, /Lanternfold|Verified|To print/);
    assert.match(printed, /The tenant withheld two months of rent/);
    await run("pdftoppm", ["-gray", "-scale-to", "330", file, `${file}-sheet`]);
    const sheets = readdirSync(library.dir).filter((name) => name.startsWith(`printed-${pages}.pdf-`));
    const ink = sheets.map((name) => readFileSync(join(library.dir, name)).subarray(20).filter((value) => value < 230).length);
    assert.ok(ink.length === pages && ink.every((pixels) => pixels > (pages > 2 ? 2000 : 20) && pixels < 30_000), ink.join());
  }
});

test("any document can be saved, byte for byte, even one that cannot be shown", async () => {
  const page = await enter();
  for (const [name, shown] of [[PDF, "We reverse"], ["archive.zip", "cannot be shown here"], ["blank.txt", "is empty"]]) {
    await open(page, name);
    await sees(page, "#sheets", shown);
    await click(page, "Save");
    const [saved, bytes] = [join(browser.downloads, name), Buffer.from(RULINGS[name] ?? others[name])];
    await until(() => existsSync(saved) && readFileSync(saved).equals(bytes));
    await page.bringToFront();
  }
});

test("the keyboard alone finds, opens, reaches and closes a document", async () => {
  // A word that no generated case can have in its title: those hold random bytes, which the page cannot show.
  for (const [at, party] of ["Adams", "Baker", "Clark"].entries()) await library.put(`guild-${at}.pdf`, rulingPdf(`Xylophone Guild v. ${party}`, `19-700${at}`, 3));
  const page = await enter();
  await sees(page, "#count", "in the library");
  await until(async () => (await focused(page)) === "query");
  await page.keyboard.type("xylophone");
  await sees(page, "#result-2", "Xylophone");
  await sees(page, "#count", /^\d+ documents found/);
  for (const key of ["ArrowDown", "ArrowDown", "ArrowUp"]) await page.keyboard.press(key);
  assert.equal(await page.$eval("#query", (field) => field.getAttribute("aria-activedescendant")), "result-1");
  const [title] = await texts(page, "#result-1 .title");
  await page.keyboard.press("Enter");
  await sees(page, "#announcer", `${title} is open, verified at snapshot`);

  const stops = [await focused(page)];
  assert.deepEqual(stops, ["sheets"]);
  await page.keyboard.down("Shift");
  while (stops.length < 16 && stops.at(-1) !== "close") stops.push(await page.keyboard.press("Tab").then(() => focused(page)));
  await page.keyboard.up("Shift");
  assert.ok(["save", "print", "close", "sheets"].every((id) => stops.includes(id)), stops.join());
  await page.keyboard.press("/");
  assert.equal(await focused(page), "query");
  await page.focus("#close");
  await page.keyboard.press("Enter");
  await sees(page, "#welcome", "No server learns");
  assert.match(await focused(page), /query|listed/);
});

test("a phone needs no sideways scrolling, and its pages keep their shape", async () => {
  const page = await enter();
  await page.setViewport({ width: 360, height: 700 });
  const widths = () => page.evaluate(() => [document.documentElement.scrollWidth, sheets.scrollWidth - sheets.clientWidth]);
  await sees(page, "#count", "in the library");
  assert.deepEqual(await widths(), [360, 0]);
  await open(page, "reyes alder");
  await sees(page, ".reflowed p", "The trial court entered judgment");
  assert.deepEqual(await widths(), [360, 0]);
  assert.ok(await page.$eval(".reflowed .block-paragraph", (text) => parseFloat(getComputedStyle(text).fontSize) >= 16));
  await assertAccessible(page);
  await click(page, "Original layout");
  await sees(page, ".textLayer", "We reverse");
  assert.deepEqual(await widths(), [360, 0]);
  const { width, height } = await page.$eval(".page canvas", (drawn) => drawn.getBoundingClientRect().toJSON());
  assert.ok(width > 320 && Math.abs(width / height - 612 / 792) < 0.01, `${width} by ${height}`);
  await assertAccessible(page);
  await click(page, "Close the document");
  await sees(page, "#result-0", "Reyes");
});

test("`open` serves the same page, which reads through it and says when it has stopped", async () => {
  const room = await library.room("reader");
  const sums = async (address) => (await fetch(`${address}SHA256SUMS`)).text();
  assert.equal(await sums(room.address), await sums(library.page()));
  const page = await enter(room.address);
  await open(page, "reyes alder");
  await sees(page, ".textLayer", "We reverse");
  assert.deepEqual(await texts(page, "#account"), []);
  await room.stop();
  await sees(page, "#banner", "The reading room has stopped");
});

test("finding and copying join a word that a soft hyphen breaks, in a PDF and in a text", async () => {
  await library.put("hyphenated.pdf", hyphenatedPdf());
  await library.put("wrapped.txt", "to pre\xadserve the conviction ob\xad\n  tained by the State, in Mc\xad\n  Donald's court-\nappointed hands");
  const page = await enter();
  await page.evaluate(() => addEventListener("paste", (event) => ((window.pasted = event.clipboardData.getData("text")), event.preventDefault())));
  for (const [name, selector] of [["hyphenated.pdf", ".textLayer"], ["wrapped.txt", ".sheet pre"]]) {
    await lists(page, name, name);
    await page.keyboard.press("Enter");
    if (name === "wrapped.txt") await click(page, "Original layout");
    await sees(page, selector, "appointed hands");
    await page.$eval(selector, (text) => (document.getElementById("sheets").focus(), getSelection().selectAllChildren(text)));
    await shortcut(page, "c");
    await page.focus("#court");
    await shortcut(page, "v");
    assert.match(await page.evaluate(() => window.pasted), /preserve the conviction obtained by the State, in McDonald.s court-\s+appointed/);
    await shortcut(page, "f");
    await fill(page, "#find-query", "preserve the conviction obtained by the State, in McDonald");
    await sees(page, "#find-count", "1 of 1");
  }
});

test("a case that the library does not know by the typed citation says so, in the list and above the document", async () => {
  const page = await enter();
  await open(page, "Reyes v. Alder, 508 U.S. 223");
  await sees(page, "#count", "No document is known by that citation");
  await sees(page, "#result-0 .near", "Citation not confirmed");
  await sees(page, ".textLayer", "We reverse");
  await sees(page, "#unconfirmed", "It may be another case");
  await assertAccessible(page);
  await open(page, "Reyes v. Alder, No. 20-418");
  await until(async () => (await texts(page, "#unconfirmed, #result-0 .near")).length === 0);
});

test("turning a phone keeps the page of a reflowed text, in the Library or in another view", async () => {
  await library.put("turning.txt", Array.from({ length: 40 }, (_, at) => `Leaf ${at + 1}. ${"The tenant paid her rent. ".repeat(90)}`).join("\f"));
  const page = await enter(library.page("reader"), { isNew: true });
  const [upright, turned] = [{ width: 360, height: 740 }, { width: 740, height: 360 }];
  await page.setViewport(upright);
  await open(page, "turning.txt");
  await sees(page, ".reflowed", "Leaf 1.");
  await fill(page, "#page", "15");
  await page.keyboard.press("Enter");
  const atTop = () => page.$$eval(".sheet", (all) => all.find((it) => it.offsetTop + it.offsetHeight > document.getElementById("sheets").scrollTop + 16).dataset.page);
  const frames = () => page.evaluate(() => new Promise((drawn) => requestAnimationFrame(() => requestAnimationFrame(drawn))));
  await until(async () => (await atTop()) === "15");
  for (const [viewport, isAway] of [[turned], [upright], [turned, true]]) {
    await frames();
    if (isAway) await page.$eval("[data-view=status]", (tab) => tab.click());
    await page.setViewport(viewport);
    await until(() => page.evaluate((width) => innerWidth === width, viewport.width));
    if (isAway) await page.$eval("[data-view=read]", (tab) => tab.click());
    await frames();
    assert.deepEqual([await atTop(), await value(page, "#page")], ["15", "15"]);
  }
});
