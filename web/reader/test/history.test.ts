// A library whose past changes: it is restored from a backup, forks, or has a new roster.

import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, test } from "node:test";
import { FolderStore } from "../src/node/folder.ts";
import { loadProfile } from "../src/node/index.ts";
import { assertFound, noise } from "./support/documents.ts";
import { Library } from "./support/library.ts";

const library = await Library.start([]);
afterEach(() => library.closeReaders());
after(() => library.stop());

test("a reader takes a newer roster from a relay, and keeps it", async () => {
  const [profile, state] = [await loadProfile(join(library.home, "reader.toml")), join(library.dir, "roster")];
  await library.pause();
  assert.ok(await library.resume("--long-documents"));
  const { reader } = await library.reader("reader", { ...profile, state });
  assert.equal((await reader.classes()).length, 0);
  assert.equal((await reader.get("nothing")).outcome, "missing");
  assert.equal((await reader.classes()).length, 5);
  assert.equal((await (await library.reader("reader", { ...profile, state })).reader.classes()).length, 5);
});

test("a device that has seen a snapshot accepts neither an older one nor another of its number", async () => {
  const [old, newer, backup, state] = [noise(10), noise(10), join(library.dir, "backup"), join(library.dir, "state")];
  await library.put("ruling", old);
  await library.pause();
  cpSync(library.home, backup, { recursive: true });
  assert.ok(await library.resume());
  await library.put("ruling", newer);
  const { reader: running } = await library.reader("reader", { state });
  assertFound(await running.get("ruling"), newer);

  await library.pause();
  rmSync(library.home, { recursive: true });
  cpSync(backup, library.home, { recursive: true });
  assert.ok(await library.resume());
  const { reader: newcomer } = await library.reader("writer");
  assertFound(await newcomer.get("ruling"), old);
  await newcomer.put("ruling", noise(10));
  const { reader: restarted } = await library.reader("reader", { state });
  for (const reader of [running, restarted]) {
    await assert.rejects(reader.get("ruling"), { kind: "verification", message: /two different snapshots/ });
  }
  await newcomer.put("ruling", noise(10));
  for (const reader of [running, restarted]) await assert.rejects(reader.get("ruling"), { kind: "verification" });
});

test("a device refuses a library that has been rolled back", async () => {
  const [backup, state] = [join(library.dir, "second backup"), join(library.dir, "second state")];
  const { reader: writer } = await library.reader("writer");
  await writer.put("order", noise(10));
  await library.pause();
  cpSync(library.home, backup, { recursive: true });
  assert.ok(await library.resume());
  await writer.delete("order");
  const { reader: first } = await library.reader("reader", { state });
  assert.equal((await first.get("order")).outcome, "missing");
  await first.close();

  await library.pause();
  rmSync(library.home, { recursive: true });
  cpSync(backup, library.home, { recursive: true });
  assert.ok(await library.resume());
  assert.equal((await (await library.reader()).reader.get("order")).outcome, "found");
  const { reader: later } = await library.reader("reader", { state });
  await assert.rejects(later.get("order"), { name: "ReaderError" });
});

test("whoever looks into a folder while another replaces a key by a newer one sees one of them", async () => {
  const [one, other] = [0, 1].map(() => new FolderStore(join(library.dir, "shared")));
  await one.put("marks/00", Uint8Array.of(0), true);
  let newest = 0;
  const replacing = async () => {
    for (const keyOf = (version: number) => `marks/${String(version).padStart(2, "0")}`; newest < 60; newest++) {
      await one.put(keyOf(newest + 1), Uint8Array.of(newest + 1), true);
      await one.removeAll(keyOf(newest));
    }
  };
  const looking = async () => {
    for (let least = 0; least < 60; least = newest) assert.ok((await other.getAll("marks/")).at(-1)![0] >= least);
  };
  await Promise.all([replacing(), looking()]);
});
