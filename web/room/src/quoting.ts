/** A passage with the citation of the document that it is in. */

import type { Details } from "@lanternfold/reader";
import { citationOf } from "./names.ts";
import { OF_THE_COURT, asCited } from "./viewer/labels.ts";
import type { Passage } from "./viewer/passage.ts";

/** A docket number or a day is read as it stands, but the name by which a case is cited takes judgment. */
function cautions({ title, guessed }: Details = {}, caseName?: string): string[] {
  const letters = (name = "") => name.toLowerCase().replace(/\P{L}/gu, "");
  return guessed?.includes("title") && letters(title) !== letters(caseName) ? ["name guessed"] : [];
}

/** For a document of which no words are selected. */
export const bareCitation = (name: string, details?: Details) =>
  [citationOf(name, details), ...cautions(details).map((caution) => `[${caution}]`)].join(" ");

export function quotation(name: string, details: Details | undefined, passage: Passage): string {
  const { words, pages, slipPages, label, marks, notes, isInBody } = passage;
  const span = ([first, last]: Passage["pages"]) => (first === last ? `${first}` : `${first}–${last}`);
  const known = notes.filter((note) => note !== undefined);
  const note = known.length > 1 ? `nn.${known[0]}–${known.at(-1)}` : known.map((only) => `n.${only}`)[0];
  const pinpoint = (place: string) => [place, ...(note ? [isInBody && "&", note] : [])].filter(Boolean).join(" ");
  const remarks = [
    // Saying nothing would pass the words off as the court's.
    label !== OF_THE_COURT && (label ? asCited(label) : "opinion not identified"),
    known.length < notes.length && "perhaps in a footnote",
    marks > 0 && (marks === 1 ? "footnote omitted" : "footnotes omitted"),
  ];
  const citation = citationOf(name, details, slipPages && pinpoint(`slip op. at ${span(slipPages)}`));
  // A file's pages are not a reporter's, so they are not passed off as a pinpoint.
  const inFile = `${pages[0] === pages[1] ? "page" : "pages"} ${span(pages)} of the file`;
  const where = `[${[slipPages ? inFile : pinpoint(inFile), ...cautions(details, passage.caseName)].join("; ")}]`;
  return [`“${words}”`, citation, ...remarks.flatMap((remark) => (remark ? [`(${remark})`] : [])), where].join(" ");
}
