// A clerk who writes in two collections and in everybody's. Nothing of one gets into another.

import assert from "node:assert/strict";
import { createPrivateKey } from "node:crypto";
import { cpSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { assertAccessible, click, fill, lists, sees, settled, texts, until } from "./support/browser.js";
import { choose, clerk, colleague, find, holdFiles } from "./support/clerk.js";
import { run } from "./support/library.js";
import { suite } from "./support/suite.js";

const { library, proxy, enter } = await suite({}, ["--settling-ms", "0", "--collections", "Housing"]);
// `up` lets people keep their keys, so this makes one person a writer of both.
await library.restart((home) => cpSync(join(home, "writer-Housing.toml"), join(home, "writer-Family.toml")), ["--collections", "Family"]);
const { address } = await library.room("writer-Housing");
const [{ file }, dan] = [clerk(library, enter), colleague(address)];
const [HOUSING, FAMILY] = [{ collection: "Housing" }, { collection: "Family" }];
await dan.put("advice.txt", "Everybody's advice.");
await dan.put("advice.txt", "Housing's advice.", HOUSING);
await dan.put("advice.txt", "Family's advice.", { ...FAMILY, title: "On custody" });
// Enough for a checkpoint. A new device would otherwise know those details from the commits that it reads.
await library.command("put", ...Array.from({ length: 200 }, (_, at) => file(`filler/${at}.txt`, "text")));
await dan.put("last.txt", "text");

async function switchTo(page, title) {
  await page.select("#collection", title);
  await sees(page, "#audience", `go to ${title || "Everybody’s"}`);
}

async function filingIn(title, at = address) {
  const page = await enter(at, { isNew: true });
  await sees(page, "#count", "in the library");
  await click(page, "Add or delete");
  if (title !== undefined) await switchTo(page, title);
  return page;
}

/** Holds back the library's replies, or those of one kind, until the result is called. */
function holdReplies(only) {
  let release;
  const released = new Promise((resolve) => (release = resolve));
  proxy.meddle = ({ request, kind }) => (request && (!only || kind === only) ? released : undefined);
  return release;
}

test("after a reload nothing is added until a collection has been chosen, and the device has kept none", async () => {
  const [page, paths] = [await filingIn("Housing"), [1, 2, 3, 4, 5, 6].map((number) => file(`lease-${number}.txt`, `Lease ${number}.`))];
  await choose(page, "Choose files", paths.slice(0, 2));
  await sees(page, "#batch-count", "2 of 2 changes acknowledged");
  await holdFiles(page);
  await choose(page, "Choose files", paths.slice(2));
  await sees(page, "#batch-count", "2 of 6");
  await page.removeAllListeners("dialog").on("dialog", (dialog) => dialog.accept().catch(() => {})).reload();
  await sees(page, "#abandoned", "4 changes not acknowledged");
  assert.doesNotMatch(await page.evaluate(() => JSON.stringify([location.href, history.state, sessionStorage, localStorage])), /Housing/);
  assert.deepEqual(await page.evaluate(() => indexedDB.databases()), []);

  await click(page, "Add or delete");
  await choose(page, "Choose files", paths);
  await sees(page, "#placing", "Add to which collection?");
  assert.ok(await page.$eval("#placing-yes", ({ disabled }) => disabled));
  await assertAccessible(page);
  await page.select("#placing-collection", "Housing");
  await click(page, "Add to Housing");
  await sees(page, "#batch-count", "6 of 6 changes acknowledged");
  await sees(page, "#writes li", /lease-1\.txt in Housing.*Already there/);
  await sees(page, "#audience", "go to Housing");
  assert.deepEqual([await dan.get("lease-6.txt", HOUSING), `${await library.command("ls", "lease")}`], ["Lease 6.", ""]);
});

test("a writer who is in no collection, or no longer, is told that everybody will read a file before it is sent", async () => {
  const page = await filingIn(undefined, library.page("writer"));
  await choose(page, "Choose files", [file("privileged.txt", "Settle.")]);
  await sees(page, "#placing", /member of no other collection.*every reader can read them/);
  await click(page, "Cancel");
  await sees(page, "#writes li", "Not stored: no collection was chosen");
  await choose(page, "Choose files", [file("notice.txt", "Closed on Friday.")]);
  await click(page, "Add to Everybody’s");
  await sees(page, "#writes li", /notice\.txt in Everybody’s.*Added/);
  assert.equal(await dan.get("privileged.txt"), null);
  await page.evaluate(() => void (location.hash = "#document=advice.txt&collection=Housing"));
  await sees(page, ".notice", "You are not a member of Housing");
});

test("answering where a file goes does not make a colleague's version one that she has seen", async () => {
  await dan.put("roster.txt", "the first");
  const page = await filingIn();
  await find(page, "roster");
  await sees(page, "#changeable", "roster.txt");
  await dan.put("roster.txt", "Dan's own", { title: "His" });
  await click(page, "Status");
  await click(page, "Add or delete");
  await sees(page, "#changeable", "His (roster.txt)");
  await choose(page, "Choose files", [file("roster-2.txt", "Another.")]);
  await sees(page, "#placing");
  await page.select("#placing-collection", "");
  await click(page, "Add to Everybody’s");
  await sees(page, "#changeable", "roster-2.txt");
  await click(page, "Delete roster.txt");
  await click(page, "Delete", "#confirm button");
  await sees(page, "#writes li", "Not deleted: it has been changed since you looked");
  assert.equal(await dan.get("roster.txt"), "Dan's own");
});

test("everybody's document is not replaced before a collection has been chosen", async () => {
  const page = await filingIn();
  await find(page, "advice");
  await choose(page, "Replace advice.txt", [file("privileged.txt", "Settle.")]);
  await sees(page, "#placing");
  await page.select("#placing-collection", "Housing");
  await click(page, "Add to Housing");
  await sees(page, "#writes li", "Not replaced: that one is in Everybody’s");
  await sees(page, "#changeable", "advice.txt in Housing");
  assert.deepEqual([await dan.get("advice.txt"), await dan.get("advice.txt", HOUSING)], ["Everybody's advice.", "Housing's advice."]);
});

test("a name that is taken is not replaced unasked, although another collection is chosen while it is looked up", async () => {
  await dan.put("exhibit.txt", "the first", HOUSING);
  const page = await filingIn("Housing");
  const [releaseFiles, releaseReplies] = [await holdFiles(page), holdReplies()];
  await choose(page, "Choose files", [file("exhibit.txt", "the other")]);
  await sees(page, "#writes li", "exhibit.txt in Housing");
  await switchTo(page, "Family");
  releaseReplies();
  await until(() => page.evaluate(() => window.isReading));
  await switchTo(page, "Housing");
  await releaseFiles();
  await sees(page, "#writes li", "this name is taken");
  assert.equal(await dan.get("exhibit.txt", HOUSING), "the first");

  await switchTo(page, "Family");
  await click(page, "Replace it");
  await sees(page, "#writes li", "Replaced. Acknowledged");
  assert.deepEqual([await dan.get("exhibit.txt", HOUSING), await dan.get("exhibit.txt", FAMILY)], ["the other", null]);
});

test("changes finish in their own collection after another is chosen", async () => {
  await dan.put("order.txt", "the first", HOUSING);
  const page = await filingIn("Housing");
  const release = await holdFiles(page);
  await find(page, "order");
  await choose(page, "Replace order.txt", [file("new.html", "<p>the second")]);
  await sees(page, "#replacing", "order.txt in Housing for the members of Housing");
  await click(page, "Replace");
  await choose(page, "Choose files", [1, 2, 3, 4, 5].map((number) => file(`rent-${number}.txt`, `Rent ${number}.`)));
  await sees(page, "#batch-count", "0 of 6");
  await switchTo(page, "");
  await release();
  await sees(page, "#batch-count", /^7 of 7 changes acknowledged$/);
  const held = (where) => Promise.all(["order.txt", "order.html", "rent-5.txt"].map((name) => dan.get(name, where)));
  assert.deepEqual([await held(HOUSING), await held()], [[null, "<p>the second", "Rent 5."], [null, null, null]]);
});

test("a link opens its document with its title, and a namesake that is to be deleted is told from it", async () => {
  const page = await enter(`${address}#document=advice.txt&collection=Family`, { isNew: true });
  await sees(page, ".sheet", "Family's advice.");
  assert.deepEqual(await texts(page, "#title, #caution"), ["On custody"]);
  await sees(page, "#details", "In Family");
  await click(page, "Add or delete");
  await find(page, "advice");
  await sees(page, "#changeable li", "advice.txt in Everybody’s");
  await click(page, "Delete advice.txt");
  await sees(page, "#confirm", /advice\.txt in Everybody’s will be gone.*not the document that you have open, which is in Family/);
});

test("a link sends the same whichever collection it leads into, and whatever is there", async () => {
  const [page, records] = [await enter(address, { isNew: true }), []];
  await settled(page);
  for (const [link, shown] of [
    // The first opening of a visit may have more to ask.
    ["advice.txt&collection=Housing", "Housing's advice"],
    ["advice.txt", "Everybody's advice"],
    ["advice.txt&collection=Family", "Family's advice"],
    ["absent.txt&collection=Family", "not in the library"],
    ["advice.txt&collection=Other", "not a member of Other"],
  ]) {
    const follow = () => page.evaluate((link) => void (location.hash = `#document=${link}`), link).then(() => sees(page, "#sheets", shown));
    records.push((await proxy.during(follow)).filter(({ isRetrieval }) => isRetrieval).map(({ body }) => body.length));
  }
  assert.ok(records[1].length > 0);
  assert.deepEqual(records.slice(2), Array(3).fill(records[1]));
});

test("a form that opens after another collection has been chosen shows and saves its own row's document", async () => {
  await dan.put("intake.txt", "A blank form.");
  await dan.put("intake.txt", "A filled form.", { ...FAMILY, title: "Custody of A.", custom: "Client: Ortiz" });
  const page = await filingIn("");
  await find(page, "intake");
  await click(page, "Correct intake.txt");
  await sees(page, "#correcting");
  await fill(page, "#correct-title", "Blank");
  // A writer gives up on a librarian whose status is 1.5 s late, but waits for a receipt.
  const release = holdReplies("Write");
  await click(page, "Save");
  await sees(page, "#writes li", "Waiting for the servers");
  await click(page, "Correct intake.txt");
  await switchTo(page, "Family");
  release();
  await sees(page, "#correcting-name", "intake.txt in Everybody’s");
  await fill(page, "#correct-docket", "1-1");
  await click(page, "Save for every reader");
  await sees(page, "#batch-count", /^2 of 2 changes acknowledged$/);
  const { title, docket, custom } = await dan.details("intake.txt");
  assert.deepEqual([title, docket, custom, (await dan.details("intake.txt", FAMILY)).docket], ["Blank", "1-1", undefined, undefined]);
});

test("only the documents that can be changed are counted, and the others are hinted at", async () => {
  await library.command("put", ...[1, 2, 3, 4, 5, 6, 7].map((number) => file(`hazel-${number}.txt`, "text")));
  await dan.put("hazel-8.txt", "text", FAMILY);
  const page = await filingIn("Family");
  await find(page, "hazel");
  await sees(page, "#change-count", "1 document found in Family. Some in Everybody’s match");
  assert.deepEqual(await texts(page, "#changeable .name, #change-more"), ["hazel-8.txt in Family"]);
  await switchTo(page, "Housing");
  await sees(page, "#change-count", /Nothing matches.* in Housing\. Some in Everybody’s match/);
});

test("an export's history and collections are left out when the rest of it is added", async () => {
  const page = await filingIn("");
  const paths = ["documents/public.txt", "history/cover.jsonl.sha256", "history/versions/7", "collections/1-Housing/documents/a.txt", "collections/1-Housing/index.jsonl.sha256", "moved/.lanternfold-export", "moved/documents/b.txt"];
  await page.evaluate((paths) => {
    const chosen = new DataTransfer();
    for (const path of paths) chosen.items.add(new File(["text"], path));
    Object.assign(document.getElementById("files"), { files: chosen.files }).dispatchEvent(new Event("change"));
  }, paths);
  await sees(page, "#batch-count", /^1 of 1 change acknowledged$/);
  await sees(page, "#writes li", /documents\/public\.txt in Everybody’s.*Added/);
  await sees(page, "#writes li", "Left out: an export’s history or collections");
});

test("only the help of a command that takes a collection offers one", async () => {
  const offers = async (...command) => (await run(process.env.LANTERNFOLD, [...command, "--help"])).stdout.includes("--collection <");
  assert.deepEqual([await offers("put"), await offers("open"), await offers("tenant", "sign")], [true, false, false]);
});

test("a member who is removed is not told that files go there, and still finds what is new for everybody", async () => {
  const [page, tenant] = [await filingIn("Family"), join(library.dir, "tenant")];
  cpSync(join(library.home, "tenant.toml"), join(tenant, "tenant.toml"));
  for (const name of ["roster", "published/roster-1"]) cpSync(join(library.home, "nodes/relay-00/roster"), join(tenant, name));
  const [, seed] = /secret.key = "(\w+)"/.exec(readFileSync(join(library.home, "writer-Family.toml"), "utf8"));
  const secret = createPrivateKey({ key: Buffer.from(`302e020100300506032b657004220420${seed}`, "hex"), format: "der", type: "pkcs8" });
  const key = Buffer.from(secret.export({ format: "jwk" }).x, "base64url").toString("hex");
  await run(process.env.LANTERNFOLD, ["tenant", "--dir", tenant, "collection", "remove", "Family", key, "--profile", join(library.home, "admin.toml"), "--state", join(library.dir, "admin")]);
  await library.put("public-ruling.txt", "For everybody.");
  await click(page, "Status");
  await click(page, "Add or delete");
  await sees(page, "#audience", "No file can be added to Family");
  await click(page, "Library");
  await lists(page, "public-ruling", "public-ruling.txt");
});
