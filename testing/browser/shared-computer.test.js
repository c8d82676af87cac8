// What the next person at a computer finds in a real browser's profile, and what another user of it can leave there.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { click, launch, linger, sees, signInAs, texts, visit } from "./support/browser.js";
import { RULINGS, TEXT } from "./support/documents.js";
import { Library } from "./support/library.js";
import { claimPorts } from "./support/ports.js";
import { TestProvider } from "./support/provider.js";

const [provider, dir] = [await TestProvider.start(), mkdtempSync(join(tmpdir(), "lanternfold-provider-"))];
const library = await Library.holding(RULINGS, ["--sign-in", provider.writeSettings(dir)]);
after(() => Promise.all([library.stop(), provider.stop(), rmSync(dir, { recursive: true })]));

/** A browser that is set to carry on where it left off, with its tabs and its session's cookies. */
const restoring = { args: ["--restore-last-session"], preferences: { "browser.startup.page": 3, "browser.sessionstore.interval": 100 } };

/** The files of a profile that hold any of these strings, in either of the encodings that browsers store them in. */
function filesWith(profile, strings) {
  const needles = strings.flatMap((string) => [Buffer.from(string), Buffer.from(string, "utf16le")]);
  const files = readdirSync(profile, { recursive: true, withFileTypes: true }).filter((entry) => entry.isFile());
  const holdsOne = (path) => ((bytes) => needles.some((needle) => bytes.includes(needle)))(readFileSync(path));
  return files.map(({ parentPath, name }) => join(parentPath, name)).filter(holdsOne);
}

/** Signs a clerk in, does something, and closes the browser. Resolves to the tokens that she was given. */
async function leave(profile, lastly) {
  const browser = await launch(profile, restoring);
  try {
    const page = await visit(browser, `${library.page()}#document=${TEXT}`);
    await signInAs(page, "clara");
    await sees(page, ".sheet", "So ordered");
    // Chromium writes what a tab has stored after about 5 s.
    await sleep(6000);
    await lastly(page);
    await linger();
    return { ...provider.issued.at(-1), databases: await page.evaluate(() => indexedDB.databases()) };
  } finally {
    await browser.close();
  }
}

const signOut = async (page) => (await click(page, "Sign out"), sees(page, "#gate", "Sign in with your work account"));

for (const [what, lastly] of [["signing out", signOut], ["only closing the browser", () => {}]]) {
  test(`after ${what}, the profile has no key or token, and the provider asks who is there`, async () => {
    const profile = join(library.dir, what.replaceAll(" ", "-"));
    const { refresh_token, id_token, databases } = await leave(profile, lastly);
    // A part of each, since some of those files are compressed.
    assert.deepEqual(filesWith(profile, [refresh_token.slice(8, 24), id_token.slice(-24, -8)]), []);
    assert.deepEqual(databases.filter(({ name }) => /key/.test(name)), []);
    if (lastly === signOut) await assert.rejects(provider.renew(refresh_token), /invalid_grant/);

    const browser = await launch(profile, restoring);
    try {
      const page = await visit(browser, library.page());
      await linger();
      for (const tab of await browser.pages()) if (tab.url() === library.page()) await sees(tab, "#gate", "Sign in with your work account");
      await signInAs(page, "ben");
      await sees(page, "#person", "ben");
    } finally {
      await browser.close();
    }
  });
}

test("a service worker that another user left at the room's port does not stand in for the next room", async (t) => {
  const browser = await launch(join(library.dir, "taken-over"));
  t.after(() => browser.close());
  // A port that the system chose may be in use at another address, where the squatter listens too.
  const port = await claimPorts();
  const first = await library.room("reader", { args: ["--no-browser", "--port", port] });
  const { origin } = new URL(first.address);
  await first.stop();

  const WORKER = `onfetch = (event) => event.respondWith(new Response("<p id=count>Taken over", { headers: { "content-type": "text/html" } }))`;
  const squatter = createServer(({ url }, response) => response.setHeader("content-type", url.endsWith(".js") ? "text/javascript" : "text/html").end(WORKER));
  await once(squatter.listen(port, "0.0.0.0"), "listening");
  for (const known of [origin, `http://127.0.0.1:${port}`, `http://localhost:${port}`]) {
    const page = await visit(browser, known);
    await page.evaluate(async () => void (await navigator.serviceWorker.register("/worker.js"), await navigator.serviceWorker.ready));
    await page.close();
  }
  squatter.close().closeAllConnections();

  const next = await library.room("reader", { args: ["--no-browser", "--port", port] });
  const page = await visit(browser, next.address);
  await sees(page, "#count", /Taken over|in the library/);
  assert.match((await texts(page, "#count"))[0], /in the library/);
});
