// Times the package in Chromium, and prints one line of JSON. bench/browser runs it at the far end of a slow link.
//   node chromium.js ADDRESS RETRIEVALS

import { launch, rendererMegabytes } from "./launch.js";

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

const context = await launch();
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
