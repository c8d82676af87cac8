// Times a new device in Chromium that fetches no listing, and prints one line of JSON. bench/look-ups runs it behind its link.
//   node newcomer.js ADDRESS SECONDS

import { readFileSync } from "node:fs";
import { launch, rendererMegabytes } from "./launch.js";

const [address, seconds] = process.argv.slice(2);

/** Runs in the page. */
async function visit(seconds) {
  const { loadConfig, Reader, Session } = await import("./index.js");
  const config = await loadConfig("config.json");
  const reader = await Reader.open({ config, session: await Session.resume(config) });
  const [name, sleep] = ["doc-299999", (ms) => new Promise((resolve) => setTimeout(resolve, ms))];
  const measure = async (work) => {
    const [before, began] = [await window.received(), performance.now()];
    const outcome = await work();
    if (outcome?.outcome === "missing") throw new Error("the document is missing");
    return { ms: performance.now() - began, bytes: (await window.received()) - before };
  };
  const median = async (work) => {
    const all = [];
    while (all.length < 5) all.push((await sleep(1200), await measure(work)).ms);
    return all.toSorted((one, other) => one - other)[2];
  };
  const first = await measure(() => reader.get(name));
  await reader.follow();
  await sleep(4000);
  const following = (await measure(() => sleep(1000 * seconds))).bytes / seconds;
  let hint;
  const byName = await median(() => reader.get(name));
  const locate = await median(async () => ([hint] = await reader.locate([name])));
  return [first.ms, first.bytes, following, byName, locate, await median(() => reader.get(name, { hint }))];
}

const context = await launch();
const page = await context.newPage();
await page.exposeFunction("received", () => Number(readFileSync("/proc/net/dev", "utf8").match(/slow: *(\d+)/)[1]));
await page.goto(address);
const figures = await page.evaluate(visit, Number(seconds));
console.log(JSON.stringify([...figures, await rendererMegabytes(context.browser())]));
await context.close();
