// What each test file shares: one library and one browser.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, afterEach } from "node:test";
import { launch, linger, visit } from "./browser.js";
import { Library } from "./library.js";

export async function suite(documents, options) {
  const library = await Library.holding(documents, options);
  const browser = await launch(join(library.dir, "browser"));
  const pages = [];
  afterEach(async () => {
    for (const page of pages.splice(0)) {
      await page.close();
      assert.deepEqual(page.surprises, []);
    }
  });
  after(async () => {
    await browser.close();
    await library.stop();
  });
  return {
    library,
    browser,
    /** Every page is checked for surprises when its test ends. */
    async enter(room) {
      pages.push(await visit(browser, room));
      return pages.at(-1);
    },
    async retrievalsDuring(action) {
      const before = await library.retrievals();
      await action();
      await linger();
      return (await library.retrievals()) - before;
    },
  };
}
