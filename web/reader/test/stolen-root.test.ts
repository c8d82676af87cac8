// The tenant replaces its root key, after a thief has given a device a roster of other relays.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { copyFileSync, mkdirSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { loadProfile } from "../src/node/index.ts";
import { assertFound, noise } from "./support/documents.ts";
import { Library } from "./support/library.ts";
import { rosterIn, signRoster } from "./support/wire.ts";

const library = await Library.start(["--documents", "10", "--relays", "1", "--librarians", "1"]);
after(() => library.stop());
const rootKey = join(library.home, "tenant.toml");

/** Runs the tenant's command, in a folder that is put together from the files of `up`. */
function tenantsFolder(): (...words: string[]) => void {
  const folder = join(library.dir, "tenant");
  mkdirSync(join(folder, "published"), { recursive: true });
  copyFileSync(rootKey, join(folder, "tenant.toml"));
  for (const file of ["roster", "published/roster-1"]) {
    copyFileSync(join(library.home, "nodes/relay-00/roster"), join(folder, file));
  }
  const env = { LANTERNFOLD_PASSPHRASE: "only for this test" };
  return (...words) => execFileSync(process.env.LANTERNFOLD!, ["tenant", "--dir", folder, ...words], { env });
}

/** The roster with a higher version, and with a relay that is nowhere to be found. */
async function thiefsRoster(): Promise<Uint8Array> {
  const roster = rosterIn((await loadProfile(join(library.home, "reader.toml"))).config);
  const [{ key, address }, own] = [roster.relays[0], randomBytes(32).toString("hex")];
  const { [key]: front, ...others } = roster.web.fronts;
  const web = { ...roster.web, fronts: { ...others, [own]: front.replace("127.0.0.1", "127.0.0.9") } };
  return signRoster(library.home, { ...roster, version: 127, relays: [{ key: own, address }], web });
}

test("devices that took a thief's roster or were away read again, and only the tenant's credentials count", async () => {
  const [tenant, bytes] = [tenantsFolder(), noise(10)];
  await library.put("ruling", bytes);
  tenant("issue", "ada", "--role", "writer", "-o", join(library.dir, "ada.toml"));
  const ada = await loadProfile(join(library.dir, "ada.toml"));
  const [state, awayState] = ["captive", "away"].map((name) => join(library.dir, name));
  assertFound(await (await library.reader("reader", { ...ada, state: awayState })).reader.get("ruling"), bytes);

  const [{ reader, relays }, forged] = [await library.reader("reader", { ...ada, state }), await thiefsRoster()];
  relays[0].conduct = {
    GetRoster: (it) => it.reply(Uint8Array.of(1, ...forged)),
    Pin: async (it) => {
      const round = await it.honest();
      // More than can lie, so that the reader waits for that roster however busy this machine is.
      for (const [, attestation] of round.pinned.attestations.slice(0, 5)) attestation.roster = 127;
      it.reply(round);
    },
  };
  await assert.rejects(reader.get("ruling"));
  relays[0].conduct = {};
  await assert.rejects(reader.get("ruling"));

  // A test library's own key is its recovery key.
  tenant("replace-root", "--stolen", rootKey);
  assertFound(await (await library.reader("reader", { ...ada, state })).reader.get("ruling"), bytes);
  assertFound(await (await library.reader("reader", { ...ada, state: awayState })).reader.get("ruling"), bytes);
  assertFound(await reader.get("ruling"), bytes);

  // The old root key signed this one, and the tenant's folder has no record of it.
  await assert.rejects((await library.reader("reader")).reader.get("ruling"), /root key was replaced/);
});
