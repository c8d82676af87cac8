/** What a document, and an English word list, say of how words are spelled. It does no I/O. */

import type { Piece } from "./pieces.ts";

/** English words, in lower case. */
export type Dictionary = Set<string>;

export const setOf = (words: string) => new Set(words.trim().split(/\s+/));

const WORD = /\p{L}+(?:-\p{L}+)*/gu;
const LATIN =
  setOf(`alia amici amicus banc certiorari curiae curiam decisis dicta facie facto fide habeas hoc ibid infra
  judicata jure limine mens minimis novo nunc parte patriae pauperis personam prima quo rata rea rem res se seq silentio sponte sua supra tunc voir`);
/** The list has no names. */
const PLACES = setOf(`alabama alaska america american arizona arkansas california carolina colorado columbia connecticut
  dakota delaware england english florida georgia hampshire hawaii idaho illinois indiana kansas kentucky louisiana
  maryland massachusetts mexico michigan minnesota mississippi missouri montana nebraska nevada oklahoma oregon
  pennsylvania tennessee texas vermont virginia washington wisconsin wyoming`);
const ENDINGS = [
  ...setOf("able al ed er ers es ily ing ings ion ions ism ist ists ity ive ization ize ized izes ly ness ory s"),
];
const BEGINNING = /^(?:anti|counter|de|dis|inter|intra|mis|neuro|non|over|post|pre|re|sub|un|under)/;
const LONGEST_WORD = 40;

/** The same for `pre-empts` and `pre-emption`. */
const stemOf = (words: string) => words.replace(/(?<=\p{L}{4})(?:e?s|e|ed|ings?|ers?|ions?|ive)$/u, "") + "…";

export class Spelling {
  /** How often it has each word that no end of a line can have broken, and each pair, with a space or a hyphen between. */
  #counts = new Map<string, number>();
  #dictionary: Dictionary;

  constructor(lines: Piece[], dictionary: Dictionary) {
    this.#dictionary = dictionary;
    const add = (words: string, times = 1) => this.#counts.set(words, this.count(words) + times);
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
        const spelled = [word, ...(before && part !== word ? [before + part] : [])];
        for (const one of spelled) (this.count(one) || add(stemOf(one)), add(one));
        if (part !== word) [`${before}-`, part].forEach((half) => add(half));
        else if (before) add(`${before} ${word}`);
      });
    }
  }

  /** Of a word, of `two words` or `two-words`, or of all that begin with `two-` or end with `-words`. */
  count(words: string): number {
    return this.#counts.get(words) ?? 0;
  }

  /** In how many forms, such as the plural, the document has a word or `two-words`. */
  forms(words: string): number {
    return this.count(stemOf(words));
  }

  isWord(word: string): boolean {
    return this.#counts.has(word) || this.#dictionary.has(word) || LATIN.has(word) || PLACES.has(word);
  }

  /** Whether the list has it, or its singular. */
  isListed(word: string): boolean {
    return [word, word.replace(/(?<=.{4})s$/, "")].some((one) => this.#dictionary.has(one) || PLACES.has(one));
  }

  /** Whether it is made of known words as English makes them, like `nonrecurring` and `lakebed`. */
  mayBeWord(word: string): boolean {
    if (word.length > LONGEST_WORD) return false;
    const isLong = (part: string) => part.length > 3 && this.isWord(part);
    const roots = [word, word.replace(BEGINNING, "")].flatMap((one) => {
      const stems = ENDINGS.filter((ending) => one.endsWith(ending)).map(({ length }) => one.slice(0, -length));
      return [one, ...stems.flatMap((stem) => [stem, `${stem}e`, `${stem}y`])];
    });
    const isPair = (_: string, at: number) =>
      word.length - at > 2 && isLong(word.slice(0, at)) && this.isWord(word.slice(at));
    return this.isWord(word) || (word.length > 6 && (roots.some(isLong) || [...word].some(isPair)));
  }
}
