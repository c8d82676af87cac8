import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { assertAccessible, open, sees } from "./support/browser.js";
import { PDF, RULINGS, TEXT } from "./support/documents.js";
import { suite } from "./support/suite.js";

const others = { "archive.zip": Buffer.from([80, 75, 3, 4, 0, 255]), "blank.txt": "", "old.txt": Buffer.from("Peña § 4", "latin1") };
const { library, enter } = await suite({ ...RULINGS, ...others });
const room = await library.room("reader");

test("search forgives word order, punctuation and typos", async () => {
  const page = await enter(room);
  await sees(page, "#count", "15 documents in the library");
  await assertAccessible(page);
  for (const typed of ["alder reyes", "Reyse vs. Adler Court", "20-418", "No. 20418"]) {
    await page.getByRole("combobox").fill("quagga");
    await sees(page, "#count", "No name matches");
    await page.getByRole("combobox").fill(typed);
    await sees(page, "[role=option]:first-child", "Reyes v. Alder Court Housing LLC");
  }
});

test("a PDF is drawn, can be read aloud and copied, and says where it was verified", async () => {
  const page = await enter(room);
  await open(page, "reyes");
  const picture = page.getByRole("group", { name: "Page 1 of 3" }).locator("img");
  const inked = await picture.evaluate(async (image) => {
    await image.decode();
    const canvas = new OffscreenCanvas(image.naturalWidth, image.naturalHeight).getContext("2d");
    canvas.drawImage(image, 0, 0);
    const { data } = canvas.getImageData(0, 0, image.naturalWidth, image.naturalHeight);
    return data.filter((value) => value < 128).length / data.length;
  });
  assert.ok(inked > 0.005 && inked < 0.2, `${inked} of the page is dark`);
  assert.match(await page.locator("#sheets").ariaSnapshot(), /hearing her defence\. We reverse\./);
  const copied = await page.evaluate(() => (getSelection().selectAllChildren(sheets), getSelection().toString()));
  assert.match(copied, /failed for most\s+of a winter/);

  const { snapshot } = await (await fetch(`${room.address}v1/status`)).json();
  await sees(page, "#seal", `Verified at snapshot ${snapshot}. No server can tell which document this was.`);
  await page.getByText("Why?").click();
  await sees(page, "#seal p", "Any four servers that compare notes see only noise");
  await sees(page, "#seal .for-tests", "this is a test library");
  await assertAccessible(page);
});

test("a text is shown exactly, page by page", async () => {
  const page = await enter(room);
  await open(page, "lindqvist");
  await sees(page, ".sheet", "So ordered");
  assert.deepEqual(await page.locator(".sheet").allTextContents(), RULINGS[TEXT].toString().split("\f"));
  await assertAccessible(page);
  await open(page, "old.txt");
  await sees(page, ".sheet", "Peña § 4");
});

test("any document can be saved, byte for byte, even one that cannot be shown", async () => {
  const page = await enter(room);
  for (const [name, shown] of [[PDF, "We reverse"], ["archive.zip", "cannot be shown here"], ["blank.txt", "is empty"]]) {
    await open(page, name);
    await sees(page, "#sheets", shown);
    const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Save" }).click()]);
    assert.equal(download.suggestedFilename(), name);
    assert.deepEqual(readFileSync(await download.path()), Buffer.from(RULINGS[name] ?? others[name]));
  }
});

test("the keyboard alone finds, opens, reaches and closes a document", async () => {
  const page = await enter(room);
  const focused = () => page.evaluate(() => document.activeElement.id);
  await page.keyboard.type("housing");
  await sees(page, "#count", "8 documents found");
  for (const key of ["ArrowDown", "ArrowDown", "ArrowUp"]) await page.keyboard.press(key);
  assert.equal(await page.getByRole("combobox").getAttribute("aria-activedescendant"), "result-1");
  const title = await page.locator("#result-1 .title").textContent();
  await page.keyboard.press("Enter");
  await sees(page, "#announcer", `${title} is open, verified at snapshot`);

  const stops = [];
  while (stops.length < 10 && stops.at(-1) !== "sheets") stops.push(await page.keyboard.press("Tab").then(focused));
  assert.ok(["save", "close", "sheets"].every((id) => stops.includes(id)), stops.join());
  await page.keyboard.press("/");
  assert.equal(await focused(), "query");
  await page.locator("#close").press("Enter");
  await sees(page, "#welcome", "No server learns");
  assert.equal(await focused(), "query");
});

test("a narrow window needs no sideways scrolling", async () => {
  const page = await enter(room);
  await page.setViewportSize({ width: 360, height: 700 });
  await open(page, "reyes");
  await page.locator(".sheet").first().scrollIntoViewIfNeeded();
  await page.locator(".sheet img").first().waitFor();
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
});

test("a room that has stopped says so", async () => {
  const shortLived = await library.room("reader");
  const page = await enter(shortLived);
  await sees(page, "#count", "15 documents");
  await shortLived.stop();
  await sees(page, "#banner", "The reading room has stopped");
});
