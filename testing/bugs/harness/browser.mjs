// A sign-in provider over https and a browser, for browser.py. It takes one call a line, and answers each with one line.
import { readFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { syncBuiltinESMExports } from "node:module";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

const [work, port] = [process.argv[2], Number(process.argv[3])];
process.env.PATIENCE_MS = "20000";
// A tenant's library takes only an https issuer.
http.createServer = (answer) => https.createServer({ cert: readFileSync(`${work}/chain.pem`), key: readFileSync(`${work}/key.pem`) }, answer);
syncBuiltinESMExports();
const support = `${process.env.REPO}/testing/browser/support`;
const { TestProvider } = await import(`${support}/provider.js`);
const { launch, visit, signInAs, sees, fill } = await import(`${support}/browser.js`);
Object.defineProperty(TestProvider.prototype, "issuer", { get: () => `https://localhost:${port + 50}` });
const provider = await TestProvider.start({ port: port + 50 });
const browser = await launch(`${work}/browser`, { acceptInsecureCerts: true });
const tabs = [];
let page;
const shown = async () => (await page.evaluate(() => document.body.innerText)).replace(/\s+/g, " ");

const calls = {
  roles: (login, roles) => void provider.people.set(login, roles),
  tokenSeconds: (seconds) => void (provider.tokenSeconds = seconds),
  newestRoles: () => JSON.parse(Buffer.from(provider.issued.at(-1).id_token.split(".")[1], "base64url")).roles,
  /** In a new tab, which is on a new device unless it `isBeside` the last. Resolves to whether the library's list appears. */
  async signIn(login, isBeside = false) {
    const device = isBeside ? page.browserContext() : await browser.createBrowserContext();
    tabs.push((page = await visit(device, `https://localhost:${port + 51}/`, { catchesUp: true })));
    await signInAs(page, login);
    return sees(page, "#count", /document|empty/).then(() => true, () => false);
  },
  tab: (number) => (page = tabs[number]).bringToFront(),
  async choose(collection) {
    await sees(page, "#collections");
    await page.select("#collection", collection);
    await sleep(1000);
  },
  /** Types the name and presses Enter, until the page shows `wanted` or the time is up. Resolves to all that it shows. */
  async open(name, wanted, seconds) {
    for (const end = Date.now() + seconds * 1000; Date.now() < end && !(await shown()).includes(wanted); await sleep(2500)) {
      await fill(page, "#query", name).then(() => page.keyboard.press("Enter"), () => {});
    }
    return shown();
  },
  shown,
  type: (words) => fill(page, "#query", words).then(() => sleep(1000)),
  /** Opens one document on a new device. Resolves to its text, and to the notice that some of it cannot be shown. */
  async sheet(address, name) {
    const device = await browser.createBrowserContext();
    const tab = await device.newPage();
    tab.setDefaultTimeout(60_000);
    await tab.goto(address);
    await tab.waitForFunction(() => /document/.test(document.querySelector("#count")?.textContent));
    await tab.type("#query", name);
    await tab.waitForSelector(`#result-0[title="${name}"]`);
    await tab.keyboard.press("Enter");
    await tab.waitForFunction(() => document.querySelector(".sheet")?.innerText.trim());
    const visible = (all) => all.flatMap((one) => (one.checkVisibility() ? [one.innerText] : [])).join("\n");
    const seen = [await tab.$$eval(".sheet", visible), await tab.$$eval("#gap", visible)];
    await device.close();
    return seen;
  },
};
process.on("SIGTERM", () => process.exit());
for await (const line of createInterface({ input: process.stdin })) {
  const [name, ...rest] = JSON.parse(line);
  console.log(JSON.stringify(await (async () => ({ value: await calls[name](...rest) }))().catch((error) => ({ error: String(error) }))));
}
await browser.close();
process.exit();
