// The page's search is the command's, and a large library's index is kept from one visit to the next.

import assert from "node:assert/strict";
import { test } from "node:test";
import { sees, until } from "./support/browser.js";
import { suite } from "./support/suite.js";

const { library, enter } = await suite({}, ["--documents", "6000", "--case-names", "--slot-bytes", "1024"]);
const command = async (typed, ...options) => JSON.parse(await library.command("search", "--json", ...options, ...typed)).documents;

const typings = (await command([""], "--limit", "6000"))
  .filter((_, at) => at % 750 === 0)
  .flatMap(({ title, citations = [], docket, date }) => [
    title,
    title.slice(0, 3),
    title.slice(0, -2).replace(/(..)(.)(.)/, "$1$3$2"),
    `John ${title}, ${citations[0]} (${date.slice(0, 4)})`,
    `No. ${docket}`,
  ]);

async function agrees(page) {
  await sees(page, "#count", "documents");
  for (const typed of typings) {
    const wanted = (await command([typed], "--limit", "30")).map(({ name }) => name).join("\n");
    await page.$eval("#query", (field, typed) => void ((field.value = typed), field.dispatchEvent(new Event("input"))), typed);
    const listed = () => page.$$eval("[role=option]", (options) => options.map(({ title }) => title).join("\n"));
    await until(async () => (await listed()) === wanted, async () => `${typed}:\n${await listed()}\n\nnot\n\n${wanted}`);
  }
}

/** The label of the kept index. With `spoil`, every court in it is renamed, which shows whether it is used. */
const kept = (page, spoil = false) =>
  page.evaluate(async (spoil) => {
    const done = (request) => new Promise((found) => (request.onsuccess = () => found(request.result)));
    const database = await done(indexedDB.open("lanternfold search"));
    const shelf = () => database.transaction("names", "readwrite").objectStore("names");
    const { label, blob } = (await done(shelf().get("index"))) ?? {};
    if (!spoil) return label;
    const bytes = new Uint8Array(await blob.arrayBuffer());
    for (let at = 0; at < bytes.length; at++) if (String.fromCharCode(...bytes.subarray(at, at + 5)) === "Court") bytes[at] = "K".charCodeAt(0);
    const { transaction } = shelf().put({ label: spoil === "stale" ? "another" : label, blob: new Blob([bytes]) }, "index");
    // A reload would abort the transaction, although its requests have succeeded.
    await new Promise((committed) => (transaction.oncomplete = committed));
  }, spoil);

test("the page lists what the command does, on a first visit and from the kept index, which is used only for its own catalog", async () => {
  const page = await enter();
  const hasKeptCourts = async () => (await page.$('#courts option[value*="Kourt"]')) !== null;
  await agrees(page);
  await until(() => kept(page));
  await kept(page, true);
  await library.put("later.txt", "written since");
  await library.command("rm", (await command([typings[0]]))[0].name);
  await page.reload();
  await agrees(page);
  assert.equal(await hasKeptCourts(), true);
  await kept(page, "stale");
  await page.reload();
  await sees(page, "#count", "6,000 documents");
  assert.equal(await hasKeptCourts(), false);
});
