/** Cuts every row of a listing into word numbers. At 400,000 names this is the slowest step of a first visit. */

import type { Table } from "@lanternfold/reader";
import { Vocabulary, type Words, doubled, marker, toAscii, withoutOldReporter } from "./words.ts";

export type Rows = Pick<Table, "size" | "text" | "bounds" | "court" | "courts" | "name" | "isText" | "at" | "position">;

/** Texts as word numbers, end to end, so that a search reads memory in order. Text t runs from `ends[t]`. */
export interface Numbered {
  vocabulary: Words;
  words: Int32Array;
  ends: Int32Array;
}

/** Plain data, which the device can keep. */
export interface Cut {
  /** How many rows are searched. The text of a long PDF is not, since it is found and opened as that PDF. */
  size: number;
  documents: Numbered;
  /** Each distinct court. */
  courts: Numbered;
  courtNames: string[];
  /** For each row: its year or 0, and the words of its title or else of its name. */
  year: Uint16Array;
  titleWords: Uint16Array;
}

const TAB = 9;
const [encoder, decoder] = [new TextEncoder(), new TextDecoder()];

export const cut = (rows: Rows): Cut => new Cutter(rows).run();

class Cutter {
  readonly rows: Rows;
  #documents: Texts;
  #year: Uint16Array;
  #titleWords: Uint16Array;

  constructor(rows: Rows) {
    this.rows = rows;
    this.#documents = new Texts(rows.text.length >> 2);
    this.#year = new Uint16Array(rows.size);
    this.#titleWords = new Uint16Array(rows.size);
  }

  run(): Cut {
    let size = 0;
    for (let row = 0; row < this.rows.size; row++) {
      if (!this.rows.isText(row)) (this.#add(row), size++);
      this.#documents.finish();
    }
    const [courts, courtNames] = [new Texts(0), this.rows.courts];
    for (const name of courtNames.map((name) => encoder.encode(name))) {
      courts.pushText(name, 0, name.length);
      courts.finish();
    }
    const facts = { year: this.#year, titleWords: this.#titleWords };
    return { size, documents: this.#documents.done(), courts: courts.done(), courtNames, ...facts };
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

    // A name often begins with its title. No search can tell if the title is then left out.
    const name = bounds[2 * row];
    const repeated = date > title + 1 ? endOfRepeat(text, name, title, date - 1) : title;
    const titleWords = repeated < 0 ? texts.pushText(text, title, date - 1) : texts.pushWords(text, name, repeated);
    const nameWords =
      repeated < 0 ? texts.pushText(text, name, title) : titleWords + texts.pushText(text, repeated, title);
    this.#titleWords[row] = titleWords;
    if (court > docket + 1) {
      texts.push(DOCKET);
      texts.pushText(text, docket, court - 1);
    } else if (texts.hasTwoNumbersInARow(nameWords)) {
      // A name such as `Bell-v-Kelly_No-07-1223.txt` tells its docket number too.
      texts.push(DOCKET);
      texts.push(END);
    }
    for (let at = citations, to; at < end; at = to + 1) texts.pushCitation(text, at, (to = fieldEnd(text, at, end)));
    // Without a date, its field may still say which details were guessed.
    if (docket > date + 1 && text[date] !== QUESTION_MARK) {
      texts.push(YEAR);
      texts.push(texts.vocabulary.next(text, date, date + 4));
      for (let at = date; at < date + 4; at++) this.#year[row] = 10 * this.#year[row] + text[at] - 48;
    }
  }
}

/** What parts two words, and is no word itself. */
const IS_GAP = new Uint8Array(256).map((_, byte) =>
  Number(byte < 128 && !/[a-z\d'&]/i.test(String.fromCharCode(byte))),
);

/** Where the title ends in the name, if the name begins with it but for its gaps. Otherwise -1. The title follows the name. */
function endOfRepeat(text: Uint8Array, name: number, title: number, end: number): number {
  const nameEnd = title;
  while (title < end && name < nameEnd) {
    if (IS_GAP[text[title]] === 0) {
      if (text[title++] !== text[name++]) return -1;
      continue;
    }
    if (IS_GAP[text[name]] === 0) return -1;
    while (title < end && IS_GAP[text[title]] === 1) title++;
    while (name < nameEnd && IS_GAP[text[name]] === 1) name++;
  }
  const isBetweenWords = name === nameEnd || IS_GAP[text[name]] === 1 || IS_GAP[text[name - 1]] === 1;
  return title === end && isBetweenWords ? name : -1;
}

function fieldEnd(text: Uint8Array, at: number, end: number): number {
  while (at < end && text[at] !== TAB) at++;
  return at;
}

const [OPENING, QUESTION_MARK] = [0x28, 0x3f];
/** The markers are the first words of every vocabulary. */
const [END, DOCKET, YEAR] = [0, 1, 2];
export const FIRST_WORD = 3;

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
    if (this.#length === this.words.length) this.words = doubled(this.words);
    this.words[this.#length++] = word;
  }

  /** Adds the words of one field and its end, and returns how many words there were. */
  pushText(bytes: Uint8Array, start: number, end: number): number {
    const count = this.pushWords(bytes, start, end);
    this.push(END);
    return count;
  }

  pushWords(bytes: Uint8Array, start: number, end: number): number {
    const { vocabulary } = this;
    const before = this.#length;
    let word = vocabulary.next(bytes, start, end);
    for (; word >= 0; word = vocabulary.next(bytes, vocabulary.at, end)) this.push(word);
    if (word === -2) {
      this.#length = before;
      const ascii = encoder.encode(toAscii(decoder.decode(bytes.subarray(start, end))));
      return this.pushWords(ascii, 0, ascii.length);
    }
    return this.#length - before;
  }

  /** As its volume, its reporter's marker and its page. What does not have that shape is kept as plain words. */
  pushCitation(bytes: Uint8Array, start: number, end: number) {
    let open = start;
    while (open < end && bytes[open] !== OPENING) open++;
    const both = open < end && withoutOldReporter(decoder.decode(bytes.subarray(start, end)));
    if (both) {
      for (const one of both.map((one) => encoder.encode(one))) this.pushCitation(one, 0, one.length);
      return;
    }
    let volume = this.#length;
    this.pushText(bytes, start, end);
    const first = volume;
    const { words, vocabulary } = this;
    while (volume < this.#length && !vocabulary.isNumber(words[volume])) volume++;
    let page = volume + 1;
    while (page < this.#length && !vocabulary.isNumber(words[page])) page++;
    if (page >= this.#length || page === volume + 1) return;
    const reporter = this.#reporter(volume + 1, page);
    // A letter at the end is a part of the page, as in "1201(A)" and "110001-U". The last word is the field's end.
    const hasLetter = page + 3 === this.#length && /^[a-z]$/.test(vocabulary.word(words[page + 1]));
    words[first] = words[volume];
    words[first + 1] = reporter;
    words[first + 2] = words[page];
    if (hasLetter) words[first + 3] = words[page + 1];
    this.#length = first + (hasLetter ? 4 : 3);
    this.push(END);
  }

  #reporter(start: number, end: number): number {
    const { words, vocabulary } = this;
    let key = end - start <= 3 ? 0 : NaN;
    for (let at = start; at < end; at++) key = words[at] < 2 ** 17 ? key * 2 ** 17 + words[at] : NaN;
    let id = this.#reporters.get(key);
    if (id !== undefined) return id;
    id = vocabulary.intern(
      marker.reporter(Array.from(words.subarray(start, end), (id) => vocabulary.word(id)).join("")),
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

  done(): Numbered {
    const words = this.words.slice(0, this.#length);
    // Frees it now, where a browser can, and not at some later collection.
    (this.words.buffer as ArrayBuffer).transfer?.(0);
    return { vocabulary: this.vocabulary.data, words, ends: Int32Array.from(this.ends) };
  }
}
