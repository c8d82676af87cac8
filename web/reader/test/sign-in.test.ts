// Signing in with a real provider, and renewing. browser.test.ts has the part that needs a browser.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { beginSignIn, finishSignIn, Session } from "../src/node/index.ts";
import { assertFound, noise } from "./support/documents.ts";
import { startWithProvider, visit } from "./support/sign-in.ts";

const { provider, library, config, signIn } = await startWithProvider(["--librarians", "3"]);

test("roles come from the provider, and no node is sent the refresh token", async () => {
  const [clara, ada, bytes] = [await signIn("clara"), await signIn("ada"), noise(100)];
  assert.deepEqual([clara.session.role, ada.session.role, ada.session.person], ["writer", "reader", "ada"]);
  await clara.reader.put("ruling", bytes);
  assertFound(await ada.reader.get("ruling"), bytes);
  await assert.rejects(signIn("visitor"), { kind: "not-authorised" });
  assert.equal(ada.signedIn.secretKey.extractable, false);
  assert.ok(ada.relays[0].seen.every(({ body }) => !Buffer.from(body).includes(ada.signedIn.refreshToken!)));
});

test("a token is useless with another key, and a redirect with another sign-in", async () => {
  const [ada, other] = [await signIn("ada"), await beginSignIn(config, "http://127.0.0.1/")];
  const { secretKey, publicKey } = other.pending;
  const session = await Session.ofSignIn(config, { ...ada.signedIn, secretKey, publicKey });
  await assert.rejects((await library.reader("reader", { config, session })).reader.get("x"), {
    kind: "not-authorised",
  });
  const { pending } = await beginSignIn(config, "http://127.0.0.1/");
  await assert.rejects(finishSignIn(config, pending, await visit(other.url, "ada")), { name: "ReaderError" });
});

test("a session outlives its first token and an outage of the provider, but not the person's leaving", async () => {
  provider.tokenSeconds = 3;
  const [ben, unrenewed] = [await signIn("ben", 500), await signIn("ada", 240_000)];
  const refusal = (reader: typeof ben.reader) =>
    reader.get("x").then(
      () => undefined,
      ({ kind }) => kind,
    );
  await provider.stop();
  await sleep(1200);
  await provider.resume();
  await sleep(3000);
  assert.deepEqual([await refusal(ben.reader), await refusal(unrenewed.reader)], [undefined, "sign-in-expired"]);

  provider.people.delete("ben");
  while (!ben.session.ended) await once(ben.session, "change");
  assert.equal(ben.session.ended.kind, "sign-in-expired");
  await sleep(4000);
  assert.equal(await refusal(ben.reader), "sign-in-expired");
});

test("a provider's short tokens are renewed before they end", async () => {
  provider.tokenSeconds = 6;
  const { reader, session, signedIn } = await signIn("ada");
  const { exp } = JSON.parse(Buffer.from(signedIn.idToken.split(".")[1], "base64url").toString());
  while (Date.now() / 1000 < exp + 1) await once(session, "change");
  await assert.doesNotReject(reader.get("x"));
});

test("someone without a role keeps no refresh token", async () => {
  await assert.rejects(signIn("visitor"), { kind: "not-authorised" });
  await assert.rejects(provider.renew(provider.issued.at(-1).refresh_token), /invalid_grant/);
});

test("a reader asks a librarian only for its keys and its ticket, unless no relay will serve it", async () => {
  provider.tokenSeconds = 600;
  const { reader, relays, librarians } = await signIn("ada");
  for (const librarian of librarians) librarian.relays = true;
  const shown = () => librarians.flatMap(({ seen }) => seen.map(({ kind }) => kind));
  await reader.get("x");
  await reader.status();
  assert.deepEqual([...new Set(shown())].sort(), ["GetKeys", "GetTicket"]);
  for (const relay of relays) await relay.close();
  assert.equal((await reader.get("x")).outcome, "missing");
  assert.ok(shown().includes("Retrieve"));
});

test("a relay sees no token, and a pass of the same length however many groups a person has", async () => {
  provider.people.set("gus", ["clerk", ...Array.from({ length: 100 }, (_, number) => `office-${number}`)]);
  const lengths = new Set<number>();
  for (const { reader, relays, librarians, signedIn } of [await signIn("ada"), await signIn("gus")]) {
    await reader.get("x");
    const bodies = (fronts: typeof relays) => fronts.flatMap(({ seen }) => seen.map(({ body }) => Buffer.from(body)));
    const showsClaims = (body: Buffer) => body.includes(signedIn.idToken.split(".")[1]) || body.includes("office-");
    assert.deepEqual([bodies(relays).some(showsClaims), bodies(librarians).some(showsClaims)], [false, true]);
    for (const body of bodies(relays).filter(({ length }) => length > 0)) lengths.add(body.readUInt32LE(0));
  }
  assert.equal(lengths.size, 1);
});

test("after signing out, a reader shows no pass, and the provider renews no more", async () => {
  provider.tokenSeconds = 600;
  const { reader, session, signedIn } = await signIn("ada");
  await reader.get("x");
  await session.signOut();
  await assert.rejects(provider.renew(signedIn.refreshToken), /invalid_grant/);
  await assert.rejects(reader.get("x"), { name: "ReaderError" });
});

test("while every librarian is down, those who are signed in read on past their tickets' end", async () => {
  provider.tokenSeconds = 6;
  const { reader, session } = await signIn("ada");
  await reader.get("x");
  for (const { pid } of library.nodes("librarian")) process.kill(pid, "SIGKILL");
  const end = Date.now() + 7000;
  while (Date.now() < end) await once(session, "change");
  assert.equal((await reader.get("x")).outcome, "missing");
  await assert.rejects((await signIn("clara")).reader.get("x"), /signing in takes a librarian/);
});
