// An answer to one of the page's questions takes effect at once, and nothing that follows from it overrules a later click.

import assert from "node:assert/strict";
import { test } from "node:test";
import { click, fill, sees, texts, until } from "./support/browser.js";
import { choose, clerk, holdFiles } from "./support/clerk.js";
import { suite } from "./support/suite.js";

const { library, enter } = await suite({}, ["--settling-ms", "0"]);
const { stored, detailsOf, file, enterToChange } = clerk(library, enter);
const assertReading = async (page) => assert.deepEqual(await texts(page, "#views [aria-current]"), ["Library"]);
const acknowledges = (page, changes) =>
  until(() => page.$eval("#batch-count", ({ textContent }, changes) => textContent.startsWith(`${changes} of ${changes} `), changes));

/** A browser tells of a closed dialog when it next draws, which a busy device puts off. Here it is when the result is called. */
async function holdClosings(page) {
  await page.evaluate(() => {
    window.closings = [];
    window.hold = (event) => (event.stopImmediatePropagation(), window.closings.push(event.target));
    addEventListener("close", window.hold, true);
  });
  return async () => {
    await until(() => page.evaluate(() => window.closings.length > 0));
    await page.evaluate(() => {
      removeEventListener("close", window.hold, true);
      for (const dialog of window.closings) dialog.dispatchEvent(new Event("close"));
    });
  };
}

async function retitle(page, name, title) {
  await click(page, `Correct ${name}`);
  await fill(page, "#correct-title", title);
}

for (const [name, answer] of Object.entries({
  "saved.txt": async (page) => (await retitle(page, "saved.txt", "Elm v. Ash"), click(page, "Save")),
  "deleted.txt": async (page) => (await click(page, "Delete deleted.txt"), page.click("#confirm-yes")),
})) {
  test(`a clerk who answers a question and turns to the library stays there: ${name}`, async () => {
    const page = await enterToChange(name);
    const release = await holdClosings(page);
    await answer(page);
    await click(page, "Library");
    await release();
    await acknowledges(page, 1);
    await assertReading(page);
  });
}

test("the closing of one form is not taken for the next one's answer", async () => {
  const page = await enterToChange("twice.txt");
  const release = await holdClosings(page);
  await retitle(page, "twice.txt", "Not wanted");
  await click(page, "Cancel");
  await retitle(page, "twice.txt", "Oak v. Lime");
  await release();
  await click(page, "Save");
  await sees(page, "#batch-count", "1 of 1 change acknowledged");
  assert.equal((await detailsOf("twice.txt")).title, "Oak v. Lime");
});

test("a replacement under another ending deletes the old file without taking the clerk from the library", async () => {
  const page = await enterToChange("former.txt");
  const release = await holdFiles(page);
  await choose(page, "Replace former.txt", [file("newer.md", "the second")]);
  await page.click("#replacing-yes");
  await sees(page, "#batch-count", "0 of 1");
  await click(page, "Library");
  await release();
  await acknowledges(page, 2);
  await assertReading(page);
  assert.equal(await stored("former.md"), "the second");
});
