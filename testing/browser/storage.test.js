// What the page keeps on the device: the catalog, and the newest head, which all of its tabs share.

import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { assertAccessible, click, isFirefox, lists, open, sees, settled, texts, until } from "./support/browser.js";
import { RULINGS } from "./support/documents.js";
import { suite } from "./support/suite.js";

const { library, enter, proxy } = await suite(RULINGS);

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
    await lists(page, "newer", "newer.txt");
    await reads(page, "newer", "This is newer.txt.");
  }
});

// Only Chromium lets a test into a worker.
test("a tab reads while another is frozen as it stores a head", { skip: isFirefox }, async () => {
  const [frozen, other] = [await enter(), await enter()];
  for (const page of [frozen, other]) await reads(page, "reyes", "We reverse");
  // A transaction that reads before it writes then stays open, as it would if its worker never ran again.
  const stall = () => {
    const { get } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.get = function (key) {
      const again = () => (get.call(this, key).onsuccess = again);
      if (this.transaction.mode === "readwrite") again();
      return get.call(this, key);
    };
  };
  await Promise.all(frozen.workers().map((worker) => worker.evaluate(stall)));
  for (const page of [frozen, other]) {
    await page.bringToFront();
    await open(page, "lindqvist");
    await sees(page, "#sheets, .notice", /So ordered|cannot answer/);
  }
  assert.match(`${await texts(other, "#sheets, .notice")}`, /So ordered/);
});

test("a page whose storage is evicted goes on reading, and so does its next visit", async () => {
  const page = await enter();
  await settled(page);
  assert.ok((await evict(page)) > 0);
  await put("after-eviction.txt");
  await reads(page, "lindqvist", "So ordered");
  await evict(page);
  await page.reload();
  await lists(page, "after eviction", "after-eviction.txt");
  await reads(page, "after eviction", "This is after-eviction.txt.");
});

test("a library that is rolled back is refused in every tab, also one that never saw the newer snapshot itself", async () => {
  const backup = join(library.dir, "backup");
  const restore = () => library.restart((home) => (rmSync(home, { recursive: true }), cpSync(backup, home, { recursive: true })));
  await library.restart((home) => cpSync(home, backup, { recursive: true }));
  const idle = await enter();
  await settled(idle);
  await put("undone.txt");
  const witness = await enter();
  await lists(witness, "undone", "undone.txt");
  await reads(witness, "undone", "This is undone.txt.");
  const room = await library.room("reader", { state: "remembering" });
  await until(async () => (await (await fetch(`${room.address}v1/overview`)).json()).catalog);
  await room.stop();
  const refuses = async (page, notice) => {
    await reads(page, "lindqvist", notice);
    assert.deepEqual(await texts(page, "#seal, .sheet"), []);
  };

  // A device without a memory cannot know, and the threat model says so. To the others, the servers are behind.
  await restore();
  const stranger = await enter(library.page("reader"), { isNew: true });
  await reads(stranger, "lindqvist", "So ordered");
  const later = await enter();
  for (const page of [idle, witness, later]) await refuses(page, "The library cannot answer right now");
  for (const page of [stranger, later]) await page.close();

  // If it has gone on from there before they come, it shows them another history.
  await restore();
  rmSync(join(library.dir, "command-line"), { recursive: true, force: true });
  for (const name of ["instead.txt", "later.txt"]) await put(name);
  const refusesUnasked = async (page) => {
    const sent = await proxy.during(() => refuses(page, "The answer failed verification"));
    assert.deepEqual(sent.filter(({ isRetrieval }) => isRetrieval), []);
  };
  for (const page of [idle, witness]) await refusesUnasked(page);
  await witness.reload();
  await sees(witness, "#banner", "failed verification");
  await assertAccessible(witness);

  // At each start of `open` the page has new storage, but the command remembers.
  const opened = await enter((await library.room("reader", { state: "remembering" })).address);
  await sees(opened, "#banner", "failed verification");
  // The page is told what that has seen, so it takes no catalog. Nor does it follow a link, which needs none.
  await sees(opened, "#arrival", "two different snapshots");
  assert.deepEqual(await texts(opened, "#count"), ["The catalog has not arrived."]);
  assert.deepEqual(await texts(opened, "#seal, .sheet, [role=option]"), []);
  const sent = await proxy.during(async () => {
    await opened.evaluate(() => (location.hash = "#document=instead.txt"));
    await sees(opened, ".notice", "The answer failed verification");
  });
  assert.deepEqual(sent.filter(({ isRetrieval }) => isRetrieval), []);
  assert.deepEqual(await texts(opened, "#seal, .sheet"), []);
});
