// A page that has read what the tenant then declares lost.

import { test } from "node:test";
import { isFirefox, sees } from "./support/browser.js";
import { suite } from "./support/suite.js";

const { library, enter } = await suite({ "ruling.txt": "The old version." });

// Firefox shows JSON in a viewer of its own, which has no storage.
test("a page is held to the head that it had stored in the format before", { skip: isFirefox }, async () => {
  const address = library.page("reader");
  const { library: key } = await (await fetch(new URL("config.json", address))).json();
  const page = await enter(new URL("config.json", address).href, { isNew: true });
  await page.evaluate(async (name) => {
    // Snapshot 100, a hash, roster 1, a key and a signature.
    const bytes = Uint8Array.of(100, ...new Uint8Array(32), 1, ...new Uint8Array(96));
    const opening = indexedDB.open(name, 1);
    opening.onupgradeneeded = () => {
      opening.result.createObjectStore("catalog");
      opening.result.createObjectStore("newest").put({ version: 100, bytes }, "head");
    };
    await new Promise((opened) => (opening.onsuccess = opened));
    opening.result.close();
  }, `lanternfold ${key}`);
  await page.goto(address);
  await sees(page, "#loss, #arrival", "snapshot 100, which this device has seen");
});
