/** The selected words as one clean run of text, with the citation of the document that they are in. */

import type { Details } from "@lanternfold/reader";
import { citationOf } from "./names.ts";
import { whoseWords } from "./running-head.ts";
import type { Shown } from "./viewer/index.ts";
import { unwrap } from "./viewer/reflow.ts";

export function quotation(name: string, details: Details | undefined, { sheets, form }: Shown) {
  const [citation, selection] = [citationOf(name, details), getSelection()!];
  const range = selection.isCollapsed ? undefined : selection.getRangeAt(0);
  const pages = sheets.flatMap((sheet, at) => (range?.intersectsNode(sheet) ? [at] : []));
  if (!range || pages.length === 0) return { text: citation, isQuoted: false };

  const drawn = () => sheets.map(({ innerText }) => innerText).join("\n");
  const words = form === "reflowed" ? withoutAsides(range) : unwrap(selection.toString(), drawn());
  const [first, last] = [pages[0], pages.at(-1)!];
  const whose = whoseWords(sheets[first].innerText);
  // A file's pages are not a reporter's, so they are not passed off as a pinpoint.
  const where = first === last ? `page ${first + 1}` : `pages ${first + 1}–${last + 1}`;
  return { text: `“${words}” ${citation}${whose ? ` (${whose})` : ""} [${where} of the file]`, isQuoted: true };
}

/**
 * A sentence that crosses the end of a page is quoted without the footnotes and the running head that lie between.
 * Which lines those are is a guess, so the gap is marked.
 */
function withoutAsides(range: Range): string {
  const selected = range.cloneContents();
  if (selected.querySelector(".block-paragraph, .block-quotation")) {
    for (const aside of selected.querySelectorAll(".block-running, .block-note")) {
      if (aside.textContent.trim()) aside.replaceWith(" […] ");
    }
  }
  return selected.textContent
    .replace(/\s+/g, " ")
    .replace(/(?: \[…\])+/g, " […]")
    .trim();
}
