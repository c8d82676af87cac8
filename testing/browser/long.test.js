import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { assertAccessible, open, sees } from "./support/browser.js";
import { rulingPdf } from "./support/documents.js";
import { suite } from "./support/suite.js";

// A comment after the end makes it long, and leaves it a PDF.
const ruling = rulingPdf("Vance v. Orchard County", "22-301");
const padding = Buffer.from(`%${randomBytes(600_000).toString("base64")}\n`);
const long = Buffer.concat([ruling, padding, ruling.subarray(ruling.lastIndexOf("startxref"))]);

const { library, enter, retrievalsDuring } = await suite({ "Vance-v-Orchard-County.pdf": long }, ["--long-documents"]);
const room = await library.room("reader");

async function choose(label) {
  const page = await enter(room);
  await open(page, "vance pdf");
  await sees(page, ".notice", "This is a long document");
  await assertAccessible(page);
  if (label) await page.getByRole("button", { name: label }).click();
  if (label) await sees(page, "#sheets .sheet", /Orchard County/i);
}

test("choosing a long document sends nothing, its text is one retrieval, and the whole of it is 16", async () => {
  assert.equal(await retrievalsDuring(() => choose()), 0);
  assert.equal(await retrievalsDuring(() => choose("Read its text")), 1);
  assert.equal(await retrievalsDuring(() => choose("Retrieve the whole document")), 16);
});
