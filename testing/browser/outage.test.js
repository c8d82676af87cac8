// These run in order: each leaves the library worse off.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { assertAccessible, click, fill, open, sees, settled, texts } from "./support/browser.js";
import { RULINGS } from "./support/documents.js";
import { suite } from "./support/suite.js";

const { library, enter, proxy, retrievalsDuring } = await suite(RULINGS);
const servers = (...indices) => ({ role, index }) => role === "server" && indices.includes(index);
const shares = async (page, state) => (await texts(page, "#shares li")).filter((text) => text.includes(state)).map((text) => Number(text.match(/\d+/)));
// Only `open` can be told to refresh this often.
const room = await library.room("writer", { refreshSeconds: 2 });

// The proxy cuts a reply off if its meddling throws.
for (const file of ["reader.wasm", "network.js", "search.js"]) {
  test(`if ${file} never arrives, the page says that it cannot start`, async () => {
    proxy.meddle = ({ url }) => assert.ok(!url.endsWith(file));
    await sees(await enter(library.page("reader"), { isNew: true }), "#gate", "cannot start");
  });
}

test("if reader.wasm is cut off at first, the page fetches it again", async () => {
  let cuts = 0;
  proxy.meddle = ({ url }) => assert.ok(!url.endsWith("reader.wasm") || ++cuts > 2);
  await sees(await enter(library.page("reader"), { isNew: true }), "#count", "in the library");
  assert.ok(cuts > 2);
});

test("until the first catalog arrives the page says so, and then it searches for what was typed", async () => {
  library.signal("SIGSTOP", () => true);
  let page;
  try {
    page = await enter(library.page("reader"), { isNew: true });
    await fill(page, "#query", "reyes");
    await sees(page, "#arrival", "Waiting for the library");
    assert.doesNotMatch((await texts(page, "#count")).join(), /matches|empty/);
    await assertAccessible(page);
  } finally {
    library.signal("SIGCONT", () => true);
  }
  await sees(page, "#count", "1 document found");
  assert.deepEqual(await texts(page, "#arrival"), []);
});

test("the status view shows 40 shares", async () => {
  const page = await enter(room.address);
  await sees(page, "#count", "in the library");
  await click(page, "Status");
  await sees(page, "#status-title", "The library is healthy");
  assert.equal((await shares(page, "Up")).length, 40);
  await assertAccessible(page);
});

test("with 6 servers down the page warns unasked, and documents still open", async () => {
  const page = await enter(room.address);
  await sees(page, "#health", "40 of 40");
  await library.kill(servers(0, 7, 13, 21, 30, 39));
  const reads = async (page) => {
    await sees(page, "#banner", /degraded\. 6 of 40 shares are down.*If one more fails/);
    assert.equal(await retrievalsDuring(async () => (await open(page, "reyes"), sees(page, ".textLayer", "We reverse"))), 1);
    await assertAccessible(page);
    await click(page, "Status");
    await sees(page, "#status-title", "The library is degraded");
    assert.deepEqual(await shares(page, "Down"), [0, 7, 13, 21, 30, 39]);
  };
  await reads(page);
  await reads(await enter());
});

for (const [way, address] of [["through `open`", room.address], ["in a hosted page", library.page("reader")]]) {
  test(`${way}, with 7 down an opening is refused and search still works; when one returns, so does reading`, async () => {
    const page = await enter(address);
    const look = async () => address === room.address || (await click(page, "Status"), await sees(page, "#checked", "Checked"), click(page, "Library"));
    await settled(page);
    library.signal("SIGSTOP", servers(25));
    const relayKnows = sleep(2000);
    try {
      await open(page, "lindqvist");
      // One that began before the relay could know of the seventh may still be decoded, from 33 answers.
      await sees(page, ".notice, .sheet", /The library cannot answer right now|So ordered/);
      await relayKnows;
      await open(page, "lindqvist");
      await sees(page, ".notice", "The library cannot answer right now");
      await look();
      await sees(page, "#banner", "7 of 40 shares are down");
      assert.deepEqual(await texts(page, "#seal, .sheet"), []);
      await assertAccessible(page);
      await fill(page, "#query", "housing");
      await sees(page, "#count", "8 documents found");
    } finally {
      library.signal("SIGCONT", servers(25));
    }
    await look();
    await sees(page, "#banner", "6 of 40 shares are down");
    await sees(page, ".notice", /refused earlier(?!.*Only 33)/);
    await click(page, "Try again");
    await sees(page, ".sheet", "So ordered");
  });
}

test("with too few left to decode from, an opening is refused even before the relay can know of them", async () => {
  const page = await enter();
  await settled(page);
  library.signal("SIGSTOP", servers(24, 25, 26));
  try {
    await open(page, "lindqvist");
    await sees(page, ".notice", "The library cannot answer right now");
    assert.deepEqual(await texts(page, "#seal, .sheet"), []);
    // The servers are not blamed while the browser knows that it has no network.
    await page.evaluate(() => void Object.defineProperty(navigator, "onLine", { value: false }));
    await click(page, "Try again");
    await sees(page, ".notice", "This device is offline");
  } finally {
    library.signal("SIGCONT", servers(24, 25, 26));
  }
  await sees(await enter(room.address), "#banner", "6 of 40 shares are down");
});

test("a refusal takes the place of an older, better status", async () => {
  const page = await enter();
  await sees(page, "#health", "34 of 40");
  await settled(page);
  await library.kill(servers(25));
  await open(page, "reyes");
  await sees(page, "#health", "The last opening was refused");
});

test("with 7 down an upload is never shown as acknowledged", async () => {
  const [page, file] = [await enter(library.page("writer")), join(library.dir, "late.txt")];
  writeFileSync(file, "late");
  await click(page, "Add or delete");
  await (await page.$("#files")).uploadFile(file);
  await sees(page, "#writes li", /Not stored|Not acknowledged/);
  await sees(page, "#batch-count", "0 of 1 change acknowledged");
  await click(page, "Status");
  await sees(page, "#status-title", "The library cannot answer");
  assert.deepEqual(await shares(page, "Down"), [0, 7, 13, 21, 25, 30, 39]);
  await assertAccessible(page);
});

test("with every node gone, a device that has the catalog still searches it", async () => {
  await library.kill(({ role }) => role !== "server");
  const page = await enter();
  await fill(page, "#query", "housing");
  await sees(page, "#count", "8 documents found");
  await sees(page, "#health", "Not connected");
});
