/** Takes from PDF.js's worker what a document could turn against its reader. */

const MAX_STREAM_BYTES = 128 << 20;

Object.assign(globalThis, {
  /** build.js has PDF.js call this before it makes room for an unpacked stream. */
  limitUnpacking(bytes: number) {
    if (bytes <= MAX_STREAM_BYTES) return;
    postMessage("too large");
    throw new RangeError("a stream unpacks to too much");
  },
  // The browser's own unpacking has no such limit, and PDF.js can do without it.
  DecompressionStream: undefined,
  fetch: undefined,
  XMLHttpRequest: undefined,
});
