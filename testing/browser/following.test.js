// The page as it usually runs: it asks for news by the clock, and leaves its queries with a relay before any click.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fill, linger, open, sees, settled, until } from "./support/browser.js";
import { DOCUMENTS, OPENINGS, shape } from "./support/openings.js";
import { spoilAnswers } from "./support/proxy.js";
import { suite } from "./support/suite.js";

// News stays current for as long as writes take to settle, so a busy machine needs longer.
const options = ["--long-documents", "--settling-ms", "3000", "--relays", "1"];
const { library, enter, proxy } = await suite(DOCUMENTS, options);

/** Until a set of queries has been parked since the exchange numbered `from`, and the page has had news since. */
async function untilReady(from) {
  const since = (kind, from) => proxy.exchanges.findIndex((it, at) => at >= from && it.kind === kind && it.ended);
  await until(() => since("Prepare", from) >= 0);
  const parked = proxy.exchanges.length;
  await until(() => proxy.exchanges.slice(parked).filter(({ kind }) => kind === "GetNews").length >= 2);
}

/** A page that finds a reply late rightly asks again, so one whose requests are counted `isPatient`. */
async function enterReady(address, isPatient = true) {
  const from = proxy.exchanges.length;
  const page = await enter(address, { isPatient });
  await settled(page);
  await untilReady(from);
  return page;
}

const besideNews = (sent) => sent.filter(({ kind, url }) => kind !== "GetNews" && !/\/v1\/(alive|overview)$/.test(url));

test("a click sends its aim without waiting for the pin, in a hosted page or through `open`", async () => {
  for (const address of [library.page("reader"), (await library.room("reader")).address]) {
    const page = await enterReady(address);
    const from = proxy.exchanges.length;
    const retrieval = () => proxy.exchanges.slice(from).find(({ isRetrieval }) => isRetrieval);
    proxy.meddle = async ({ kind }) => void (kind === "Pin" && (await until(retrieval)));
    await open(page, "reyes");
    await sees(page, ".textLayer", "We reverse");
    const [pin] = proxy.exchanges.slice(from).filter(({ kind }) => kind === "Pin");
    assert.ok(retrieval().began < pin.ended && retrieval().request.length < 1000);
    proxy.meddle = undefined;
    await page.close();
  }
});

test("besides news, the traffic is the same for a PDF and a text, short and long, present and missing, and a failed verification", async () => {
  const page = await enterReady();
  await page.evaluate(() => void (window.print = () => (window.printed = true)));
  const records = [];
  const certifiedBefore = proxy.exchanges.filter(({ kind }) => kind === "Certify").length;
  for (const [typed, where, shown, use] of OPENINGS) {
    if (typed === "pruitt") {
      // The page still lists it.
      await library.command("rm", "State-v-Pruitt_2015_No-14-2290.pdf");
      await untilNews();
    }
    const from = proxy.exchanges.length;
    proxy.meddle = shown.includes("verification") ? spoilAnswers : undefined;
    await open(page, typed);
    // First, since the document before may have shown the same words.
    await untilReady(from);
    await sees(page, where, shown);
    await use?.(page);
    await linger();
    // The pin and the aim leave together, so either may arrive first.
    // A head is certified once, whatever is opened at it.
    const certified = proxy.exchanges.filter(({ kind }) => kind === "Certify").map(({ request }) => request.toString("hex"));
    const own = certified.slice(certifiedBefore);
    assert.equal(new Set(own).size, own.length, typed);
    const others = besideNews(proxy.exchanges.slice(from)).filter(({ kind }) => kind !== "Certify");
    const sent = others.sort((one, other) => `${one.kind}`.localeCompare(other.kind));
    assert.deepEqual(sent.map(({ kind }) => kind), ["Pin", "Prepare", "Retrieve"], `${typed}: ${shown}`);
    records.push(sent.map(shape));
    assert.deepEqual(records.at(-1), records[0], `${typed}: ${shown}`);
  }
});

test("while a person searches, only news is asked for, and always in the same words", async () => {
  const page = await enterReady();
  const sent = await proxy.during(async () => {
    await page.keyboard.type("housing authority 17-266", { delay: 30 });
    await sees(page, "#count", "1 document found");
    await fill(page, "#court", "quillmarsh");
    await linger();
    await untilNews();
  });
  assert.deepEqual(besideNews(sent), []);
  assert.equal(new Set(sent.filter(({ kind }) => kind).map(({ body }) => body.toString("hex"))).size, 1);
});

test("news is asked for while the page's thread is held up, so a document that holds it shows in no gap", async () => {
  const page = await enterReady(undefined, false);
  const spinning = page.evaluate(() => {
    const began = Date.now();
    while (Date.now() < began + 12_000);
    return [began, Date.now()];
  });
  const [from, to] = (await spinning).map((time) => time - performance.timeOrigin);
  const asked = proxy.exchanges.filter(({ kind, began }) => kind === "GetNews" && began > from + 4000 && began < to - 200);
  assert.ok(asked.length > 1, "news was not asked for again and again in the last 8 s of 12");
});

async function untilNews() {
  const from = proxy.exchanges.length;
  await until(() => proxy.exchanges.slice(from).some(({ kind }) => kind === "GetNews"));
}
