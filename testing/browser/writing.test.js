import assert from "node:assert/strict";
import { mkdirSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { assertAccessible, open, sees } from "./support/browser.js";
import { PDF, RULINGS, TEXT } from "./support/documents.js";
import { suite } from "./support/suite.js";

const { library, browser, enter, retrievalsDuring } = await suite(RULINGS);
const room = await library.room("writer");

const file = (name, contents) => ({ name, mimeType: "text/plain", buffer: Buffer.from(contents) });
const stored = async (name) => (await library.command("get", name)).toString();

async function enterToWrite() {
  const page = await enter(room);
  await page.getByRole("button", { name: "Add or delete" }).click();
  return page;
}

async function choose(page, label, files) {
  const [chooser] = await Promise.all([page.waitForEvent("filechooser"), page.getByRole("button", { name: label }).click()]);
  await chooser.setFiles(files);
}

test("files and folders dragged onto the page are acknowledged, and can be found and opened", async () => {
  const paths = ["Imani-v-Crestview.txt", "folder/top.txt", "folder/appeals/Soto-v-Marsh.txt"].map((path) => join(library.dir, path));
  for (const path of paths) {
    mkdirSync(dirname(path), { recursive: true });
    writeFileSync(path, `read from ${path}`);
  }
  const page = await enter(room);
  await page.locator("#write-tab").waitFor();
  const mouse = await browser.newCDPSession(page);
  const data = { items: [], files: [paths[0], dirname(paths[1])], dragOperationsMask: 1 };
  for (const type of ["dragEnter", "dragOver", "drop"]) await mouse.send("Input.dispatchDragEvent", { type, x: 600, y: 400, data });

  await sees(page, "#batch-count", "3 of 3 changes acknowledged");
  await sees(page, "#writes li", /appeals\/Soto-v-Marsh\.txt.*Added\. Acknowledged at snapshot \d+/);
  assert.equal(await stored("top.txt"), `read from ${paths[1]}`);
  await page.keyboard.press("/");
  await open(page, "crestview imani");
  await sees(page, ".sheet", `read from ${paths[0]}`);
});

test("a taken name is replaced only on request, and a file larger than a slot is refused", async () => {
  const page = await enterToWrite();
  await choose(page, "Choose files", [file(TEXT, "amended"), file("huge.txt", "x".repeat(262_145)), file("full.txt", "x".repeat(262_144))]);
  await sees(page, "#batch-count", "1 of 3 changes acknowledged, 2 to look at");
  await sees(page, "#writes li", /huge\.txt.*the limit is 256 KB/);
  assert.equal(await stored(TEXT), RULINGS[TEXT].toString());
  await assertAccessible(page);
  await page.getByRole("button", { name: "Replace it" }).click();
  await sees(page, "#writes li", "Replaced. Acknowledged");
  assert.equal(await stored(TEXT), "amended");
});

test("replacing and deleting ask first, and retrieve nothing", async () => {
  const page = await enterToWrite();
  const answer = (name) => page.getByRole("dialog").getByRole("button", { name }).click();
  await page.getByLabel("Find a document to replace or delete").fill("reyes");
  const replacing = async () => {
    await page.getByRole("button", { name: `Delete ${PDF}` }).click();
    await assertAccessible(page);
    await answer("Cancel");
    await choose(page, `Replace ${PDF}`, [file("corrected.txt", "corrected")]);
    await answer("Replace");
    await sees(page, "#writes li", "Replaced. Acknowledged");
  };
  assert.equal(await retrievalsDuring(replacing), 0);
  assert.equal(await stored(PDF), "corrected");

  await page.getByRole("button", { name: `Delete ${PDF}` }).click();
  await answer("Delete");
  await sees(page, "#writes li", "Deleted. Acknowledged");
  await sees(page, "#change-count", "No name matches");
  await assert.rejects(stored(PDF), { code: 3 });
});

test("a reader's profile is offered no writing, and is refused it", async () => {
  const readers = await library.room("reader");
  const page = await enter(readers);
  await sees(page, "#count", "in the library");
  assert.equal(await page.locator("#write-tab").isVisible(), false);
  const reply = await fetch(`${readers.address}v1/document?name=a`, { method: "PUT", body: "a" });
  assert.deepEqual([reply.status, (await reply.json()).error], [403, "not_authorised"]);
});
