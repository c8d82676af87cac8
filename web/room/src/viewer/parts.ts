/** Tells a page's body from its running head, its footnotes and its foot. It does no I/O. */

import { isLabel } from "./labels.ts";
import { type Placed, type Span, spotOf } from "./pieces.ts";

export interface PageText {
  text: string;
  /** Of a PDF: the size of the type in each line that is not blank. */
  sizes?: number[];
}

export interface Line extends Placed {
  indent: number;
  followsBlank: boolean;
  size?: number;
}

/** Every line of a page is in one part, but for rules and the numbers of pleading paper. */
export interface Parts {
  head: Line[];
  body: Line[];
  notes: Line[];
  foot: Line[];
  /** The marks in the body that stand for footnotes. */
  marks: Span[];
  /** Whether the page's layout bears out where the body starts, and where it ends. */
  isStartSure: boolean;
  isEndSure: boolean;
}

/** Left and right pages may have different heads, and the first page of a chapter has none. */
const NEAR_PAGES = 4;
const MOST_HEAD_LINES = 4;
/** Type that is at most this part of the body's size may be a footnote's. */
const SMALL_TYPE = 0.92;
const MOST_MARKS_A_PAGE = 200;
const FEWEST_NUMBERED_LINES = 20;
export const SENTENCE_END = /[.:?!][”"’')\]]*[\d⁰¹²³⁴-⁹]{0,2}$/;
/** A short one parts the footnotes from the body. */
const [RULE, LONG_RULE] = [/^[—–_-]{5,11}$/, /^[—–_-]{12,40}$/];
/** The start of a footnote, or a line that is only its number. */
export const NOTE_MARK = /^(?:[⁰¹²³⁴-⁹]{1,3}|(?:\d{1,3}|[*†‡]{1,3})(?= ?[A-Z“"‘(§]|$))/;
const RAISED_MARK = /(?<=[^\s⁰¹²³⁴-⁹]) ?[⁰¹²³⁴-⁹]{1,3}/g;
/** After a word and its punctuation, and not after an abbreviation such as `art.` or `No.` */
const PLAIN_MARK =
  /(?<=\p{L}{3}(?<!\b(?:[Aa]rt|[Ss]ec|[Vv]ol|[Pp]ara?|Nos))[.,;:?!]|[\p{L}\d.,][)\]”’][.,;:]?)(?:\d{1,3}|[*†‡]{1,3})(?=[\s—]|$)/gu;

export function partsOf(pages: PageText[]): Parts[] {
  const lines = pages.map(linesOf);
  const usualSize = quantile(
    lines.flat().map(({ size }) => size ?? 0),
    0.7,
  );
  const [tops, bottoms] = [lines.map((page) => page.slice(0, 3)), lines.map((page) => page.slice(-1))];
  // Many documents have no foot, so that their pages end in lines of the body, of which two may well be alike.
  const [isHead, isFoot] = [runningAmong(tops, 2), runningAmong(bottoms, 3)];
  let earlierNotes: Line[] = [];
  return lines.map((page, number): Parts => {
    const head = page.splice(
      0,
      headLines(page, (line) => isHead(line, number)),
    );
    const foot = page.splice(page.length - leading(page.slice(-2).reverse(), (line) => isFoot(line, number)));
    const { start, isSure } = notesStart(page, earlierNotes, usualSize);
    const [notes, body] = [page.splice(start), page].map((part) => part.filter(({ text }) => !RULE.test(text)));
    const isNumber = (line: Line) => !/\p{L}/u.test(line.text);
    earlierNotes = notes;
    return {
      ...{ head, body, notes, foot },
      marks: marksIn(body, notes),
      isStartSure: head.every(isNumber) || isLabel(head.at(-1)!.text) || Boolean(body[0]?.followsBlank),
      isEndSure: isSure && (foot.every(isNumber) || foot[0].followsBlank),
    };
  });
}

function linesOf({ text: page, sizes }: PageText, number: number): Line[] {
  const lines: Line[] = [];
  let end = 0;
  for (const { 0: found, index } of page.matchAll(/\S[^\r\n]*/g)) {
    const [text, before] = [found.trimEnd(), page.slice(end, index).split(/\r?\n|\r/)];
    const [at, indent, size] = [spotOf(number, index), before.at(-1)!.length, sizes?.[lines.length]];
    lines.push({ text, at, indent, size, followsBlank: before.length > (end ? 2 : 1) });
    end = index + text.length;
  }
  return withoutLineNumbers(lines.filter(({ text }) => !LONG_RULE.test(text)));
}

/** Pleading paper counts its lines from 1 in the margin. A numbered list has a period after each number. */
function withoutLineNumbers(lines: Line[]): Line[] {
  let count = 0;
  const numberless = lines.map((line) => {
    const [number] = line.text.match(/^\d+(?:\s+|$)/) ?? [""];
    if (Number(number) !== count + 1) return line;
    count++;
    const { length } = number;
    return { ...line, text: line.text.slice(length), at: line.at + length, indent: line.indent + length };
  });
  return count < FEWEST_NUMBERED_LINES ? lines : numberless.filter(({ text }) => text);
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
    return label + 1;
  return count;
}

/** Footnotes begin at a rule, or at a line with a mark that the page has further up, or at the rest of the last page's. */
function notesStart(page: Line[], earlier: Line[], usualSize: number) {
  const rule = page.findLastIndex(({ text }, at) => RULE.test(text) && at > 0);
  if (rule >= 0) return { start: rule, isSure: true };

  const marked = new Set<string>();
  const first = page.findIndex((line) => {
    const own = line.text.match(NOTE_MARK)?.[0];
    if (own && marked.has(own) && (isRaised(own) || line.followsBlank)) return true;
    for (const pattern of [RAISED_MARK, PLAIN_MARK])
      for (const [mark] of line.text.matchAll(pattern)) marked.add(mark.trim());
  });
  const start = first < 0 ? page.length : first;
  const isSure = first < 0 || isRaised(page[first].text[0]);
  const isUnfinished = earlier.length > 0 && !SENTENCE_END.test(earlier.at(-1)!.text);
  const small = leading(page.slice(1, start).reverse(), ({ size }) => size! <= SMALL_TYPE * usualSize);
  if (small > 0 && (isUnfinished || (first >= 0 && earlier.length > 0)))
    return { start: start - small, isSure: isSure && isUnfinished };
  const apart = isUnfinished ? page.findLastIndex(({ followsBlank }, at) => followsBlank && at < start) : -1;
  return apart > 0 && /^\p{Ll}/u.test(page[apart].text) ? { start: apart, isSure: false } : { start, isSure };
}

const isRaised = (mark: string) => mark.normalize("NFKC") !== mark;

/** A raised number may be a power, and a plain one anything, so each must have its note unless it follows a sentence. */
function marksIn(body: Line[], notes: Line[]): Span[] {
  const noted = new Set(notes.map(({ text }) => text.match(NOTE_MARK)?.[0].normalize("NFKC")));
  const all = (pattern: RegExp) =>
    body.flatMap(({ text, at }) =>
      [...text.matchAll(pattern)].map(({ 0: mark, index }) => ({
        mark: mark.trim().normalize("NFKC"),
        span: [at + index, at + index + mark.length] as Span,
        endsSentence: /[.,;:?!”’"]/.test(text[index - 1]),
      })),
    );
  const [raised, plain] = [all(RAISED_MARK), all(PLAIN_MARK)];
  const counts = new Map<string, number>();
  for (const { mark } of [...raised, ...plain]) counts.set(mark, (counts.get(mark) ?? 0) + 1);
  const hasNote = ({ mark }: { mark: string }) => noted.has(mark) && counts.get(mark) === 1;
  const marks = [...raised.filter((one) => one.endsSentence || hasNote(one)), ...plain.filter(hasNote)];
  return marks
    .slice(0, MOST_MARKS_A_PAGE)
    .map(({ span }) => span)
    .sort(([one], [other]) => one - other);
}

export const quantile = (values: number[], part: number) =>
  values.toSorted((a, b) => a - b)[Math.floor(part * values.length)] ?? 0;

function leading<T>(all: T[], holds: (one: T) => boolean): number {
  const at = all.findIndex((one) => !holds(one));
  return at < 0 ? all.length : at;
}
