// Builds the page into dist/, or the folder named, and prints its hash. The same sources give the same bytes anywhere.

import { createHash } from "node:crypto";
import { mkdirSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { basename, dirname, join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { gzipSync } from "node:zlib";
import { build } from "esbuild";

const here = dirname(fileURLToPath(import.meta.url));
const pdfjs = dirname(fileURLToPath(import.meta.resolve("pdfjs-dist/package.json")));
const sha256 = (bytes) => createHash("sha256").update(bytes).digest("hex");

const after = (text, added) => [text, text + added];

/** Changes to PDF.js's worker. The build fails if a new version no longer has the text that one replaces. */
const WORKER_PATCHES = [
  // A small stream can unpack to gigabytes and end the tab, which a relay would see as its connection closing.
  after("  ensureBuffer(requested) {\n", "globalThis.limitUnpacking(requested, this.buffer.byteLength);"),
  // So can what is parsed from a stream, or the pictures of one page.
  after("  getObj(cipherTransform = null) {\n", "globalThis.limitParsing(this.buf1, this.allowStreams);"),
  after("      warn(msg);\n      return;\n    }\n    let optionalContent;\n", "globalThis.limitPicture(w * h);"),
  ...["GetOperatorList", "GetTextContent"].map((request) => [
    `handler.on("${request}", function (`,
    `((name, serve) => handler.on(name, (...given) => (globalThis.notePage(name, ...given), serve(...given))))("${request}", function (`,
  ]),
  // A mask has a size of its own, and a decoder goes by the picture's header, whatever the PDF says.
  after(
    '    this.height = height;\n    this.interpolate = dict.get("I", "Interpolate");\n',
    `if (image.fallbackDims || width !== dict.get("W", "Width") || height !== dict.get("H", "Height"))
      globalThis.limitPicture(width * height);`,
  ),
  after(
    "function prepareComponents(frame) {\n",
    "globalThis.limitDecoding(frame.samplesPerLine * frame.scanLines * frame.components.length);",
  ),
  after("      } = useImageDecoder;\n", "globalThis.limitDecoding(frameWidth * frameHeight);"),
  after("        image.stream.reset();\n", "globalThis.limitDecoding(image.width * image.height * image.numComps);"),
  [
    "const init = {\n        data,",
    "globalThis.limitPicture(Math.max(0, frameWidth * frameHeight - width * height)); const init = { data,",
  ],
  // Notes, fonts and shared pictures stay for as long as the document is open, so they add up over its pages.
  after("const orphanFields = fieldObjects?.orphanFields;\n", "globalThis.limitKept(128 * annots.length);"),
  after(
    "    const fontData = this.font.exportData(),\n      transfers = fontData.buffer ? [fontData.buffer] : null;\n",
    "globalThis.limitKeptBytes(32768 + 2 * (this.font.data?.length ?? 0) + 16 * (this.font.toFontChar?.length ?? 0));",
  ),
  // Many notes can name one array. Each pays for all that it reads, whatever it then makes of it.
  [
    "  static _create(xref, ref, annotationGlobals,",
    `static _create(...given) { return globalThis.limitNote(() => this.makeNote(...given)); }
    static makeNote(xref, ref, annotationGlobals,`,
  ],
  [
    "  #getValue(isAsync, key1, key2) {\n    let value = this.#map.get(key1);\n",
    "#getValue(isAsync, key1, key2) { let value = globalThis.limitReading(this.#map.get(key1));",
  ],
  after("    const cacheEntry = this.#cacheMap.get(num);\n", "globalThis.limitReading(cacheEntry);"),
  // A button looks itself up in its group, and keeps nothing of that.
  ...["this.data.exportValue", "this.data.buttonValue"].map((value) => {
    const rest = `{\n      dict: params.dict,\n      key: "Opt"\n    });
    const optInfo = this._getOptInfo(params.dict, onState, opt, params.xref);\n    ${value}`;
    return [`getInheritableProperty(${rest}`, `globalThis.lookUp(getInheritableProperty, ${rest}`];
  }),
  ['fieldParent.get("Kids") : null', 'globalThis.lookUp((key) => fieldParent.get(key), "Kids") : null'],
  // Each field of a form copies the dictionaries of its resources.
  after("  getRawEntries() {\n", "globalThis.limitEntries(this.size);"),
  // Whatever else goes through an array looks up each of its values, and may make an object of it.
  after("  fetchIfRef(obj, suppressEncryption = false) {\n", "globalThis.limitPicture(32);"),
  after("  addByteSize(ref, byteSize) {\n", "globalThis.limitKeptBytes(byteSize);"),
  after(
    "  _sendImgData(objId, imgData, cacheGlobally = false) {\n",
    "if (this.parsingType3Font) globalThis.limitKeptBytes(imgData?.dataLen);",
  ),
  // One long string can be copied for each note that names it, or for each glyph that stands for it.
  after(
    "function stringToPDFString(str, keepEscapeSequence = false) {\n",
    "globalThis.limitKeptBytes(64 + 16 * str.length);",
  ),
  after(
    "textChunk.str.push(glyphUnicode);",
    "if (glyphUnicode.length > 8) globalThis.limitKeptBytes(16 * glyphUnicode.length);",
  ),
  // A font's widths and its character maps are written out for each code of a range, and a function for each sample.
  ...["glyphsWidths[j] = width;", "glyphsVMetrics[j] = vmetric;"].map((step, depth) => {
    const loop = `for (let j = start; j <= code; j++) {\n${" ".repeat(14 + 2 * depth)}${step}`;
    return [loop, `globalThis.limitRange(start, code); ${loop}`];
  }),
  ...["mapCidRange", "mapBfRange"].map((name) =>
    after(`this.#consumeBudget(high - low + 1, "${name}");`, "globalThis.limitRange(low, high);"),
  ),
  // Each code gets its own copy of the letters that it stands for, and then a second one.
  after(
    "    const lastByte = dstLow.length - 1;\n",
    "if (lastByte > 3 && low <= high) globalThis.limitKeptBytes(4 * dstLow.length * (high - low + 1));",
  ),
  after(
    "  mapOne(src, dst) {\n    this.#map.set(src, dst);",
    "if (dst?.length > 4) globalThis.limitKeptBytes(4 * dst.length);",
  ),
  after(
    "      this.#map.set(low++, array[i++]);",
    "if (array[i - 1]?.length > 4) globalThis.limitKeptBytes(4 * array[i - 1].length);",
  ),
  after("    const array = new Array(length);\n    let codeSize = 0;\n", "globalThis.limitKeptBytes(16 * length);"),
  after("offsetIndex = segment.offsetIndex;\n", "globalThis.limitPicture(16 * (end - start + 1));"),
  // Each cross-reference becomes an object, and may be one byte of a stream.
  after("        streamState.entryNum = i;\n", "globalThis.limitKept(4);"),
  // These have parsers of their own: metadata, forms and functions, which are read as text, and character maps.
  [
    "    return bytesToString(this.getBytes(length));\n",
    "const bytes = this.getBytes(length); globalThis.limitKeptBytes(32 + 32 * bytes.length); return bytesToString(bytes);",
  ],
  after("    const psCode = fn.getString();\n", "globalThis.limitPicture(64 * psCode.length);"),
  after(
    "async function parseCMap(cMap, lexer, fetchBuiltInCMap, useCMap) {\n",
    `const next = lexer.getObj.bind(lexer);
    lexer.getObj = (token = next()) => (globalThis.limitKeptBytes(32 + ((token?.name ?? token)?.length ?? 0)), token);`,
  ),
  after("  readCidToGidMap(glyphsData, toUnicode) {\n", "globalThis.limitRange(1, (glyphsData.length >> 1) - 1);"),
  // So have the programs in fonts. Their parts can overlap, and glyphs call subroutines and each other.
  after("  getToken() {\n    let comment = false;\n", "globalThis.limitPicture(32);"),
  after("      token += String.fromCharCode(ch);\n      ch = this.nextChar();\n", "globalThis.limitPicture(8);"),
  after("  readCharStrings(bytes, lenIV) {\n", "globalThis.limitPicture(64 + bytes.length / 4);"),
  after(
    "      const output = !error ? charString.output : [14];\n",
    "globalThis.limitKeptBytes(256 + 16 * output.length);",
  ),
  after(
    "      prevOffset = nextOffset;\n",
    "globalThis.limitKeptBytes(256 + 16 * charstrings.at(-1).charstring.length);",
  ),
  after("  parseDict(dict) {\n", "globalThis.limitPicture(32 * dict.length);"),
  after("      const offsetEnd = offsets[i + 1];\n", "globalThis.limitPicture(32);"),
  after("        const nameIndex = record.name;\n", "globalThis.limitPicture(32 * record.length);"),
  after("            const s = subHeaders[subHeaderKeys[i]];\n", "globalThis.limitPicture(16 * s.entryCount);"),
  after("    function sanitizeTTProgram(table, ttContext) {\n", "globalThis.limitPicture(16 * table.data.length);"),
  after("  add(cmd, args) {\n", "globalThis.limitKeptBytes(16 + 16 * (args?.length ?? 0));"),
  // One long array is copied for each that names it: notes, strokes of ink, runs of widths, conditions for a layer.
  after("      value = value.slice();\n", "if (value.length > 64) globalThis.limitKeptBytes(16 * value.length);"),
  [
    "      const inkList = new Float32Array(rawInkList.length);\n",
    "globalThis.limitKeptBytes(256 + 16 * rawInkList.length); const inkList = new Float32Array(rawInkList.length);",
  ],
  ...["for (const c of code) {", "for (let j = 0, jj = code.length; j < jj; j++) {"].map((loop) => [
    loop,
    `globalThis.limitRange(start, start + code.length - 1); ${loop}`,
  ]),
  after(
    "function _parseVisibilityExpression(xref, array, nestingCounter, currentResult) {\n",
    "globalThis.limitPicture(64 + 32 * array.length);",
  ),
  // A shading becomes a mesh, whose corners are read from a few bits each, or worked out from none.
  after("  readCoordinate() {\n", "globalThis.limitPicture(64);"),
  after("const verticesPerRow = splitXBy + 1;\n", "globalThis.limitPicture(64 * (splitYBy + 1) * verticesPerRow);"),
  after("const totalVertices = (stepsY + 1) * verticesPerRow;\n", "globalThis.limitPicture(32 * totalVertices);"),
  // A tree of tags in which each names the next twice is written out in full.
  [
    "    function nodeToSerializable(node, parent, level = 0) {\n",
    "let tags = 0; function nodeToSerializable(node, parent, level = 0) { globalThis.limitTags(++tags);",
  ],
  after(
    "        const kidElement = kid.type === StructElementType.ELEMENT ? kid.parentNode : null;\n",
    "if (kid.type !== StructElementType.ELEMENT) globalThis.limitTags(++tags);",
  ),
  // It leaves out a picture that is too large or that it cannot decode, and draws the rest as if that were all.
  ...[
    'const msg = "Image exceeded maximum allowed size',
    "const msg = `Unable to decode inline image",
    'warn(`Unable to decode image "${objId}"',
  ].map((start) => [start, `postMessage("incomplete"); ${start}`]),
  // Many opinions end a line with a soft hyphen, often one of no width. PDF.js drops them, and the word stays broken.
  // Here one that ends a line is kept. One within a line becomes a hyphen if it takes up room, and otherwise goes.
  [
    "    this.unicode = unicode;\n    this.accent",
    '    this.unicode = unicode === "\\xad" && width > 0 ? "\\xad-" : unicode;\n    this.accent',
  ],
  ["if (category.isInvisibleFormatMark) {", 'if (category.isInvisibleFormatMark && glyph.unicode !== "\\xad") {'],
  ['textChunk.str.join("");', 'textChunk.str.join("").replace(/\\xad-$/, "\\xad").replace(/\\xad(?=.)/g, "");'],
];

/** Changes to its viewer: finding, copying a selection and copying all each join the word that a soft hyphen broke. */
const VIEWER_PATCHES = [
  ["const BrokenWord = `", "const BrokenWord = `\\\\S\\\\xad\\\\n|"],
  ["normalizeUnicode(selection.toString())", 'normalizeUnicode(selection.toString().replace(/\\xad\\s*/g, ""))'],
  ['removeNullCharacters(buffer.join(""))', 'removeNullCharacters(buffer.join("").replace(/\\xad\\s*/g, ""))'],
];

/** Changes to the part of PDF.js that draws, on the page's own thread. */
const DRAWING_PATCHES = [
  // Patterns that are drawn with patterns can hold that thread for good, until the person closes the tab.
  [
    "continueCallback, errorCallback, stepper, operationsFilter) {\n",
    "continueCallback, errorCallback, stepper, operationsFilter) {\n    globalThis.limitDrawing();\n",
  ],
];

const adaptPdfjs = {
  name: "adapt PDF.js",
  setup({ onLoad }) {
    const patch = (source, [from, to]) => {
      if (source.split(from).length !== 2) throw new Error(`PDF.js no longer has exactly one ${JSON.stringify(from)}`);
      return source.replace(from, () => to);
    };
    const patched =
      (patches) =>
      ({ path }) => ({ contents: patches.reduce(patch, readFileSync(path, "utf8")) });
    onLoad({ filter: /pdf\.worker\.mjs$/ }, patched(WORKER_PATCHES));
    onLoad({ filter: /pdf_viewer\.mjs$/ }, patched(VIEWER_PATCHES));
    onLoad({ filter: /pdf\.mjs$/ }, patched(DRAWING_PATCHES));
    // An icon that is fetched when it is first shown would tell the host that a PDF is open.
    onLoad({ filter: /pdf_viewer\.css$/ }, ({ path }) => ({
      contents: readFileSync(path, "utf8").replace(/url\("?images\/[^)]*\)/g, "none"),
      loader: "css",
    }));
  },
};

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
    plugins: [adaptPdfjs],
    ...options,
  });
  return outputFiles.map(({ path, contents }) => [basename(path), contents]);
}

/** Everything that PDF.js may ask for, as one file: the length of a JSON table of `[name, bytes]`, it, and the files. */
function pack(pdfWorker) {
  const from = (folder, wanted) =>
    readdirSync(join(pdfjs, folder))
      .filter((name) => wanted.test(name))
      .sort()
      .map((name) => [name, readFileSync(join(pdfjs, folder, name))]);
  const files = [
    ...pdfWorker,
    ...from("cmaps", /\.bcmap$/),
    ...from("standard_fonts", /\.(pfb|ttf)$/),
    ...from("wasm", /^(jbig2|openjpeg)\.wasm$/),
  ];
  const table = Buffer.from(JSON.stringify(files.map(([name, bytes]) => [name, bytes.length])));
  const length = Buffer.alloc(4);
  length.writeUInt32LE(table.length);
  return Buffer.concat([length, table, ...files.map(([, bytes]) => bytes)]);
}

/** The notices of every package that the page holds a copy of. */
function licences() {
  const { packages } = JSON.parse(readFileSync(join(here, "../package-lock.json")));
  const shipped = Object.keys(packages).filter(
    (path) => /node_modules/.test(path) && !["dev", "optional", "link"].some((is) => packages[path][is]),
  );
  const folders = [...shipped, ...["cmaps", "standard_fonts", "wasm"].map((part) => `node_modules/pdfjs-dist/${part}`)];
  const notices = (folder) =>
    readdirSync(join(here, "..", folder))
      .filter((name) => /^licen[cs]e/i.test(name))
      .sort()
      .map((name) => `==== ${folder}/${name}\n\n${readFileSync(join(here, "..", folder, name))}\n`);
  return folders.flatMap(notices).join("");
}

/** Those that the page fetches for itself, and checks. */
const fetched = [
  ...(await bundle({ search: "src/search/worker.ts", network: "@lanternfold/reader/worker" })),
  ["viewer.bin", pack(await bundle({ worker: "src/viewer/pdf-worker.ts" }))],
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
}
writeFileSync(join(out, "SHA256SUMS"), sums);
console.log(`The page's hash is ${sha256(sums)}`);
