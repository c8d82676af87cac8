// Measures the page: testing/browser/run bench. bench/README.md describes the settings and the figures.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, readdirSync, statSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fill, launch, open, sees, settled, until, visit } from "./support/browser.js";
import { RULINGS, demandingPdf } from "./support/documents.js";
import { Library, run } from "./support/library.js";
import { slowDown, slowLine } from "./support/line.js";
import { Proxy, spoilAnswers } from "./support/proxy.js";

const { NAMES = "400000", RUNS = "3", ROUNDS = "30", PDFS, PARTS = "visits openings drawing reactions" } = process.env;
/** By default, long enough for the first tab to have its document and to have begun drawing it. */
const HELD_MS = Number(process.env.HELD_MS ?? 100);
const TYPED = ["smith v. united states", "565 U.S. 400", "No. 10-209", "hosuing authorty of chicago", "state"];

const quantile = (values, part) => values.toSorted((a, b) => a - b)[Math.floor(part * (values.length - 1))];
const report = (what, values, digits = 0) => {
  const [least, median, most, worst] = [0, 0.5, 0.95, 1].map((part) => quantile(values, part).toFixed(digits));
  console.log(`${what}: median ${median}, least ${least}, 95% ${most}, worst ${worst} (${values.length})`);
};

const proxy = await Proxy.start();
const line = await slowLine(proxy.port, { downMbit: 100, upMbit: 20, roundTripMs: 30 });
for (const part of PARTS.split(" ")) await { visits, openings, drawing, reactions }[part]();
proxy.stop();
// The slow line may still hold connections.
process.exit();

/** From the address to the first results, each key to its results, and the memory then. */
async function visits() {
  // Small slots, so that the library fits any machine. The catalog is the same size.
  const library = await Library.holding({}, ["--documents", NAMES, "--case-names", "--slot-bytes", "1024"]);
  for (const times of [1, 4]) {
    const figures = {};
    const note = (what, ...values) => (figures[what] ??= []).push(...values);
    for (let turn = 0; turn < RUNS; turn++) {
      for (const kind of ["first", "later"]) {
        const browser = await launch(join(library.dir, `browser-${times}-${turn}`), { proxy: line });
        await sleep(1500);
        const [hasten, before] = [slowDown(browser, times), line.down.bytes];
        const page = await visit(browser, library.page("reader"));
        await sees(page, "#count", "in the library");
        note(`${kind} visit to a working search, ms`, await page.evaluate(() => performance.getEntriesByName("listed")[0].startTime));
        note(`${kind} visit, processor ms of the page's process until then`, (await largestProcess(browser)).processorMs);
        await settled(page);
        await sleep(3000 * times);
        note(`${kind} visit, MB received`, (line.down.bytes - before) / 1e6);
        note("a key to its results, ms", ...(await keystrokes(page)));
        await hasten();
        await open(page, "state");
        await sees(page, "#seal", "Verified");
        note(`${kind} visit, MB of memory in the page's process`, (await largestProcess(browser)).mb);
        await sleep(20_000 * (times === 1 && turn === 0));
        if (times === 1 && turn === 0) note(`${kind} visit, the same after 20 s`, (await largestProcess(browser)).mb);
        await browser.close();
      }
    }
    for (const [what, values] of Object.entries(figures)) report(`slowed ${times}x, ${what}`, values);
  }
  await library.stop();
}

async function keystrokes(page) {
  await page.evaluate(() => {
    addEventListener("keydown", ({ timeStamp }) => (window.pressed = timeStamp), true);
    new MutationObserver(() => (window.took ??= (results.offsetHeight, performance.now() - pressed))).observe(results, { childList: true, attributes: true });
  });
  const took = [];
  for (const typed of TYPED) {
    await fill(page, "#query", "");
    await sees(page, "#count", "in the library");
    for (const key of typed) {
      await page.evaluate(() => (window.took = null));
      await page.keyboard.type(key);
      await until(() => page.evaluate(() => window.took));
      took.push(await page.evaluate(() => window.took));
    }
  }
  return took;
}

/** What only that process holds, without the program's own code, and the time that all its threads have run. */
async function largestProcess(browser) {
  const { stdout } = await run("pgrep", ["-g", browser.process().pid]);
  const own = (pid) => Number(readFileSync(`/proc/${pid}/smaps_rollup`, "utf8").match(/Private_Dirty: +(\d+)/)?.[1] ?? 0);
  const [[kb, pid]] = stdout.trim().split("\n").map((pid) => [own(pid), pid]).sort(([one], [other]) => other - one);
  const [user, system] = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ").slice(11, 13).map(Number);
  return { mb: (kb * 1024) / 1e6, processorMs: 10 * (user + system) };
}

/**
 * From the key that chooses a document of 256 KB to its verified bytes, while a writer keeps uploading. In turn: the page
 * behind the line, the page without it, and an open Rust reader without it.
 */
async function openings() {
  const names = Array.from({ length: 10 }, (_, at) => `sample${at + 1000}`);
  const documents = Object.fromEntries(names.map((name) => [`${name}.bin`, randomBytes(256_000)]));
  const library = await Library.holding(documents, ["--documents", process.env.FULL_DOCUMENTS ?? "2000"]);
  const browsers = await Promise.all([line, undefined].map((proxy, at) => launch(join(library.dir, `browser-${at}`), { proxy })));
  const [far, near] = await Promise.all(browsers.map((browser) => visit(browser, library.page("reader"))));
  for (const page of [far, near]) await settled(page);
  const room = await library.room("reader");

  const inPage = (page) => async (name) => {
    await fill(page, "#query", name);
    await sees(page, "#count", "1 document found");
    await page.evaluate(() => (performance.clearMarks("verified"), addEventListener("keydown", ({ timeStamp }) => (window.pressed = timeStamp), true)));
    await page.keyboard.press("Enter");
    await sleep(400);
    await until(() => page.evaluate(() => performance.getEntriesByName("verified").length > 0));
    return page.evaluate(() => performance.getEntriesByName("verified")[0].startTime - window.pressed);
  };
  const inRust = async (name) => {
    const began = performance.now();
    const bytes = Buffer.from(await (await fetch(`${room.address}v1/document?name=${name}.bin`)).arrayBuffer());
    const took = performance.now() - began;
    assert.ok(bytes.equals(documents[`${name}.bin`]));
    return took;
  };
  const ways = { "the page, behind the line": inPage(far), "the page": inPage(near), "the Rust reader": inRust };
  const took = Object.fromEntries(Object.keys(ways).map((way) => [way, []]));

  let isWriting = true;
  const writers = [0, 1, 2].map(async (writer) => {
    while (isWriting) await library.put(`upload${writer}.bin`, randomBytes(256_000));
  });
  for (let round = 0; round < ROUNDS; round++) {
    for (const [way, read] of Object.entries(ways)) {
      await sleep(800);
      took[way].push(await read(names[round % names.length]));
    }
  }
  isWriting = false;
  await Promise.all([...writers, ...browsers.map((browser) => browser.close())]);
  for (const [way, values] of Object.entries(took)) report(`a key to verified bytes, ${way}, ms`, values);
  await library.stop();
}

/** From the verified bytes to the first page drawn. */
async function drawing() {
  const fits = (name) => name.endsWith(".pdf") && statSync(join(PDFS, name)).size < 256 << 10;
  const given = PDFS && readdirSync(PDFS).filter(fits).slice(0, 30).map((name) => readFileSync(join(PDFS, name)));
  const pdfs = given ?? Object.values(RULINGS).filter((bytes) => bytes.includes("%PDF"));
  const library = await Library.holding(Object.fromEntries(pdfs.map((pdf, at) => [`sample${at + 1000}.pdf`, pdf])));
  for (const times of [1, 4]) {
    const browser = await launch(join(library.dir, `browser-${times}`), { proxy: line });
    const page = await visit(browser, library.page("reader"));
    await settled(page);
    const [hasten, took] = [slowDown(browser, times), []];
    for (let at = 0; at < pdfs.length; at++) {
      await open(page, `sample${at + 1000}`);
      const marks = (name) => page.evaluate((name) => performance.getEntriesByName(name).map((mark) => mark.startTime), name);
      await until(async () => (await marks("drawn")).length > at);
      took.push((await marks("drawn"))[at] - (await marks("verified"))[at]);
      await sleep(500 * times);
    }
    await hasten();
    report(`slowed ${times}x, verified bytes to the first page, ms (${took[0].toFixed()} for the visit's first)`, took);
    await browser.close();
  }
  await library.stop();
}

/**
 * What a relay can time, for each kind of document: the gap between a pin and its queries, and the same gap in a second
 * tab of that browser, whose pin the relay holds back until the first tab is drawing.
 */
async function reactions() {
  const documents = { "text.txt": "A text.", "short.pdf": demandingPdf(), "long.pdf": Object.values(RULINGS)[1], "spoiled.txt": "A text." };
  const library = await Library.holding(documents);
  const browser = await launch(join(library.dir, "browser"), { proxy });
  const tabs = [await visit(browser, library.page("reader")), await visit(browser, library.page("reader"))];
  for (const page of tabs) await settled(page);
  await tabs[0].bringToFront();
  const names = [...Object.keys(documents), "missing.txt"];
  const samples = [];
  for (let round = 0; round < ROUNDS; round++) {
    for (const name of shuffled(names)) samples.push({ name, ...(await provoke(tabs, name)) });
  }
  for (const what of ["pin to queries", "the same in another tab"]) {
    for (const name of names) report(`${what}, ${name}, ms`, samples.filter((one) => one.name === name).map((one) => one[what]), 2);
    console.log(`  names drawn by lot differ as much in ${chance(samples, what).toFixed(3)} of shuffles`);
  }
  await browser.close();
  await library.stop();
}

async function provoke([page, other], name) {
  const follow = (tab, name) => tab.evaluate((name) => location.replace(`#document=${name}`), name);
  const retrievals = () => proxy.exchanges.filter(({ isRetrieval }) => isRetrieval);
  const before = retrievals().length;
  let [held, release] = [];
  proxy.meddle = (exchange) => ((held = exchange), (proxy.meddle = undefined), new Promise((go) => (release = go)));
  await other.evaluate(() => document.querySelector("[role=option]").click());
  await until(() => held);
  proxy.meddle = (exchange, reply) => {
    if (!exchange.isRetrieval) return;
    proxy.meddle = undefined;
    if (name === "spoiled.txt") spoilAnswers(exchange, reply);
    setTimeout(release, HELD_MS);
  };
  await follow(page, name);
  await until(() => retrievals()[before + 1]?.ended);
  const [own, others] = retrievals().slice(before);
  const pin = proxy.exchanges[proxy.exchanges.indexOf(own) - 1];
  // Until the quiet after the second tab's document has ended.
  await sleep(1300);
  return { "pin to queries": own.began - pin.ended, "the same in another tab": others.began - held.ended };
}

function shuffled(values) {
  return values.map((value) => [Math.random(), value]).sort(([a], [b]) => a - b).map(([, value]) => value);
}

/** A permutation test on ranks: how often shuffled names part the samples at least as well as the true ones. */
function chance(samples, what) {
  const names = samples.toSorted((a, b) => a[what] - b[what]).map(({ name }) => name);
  const spread = (names) => {
    const sums = {};
    names.forEach((name, rank) => (sums[name] = (sums[name] ?? 0) + rank));
    return Object.values(sums).reduce((total, sum) => total + sum * sum, 0);
  };
  return Array.from({ length: 5000 }, () => spread(shuffled(names))).filter((one) => one >= spread(names)).length / 5000;
}
