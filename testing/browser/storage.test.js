// What the page keeps on the device: the catalog, and the newest head, which all of its tabs share.

import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { assertAccessible, click, open, sees, settled, texts } from "./support/browser.js";
import { RULINGS } from "./support/documents.js";
import { suite } from "./support/suite.js";

const { library, enter } = await suite(RULINGS);

const put = (name) => library.put(name, `This is ${name}.`);

/** As a browser that is short of room does, under a page that is open. */
const evict = (page) =>
  page.evaluate(async () => {
    const databases = await indexedDB.databases();
    for (const { name } of databases) await new Promise((gone) => (indexedDB.deleteDatabase(name).onsuccess = gone));
    return databases.length;
  });

async function reads(page, typed, shown) {
  await page.bringToFront();
  await open(page, typed);
  await sees(page, "#sheets", shown);
}

test("two tabs that start together both read, and each sees what was written since", async () => {
  const [first, second] = await Promise.all([enter(), enter()]);
  await reads(first, "reyes", "We reverse");
  await reads(second, "lindqvist", "So ordered");
  await put("newer.txt");
  for (const page of [first, second]) {
    await page.bringToFront();
    await click(page, "Status");
    await sees(page, "#figures", "Documents13");
    await click(page, "Library");
    await reads(page, "newer", "This is newer.txt.");
  }
});

test("a page whose storage is evicted goes on reading, and so does its next visit", async () => {
  const page = await enter();
  await settled(page);
  assert.ok((await evict(page)) > 0);
  await put("after-eviction.txt");
  await reads(page, "lindqvist", "So ordered");
  await evict(page);
  await page.reload();
  await reads(page, "after eviction", "This is after-eviction.txt.");
});

test("a library that is rolled back is refused in every tab, also one that never saw the newer snapshot itself", async () => {
  const [backup, room] = [join(library.dir, "backup"), await library.room("reader", { refreshSeconds: 1 })];
  await library.restart((home) => cpSync(home, backup, { recursive: true }));
  const idle = await enter();
  await settled(idle);
  await put("undone.txt");
  const witness = await enter();
  await reads(witness, "undone", "This is undone.txt.");
  await sees(await enter(room.address), "#results", "undone");
  await library.restart((home) => (rmSync(home, { recursive: true }), cpSync(backup, home, { recursive: true })));

  const refuses = async (page, notice) => {
    await reads(page, "lindqvist", notice);
    assert.deepEqual(await texts(page, "#seal, .sheet"), []);
  };
  // A library that is merely behind looks like servers that have yet to catch up.
  const tabs = [witness, idle, await enter()];
  for (const page of tabs) await refuses(page, "The library cannot answer right now");
  // This page has storage of its own, as it would at each start of `open`, but the command remembers.
  await refuses(await enter(room.address, { isNew: true }), "The answer failed verification");
  // A device without a memory cannot know, and the threat model says so.
  await reads(await enter(library.page("reader"), { isNew: true }), "lindqvist", "So ordered");

  // Once it has gone on from there, it shows another history.
  rmSync(join(library.dir, "command-line"), { recursive: true });
  for (const name of ["instead.txt", "later.txt"]) await put(name);
  for (const page of tabs) await refuses(page, "The answer failed verification");
  await tabs[2].reload();
  await sees(tabs[2], "#banner", "failed verification");
  await assertAccessible(tabs[2]);
});
