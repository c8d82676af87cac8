// Signing in and out in the page, with a real OpenID Connect provider.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { assertAccessible, click, fill, linger, open, sees, signInAs, texts, until } from "./support/browser.js";
import { holdFiles } from "./support/clerk.js";
import { RULINGS, TEXT } from "./support/documents.js";
import { TestProvider } from "./support/provider.js";
import { suite } from "./support/suite.js";

const [provider, dir] = [await TestProvider.start(), mkdtempSync(join(tmpdir(), "lanternfold-provider-"))];
const { library, enter, proxy } = await suite(RULINGS, ["--sign-in", provider.writeSettings(dir)]);
after(() => (rmSync(dir, { recursive: true }), provider.stop()));

async function signIn(login, address = library.page(), isNew = true) {
  const page = await enter(address, { isNew });
  const opened = await signInAs(page, login);
  await until(() => opened.isClosed());
  return page;
}

test("before signing in the page sends nothing to the library", async () => {
  const sent = await proxy.during(async () => {
    const page = await enter(library.page(), { isNew: true });
    await sees(page, "#gate", "Sign in with your work account");
    await assertAccessible(page);
  });
  assert.deepEqual(sent.filter(({ url }) => !url.startsWith(library.page())), []);
});

test("a caseworker signs in, reads, and is offered no writing", async () => {
  const page = await signIn("ada");
  await open(page, "reyes");
  await sees(page, ".textLayer", "We reverse");
  assert.equal(await page.evaluate(() => location.href), library.page());
  assert.deepEqual(await texts(page, "#person, #write-tab"), ["ada"]);
});

test("a sign-in is renewed while the page's thread is held up, as by a hostile PDF", async () => {
  const [before, page] = [proxy.exchanges.length, await enter(library.page(), { isNew: true })];
  // So that the page takes its first token for four minutes old, and renews it at its first look, after 5 s.
  await page.evaluate(() => void (Date.now = ((now) => () => now() - 240_000)(Date.now)));
  await signInAs(page, "ada");
  await sees(page, "#count", "in the library");
  const endedAt = await page.evaluate(() => {
    const began = new Date().getTime();
    while (new Date().getTime() < began + 12_000);
    return began + 12_000;
  });
  const renewal = proxy.exchanges.slice(before).find(({ body }) => body?.includes("grant_type=refresh_token"));
  assert.ok(performance.timeOrigin + renewal?.began < endedAt);
});

test("a link outlasts signing in, and neither the provider nor the host sees it", async () => {
  const sent = await proxy.during(async () => {
    const page = await signIn("ben", `${library.page()}#document=${TEXT}`);
    await sees(page, ".sheet", "So ordered");
    assert.doesNotMatch(await page.evaluate(() => location.href + JSON.stringify(sessionStorage)), /Lindqvist/);
  });
  assert.ok(sent.some(({ url }) => url.startsWith(provider.issuer)));
  for (const { url, headers, body } of sent) assert.doesNotMatch(url + JSON.stringify(headers) + body, /Lindqvist/);
});

test("a clerk signs in and uploads", async () => {
  const page = await signIn("clara");
  await sees(page, "#write-tab");
  await click(page, "Add or delete");
  writeFileSync(join(dir, "memo.txt"), "from clara");
  await (await page.$("#files")).uploadFile(join(dir, "memo.txt"));
  await sees(page, "#writes li", "Added. Acknowledged");
  assert.equal((await library.command("get", "memo.txt")).toString(), "from clara");
});

test("a clerk whose sign-in is renewed without that role is no longer offered writing", async (t) => {
  provider.people.set("dora", ["caseworker", "clerk"]);
  provider.tokenSeconds = 15;
  t.after(() => (provider.tokenSeconds = 600));
  const page = await signIn("dora");
  await click(page, "Add or delete");
  provider.people.set("dora", ["caseworker"]);
  await sees(page, "#role", "You may read, but not add");
  assert.deepEqual(await texts(page, "#write-tab, #write"), []);
});

test("someone without a role is told so, and gets no catalog", async () => {
  const page = await signIn("visitor");
  await sees(page, "#gate-problem, #arrival-title", /role|not let you in/);
  assert.deepEqual(await texts(page, "[role=option]"), []);
});

test("a token without a name shows no subject in its place", async () => {
  provider.givesNames = false;
  await sees(await signIn("ada"), "#person", "Signed in").finally(() => (provider.givesNames = true));
});

test("Back does not bring up a sign-in that was left for another site", async () => {
  const page = await signIn("ada");
  await open(page, "lindqvist");
  await sees(page, ".sheet", "So ordered");
  // The driver's own way of going somewhere makes the browser drop the page.
  const go = async (address) => {
    await page.evaluate((address) => void setTimeout(() => (location.href = address)), address);
    await linger();
    await until(() => page.evaluate((address) => location.href === address, address).catch(() => false));
  };
  await go(library.page().replace("127.0.0.1", "localhost"));
  await go(library.page());
  await sees(page, "#gate", "Sign in with your work account");
  await page.evaluate(() => void ((window.isLater = true), setTimeout(() => history.go(-2))));
  await until(() => page.evaluate(() => !window.isLater).catch(() => false));
  await sees(page, "#gate", "Sign in with your work account");
  assert.doesNotMatch(await page.evaluate(() => document.body.textContent), /So ordered/);
  // Firefox asks for the default icon of a page that reloads as it is restored, and the policy refuses that.
  await linger();
  page.surprises = page.surprises.filter((surprise) => !surprise.includes("favicon.ico"));
});

test("a browser that lacks Ed25519 is told that it is too old", async () => {
  const page = await enter("about:blank", { isNew: true });
  await page.evaluateOnNewDocument(() => void (isSecureContext && (SubtleCrypto.prototype.generateKey = () => Promise.reject(new DOMException("Unrecognized name", "NotSupportedError")))));
  await page.goto(library.page("reader"));
  await sees(page, "#gate", "This browser is too old");
});

test("a sign-in that has run out says so, and signing in again mends it", async () => {
  provider.tokenSeconds = 10;
  const page = await signIn("ada");
  await sees(page, "#count", "in the library");
  await provider.stop();
  provider.tokenSeconds = 600;
  await new Promise((wake) => setTimeout(wake, 11_000));
  await open(page, "lindqvist");
  await sees(page, ".notice", "Your sign-in has ended").finally(() => provider.resume());
  await assertAccessible(page);
  await Promise.all([page.waitForNavigation(), click(page, "Sign in again")]);
  await signInAs(page, "ada");
  await open(page, "lindqvist");
  await sees(page, ".sheet", "So ordered");
});

test("signing out closes the document in every tab, and leaves no token", async () => {
  const first = await signIn("ben", library.page(), false);
  await sees(first, "#count", "in the library");
  const second = await signIn("ben", library.page(), false);
  await open(second, "lindqvist");
  await sees(second, ".sheet", "So ordered");
  await first.bringToFront();
  await click(first, "Sign out");
  for (const page of [first, second]) {
    await sees(page, "#gate", "Sign in with your work account");
    assert.deepEqual(await page.evaluate(() => [sessionStorage.length, /So ordered/.test(document.body.textContent)]), [0, false]);
  }
});

test("signing out lets the uploads that are under way finish", async () => {
  const page = await signIn("clara");
  await sees(page, "#account", "Sign out");
  await sees(page, "#count", "in the library");
  await page.evaluate(() => {
    const [read, released] = [Blob.prototype.arrayBuffer, new Promise((release) => (window.release = release))];
    File.prototype.arrayBuffer = function () {
      return released.then(() => read.call(this));
    };
    const chosen = new DataTransfer();
    for (let number = 0; number < 9; number++) chosen.items.add(new File([`text ${number}`], `parting-${number}.txt`));
    Object.assign(document.getElementById("files"), { files: chosen.files }).dispatchEvent(new Event("change"));
  });
  await click(page, "Sign out");
  await sees(page, "#signing-out", "Finishing 9 changes first");
  await page.evaluate(() => window.release());
  await sees(page, "#gate", "Sign in with your work account");
  assert.deepEqual(await texts(page, "#abandoned"), []);
  const reader = await signIn("ada");
  await sees(reader, "#count", "in the library");
  await fill(reader, "#query", "parting");
  await sees(reader, "#count", "9 documents found");
});

test("a change that is refused in another view is told of at signing out, and at the next sign-in", async () => {
  const page = await signIn("clara");
  await sees(page, "#count", "in the library");
  const release = await holdFiles(page);
  await page.evaluate(() => {
    const chosen = new DataTransfer();
    chosen.items.add(new File([], "empty.pdf"));
    Object.assign(document.getElementById("files"), { files: chosen.files }).dispatchEvent(new Event("change"));
  });
  await click(page, "Library");
  await release();
  await sees(page, "#refused", "1 change of yours");
  await click(page, "Sign out");
  await sees(page, "#abandoned", "ended with 1 change not acknowledged");
  await page.reload();
  await signInAs(page, "clara");
  await sees(page, "#write-tab");
  await sees(page, "#abandoned", "ended with 1 change not acknowledged");
});

test("signing out clears the screen before the provider has answered, and an upload that hangs can be stopped", async () => {
  const page = await signIn("clara");
  await open(page, "lindqvist");
  await sees(page, ".sheet", "So ordered");
  await page.evaluate(() => {
    // Neither the upload nor the provider ever gets anywhere, and no time limit passes.
    File.prototype.arrayBuffer = () => new Promise(() => (window.isUploading = true));
    window.fetch = () => new Promise((_, failed) => (window.failProvider = failed));
    const chosen = new DataTransfer();
    chosen.items.add(new File(["text"], "late.txt"));
    Object.assign(document.getElementById("files"), { files: chosen.files }).dispatchEvent(new Event("change"));
  });
  await click(page, "Library");
  await until(() => page.evaluate(() => window.isUploading));
  await click(page, "Sign out");
  assert.equal(await page.evaluate(() => document.body.innerText.trim().replace(/\s+/g, " ")), "Signing out… Finishing 1 change first. Stop, and sign out now");
  await click(page, "Stop, and sign out now");
  await page.keyboard.press("/");
  assert.equal(await page.evaluate(() => document.body.innerText.trim()), "Signing out…");
  assert.equal(await page.evaluate(() => dispatchEvent(new Event("beforeunload", { cancelable: true }))), true);
  await until(() => page.evaluate(() => Boolean(window.failProvider)));
  await page.evaluate(() => void setTimeout(() => window.failProvider(new TypeError("no answer"))));
  await sees(page, "#gate", "Sign in with your work account");
  await sees(page, "#abandoned", "ended with 1 change not acknowledged");
  assert.doesNotMatch(await page.evaluate(() => document.body.innerText + JSON.stringify(sessionStorage)), /late\.txt|unfinished/);
});
