// What only a browser has: the window for signing in, and a store that tabs share.

import assert from "node:assert/strict";
import { copyFileSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { Library } from "./support/library.ts";

const tools = new URL("../../../testing/browser/", import.meta.url);
const { TestProvider } = await import(new URL("support/provider.js", tools).href);
const { chromium } = createRequire(tools)("playwright-core");

const PAGE = `<!doctype html><title>Test</title><link rel="icon" href="data:,"><script type="module" src="page.js"></script>`;
const SCRIPT = `
  import { loadConfig, Reader, Session } from "./index.js";
  const config = await loadConfig("config.json");
  const enter = async (session) => Object.assign(window, { config, session, reader: await Reader.open({ config, session }) });
  const session = !Session.handBack() && (await Session.resume(config));
  if (session) enter(session);
  else window.signIn = () => void Session.signIn(config).then(enter);`;
const site = (process.env.LANTERNFOLD_PAGE = mkdtempSync(join(tmpdir(), "lanternfold-page-")));
for (const file of ["index.js", "worker.js", "reader.wasm"])
  copyFileSync(new URL(file, import.meta.url), join(site, file));
writeFileSync(join(site, "index.html"), PAGE);
writeFileSync(join(site, "page.js"), SCRIPT);
writeFileSync(join(site, "csp.txt"), "script-src 'self' 'wasm-unsafe-eval'; connect-src 'self' {connect}");

const provider = await TestProvider.start();
const library = await Library.start(["--sign-in", provider.writeSettings(site)]);
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium" });
const writersAddress = readFileSync(join(library.home, "writer-page.url"), "utf8").trim();
const address = writersAddress.split("#")[0];
after(() => Promise.all([browser.close(), library.stop(), provider.stop(), rmSync(site, { recursive: true })]));

const ready = (page: any) => page.waitForFunction(() => "reader" in window);
async function open(context: any, url: string) {
  const page = await context.newPage();
  await page.goto(url);
  await ready(page);
  return page;
}

test("signing in keeps the fragment from the provider, and stores nothing", async () => {
  const page = await (await browser.newContext()).newPage();
  const requested: string[] = [];
  page.context().on("request", (request: any) => requested.push(request.url()));
  await page.goto(`${address}#name=Iqbal`);
  await page.waitForFunction(() => "signIn" in window);
  const [opened] = await Promise.all([page.context().waitForEvent("page"), page.evaluate("signIn()")]);
  await opened.fill("input[name=login]", "clara");
  await opened.click("button", { noWaitAfter: true });
  await ready(page);
  assert.equal(page.url(), `${address}#name=Iqbal`);
  assert.deepEqual(
    requested.filter((url) => url.startsWith(provider.issuer) && url.includes("Iqbal")),
    [],
  );
  await page.evaluate(`reader.put("ruling", Uint8Array.of(7))`);

  assert.deepEqual(await page.evaluate(`reader.get("ruling").then(({ bytes }) => [session.person, ...bytes])`), [
    "clara",
    7,
  ]);
  assert.equal(await page.evaluate("sessionStorage.length"), 0);
});

test("a key in the fragment is taken out of the address", async () => {
  const page = await open(await browser.newContext(), `${writersAddress}&name=Iqbal`);
  assert.deepEqual([page.url(), await page.evaluate("reader.canWrite")], [`${address}#name=Iqbal`, true]);
});

test("tabs share the newest head, and go on when the store is deleted under them", async () => {
  const context = await browser.newContext();
  const [one, other] = [await open(context, writersAddress), await open(context, writersAddress)];
  const storedHead = `new Promise((resolve) => {
    indexedDB.open("lanternfold " + config.library).onsuccess = ({ target: { result: database } }) => {
      const read = database.transaction("memory").objectStore("memory").getAllKeys(IDBKeyRange.bound("marks/", "marks0"));
      read.onsuccess = () => (database.close(), resolve(Number(/\\d+/.exec(read.result.at(-1)))));
    };
  })`;
  const churn = `(async () => {
    let last;
    for (let turn = 0; turn < 10; turn++) {
      await reader.put("draft", Uint8Array.of(turn));
      last = (await reader.get("draft")).snapshot;
    }
    return last;
  })()`;
  const newest = Math.max(...(await Promise.all([one.evaluate(churn), other.evaluate(churn)])));
  assert.deepEqual([await one.evaluate(storedHead), await other.evaluate(storedHead)], [newest, newest]);

  await one.evaluate(
    `new Promise((done) => (indexedDB.deleteDatabase("lanternfold " + config.library).onsuccess = done))`,
  );
  assert.equal(await other.evaluate(`reader.get("draft").then(({ outcome }) => outcome)`), "found");
  assert.equal(await one.evaluate(storedHead), newest);
});
