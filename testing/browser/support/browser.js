// Chromium, and what the tests do and check in the page.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import axe from "axe-core";
import { chromium } from "playwright-core";

/** Only so that a hang ends: no test measures speed. */
const PATIENCE_MS = 120_000;

export async function launch(profileFolder, options = {}) {
  const settings = { executablePath: process.env.CHROMIUM, viewport: { width: 1280, height: 800 }, ...options };
  const browser = await chromium.launchPersistentContext(profileFolder, settings);
  browser.setDefaultTimeout(PATIENCE_MS);
  return browser;
}

/** Opens the room. `page.surprises` gathers script errors, dialogs, new windows and requests to anywhere else. */
export async function visit(browser, room) {
  const page = await browser.newPage();
  page.surprises = [];
  page.on("pageerror", (error) => page.surprises.push(`error: ${error}`));
  page.on("console", (message) => /Content Security|Trusted/i.test(message.text()) && page.surprises.push(message.text()));
  page.on("dialog", (dialog) => (page.surprises.push(`dialog: ${dialog.message()}`), dialog.dismiss()));
  page.on("popup", (popup) => page.surprises.push(`window: ${popup.url()}`));
  page.on("request", (request) => {
    const own = [room.address, `blob:${new URL(room.address).origin}/`].some((start) => request.url().startsWith(start));
    if (!own) page.surprises.push(`request: ${request.url()}`);
  });
  await page.goto(room.address);
  return page;
}

/** Waits until something that `selector` matches shows this text. */
export const sees = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

/** Types and presses Enter. */
export async function open(page, typed) {
  await sees(page, "#count", /document|matches/);
  await page.getByRole("combobox").fill(typed);
  await page.keyboard.press("Enter");
}

export async function until(holds) {
  for (const end = Date.now() + PATIENCE_MS; !(await holds()); await sleep(100)) assert.ok(Date.now() < end, `never: ${holds}`);
}

/** Time for something that must not happen to happen. A slow machine can hide it, but cannot fail the test. */
export const linger = () => sleep(1200);

/** What axe can check of WCAG and good practice, in light and in dark. */
export async function assertAccessible(page) {
  await page.evaluate(axe.source);
  for (const colorScheme of ["dark", "light"]) {
    await page.emulateMedia({ colorScheme });
    // A PDF's own text is unseen on purpose, over its picture.
    const { violations } = await page.evaluate(() => axe.run({ exclude: [".sheet.pdf span"] }, { preload: false }));
    assert.deepEqual(violations.flatMap(({ id, nodes }) => nodes.map(({ html }) => `${colorScheme} ${id} ${html}`)), []);
  }
}
