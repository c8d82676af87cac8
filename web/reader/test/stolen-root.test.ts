// The tenant replaces its root key, after a thief has given a device a roster of other relays.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createPrivateKey, randomBytes, sign } from "node:crypto";
import { copyFileSync, mkdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { loadProfile } from "../src/node/index.ts";
import { fromBase64, fromHex, hex } from "../src/protocol/bytes.ts";
import { GetRoster, Head, Pin, Signed, statement } from "../src/protocol/messages.ts";
import { decode, encode } from "../src/protocol/postcard.ts";
import { openRoster } from "../src/protocol/roster.ts";
import { assertFound, noise } from "./support/documents.ts";
import { Library } from "./support/library.ts";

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
async function thiefsRoster(): Promise<Signed> {
  const { config } = await loadProfile(join(library.home, "reader.toml"));
  const signed = decode(Signed, fromBase64(config.roster));
  const { name, relays, fronts } = await openRoster(fromHex(config.library), signed);
  const front = fronts.find(({ key }) => hex(key) === hex(relays[0].key))!.origin;
  const text = (it: string) => Buffer.from(it).toString("hex");
  const encoded = fromHex(
    hex(signed.encoded)
      .replace(`${text(name)}01`, `${text(name)}7f`)
      .replaceAll(hex(relays[0].key), randomBytes(32).toString("hex"))
      .replace(text(front), text(front.replace("127.0.0.1", "127.0.0.9"))),
  );
  const [, seed] = /signing = "(\w+)"/.exec(readFileSync(rootKey, "utf8"))!;
  const der = Buffer.from(`302e020100300506032b657004220420${seed}`, "hex");
  const key = createPrivateKey({ key: der, format: "der", type: "pkcs8" });
  return { encoded, signature: new Uint8Array(sign(null, statement("lanternfold roster 3", encoded), key)) };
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
    GetRoster: (it) => it.reply(GetRoster, forged),
    Pin: async (it) => {
      const round = await it.honest(Pin);
      // More than can lie, so that the reader waits for that roster however busy this machine is.
      for (const attestation of round.attestations.slice(0, 5)) attestation.roster = 127;
      it.reply(Pin, round);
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

// After that one, which replaces the root key. The nodes lack the later roster, as they would after a restore.
test("a page does not go back behind the head of a librarian that only the command has heard of", async () => {
  const ada = await loadProfile(join(library.dir, "ada.toml"));
  const signed = readFileSync(join(library.dir, "tenant/roster"));
  const { version } = await openRoster(fromHex(ada.config.library), decode(Signed, new Uint8Array(signed)));
  const pageTold = async (roster: number) => {
    const id = { number: 1000, manifest: noise(32) };
    const head = encode(Head, { id, roster, signer: noise(32), signature: noise(64) });
    const config = { ...ada.config, roster: signed.toString("base64"), viaHead: Buffer.from(head).toString("base64") };
    return (await library.reader("reader", { ...ada, config })).reader;
  };
  // Its own roster is late enough to say that this one is void.
  await (await pageTold(version)).get("ruling");
  await assert.rejects((await pageTold(version + 1)).get("ruling"), { kind: /unavailable|deadline|overload/ });
});
