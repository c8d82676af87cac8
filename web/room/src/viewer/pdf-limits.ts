/**
 * Takes from PDF.js's worker what a document could turn against its reader. A tab that runs out of memory ends, and a
 * relay sees its requests stop. build.js has PDF.js call these before it makes room for something.
 */

const MAX_STREAM_BYTES = 128 << 20;
/** What one page may unpack in all: its streams, and its pictures at four bytes a pixel. */
const MAX_PAGE_BYTES = 768 << 20;
/** In values of about 32 bytes. The file's own objects are kept for as long as it is open. */
const MAX_KEPT_VALUES = 8e6;
/** Those of pages' contents are not. Each page that is asked for earns what a full one needs, up to the most. */
const [MAX_CONTENT_VALUES, VALUES_A_PAGE] = [4e6, 25_000];

let [pageBytes, keptValues, contentValues] = [0, 0, 0];
let isOver = false;

function demand(isWithin: boolean) {
  if (isWithin && !isOver) return;
  if (!isOver) postMessage("too large");
  isOver = true;
  throw new RangeError("the document unpacks to too much");
}

Object.assign(globalThis, {
  /** A stream that has room for `held` bytes needs it for so many. That room is doubled when it grows. */
  limitUnpacking(bytes: number, held: number) {
    demand(
      bytes <= MAX_STREAM_BYTES && (bytes <= held || (pageBytes += Math.max(bytes - held, held)) <= MAX_PAGE_BYTES),
    );
  },
  limitPicture: (pixels: number) => demand((pageBytes += 4 * Math.abs(pixels)) <= MAX_PAGE_BYTES),
  /** `token` begins the next value. A dictionary or a long string counts as several. */
  limitParsing(token: string | { cmd?: string } | null, isKept: boolean) {
    const values = typeof token === "string" ? 1 + (token.length >> 4) : token?.cmd === "<<" ? 8 : 1;
    demand(isKept ? (keptValues += values) <= MAX_KEPT_VALUES : (contentValues += values) <= MAX_CONTENT_VALUES);
  },
  notePage() {
    [pageBytes, contentValues] = [0, Math.max(0, contentValues - VALUES_A_PAGE)];
  },
  // The browser's own unpacking has no such limit, and PDF.js can do without it.
  DecompressionStream: undefined,
  fetch: undefined,
  XMLHttpRequest: undefined,
});
