/** Finds where each footnote begins, and the mark that calls it in the body. It does no I/O. */

import { type Line, SENTENCE_END } from "./lines.ts";
import type { Span } from "./pieces.ts";

export interface Note {
  /** Such as `6` or `*`. It has none if its start was not found, or if these lines may be no note at all. */
  label?: string;
  /** Where the label stands, unless the note began on an earlier page. */
  mark?: Span;
  lines: Line[];
}

export interface Marks {
  /** The marks in the body that stand for footnotes, in order. */
  marks: Span[];
  /** What may be such a mark, or else a figure of the text. */
  doubtfulMarks: Span[];
}

const RAISED = "[⁰¹²³⁴-⁹]{1,3}";
/** As Word files and web pages are read. `[a]` is a word that a quotation has changed, and `[2009]` a year. */
const BRACKETED = String.raw`\[(?:\d{1,3}|1[0-5]\d\d|[ivxlc]{1,8}|[*†‡§]{1,3})\]`;
const PLAIN = String.raw`\d{1,3}|[*†‡]{1,3}`;
const LABEL = new RegExp(String.raw`^(?:${RAISED}|${BRACKETED}(?![a-z])|(?:${PLAIN})(?=[\sA-Z“"‘(§[]|$))`);
/** A label that is followed as a note's usually is. */
const LIKELY_LABEL = new RegExp(String.raw`^(?:${RAISED}|(?:${PLAIN})(?= ?[A-Z“"‘(§]|$))`);
const CALL = new RegExp(
  String.raw`\[${RAISED}\]|[⁰¹²³⁴-⁹]+(?:(?:, ?| ?⁻ ?|[–-])${RAISED})*|${BRACKETED}(?!\p{L})|(?:(?<!\d)\d{1,9}|(?<![*†‡])[*†‡]{1,3})(?=[\s—)\]”,;:.]|$)(?![.,:]\d)`,
  "gu",
);
/** As in `5 U. S. C.` and `12 F.3d` */
const VOLUME = /^\d+ \p{Lu}\./u;
/** A Word file is one page. */
const MOST_NOTES_A_PAGE = 2000;
const MOST_CALLS_A_PAGE = 20_000;
/** What a number follows when it is a page's, a section's or an amount. */
const BEFORE_A_NUMBER =
  /(?:\b(?:[Aa]rts?|[Ss]ecs?|[Vv]ols?|[Pp]aras?|Nos?|[Cc][hl]|[Pp]t|pp?|nn?|Ex|Fig|App|Tr|Stat|Cert|Supp|Rev)\. ?|[§¶$#] ?|[(/–-])$/;
const SMALL_WORD = "(?:a|an|and|as|at|by|for|from|in|is|of|on|or|than|that|the|to|was|which|with)";
/** As in `10³` and `m²`. */
const POWER = new RegExp(String.raw`(?:[\d)]|(?<!\p{L})(?:\p{L}|[cdkm]m|ft|in|mi|yd))${RAISED}$`, "u");

/** These are more often powers than marks. */
const LIKELY_POWER = new RegExp(
  String.raw`(?:^\d\d?|[×x·]10|[+−*/][\p{L}\d.]+\)|(?<![\p{L}’'])(?:\p{Ll}|[cdkm]m|ft|mi|yd))${RAISED}$`,
  "u",
);

/** How well a place suits a mark. Of those with a note's label, only the best count. */
const enum Fit {
  None,
  /** It reads as a figure, but the mark may have run into it or strayed from its word. */
  Poor,
  /** As in `$5,100.3` and `part 7—of`. */
  Fair,
  /** As in `void.3`, where no figure would stand. */
  Good,
  Raised,
  /** Raised, and after punctuation, where no power would stand. It needs no note. */
  Certain,
}

interface Call {
  /** With its brackets, and as raised as it is. */
  written: string;
  label: string;
  span: Span;
  fit: Fit;
  /** The word that it ends. */
  word: string;
}

const isRaised = (mark: string) => mark.normalize("NFKC") !== mark;
const bare = (mark: string) => mark.normalize("NFKC").replace(/[[\].]/g, "");

/** `earlier` is the last note before this page, and `margin` the indent of the page's lines. */
export function notesIn(lines: Line[], margin: number, lastNumber: number | undefined, earlier?: Note): Note[] {
  const notes: Note[] = [];
  const hasRaisedLabels = lines.some(({ text }) => isRaised(text.match(LABEL)?.[0] ?? ""));
  const isList = !earlier && lines[0]?.text.startsWith("1. ");
  lines.forEach((line, at) => {
    const [written] = line.text.match(isList ? /^\d+\.(?= )/ : LABEL) ?? [""];
    const [label, before] = [bare(written), lines[at - 1] ?? earlier?.lines.at(-1)];
    const number = /^\d+$/.test(label) ? Number(label) : undefined;
    const followsEnd = !before || SENTENCE_END.test(before.text.slice(-20));
    const standsOut = line.indent > margin || line.followsBlank || at === 0;
    // Many a line begins with the volume of a citation.
    const isPlainStart = () => {
      if (number === undefined) return standsOut;
      if (hasRaisedLabels) return false;
      if (!before && !VOLUME.test(line.text)) return true;
      if (number - 1 === lastNumber)
        return (followsEnd && !isLikeProse(line)) || line.indent > margin || /^\d+(?:$|\p{Lu}\p{Ll})/u.test(line.text);
      const mayCome = lastNumber === undefined || (number === 1 && at === 0) || [2, 3].includes(number - lastNumber);
      return mayCome && followsEnd && standsOut && (number === 1 || LIKELY_LABEL.test(line.text));
    };
    if (written && (written !== label ? isRaised(written) || standsOut : isPlainStart())) {
      lastNumber = number ?? lastNumber;
      notes.push({ label, mark: [line.at, line.at + written.length], lines: [line] });
    } else if (notes.length > 0) notes.at(-1)!.lines.push(line);
    else notes.push({ label: earlier?.label, lines: [line] });
  });
  return notes;
}

/** Where no page's end ends the last note, what stands apart below it may be a comment, a footer or more of the body. */
export function withOpenEnd(notes: Note[]): Note[] {
  const last = notes.at(-1)?.lines ?? [];
  const isApart = ({ followsBlank, indent }: Line, at: number) =>
    at > 0 && followsBlank && (at > 1 || indent >= last[0].indent) && last[at - 1].text.length > 3;
  const apart = last.findIndex(isApart);
  return apart < 0 ? notes : [...notes, { lines: last.splice(apart) }];
}

/** The first line that begins with a mark which the page has further up, and whether that surely makes it a note. */
export function firstNote(
  page: Line[],
  isOnlyPage: boolean,
  lastNumber = 0,
): { at: number; isSure: boolean } | undefined {
  const bracketed = isOnlyPage ? firstBracketedNote(page) : undefined;
  const called = new Map<string, Call>();
  let [lastCall, list, callsLeft] = [-1, -1, MOST_CALLS_A_PAGE];
  for (const [at, line] of page.entries()) {
    if (line === bracketed) return { at, isSure: false };
    const [own] = line.text.match(LABEL) ?? [""];
    const [call, isNext] = [called.get(bare(own)), bare(own) === `${lastNumber + 1}`];
    const isSetClose = /^\d+\p{Lu}(?:\p{Ll}| \p{Ll})/u.test(line.text);
    if ((call && isRaised(own)) || (at > 0 && isSetClose && (call || isNext))) return { at, isSure: true };
    if (call && own[0] !== "[" && !/\d[–-]$/.test(page[at - 1].text.slice(-2))) {
      const isLikely = LIKELY_LABEL.test(line.text);
      const isAlone = line.text === own;
      const followsEnd = SENTENCE_END.test(page[at - 1].text.slice(-20)) && !VOLUME.test(line.text);
      if (
        isNext &&
        (line.followsBlank || isAlone) &&
        (isLikely || call.fit >= Fit.Good) &&
        (followsEnd || !isLikeProse(line))
      )
        return { at, isSure: isAlone };
      if (
        isLikely &&
        call.fit >= Fit.Good &&
        (isNext || !isSetOff(call)) &&
        (followsEnd || line.followsBlank) &&
        !isLikeProse(line)
      )
        return { at, isSure: false };
    }
    if (line.text.startsWith("1. ")) list = at;
    for (const one of callsIn([line], callsLeft)) {
      callsLeft--;
      if (one.fit > (called.get(one.label)?.fit ?? Fit.Poor)) called.set(one.label, one);
      if (isSetOff(one) && one.fit >= Fit.Good) lastCall = at;
    }
  }
  // A web page may end in a list of its notes, with a mark for each item.
  const items = page.slice(list).flatMap(({ text }) => text.match(/^\d+(?=\. )/) ?? []);
  const isOfNotes = list > lastCall && items.every((item) => called.has(item) && isSetOff(called.get(item)!));
  return isOfNotes && page[list].followsBlank ? { at: list, isSure: false } : undefined;
}

/** Paragraphs may be numbered in brackets too, but then no mark further up calls each of them. */
function firstBracketedNote(page: Line[]): Line | undefined {
  const starts = page.flatMap((line, at) => {
    const [own] = line.text.match(LABEL) ?? [""];
    const isStart = own[0] === "[" && at > 0 && (line.followsBlank || SENTENCE_END.test(page[at - 1].text.slice(-20)));
    return isStart ? [{ line, own }] : [];
  });
  const calls = new Map(starts.map(({ own }): [string, Call[]] => [own, []]));
  for (const call of callsIn(page))
    if (call.fit > Fit.Poor && isSetOff(call) && !POWER.test(call.word)) calls.get(`[${call.label}]`)?.push(call);
  const left = new Map<string, number>();
  for (const { own } of starts) left.set(own, (left.get(own) ?? 0) + 1);
  return starts.find(({ line, own }, at) => {
    const isCalled = (label: string, times = 1) => calls.get(label)![times - 1]?.span[0] < line.at;
    const [times, next] = [left.get(own)!, starts.slice(at + 1, at + 3)];
    left.set(own, times - 1);
    return (
      isCalled(own, times) &&
      (/^\[[1i]\]/.test(own) || calls.get(own)![0].fit >= Fit.Good) &&
      (next.length === 0 || next.some((one) => isCalled(one.own)))
    );
  })?.line;
}

/** In a text with a blank after every line, a sentence may go on with the number of a note. */
const isLikeProse = ({ text }: Line) => VOLUME.test(text) || /^\d+ (?:\p{Ll}|\((?:\d|[^)]*\d{4}\)))/u.test(text);

/** Whether it is raised or in brackets. */
const isSetOff = ({ written, label }: Call) => written !== label;

/** Each note has one mark. Where several places suit it equally, or none does well, they are all in doubt. */
export function marksIn(body: Line[], notes: Note[]): Marks {
  const calls = callsIn(body);
  const sure = new Set(calls.filter(({ fit }) => fit === Fit.Certain).map(({ span }) => span));
  const doubtful = new Map<number, Span>();
  const wanted = new Map<string, number>();
  for (const { label, mark } of notes.slice(0, MOST_NOTES_A_PAGE))
    if (mark) wanted.set(label!, (wanted.get(label!) ?? 0) + 1);
  const inBrackets = new Set(notes.filter(({ lines }) => lines[0].text[0] === "[").map(({ label }) => label));
  for (const [label, count] of wanted) {
    const alike = inBrackets.has(label) ? calls.filter(({ written }) => written === `[${label}]`) : [];
    const own = (alike.length > 0 ? alike : calls).flatMap((call): Call[] => {
      if (call.label === label) return [call];
      if (!call.written.endsWith(label) || !/^\d/.test(label)) return [];
      const fit = /^(?:1[6-9]|20)\d\d$|,\d{3}$/.test(call.word.slice(0, -label.length)) ? Fit.Fair : Fit.Poor;
      return [{ ...call, fit, span: [call.span[1] - label.length, call.span[1]] }];
    });
    // What the page has twice, such as `CO2` or `§1.2`, is a word of its own.
    const words = new Map<string, number>();
    for (const { word } of own) words.set(word, (words.get(word) ?? 0) + 1);
    const fitOf = ({ fit, word }: Call) =>
      fit === Fit.Fair && word !== label && words.get(word)! > 1 ? Fit.Poor : fit;
    const best = Math.max(Fit.Poor, ...own.map(fitOf));
    const mayBePower = best === Fit.Raised && own.some(({ word }) => POWER.test(word));
    const isRival = (call: Call) =>
      mayBePower ? fitOf(call) >= Fit.Fair : best === Fit.Fair && /^\d{5}/.test(call.written);
    const suited = own.filter((call) => fitOf(call) === best || isRival(call));
    for (const { span, word } of suited)
      if (best > Fit.Poor && suited.length <= count && !LIKELY_POWER.test(word)) sure.add(span);
      else if (!sure.has(span)) doubtful.set(span[1], span);
  }
  for (const span of letteredCalls(body, notes)) doubtful.set(span[1], span);
  const inOrder = (spans: Iterable<Span>) => [...spans].sort(([one], [other]) => one - other);
  return { marks: inOrder(sure), doubtfulMarks: inOrder(doubtful.values()) };
}

/** An `[a]` may be a word that a quotation has changed, even where a later paragraph begins as its note would. */
function letteredCalls(body: Line[], notes: Note[]): Span[] {
  const lines = [...body, ...notes.flatMap(({ lines }) => lines)];
  const starts = lines.filter(({ text, followsBlank }) => followsBlank && /^\[[a-zA-Z]\] \P{Ll}/u.test(text));
  const places = new Map(starts.map(({ text, at }) => [text[1], at]));
  // Those that are also Roman numbers may have been found as notes.
  for (const { label } of notes) places.delete(label!);
  const callsOf = ({ text, at }: Line) =>
    Array.from(text.matchAll(/(?<= )\[([a-zA-Z])\](?!\p{L})/gu))
      .filter(([, letter]) => at < (places.get(letter) ?? 0))
      .map(({ index }): Span => [at + index, at + index + 3]);
  return places.size > 0 ? body.flatMap(callsOf).slice(0, MOST_NOTES_A_PAGE) : [];
}

/** Every number and sign in these lines that could call a note. Its span takes in a space before it. */
function callsIn(lines: Line[], most = MOST_CALLS_A_PAGE): Call[] {
  const calls: Call[] = [];
  for (const [number, { text, at }] of lines.entries()) {
    for (const { 0: written, index } of text.matchAll(CALL)) {
      if (calls.length >= most) return calls;
      const end = index + written.length;
      const before = text.slice(Math.max(0, index - 30), index);
      const after = end < text.length ? text.slice(end, end + 30) : `\n${lines[number + 1]?.text.slice(0, 30) ?? ""}`;
      const span: Span = [at + index - Number(before.endsWith(" ") && !/^\p{L}/u.test(after)), at + end];
      const word = before.match(/[^\s(]*$/)![0] + written;
      calls.push({ written, label: bare(written), span, fit: fitOf(before, written, after), word });
    }
  }
  return calls;
}

function fitOf(before: string, written: string, after: string): Fit {
  if (!before) return after[0] === "\n" ? Fit.Poor : Fit.None;
  if (isRaised(written)) {
    if (/^[⁄/]/.test(after) || /[⁻⁄/]$/.test(before) || /[⁰¹²³⁴-⁹]{4}/.test(written)) return Fit.None;
    const mayBeCents = /\d[.,]$/.test(before) && written.length === 2;
    return /[.,;:?!”’"] ?$/.test(before) && !mayBeCents ? Fit.Certain : Fit.Raised;
  }
  const followsSpace = /\s$/.test(before);
  if (!/^\d/.test(written))
    return !followsSpace ? Fit.Good : /\b(?:at|paras?\.?) $|\* $/.test(before) ? Fit.None : Fit.Fair;
  if (BEFORE_A_NUMBER.test(before) || (/^[.,:]/.test(after) && !/\p{Ll}$/u.test(before))) return Fit.None;
  const beginsSentence = /^(?:[)\]”]|\s+[^\p{Ll}\s]|\n$)/u.test(after);
  if (followsSpace) {
    // Otherwise it is the volume of a citation.
    if (/[.,;?!”’)] $/.test(before))
      return /^\s+(?:\p{Lu}\p{L}{0,5}\.|\d)/u.test(after) ||
        !(beginsSentence || /” $/.test(before)) ||
        /\d, $/.test(before)
        ? Fit.Poor
        : Fit.Fair;
    const isAfterNoun =
      /(?:^|\s)\p{Ll}+ $/u.test(before) &&
      !new RegExp(`\\b(?:${SMALL_WORD}|age|count|note|page|paragraph|section|step) $`).test(before);
    return isAfterNoun && after[0] === "—" ? Fit.Fair : Fit.Poor;
  }
  if (/\bCA$/.test(before)) return Fit.Poor;
  if (/\d\.$/.test(before)) return beginsSentence ? Fit.Fair : Fit.None;
  if (/\d[,:]$/.test(before)) return written.length === (before.endsWith(",") ? 3 : 2) ? Fit.Poor : Fit.Fair;
  return /(?:\p{L}{2}[.,:]|\p{Ll}{3}|[)\]”’"][.,:]?|[;?!])$/u.test(before) ? Fit.Good : Fit.Fair;
}
