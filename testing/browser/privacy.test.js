import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, readdirSync, statSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, test } from "node:test";
import { assertAccessible, launch, linger, open, sees, until, visit } from "./support/browser.js";
import { RULINGS, bombPdf, hostile } from "./support/documents.js";
import { suite } from "./support/suite.js";

/** Another site, which notes whoever connects. */
const trap = createServer((_, response) => response.setHeader("content-type", "text/html").end("<title>trap</title>"));
let trapped = 0;
await once(trap.on("connection", () => (trapped += 1)).listen(0, "127.0.0.1"), "listening");
const trapAddress = `http://127.0.0.1:${trap.address().port}`;
after(() => trap.close().closeAllConnections());

const HOSTILE = hostile(trapAddress);
const { library, browser, enter, retrievalsDuring } = await suite({ ...RULINGS, ...HOSTILE, "bomb.pdf": bombPdf() });
const room = await library.room("reader");

test("one opening is one retrieval, for a short text or a long PDF paged, zoomed and saved", async () => {
  const page = await enter(room);
  const text = async () => (await open(page, "lindqvist"), sees(page, ".sheet", "So ordered"));
  assert.equal(await retrievalsDuring(text), 1);
  assert.equal(await retrievalsDuring(text), 1, "no cache spares the second");

  const longPdf = async () => {
    await open(page, "okafor");
    for (const number of [1, 45, 90]) {
      const sheet = page.getByRole("group", { name: `Page ${number} of 90` });
      await sheet.scrollIntoViewIfNeeded();
      await sheet.locator("img").waitFor();
    }
    await page.getByRole("button", { name: "Zoom in" }).click();
    await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Save" }).click()]);
  };
  assert.equal(await retrievalsDuring(longPdf), 1);

  const doubleClick = async () => (await page.getByRole("option").dblclick(), page.locator(".sheet img").first().waitFor());
  assert.equal(await retrievalsDuring(doubleClick), 1);
  assert.equal(await retrievalsDuring(() => page.reload()), 0);
});

test("a document deleted since it was listed is one retrieval too, and is said to be missing", async () => {
  const page = await enter(room);
  await page.getByRole("combobox").fill("pruitt");
  await sees(page, "#count", "1 document found");
  await library.command("rm", await page.getByRole("option").getAttribute("title"));
  const opening = async () => (await page.keyboard.press("Enter"), sees(page, ".notice", "This document is not in the library"));
  assert.equal(await retrievalsDuring(opening), 1);
  await sees(page, "#count", "No name matches");
});

test("typing and choosing send not one byte to the library", async () => {
  const page = await enter(room);
  await sees(page, "#health", "shares up");
  await linger();
  const before = await room.traffic();
  await page.keyboard.type("housing authority 17-266", { delay: 30 });
  await sees(page, "#count", "1 document found");
  await page.keyboard.press("ArrowDown");
  await page.getByRole("option").hover();
  await linger();
  assert.deepEqual(await room.traffic(), before);

  await page.keyboard.press("Enter");
  await sees(page, "#seal", "Verified");
  assert.notDeepEqual(await room.traffic(), before, "the count does see a retrieval");
});

test("after a failed verification the page shows nothing of the document and asks for nothing more", async () => {
  const page = await enter(room);
  await open(page, "lindqvist");
  await sees(page, ".sheet", "So ordered");
  await page.route(/v1\/document/, (route) => route.fulfill({ status: 502, json: { error: "verification", message: "wrong" } }));
  const asked = [];
  page.on("request", (request) => asked.push(new URL(request.url()).pathname.split("/").pop()));
  await page.keyboard.press("Enter");
  await sees(page, ".notice", "The answer failed verification");
  await linger();
  assert.deepEqual(asked.filter((path) => !["overview", "search"].includes(path)), ["document"]);
  assert.equal(await page.locator("#seal:visible, #save:visible, .sheet, .notice button").count(), 0);
  await assertAccessible(page);
});

test("hostile documents and names run no script and load nothing", async () => {
  const page = await enter(room);
  for (const name of Object.keys(HOSTILE)) {
    await open(page, name);
    await sees(page, "#details", name);
    await sees(page, ".sheet", "alert(");
    if (name === "script.pdf") await page.locator(".sheet img").waitFor();
    await page.locator(".sheet").click({ position: { x: 100, y: 60 } });
  }
  await linger();
  assert.equal(await page.locator("iframe, embed, object, a, main script, img[onerror]").count(), 0);
  assert.deepEqual([page.url(), trapped], [room.address, 0]);
});

test("a PDF that unpacks to gigabytes neither ends the room nor makes it send anything", async () => {
  const page = await enter(room);
  const opening = async () => (await open(page, "bomb.pdf"), sees(page, ".notice", "too complex to draw"));
  assert.equal(await retrievalsDuring(opening), 1);
  await open(page, "lindqvist");
  await sees(page, ".sheet", "So ordered");
});

test("nothing typed or read is left anywhere in the browser's profile", async () => {
  const folder = join(library.dir, "examined-browser");
  const examined = await launch(folder);
  const page = await visit(examined, room);
  const entries = await page.evaluate(() => history.length);
  for (const typed of ["Lindqvist", "Thibodeaux"]) {
    await open(page, typed);
    await sees(page, ".sheet", typed);
  }
  const left = await page.evaluate(() => [location.href, document.title, history.length, history.state]);
  assert.deepEqual(left, [room.address, "Lanternfold reading room", entries, null]);
  await linger();
  await examined.close();

  const files = readdirSync(folder, { recursive: true }).filter((path) => statSync(join(folder, path), { throwIfNoEntry: false })?.isFile());
  const holding = (text) => files.filter((path) => ["utf8", "utf16le"].some((as) => readFileSync(join(folder, path)).includes(text, 0, as)));
  assert.ok(holding("Lanternfold reading room").includes("Default/History"), "the browser did keep a history");
  assert.deepEqual(["Lindqvist", "lindqvist", "Thibodeaux", "withheld two months"].flatMap(holding), []);
});

test("another web page gets nothing and causes nothing, with the port alone or even with the token", async () => {
  const page = await browser.newPage();
  await page.goto(trapAddress);
  const attack = async (address) => {
    const guessed = `${new URL(address).origin}/v1/document?name=a`;
    const body = '{"names": ["a"]}';
    const attempts = [
      fetch(guessed),
      fetch(guessed, { mode: "no-cors" }),
      fetch(`${address}v1/document?name=a`),
      fetch(`${address}v1/retrievals`, { method: "POST", body, headers: { "content-type": "application/json" } }),
    ];
    return (await Promise.allSettled(attempts)).map(({ status }) => status);
  };
  const attacking = async () => assert.deepEqual(await page.evaluate(attack, room.address), Array(4).fill("rejected"));
  assert.equal(await retrievalsDuring(attacking), 0);

  // Chromium resolves every *.localhost to loopback, as a rebound name would be.
  assert.equal((await page.goto(room.address.replace("127.0.0.1", "evil.localhost"))).status(), 403);
  assert.equal((await page.goto(new URL(room.address).origin)).status(), 403);
  await page.close();
});

test("the browser is started on a private file that leads to the room, with no token on its command line", async () => {
  const [program, argument] = ["fake-browser", "argument"].map((name) => join(library.dir, name));
  writeFileSync(program, `#!/bin/sh\nprintf %s "$1" > "${argument}.new" && mv "${argument}.new" "${argument}"\n`, { mode: 0o700 });
  const opened = await library.room("reader", { args: [], env: { BROWSER: program } });
  await until(() => statSync(argument, { throwIfNoEntry: false }));
  const given = readFileSync(argument, "utf8");
  const path = given.replace(/^file:\/\//, "");
  assert.ok(!given.includes(new URL(opened.address).pathname.slice(1, -1)));
  assert.equal(statSync(path).mode & 0o077, 0);

  const page = await browser.newPage();
  await page.goto(`file://${path}`, { waitUntil: "commit" });
  await sees(page, "#count", "in the library");
  await page.close();
  await opened.stop();
  assert.equal(statSync(path, { throwIfNoEntry: false }), undefined);
});
