// Builds the page into dist/, or the folder named, and prints its hash. The same sources give the same bytes anywhere.

import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { mkdirSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { basename, dirname, join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { brotliCompressSync, gzipSync } from "node:zlib";
import { build } from "esbuild";
import { englishWords } from "./words.js";

const here = dirname(fileURLToPath(import.meta.url));
const sha256 = (bytes) => createHash("sha256").update(bytes).digest("hex");

async function bundle(entryPoints, options) {
  const { outputFiles } = await build({
    entryPoints,
    absWorkingDir: here,
    outdir: "dist",
    write: false,
    bundle: true,
    minify: true,
    format: "esm",
    target: "es2023",
    conditions: ["source"],
    legalComments: "eof",
    ...options,
  });
  return outputFiles.map(({ path, contents }) => [basename(path), contents]);
}

/** As scripts/page has built it. Its fonts, character maps and decoders are all within it. */
function viewerModule() {
  const target = resolve(here, "../..", process.env.CARGO_TARGET_DIR ?? "target");
  const bytes = readFileSync(join(target, "viewer/wasm/wasm32-unknown-unknown/page/lanternfold_viewer.wasm"));
  const imports = WebAssembly.Module.imports(new WebAssembly.Module(bytes)).map(({ name }) => name);
  if (imports.join() !== "memory") throw new Error(`The viewer is given only its memory, but imports ${imports}`);
  return bytes;
}

/** Everything that any document may need, as one file: the length of a JSON table of `[name, bytes]`, it, and the files. */
function pack(worker) {
  const files = [...worker, ["viewer.wasm", viewerModule()], ["words.txt", englishWords()]];
  const table = Buffer.from(JSON.stringify(files.map(([name, bytes]) => [name, bytes.length])));
  const length = Buffer.alloc(4);
  length.writeUInt32LE(table.length);
  return Buffer.concat([length, table, ...files.map(([, bytes]) => bytes)]);
}

/** The notices of every package and crate that the page holds a copy of. */
function licences() {
  const { packages } = JSON.parse(readFileSync(join(here, "../package-lock.json")));
  const shipped = Object.keys(packages).filter(
    (path) => /node_modules/.test(path) && !["dev", "optional", "link"].some((is) => packages[path][is]),
  );
  const notices = (folder) =>
    readdirSync(join(here, "..", folder))
      .filter((name) => /^(licen[cs]e|copyright)/i.test(name))
      .sort()
      .map((name) => `==== ${folder}/${name}\n\n${readFileSync(join(here, "..", folder, name))}\n`);
  const crates = execFileSync(join(here, "../../scripts/dependencies"), ["page"], { maxBuffer: 1 << 26 });
  return shipped.flatMap(notices).join("") + crates;
}

/** Those that the page fetches for itself, and checks. */
const fetched = [
  ...(await bundle({ search: "src/search/worker.ts", network: "@lanternfold/reader/worker" })),
  ["viewer.bin", pack(await bundle({ worker: "src/viewer/worker.ts" }))],
  ["reader.wasm", readFileSync(join(here, "../reader/wasm/lanternfold_wasm_bg.wasm"))],
];
const HASHES = JSON.stringify(Object.fromEntries(fetched.map(([name, bytes]) => [name, sha256(bytes)])));
const files = [
  ...fetched,
  // In one piece, since a browser does not ask again for a module that has failed to arrive.
  ...(await bundle({ room: "src/main.ts" }, { define: { HASHES } })),
  ...(await bundle({ room: "src/style/room.css" })),
  ["index.html", readFileSync(join(here, "src/index.html"))],
  ["csp.txt", readFileSync(join(here, "csp.txt"))],
  ["licences.txt", licences()],
].sort(([one], [other]) => (one < other ? -1 : 1));
const sums = files.map(([name, bytes]) => `${sha256(bytes)}  ${name}\n`).join("");

const out = process.argv[2] ? resolve(process.argv[2]) : join(here, "dist");
if (!process.argv[2]) rmSync(out, { recursive: true, force: true });
mkdirSync(out);
for (const [name, bytes] of files) {
  writeFileSync(join(out, name), bytes);
  // These depend on Node's zlib, so the hash covers what they unpack to and not them.
  if (!name.endsWith(".txt")) writeFileSync(join(out, `${name}.gz`), gzipSync(bytes));
  // Brotli is slow, so it is kept for the one large file that every first visit waits for.
  if (name === "reader.wasm") writeFileSync(join(out, `${name}.br`), brotliCompressSync(bytes));
}
writeFileSync(join(out, "SHA256SUMS"), sums);
console.log(`The page's hash is ${sha256(sums)}`);
