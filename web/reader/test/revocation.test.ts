// The tenant revokes a librarian, whose key a thief has used.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { copyFileSync, mkdirSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { loadProfile } from "../src/node/index.ts";
import { assertFound, noise } from "./support/documents.ts";
import { Library } from "./support/library.ts";
import type { Exchange } from "./support/tap.ts";
import { rosterIn } from "./support/wire.ts";

const library = await Library.start(["--documents", "10", "--relays", "1", "--librarians", "1"]);
after(() => library.stop());
const { config } = await loadProfile(join(library.home, "reader.toml"));
const roster = rosterIn(config);
/** A writer relies on a check of the roster for so long. */
const ROSTER_LIFETIME_MS = 10_000;

/** A thief's conduct: it replies once the roster that the writer checked before its call is out of date. */
const late = (reply: (exchange: Exchange) => void) => (exchange: Exchange) =>
  sleep(ROSTER_LIFETIME_MS).then(() => reply(exchange));

/** With a tenant's folder that is put together from the files of `up`. */
function revokeTheLibrarian() {
  const tenant = join(library.dir, "tenant");
  mkdirSync(join(tenant, "published"), { recursive: true });
  copyFileSync(join(library.home, "tenant.toml"), join(tenant, "tenant.toml"));
  for (const file of ["roster", "published/roster-1"]) {
    copyFileSync(join(library.home, "nodes/relay-00/roster"), join(tenant, file));
  }
  execFileSync(process.env.LANTERNFOLD!, ["tenant", "--dir", tenant, "revoke", roster.librarians[0].key]);
}

test("after a revocation, devices go on reading, and a writer believes no receipt", async () => {
  const [bytes, state] = [noise(10), join(library.dir, "state")];
  await library.put("ruling", bytes);
  const { reader: writer, relays, librarians } = await library.reader("writer");
  // A writer asks for the roster beside its write. This one is told only once the thief has given its receipt.
  // The thief does not let on that there is a newer one, or the writer would fetch it first and send nothing.
  const receipted = new Promise<void>((resolve) => {
    librarians[0].conduct = {
      GetStatus: async (it) => it.reply({ ...(await it.honest()), state: "ready", reaches_servers: true, roster: 1 }),
      Write: (it) => resolve(it.reply({ snapshot: 9, existed: false })),
    };
  });
  relays[0].conduct = { GetRoster: (it) => receipted.then(() => it.pass()) };
  const settling = await library.reader("writer");
  const { reader } = await library.reader("reader", { state });
  assertFound(await reader.get("ruling"), bytes);

  const refused = await library.reader("writer");
  const sent = new Promise<Exchange>((resolve) => (refused.librarians[0].conduct = { Write: resolve }));
  const refusal = refused.reader.put("refused", bytes).catch(({ kind }) => kind);
  (await sent).hold();

  const [lateWrite, lateSettling] = [await library.reader("writer"), await library.reader("writer")];
  lateWrite.librarians[0].conduct = { Write: late((it) => it.reply({ snapshot: 9, existed: false })) };
  lateSettling.librarians[0].conduct = { Settle: late((it) => it.reply(new Uint8Array())) };
  const lateOutcomes = Promise.allSettled([lateWrite.reader.put("late", bytes), lateSettling.reader.settle(9)]);
  while (lateWrite.librarians[0].count("Write") + lateSettling.librarians[0].count("Settle") < 2) await sleep(10);
  revokeTheLibrarian();
  assertFound(await reader.get("ruling"), bytes);
  assertFound(await (await library.reader("reader", { state })).reader.get("ruling"), bytes);

  await assert.rejects(writer.put("new", bytes), { kind: "unknown-outcome", message: /gave a receipt/ });
  await writer.status();
  await assert.rejects(writer.put("newer", bytes), /no librarian/);
  settling.librarians[0].conduct = { Settle: (it) => it.reply(new Uint8Array()) };
  await assert.rejects(settling.reader.settle(9), { kind: "unknown-outcome" });
  for (const { status } of await lateOutcomes) assert.equal(status, "rejected", "a late reply was believed");

  await refused.reader.status();
  (await sent).refuse({ Invalid: "a thief says so" });
  assert.equal(await refusal, "unknown-outcome", "a revoked librarian's refusal was believed");
});

test("that librarian, left running, is sent no write although its status comes before the roster", async () => {
  const probe = await library.reader("writer");
  const probed = new Promise<Exchange>((resolve) => (probe.librarians[0].conduct = { GetStatus: resolve }));
  const probing = assert.rejects(probe.reader.put("unsent", noise(10)));
  for (let looks = 0; (await (await probed).honest()).reaches_servers; await sleep(100)) {
    assert.ok(++looks < 300, "it takes being denied for reaching the servers");
  }
  await probing;

  const { reader, relays, librarians } = await library.reader("writer");
  const told = new Promise((resolve) => (librarians[0].conduct = { GetStatus: (it) => it.pass().then(resolve) }));
  relays[0].conduct = { GetRoster: (it) => told.then(() => sleep(50)).then(() => it.pass()) };
  await assert.rejects(reader.put("unsent", noise(10)), { kind: "unavailable" });
  assert.equal(librarians[0].count("Write"), 0);
});
