// A page that has read what the tenant then declares lost.

import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { click, open, sees, settled } from "./support/browser.js";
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
