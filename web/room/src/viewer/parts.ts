/** Tells a page's body from its running head, its footnotes and its foot. It does no I/O. */

import { isLabel, isScrapOfLabels } from "./labels.ts";
import { type Line, type PageText, SENTENCE_END, linesOf } from "./lines.ts";
import { type Marks, type Note, firstNote, marksIn, notesIn, withOpenEnd } from "./notes.ts";

/** Every line of a page is in one part, but for rules and the numbers of pleading paper. */
export interface Parts extends Marks {
  head: Line[];
  body: Line[];
  notes: Line[];
  foot: Line[];
  /** The lines of `notes`, note by note. */
  footnotes: Note[];
  /** Whether the page's layout bears out where the body starts, and where it ends. */
  isStartSure: boolean;
  isEndSure: boolean;
  /** The last page's note broke off, and nothing shows where it goes on. So any line of the body but the first may be its. */
  mayEndInNote?: boolean;
}

/** Left and right pages may have different heads, and the first page of a chapter has none. */
const NEAR_PAGES = 4;
const MOST_HEAD_LINES = 4;
const MOST_SHUFFLED_LINES = 8;
/** Type that is at most this part of the body's size may be a footnote's. */
const SMALL_TYPE = 0.92;
/** It parts the footnotes from the body. */
const RULE = /^[—–_-]{5,11}$/;

export function partsOf(pages: PageText[]): Parts[] {
  const lines = pages.map(linesOf);
  const usualSize = quantile(
    lines.flat().map(({ size }) => size ?? 0),
    0.7,
  );
  const [tops, bottoms] = [lines.map((page) => page.slice(0, 3)), lines.map((page) => page.slice(-1))];
  // Many documents have no foot, so that their pages end in lines of the body, of which two may well be alike.
  const [isHead, isFoot] = [runningAmong(tops, 2), runningAmong(bottoms, 3)];
  let earlier: Note | undefined;
  let lastNumber: number | undefined;
  return lines.map((page, number): Parts => {
    const head = page.splice(
      0,
      headLines(page, (line) => isHead(line, number)),
    );
    const foot = page.splice(page.length - leading(page.slice(-2).reverse(), (line) => isFoot(line, number)));
    const { start, isSure, lacksRest } = notesStart(
      page,
      earlier?.lines ?? [],
      usualSize,
      pages.length === 1,
      lastNumber,
    );
    const [notes, body] = [page.splice(start), page].map((part) => part.filter(({ text }) => !RULE.test(text)));
    const isNumber = (line: Line) => !/\p{L}/u.test(line.text);
    const margin = [...body, ...notes].reduce((least, { indent }) => Math.min(least, indent), Infinity);
    const found = notesIn(notes, margin, lastNumber, earlier);
    const footnotes = pages.length > 1 && isSure ? found : withOpenEnd(found);
    earlier = footnotes.at(-1);
    lastNumber = footnotes.map(({ label }) => Number(label)).findLast(Boolean) ?? lastNumber;
    return {
      ...{ head, body, notes, foot, footnotes },
      ...marksIn(body, footnotes),
      isStartSure: head.every(isNumber) || isLabel(head.at(-1)!.text) || Boolean(body[0]?.followsBlank),
      isEndSure: isSure && (foot.every(isNumber) || foot[0].followsBlank),
      mayEndInNote: lacksRest,
    };
  });
}

/** The numbers at the ends of a line, of which one may be its page's. */
export const numbersOf = ({ text }: Line) =>
  [text.match(/^(?:Page |[-–[] ?)?(\d{1,4})(?=\s|[-–\]]?$)/), text.match(/\s(\d{1,4})$/)].flatMap((found) =>
    found ? [Number(found[1])] : [],
  );

/**
 * A line is a running head if, but for its numbers, it is at the same edge of several pages that are near each other.
 * `edges` has the lines at that edge of each page. A page's number alone needs only two.
 */
function runningAmong(edges: Line[][], fewestPages: number): (line: Line, page: number) => boolean {
  const key = ({ text }: Line) => text.replace(/[\d\s]+/g, "");
  const keys = edges.map((lines) => lines.map(key));
  const isRepeated = (one: string, page: number) => {
    const near = keys.slice(Math.max(0, page - NEAR_PAGES), page + NEAR_PAGES + 1);
    return near.filter((edge) => edge.includes(one)).length >= (one ? fewestPages : 2);
  };
  // In a short opinion, a left page's head may be the only one.
  const isAboveLabel = (line: Line, page: number) => {
    const [first, ...rest] = edges[page];
    const isBeside = (step: number) =>
      numbersOf(line).some((own) => edges[page + step]?.[0] && numbersOf(edges[page + step][0]).includes(own + step));
    return (
      line === first &&
      rest.some(({ text }) => isLabel(text)) &&
      ([-1, 1].some(isBeside) || /\bCite as\b/.test(line.text))
    );
  };
  // A sentence that happens to end two pages does not make a footer.
  const looksLikeOne = ({ text }: Line) =>
    text.length < 200 &&
    text.replace(/\s+/g, " ").length < 100 &&
    !/\p{Ll}{2}\.$|^\p{Ll}.*\s.*\s|^[IVXA-F]+$|\bCOURT OF\b/u.test(text) &&
    text.split(/\s\p{Ll}/u).length < 10 &&
    !RULE.test(text);
  return (line, page) => looksLikeOne(line) && (isRepeated(key(line), page) || isAboveLabel(line, page));
}

function headLines(page: Line[], isRunning: (line: Line) => boolean): number {
  const top = page.slice(0, MOST_HEAD_LINES);
  const count = leading(top, isRunning);
  // A head that names an opinion ends with that name, which only this page may have.
  const label = top.findIndex(({ text }) => isLabel(text));
  if (count > 0 && label >= 0 && (label <= count || (label === count + 1 && !/\p{Ll}{2}/u.test(top[count].text))))
    return Math.max(label + 1, shuffledHeadLines(page, isRunning));
  return Math.max(count, shuffledHeadLines(page, isRunning));
}

/** Of two labels that lie on one another, a program may make scraps: `OpinionofofKthe`, `Opinion Court`, `ENNEDY , J.` */
function shuffledHeadLines(page: Line[], isRunning: (line: Line) => boolean): number {
  const isOfHead = (line: Line, at: number) =>
    isRunning(line) || (at > 0 ? isScrapOfLabels(line.text) : /\bCite as\b|^\d+ [^\p{Ll}]* v\. /u.test(line.text));
  const top = page.slice(0, leading(page.slice(0, MOST_SHUFFLED_LINES), isOfHead));
  const first = top.findIndex(({ text }) => /Opinion|Appendix/.test(text));
  const last = top.findIndex((_, at) => at >= first && page[at + 1]?.followsBlank);
  const head = last < 0 ? top : top.slice(0, last + 1);
  const scraps = head.slice(first).filter(({ text }, at) => at > 0 || !isLabel(text));
  return first >= 0 && scraps.some(({ text }) => /Court|\bJ\./.test(text)) ? head.length : 0;
}

/** Footnotes begin at a rule, or at a line with a mark that the page has further up, or at the rest of the last page's. */
function notesStart(page: Line[], earlier: Line[], usualSize: number, isOnlyPage: boolean, lastNumber?: number) {
  const rule = page.findLastIndex(({ text }, at) => RULE.test(text) && (at > 0 || earlier.length > 0));
  if (rule >= 0) return { start: rule, isSure: true };

  const { at: start, isSure } = firstNote(page, isOnlyPage, lastNumber) ?? { at: page.length, isSure: true };
  if (earlier.length === 0) return { start, isSure };
  const isUnfinished = !SENTENCE_END.test(earlier.at(-1)!.text);
  const small = leading(page.slice(1, start).reverse(), ({ size }) => size! <= SMALL_TYPE * usualSize);
  // A note may go on after the end of a sentence too.
  const isAsSmall = small > 0 && start - small > 1 && Math.abs(page[start - 1].size! - earlier.at(-1)!.size!) < 0.1;
  if (small > 0 && (isUnfinished || start < page.length || isAsSmall))
    return { start: start - small, isSure: isSure && isUnfinished };
  if (earlier.at(-1)!.size! <= SMALL_TYPE * usualSize) return { start, isSure };
  const apart = page.findLastIndex(({ followsBlank }, at) => followsBlank && at < start);
  const isDoubleSpaced = apart > 4 && page.slice(1, apart).every(({ followsBlank }) => followsBlank);
  const isCloser = isDoubleSpaced && start - apart > 1 && page[apart].indent <= earlier.at(-1)!.indent;
  const touchesNote = start < page.length && !page[start].followsBlank && earlier[0].followsBlank;
  if (apart > 0 && (isUnfinished || isCloser || touchesNote)) return { start: apart, isSure: false };
  return { start, isSure: isSure && !isUnfinished, lacksRest: isUnfinished };
}

export const quantile = (values: number[], part: number) =>
  values.toSorted((a, b) => a - b)[Math.floor(part * values.length)] ?? 0;

function leading<T>(all: T[], holds: (one: T, at: number) => boolean): number {
  const at = all.findIndex((one, at) => !holds(one, at));
  return at < 0 ? all.length : at;
}
