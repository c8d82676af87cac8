// Signing in with a real provider, and renewing. browser.test.ts has the part that needs a browser.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { beginSignIn, finishSignIn, loadProfile, Session } from "../src/node/index.ts";
import { assertFound, noise } from "./support/documents.ts";
import { Library } from "./support/library.ts";

const { TestProvider } = await import(new URL("../../../testing/browser/support/provider.js", import.meta.url).href);
const [provider, dir] = [await TestProvider.start(), mkdtempSync(join(tmpdir(), "lanternfold-provider-"))];
const library = await Library.start(["--sign-in", provider.writeSettings(dir), "--librarians", "3"]);
const roles = { rolesClaim: "roles", readers: ["caseworker"], writers: ["clerk"] };
const config = {
  ...(await loadProfile(join(library.home, "reader.toml"))).config,
  signIn: { issuer: provider.issuer, clientId: "lanternfold", scope: "openid", ...roles },
};
afterEach(() => library.closeReaders());
after(() => Promise.all([library.stop(), provider.stop(), rmSync(dir, { recursive: true })]));

/** Follows the provider's redirects as a browser would, and gives the name when it is asked for. */
async function visit(url: URL, login: string): Promise<URL> {
  const cookies = new Map<string, string>();
  while (url.origin === provider.issuer) {
    const form = url.pathname.startsWith("/interaction/") && { method: "POST", body: new URLSearchParams({ login }) };
    const response = await fetch(url, {
      redirect: "manual",
      headers: { cookie: [...cookies.values()].join("; ") },
      ...form,
    });
    for (const cookie of response.headers.getSetCookie()) cookies.set(cookie.split("=")[0], cookie.split(";")[0]);
    url = new URL(response.headers.get("location")!, url);
  }
  return url;
}

async function signIn(login: string, everyMs?: number) {
  const { url, pending } = await beginSignIn(config, "http://127.0.0.1/");
  const signedIn = await finishSignIn(config, pending, await visit(url, login));
  const session = await Session.ofSignIn(config, signedIn, { everyMs });
  return { session, signedIn, ...(await library.reader("reader", { config, session })) };
}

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

test("a librarian is shown a mere reader's token only when no relay will serve it", async () => {
  provider.tokenSeconds = 600;
  const { reader, relays, librarians } = await signIn("ada");
  for (const librarian of librarians) librarian.relays = true;
  const shown = () => librarians.flatMap(({ seen }) => seen.map(({ kind }) => kind));
  await reader.get("x");
  await reader.status();
  assert.deepEqual(shown(), []);
  for (const relay of relays) await relay.close();
  assert.equal((await reader.get("x")).outcome, "missing");
  assert.ok(shown().includes("Retrieve"));
});

test("after signing out, a reader shows no pass, and the provider renews no more", async () => {
  provider.tokenSeconds = 600;
  const { reader, session, signedIn } = await signIn("ada");
  await reader.get("x");
  await session.signOut();
  await assert.rejects(provider.renew(signedIn.refreshToken), /invalid_grant/);
  await assert.rejects(reader.get("x"), { name: "ReaderError" });
});
