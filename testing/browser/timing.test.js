// When the page sends, while it works on a document. host.test.js has what a relay can time without being sent anything.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { open, sees, settled, texts, until } from "./support/browser.js";
import { RULINGS, TEXT, nestedPatternsPdf } from "./support/documents.js";
import { suite } from "./support/suite.js";

/** The shortest quiet that the page may choose. */
const QUIET_MS = 750;
const { library, enter, proxy } = await suite({ ...RULINGS, "patterns.pdf": nestedPatternsPdf() });

const isCall = ({ url }) => url.includes("/v1/") && !url.endsWith("/overview");
const retrievals = () => proxy.exchanges.filter(({ isRetrieval }) => isRetrieval);

/** Clicks a result, in a tab that need not be in front. */
const choose = (page, name) => page.evaluate((name) => document.querySelector(`[role=option][title^=${name}]`).click(), name);

/** A hosted page that refreshes every second. */
async function enterRestless() {
  proxy.meddle = ({ url }, reply) => {
    if (!url.endsWith("config.json")) return;
    return Buffer.from(JSON.stringify({ ...JSON.parse(reply), refreshSeconds: 1 }));
  };
  const page = await enter(library.page("reader"), { isNew: true });
  await settled(page);
  proxy.meddle = undefined;
  return page;
}

/** Holds back the replies to the next `count` calls that are `wanted`. Resolves to the means of letting them go. */
async function holdReplies(cause, { count = 1, wanted = ({ request }) => request } = {}) {
  const held = [];
  proxy.meddle = (exchange) => (wanted(exchange) ? new Promise((go) => held.push(go)) : undefined);
  await cause();
  await until(() => held.length >= count);
  return () => held.forEach((go) => go());
}

/** Opens a PDF, lets `release` go while that is drawn, and returns what was sent in the quiet after its answers. */
async function sentWhileDrawing(page, release) {
  let answeredAt;
  proxy.meddle = ({ isRetrieval }) => void (isRetrieval && (answeredAt ??= performance.now()));
  await page.evaluate(() => performance.clearMarks("verified"));
  await choose(page, "Okafor");
  await until(() => page.evaluate(() => performance.getEntriesByName("verified").length > 0));
  const releasedAt = performance.now();
  release();
  await sleep(QUIET_MS);
  return proxy.exchanges.filter((exchange) => isCall(exchange) && exchange.began > releasedAt && exchange.began < answeredAt + QUIET_MS);
}

test("a relay cannot have another tab send while this one draws, and that tab's document still comes", async () => {
  const [other, page] = [await enter(), await enter()];
  for (const tab of [other, page]) await settled(tab);
  // So that its opening has more to ask after the first reply.
  await library.put(TEXT, RULINGS[TEXT]);
  const release = await holdReplies(() => choose(other, "Lindqvist"));
  assert.deepEqual((await sentWhileDrawing(page, release)).map(({ url }) => url), []);
  await other.bringToFront();
  await sees(other, ".sheet", "So ordered");
});

test("nor can it have this tab go on with a refresh", async () => {
  const page = await enter();
  await settled(page);
  await library.put("news.txt", "So that the refresh has a commit to fetch after its pin.");
  // One for the status, and one for the catalog.
  const release = await holdReplies(() => page.evaluate(() => document.getElementById("check").click()), { count: 2 });
  assert.deepEqual((await sentWhileDrawing(page, release)).map(({ url }) => url), []);
  await sees(page, "#count", "14 documents");
});

test("a document whose answers come during another tab's quiet is shown", async () => {
  const [other, page] = [await enter(), await enter()];
  for (const tab of [other, page]) await settled(tab);
  const release = await holdReplies(() => choose(other, "Lindqvist"), { wanted: ({ isRetrieval }) => isRetrieval });
  await sentWhileDrawing(page, () => setTimeout(release, 200));
  await other.bringToFront();
  await sees(other, ".sheet", "So ordered");
});

test("six links that are opened in six tabs at once all arrive, although each has the others wait", async () => {
  const tabs = [];
  for (let tab = 0; tab < 6; tab++) tabs.push(await enter());
  for (const tab of tabs) await tab.bringToFront().then(() => sees(tab, "#health", "shares up"));
  await Promise.all(tabs.map((tab, at) => sleep(60 * at).then(() => tab.evaluate((name) => location.replace(`#document=${name}`), TEXT))));
  for (const tab of tabs) await tab.bringToFront().then(() => sees(tab, ".sheet", "So ordered"));
});

test("refreshes go on while the page's thread is held up", async () => {
  const page = await enterRestless();
  const spinning = page.evaluate(() => {
    const began = Date.now();
    while (Date.now() < began + 12_000);
    return [began, Date.now()];
  });
  const [from, to] = (await spinning).map((time) => time - performance.timeOrigin);
  const calls = proxy.exchanges.filter(({ request, began }) => request && began > from + 4000 && began < to - 200);
  assert.ok(calls.length > 0, "nothing was sent in the last 8 s of 12");
});

test("nothing of a link's document is laid out until its retrieval has been answered", async () => {
  const page = await enter();
  await settled(page);
  const shown = [];
  let isAnswered = false;
  proxy.meddle = async ({ request, kind, isRetrieval }) => {
    // The clock's calls go on beside the open document.
    if (!request || (isAnswered && ["GetNews", "Prepare"].includes(kind))) return;
    shown.push(...(await texts(page, "#heading")));
    isAnswered ||= isRetrieval;
  };
  const before = retrievals().length;
  await page.evaluate((name) => location.replace(`#document=${name}`), TEXT);
  await sees(page, "#title", "Lindqvist");
  await sees(page, ".sheet", "So ordered");
  assert.ok(shown.length > 0 && retrievals().length > before);
  assert.doesNotMatch(shown.join(), /Lindqvist/);
});

test("a PDF of nested patterns is given up, and the next document opens", async () => {
  const page = await enter();
  await settled(page);
  const sent = await proxy.during(async () => {
    await open(page, "patterns");
    await sees(page, ".notice", "too complex to draw");
    await open(page, "reyes");
    await sees(page, ".textLayer", "We reverse");
  });
  assert.deepEqual(sent.filter((exchange) => !isCall(exchange)).map(({ url }) => url), [], "the viewer's worker is replaced without the host");
});
