// What a clerk is told of each file and each correction, and what they can do about it.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { assertAccessible, click, fill, isFirefox, lists, open, sees, texts, until } from "./support/browser.js";
import { choose, clerk } from "./support/clerk.js";
import { rulingPdf, rulingText } from "./support/documents.js";
import { suite } from "./support/suite.js";

const { library, proxy, enter, retrievalsDuring } = await suite({}, ["--settling-ms", "0"]);
const { stored, detailsOf, file, enterToWrite, enterToChange } = clerk(library, enter);
const valueOf = (page, selector) => page.$eval(selector, ({ value }) => value);
const skip = isFirefox && "only Chromium lets a test give the page a real folder";

async function drop(page, files) {
  const [mouse, data] = [await page.createCDPSession(), { items: [], files, dragOperationsMask: 1 }];
  for (const type of ["dragEnter", "dragOver", "drop"]) await mouse.send("Input.dispatchDragEvent", { type, x: 600, y: 400, data });
}

async function correct(page, name, typed) {
  await click(page, `Correct ${name}`);
  await sees(page, "#correcting");
  for (const [field, text] of Object.entries(typed)) await fill(page, `#correct-${field}`, text);
  await page.keyboard.press("Enter");
}

test("a Word brief and a mail are added plainly, and open as their words", async () => {
  const page = await enterToWrite();
  const brief = readFileSync(new URL("../../crates/formats/samples/brief.docx", import.meta.url));
  const body = Buffer.from("<p>The hearing is <b>moved</b>.<img src=x onerror=alert(1)>").toString("base64");
  const mail = `From: a@example.org\nContent-Type: text/html\nContent-Transfer-Encoding: base64\n\n${body}`;
  await choose(page, "Choose files", [file("lease.docx", brief), file("notice.eml", mail)]);
  await sees(page, "#batch-count", "2 of 2 changes acknowledged");
  assert.equal((await texts(page, "#writes [data-tone=good]")).length, 2);
  const reader = await enter(library.page("reader"));
  for (const name of ["notice.eml", "lease.docx"]) await lists(reader, name, name);
  await open(reader, "lease.docx");
  await sees(reader, ".sheet", "A constructive eviction[1] ends the lease.");
  await sees(reader, "#title", "Peña v. Tilden");
  await open(reader, "notice.eml");
  await sees(reader, ".sheet", "The hearing is moved.");
  assert.deepEqual(await reader.$$("img"), []);
  for (const name of ["lease.docx", "notice.eml"]) await library.command("rm", name);
});

test("a file that can be read only in part says so to its reader", async () => {
  await library.put("order.rtf", "{\\rtf1 The motion is granted, unless");
  const reader = await enter(library.page("reader"), { isNew: true });
  await open(reader, "order.rtf");
  await sees(reader, ".sheet", "granted, unless");
  await library.command("rm", "order.rtf");
  await sees(reader, "#gap", "cannot be shown");
});

test("no file that will not serve readers is shown as plainly added", async () => {
  const [page, sound] = [await enterToWrite(), rulingPdf("Oak v. Elm", "20-1")];
  const locked = `${sound}`.replace("/Root", `/Encrypt << /Filter /Standard /V 1 /R 2 /P -4 /O <${"1".repeat(64)}> /U <${"2".repeat(64)}> >> /ID [<01> <01>] /Root`);
  const files = { "empty.pdf": "", "cut.pdf": sound.subarray(0, 900), "locked.pdf": locked, "brief.docx": "PK\x03\x04\x14\0\x06\0", "Thumbs.db": "x", "~$ief.docx": "x" };
  const justOver = file("over.txt", Buffer.alloc(2 ** 28 + 1));
  await choose(page, "Choose files", [...Object.entries(files).map(([name, bytes]) => file(name, bytes)), justOver]);
  await sees(page, "#batch-count", "1 of 5 changes acknowledged, 4 to look at");
  for (const said of [
    /empty\.pdfNot stored: it is empty/,
    /cut\.pdfNot stored: this PDF is cut off/,
    /locked\.pdfNot stored: this PDF is locked/,
    /brief\.docxAdded.*But .*not shown or searched; save it as a PDF/,
    /Thumbs\.db, ~\$ief\.docxLeft out/,
    /268,435,457 bytes, and the limit is 268,435,456 bytes\. Split it/,
  ])
    await sees(page, "#writes li", said);
  assert.deepEqual(await texts(page, "#writes [data-tone=good]"), []);
  assert.equal(`${await library.command("ls")}`, "brief.docx\n");
  await assertAccessible(page);
  await click(page, "Add it anyway");
  await sees(page, "#writes li", /empty\.pdfAdded.*But it is empty/);
});

test("two folders' files of one name are told apart and can both be kept, and an empty folder is remarked on", { skip }, async () => {
  const folders = [file("oak/motion.txt", rulingText("Oak v. Ash", "20-2")), file("elm/motion.txt", rulingText("Elm v. Ash", "20-3"))].map(dirname);
  const [page, empty] = [await enterToWrite(), join(library.dir, "uploads", "bare")];
  mkdirSync(empty);
  await drop(page, [...folders, empty]);
  await sees(page, "#writes li", /bareNothing was added/);
  await sees(page, "#writes li", /motion\.txt from elm.*taken by “Oak v\. Ash”.*a different file/);
  await click(page, "Keep both");
  await sees(page, "#batch-count", "2 of 2 changes acknowledged");
  assert.deepEqual([(await detailsOf("motion.txt")).title, (await detailsOf("elm/motion.txt")).title], ["Oak v. Ash", "Elm v. Ash"]);
});

test("a folder can be chosen with a button", { skip }, async () => {
  const page = await enterToWrite();
  await choose(page, "Choose a folder", [dirname(dirname(file("june/leases/first.txt", "a lease")))]);
  await sees(page, "#writes li", /leases\/first\.txt from june.*Added/);
});

test("after a cut, one button sends all again, and what was stored is recognised without a retrieval", async () => {
  const [page, names] = [await enterToWrite(), ["Zoë 1.txt", "Zoë 2.txt", "Zoë 3.txt"]];
  const SETTLE = 20;
  proxy.meddle = ({ request }) => assert.notEqual(request?.[0], SETTLE);
  await choose(page, "Choose files", names.map((name) => file(name, name)));
  await sees(page, "#batch-count", "3 to look at");
  proxy.meddle = undefined;
  const again = async () => {
    await click(page, "Try all 3 again");
    await sees(page, "#batch-count", /^3 of 3 changes acknowledged$/);
    // As a Mac spells it.
    await choose(page, "Choose files", [file(`mac/${names[0].normalize("NFD")}`, names[0])]);
    await sees(page, "#batch-count", /^4 of 4 changes acknowledged$/);
  };
  assert.equal(await retrievalsDuring(again), 0);
  assert.equal((await texts(page, "#writes li")).filter((row) => row.includes("Already there")).length, 4);
  assert.equal(`${await library.command("ls", "Zo")}`, `${names.join("\n")}\n`);
});

test("a replacement has its own details unless it is said to be the same case, and its own kind of name", async () => {
  const page = await enterToChange("ruling.txt");
  const replace = async (path, isSameCase, changes) => {
    await sees(page, "#changeable", "Birch v. Yew");
    await choose(page, "Replace ruling.txt", [path]);
    await sees(page, "#replacing", "dropped: Birch v. Yew · 9 F.3d 8");
    await assertAccessible(page);
    if (isSameCase) await page.click("#replacing-keep");
    await click(page, "Replace");
    await sees(page, "#batch-count", `${changes} of ${changes} changes acknowledged`);
  };
  await correct(page, "ruling.txt", { title: "Birch v. Yew", citations: "9 F.3d 8" });
  await replace(file("amended.txt", "amended"), true, 2);
  assert.deepEqual((await detailsOf("ruling.txt")).citations, ["9 F.3d 8"]);
  await replace(file("other.pdf", rulingPdf("Fir v. Pine", "20-4")), false, 4);
  const { title, citations } = await detailsOf("ruling.pdf");
  assert.deepEqual([title, citations], ["Fir v. Pine", undefined]);
  await assert.rejects(stored("ruling.txt"), { code: 3 });
});

test("a correction that is refused keeps what was typed, whether by the form or by the library", async () => {
  const page = await enterToChange("typed.txt");
  await correct(page, "typed.txt", { title: "Larch v. Holly", citations: "566 U.S. 156, 132 S. Ct. 1376", date: "2012-21-03" });
  await sees(page, "#correct-problem", "“2012-21-03” is not a date");
  await assertAccessible(page);
  await fill(page, "#correct-date", "March 21, 2012");
  await library.put("typed.txt", rulingText("Larch v. Ivy", "20-5"));
  await page.keyboard.press("Enter");
  await sees(page, "#writes li", "changed since you looked");
  await click(page, "Back to the form");
  await sees(page, "#correct-title-note", "The library now has: Larch v. Ivy");
  assert.equal(await valueOf(page, "#correct-title"), "Larch v. Holly");
  await click(page, "Save");
  await sees(page, "#writes li", "Corrected. Acknowledged");
  // At once, so that the list may not have the first correction yet.
  await correct(page, "typed.txt", { docket: "20-6" });
  await sees(page, "#batch-count", /^2 of 2 changes acknowledged$/);
  const { title, citations, docket, date } = await detailsOf("typed.txt");
  assert.deepEqual([title, citations, docket, date], ["Larch v. Holly", ["566 U.S. 156", "132 S. Ct. 1376"], "20-6", "2012-03-21"]);
});

test("a guess is marked as one until somebody changes it or says that it is right", async () => {
  await library.put("guessed.txt", rulingText("Rowan v. Teak", "20-7"));
  const page = await enter(library.page("writer"), { isNew: true });
  const shows = async (facts) => (await click(page, "Library"), await fill(page, "#query", "rowan"), await sees(page, "#result-0", facts), click(page, "Add or delete"));
  await shows("Quillmarsh Court of Appeals · details guessed");
  await fill(page, "#change-query", "rowan");
  await sees(page, "#change-count", "1 document found");
  await correct(page, "guessed.txt", { title: "Rowan v. Teak Ltd" });
  await shows("Quillmarsh Court of Appeals · docket and court guessed");
  await click(page, "Correct guessed.txt");
  await sees(page, "#correct-court-note", "Guessed");
  await page.click("#correct-checked");
  await click(page, "Save");
  await shows(/Quillmarsh Court of Appeals · \d/);
});

test("the list of documents to change can be read to its end", async () => {
  await library.command("put", ...[1, 2, 3, 4, 5, 6, 7].map((number) => file(`hazel-${number}.txt`, "text")));
  const page = await enterToChange("hazel");
  await click(page, "Show more (3 left)");
  await until(async () => (await texts(page, "#changeable li")).length === 8);
  assert.deepEqual(await texts(page, "#change-more"), []);
});
