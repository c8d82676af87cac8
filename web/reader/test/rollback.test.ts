// A library that has gone back to its backup, and devices of both readers that know of what it has lost.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdirSync, readdirSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { loadConfig, loadProfile, openReader, type Reader, Session } from "../src/node/index.ts";
import { noise } from "./support/documents.ts";
import { Library } from "./support/library.ts";

const library = await Library.start(["--relays", "1"]);
after(() => library.stop());
const backup = join(library.dir, "backup");
await library.pause();
cpSync(library.home, backup, { recursive: true });

/** Its servers then run, and know nothing of what any test has written. */
async function goBack(copy = backup) {
  await library.closeReaders();
  await library.pause();
  rmSync(library.home, { recursive: true });
  cpSync(copy, library.home, { recursive: true });
  assert.ok(await library.resume());
}

const device = async (name: string) => (await library.reader("writer", { state: join(library.dir, name) })).reader;
const forgetTheCommandsState = () => rmSync(join(library.dir, "command"), { recursive: true, force: true });
// Or that no answer came in time, on a busy machine.
const REFUSED = { kind: /unavailable|deadline|overload/ };

test("a device that has listed a lost snapshot is not given that list as the newest", async () => {
  await goBack();
  await library.put("lost", noise(10));
  await library.command("ls");
  await (await device("lister")).updateListing();

  await goBack();
  const refusals = [library.command("ls"), (await device("lister")).updateListing()];
  const outcomes = (await Promise.allSettled(refusals)).map((it: any) => it.reason?.code ?? it.reason?.kind);
  assert.match(outcomes.join(), /^4,(unavailable|deadline)$/);
  await (await device("newcomer")).updateListing();
});

test("a refresh is not refused if the device sees a later snapshot while its pin is under way", async () => {
  await goBack();
  const { reader, relays } = await library.reader("writer", { deadlineMs: 60_000 });
  await reader.refresh();
  let written = 0;
  relays[0].conduct.Pin = async (exchange) => {
    delete relays[0].conduct.Pin;
    const round = await exchange.honest();
    exchange.hold();
    written = (await reader.put("later", noise(10))).snapshot;
    exchange.reply(round);
  };
  assert.equal(await reader.refresh(), written);
});

for (const isProvisional of [false, true]) {
  const what = isProvisional ? "several writes that it has had settled" : "a write";

  test(`this reader does not read a snapshot from before ${what}`, async () => {
    await goBack();
    const writer = await device(what);
    const { snapshot } = await writer.put("lost", noise(10), { provisional: isProvisional });
    if (isProvisional) await writer.settle(snapshot);
    await goBack();
    await assert.rejects((await device(what)).get("lost"), REFUSED);
  });

  test(`nor does the command, after ${what}`, async () => {
    await goBack();
    forgetTheCommandsState();
    const folder = join(library.dir, "folder");
    mkdirSync(folder, { recursive: true });
    for (const name of ["lost", "also lost"]) writeFileSync(join(folder, name), noise(10));
    await library.command("put", isProvisional ? folder : join(folder, "lost"));
    await goBack();
    await assert.rejects(library.command("get", "lost"), { code: 4 });
  });
}

test("nor does this reader after what the command has seen, or after what an earlier release kept apart", async () => {
  await goBack();
  forgetTheCommandsState();
  await library.put("lost", noise(10));
  const upgraded = await device("upgraded");
  await upgraded.updateListing();
  await goBack();
  const [state, { config }] = [join(library.dir, "upgraded"), await loadProfile(join(library.home, "writer.toml"))];
  renameSync(join(state, readdirSync(state)[0]), join(state, `web-${config.library}`));
  assert.ok(await (await device("upgraded")).updateListing({ stored: true }));
  await Promise.all(
    ["command", "upgraded"].map(async (name) => assert.rejects((await device(name)).get("lost"), REFUSED)),
  );
});

test("nor does a device that writes once more before it reads", async () => {
  await goBack();
  const [clerk, later] = [await device("clerk"), join(library.dir, "later backup")];
  await clerk.put("ruling", noise(10));
  await library.pause();
  cpSync(library.home, later, { recursive: true });
  assert.ok(await library.resume());
  await clerk.put("ruling", noise(10));
  await goBack(later);
  await (await device("other")).put("another history", noise(10));
  await (await device("clerk")).put("one more", noise(10));
  await assert.rejects((await device("clerk")).get("ruling"), { name: "ReaderError" });
});

test("nor does the command, if it writes once more before it reads", async () => {
  await goBack();
  forgetTheCommandsState();
  const later = join(library.dir, "the command's later backup");
  await library.put("ruling", noise(10));
  await library.pause();
  cpSync(library.home, later, { recursive: true });
  assert.ok(await library.resume());
  await library.put("ruling", noise(10));
  await goBack(later);
  await (await device("another")).put("another history", noise(10));
  await library.put("one more", noise(10));
  await assert.rejects(library.command("get", "ruling"), { message: /two different snapshots/ });
});

test("nor does a device of either reader that has only written, once a checkpoint has passed its write", async () => {
  await goBack();
  forgetTheCommandsState();
  const later = join(library.dir, "the backup before many writes");
  await (await device("unharmed")).put("ruling", noise(10));
  await library.pause();
  cpSync(library.home, later, { recursive: true });
  assert.ok(await library.resume());
  await library.put("ruling", noise(10));
  await (await device("scribe")).put("ruling", noise(10));
  const bulk = await device("bulk");
  await bulk.settle((await bulk.put("ruling", noise(10), { provisional: true })).snapshot);

  await goBack(later);
  const folder = join(library.dir, "many");
  mkdirSync(folder);
  for (let at = 0; at < 200; at++) writeFileSync(join(folder, String(at)), noise(10));
  const importer = await device("importer");
  for (let at = 0; at < 5; at++) await importer.put("another history", noise(10), { provisional: true });
  await library.command("put", folder);
  await library.put("one more", noise(10));
  await (await device("scribe")).put("one more", noise(10));

  const told = (error: Error) => (/two (different )?snapshots/.test(error.message) ? "fork" : error.message);
  const outcomes = [await library.command("get", "ruling").then(() => "read", told)];
  for (const name of ["scribe", "bulk", "unharmed"]) {
    const { reader } = await library.reader("writer", { state: join(library.dir, name), deadlineMs: 60_000 });
    outcomes.push(await reader.get("ruling").then(() => "read", told));
  }
  assert.deepEqual(outcomes, ["fork", "fork", "fork", "read"]);
});

test("provisional writes that the library has lost are not settled, and those that it has kept are", async () => {
  await goBack();
  const later = join(library.dir, "the backup before the settling");
  const put = async (writer: typeof kept) => (await writer.put("ruling", noise(10), { provisional: true })).snapshot;
  const [kept, lost, goesOn] = [await device("early"), await device("late"), await device("goes on")];
  const keptAt = await put(kept);
  await library.pause();
  cpSync(library.home, later, { recursive: true });
  assert.ok(await library.resume());
  const lostAt = await put(lost);
  await put(goesOn);

  // With the readers left open.
  await library.pause();
  rmSync(library.home, { recursive: true });
  cpSync(later, library.home, { recursive: true });
  assert.ok(await library.resume());
  let last = 0;
  for (let at = 0; at < 4; at++) last = await put(goesOn);
  const told = (error: any) => (/may have lost/.test(error.message) ? error.kind : error.message);
  const settle = (writer: typeof kept, snapshot: number) => writer.settle(snapshot).then(() => "settled", told);
  assert.deepEqual(
    [await settle(kept, keptAt), await settle(lost, lostAt), await settle(lost, lostAt), await settle(goesOn, last)],
    ["settled", "unknown-outcome", "unknown-outcome", "unknown-outcome"],
  );
});

/** It does not follow the library, like a page in Safari, or one that has missed the news. */
async function pageUnderOpen(t: TestContext) {
  await goBack();
  forgetTheCommandsState();
  const as = ["--profile", join(library.home, "writer.toml"), "--state", join(library.dir, "command")];
  const room = spawn(process.env.LANTERNFOLD!, [...as, "open", "--no-browser"], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exited = once(room, "exit");
  t.after(() => (room.kill("SIGKILL"), exited));
  const [said] = await Promise.race([once(room.stdout, "data"), exited]);
  const config = await loadConfig(new URL("config.json", String(said).split("\n")[0]));
  const load = async () => {
    const page = await openReader({
      config,
      session: (await Session.resume(config))!,
      state: null,
      deadlineMs: 60_000,
    });
    t.after(() => page.close());
    return page;
  };
  const page = await load();
  return { page, load, room, before: await page.refresh() };
}

test("a page that is open does not go back behind what the command has read since", async (t) => {
  const { page, before } = await pageUnderOpen(t);
  await library.put("ruling", noise(10));
  await library.command("get", "ruling");
  await goBack();
  const read = await page.get("ruling").catch(() => undefined);
  assert.ok(!read || read.snapshot > before, "the page went back");
});

test("nor does it, or one that is loaded later, take a longer history that leaves that out", async (t) => {
  const { page, load, room } = await pageUnderOpen(t);
  await library.put("ruling", noise(10));
  await library.command("get", "ruling");
  // It would show the lost snapshot to the servers, which would then take no writes. It is between turns at the folder.
  const [folder] = readdirSync(join(library.dir, "command"));
  execFileSync("flock", [join(library.dir, "command", folder), "sh", "-c", `kill -STOP ${room.pid}; sleep 0.2`]);
  await goBack();
  const other = await device("after the rollback");
  for (const name of ["one", "two", "three"]) await other.put(name, noise(10));
  // The device's newest head is now one of that history.
  await assert.rejects(library.command("get", "ruling"), /two (different )?snapshots/);
  room.kill("SIGCONT");
  for (const reader of [page, await load()]) await assert.rejects(readOnceConnected(reader), /two different snapshots/);
});

/** The command has to find that its connections are gone. */
async function readOnceConnected(page: Reader) {
  for (let tries = 1; ; tries++) {
    const outcome = await page.get("ruling").catch((error) => error);
    if (!(outcome instanceof Error)) return outcome;
    if (tries === 20 || !REFUSED.kind.test((outcome as any).kind)) throw outcome;
    await sleep(1000);
  }
}
