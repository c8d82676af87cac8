/** Decides what belongs between one line and the next: a space, a hyphen, or nothing. It does no I/O. */

import type { Piece, Placed } from "./pieces.ts";

/** English words, in lower case. */
export type Dictionary = Set<string>;

const WORD = /\p{L}+(?:-\p{L}+)*/gu;
/** Words of their own that more often begin another. */
const PREFIX =
  /^(?:anti|co|con|counter|de|dis|extra|in|inter|mis|multi|non|out|over|post|pre|pro|re|sub|super|un|under)$/;
const SUFFIX = /^(?:able|ably|age|al|ally|ant|ate|dom|er|ers|ful|hood|ion|ions|ism|less|like|ness|or|ors|ship|wide)$/;

/** The document's own spelling comes first, and then the dictionary's. */
export class Joiner {
  /** How often it has each word that no end of a line can have broken, and each pair, with a space or a hyphen between. */
  #counts = new Map<string, number>();
  #dictionary: Dictionary;
  /** Some programs drop the hyphen of a broken word when they extract a text: "interro" at the end, then "gation". */
  #hasLostHyphens: boolean;

  constructor(lines: Piece[], dictionary: Dictionary) {
    this.#dictionary = dictionary;
    const count = (word: string) => this.#counts.set(word, this.#count(word) + 1);
    for (const { text } of lines) {
      const words: string[] =
        text
          .toLowerCase()
          .replace(/[[\]\u00ad]/g, "")
          .match(WORD) ?? [];
      const parts = words.flatMap((word) => word.split(/(?=-)/));
      const inner = parts.slice(/^\p{Ll}/u.test(text) ? 1 : 0, /[\p{L}\u00ad-]$/u.test(text) ? -1 : undefined);
      inner.forEach((part, at) => {
        const [word, before] = [part, inner[at - 1]].map((part) => part?.replace("-", ""));
        count(word);
        if (before) count(part === word ? `${before} ${word}` : before + part);
      });
    }
    const isSurelyBroken = ({ text }: Piece, at: number) => {
      const [start, rest] = halves(text, lines[at + 1]?.text ?? "");
      return start && rest && this.#isWord(start + rest) && !this.#isWord(rest);
    };
    this.#hasLostHyphens = lines.filter(isSurelyBroken).length > lines.length / 300;
  }

  join(lines: Placed[]): Piece[] {
    return lines.flatMap((line, at) => (at + 1 < lines.length ? this.ended(line, lines[at + 1].text) : [line]));
  }

  /** A line without a hyphen that only its end has caused, and what belongs between it and the next. */
  ended(line: Placed, next: string): Piece[] {
    const hyphen = /\S[\u00ad‐-]$/.test(line.text.slice(-2)) ? line.text.at(-1) : undefined;
    const bare = hyphen ? line.text.slice(0, -1) : line.text;
    const between = hyphen ? this.#forHyphen(bare, next, hyphen === "\u00ad") : this.#forNone(bare, next);
    return between === hyphen ? [line] : [{ ...line, text: bare }, ...(between ? [{ text: between }] : [])];
  }

  #forHyphen(line: string, next: string, isSoft: boolean): string {
    const [start, rest] = halves(line, next);
    if (!start || !rest) return isSoft && start ? "" : "-";
    const [apart, together] = [this.#count(`${start}-${rest}`), this.#count(start + rest)];
    if (apart !== together) return apart > together ? "-" : "";
    if (/^(?:and|or|to)$/.test(rest) && !this.#isWord(start + rest) && /^\w+ \w+-/.test(next)) return "- ";
    if (this.#dictionary.has(start + rest)) return "";
    if (/\p{Ll}$/u.test(line) && /^\p{Lu}/u.test(next)) return /\bMa?c$/.test(line.slice(-4)) ? "" : "-";
    if (/\d(?:st|nd|rd|th)$/.test(line.slice(-3))) return "-";
    const isCompound = /-\p{L}+$/u.test(line.slice(-40)) || /^\p{L}+-./u.test(next);
    const isOwn = (word: string) => (isCompound || word.length > 2) && this.#isWord(word);
    const isName = /\p{Lu}\p{Ll}+$/u.test(line.slice(-40)) && !this.#count(rest);
    return isOwn(start) && isOwn(rest) && !PREFIX.test(start) && !SUFFIX.test(rest) && !isName ? "-" : "";
  }

  #forNone(line: string, next: string): string {
    if (/\S[—–/]$/.test(line.slice(-2))) return "";
    const [start, rest] = halves(line, next);
    if (!this.#hasLostHyphens || !start || !rest || !/^\p{Ll}/u.test(next)) return " ";
    if (this.#count(`${start} ${rest}`)) return " ";
    if (this.#count(`${start}-${rest}`)) return "-";
    const areTwo = this.#isWord(start) && this.#isWord(rest);
    return this.#count(start + rest) || (this.#isWord(start + rest) && !areTwo) ? "" : " ";
  }

  #count(word: string) {
    return this.#counts.get(word) ?? 0;
  }

  #isWord(word: string) {
    return this.#counts.has(word) || this.#dictionary.has(word);
  }
}

/** The last letters of a line and the first of the next, in lower case. */
function halves(line: string, next: string): (string | undefined)[] {
  const [start, rest] = [line.slice(-60).match(/[\p{L}[\]]+$/u), next.match(/^[\p{L}[\]]+/u)];
  return [start, rest].map((letters) => letters?.[0].toLowerCase().replace(/[[\]]/g, ""));
}
