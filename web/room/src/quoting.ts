/** A passage with the citation of the document that it is in. */

import type { Details } from "@lanternfold/reader";
import { citationOf } from "./names.ts";
import { OF_THE_COURT, asCited } from "./viewer/labels.ts";
import type { Passage } from "./viewer/passage.ts";

export function quotation(name: string, details: Details | undefined, passage: Passage): string {
  const { words, pages, slipPages, label, marks } = passage;
  const span = ([first, last]: Passage["pages"]) => (first === last ? `${first}` : `${first}–${last}`);
  const remarks = [
    // Saying nothing would pass the words off as the court's.
    label !== OF_THE_COURT && (label ? asCited(label) : "opinion not identified"),
    marks > 0 && (marks === 1 ? "footnote omitted" : "footnotes omitted"),
  ];
  const citation = citationOf(name, details, slipPages && `slip op. at ${span(slipPages)}`);
  // A file's pages are not a reporter's, so they are not passed off as a pinpoint.
  const where = `[${pages[0] === pages[1] ? "page" : "pages"} ${span(pages)} of the file]`;
  return [`“${words}”`, citation, ...remarks.flatMap((remark) => (remark ? [`(${remark})`] : [])), where].join(" ");
}
