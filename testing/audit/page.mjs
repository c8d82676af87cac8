// The page in Chromium as one of the recorder's devices, with the same lines in and out as reader.mjs.
// It does what a person does, one thing at a time, and a document's bytes are those that "Save" writes.
import { createHash } from "node:crypto";
import { readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { click, launch, sees, texts, until, visit } from "../browser/support/browser.js";

const [address, folder] = process.argv.slice(2);
const browser = await launch(folder, { acceptInsecureCerts: true });
const page = await visit(browser, address);
await sees(page, "#count", /document|empty/);
// A scenario's network has only loopback, so the browser would call itself offline, and the page would blame that for an outage.
await page.evaluate(() => void Object.defineProperty(navigator, "onLine", { value: true }));

const NOTICES = [[/not in the library/, "not_found"], [/failed verification/, "verification"], [/long document/, "long"], [/cannot answer|busy|reached/i, "refused"]];
const WRITES = [[/Acknowledged at/, "ok"], [/Not stored/, "refused"], [/Not acknowledged|may or may not/, "unknown_outcome"]];
const judge = (table, text) => table.find(([pattern]) => pattern.test(text))?.[1];
const shown = async (selector) => (await texts(page, selector)).join(" ");

async function opened() {
  let result;
  await until(async () => {
    const [, snapshot] = (await shown("#verified")).match(/snapshot ([\d,]+)/) ?? [];
    if (snapshot) return (result = { outcome: "ok", snapshot: Number(snapshot.replaceAll(",", "")) });
    const message = await shown(".notice");
    if (judge(NOTICES, message)) return (result = { outcome: judge(NOTICES, message), message });
  }, () => shown("#reader"));
  return result;
}

async function save() {
  const saved = () => readdirSync(browser.downloads).filter((name) => !/\.crdownload$|^\./.test(name));
  await click(page, "Save");
  await until(() => saved().length && saved().length === readdirSync(browser.downloads).length);
  const file = join(browser.downloads, saved()[0]);
  const bytes = readFileSync(file);
  rmSync(file);
  return createHash("sha256").update(bytes).digest("hex");
}

async function get(name, slots) {
  if ((await texts(page, "#close")).length) await click(page, "Close the document");
  await sees(page, "#welcome");
  await page.evaluate((name) => location.replace(`#document=${encodeURIComponent(name)}`), name);
  let result = await opened();
  if (result.outcome === "long" && slots > 1) {
    const warning = await page.$(".notice");
    await click(page, "Get the whole document");
    await until(() => warning.evaluate((notice) => !notice.isConnected));
    result = await opened();
  }
  return result.outcome === "ok" ? { ...result, sha256: await save() } : result;
}

/** Only for a new name without a slash. */
async function put(name, body) {
  const file = join(folder, name);
  writeFileSync(file, Buffer.from(body, "base64"));
  await click(page, "Add or delete");
  await (await page.$("#files")).uploadFile(file);
  let message;
  await until(async () => judge(WRITES, (message = (await texts(page, "#writes li")).find((text) => text.includes(name)) ?? "")), () => message);
  await click(page, "Library");
  const [, snapshot] = message.match(/Acknowledged at snapshot ([\d,]+)/) ?? [];
  return { outcome: judge(WRITES, message), message, snapshot: snapshot && Number(snapshot.replaceAll(",", "")) };
}

console.log("open");
for await (const line of createInterface({ input: process.stdin })) {
  const { id, op, name, slots, body } = JSON.parse(line);
  let reply = await (op === "get" ? get(name, slots) : put(name, body)).catch(({ message }) => ({ outcome: "the page was not understood", message }));
  if (page.surprises.length) reply = { outcome: "an error in the page", message: page.surprises.splice(0).join() };
  console.log(JSON.stringify({ id, ...reply }));
}
await browser.close();
