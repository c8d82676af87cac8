/** Cuts documents and typed text into the same plain words, and numbers the distinct ones. */

import anyAscii from "any-ascii";

/** Words that no text has, which the index puts between a document's own. */
export const marker = {
  /** Ends a field, so that no phrase runs on into the next. */
  END: "#",
  DOCKET: "#-",
  YEAR: "#@",
  /** One word for all spellings of a reporter, from its words run together: `S. Ct.`, `S.Ct.` and `Sup. Ct.`. */
  reporter: (joined: string) =>
    "#" +
    joined
      .replace(/^supct/, "sct")
      .replace(/^fed(?=app|supp)/, "f")
      .replace(/^lawed/, "led"),
};

/** Takes the first citation of the form `5 U.S. (1 Cranch) 137` apart: the text with `5 U.S. 137`, and `1 Cranch 137`. */
export function withoutOldReporter(text: string): [string, string] | undefined {
  const found = /([A-Za-z.]\s*)\((\d+\s[A-Za-z][^\d()]*)\)\s*(\d+)/.exec(text);
  if (!found) return;
  const [whole, before, inside, page] = found;
  return [
    `${text.slice(0, found.index)}${before} ${page}${text.slice(found.index + whole.length)}`,
    `${inside} ${page}`,
  ];
}

/** Where the command's transliteration differs from this package's in a way that changes words. */
const SPELLED: Record<string, string> = { "§": "SS", "—": "--", "\u00ad": "" };
const [encoder, decoder] = [new TextEncoder(), new TextDecoder()];

export function toAscii(text: string): string {
  const spell = (one: string) => SPELLED[one] ?? anyAscii(one) + (/\p{Ideographic}/u.test(one) ? " " : "");
  return text.replace(/[^\0-\x7f]/gu, spell);
}

const isDigit = (byte: number) => byte >= 48 && byte <= 57;
const isLetter = (byte: number) => (byte | 32) >= 97 && (byte | 32) <= 122;
export const isNumber = (word: string) => isDigit(word.charCodeAt(word.length - 1));

const pair = (letters: string) => (letters.charCodeAt(0) << 8) | letters.charCodeAt(1);
const [ST, TH, ND, RD] = ["st", "th", "nd", "rd"].map(pair);
const [APOSTROPHE, AMPERSAND, ZERO, D, V] = [..."'&0dv"].map((one) => one.charCodeAt(0));
const mix = (hash: number, byte: number) => Math.imul(hash ^ byte, 0x01000193);

/** A vocabulary as plain data. */
export interface Words {
  size: number;
  /** An open-addressed table of pairs: a hash, and a word's number plus one. */
  table: Int32Array;
  /** Every word, end to end, and where each starts. */
  spelled: Uint8Array;
  starts: Int32Array;
  /** One bit for each letter of each word. */
  letters: Int32Array;
}

/** Every distinct word of some documents. It works on bytes, because a large library has ten million words to cut. */
export class Vocabulary {
  readonly data: Words;
  /** Where the word that `next` returned ends. */
  at = 0;
  #word = new Uint8Array(1 << 14);
  #text = "";

  constructor(data?: Words) {
    const [table, starts, letters] = [2048, 1024, 1024].map((length) => new Int32Array(length));
    this.data = data ?? { size: 0, table, spelled: new Uint8Array(1 << 14), starts, letters };
  }

  word(id: number): string {
    const { spelled, starts, size } = this.data;
    if (this.#text.length < starts[id + 1])
      this.#text += decoder.decode(spelled.subarray(this.#text.length, starts[size]));
    return this.#text.slice(starts[id], starts[id + 1]);
  }

  /**
   * The number of the next word of `bytes[at..end]`, -1 at the end, or -2 on meeting a byte that is not ASCII. A word
   * is a run of letters in lower case, a number without its leading zeros, or an ordinal such as `9th`.
   */
  next(bytes: Uint8Array, at: number, end: number): number {
    const word = this.#word;
    for (; at < end; at++) {
      let byte = bytes[at];
      let length = 0;
      let hash = 0;
      if (byte > 127) return -2;
      if (isLetter(byte)) {
        for (; at < end; at++) {
          byte = bytes[at];
          if (isLetter(byte)) hash = mix(hash, (word[length++] = byte | 32));
          // O'Brien and Ass'n are one word each.
          else if (byte !== APOSTROPHE) break;
        }
        this.at = at;
        if (byte > 127) return -2;
        if (word[0] === V && (this.#is("vs", length) || this.#is("versus", length))) return this.intern("v");
      } else if (isDigit(byte)) {
        while (bytes[at] === ZERO && at + 1 < end && isDigit(bytes[at + 1])) at++;
        while (at < end && isDigit(bytes[at])) hash = mix(hash, (word[length++] = bytes[at++]));
        let [after, ending] = [at, 0];
        while (after < end && after < at + 3 && isLetter(bytes[after])) ending = (ending << 8) | bytes[after++] | 32;
        if (after < end && bytes[after] > 127) return -2;
        // Lawyers write both 2nd and 2d.
        if (ending === ND || ending === RD) ending = D;
        if (ending === ST || ending === TH) hash = mix(hash, (word[length++] = ending >> 8));
        if (ending === ST || ending === TH || ending === D) {
          hash = mix(hash, (word[length++] = ending & 255));
          at = after;
        }
        this.at = at;
      } else if (byte === AMPERSAND) {
        this.at = at + 1;
        return this.intern("and");
      } else continue;
      return this.#find(length, hash, true);
    }
    return -1;
  }

  intern(word: string): number {
    return this.#find(word.length, this.#take(word), true);
  }

  /** -1 for a word that it lacks. */
  id(word: string): number {
    return this.#find(word.length, this.#take(word), false);
  }

  isNumber(id: number): boolean {
    return isDigit(this.data.spelled[this.data.starts[id + 1] - 1]);
  }

  #is(text: string, length: number): boolean {
    if (length !== text.length) return false;
    for (let at = 0; at < length; at++) if (this.#word[at] !== text.charCodeAt(at)) return false;
    return true;
  }

  #take(text: string): number {
    let hash = 0;
    for (let at = 0; at < text.length; at++) hash = mix(hash, (this.#word[at] = text.charCodeAt(at)));
    return hash;
  }

  #find(length: number, hash: number, adds: boolean): number {
    const { table, spelled, starts } = this.data;
    const word = this.#word;
    const mask = table.length - 2;
    for (let slot = (hash ^ (hash >>> 15)) & mask; ; slot = (slot + 2) & mask) {
      const id = table[slot + 1] - 1;
      if (id < 0) return adds ? this.#add(slot, length, hash) : -1;
      if (table[slot] !== hash) continue;
      const start = starts[id];
      let same = 0;
      while (same < length && spelled[start + same] === word[same]) same++;
      if (same === length && starts[id + 1] === start + length) return id;
    }
  }

  #add(slot: number, length: number, hash: number): number {
    const { data } = this;
    const [id, word] = [data.size++, this.#word];
    const start = data.starts[id];
    if (start + length > data.spelled.length) data.spelled = doubled(data.spelled);
    if (data.size === data.starts.length) [data.starts, data.letters] = [doubled(data.starts), doubled(data.letters)];
    for (let at = 0; at < length; at++) data.spelled[start + at] = word[at];
    for (let at = 0; at < length && isLetter(word[at]); at++) data.letters[id] |= 1 << (word[at] - 97);
    data.starts[id + 1] = start + length;
    data.table[slot] = hash;
    data.table[slot + 1] = id + 1;
    if (4 * data.size > data.table.length) this.#grow();
    return id;
  }

  #grow() {
    const [old, table] = [this.data.table, new Int32Array(2 * this.data.table.length)];
    const mask = table.length - 2;
    for (let from = 0; from < old.length; from += 2) {
      if (old[from + 1] === 0) continue;
      let slot = (old[from] ^ (old[from] >>> 15)) & mask;
      while (table[slot + 1] !== 0) slot = (slot + 2) & mask;
      table[slot] = old[from];
      table[slot + 1] = old[from + 1];
    }
    this.data.table = table;
  }
}

export function doubled<T extends Uint8Array | Int32Array>(old: T): T {
  const larger = new (old.constructor as new (length: number) => T)(2 * old.length);
  larger.set(old);
  return larger;
}

/** One bit for each letter of a word. A word that begins with anything else has none. */
export function letters(word: string): number {
  let set = 0;
  for (let at = 0; at < word.length && isLetter(word.charCodeAt(at)); at++) set |= 1 << (word.charCodeAt(at) - 97);
  return set;
}

/** A word, and the spaces and punctuation after it. */
export interface Token {
  word: string;
  gap: string;
}

export function tokens(text: string): Token[] {
  const ascii = toAscii(text);
  const [bytes, vocabulary] = [encoder.encode(ascii), new Vocabulary()];
  const found: Token[] = [];
  for (let id; (id = vocabulary.next(bytes, vocabulary.at, bytes.length)) >= 0;) {
    found.push({ word: vocabulary.word(id), gap: ascii.slice(vocabulary.at).match(/^[^a-z0-9]*/i)![0] });
  }
  return found;
}
