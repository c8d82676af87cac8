import { type Span, spotOf } from "../src/viewer/pieces.ts";
import { Reading } from "../src/viewer/source.ts";

/** Stands in for the page's list of English words. */
const WORDS =
  "appointed be court de distribution drug heating immigration interrogation law may maybe non possession some sometimes times";

export const readingOf = (pages: string[], sizes: number[][] = []) =>
  new Reading(
    pages.map((text, page) => ({ text, sizes: sizes[page] })),
    new Set(WORDS.split(" ")),
  );

/** From the start of the first `from` to the end of the next `to`. */
export function spanOf(pages: string[], from: string, to: string): Span {
  const first = pages.findIndex((page) => page.includes(from));
  const start = pages[first].indexOf(from);
  const ends = pages.map((page, at) => (at < first ? -1 : page.indexOf(to, at === first ? start : 0)));
  const last = ends.findIndex((end) => end >= 0);
  return [spotOf(first, start), spotOf(last, ends[last] + to.length)];
}
