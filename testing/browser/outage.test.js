// These run in order: each leaves the library worse off.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertAccessible, linger, open, sees, until } from "./support/browser.js";
import { RULINGS } from "./support/documents.js";
import { suite } from "./support/suite.js";

const { library, enter, retrievalsDuring } = await suite(RULINGS);
const servers = (...indices) => ({ role, index }) => role === "server" && indices.includes(index);
const down = async (page) => (await page.locator("#shares li", { hasText: "Down" }).allTextContents()).map((text) => Number(text.match(/\d+/)));
const room = await library.room("writer", { refreshSeconds: 2 });

test("until the first catalog arrives the page says so, and then it searches for what was typed", async () => {
  library.signal("SIGSTOP", () => true);
  let page;
  try {
    page = await enter(await library.room("reader"));
    await page.getByRole("combobox").fill("reyes");
    await sees(page, "#arrival", "Waiting for the library");
    assert.doesNotMatch(await page.locator("#count").textContent(), /matches|empty/);
    await assertAccessible(page);
  } finally {
    library.signal("SIGCONT", () => true);
  }
  await sees(page, "#count", "1 document found");
  assert.equal(await page.locator("#arrival").isVisible(), false);
});

test("the status view shows 40 shares", async () => {
  const page = await enter(room);
  await page.getByRole("button", { name: "Status" }).click();
  await sees(page, "#status-title", "The library is healthy");
  assert.equal(await page.locator("#shares li", { hasText: "Up" }).count(), 40);
  await assertAccessible(page);
});

test("with 6 servers down the page warns unasked, and documents still open", async () => {
  const page = await enter(room);
  library.signal("SIGKILL", servers(0, 7, 13, 21, 30, 39));
  await sees(page, "#banner", /degraded\. 6 of 40 shares are down.*If one more fails/);
  const opening = async () => (await open(page, "reyes"), sees(page, ".sheet", "We reverse"));
  assert.equal(await retrievalsDuring(opening), 1);
  await assertAccessible(page);
  await page.getByRole("button", { name: "Status" }).click();
  await sees(page, "#status-title", "The library is degraded");
  assert.deepEqual(await down(page), [0, 7, 13, 21, 30, 39]);
});

test("with 7 down an opening is refused and search still works; when one returns, so does reading", async () => {
  const page = await enter(room);
  library.signal("SIGSTOP", servers(25));
  try {
    await open(page, "lindqvist");
    await sees(page, ".notice", "The library cannot answer right now");
    await sees(page, "#banner", "7 of 40 shares are down");
    assert.equal(await page.locator("#seal:visible, .sheet").count(), 0);
    await assertAccessible(page);
    await page.getByRole("combobox").fill("housing");
    await sees(page, "#count", "8 documents found");
  } finally {
    library.signal("SIGCONT", servers(25));
  }
  await sees(page, "#banner", "6 of 40 shares are down");
  await page.getByRole("button", { name: "Try again" }).click();
  await sees(page, ".sheet", "So ordered");
});

test("a refusal takes the place of an older, better status", async () => {
  const readers = await library.room("reader");
  const page = await enter(readers);
  await until(async () => (await (await fetch(`${readers.address}v1/status`)).json()).shares_up === 34);
  await sees(page, "#health", "34 of 40");
  await sees(page, "#count", "in the library");
  await linger();
  library.signal("SIGKILL", servers(25));
  await open(page, "reyes");
  await sees(page, "#health", "The last opening was refused");
});

test("with 7 down an upload is never shown as acknowledged", async () => {
  const page = await enter(room);
  await page.getByRole("button", { name: "Add or delete" }).click();
  await page.locator("#files").setInputFiles({ name: "late.txt", mimeType: "text/plain", buffer: Buffer.from("late") });
  await sees(page, "#writes li", /Not stored|Not acknowledged/);
  await sees(page, "#batch-count", "0 of 1 change acknowledged");
  await page.getByRole("button", { name: "Status" }).click();
  await sees(page, "#status-title", "The library cannot answer");
  assert.deepEqual(await down(page), [0, 7, 13, 21, 25, 30, 39]);
  await assertAccessible(page);
});
