import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { assertAccessible, click, lists, open, sees, settled, texts } from "./support/browser.js";
import { lengthened, rulingPdf } from "./support/documents.js";
import { spoilIf } from "./support/openings.js";
import { suite } from "./support/suite.js";

const documents = {
  "Vance-v-Orchard-County.pdf": lengthened(rulingPdf("Vance v. Orchard County", "22-301")),
  "transcript.txt": lengthened(Buffer.from("The transcript. startxref")),
};
const { library, proxy, enter, retrievalsDuring } = await suite(documents, ["--long-documents"]);
const WARNING = /servers will be able to tell that you asked for a long document, though not which/;

test("a long PDF opens as its text with one retrieval, and its original, 16, comes only after a warning and a yes", async () => {
  const page = await enter();
  await sees(page, "#count", "2 documents in the library");
  assert.equal(await retrievalsDuring(async () => (await open(page, "vance"), sees(page, ".sheet", "Orchard County"))), 1);
  await assertAccessible(page);
  assert.deepEqual(await texts(page, "#print-label, #save-label"), ["Print text", "Save text"]);
  const answer = (label) => async () => {
    await click(page, "Get the original…");
    await sees(page, "dialog", WARNING);
    await assertAccessible(page);
    await click(page, label);
    await sees(page, label === "Cancel" ? ".sheet" : ".textLayer", "Orchard County");
  };
  assert.equal(await retrievalsDuring(answer("Cancel")), 0);
  assert.equal(await retrievalsDuring(answer("Get the original")), 1 + 16);
  assert.deepEqual(await texts(page, "#as-text, #print-label, #save-label"), ["Print", "Save"]);
});

test("an original that is not fetched leaves its text on the desk, and says why", async () => {
  await library.put("birch.pdf", lengthened(lengthened(lengthened(rulingPdf("Birch v. Orchard County", "22-302")))));
  const page = await enter(library.page("reader"), { isNew: true, isPatient: true });
  await open(page, "birch");
  for (const [slots, why] of [["4", "longer than the size that you asked for"], ["16", "failed verification"]]) {
    await click(page, "Get the original…");
    await sees(page, "#confirm select");
    await page.select("#confirm select", slots);
    proxy.meddle = spoilIf(slots === "16");
    await click(page, "Get the original", "#confirm button");
    await sees(page, "#caution", new RegExp(`The original was not fetched.*${why}`));
    await sees(page, ".sheet", "Orchard County");
  }
  proxy.meddle = undefined;
  await click(page, "Get the original…");
  await click(page, "Get the original", "#confirm button");
  await sees(page, ".textLayer", "Orchard County");
  assert.deepEqual(await texts(page, "#caution"), []);
});

test("a long document without a text is one retrieval too, and then waits for a person", async () => {
  const page = await enter();
  assert.equal(await retrievalsDuring(async () => (await open(page, "transcript"), sees(page, ".notice", WARNING))), 1);
  await assertAccessible(page);
  const whole = async () => (await click(page, "Get the whole document"), sees(page, ".sheet", "The transcript."));
  assert.equal(await retrievalsDuring(whole), 1 + 16);
});

test("a long PDF that is uploaded in the page is stored with its text", async () => {
  const [page, file] = [await enter(library.page("writer")), join(library.dir, "ibarra.pdf")];
  writeFileSync(file, lengthened(rulingPdf("Ibarra v. Holt", "22-9")));
  await click(page, "Add or delete");
  await (await page.$("#files")).uploadFile(file);
  await sees(page, "#writes li", "Added");
  assert.match((await library.command("get", "ibarra.pdf.txt")).toString(), /Ibarra v\. Holt[^]*We reverse[^]*\f[^]*Page 3/);
});

test("a file of 30 MB shows how far it has been sent, and is stored exactly", async () => {
  const [page, file, bytes] = [await enter(library.page("writer")), join(library.dir, "exhibit.bin"), randomBytes(30e6)];
  writeFileSync(file, bytes);
  await click(page, "Add or delete");
  await page.evaluate(() => {
    const [writes, shown] = [document.getElementById("writes"), (window.shown = [])];
    const note = () => shown.push(writes.querySelector("progress")?.position ?? -1);
    new MutationObserver(note).observe(writes, { subtree: true, attributes: true });
  });
  await (await page.$("#files")).uploadFile(file);
  await sees(page, "#writes li", "Added");
  assert.ok((await page.evaluate(() => window.shown)).some((part) => part > 0 && part < 1));
  assert.deepEqual(await texts(page, "#writes progress"), []);
  await library.command("get", "exhibit.bin", "--long=256", "-o", `${file}.back`);
  assert.ok(readFileSync(`${file}.back`).equals(bytes));
});

test("long files go one at a time, and one that is stored without its text says so", async () => {
  await library.put("taken.pdf.txt", "Somebody's notes.");
  const files = { "taken.pdf": rulingPdf("Oak v. Ash", "22-20"), "wordless.pdf": Buffer.from(`${rulingPdf("Elm v. Ash", "22-21")}`.replaceAll(" Tj", "   ")) };
  for (const [name, pdf] of Object.entries(files)) writeFileSync(join(library.dir, name), lengthened(pdf));
  const page = await enter(library.page("writer"));
  await click(page, "Add or delete");
  const sent = await proxy.during(async () => {
    await (await page.$("#files")).uploadFile(...Object.keys(files).map((name) => join(library.dir, name)));
    await sees(page, "#writes li", /taken\.pdfAdded.*without its text: its name with \.txt added is taken/);
    await sees(page, "#writes li", /wordless\.pdfAdded.*without its text: it is a scan/);
  });
  const writes = sent.filter(({ kind }) => kind === "Write");
  assert.ok(writes.length >= 2 && writes.at(-1).began > writes[0].ended);

  writeFileSync(join(library.dir, "over.pdf"), Buffer.alloc(2 ** 28 + 1));
  await (await page.$("#files")).uploadFile(join(library.dir, "over.pdf"));
  await sees(page, "#writes li", "it is 268,435,457 bytes, and the limit is 268,435,456 bytes");
});

test("a long PDF that a short one has replaced since the list was made opens as that, with one retrieval", async () => {
  await library.put("quill.pdf", lengthened(rulingPdf("Quill v. First", "22-10")));
  const page = await enter();
  await lists(page, "quill", "quill.pdf");
  await open(page, "quill");
  await sees(page, ".sheet", "Quill v. First");
  await library.put("quill.pdf", rulingPdf("Quill v. Second", "22-10"));
  assert.equal(await retrievalsDuring(async () => (await open(page, "quill"), sees(page, ".textLayer", "Quill v. Second"))), 1);
  assert.deepEqual(await texts(page, "#as-text"), []);
});

test("an upload that has taken the name of a long PDF's text since the list was made is not shown as that text", async () => {
  await library.put("marsh.pdf", lengthened(rulingPdf("Marsh v. Fenn", "22-11")));
  const page = await enter();
  await settled(page);
  await lists(page, "marsh", "marsh.pdf");
  await library.put("marsh.pdf.txt", "My notes on this case: the Court should have affirmed. ".repeat(10));
  assert.equal(await retrievalsDuring(async () => (await open(page, "marsh"), sees(page, ".notice", "no text of its own"))), 1);
  assert.deepEqual(await texts(page, ".sheet"), []);
});

/** Replaces a long PDF. As the page begins to parse it for the `nth` time, the timer that it has just set fires `times` times. */
async function replaceWhileTimePasses(name, nth, times) {
  await library.put(name, lengthened(rulingPdf("Abbot v. Earlier", "22-12")));
  const [page, file] = [await enter(library.page("writer")), join(library.dir, name)];
  writeFileSync(file, lengthened(rulingPdf("Baker v. Later", "22-13")));
  await settled(page);
  await click(page, "Add or delete");
  await (await page.$("#files")).uploadFile(file);
  await sees(page, "#writes li", "this name is taken");
  await page.evaluate((nth, times) => {
    let timer;
    for (const set of ["setTimeout", "setInterval"]) {
      const real = window[set];
      window[set] = (action, ms) => real((timer = action), ms);
    }
    const { postMessage } = Worker.prototype;
    Worker.prototype.postMessage = function (message, ...rest) {
      if (message.question?.ask === "inspect" && --nth === 0) for (let count = 0; count < times; count++) queueMicrotask(timer);
      postMessage.call(this, message, ...rest);
    };
  }, nth, times);
  await click(page, "Replace it");
  await sees(page, "#writes li", /Acknowledged|Not stored: (?!this name)/);
  const { documents } = JSON.parse(await library.command("search", name, "--json"));
  const text = await library.command("get", `${name}.txt`).catch(() => "no text");
  return { row: `${await texts(page, "#writes li")}`, title: documents.find((found) => found.name === name).title, text: `${text}` };
}

for (const [part, nth] of [["heading", 1], ["text", 2]]) {
  // However long a tab was suspended, each timer fires once when it resumes.
  test(`a tab that is suspended while it reads a PDF's ${part} stores the PDF with its title and text`, async () => {
    const { row, title, text } = await replaceWhileTimePasses(`paused-${part}.pdf`, nth, 1);
    assert.match(row, /Replaced\. Acknowledged/);
    assert.match(title, /Baker v\. Later/i);
    assert.match(text, /Baker v\. Later/);
  });

  test(`a PDF whose ${part} is not read in time is not stored`, async () => {
    const { row, title, text } = await replaceWhileTimePasses(`slow-${part}.pdf`, nth, 120);
    assert.match(row, /Not stored: the browser took too long/);
    assert.match(title, /Abbot v\. Earlier/i);
    assert.match(text, /Abbot v\. Earlier/);
  });
}
