// What a clerk does in the page, and how a test sees what came of it.

import { mkdirSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { click, sees } from "./browser.js";

export async function choose(page, label, paths) {
  const chooser = page.waitForFileChooser();
  await page.evaluate(() => {});
  await click(page, label);
  await (await chooser).accept(paths);
}

export function clerk(library, enter) {
  const stored = async (name) => (await library.command("get", name)).toString();

  async function detailsOf(name) {
    const { documents } = JSON.parse(await library.command("search", name, "--json"));
    const { title, citations, docket, court, date, guessed } = documents.find((one) => one.name === name);
    return { title, citations, docket, court, date, guessed };
  }

  function file(name, contents) {
    const path = join(library.dir, "uploads", name);
    mkdirSync(dirname(path), { recursive: true });
    writeFileSync(path, contents);
    return path;
  }

  async function enterToWrite(address = library.page("writer")) {
    const page = await enter(address);
    await click(page, "Add or delete");
    return page;
  }

  /** A new device, so that the first list that it shows has the document. */
  async function enterToChange(name) {
    await library.put(name, "the first");
    const page = await enter(library.page("writer"), { isNew: true });
    await sees(page, "#count", "in the library");
    await click(page, "Add or delete");
    // In one go, since each keystroke may find other documents.
    await page.$eval("#change-query", (field, name) => Object.assign(field, { value: name }).dispatchEvent(new Event("input")), name);
    return page;
  }

  return { stored, detailsOf, file, enterToWrite, enterToChange };
}
