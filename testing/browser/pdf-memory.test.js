// What a PDF can make the page's worker hold. That worker runs here under Node, where its memory can be weighed.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { nestedArraysPdf } from "./support/documents.js";

const web = join(import.meta.dirname, "../../web");

// Node 20 lacks these.
globalThis.DOMMatrix ??= class {};
Promise.withResolvers ??= (made = {}) => Object.assign(made, { promise: new Promise((resolve, reject) => Object.assign(made, { resolve, reject })) });

/** Has the worker that the page ships open a PDF and its first page. Resolves to whether it gave that up. */
async function isGivenUp(bytes) {
  const packed = readFileSync(join(process.env.LANTERNFOLD_PAGE || join(web, "room/dist"), "viewer.bin"));
  const start = 4 + packed.readUInt32LE();
  const [[, length]] = JSON.parse(packed.subarray(4, start));
  let saidSo = false;
  globalThis.postMessage = (message) => (saidSo ||= message === "too large");
  await import(`data:text/javascript;base64,${packed.subarray(start, start + length).toString("base64")}`);
  const { getDocument } = await import(join(web, "node_modules/pdfjs-dist/legacy/build/pdf.mjs"));
  const opening = getDocument({ data: new Uint8Array(bytes), verbosity: 0 }).promise;
  globalThis.page = await opening.then((pdf) => pdf.getPage(1)).catch((error) => assert.ok(saidSo, error));
  return saidSo;
}

test("a PDF that is not given up takes no more than a small device's tab may have", { todo: "bug 25" }, async () => {
  if (await isGivenUp(nestedArraysPdf(3e6))) return;
  const megabytes = process.memoryUsage().heapUsed >> 20;
  assert.ok(megabytes <= 256, `it took ${megabytes} MB`);
});
