/** What a document says between two spots, and whose words those are. It does no I/O. */

import type { Joiner } from "./joining.ts";
import { isLabel } from "./labels.ts";
import type { Line } from "./lines.ts";
import { labelOf } from "./opinions.ts";
import { type Parts, numbersOf } from "./parts.ts";
import { type Piece, type Placed, type Span, endOf, pageOf, textOf, touching, within, without } from "./pieces.ts";

export interface Passage {
  /** One run of text. `[…]` stands where something was left out that may have belonged to it. */
  words: string;
  /** Whether those have a place, such as `[3?]` or `[-?]`, where the document can be read in two ways. */
  hasDoubts: boolean;
  /** The labels of the footnotes that it is in, with `undefined` for what may be one. */
  notes: (string | undefined)[];
  isInBody: boolean;
  /** The file's, from 1. */
  pages: [first: number, last: number];
  /** The numbers that the Supreme Court's slip opinions print on those pages. */
  slipPages?: [first: number, last: number];
  /** What the head of each of those pages calls the opinion, if that is certain. */
  label?: string;
  /** What the running heads call the case. */
  caseName?: string;
  /** How many marks of footnotes were left out. */
  marks: number;
}

const GAP = { text: " […] " };
const SLIP = /^\(Slip Opinion\)|\bCite as:\s+\d+\s+U\.\s*S\.\s+_/;
export function passage(pages: Parts[], joiner: Joiner, span: Span): Passage | undefined {
  const chosen = linesIn(pages, span);
  if (chosen.length === 0) return;
  let marks = 0;
  const touched = pages.slice(pageOf(span[0]), pageOf(span[1]) + 1).flatMap(({ footnotes }) => footnotes);
  const noteOf = new Map(touched.flatMap((note) => note.lines.map((line) => [line, note])));
  const pieces = chosen.flatMap(({ line, isUnbroken }, at): Piece[] => {
    const [next, page, label] = [chosen[at + 1]?.line, pages[pageOf(line.at)], noteOf.get(line)?.mark];
    // The whole line decides how it ends, of which only the last word may be selected.
    const [bare, ...between] = next ? joiner.ended(line, next.text) : [line];
    const kept = within({ ...line, text: bare.text }, span);
    marks += touching(kept, page.marks).length;
    const hasGap = next && (!isUnbroken || noteOf.get(next)?.mark?.[0] === next.at);
    return [
      ...without(kept, label ? [label] : page.marks).flatMap((piece) => withDoubts(piece, page.doubtfulMarks)),
      ...(hasGap ? [{ text: line.text.slice(bare.text.length) }, GAP] : between),
    ];
  });
  const [first, last] = [chosen[0], chosen.at(-1)!].map(({ line }) => pageOf(line.at));
  const isSlip = pages.some(({ head }) => head.some(({ text }) => SLIP.test(text)));
  const lines: Span = [chosen[0].line.at, chosen.at(-1)!.line.at];
  const labels = new Set(pages.slice(first, last + 1).map((_, at) => labelOf(pages, first + at, lines, isSlip)));
  const [from, to] = [first, last].map((page) => printedNumber(pages[page]));
  const named = pages.find(({ head }) => head.some(({ text }) => /\bv\./.test(text)))?.head;
  const mayBeInNote = (line: Line, page = pages[pageOf(line.at)]) => page.mayEndInNote && page.body.indexOf(line) > 0;
  return {
    words: textOf(pieces.map(({ text, doubt }) => ({ text: doubt ?? text }))),
    hasDoubts: pieces.some(({ doubt }) => doubt),
    notes: [
      ...new Set(
        chosen.flatMap(({ line }) =>
          noteOf.has(line) ? [noteOf.get(line)!.label] : mayBeInNote(line) ? [undefined] : [],
        ),
      ),
    ],
    isInBody: chosen.some(({ line }) => !noteOf.has(line)),
    pages: [first + 1, last + 1],
    slipPages: isSlip && from && to && to - from === last - first ? [from, to] : undefined,
    label: labels.size === 1 ? [...labels][0] : undefined,
    caseName: named && textOf(named.filter(({ text }) => !isLabel(text))),
    marks,
  };
}

function withDoubts(piece: Placed, spans: Span[]): Piece[] {
  const doubted = touching(piece, spans).map((span) => within(piece, span));
  const marked = doubted.map((one) => ({ ...one, doubt: one.text.replace(/\[?([^\s[\]]+)\]?/, "[$1?]") }));
  return [...without(piece, spans), ...marked].sort((one, other) => one.at - other.at);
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

function printedNumber({ head }: Parts): number | undefined {
  const numbers = new Set(head.flatMap(numbersOf));
  return numbers.size === 1 ? [...numbers][0] : undefined;
}
