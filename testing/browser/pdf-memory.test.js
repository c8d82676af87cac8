// What a PDF can make the page's worker hold. That worker runs here under Node, where its memory can be weighed.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { bombPdf, dictionariesPdf, nestedArraysPdf, rulingPdf, swellingPdfs } from "./support/documents.js";

const packed = readFileSync(join(process.env.LANTERNFOLD_PAGE || join(import.meta.dirname, "../../web/room/dist"), "viewer.bin"));
let end = 4 + packed.readUInt32LE();
const files = Object.fromEntries(JSON.parse(packed.subarray(4, end)).map(([name, bytes]) => [name, packed.subarray(end, (end += bytes))]));
const program = new WebAssembly.Module(files["viewer.wasm"]);
const PDFS = { ...swellingPdfs(), "bomb.pdf": bombPdf(), "dictionaries.pdf": dictionariesPdf(), "nested.pdf": nestedArraysPdf(3e6) };
const HONEST = rulingPdf("Reyes v. Alder", "20-418");

let answer, memory;
Object.assign(globalThis, { onmessage: null, postMessage: (given) => (answer = given) });
WebAssembly.Memory = new Proxy(WebAssembly.Memory, { construct: (Memory, given) => (assert.ok(!memory), (memory = new Memory(...given))) });
await import(`data:text/javascript;base64,${files["worker.js"].toString("base64")}`);
const send = (data) => (globalThis.onmessage({ data }), answer);

test("the module is given nothing but a memory, which is taken before any document is and cannot grow", () => {
  assert.deepEqual(WebAssembly.Module.imports(program).map(({ kind }) => kind), ["memory"]);
  send(program);
  const bytes = new Uint8Array(memory.buffer);
  assert.equal(bytes.length, 256 << 20);
  for (let at = 0; at < bytes.length; at += 4096) assert.ok(bytes[at]);
  assert.throws(() => memory.grow(1), RangeError);
});

for (const [name, document] of Object.entries(PDFS)) {
  test(`${name} takes no memory but that (bug 25), and the next document is read`, () => {
    const before = process.memoryUsage.rss();
    const sizes = send({ document, question: { ask: "sizes" } });
    for (const page of (sizes ?? []).keys()) {
      assert.ok(JSON.stringify(send({ question: { ask: "read", page } })).length <= 1 << 20);
      assert.ok((send({ question: { ask: "draw", page, scale: 0.5 } })?.pixels.byteLength ?? 0) <= 306 * 396 * 4);
    }
    // Compiling the module's code as it is used takes some.
    const megabytes = (process.memoryUsage.rss() - before) >> 20;
    assert.ok(megabytes <= 100, `it took ${megabytes} MB`);
    assert.match(send({ document: HONEST, question: { ask: "inspect", pages: 1 } }).pages[0], /We reverse/);
  });
}
