// Times the package in Chromium, and prints one line of JSON. bench/browser runs it at the far end of a slow link.
//   node chromium.js ADDRESS RETRIEVALS

import { readFileSync } from "node:fs";
import { createRequire } from "node:module";

const { chromium } = createRequire(new URL("../../../testing/browser/", import.meta.url))("playwright-core");
const [address, retrievals] = process.argv.slice(2);

/** Runs in the page. Times count from the start of the navigation. */
async function visit(retrievals) {
  const { Listing, loadConfig, Reader, Session } = await import("./index.js");
  const config = await loadConfig("config.json");
  const reader = await Reader.open({ config, session: await Session.resume(config) });
  const times = { open: performance.now() };
  const indexed = reader.refresh().then(() => (times.index = performance.now()));
  const update = (await reader.updateListing({ stored: true })) ?? (await reader.updateListing());
  times.fetched = performance.now();
  const listing = (window.listing = Listing.empty.updated(update));
  times.listing = performance.now();
  await indexed;
  const [gets, names] = [[], []];
  for (const { name } of listing) if (names.push(name) === 1000) break;
  for (let turn = 0; turn < retrievals; turn++) {
    await new Promise((resolve) => setTimeout(resolve, 500));
    const [name, began] = [names[Math.floor(Math.random() * names.length)], performance.now()];
    if ((await reader.get(name)).outcome !== "found") throw new Error("a listed document is missing");
    gets.push(performance.now() - began);
  }
  return { ...times, gets };
}

/** The memory that the page's process has written to, in MB. It holds the workers too. */
async function rendererMegabytes(browser) {
  const { processInfo } = await (await browser.newBrowserCDPSession()).send("SystemInfo.getProcessInfo");
  const size = ({ id }) => readFileSync(`/proc/${id}/smaps_rollup`, "utf8").match(/^Anonymous: +(\d+)/m)[1] / 1000;
  return Math.max(...processInfo.filter(({ type }) => type === "renderer").map(size));
}

// A profile on disk, since a private window keeps IndexedDB in memory.
const context = await chromium.launchPersistentContext("", {
  executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
});
const results = {};
for (const name of ["first", "later"]) {
  const page = await context.newPage();
  await page.goto(address);
  results[name] = await page.evaluate(visit, name === "first" ? Number(retrievals) : 3);
  results[name].megabytes = await rendererMegabytes(context.browser());
  await page.close();
}
await context.close();
console.log(JSON.stringify(results));
