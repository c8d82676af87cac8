/** What a document says between two spots, and whose words those are. It does no I/O. */

import type { Joiner } from "./joining.ts";
import { labelIn, opens } from "./labels.ts";
import { type Line, type Parts, numbersOf } from "./parts.ts";
import { type Piece, type Span, endOf, pageOf, textOf, within, without } from "./pieces.ts";

export interface Passage {
  /** One run of text. `[…]` stands where something was left out that may have belonged to it. */
  words: string;
  /** The file's, from 1. */
  pages: [first: number, last: number];
  /** The numbers that the Supreme Court's slip opinions print on those pages. */
  slipPages?: [first: number, last: number];
  /** What the head of each of those pages calls the opinion, if that is certain. */
  label?: string;
  /** How many marks of footnotes were left out. */
  marks: number;
}

const GAP = { text: " […] " };
const SLIP = /^\(Slip Opinion\)|\bCite as:\s+\d+\s+U\.\s*S\.\s+_/;
/** The line with which a separate opinion begins, in whatever form. */
const OPENING = new RegExp(
  String.raw`^(?:Mr\. |The |Chief )*(?:Justice\b|\S+(?: \S+)?, (?:[A-Z]\. ?|\w+ )?(?:JJ?\.|Judge|Justice))[^():;]{0,200}?` +
    String.raw`\b(?:dissenting|concurring)(?:,? (?:in|part|and|the|judgment|result|dissenting|concurring))*[.:]( |$)`,
  "iu",
);
/** The same for the court's own opinion, a plurality's, and a statement. */
const OTHER_OPENING =
  /^(?:(?:Mr\. |The |Chief )*Justice\b|\S+(?: \S+)?, (?:C\. ?)?J\.,)[^():;]{0,60}?\b(?:delivered the opinion|announced the judgment)|^Per Curiam ?[.:]|^Statement of (?:The Chief )?Justice \S*/iu;
/** A line that may be a second head, or what a program made of two. */
const LIKE_A_LABEL = /^(?:Opinion|Appendix|Per Curiam|Syllabus)\b|\bJJ?\.(?:,? (?:dissenting|concurring)[a-z ]*)?$/;

export function passage(pages: Parts[], joiner: Joiner, span: Span): Passage | undefined {
  const chosen = linesIn(pages, span);
  if (chosen.length === 0) return;
  let marks = 0;
  const pieces = chosen.flatMap(({ line, isUnbroken }, at): Piece[] => {
    const [next, own] = [chosen[at + 1], pages[pageOf(line.at)].marks];
    // The whole line decides how it ends, of which only the last word may be selected.
    const [bare, ...between] = next ? joiner.ended(line, next.line.text) : [line];
    const kept = within({ ...line, text: bare.text }, span);
    marks += own.filter(([from]) => from >= kept.at && from < endOf(kept)).length;
    return [
      ...without(kept, own),
      ...(next && !isUnbroken ? [{ text: line.text.slice(bare.text.length) }, GAP] : between),
    ];
  });
  const [first, last] = [chosen[0], chosen.at(-1)!].map(({ line }) => pageOf(line.at));
  const isSlip = pages.some(({ head }) => head.some(({ text }) => SLIP.test(text)));
  const labels = new Set(pages.slice(first, last + 1).map((page) => labelOf(page, chosen[0].line, isSlip)));
  const [from, to] = [first, last].map((page) => printedNumber(pages[page]));
  return {
    words: textOf(pieces),
    pages: [first + 1, last + 1],
    slipPages: isSlip && from && to && to - from === last - first ? [from, to] : undefined,
    label: labels.size === 1 ? [...labels][0] : undefined,
    marks,
  };
}

/**
 * A selection passes over heads and footnotes on its way from one page to the next. Footnotes are meant only where it
 * starts or ends in them, and heads only if it has nothing else. Each line says whether the next surely follows it.
 */
function linesIn(pages: Parts[], [from, to]: Span): { line: Line; isUnbroken: boolean }[] {
  const isSelected = (line: Line) => line.at < to && endOf(line) > from;
  const touched = pages.slice(pageOf(from), pageOf(to) + 1);
  const all = touched.flatMap((page) =>
    (["body", "notes"] as const).flatMap((part) => page[part].filter(isSelected).map((line) => ({ line, page, part }))),
  );
  if (all.length === 0) {
    const running = touched.flatMap(({ head, foot }) => [...head, ...foot].filter(isSelected));
    return running.map((line) => ({ line, isUnbroken: true }));
  }
  const notedEnds = [all[0], all.at(-1)!].filter(({ part }) => part === "notes").map(({ page }) => page);
  const meant = all.filter(({ page, part }) =>
    notedEnds.length === 2 ? part === "notes" : part === "body" || notedEnds.includes(page),
  );
  return meant.map(({ line, page, part }, at) => {
    const next = meant[at + 1];
    if (!next || next.part !== part) return { line, isUnbroken: false };
    const isNextPage = pageOf(next.line.at) === pageOf(line.at) + 1;
    const isSure = page.isEndSure && (part === "body" ? next.page.isStartSure : next.page.isEndSure);
    const isInWord = /\p{L}[\u00ad-]$/u.test(line.text.slice(-2)) && /^\p{Ll}/u.test(next.line.text);
    return { line, isUnbroken: next.page === page || (isNextPage && (isSure || isInWord)) };
  });
}

/** Only a head that has one label says whose a passage is, and where an opinion begins, only if it names that one. */
function labelOf({ head, body }: Parts, firstLine: Line, isSlip: boolean): string | undefined {
  const labels = head.map(({ text }) => labelIn(text));
  const label = labels.find(Boolean);
  const others = [...head.filter((_, at) => labels[at] !== label), ...body.slice(0, 2)];
  if (!label || others.some(({ text }) => text.length < 50 && LIKE_A_LABEL.test(text))) return;
  // In a slip opinion it has pages of its own.
  if (label === "Syllabus" && isSlip) return label;
  const textFrom = (at: number) =>
    textOf(body.slice(at, at + 4).flatMap(({ text }) => [{ text: `${text.slice(0, 150)} ` }]));
  // A syllabus ends by naming the opinions that it sums up, as in "HOLT, J., delivered the opinion".
  const mayOpen = (at: number) =>
    (at === 0 || !/[\p{L},;(-]$/u.test(body[at - 1].text.slice(-1)) || body[at].followsBlank) &&
    (label !== "Syllabus" || /^(?:(?:Mr\. |The |Chief )*Justice\b|Per Curiam)/i.test(body[at].text));
  const patterns = label === "Syllabus" ? [OTHER_OPENING] : [OPENING, OTHER_OPENING];
  const openingAt = (at: number) => patterns.map((pattern) => pattern.exec(textFrom(at))?.[0]).find(Boolean);
  const last = body.findLastIndex((_, at) => mayOpen(at) && openingAt(at));
  return last < 0 || (body[last].at <= firstLine.at && opens(openingAt(last)!, label)) ? label : undefined;
}

function printedNumber({ head }: Parts): number | undefined {
  const numbers = new Set(head.flatMap(numbersOf));
  return numbers.size === 1 ? [...numbers][0] : undefined;
}
