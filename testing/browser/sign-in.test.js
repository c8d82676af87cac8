// The fronts against a real provider, with calls made by hand from docs/web-api.md. It needs no browser.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash, createPrivateKey, createPublicKey, randomBytes, sign } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { claimPorts } from "./support/ports.js";
import { TestProvider } from "./support/provider.js";

const varint = (n) => (n < 128 ? [n] : [(n % 128) + 128, ...varint(Math.floor(n / 128))]);
const bytes = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
const string = (text) => bytes(varint(Buffer.byteLength(text)), text);
const sized = (part) => bytes(new Uint8Array(Uint32Array.of(part.length).buffer), part);
const PIN = bytes([12], randomBytes(16), [0]);
const NO_WARRANT = [0, 0, 0];
const DELETE = bytes([11], randomBytes(16), [0], string("nothing"), [0], [0], [0], [0], NO_WARRANT);
/** It costs as much as any retrieval, and is then found to have no queries. Its head is 130 bytes of nothing. */
const RETRIEVAL = bytes([13], Buffer.alloc(130), [0, 0, 0, 0, 0, 0]);
const GET_TICKET = bytes([46]);
const REFUSALS = { 3: "denied", 4: "invalid", 6: "throttled" };

const dir = mkdtempSync(join(tmpdir(), "lanternfold-sign-in-"));
const [provider, stranger] = [await TestProvider.start(), await TestProvider.start()];
const port = await claimPorts();
const options = ["--dir", join(dir, "library"), "--port", port, "--sign-in", provider.writeSettings(dir, { rate: 2 })];
let up;
async function start() {
  up = spawn(process.env.LANTERNFOLD, ["up", ...options], { stdio: ["ignore", "pipe", "inherit"] });
  assert.match(String((await Promise.race([once(up.stdout, "data"), once(up, "exit")]))[0]), /^ready/);
}
const stop = () => up.kill() && once(up, "exit");
await start();
after(async () => {
  await Promise.all([stop(), provider.stop(), stranger.stop()]);
  rmSync(dir, { recursive: true });
});

const page = readFileSync(join(dir, "library/page.url"), "utf8");
const config = await (await fetch(new URL("config.json", page))).json();
const library = Buffer.from(config.library, "hex");
const [relay, librarian] = JSON.parse(readFileSync(join(dir, "library/nodes.json")))
  .filter(({ front }) => front)
  .map(({ front }) => {
    // In the roster, a front's address follows its node's key.
    const [roster, address] = [Buffer.from(config.roster, "base64"), `http://${front}`];
    const at = roster.indexOf(string(address));
    return { address, key: roster.subarray(at - 32, at) };
  });

/** A page's key, and its voucher once it has one. */
class Visitor {
  constructor(seed = randomBytes(32)) {
    const key = bytes(Buffer.from("302e020100300506032b657004220420", "hex"), seed);
    this.secret = createPrivateKey({ key, format: "der", type: "pkcs8" });
    this.key = createPublicKey(this.secret).export({ format: "der", type: "spki" }).subarray(-32);
    this.nonce = createHash("sha256").update(bytes("lanternfold sign-in 1", library, this.key)).digest("base64url");
  }

  async signIn(name, at = provider, application = undefined) {
    this.tokens = await at.signIn(name, this.nonce, application);
    return this.show(this.tokens.id_token);
  }

  async renew() {
    const { id_token, refresh_token } = await provider.renew(this.tokens.refresh_token);
    this.tokens.refresh_token = refresh_token;
    return this.show(this.tokens.id_token, id_token);
  }

  show(first, renewal) {
    this.voucher = bytes([1], string(first), renewal ? bytes([1], string(renewal)) : [0]);
    return this;
  }

  /** What a librarian gives for the tokens, as a voucher. */
  async ticket() {
    const { outcome } = await this.exchange(librarian, GET_TICKET, this.pass(librarian));
    assert.equal(outcome[0], 1);
    return bytes([2], outcome.subarray(5));
  }

  pass(node, voucher = this.voucher) {
    const until = varint(Math.floor(Date.now() / 1000) + 86400);
    const signature = sign(null, bytes(string("lanternfold pass 1"), library, node.key, voucher, until), this.secret);
    return bytes(voucher, this.key, until, signature);
  }

  async exchange(node, request, pass) {
    const response = await fetch(`${node.address}/v1/call?wire=11`, { method: "POST", body: bytes(sized(pass), sized(request)) });
    const body = Buffer.from(await response.arrayBuffer());
    const outcome = body.subarray(body.findIndex((byte) => byte !== 0));
    assert.equal(outcome.readUInt32LE(1), outcome.length - 5);
    return { response, outcome };
  }

  async call(node = librarian, request = PIN, pass = this.pass(node)) {
    const { response, outcome } = await this.exchange(node, request, pass);
    const kind = REFUSALS[outcome[5]] ?? `refusal ${outcome[5]}`;
    return `${response.status} ${outcome[0] === 1 ? "served" : `${kind} ${outcome.subarray(7)}`}`;
  }
}
const signedIn = (...who) => new Visitor().signIn(...who);

test("page.url signs in a test reader, and writer-page.url a writer", async () => {
  for (const [file, outcome] of [["page.url", /^200 denied a reader may not/], ["writer-page.url", /^200 served/]]) {
    const fragment = new URLSearchParams(readFileSync(join(dir, "library", file), "utf8").trim().split("#")[1]);
    const visitor = new Visitor(Buffer.from(fragment.get("key"), "hex"));
    // The credential has one byte for its length here, and its signature is followed by the person's keys.
    const given = Buffer.from(fragment.get("voucher"), "base64url");
    visitor.voucher = given.subarray(0, 2 + given[1] + 64);
    assert.equal(await visitor.call(relay), "200 served");
    assert.match(await visitor.call(librarian, DELETE), outcome);
  }
});

test("a front says which wire versions it speaks to a page that uses another", async () => {
  const call = (version) => fetch(`${relay.address}/v1/call?wire=${version}`, { method: "POST", body: sized("") });
  const refused = await call(12);
  assert.equal(refused.status, 426);
  assert.deepEqual(Buffer.from(await refused.arrayBuffer()), bytes([2], sized([15, 11, 11, 12, 12])));
  assert.notEqual((await call(11)).status, 426);
  // The pages of version 2 named none.
  assert.equal((await fetch(`${relay.address}/v1/call`, { method: "POST", body: sized("") })).status, 426);
});

test("roles come from the provider, and follow it at the next renewal", async () => {
  assert.equal(config.signIn.issuer, provider.issuer);
  provider.people.set("dora", ["caseworker"]);
  const dora = await signedIn("dora");
  assert.equal(await dora.call(), "200 served");
  assert.match(await dora.call(librarian, DELETE), /^200 denied a reader may not send Write/);
  provider.people.set("dora", ["clerk"]);
  assert.equal(await (await dora.renew()).call(librarian, DELETE), "200 served");
  provider.people.set("dora", []);
  assert.match(await (await dora.renew()).call(), /^403 denied your account has no role/);
});

test("someone who leaves cannot renew, and is out when their token ends", async () => {
  provider.people.set("eve", ["caseworker"]);
  provider.tokenSeconds = 3;
  const [ada, eve] = [await signedIn("ada"), await signedIn("eve")];
  provider.tokenSeconds = 600;
  assert.equal(await eve.call(), "200 served");
  const ticketed = eve.pass(relay, await eve.ticket());
  provider.people.delete("eve");
  await assert.rejects(eve.renew(), /invalid_grant/);
  await sleep(3100);
  assert.equal(await eve.call(), "401 denied your sign-in has expired");
  assert.equal(await eve.call(relay, PIN, ticketed), "401 denied your sign-in has expired");
  assert.equal(await ada.call(), "401 denied your sign-in has expired");
  assert.equal(await (await ada.renew()).call(), "200 served");
});

test("forged and foreign tokens are refused, each with its reason", async () => {
  assert.match(await (await signedIn("ada", stranger)).call(), /^403 denied .* another provider/);
  assert.match(await (await signedIn("ada", provider, "another-application")).call(), /^403 denied .* another application/);
  const ada = await signedIn("ada");
  const [header, claims, signature] = ada.tokens.id_token.split(".");
  const promoted = Buffer.from(String(Buffer.from(claims, "base64url")).replace("caseworker", "clerk"));
  ada.show([header, promoted.toString("base64url"), signature].join("."));
  assert.equal(await ada.call(librarian, DELETE), "403 denied this token is forged");
});

test("nothing that a relay sees of a writer lets it call another node", async () => {
  const clara = await signedIn("clara");
  const [ticket, { id_token: renewal }] = [await clara.ticket(), await provider.renew(clara.tokens.refresh_token)];
  const seen = clara.pass(relay, ticket);
  assert.equal(await clara.call(relay, PIN, seen), "200 served");
  assert.match(await clara.call(relay), /^403 denied tokens are for librarians/);
  assert.match(await clara.call(librarian, DELETE, clara.pass(librarian, ticket)), /^403 denied .* tickets for relays/);
  assert.equal(await clara.call(librarian, DELETE), "200 served");
  const thief = await signedIn("ben");
  assert.match(await thief.call(librarian, DELETE, seen), /^403 denied .* another node/);
  assert.match(await thief.call(relay, PIN, thief.pass(relay, ticket)), /^401 denied this ticket does not count/);
  assert.match(await thief.show(clara.tokens.id_token).call(librarian, DELETE), /^403 denied .* another page's key/);
  assert.match(await thief.show(thief.tokens.id_token, renewal).call(librarian, DELETE), /^403 denied .* another person's/);
});

test("a rate applies to each person, however often they sign in", async () => {
  provider.people.set("fay", ["caseworker"]);
  const [first, second, ben] = [await signedIn("fay"), await signedIn("fay"), await signedIn("ben")];
  const burst = async (visitor) => {
    visitor.ticketed ??= visitor.pass(relay, await visitor.ticket());
    return Promise.all(Array.from({ length: 8 }, () => visitor.call(relay, RETRIEVAL, visitor.ticketed)));
  };
  const throttled = (outcomes) => outcomes.filter((outcome) => outcome.startsWith("200 throttled")).length;
  const [third, began, outcomes] = [await signedIn("fay"), performance.now(), []];
  // Ten at once and two a second. A slow machine earns more of them, so it has to send more.
  let allowed;
  do {
    outcomes.push(...(await Promise.all([first, second, third].map(burst))).flat());
    allowed = 10 + (2 * (performance.now() - began)) / 1000;
    assert.ok(allowed < 250, "in two minutes this machine could not send faster than the rate");
  } while (outcomes.length < allowed + 8);
  assert.ok(throttled(outcomes) >= outcomes.length - allowed, outcomes.join("\n"));
  assert.equal(throttled(await burst(ben)), 0);
});

test("a new key at the provider works at once, and a withdrawn one stops working", async () => {
  const before = await signedIn("ada");
  provider.rotateKey();
  assert.equal(await (await signedIn("ben")).call(), "200 served");
  assert.equal(await before.call(), "200 served");
  provider.rotateKey({ withdraw: true });
  assert.equal(await (await signedIn("ben")).call(), "200 served");
  assert.match(await before.call(), /^403 denied .* does not publish/);
  assert.match(await (await before.renew()).call(), /^401 denied .* sign in again/);
});

test("those who are signed in are served while the provider is down, even by a node that restarts", async () => {
  const [ada, ben] = [await signedIn("ada"), await signedIn("ben")];
  assert.equal(await ada.call(), "200 served");
  await provider.stop();
  assert.equal(await ben.call(), "200 served");
  await stop();
  await start();
  assert.equal(await ada.call(), "200 served");
  await provider.resume();
});
