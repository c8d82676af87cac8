// The tenant revokes a librarian, whose key a thief has used.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createPrivateKey, sign } from "node:crypto";
import { copyFileSync, mkdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Listing } from "../src/catalog/listing.ts";
import { ROSTER_LIFETIME_MS } from "../src/limits.ts";
import { loadProfile } from "../src/node/index.ts";
import { type Bytes, concat, fromBase64, fromHex, hex, sha256 } from "../src/protocol/bytes.ts";
import {
  GetStatus,
  Issue,
  Load,
  Pin,
  type PinRound,
  Settle,
  Signed,
  SnapshotId,
  statement,
  Write,
} from "../src/protocol/messages.ts";
import { decode, encode, exact, uint } from "../src/protocol/postcard.ts";
import { markOf, SealingKeys } from "../src/protocol/keys.ts";
import { openRoster } from "../src/protocol/roster.ts";
import { assertFound, noise } from "./support/documents.ts";
import { Library } from "./support/library.ts";
import type { Exchange } from "./support/tap.ts";

const library = await Library.start(["--documents", "10", "--relays", "1", "--librarians", "1"]);
after(() => library.stop());
const { config } = await loadProfile(join(library.home, "reader.toml"));
const roster = await openRoster(fromHex(config.library), decode(Signed, fromBase64(config.roster)));

function signAs(node: string, message: Bytes): Bytes {
  const [, seed] = /signing = "(\w+)"/.exec(readFileSync(join(library.home, "nodes", node, "keys.toml"), "utf8"))!;
  const key = createPrivateKey({
    key: Buffer.from(`302e020100300506032b657004220420${seed}`, "hex"),
    format: "der",
    type: "pkcs8",
  });
  return new Uint8Array(sign(null, message, key));
}

/** Has the first server of a pin sign what its attestation now says. */
async function attestAnew({ nonces, attestations: [liar] }: PinRound) {
  const said = [encode(SnapshotId, liar.head.id), encode(exact, liar.settled), encode(exact, liar.roster)];
  const attested = [roster.library, await sha256(concat(nonces)), ...said, encode(Load, liar.load)];
  const message = statement("lanternfold attestation 2", ...attested);
  liar.signature = signAs(`server-${String(liar.share).padStart(2, "0")}`, message);
}

/** Has the first server of a pin attest to a head that the librarian's key has forged. */
async function pinAForgedHead(exchange: Exchange) {
  const round = await exchange.honest(Pin);
  const [id, liar] = [{ number: 2 ** 50, manifest: new Uint8Array(32) }, round.attestations[0]];
  const committed = statement("lanternfold head 1", roster.library, encode(SnapshotId, id), encode(uint, 1));
  liar.head = { id, roster: 1, signer: roster.librarians[0].key, signature: signAs("librarian-00", committed) };
  await attestAnew(round);
  exchange.reply(Pin, round);
}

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
  execFileSync(process.env.LANTERNFOLD!, ["tenant", "--dir", tenant, "revoke", hex(roster.librarians[0].key)]);
}

/** A device that has just been given a forged pin, and waits for news before it stores the head. */
async function deviceInMidRetrieval() {
  const { reader, relays } = await library.reader("reader", { deadlineMs: 30_000 });
  // The slower its pins are, the longer it waits for news.
  const SLOW_MS = 1800;
  relays[0].conduct = { Pin: (it) => sleep(SLOW_MS).then(() => it.pass()), GetNews: (it) => it.hold() };
  await reader.follow();
  await reader.refresh();
  await library.put("unheard of", noise(10));
  const pinned = new Promise<Exchange>((resolve) => (relays[0].conduct.Pin = resolve));
  const retrieving = reader.get("ruling").catch(() => {});
  const pin = await pinned;
  delete relays[0].conduct.Pin;
  await sleep(SLOW_MS);
  await pinAForgedHead(pin);
  await sleep(100);
  return { reader, retrieving };
}

test("a server that attests to numbers which JavaScript would round spoils no pin", async () => {
  const { reader, relays } = await library.reader("reader");
  relays[0].conduct.Pin = async (exchange) => {
    const round = await exchange.honest(Pin);
    Object.assign(round.attestations[0], { settled: 2n ** 53n + 1n, roster: 2n ** 64n - 1n });
    await attestAnew(round);
    exchange.reply(Pin, round);
  };
  assert.equal((await reader.get("nothing")).outcome, "missing");
});

test("a key that is offered with such a number is sealed to, as a relay's probes are", async () => {
  const issue = { key: noise(32), series: noise(8), roster: 2n ** 53n + 1n };
  const nonce = noise(16);
  const mark = await markOf(nonce);
  const offered = statement("lanternfold sealing key 2", roster.library, encode(uint, 0), encode(Issue, issue), mark);
  const offer = { issue: decode(Issue, encode(Issue, issue)), cell: 0, signature: signAs("server-00", offered) };
  const keys = await new SealingKeys().with(roster, [{ share: 0, offer }], nonce);
  assert.deepEqual(keys.byShare(roster)[0], issue.key);
});

test("after a revocation, devices that stored a forged head read again, and a writer believes no receipt", async () => {
  const [bytes, state] = [noise(10), join(library.dir, "state")];
  await library.put("ruling", bytes);
  const { reader: writer, librarians } = await library.reader("writer");
  const settling = await library.reader("writer");
  const { reader, relays } = await library.reader("reader", { state });
  assertFound(await reader.get("ruling"), bytes);
  const listed = Listing.empty.updated(await reader.updateListing());
  relays[0].conduct = { Pin: pinAForgedHead };
  // A retrieval would pass the forged head over, since the pin also admits the snapshot that the device is at.
  await assert.rejects(reader.refresh());
  relays[0].conduct = {};
  await assert.rejects(reader.get("ruling"));

  const refused = await library.reader("writer");
  const sent = new Promise<Exchange>((resolve) => (refused.librarians[0].conduct = { Write: resolve }));
  const refusal = refused.reader.put("refused", bytes).catch(({ kind }) => kind);
  (await sent).hold();

  const caught = await deviceInMidRetrieval();
  const [lateWrite, lateSettling] = [await library.reader("writer"), await library.reader("writer")];
  lateWrite.librarians[0].conduct = { Write: late((it) => it.reply(Write, { snapshot: 9, existed: false })) };
  lateSettling.librarians[0].conduct = { Settle: late((it) => it.reply(Settle, {})) };
  const lateOutcomes = Promise.allSettled([lateWrite.reader.put("late", bytes), lateSettling.reader.settle(9)]);
  while (lateWrite.librarians[0].count("Write") + lateSettling.librarians[0].count("Settle") < 2) await sleep(10);
  revokeTheLibrarian();
  await caught.reader.status();
  await caught.retrieving;
  assertFound(await caught.reader.get("ruling"), bytes);
  assertFound(await reader.get("ruling"), bytes);
  assertFound(await (await library.reader("reader", { state })).reader.get("ruling"), bytes);
  // The thief could have made up that listing, under the number of a real snapshot.
  const titleBy = ({ snapshot, since }: Listing) =>
    reader.detailsAt("ruling", snapshot, { snapshot, since, details: { title: "Listed" } })?.title;
  assert.notEqual(titleBy(listed), "Listed");
  assert.equal(titleBy(listed.updated(await reader.updateListing())), "Listed");

  librarians[0].conduct = { Write: (it) => it.reply(Write, { snapshot: 9, existed: false }) };
  await assert.rejects(writer.put("new", bytes), /no librarian/);
  settling.librarians[0].conduct = { Settle: (it) => it.reply(Settle, {}) };
  await assert.rejects(settling.reader.settle(9), { kind: "unknown-outcome" });
  for (const { status } of await lateOutcomes) assert.equal(status, "rejected", "a late reply was believed");

  await refused.reader.status();
  (await sent).refuse({ kind: "invalid", why: "a thief says so" });
  assert.equal(await refusal, "unknown-outcome", "a revoked librarian's refusal was believed");
});

test("that librarian, left running, is sent no write although its status comes before the roster", async () => {
  const probe = await library.reader("writer");
  const probed = new Promise<Exchange>((resolve) => (probe.librarians[0].conduct = { GetStatus: resolve }));
  const probing = assert.rejects(probe.reader.put("unsent", noise(10)));
  for (let looks = 0; (await (await probed).honest(GetStatus)).reachesServers; await sleep(100)) {
    assert.ok(++looks < 300, "it takes being denied for reaching the servers");
  }
  await probing;

  const { reader, relays, librarians } = await library.reader("writer");
  const told = new Promise((resolve) => (librarians[0].conduct = { GetStatus: (it) => it.pass().then(resolve) }));
  relays[0].conduct = { GetRoster: (it) => told.then(() => sleep(50)).then(() => it.pass()) };
  await assert.rejects(reader.put("unsent", noise(10)), { kind: "unavailable" });
  assert.equal(librarians[0].count("Write"), 0);
});
