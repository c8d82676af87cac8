// A library goes back to its backup, and the tenant then revokes a librarian that had not signed what was lost.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { loadProfile } from "../src/node/index.ts";
import { noise } from "./support/documents.ts";
import { Library } from "./support/library.ts";
import { rosterIn } from "./support/wire.ts";

test("a device holds to a head that was lost before a revocation, until the tenant declares the loss", async (t) => {
  const library = await Library.start(["--relays", "1", "--librarians", "2"]);
  t.after(() => library.stop());
  const [backup, state, tenant] = ["backup", "device", "tenant"].map((name) => join(library.dir, name));
  const device = async () => (await library.reader("writer", { state })).reader;
  await library.pause();
  cpSync(library.home, backup, { recursive: true });
  assert.ok(await library.resume());
  const writer = await library.reader("writer", { state });
  await writer.reader.put("lost", noise(10));
  await library.closeReaders();
  await library.pause();
  rmSync(library.home, { recursive: true });
  cpSync(backup, library.home, { recursive: true });
  assert.ok(await library.resume());

  const { config } = await loadProfile(join(library.home, "reader.toml"));
  const { librarians } = rosterIn(config);
  // The tenant's folder is put together from the files of `up`.
  cpSync(join(library.home, "tenant.toml"), join(tenant, "tenant.toml"));
  for (const file of ["roster", "published/roster-1"]) {
    cpSync(join(library.home, "nodes/relay-00/roster"), join(tenant, file));
  }
  const other = librarians[writer.librarians.findLastIndex((one) => one.count("Write") === 0)];
  execFileSync(process.env.LANTERNFOLD!, ["tenant", "--dir", tenant, "revoke", other.key]);

  // The commit under a new roster may or may not have taken the lost snapshot's number by now.
  const kind = /verification|unavailable|deadline|overload/;
  for (const when of ["as it hears of the revocation", "when it is opened again"]) {
    await assert.rejects((await device()).get("lost"), { kind }, when);
  }
  await library.put("later", noise(10));
  await assert.rejects((await device()).acceptLoss(), { kind: "verification" });
  execFileSync(process.env.LANTERNFOLD!, ["tenant", "--dir", tenant, "declare-loss"]);
  const accepting = await device();
  await assert.rejects(accepting.get("lost"), { kind: "loss" });
  await accepting.acceptLoss();
  assert.equal((await accepting.get("lost")).outcome, "missing");
});

test("a reader that is open does not go back behind what another on its store has read since a revocation", async (t) => {
  const library = await Library.start(["--relays", "1", "--librarians", "2"]);
  t.after(() => library.stop());
  const [backup, state, tenant] = ["backup", "device", "tenant"].map((name) => join(library.dir, name));
  const device = async () => (await library.reader("writer", { state, deadlineMs: 60_000 })).reader;
  await library.put("ruling", noise(10));
  await library.pause();
  cpSync(library.home, backup, { recursive: true });
  assert.ok(await library.resume());
  const idle = await device();
  await idle.get("ruling");

  const { config } = await loadProfile(join(library.home, "reader.toml"));
  const { librarians } = rosterIn(config);
  cpSync(join(library.home, "tenant.toml"), join(tenant, "tenant.toml"));
  for (const file of ["roster", "published/roster-1"]) {
    cpSync(join(library.home, "nodes/relay-00/roster"), join(tenant, file));
  }
  execFileSync(process.env.LANTERNFOLD!, ["tenant", "--dir", tenant, "revoke", librarians[1].key]);
  await library.put("ruling", noise(10));
  const { snapshot } = await (await device()).get("ruling");

  await library.pause();
  rmSync(library.home, { recursive: true });
  cpSync(backup, library.home, { recursive: true });
  assert.ok(await library.resume());
  // This one shows that the library is up again.
  assert.ok((await (await library.reader("reader", { deadlineMs: 60_000 })).reader.get("ruling")).snapshot < snapshot);
  await assert.rejects(idle.get("ruling"), { kind: /verification|unavailable|deadline|overload/ });
});
