// Chromium or Firefox, as BROWSER_NAME says, and what the tests do and check in the page.

import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import axe from "axe-core";
import puppeteer from "puppeteer-core";
import { PATIENCE_MS, makePatient } from "./clock.js";
import { tryToClick, tryToHover } from "./mouse.js";

export const isFirefox = process.env.BROWSER_NAME === "firefox";

/** The browser keeps its profile in `folder`, and saves into `browser.downloads`. */
export async function launch(folder, { proxy, args = [], preferences, acceptInsecureCerts } = {}) {
  const downloads = `${folder}-downloads`;
  for (const path of [folder, downloads]) mkdirSync(path, { recursive: true });
  const chromium = {
    executablePath: process.env.CHROMIUM,
    args: ["--no-sandbox", ...args, ...(proxy ? [`--proxy-server=127.0.0.1:${proxy.port}`, "--proxy-bypass-list=<-loopback>"] : [])],
    downloadBehavior: { policy: "allow", downloadPath: downloads },
  };
  const throughProxy = proxy && {
    "network.proxy.type": 1,
    "network.proxy.http": "127.0.0.1",
    "network.proxy.http_port": proxy.port,
    "network.proxy.allow_hijacking_localhost": true,
    // After 115 s it would close an earlier page's idle connections, in the middle of a test that counts closings.
    "network.http.keep-alive.timeout": 3600,
  };
  const firefox = {
    browser: "firefox",
    executablePath: process.env.FIREFOX,
    extraPrefsFirefox: { "browser.download.folderList": 2, "browser.download.dir": downloads, "browser.download.alwaysOpenPanel": false, "pdfjs.disabled": true, ...throughProxy, ...preferences },
  };
  const settings = { userDataDir: join(folder), defaultViewport: { width: 1280, height: 800 }, timeout: PATIENCE_MS, acceptInsecureCerts };
  return Object.assign(await puppeteer.launch({ ...settings, ...(isFirefox ? firefox : chromium) }), { downloads });
}

/**
 * Opens the page. `page.surprises` gathers script errors, breaches of the policy, dialogs and new windows. Unless it
 * `catchesUp`, its list is not refreshed by the clock, so that a test can tell what caused each request. If it
 * `isPatient`, no reply seems late to it.
 */
export async function visit(browser, address, { catchesUp = false, isPatient = false } = {}) {
  const page = await browser.newPage();
  page.setDefaultTimeout(PATIENCE_MS);
  keepNoElements(page);
  page.surprises = [];
  page.on("pageerror", (error) => page.surprises.push(`error: ${error?.stack ?? error}`));
  page.on("console", (message) => /Content.Security|Trusted/i.test(message.text()) && page.surprises.push(message.text()));
  page.on("dialog", (dialog) => (page.surprises.push(`dialog: ${dialog.message()}`), dialog.dismiss()));
  page.on("popup", (popup) => page.surprises.push(`window: ${popup?.url()}`));
  await page.evaluateOnNewDocument(() => {
    addEventListener("securitypolicyviolation", (breach) => console.log(`Content Security: ${breach.violatedDirective} ${breach.blockedURI}`));
  });
  await page.evaluateOnNewDocument((catchesUp) => {
    const { json } = Response.prototype;
    Response.prototype.json = async function () {
      const value = await json.call(this);
      return this.url.endsWith("/config.json") && !catchesUp && !(value.refreshSeconds < 60) ? { ...value, refreshSeconds: 86_400 } : value;
    };
  }, catchesUp);
  if (isPatient) await makePatient(page);
  await page.goto(address);
  return page;
}

/** Puppeteer's own methods find an element in one call and use it in the next, by when the page may have redrawn it. */
function keepNoElements(page) {
  const call = (action, subject, rest) => page.evaluate(`(${action})(${subject}, ...${JSON.stringify(rest)})`);
  page.$eval = (selector, action, ...rest) => call(action, `document.querySelector(${JSON.stringify(selector)})`, rest);
  page.$$eval = (selector, action, ...rest) => call(action, `[...document.querySelectorAll(${JSON.stringify(selector)})]`, rest);
  page.click = (selector, options) => click(page, "", selector, options);
  page.hover = (selector) => until(() => tryToHover(page, selector), () => `the mouse could not reach ${selector}`);
  const select = page.select.bind(page);
  page.select = async (selector, value) => {
    const isOffered = () => page.$$eval(`${selector} option`, (all, value) => all.some((one) => one.value === value), value);
    await until(isOffered, () => `${selector} never offered "${value}"`);
    return select(selector, value);
  };
}

export async function until(holds, explain = () => `never: ${holds}`) {
  for (const end = Date.now() + PATIENCE_MS; !(await holds()); await sleep(50)) if (Date.now() > end) assert.fail(await explain());
}

/** The text of everything visible that `selector` matches. */
export const texts = (page, selector) =>
  page.evaluate((selector) => [...document.querySelectorAll(selector)].filter((one) => one.checkVisibility()).map((one) => one.textContent), selector);

/** Waits until something visible that `selector` matches shows this text, across any navigation. */
export function sees(page, selector, wanted = "") {
  const shows = (text) => (typeof wanted === "string" ? text.includes(wanted) : wanted.test(text));
  const now = (selector) => texts(page, selector).catch(() => []);
  const explain = async () => `${selector} never showed ${wanted}, but ${await now(selector)}. ${await now(".notice, #delay, #banner, #gate, #arrival, #writes li")} ${page.surprises}`;
  return until(async () => (await now(selector)).some(shows), explain);
}

/** Clicks the visible button, or other element, that has this label. */
export const click = (page, label, selector = "button", options) =>
  until(() => tryToClick(page, selector, label, options), () => `no ${selector} that is labelled "${label}" could be clicked`);

/** Clicks "Sign in", and gives this name in the provider's window. */
export async function signInAs(page, login) {
  page.removeAllListeners("popup");
  await click(page, "Sign in");
  let form;
  await until(async () => {
    for (const other of await page.browserContext().pages()) if (await other.$("input[name=login]").catch(() => null)) form = other;
    return form;
  });
  await form.$eval("input[name=login]", (field, login) => ((field.value = login), void setTimeout(() => field.form.submit())), login);
  return form;
}

/** Waits until the field can take the keys, and types over what it has. */
export async function fill(page, selector, text) {
  const takesFocus = (selector) => {
    const field = document.querySelector(selector);
    field?.focus();
    field?.select();
    return document.activeElement === field;
  };
  await until(() => page.evaluate(takesFocus, selector), () => `${selector} never took the focus`);
  await (text ? page.keyboard.type(text) : page.keyboard.press("Backspace"));
}

/** Types and presses Enter. That waits for the search, and then clears the desk or finds nothing. Either moves the focus. */
export async function open(page, typed) {
  await sees(page, "#count", /document|match|empty/);
  await fill(page, "#query", typed);
  await page.keyboard.press("Enter");
  await until(() => page.evaluate(() => document.activeElement.id !== "query"), () => `Enter did nothing with "${typed}"`);
}

/** A page first shows the list that the device has kept, which lacks a name that was added since. */
export async function lists(page, typed, name) {
  await sees(page, "#count", /document|match|empty/);
  await fill(page, "#query", typed);
  await sees(page, `#result-0[title="${name}"]`);
}

/** The words of the match that Find has gone to. */
export const chosenMatch = (page) => page.evaluate(() => [...(CSS.highlights.get("chosen-match") ?? [])].join(""));

/** Keeps what the page copies from now on. Resolves to a function that presses Quote and resolves to that. */
export async function quoter(page) {
  await page.evaluate(() => void (navigator.clipboard.writeText = async (text) => void (window.copied = text)));
  return async () => {
    await page.evaluate(() => delete window.copied);
    await click(page, "Quote");
    await until(() => page.evaluate(() => "copied" in window));
    return page.evaluate(() => window.copied);
  };
}

/** Selects from the first `from` in what `selector` matches to the end of the next `to`. Resolves to where those two ends are. */
export const select = (page, selector, from, to) =>
  page.$$eval(selector, (holders, from, to) => {
    const nodes = [];
    for (const holder of holders) for (const walker = document.createTreeWalker(holder, NodeFilter.SHOW_TEXT); walker.nextNode(); ) nodes.push(walker.currentNode);
    const text = nodes.map(({ data }) => data).join("");
    const letter = (at) => {
      const [node, range] = [nodes.find(({ length }) => at < length || void (at -= length)), new Range()];
      return (range.setStart(node, at), range.setEnd(node, at + 1), range);
    };
    const [first, last] = [letter(text.indexOf(from)), letter(text.indexOf(to, text.indexOf(from)) + to.length - 1)];
    getSelection().setBaseAndExtent(first.startContainer, first.startOffset, last.endContainer, last.endOffset);
    const [start, end] = [first, last].map((range) => range.getBoundingClientRect());
    return [[start.left + 1, start.top + start.height / 2], [end.right - 1, end.top + end.height / 2]];
  }, from, to);

/** Waits until the page has loaded all that it ever will, and knows the library's status. */
export async function settled(page) {
  const explain = async () => {
    const fetched = await page.evaluate(() => performance.getEntriesByType("resource").slice(0, 20).map((it) => `${it.name} ${it.responseStatus}`));
    return `the viewer never loaded at ${page.url()}. ${await texts(page, "#delay, #banner, #gate, #arrival, #health, #count")} ${page.surprises} ${fetched}`;
  };
  await until(() => page.evaluate(() => performance.getEntriesByName("viewer loaded").length > 0), explain);
  await sees(page, "#count", /document|match|empty/);
  await sees(page, "#health", "shares up");
  await linger();
}

/** Time for something that must not happen to happen. A slow machine can hide it, but cannot fail the test. */
export const linger = () => sleep(1200);

/** What axe can check of WCAG and good practice. Only Chromium lets a test turn the page dark. */
export async function assertAccessible(page) {
  await page.evaluate(`${axe.source}; null`);
  for (const value of isFirefox ? ["light"] : ["dark", "light"]) {
    if (!isFirefox) await page.emulateMediaFeatures([{ name: "prefers-color-scheme", value }]);
    // A PDF's own text is unseen on purpose, over its picture.
    const run = async () => JSON.stringify((await axe.run({ exclude: [".textLayer span"] }, { preload: false })).violations);
    const violations = JSON.parse(await page.evaluate(run));
    assert.deepEqual(violations.flatMap(({ id, nodes }) => nodes.map(({ html }) => `${value} ${id} ${html}`)), []);
  }
}
