/** Some documents in name order, each as a list of word numbers. A segment never changes once it is built. */

import type { Table } from "@lanternfold/reader";
import { Matcher } from "./matcher.ts";
import type { Typed } from "./typed.ts";
import { Vocabulary, marker, toAscii } from "./words.ts";

export type Rows = Pick<Table, "size" | "text" | "bounds" | "name" | "isText" | "at" | "position">;

/** Added to the cost of a near miss, so that every match comes before it. */
const NEAR_RANK = 1_000_000;
const TAB = 9;
const [encoder, decoder] = [new TextEncoder(), new TextDecoder()];

export interface Filters {
  court?: Typed;
  years?: [number, number];
}

/** Which of the matches are wanted: the best `most` of those from this rank and row on. */
export interface Wanted {
  rank: number;
  row: number;
  most: number;
}

export interface Matches {
  total: number;
  /** Those that are not near misses. */
  found: number;
  /** Those from the wanted place on. */
  left: number;
  best: { rank: number; row: number; near: number }[];
}

export class Segment {
  readonly rows: Rows;
  /** Each distinct court. */
  readonly courts: string[] = [];
  /** How many rows are searched. The text of a long PDF is not, since it is found and opened as that PDF. */
  readonly size: number = 0;
  #documents: Texts;
  #courts = new Texts(0);
  #courtNumbers = new Map<number, { bytes: Uint8Array; number: number }[]>();
  /** For each row: its court or -1, its year or 0, and the words of its title or else of its name. */
  #court: Int32Array;
  #year: Uint16Array;
  #titleWords: Uint16Array;

  constructor(rows: Rows) {
    this.rows = rows;
    this.#documents = new Texts(rows.text.length >> 1);
    this.#court = new Int32Array(rows.size).fill(-1);
    this.#year = new Uint16Array(rows.size);
    this.#titleWords = new Uint16Array(rows.size);
    for (let row = 0; row < rows.size; row++) {
      if (!rows.isText(row)) (this.#add(row), this.size++);
      this.#documents.finish();
    }
  }

  #add(row: number) {
    const { text, bounds } = this.rows;
    const texts = this.#documents;
    const title = bounds[2 * row + 1];
    const end = bounds[2 * row + 2];
    // Each is one past the tab that ends the field before it.
    const date = fieldEnd(text, title, end) + 1;
    const docket = fieldEnd(text, date, end) + 1;
    const court = fieldEnd(text, docket, end) + 1;
    const citations = fieldEnd(text, court, end) + 1;

    const titleWords = date > title + 1 ? texts.pushText(text, title, date - 1) : -1;
    const nameWords = texts.pushText(text, bounds[2 * row], title);
    this.#titleWords[row] = titleWords < 0 ? nameWords : titleWords;
    if (court > docket + 1) {
      texts.push(DOCKET);
      texts.pushText(text, docket, court - 1);
    } else if (texts.hasTwoNumbersInARow(nameWords)) {
      // A name such as `Bell-v-Kelly_No-07-1223.txt` tells its docket number too.
      texts.push(DOCKET);
      texts.push(END);
    }
    for (let at = citations, to; at < end; at = to + 1) texts.pushCitation(text, at, (to = fieldEnd(text, at, end)));
    if (docket > date + 1) {
      texts.push(YEAR);
      texts.push(texts.vocabulary.next(text, date, date + 4));
      for (let at = date; at < date + 4; at++) this.#year[row] = 10 * this.#year[row] + text[at] - 48;
    }
    if (citations > court + 1) this.#court[row] = this.#courtNumber(text, court, citations - 1);
  }

  #courtNumber(text: Uint8Array, start: number, end: number): number {
    let hash = 0;
    for (let at = start; at < end; at++) hash = (31 * hash + text[at]) & 0xffffff;
    const alike = this.#courtNumbers.get(hash) ?? [];
    for (const { bytes, number } of alike) {
      let same = 0;
      while (same < bytes.length && bytes[same] === text[start + same]) same++;
      if (same === end - start && same === bytes.length) return number;
    }
    const bytes = text.subarray(start, end);
    this.#courtNumbers.set(hash, [...alike, { bytes, number: this.courts.length }]);
    this.#courts.pushText(text, start, end);
    this.#courts.finish();
    return this.courts.push(decoder.decode(bytes)) - 1;
  }

  /** One pass over every row but the `hidden` ones, which are marked with 1. */
  scan(typed: Typed, { court, years }: Filters, hidden: Uint8Array, wanted: Wanted, isLenient: boolean): Matches {
    const { words, ends, vocabulary } = this.#documents;
    const matcher = new Matcher(typed, vocabulary);
    const courts = court && this.#courtsThatPass(court);
    const matches: Matches = { total: 0, found: 0, left: 0, best: [] };
    let worstKept = Infinity;
    const prune = () => {
      matches.best = matches.best.sort((one, other) => one.rank - other.rank).slice(0, wanted.most);
      worstKept = matches.best[wanted.most - 1]?.rank ?? Infinity;
    };
    for (let row = 0; row < this.#year.length; row++) {
      if (hidden[row] === 1 || ends[row] === ends[row + 1]) continue;
      if (years && (this.#year[row] < years[0] || this.#year[row] > years[1])) continue;
      if (courts && (this.#court[row] < 0 || !courts[this.#court[row]])) continue;
      const cost = matcher.judge(words, ends[row], ends[row + 1], this.#titleWords[row], isLenient);
      if (cost < 0) continue;
      const rank = matcher.near === 0 ? cost : cost + NEAR_RANK;
      matches.total++;
      if (matcher.near === 0) matches.found++;
      if (rank < wanted.rank || (rank === wanted.rank && row < wanted.row)) continue;
      matches.left++;
      if (rank < worstKept && matches.best.push({ rank, row, near: matcher.near }) > 2 * wanted.most) prune();
    }
    prune();
    return matches;
  }

  #courtsThatPass(court: Typed): boolean[] {
    const { words, ends, vocabulary } = this.#courts;
    const matcher = new Matcher(court, vocabulary);
    return this.courts.map((_, at) => matcher.judge(words, ends[at], ends[at + 1], 0, false) >= 0 && matcher.near <= 1);
  }
}

function fieldEnd(text: Uint8Array, at: number, end: number): number {
  while (at < end && text[at] !== TAB) at++;
  return at;
}

/** The markers are the first words of every vocabulary. */
const [END, DOCKET, YEAR] = [0, 1, 2];

/** Texts as word numbers, end to end, so that a search reads memory in order. */
class Texts {
  readonly vocabulary = new Vocabulary();
  words: Int32Array;
  readonly ends = [0];
  #length = 0;
  /** The markers of reporters, by the numbers of their one to three words. */
  #reporters = new Map<number, number>();

  /** Room that is never written to takes no memory, so the guess should be high. */
  constructor(guess: number) {
    this.words = new Int32Array(guess + 1024);
    for (const word of [marker.END, marker.DOCKET, marker.YEAR]) this.vocabulary.intern(word);
  }

  push(word: number) {
    if (this.#length === this.words.length) {
      const larger = new Int32Array(2 * this.#length);
      larger.set(this.words);
      this.words = larger;
    }
    this.words[this.#length++] = word;
  }

  /** Adds the words of one field and its end, and returns how many words there were. */
  pushText(bytes: Uint8Array, start: number, end: number): number {
    const { vocabulary } = this;
    const before = this.#length;
    let word = vocabulary.next(bytes, start, end);
    for (; word >= 0; word = vocabulary.next(bytes, vocabulary.at, end)) this.push(word);
    if (word === -2) {
      this.#length = before;
      const ascii = encoder.encode(toAscii(decoder.decode(bytes.subarray(start, end))));
      return this.pushText(ascii, 0, ascii.length);
    }
    this.push(END);
    return this.#length - 1 - before;
  }

  /** As its volume, its reporter's marker and its page. What does not have that shape is kept as plain words. */
  pushCitation(bytes: Uint8Array, start: number, end: number) {
    let volume = this.#length;
    this.pushText(bytes, start, end);
    const first = volume;
    const { words, vocabulary } = this;
    while (volume < this.#length && !vocabulary.isNumber(words[volume])) volume++;
    let page = volume + 1;
    while (page < this.#length && !vocabulary.isNumber(words[page])) page++;
    if (page >= this.#length || page === volume + 1) return;
    const reporter = this.#reporter(volume + 1, page);
    words[first] = words[volume];
    words[first + 1] = reporter;
    words[first + 2] = words[page];
    this.#length = first + 3;
    this.push(END);
  }

  #reporter(start: number, end: number): number {
    const { words, vocabulary } = this;
    let key = end - start <= 3 ? 0 : NaN;
    for (let at = start; at < end; at++) key = words[at] < 2 ** 17 ? key * 2 ** 17 + words[at] : NaN;
    let id = this.#reporters.get(key);
    if (id !== undefined) return id;
    id = vocabulary.intern(
      marker.reporter(Array.from(words.subarray(start, end), (id) => vocabulary.words[id]).join("")),
    );
    if (!Number.isNaN(key)) this.#reporters.set(key, id);
    return id;
  }

  hasTwoNumbersInARow(lastWords: number): boolean {
    for (let at = this.#length - lastWords; at < this.#length - 1; at++) {
      if (this.vocabulary.isNumber(this.words[at - 1]) && this.vocabulary.isNumber(this.words[at])) return true;
    }
    return false;
  }

  finish() {
    this.ends.push(this.#length);
  }
}
