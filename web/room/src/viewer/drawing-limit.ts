/**
 * PDF.js draws on the page's own thread, and pauses only between a page's own operations. One of them can paint a pattern
 * that paints patterns, for years. The person would then close the tab, and a relay would see its requests stop.
 */

const LONGEST_WITHOUT_A_PAUSE_MS = 2000;

/** Dispatches `exceeded` when a drawing has been stopped. */
export const drawingLimit = new EventTarget();
let busySince: number | undefined;

Object.assign(globalThis, {
  /** build.js has PDF.js call this whenever it draws from a list of operations: a page's, a pattern's or a glyph's. */
  limitDrawing() {
    if (busySince === undefined) {
      busySince = performance.now();
      queueMicrotask(() => (busySince = undefined));
    }
    if (performance.now() - busySince <= LONGEST_WITHOUT_A_PAUSE_MS) return;
    queueMicrotask(() => drawingLimit.dispatchEvent(new Event("exceeded")));
    throw new RangeError("a page takes too long to draw");
  },
});
