// What a clerk does in the page, and how a test sees what came of it.

import assert from "node:assert/strict";
import { mkdirSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { click, sees } from "./browser.js";

export async function choose(page, label, paths) {
  const chooser = page.waitForFileChooser();
  await page.evaluate(() => {});
  await click(page, label);
  await (await chooser).accept(paths);
}

/** Looks for a document to change. In one go, since each keystroke may find other documents. */
export const find = (page, typed) =>
  page.$eval("#change-query", (field, value) => Object.assign(field, { value }).dispatchEvent(new Event("input")), typed);

/** Keeps the page from reading any file, and so from sending it, until the result is called. */
export async function holdFiles(page) {
  await page.evaluate(() => {
    const released = new Promise((release) => (window.release = release));
    File.prototype.arrayBuffer = function () {
      window.isReading = true;
      return released.then(() => Blob.prototype.arrayBuffer.call(this));
    };
  });
  return () => page.evaluate(() => window.release());
}

/** Another clerk, at the API of the room at `address`. `more` has further parameters, such as `collection`. */
export function colleague(address) {
  const call = (name, more, init) => fetch(new URL(`v1/document?${new URLSearchParams({ name, ...more })}`, address), init);
  const succeeds = async (reply) => assert.ok(reply.ok, await reply.text());
  const placed = (more) => ({ everybody: !more?.collection, ...more });
  return {
    put: (name, body, more) => call(name, placed(more), { method: "PUT", body }).then(succeeds),
    delete: (name, more) => call(name, placed(more), { method: "DELETE" }).then(succeeds),
    /** Its text, or `null` if there is no such document. */
    get: (name, more) => call(name, more).then((reply) => (reply.status === 404 ? null : reply.text())),
    async details(name, more) {
      await fetch(new URL("v1/refresh", address), { method: "POST" }).then(succeeds);
      const { documents } = await (await fetch(new URL(`v1/search?${new URLSearchParams({ q: name, ...more })}`, address))).json();
      return documents.find((one) => one.name === name && Boolean(one.in_collection) === Boolean(more?.collection));
    },
  };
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
    await find(page, name);
    return page;
  }

  return { stored, detailsOf, file, enterToWrite, enterToChange };
}
