// The page changes only what its clerk was shown, and says truly what became of each change.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { assertAccessible, click, fill, open, sees, texts, until } from "./support/browser.js";
import { choose, clerk, colleague, find, holdFiles } from "./support/clerk.js";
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

test("a move takes no name that a colleague's document has, and the form comes back for another", async () => {
  await dan.put("motion.txt", "To be filed");
  await dan.put("filed/taken.txt", "Dan's own");
  const page = await claraFinds("motion");
  await click(page, "Move motion.txt");
  await sees(page, "#moving", "keeps its details and its history");
  await assertAccessible(page);
  await fill(page, "#moving-name", "filed/taken.txt");
  await click(page, "Move");
  await sees(page, "#writes li", "Not moved: a document has the new name already");
  await click(page, "Back to the form");
  await fill(page, "#moving-name", "filed/");
  await click(page, "Move");
  await sees(page, "#writes li", "Moved to filed/motion.txt. Acknowledged");
  assert.deepEqual([await dan.get("filed/motion.txt"), await dan.get("filed/taken.txt")], ["To be filed", "Dan's own"]);
});

/** Opens a document in the Library. Its list may be older than the text that is `shown`. */
async function read(page, name, shown) {
  await click(page, "Library");
  await open(page, name);
  await sees(page, ".sheet", shown);
}

/** With a list that is as new as the library. */
async function findAfresh(page, name) {
  await dan.put(`${name}-sign`, `${Math.random()}`, { title: `Sign ${++signs}.` });
  await click(page, "Status");
  await click(page, "Add or delete");
  await find(page, name);
  await sees(page, "#changeable", `Sign ${signs}.`);
  await find(page, name);
}
let signs = 0;
const newest = (page, outcome) => sees(page, "#writes li:first-child", outcome);

test("a colleague's version is not replaced, deleted or renamed by whoever last opened an earlier one", async () => {
  await dan.put("offer.txt", "the first");
  const page = await claraFinds("offer.txt");
  await read(page, "offer.txt", "the first");
  await dan.put("offer.txt", "Dan's own");
  await findAfresh(page, "offer");
  const [hers, refused] = [file("offer.txt", "Clara's"), "has been changed since you looked at it in the Library"];
  const changes = [
    () => replace(page, "offer.txt", hers),
    () => replace(page, "offer.txt", file("offer.html", "<p>Clara's")),
    () => click(page, "Delete offer.txt").then(() => click(page, "Delete", "#confirm button")),
  ];
  const sent = await proxy.during(async () => {
    for (const [at, change] of changes.entries()) {
      await change();
      await sees(page, "#batch-count", `${at + 1} to look at`);
      await newest(page, refused);
    }
  });
  assert.deepEqual(sent.filter(({ kind }) => kind === "Write"), []);
  await choose(page, "Choose files", [hers]);
  await newest(page, "this name is taken");
  await click(page, "Replace it", "#writes li:first-child button");
  await newest(page, refused);
  assert.deepEqual([await dan.get("offer.txt"), await dan.get("offer.html")], ["Dan's own", null]);

  // Neither what she has now read nor her own changes stand in her way.
  await read(page, "offer.txt", "Dan's own");
  await click(page, "Add or delete");
  await correct(page, "offer.txt", { title: "Offer" });
  await click(page, "Save", "#correcting button");
  await newest(page, "Corrected. Acknowledged");
  for (const [at, text] of ["Clara's", "Clara's second"].entries()) {
    await replace(page, "offer.txt", file(`offer-${at}.txt`, text));
    await sees(page, "#batch-count", `${at + 2} of ${at + 6} changes acknowledged`);
    assert.equal(await dan.get("offer.txt"), text);
  }
});

test("that holds after a reload, and in another tab for a saved copy, though the device keeps only a snapshot's number", async () => {
  for (const name of ["terms.txt", "rider.txt", "annex.txt"]) await dan.put(name, "the first");
  const page = await claraFinds("annex.txt");
  await read(page, "terms.txt", "the first");
  await dan.put("terms.txt", "Dan's own");
  await read(page, "rider.txt", "the first");
  await sees(page, "#details", "rider.txt");
  await page.evaluate(() => void (HTMLAnchorElement.prototype.click = () => {}));
  await click(page, "Save");
  await dan.put("rider.txt", "Dan's own");
  const kept = await page.evaluate(() => [sessionStorage, localStorage].flatMap(Object.entries));
  assert.match(kept.filter(([key]) => !key.includes("credential")).join(";"), /^lanternfold opened \d+,\d+;lanternfold opened \d+,\d+$/);

  for (const name of ["terms.txt", "rider.txt"]) {
    // The second time it has only what a new tab would.
    if (name === "rider.txt") await page.evaluate(() => sessionStorage.clear());
    await page.goto("about:blank");
    await page.goto(library.page("writer"));
    await findAfresh(page, name.slice(0, 5));
    await replace(page, name, file("mine.txt", "Clara's"));
    await newest(page, "changed since you looked, if you opened or saved it before this page was loaded");
    assert.equal(await dan.get(name), "Dan's own");
  }
  await click(page, "Replace it");
  await newest(page, "Replaced. Acknowledged");
  await find(page, "annex");
  await replace(page, "annex.txt", file("mine.txt", "Clara's"));
  await sees(page, "#batch-count", "2 of 2 changes acknowledged");
});

test("who has opened and replaced a document does not replace a colleague's later version of it", async () => {
  await dan.put("bond.txt", "the first");
  const page = await claraFinds("bond.txt");
  await read(page, "bond.txt", "the first");
  await click(page, "Add or delete");
  await replace(page, "bond.txt", file("bond-1.txt", "Clara's"));
  await newest(page, "Replaced. Acknowledged");
  await dan.put("bond.txt", "Dan's own");
  await findAfresh(page, "bond");
  await replace(page, "bond.txt", file("bond-2.txt", "Clara's second"));
  await newest(page, "has been changed since you looked");
  assert.equal(await dan.get("bond.txt"), "Dan's own");
  await click(page, "Replace it");
  await newest(page, "Replaced. Acknowledged");
});

test("nor does she if she opened it only in an earlier visit, or if her first replacement changed its ending", async () => {
  for (const name of ["will.txt", "lease.txt"]) await dan.put(name, "the first");
  const page = await claraFinds("will.txt");
  await read(page, "will.txt", "the first");
  await page.goto("about:blank");
  await page.goto(library.page("writer"));
  await sees(page, "#count", "in the library");
  await read(page, "lease.txt", "the first");
  for (const [stem, ending, acknowledged] of [["will", "txt", 1], ["lease", "html", 3]]) {
    const name = `${stem}.${ending}`;
    await findAfresh(page, stem);
    await replace(page, `${stem}.txt`, file(`first.${ending}`, "<p>Clara's"));
    await sees(page, "#batch-count", `${acknowledged} of `);
    await dan.put(name, "<p>Dan's own");
    await findAfresh(page, stem);
    await replace(page, name, file(`second.${ending}`, "<p>Clara's second"));
    await newest(page, "has been changed since you looked");
    assert.equal(await dan.get(name), "<p>Dan's own");
  }
});

test("she is told that readers will be refused a long file", async () => {
  await dan.put("scan.txt", "the first");
  const page = await claraFinds("scan.txt");
  await choose(page, "Choose files", [file("long.txt", randomBytes(300_000).toString("base64"))]);
  await newest(page, /Added\. Acknowledged.*But readers will be refused this file/);
});

test("the tab keeps the same snapshot for its later changes whether or not an opening found anything", async () => {
  await dan.put("plea.txt", "A plea.");
  const kept = [];
  for (const [name, shown] of [["plea.txt", "A plea."], ["no-plea.txt", "not in the library"]]) {
    const page = await claraFinds("plea.txt");
    await page.evaluate((name) => void (location.hash = `#document=${name}`), name);
    await sees(page, "main", shown);
    const stored = await page.evaluate(() => Object.entries(sessionStorage));
    kept.push(stored.filter(([key]) => key.startsWith("lanternfold opened")).map(([, snapshot]) => snapshot));
  }
  assert.equal(kept[0].length, 1);
  assert.deepEqual(kept[1], kept[0]);
});

test("a deletion asks the same of the library whichever document was opened, in this visit and after a reload", async () => {
  for (const name of ["lien.txt", "deed.txt"]) await dan.put(name, `The ${name}`);
  const [pages, asked] = [[], []];
  for (const name of ["lien.txt", "deed.txt"]) {
    pages.push(await claraFinds(name));
    await read(pages.at(-1), name, `The ${name}`);
  }
  await dan.put("lien-2.txt", "later");
  for (const isReloaded of [false, true]) {
    for (const page of pages) {
      await page.bringToFront();
      if (isReloaded) await page.removeAllListeners("dialog").on("dialog", (dialog) => dialog.accept().catch(() => {})).reload();
      await click(page, "Status");
      await click(page, "Add or delete");
      await find(page, "lien");
      await sees(page, "#changeable", "lien-2.txt");
      await find(page, "lien.txt");
      // The call is kept from the worker that sends, so that the library stays as it is for the next.
      await page.evaluate(() => {
        const { postMessage } = MessagePort.prototype;
        MessagePort.prototype.postMessage = function (message, ...rest) {
          const call = /"lien\.txt".*"seen":\d+/.exec(JSON.stringify(message));
          call ? (window.asked = call[0]) : postMessage.call(this, message, ...rest);
        };
      });
      await click(page, "Delete lien.txt");
      await click(page, "Delete", "#confirm button");
      await until(() => page.evaluate(() => window.asked));
      asked.push(await page.evaluate(() => window.asked));
    }
  }
  assert.deepEqual([asked[0], asked[2]], [asked[1], asked[3]]);
  assert.notEqual(asked[0], asked[2]);
});

test("Back to the form does not make a colleague's file one that she has seen", async () => {
  await dan.put("writ.txt", "the first");
  const page = await claraFinds("writ.txt");
  await correct(page, "writ.txt", { title: "Hers" });
  await dan.put("writ.txt", "Dan's longer one");
  await click(page, "Save");
  await newest(page, "The file itself is new.");
  await click(page, "Back to the form");
  await click(page, "Save");
  await newest(page, "Corrected. Acknowledged");
  await replace(page, "writ.txt", file("mine.txt", "Clara's"));
  await newest(page, "Not stored: it has been changed since you looked");
  assert.equal(await dan.get("writ.txt"), "Dan's longer one");
});

test("a refusal is told in another view, and in the next visit until a writer has been there", async () => {
  await dan.put("elsewhere.txt", "the first");
  const page = await claraFinds("elsewhere.txt");
  const release = await holdFiles(page);
  await replace(page, "elsewhere.txt", file("mine.txt", "Clara's"));
  await click(page, "Library");
  await dan.put("elsewhere.txt", "Dan's own");
  await release();
  await sees(page, "#refused", "1 change of yours was not acknowledged");
  await assertAccessible(page);
  await click(page, "See why");
  await newest(page, "changed since you looked");
  assert.deepEqual(await texts(page, "#refused"), []);
  for (const [role, notices] of [["reader", [true]], ["writer", [true]], ["writer", []]]) {
    await page.goto("about:blank");
    await page.goto(library.page(role));
    await sees(page, "#health", "shares up");
    assert.deepEqual((await texts(page, "#abandoned")).map((text) => text.includes("1 change not")), notices);
  }
});

test("a file that was kept beside another is recognised when it is added again", async () => {
  await dan.put("twin.txt", "Dan's own");
  const [page, path] = [await claraFinds("twin.txt"), file("twin.txt", "Clara's")];
  await choose(page, "Choose files", [path]);
  await click(page, "Keep both");
  await newest(page, /twin \(2\)\.txt.*Added/);
  await choose(page, "Choose files", [path]);
  await newest(page, /twin \(2\)\.txt.*Already there/);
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
