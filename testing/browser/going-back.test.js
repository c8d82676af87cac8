// `lanternfold open` in front of a library that goes back to its backup.

import assert from "node:assert/strict";
import { cpSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { click, open, sees, settled, texts, until } from "./support/browser.js";
import { suite } from "./support/suite.js";

const { library, enter } = await suite({ "ruling.txt": "The old version." });
const backup = join(library.dir, "backup");
await library.restart((home) => cpSync(home, backup, { recursive: true }));

const goBack = () => library.restart((home) => (rmSync(home, { recursive: true }), cpSync(backup, home, { recursive: true })));
afterEach(() => rmSync(join(library.dir, "command-line"), { recursive: true, force: true }));
const correct = () => library.put("ruling.txt", "The corrected version.");

/** A room that has made the refresh of its start, and makes no other. */
async function refreshedRoom(state) {
  const room = await library.room("writer", { state });
  await until(async () => (await fetch(`${room.address}v1/search`)).ok);
  return room;
}

/** A page without a catalog opens nothing. Later tests find the library as its backup has it. */
async function goBackAndBeRefused(state) {
  await goBack();
  const room = await library.room("writer", { state });
  const page = await enter(room.address);
  await sees(page, "#count", /document|has not arrived/);
  assert.deepEqual(await texts(page, "#count"), ["The catalog has not arrived."]);
  await sees(page, "#arrival", "the servers lack snapshot");
  await page.close();
  await room.stop();
}

test("the API gives no document from before a list that it has shown, though it follows the library", async () => {
  const room = await refreshedRoom("following");
  const ask = (path) => fetch(`${room.address}v1/${path}`);
  await until(async () => (await ask("document?name=ruling.txt")).ok);
  await correct();
  // For the news, and a tick of the room's clock. A slow machine can hide the fault, but cannot fail the test.
  await sleep(7000);
  await goBack();
  await fetch(`${room.address}v1/refresh`, { method: "POST" });
  const listed = (await (await ask("search")).json()).snapshot;
  await room.stop();

  // Its index has the lost commit, whether or not that was shown.
  const again = await library.room("writer", { state: "following" });
  const document = await fetch(`${again.address}v1/document?name=ruling.txt`);
  const read = document.ok ? Number(document.headers.get("lanternfold-snapshot")) : Infinity;
  await again.stop();
  assert.ok(read >= listed, `it listed snapshot ${listed}, and then read ${read}`);
});

test("the API does not search a list from before what the command line has read", async () => {
  await library.command("ls");
  await correct();
  await library.command("get", "ruling.txt");
  await goBack();
  const room = await library.room("writer", { state: "command-line" });
  await fetch(`${room.address}v1/refresh`, { method: "POST" });
  const reply = await (await fetch(`${room.address}v1/search`)).json();
  await room.stop();
  assert.equal(reply.error, "no_catalog");
});

test("the page does not go back behind what the command line has read", async () => {
  await correct();
  assert.match(String(await library.command("get", "ruling.txt")), /corrected/);
  await goBackAndBeRefused("command-line");
});

test("nor behind what it has read itself, before the command last stopped", async () => {
  const room = await refreshedRoom("reading");
  const page = await enter(room.address);
  await settled(page);
  await correct();
  await open(page, "ruling");
  await sees(page, ".sheet", "corrected");
  await page.close();
  await room.stop();
  await goBackAndBeRefused("reading");
});

test("nor behind what it has written", async () => {
  const room = await refreshedRoom("writing");
  const page = await enter(room.address);
  await settled(page);
  writeFileSync(join(library.dir, "mine.txt"), "Mine.");
  await click(page, "Add or delete");
  const chooser = page.waitForFileChooser();
  await page.evaluate(() => {});
  await click(page, "Choose files");
  await (await chooser).accept([join(library.dir, "mine.txt")]);
  await sees(page, "#writes li", /Acknowledged at snapshot/);
  await page.close();
  await room.stop();
  await goBackAndBeRefused("writing");
});
