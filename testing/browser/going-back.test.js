// `lanternfold open` in front of a library that goes back to its backup.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { click, open, sees, settled, texts, until } from "./support/browser.js";
import { run } from "./support/library.js";
import { suite } from "./support/suite.js";

const { library, enter } = await suite({ "ruling.txt": "The old version." });
const backup = join(library.dir, "backup");
await library.restart((home) => cpSync(home, backup, { recursive: true }));

const goBack = () => library.restart((home) => (rmSync(home, { recursive: true }), cpSync(backup, home, { recursive: true })));
afterEach(() => rmSync(join(library.dir, "command-line"), { recursive: true, force: true }));
const correct = () => library.put("ruling.txt", "The corrected version.");

/** A room that has made the refresh of its start. */
async function refreshedRoom(state) {
  const room = await library.room("writer", { state });
  await until(async () => (await fetch(`${room.address}v1/search`)).ok);
  return room;
}

async function upload(page, name) {
  writeFileSync(join(library.dir, name), "Mine.");
  await click(page, "Add or delete");
  const chooser = page.waitForFileChooser();
  await page.evaluate(() => {});
  await click(page, "Choose files");
  await (await chooser).accept([join(library.dir, name)]);
  await sees(page, "#writes li", /Acknowledged at snapshot/);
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
  await upload(page, "mine.txt");
  await page.close();
  await room.stop();
  await goBackAndBeRefused("writing");
});

test("nor behind what it has read while the state folder was held", async (t) => {
  const room = await refreshedRoom("held to the end");
  t.after(room.stop);
  const page = await enter(room.address);
  await settled(page);
  const [folder] = readdirSync(join(library.dir, "held to the end"));
  const holder = spawn("flock", [join(library.dir, "held to the end", folder), "sh", "-c", "echo held; cat"]);
  try {
    await once(holder.stdout, "data");
    await correct();
    await open(page, "ruling");
    await sees(page, ".sheet", "corrected");
    await page.close();
    await room.stop();
  } finally {
    holder.stdin.end();
  }
  await goBackAndBeRefused("held to the end");
});

test("the page reads and writes while another process holds the state folder", async (t) => {
  const room = await refreshedRoom("held");
  t.after(room.stop);
  const page = await enter(room.address);
  await settled(page);
  const [folder] = readdirSync(join(library.dir, "held"));
  const holder = spawn("flock", [join(library.dir, "held", folder), "sh", "-c", "echo held; cat"]);
  try {
    await once(holder.stdout, "data");
    await correct();
    await open(page, "ruling");
    await sees(page, ".sheet", "corrected");
    await upload(page, "held.txt");
  } finally {
    holder.stdin.end();
    await page.close();
  }
});

test("the API does not search a list from before what the page has read", async (t) => {
  const room = await refreshedRoom("searching");
  t.after(room.stop);
  const search = async () => (await fetch(`${room.address}v1/search`)).json();
  const before = (await search()).snapshot;
  await library.put("ruling.txt", "The third version.");
  const page = await enter(room.address);
  await open(page, "ruling");
  await sees(page, ".sheet", "third");
  await page.close();
  assert.notEqual((await search()).snapshot, before);
  await until(async () => (await search()).snapshot > before);
});

// The last, since it leaves no librarian.
test("the command takes up a roster that the page is given", async (t) => {
  const room = await refreshedRoom("roster");
  t.after(room.stop);
  const roster = async () => (await (await fetch(`${room.address}config.json`)).json()).roster;
  const before = await roster();

  const tenant = join(library.dir, "tenant");
  cpSync(join(library.home, "tenant.toml"), join(tenant, "tenant.toml"));
  for (const file of ["roster", "published/roster-1"]) cpSync(join(library.home, "nodes/relay-00/roster"), join(tenant, file));
  const { key } = JSON.parse(await library.command("status", "--json")).nodes.find(({ role }) => role === "librarian");
  await run(process.env.LANTERNFOLD, ["tenant", "--dir", tenant, "revoke", key]);

  await enter(room.address);
  await until(async () => (await roster()) !== before);
});
