/** The listing of a checkpoint, read from its columns (docs/catalog-formats.md) into one run of text. */

import { MOST_DETAILS_BYTES } from "../limits.ts";
import { type Bytes, check, discard, fromUtf8, hex, readU32, utf8 } from "../protocol/bytes.ts";
import { Input } from "../protocol/postcard.ts";
import type { Listed } from "../types.ts";
import { readHeader } from "./manifest.ts";
import { detailsOf } from "./names.ts";

/** Names, titles, dates, docket numbers, courts, citations. */
const COLUMNS = 6;
const COURTS = 4;
/** Ends each cell. UTF-8 never has it. */
const END = 0xff;
/** `POINTER + n` stands for the word of the name that comes after skipping `n`, from the word last pointed at. */
const POINTER = 0x10;
/** The format, and the snapshot's number and hash. */
const HEADER_BYTES = 41;
const TAB = 9;
const SPACE = 32;
const PART_MARK = 1;
/** A name with its part's number, a line of details, and the word that overran that line. */
const MOST_ROW_BYTES = 4096;
const MOST_NAME_BYTES = 1026;
const IN_WORD = new Uint8Array(256).map((_, byte) => Number(byte > 127 || /[a-z\d]/i.test(String.fromCharCode(byte))));

/** A table as plain data. Its layout may change with any version of this package. */
export interface TableData {
  checkpoint: string;
  size: number;
  text: Uint8Array;
  bounds: Uint32Array;
  lengths: Uint32Array;
  parts: Uint8Array;
  court: Int32Array;
  courts: string[];
}

/** Documents in name order, without an object for each. Blocks and the further parts of long documents have no rows. */
export class Table {
  readonly size: number;
  /** Names the snapshot that it lists, for a program that keeps something made from it. */
  readonly checkpoint: string;
  /** UTF-8: each row's name, and then its details as `title ⇥ date ⇥ docket ⇥ ⇥ citation ⇥ citation…`. */
  readonly text: Uint8Array;
  /** Row r's name is `text[bounds[2r]..bounds[2r+1]]`, and its details run on to `bounds[2r+2]`. */
  readonly bounds: Uint32Array;
  /** Courts are few and their names long, so each row has only a place in `courts`, or -1. */
  readonly court: Int32Array;
  readonly courts: string[];
  /** The highest bit says whether the row is a long PDF's text. */
  readonly #lengths: Uint32Array;
  readonly #parts: Uint8Array;

  /** @internal Without any data it is empty. */
  constructor(data: TableData = { checkpoint: "", ...newRows(0, 0) }) {
    [this.checkpoint, this.size, this.text, this.bounds] = [data.checkpoint, data.size, data.text, data.bounds];
    [this.#lengths, this.#parts] = [data.lengths, data.parts];
    [this.court, this.courts] = [data.court, data.courts];
  }

  /** @internal The table of a checkpoint's section, which is this one if it has been read already. */
  replacedBy(section: Bytes): Table {
    const checkpoint = checkpointOf(section);
    return checkpoint === this.checkpoint ? this : new Table({ checkpoint, ...readRows(section) });
  }

  /** @internal */
  get data(): TableData {
    const { checkpoint, size, text, bounds, court, courts } = this;
    return { checkpoint, size, text, bounds, court, courts, lengths: this.#lengths, parts: this.#parts };
  }

  name(row: number): string {
    return fromUtf8(this.#span(2 * row));
  }

  isText(row: number): boolean {
    return this.#lengths[row] >>> 31 === 1;
  }

  at(row: number): Listed {
    const [bytes, details] = [this.#lengths[row] & 0x7fffffff, detailsOf(fromUtf8(this.#span(2 * row + 1)))];
    if (this.court[row] >= 0) details.court = this.courts[this.court[row]];
    return { name: this.name(row), bytes, parts: this.#parts[row], isText: this.isText(row), details };
  }

  /** The first row whose name is not before this one. */
  position(name: string): number {
    const wanted = utf8(name);
    let [low, high] = [0, this.size];
    while (low < high) {
      const middle = (low + high) >>> 1;
      if (compareBytes(this.#span(2 * middle), wanted) < 0) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  #span(at: number): Uint8Array {
    return this.text.subarray(this.bounds[at], this.bounds[at + 1]);
  }
}

function checkpointOf(section: Bytes): string {
  const { id } = readHeader(new Input(section), 0);
  return `${id.number} ${hex(id.manifest)}`;
}

/** Only its header, for whoever has its table already. A thread that is sent 46 MB frees them late. The caller gives it up. */
export function unlessHeld(section: Bytes, held: string | undefined): Bytes {
  if (checkpointOf(section) !== held) return section;
  const header = section.slice(0, HEADER_BYTES);
  discard(section);
  return header;
}

export function compareBytes(one: Uint8Array, other: Uint8Array): number {
  const shorter = Math.min(one.length, other.length);
  for (let at = 0; at < shorter; at++) if (one[at] !== other[at]) return one[at] - other[at];
  return one.length - other.length;
}

function newRows(count: number, textBytes: number) {
  const [text, bounds] = [new Uint8Array(textBytes), new Uint32Array(2 * count + 1)];
  const [court, courts] = [new Int32Array(count), [] as string[]];
  return { size: 0, text, bounds, court, courts, lengths: new Uint32Array(count), parts: new Uint8Array(count) };
}

function readRows(section: Bytes) {
  const input = new Input(section);
  const [count, ...sizes] = readHeader(input, 1 + COLUMNS).counts;
  const planes = input.take(4 * count);
  const columns = new Columns(
    section,
    sizes.map((size) => input.take(size).byteOffset - section.byteOffset),
  );
  // Memory that is never written to costs nothing, so the guess is generous.
  const rows = newRows(count, 2 * section.length + MOST_ROW_BYTES);
  let text = new DataView(rows.text.buffer);
  for (let at = 0, end = 0; at < count; at++) {
    if (rows.text.length - end < MOST_ROW_BYTES) {
      const old = rows.text;
      (rows.text = new Uint8Array(2 * old.length)).set(old);
      text = new DataView(rows.text.buffer);
    }
    const middle = columns.readName(text, end);
    const next = columns.readDetails(text, middle);
    // Names that are not documents' begin with a control character.
    if (rows.text[end] < SPACE) continue;
    if (middle - end > 2 && rows.text[middle - 2] === PART_MARK) {
      rows.parts[rows.size - 1]++;
      continue;
    }
    const row = rows.size++;
    rows.bounds[2 * row + 1] = middle;
    rows.bounds[2 * row + 2] = end = next;
    rows.parts[row] = 1;
    rows.court[row] = columns.court;
    rows.lengths[row] =
      planes[at] | (planes[count + at] << 8) | (planes[2 * count + at] << 16) | (planes[3 * count + at] << 24);
  }
  const bounds = rows.bounds.subarray(0, 2 * rows.size + 1);
  return { ...rows, bounds, courts: columns.courts, text: rows.text.subarray(0, bounds.at(-1)) };
}

/**
 * Reads one row after another. It writes some 60 MB before a search works, so it moves four bytes at a time where it
 * can, and may write a few bytes past what it returns.
 */
class Columns {
  /** Of the row that was last read, as a place in `courts`. */
  court = -1;
  readonly courts: string[] = [];
  /** By a hash of the name. One that collides takes the other's place here, so a court may be in `courts` twice. */
  readonly #known = new Map<number, { name: DataView; court: number }>();
  readonly #section: Bytes;
  readonly #wide: DataView;
  /** Where the next cell of each column begins. */
  readonly #next: Int32Array;
  readonly #name = new Uint8Array(MOST_NAME_BYTES + 8);
  readonly #wideName = new DataView(this.#name.buffer);
  #nameLength = 0;
  /** Where each word of the name begins and ends. */
  readonly #words = new Int32Array(MOST_NAME_BYTES + 8);

  constructor(section: Bytes, starts: number[]) {
    this.#section = section;
    this.#wide = new DataView(section.buffer, section.byteOffset, section.length);
    this.#next = Int32Array.from(starts);
  }

  /** Writes the next name into `text` from `start`, and returns where it ends. */
  readName(text: DataView, start: number): number {
    const section = this.#section;
    const name = this.#wideName;
    let at = this.#next[0];
    let length = Math.min(section[at++], this.#nameLength);
    // Five more columns follow, so a read of four bytes stays within the section.
    for (let run = 4; run === 4; at += run, length += run) {
      check(length <= MOST_NAME_BYTES);
      const four = this.#wide.getInt32(at, true);
      name.setInt32(length, four, true);
      run = bytesBefore(zeroBytes(~four));
    }
    copy(text, start, name, 0, length);
    this.#next[0] = at + 1;
    this.#nameLength = length;
    return start + length;
  }

  /** Likewise for the line of details that goes with that name. */
  readDetails(text: DataView, start: number): number {
    const section = this.#section;
    const wide = this.#wide;
    const words = this.#words;
    const lastWide = section.length - 4;
    let wordCount = 0;
    let word = 0;
    let to = start;
    let end = start;
    for (let column = 1; column < COLUMNS; column++) {
      const first = this.#next[column];
      const cell = to;
      let at = first;
      for (;;) {
        check(to - start <= MOST_DETAILS_BYTES + COLUMNS && at < section.length);
        const four = at <= lastWide ? wide.getInt32(at, true) : readU32(section, at) | 0;
        const run = bytesBefore(zeroBytes(~four) | zeroBytes((four & 0xf0f0f0f0) ^ (POINTER * 0x01010101)));
        text.setInt32(to, four, true);
        to += run;
        at += run;
        if (run === 4) continue;
        const byte = section[at++];
        if (byte === END) break;
        wordCount ||= this.#findWords();
        for (word += byte - POINTER; word >= wordCount;) word -= wordCount;
        const length = words[2 * word + 1] - words[2 * word];
        copy(text, to, this.#wideName, words[2 * word++], length);
        to += length;
      }
      if (column === COURTS) {
        this.court = to > cell ? this.#courtOf(text, cell, to) : -1;
        to = cell;
      } else if (at > first + 1) end = to;
      this.#next[column] = at;
      text.setUint8(to++, TAB);
    }
    return end;
  }

  #courtOf(text: DataView, start: number, end: number): number {
    // Zeros after it, so that it can be read four bytes at a time.
    text.setInt32(end, 0);
    const length = (end - start + 3) & ~3;
    let hash = 0;
    for (let at = 0; at < length; at += 4)
      hash = Math.imul(hash ^ (hash >>> 13) ^ text.getInt32(start + at), 0x01000193);
    const known = this.#known.get(hash >> 2);
    let same = known?.name.byteLength === length ? 0 : -1;
    while (same >= 0 && same < length && known!.name.getInt32(same) === text.getInt32(start + same)) same += 4;
    if (same === length) return known!.court;
    const name = text.buffer.slice(start, start + length) as ArrayBuffer;
    this.#known.set(hash >> 2, { name: new DataView(name), court: this.courts.length });
    return this.courts.push(fromUtf8(new Uint8Array(name, 0, end - start))) - 1;
  }

  #findWords(): number {
    const name = this.#name;
    const words = this.#words;
    const length = this.#nameLength;
    let edges = 0;
    for (let at = 0, before = 0; at < length; at++) {
      // Without a branch, since the processor cannot guess where words end.
      const inWord = IN_WORD[name[at]];
      words[edges] = at;
      edges += inWord ^ before;
      before = inWord;
    }
    words[edges] = length;
    check(edges > 0);
    return (edges + 1) >> 1;
  }
}

/** The top bit is set in the first byte that is zero, and in none before it. */
const zeroBytes = (four: number) => (four - 0x01010101) & ~four & 0x80808080;

/** How many of four bytes come before the first that is marked. */
const bytesBefore = (marks: number) => (32 - Math.clz32(~marks & (marks - 1))) >> 3;

function copy(target: DataView, to: number, source: DataView, from: number, length: number) {
  for (let at = 0; at < length; at += 4) target.setInt32(to + at, source.getInt32(from + at, true), true);
}
