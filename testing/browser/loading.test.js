// The page's own files fail to arrive, or are another version's. It tries again or says so, and never just waits.

import assert from "node:assert/strict";
import { test } from "node:test";
import { gzipSync } from "node:zlib";
import { open, sees, settled, texts } from "./support/browser.js";
import { RULINGS, TEXT } from "./support/documents.js";
import { suite } from "./support/suite.js";

const { library, enter, proxy } = await suite({ [TEXT]: RULINGS[TEXT] });
const enterAnew = () => enter(library.page("reader"), { isNew: true });
const fileOf = (url) => new URL(url).pathname.slice(1);

test("a page reads although every file that its script asks for is cut off once, and is then something else once", async () => {
  const tries = new Map();
  proxy.meddle = ({ url }) => {
    const file = fileOf(url);
    if (["", "room.js", "room.css"].includes(file) || url.includes("/v1/")) return;
    tries.set(file, (tries.get(file) ?? 0) + 1);
    // The proxy cuts a reply off if its meddling throws.
    assert.notEqual(tries.get(file), 1);
    if (tries.get(file) === 2) return Buffer.from("<!doctype html><title>Guest Wi-Fi</title>");
  };
  const page = await enterAnew();
  await settled(page);
  await open(page, "lindqvist");
  await sees(page, ".sheet", "So ordered");
  assert.deepEqual([...tries.keys()].sort(), ["config.json", "network.js", "reader.wasm", "search.js", "viewer.bin"]);
});

test("the page says so while the host has the viewer of another version, and opens the document once it has its own", async () => {
  proxy.meddle = ({ url }) => (fileOf(url) === "viewer.bin" ? gzipSync("another version") : undefined);
  const page = await enterAnew();
  await open(page, "lindqvist");
  await sees(page, "#delay", "viewer.bin is damaged, or belongs to another version");
  proxy.meddle = undefined;
  await sees(page, ".sheet", "So ordered");
  assert.deepEqual(await texts(page, "#delay"), []);
});

test("a page whose script does not arrive says so", async () => {
  proxy.meddle = ({ url }) => assert.notEqual(fileOf(url), "room.js");
  const page = await enterAnew();
  await page.evaluate(() => document.getAnimations().forEach((wait) => wait.finish()));
  assert.equal(await page.$eval("#delay", (notice) => notice.checkVisibility({ visibilityProperty: true })), true);
  await sees(page, "#delay", "reload the page");
});

test("a page reads although the worker that searches never answers, the first time that it is started", async () => {
  const page = await enter("about:blank", { isNew: true });
  await page.evaluateOnNewDocument(() => {
    const { postMessage } = Worker.prototype;
    // Only that worker is called by name, through Comlink.
    Worker.prototype.postMessage = function (message, ...rest) {
      if (message.path) window.silent ??= this;
      if (this !== window.silent) postMessage.call(this, message, ...rest);
    };
  });
  await page.goto(library.page("reader"));
  await open(page, "lindqvist");
  await sees(page, ".sheet", "So ordered");
  assert.ok(await page.evaluate(() => Boolean(window.silent)));
});
