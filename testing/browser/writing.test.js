import assert from "node:assert/strict";
import { dirname } from "node:path";
import { test } from "node:test";
import { assertAccessible, click, fill, isFirefox, lists, sees, texts } from "./support/browser.js";
import { choose, clerk } from "./support/clerk.js";
import { PDF, RULINGS, TEXT, rulingPdf, rulingText } from "./support/documents.js";
import { suite } from "./support/suite.js";

const { library, proxy, enter, retrievalsDuring } = await suite(RULINGS);
const { stored, detailsOf, file, enterToWrite, enterToChange } = clerk(library, enter);

const skip = isFirefox && "only Chromium lets a test drag real files";
test("files and folders dragged onto the page are acknowledged, and can be found and opened", { skip }, async () => {
  const paths = ["Imani-v-Crestview.txt", "folder/top.txt", "folder/appeals/Soto-v-Marsh.txt"].map((name) => file(name, `read from ${name}`));
  const page = await enter(library.page("writer"));
  await sees(page, "#write-tab");
  const mouse = await page.createCDPSession();
  const data = { items: [], files: [paths[0], dirname(paths[1])], dragOperationsMask: 1 };
  for (const type of ["dragEnter", "dragOver", "drop"]) await mouse.send("Input.dispatchDragEvent", { type, x: 600, y: 400, data });

  await sees(page, "#batch-count", "3 of 3 changes acknowledged");
  await sees(page, "#writes li", /appeals\/Soto-v-Marsh\.txt.*Added\. Acknowledged at snapshot \d+/);
  assert.equal(await stored("top.txt"), "read from folder/top.txt");
  await page.keyboard.press("/");
  await lists(page, "crestview imani", "Imani-v-Crestview.txt");
  await page.keyboard.press("Enter");
  await sees(page, ".sheet", "read from Imani");
});

test("what cannot be read in a dropped folder is reported, and the rest is stored", { skip }, async () => {
  const paths = ["march/locked.txt", "march/sound.txt", "april/lost.txt", "last.txt"].map((name) => file(name, `read from ${name}`));
  const page = await enter(library.page("writer"));
  await sees(page, "#write-tab");
  await page.evaluate(() => {
    const { webkitGetAsEntry } = DataTransferItem.prototype;
    const fail = (_, failed) => failed(new DOMException("", "NotReadableError"));
    const spoil = (entry) => {
      if (entry.name === "locked.txt") entry.file = fail;
      if (!entry.isDirectory) return entry;
      const reader = entry.createReader();
      const readEntries = entry.name === "april" ? fail : (found) => reader.readEntries((batch) => found(batch.map(spoil)));
      return Object.assign(entry, { createReader: () => ({ readEntries }) });
    };
    DataTransferItem.prototype.webkitGetAsEntry = function () {
      return spoil(webkitGetAsEntry.call(this));
    };
  });
  const mouse = await page.createCDPSession();
  const data = { items: [], files: [dirname(paths[0]), dirname(paths[2]), paths[3]], dragOperationsMask: 1 };
  for (const type of ["dragEnter", "dragOver", "drop"]) await mouse.send("Input.dispatchDragEvent", { type, x: 600, y: 400, data });

  await sees(page, "#batch-count", "2 of 4 changes acknowledged, 2 to look at");
  await sees(page, "#writes li", /locked\.txt.*Not stored: the browser could not read it/);
  await sees(page, "#writes li", /april\/.*Not stored: the browser could not read all of this folder/);
  assert.deepEqual([await stored("sound.txt"), await stored("last.txt")], ["read from march/sound.txt", "read from last.txt"]);
});

test("a PDF uploaded through `open` is listed under its own title, and comes back exactly", async () => {
  const page = await enterToWrite((await library.room("writer")).address);
  const pdf = rulingPdf("Ibarra v. Holt", "22-9", 3, "22-9 Ibarra v. Holt \\(03/21/2022\\)");
  await choose(page, "Choose files", [file("scan0001.pdf", pdf)]);
  await sees(page, "#writes li", "Added. Acknowledged");
  assert.deepEqual(await library.command("get", "scan0001.pdf"), pdf);
  await click(page, "Library");
  await lists(page, "ibarra (2022)", "scan0001.pdf");
  await page.keyboard.press("Enter");
  await sees(page, "#result-0", /Ibarra v\. Holt.*No\. 22-9 · Quillmarsh Court of Appeals · 2022/);
  await sees(page, ".textLayer", "Ibarra v. Holt");
});

test("an upload gets the same details in the page as from the command", async () => {
  const page = await enterToWrite();
  const files = { "a.pdf": rulingPdf("Soto v. Marsh", "22-31", 3, "Opinion Template"), "b.txt": rulingText("Soto v. Marsh", "22-32") };
  for (const [name, bytes] of Object.entries(files)) await library.put(`put-${name}`, bytes);
  await choose(page, "Choose files", Object.entries(files).map(([name, bytes]) => file(`page-${name}`, bytes)));
  await sees(page, "#batch-count", "2 of 2 changes acknowledged");
  for (const name of Object.keys(files)) {
    const details = await detailsOf(`put-${name}`);
    assert.deepEqual([details.title, details.court], ["Soto v. Marsh", "Quillmarsh Court of Appeals"]);
    assert.deepEqual(await detailsOf(`page-${name}`), details);
  }
});

test("a writer corrects details without retrieving the document, and they outlast an upload of the same bytes", async () => {
  const [name, pdf] = ["wrong.pdf", rulingPdf("Wrongly v. Read", "22-40")];
  await library.put(name, pdf);
  const page = await enterToWrite();
  await fill(page, "#change-query", "wrongly");
  const correcting = async () => {
    await click(page, `Correct ${name}`);
    await assertAccessible(page);
    for (const [field, typed] of Object.entries({ title: "Rightly v. Read", citations: "5 F.4th 6; 7 S. Ct. 8", date: "2022-02-03" })) await fill(page, `#correct-${field}`, typed);
    await fill(page, "#correct-docket", "");
    await page.keyboard.press("Enter");
    await sees(page, "#writes li", "Corrected. Acknowledged");
  };
  assert.equal(await retrievalsDuring(correcting), 0);
  const corrected = { title: "Rightly v. Read", citations: ["5 F.4th 6", "7 S. Ct. 8"], court: "Quillmarsh Court of Appeals", date: "2022-02-03" };
  assert.deepEqual(await detailsOf(name), { ...corrected, docket: undefined, guessed: ["court"] });
  assert.deepEqual(await library.command("get", name), pdf);
  await library.put(name, pdf);
  assert.deepEqual(await detailsOf(name), { ...corrected, docket: undefined, guessed: ["court"] });
});

test("a taken name is replaced only on request, and a file over the limit is refused", async () => {
  const page = await enterToWrite();
  await choose(page, "Choose files", [file(TEXT, "amended"), file("huge.txt", Buffer.alloc(2 ** 28 + 1)), file("full.txt", "x".repeat(262_144))]);
  await sees(page, "#batch-count", "1 of 3 changes acknowledged, 2 to look at");
  await sees(page, "#writes li", /huge\.txt.*the limit is 268,435,456 bytes/);
  assert.equal(await stored(TEXT), RULINGS[TEXT].toString());
  await assertAccessible(page);
  await click(page, "Replace it");
  await sees(page, "#writes li", "Replaced. Acknowledged");
  assert.equal(await stored(TEXT), "amended");
});

test("a file that is stored but not acknowledged is not called unstored when it is sent again", async () => {
  const [page, SETTLE] = [await enterToWrite(), 20];
  // The proxy cuts a reply off if its meddling throws.
  proxy.meddle = ({ request }) => assert.notEqual(request?.[0], SETTLE);
  await choose(page, "Choose files", [file("doubted.txt", "stored")]);
  await sees(page, "#writes li", "may or may not have been stored");
  proxy.meddle = undefined;
  await click(page, "Send it again");
  await sees(page, "#writes li", "Already there, byte for byte. Acknowledged");
  assert.equal(await stored("doubted.txt"), "stored");
});

test("of two files with one name that are chosen together, the second does not replace the first unasked", async () => {
  const page = await enterToWrite();
  await choose(page, "Choose files", [file("2019/order.txt", "the first"), file("2020/order.txt", "the second")]);
  await sees(page, "#batch-count", "1 of 2 changes acknowledged, 1 to look at");
  await sees(page, "#writes li", "this name is taken");
  assert.equal(await stored("order.txt"), "the first");
});

test("a colleague's upload is not deleted by someone who has not seen it", async () => {
  const page = await enterToChange("kept.txt");
  await click(page, "Delete kept.txt");
  await library.put("kept.txt", "the second");
  await click(page, "Delete");
  await sees(page, "#writes li", "Not deleted: it has been changed since you looked");
  assert.equal(await stored("kept.txt"), "the second");
});

test("a colleague's upload is not corrected by someone who has not seen it", async () => {
  const page = await enterToChange("titled.txt");
  await click(page, "Correct titled.txt");
  await library.put("titled.txt", "the second");
  await fill(page, "#correct-title", "Of the first");
  await page.keyboard.press("Enter");
  await sees(page, "#writes li", "Not corrected: it has been changed since you looked");
});

test("a colleague's upload is replaced only by someone who has been told of it", async () => {
  const page = await enterToChange("contested.txt");
  await choose(page, "Replace contested.txt", [file("mine.txt", "mine")]);
  await sees(page, "dialog", "Replace this document?");
  await library.put("contested.txt", "the second");
  await click(page, "Replace");
  await sees(page, "#writes li", "Not stored: it has been changed since you looked");
  assert.equal(await stored("contested.txt"), "the second");
  await click(page, "Replace it");
  await sees(page, "#writes li", "Replaced. Acknowledged");
  assert.equal(await stored("contested.txt"), "mine");
});

test("a name that a colleague takes while a file is on its way is not replaced unasked", async () => {
  const page = await enterToWrite();
  // The page has found the name free by the time that it reads the file.
  await page.evaluate(() => {
    const { arrayBuffer } = File.prototype;
    const released = new Promise((goOn) => Object.assign(window, { goOn }));
    File.prototype.arrayBuffer = function () {
      window.isReading = true;
      return released.then(() => arrayBuffer.call(this));
    };
  });
  await choose(page, "Choose files", [file("raced.txt", "mine")]);
  await page.waitForFunction(() => window.isReading, { polling: 50 });
  await library.put("raced.txt", "a colleague's");
  await page.evaluate(() => window.goOn());
  await sees(page, "#writes li", "this name is taken");
  assert.equal(await stored("raced.txt"), "a colleague's");
});

test("the refusal of a write that the browser may have sent twice is not taken for the first one's", async () => {
  const page = await enterToWrite();
  // What a second copy is told if the library has stopped taking writes since the first: `Unavailable("no")`.
  proxy.meddle = ({ kind }) => (kind === "Write" ? Buffer.from([2, 4, 0, 0, 0, 10, 2, ...Buffer.from("no")]) : undefined);
  await choose(page, "Choose files", [file("twice.txt", "applied")]);
  await sees(page, "#writes li", /Not /);
  assert.equal(await stored("twice.txt"), "applied");
  assert.match((await texts(page, "#writes li"))[0], /may or may not have been stored/);
});

test("replacing and deleting ask first, and retrieve nothing", async () => {
  const page = await enterToWrite();
  await fill(page, "#change-query", "reyes");
  const replacing = async () => {
    await click(page, `Delete ${PDF}`);
    await assertAccessible(page);
    await click(page, "Cancel");
    await choose(page, `Replace ${PDF}`, [file("corrected.pdf", "corrected")]);
    await sees(page, "dialog", "Replace this document?");
    await click(page, "Replace");
    await sees(page, "#writes li", "Replaced. Acknowledged");
  };
  assert.equal(await retrievalsDuring(replacing), 0);
  assert.equal(await stored(PDF), "corrected");

  await click(page, `Delete ${PDF}`);
  await click(page, "Delete");
  await sees(page, "#writes li", "Deleted. Acknowledged");
  await sees(page, "#change-count", "Nothing matches");
  await assert.rejects(stored(PDF), { code: 3 });
});

test("a reader is offered no writing, and is refused it", async () => {
  const readers = await library.room("reader");
  for (const address of [library.page("reader"), readers.address]) {
    const page = await enter(address);
    await sees(page, "#count", "in the library");
    assert.deepEqual(await texts(page, "#write-tab"), []);
    await sees(page, "#role", "You may read, but not add");
    await page.evaluate(() => {
      dispatchEvent(Object.defineProperty(new Event("dragenter"), "dataTransfer", { value: { types: ["Files"] } }));
    });
    await sees(page, "#read-only", "Ask a clerk");
  }
  const reply = await fetch(`${readers.address}v1/document?name=a`, { method: "PUT", body: "a" });
  assert.deepEqual([reply.status, (await reply.json()).error], [403, "not_authorised"]);
});
