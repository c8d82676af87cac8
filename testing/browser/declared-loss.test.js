// A page that has read what the tenant then declares lost.

import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { click, isFirefox, open, sees, settled } from "./support/browser.js";
import { run } from "./support/library.js";
import { suite } from "./support/suite.js";

const { library, enter } = await suite({ "ruling.txt": "The old version." });

async function declareLoss() {
  const tenant = join(library.dir, "tenant");
  cpSync(join(library.home, "tenant.toml"), join(tenant, "tenant.toml"));
  for (const file of ["roster", "published/roster-1"]) cpSync(join(library.home, "nodes/relay-00/roster"), join(tenant, file));
  await run(process.env.LANTERNFOLD, ["tenant", "--dir", tenant, "declare-loss"]);
}

test("the person is told at each visit, and reads the older version only after accepting", async (t) => {
  const backup = join(library.dir, "backup");
  await library.restart((home) => cpSync(home, backup, { recursive: true }));
  await library.put("ruling.txt", "The corrected version.");
  assert.match(String(await library.command("get", "ruling.txt")), /corrected/);
  await library.restart((home) => (rmSync(home, { recursive: true }), cpSync(backup, home, { recursive: true })));
  await declareLoss();

  const room = await library.room("writer", { state: "command-line" });
  t.after(room.stop);
  const page = await enter(room.address);
  await sees(page, "#loss", "newest changes were lost");
  await page.reload();
  await sees(page, "#loss", "newest changes were lost");
  assert.equal((await (await fetch(`${room.address}v1/document?name=ruling.txt`)).json()).error, "loss");

  await Promise.all([page.waitForNavigation(), click(page, "Accept, and go on")]);
  await settled(page);
  await open(page, "ruling");
  await sees(page, ".sheet", "The old version.");
  assert.ok(await page.$eval("#loss", (notice) => notice.hidden));
  assert.match(String(await library.command("get", "ruling.txt")), /old version/);
});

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
