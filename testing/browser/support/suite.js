// What each test file shares: one library, and one browser behind one proxy.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, afterEach } from "node:test";
import { launch, linger, visit } from "./browser.js";
import { Library } from "./library.js";
import { Proxy } from "./proxy.js";

export async function suite(documents, options) {
  const library = await Library.holding(documents, options);
  const proxy = await Proxy.start();
  const browser = await launch(join(library.dir, "browser"), { proxy });
  const [pages, contexts] = [[], []];
  afterEach(async () => {
    proxy.meddle = proxy.holdUp = undefined;
    const surprises = pages.flatMap((page) => page.surprises);
    for (const page of pages.splice(0)) if (!page.isClosed()) await page.close();
    for (const context of contexts.splice(0)) await context.close();
    assert.deepEqual(surprises, []);
  });
  after(async () => {
    await browser.close();
    proxy.stop();
    await library.stop();
  });
  return {
    library,
    browser,
    proxy,
    /** Every page is checked for surprises when its test ends. With `isNew`, it starts from empty storage. */
    async enter(address = library.page("reader"), { isNew = false, ...options } = {}) {
      if (isNew) contexts.push(await browser.createBrowserContext());
      pages.push(await visit(isNew ? contexts.at(-1) : browser, address, options));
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
