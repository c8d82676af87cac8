// The page changes only what its clerk was shown, and says truly what became of each change.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertAccessible, click, fill, sees, texts } from "./support/browser.js";
import { choose, clerk, colleague, find } from "./support/clerk.js";
import { suite } from "./support/suite.js";

const { library, proxy, enter } = await suite({}, ["--settling-ms", "0"]);
const { file } = clerk(library, enter);
const dan = colleague((await library.room("writer")).address);
/** `Unavailable("no")`, as a front passes it on. */
const REFUSAL = Buffer.from([2, 4, 0, 0, 0, 10, 2, ...Buffer.from("no")]);

/** On a new device, so that the first list that it shows is the newest. */
async function claraFinds(typed) {
  const page = await enter(library.page("writer"), { isNew: true });
  await sees(page, "#count", "in the library");
  await click(page, "Add or delete");
  await find(page, typed);
  await sees(page, "#changeable", typed);
  return page;
}

async function replace(page, name, path) {
  await choose(page, `Replace ${name}`, [path]);
  await sees(page, "#replacing");
  await click(page, "Replace");
}

async function correct(page, name, typed) {
  await click(page, `Correct ${name}`);
  await sees(page, "#correcting");
  for (const [field, text] of Object.entries(typed)) await fill(page, `#correct-${field}`, text);
}

test("a row that looks the same after a refresh does not replace or delete a colleague's version", async () => {
  const names = ["plea-1.txt", "plea-2.txt"];
  for (const name of names) await dan.put(name, "the first");
  const page = await claraFinds("plea");
  for (const name of [...names, "plea-3.txt"]) await dan.put(name, "Dan's own");
  await click(page, "Status");
  await click(page, "Add or delete");
  await sees(page, "#changeable", "plea-3.txt");

  await replace(page, names[0], file("mine.txt", "Clara's"));
  await sees(page, "#writes li", "Not stored: it has been changed since you looked");
  await click(page, `Delete ${names[1]}`);
  await click(page, "Delete");
  await sees(page, "#writes li", "Not deleted: it has been changed since you looked");
  for (const name of names) assert.equal(await dan.get(name), "Dan's own");
  await click(page, "Delete it");
  await click(page, "Delete");
  await sees(page, "#writes li", "Deleted. Acknowledged");
});

test("Back to the form keeps what a colleague has saved beside what was typed", async () => {
  await dan.put("motion.txt", "A motion.", { custom: "Office: North" });
  const page = await claraFinds("motion.txt");
  await correct(page, "motion.txt", { title: "Ortiz v. Quill", court: "Hers", custom: "Matter: 24-117" });
  await dan.put("motion.txt", "A motion.", { docket: "24-9", court: "His", custom: "Office: North; Client: Ortiz" });
  await click(page, "Save");
  await click(page, "Back to the form");
  await sees(page, "#correct-court-note", "The library now has: His");
  await assertAccessible(page);
  await click(page, "Save");
  await sees(page, "#writes li", "Corrected. Acknowledged");
  const { title, docket, court, custom } = await dan.details("motion.txt");
  assert.deepEqual([title, docket, court, custom], ["Ortiz v. Quill", "24-9", "Hers", ["Matter: 24-117", "Client: Ortiz"]]);
});

test("Replace it asks about the details, and replaces only the file that its row describes", async () => {
  await dan.put("memo.txt", "the original", { title: "Advice", custom: "Client: Ortiz" });
  const page = await claraFinds("memo.txt");
  await choose(page, "Choose files", [file("a/memo.txt", "one"), file("b/memo.txt", "another")]);
  await sees(page, "#batch-count", "2 to look at");
  for (const outcome of ["Replaced. Acknowledged", /changed since you looked, and is now “Advice”, of 3 bytes/]) {
    await click(page, "Replace it");
    await sees(page, "#replacing", "dropped: Advice · Client: Ortiz");
    await page.click("#replacing-keep");
    await click(page, "Replace");
    await sees(page, "#writes li", outcome);
  }
  assert.deepEqual([await dan.get("memo.txt"), (await dan.details("memo.txt")).custom], ["one", ["Client: Ortiz"]]);
});

test("a change of a document that has been deleted gets no tick, and Store it takes only a name that is free", async () => {
  await dan.put("gone.txt", "the first");
  const page = await claraFinds("gone.txt");
  await correct(page, "gone.txt", { title: "Too late" });
  await dan.delete("gone.txt");
  await click(page, "Save");
  await sees(page, "#writes li", "Not corrected: it has been deleted.");
  await sees(page, "#batch-count", "0 of 1 change acknowledged");

  await dan.put("back.txt", "the first");
  const other = await claraFinds("back.txt");
  await choose(other, "Replace back.txt", [file("mine.txt", "Clara's")]);
  await sees(other, "#replacing");
  await dan.delete("back.txt");
  await click(other, "Replace");
  await sees(other, "#writes li", "Not stored: it has been deleted.");
  await dan.put("back.txt", "Dan's own");
  await click(other, "Store it");
  await sees(other, "#writes li", "this name is taken");
  assert.equal(await dan.get("back.txt"), "Dan's own");
});

test("a file of another kind is not stored if the document that it replaces has changed", async () => {
  await dan.put("brief.txt", "the first");
  const page = await claraFinds("brief.txt");
  await dan.put("brief.txt", "Dan's own");
  await replace(page, "brief.txt", file("mine.html", "<p>Clara's"));
  await sees(page, "#writes li", "Not stored: brief.txt has been changed since you looked");
  assert.deepEqual([await dan.get("brief.txt"), await dan.get("brief.html")], ["Dan's own", null]);
  await click(page, "Replace it");
  await sees(page, "#batch-count", /^2 of 2 changes acknowledged$/);
  assert.deepEqual([await dan.get("brief.txt"), await dan.get("brief.html")], [null, "<p>Clara's"]);
});

test("a replacement or a correction whose receipt was lost is recognised when it is sent again", async () => {
  await dan.put("cut.txt", "the first");
  const page = await claraFinds("cut.txt");
  for (const [change, outcome] of [
    [() => replace(page, "cut.txt", file("mine.txt", "Clara's")), "✓ Already there, byte for byte"],
    [() => correct(page, "cut.txt", { title: "Hers" }).then(() => click(page, "Save")), "✓ Already corrected"],
  ]) {
    proxy.meddle = ({ kind }) => (kind === "Write" ? REFUSAL : undefined);
    await change();
    await sees(page, "#writes li", "may or may not have been");
    proxy.meddle = undefined;
    await click(page, "Send it again");
    await sees(page, "#writes li", outcome);
  }
  assert.deepEqual(await texts(page, "#writes button"), []);
});

test("a file that waits to be sent again is warned of before a reload, and after it", async () => {
  await dan.put("waiting.txt", "the first");
  const page = await claraFinds("waiting.txt");
  proxy.meddle = ({ kind }) => (kind === "Write" ? REFUSAL : undefined);
  await choose(page, "Choose files", [file("unsent.txt", "Clara's")]);
  await sees(page, "#batch-count", "1 to look at");
  proxy.meddle = undefined;
  assert.equal(await page.evaluate(() => dispatchEvent(new Event("beforeunload", { cancelable: true }))), false);
  await page.removeAllListeners("dialog").on("dialog", (dialog) => dialog.accept().catch(() => {})).reload();
  await sees(page, "#abandoned", "1 change not acknowledged");
});
