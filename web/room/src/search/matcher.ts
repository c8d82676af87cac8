/** Judges a document by its word numbers: whether it is listed, whether as a near miss, and at what cost. */

import { Grade, type Phrase, citedTerms, contradicts, countBits, phrasesOf } from "./phrases.ts";
import type { Postings } from "./postings.ts";
import { MAX_REFERENCES, MAX_TERMS, type Reference, type Typed } from "./typed.ts";
import { type Vocabulary, marker } from "./words.ts";

/** Why a document is only a near miss, by the number that `Matcher.near` holds. */
export const NEAR = [null, "beginning", "spelling", "details", "words"] as const;
export type Near = (typeof NEAR)[number];

/** A document's cost is 1 for each word of its title, so that the shorter of two comes first, and these. */
const GRADE_COSTS = [0, 10, 40, 80, 120];
const OUT_OF_ORDER_COST = 25;
const LACKING_OPTIONAL_COST = 30;
const LACKING_TERM_COST = 300;
const LACKING_NUMBER_COST = 700;
const LACKING_YEAR_COST = 60;
const CONFLICT_COST = 100;
/** No phrase for a term is longer. */
const LOOKAHEAD = 16;

const set = <T>(all: T[], isIn: (one: T) => boolean) => all.reduce((bits, one, at) => bits | (+isIn(one) << at), 0);

export class Matcher {
  /** Of the document that was last judged, as a place in `NEAR`. */
  near = 0;
  /** Of that document too. See `Hit.unconfirmed`. */
  unconfirmed = false;
  /** In the order of their first words. */
  #phrases: Phrase[];
  /** For each word, one more than the place of the first phrase that starts with it, or 0. */
  #starts: Int32Array;
  #required: number;
  #optional: number;
  /** The required terms that are not the rest of a citation. */
  #named: number;
  /** The terms before a "v.", if one was typed between two required terms. */
  #firstParty = 0;
  /** Citations and docket numbers, and among them those that name one case. */
  #numbers: number;
  #identifying: number;
  #year: number;
  #byGrade = new Int32Array(GRADE_COSTS.length);
  /** For each of the next few places, the terms that are due there because the term before them ends there. */
  #duePlaces = new Int32Array(LOOKAHEAD);
  #dueTerms = new Int32Array(LOOKAHEAD);

  /** `starts` is room for a number for each word. It is 0.8 MB in a large library, so searches share it. */
  constructor(typed: Typed, vocabulary: Vocabulary, starts: Int32Array = new Int32Array(vocabulary.data.size)) {
    this.#phrases = phrasesOf(typed, vocabulary).sort((one, other) => one.first - other.first);
    this.#starts = starts.fill(0);
    for (let at = this.#phrases.length - 1; at >= 0; at--) this.#starts[this.#phrases[at].first] = at + 1;
    const references = (isIn: (one: Reference) => boolean) => set(typed.references, isIn) << MAX_TERMS;
    this.#required = set(typed.terms, (term) => !term.isOptional);
    this.#optional = set(typed.terms, (term) => term.isOptional);
    this.#named = this.#required & ~citedTerms(typed);
    this.#numbers = references(({ kind }) => kind !== marker.YEAR);
    this.#identifying = references(({ identifies }) => identifies);
    this.#year = references(({ kind }) => kind === marker.YEAR);
    const before =
      (1 <<
        Math.max(
          0,
          typed.terms.findIndex(({ text }) => text === "v"),
        )) -
      1;
    if (this.#required & before && this.#required & ~before) this.#firstParty = before;
  }

  /** Whether nothing was typed that a document could lack. */
  get listsAll(): boolean {
    return (this.#required | this.#numbers) === 0;
  }

  /**
   * Notes for each row the parts that it might satisfy. In `plain` it notes the terms that one word satisfies well,
   * and above those the terms that several words in a row might.
   */
  mark(postings: Postings, touched: Int32Array, plain: Int32Array) {
    for (const { first, rest, parts, grade } of this.#phrases) {
      const needed = parts & (this.#required | this.#numbers);
      if (needed === 0) continue;
      const [word, terms] = [postings.rarest(first, rest), parts & this.#required];
      postings.mark(word, touched, needed);
      if (terms && rest.length > 0) postings.mark(word, plain, terms << MAX_TERMS);
      else if (terms && grade <= Grade.equivalent) postings.mark(word, plain, terms);
    }
  }

  /**
   * If its marks alone show that a row is listed, and whether as a near miss, the least that its words can cost. That is
   * 0 for a match, and more for a near miss. Otherwise -1. It spares a close look at most rows that have a common word.
   */
  leastCost(touched: number, plain: number): number {
    if ((this.#numbers | this.#year) !== 0 || touched !== this.#required) return -1;
    const loose = this.#required & ~plain;
    return (loose & (plain >>> MAX_TERMS)) === 0 ? countBits(loose) * GRADE_COSTS[Grade.beginning] : -1;
  }

  /** The cost of `words[start..end]`, or -1 if they are not to be listed. With `isLenient` they may lack some terms. */
  judge(words: Int32Array, start: number, end: number, titleWords: number, isLenient: boolean): number {
    this.unconfirmed = false;
    return this.listsAll ? (this.near = 0) : this.#lookClosely(words, start, end, titleWords, isLenient);
  }

  /** Whether a document with these parts is listed. */
  isEnough(had: number, isLenient: boolean): boolean {
    const terms = had & this.#required;
    if (this.#required === 0) return (had & this.#numbers) !== 0;
    if (terms === this.#required || (had & this.#identifying) !== 0) return true;
    if (this.#named !== 0 && (this.#named & ~had) === 0) return true;
    if (!isLenient || terms === 0) return false;
    // Half of the terms will do if each party has one: "Blaine Lafler v. Anthony Cooper".
    const lead = 2 * countBits(terms) - countBits(this.#required);
    const first = this.#firstParty;
    return first === 0 ? lead > 0 : (terms & first) !== 0 && (terms & ~first) !== 0 && lead >= 0;
  }

  #lookClosely(words: Int32Array, start: number, end: number, cost: number, isLenient: boolean): number {
    const inOrder = this.#satisfy(words, start, end);
    let had = 0;
    let worst = 0;
    for (let grade = 0; grade < GRADE_COSTS.length; grade++) {
      const fresh = this.#byGrade[grade] & ~had;
      this.#byGrade[grade] = 0;
      if (fresh === 0) continue;
      cost += countBits(fresh) * GRADE_COSTS[grade];
      if (fresh & this.#required) worst = grade;
      had |= fresh;
    }
    if (!this.isEnough(had, isLenient)) return -1;

    // A document without a citation in the typed reporter, a docket number or a date is not held to the typed one.
    const isContradicted = ((had >>> MAX_REFERENCES) & ~had & (this.#numbers | this.#year)) !== 0;
    // One word is too little to go on, though, when the number beside it could not be checked.
    const terms = had & (this.#required | this.#optional);
    const isUnsupported = (this.#numbers & ~had) !== 0 && countBits(terms) === 1;
    const conflicts = (had & this.#identifying) === 0 && (isContradicted || isUnsupported);
    this.unconfirmed = (had & this.#identifying) === 0 && ((this.#numbers | this.#year) & ~had) !== 0;
    if (this.#required & ~had) this.near = 4;
    else this.near = conflicts ? 3 : worst >= Grade.oneSlip ? 2 : worst === Grade.beginning ? 1 : 0;
    return (
      cost +
      countBits(terms & ~inOrder) * OUT_OF_ORDER_COST +
      countBits(this.#optional & ~had) * LACKING_OPTIONAL_COST +
      countBits(this.#required & ~had) * LACKING_TERM_COST +
      countBits(this.#numbers & ~had) * LACKING_NUMBER_COST +
      countBits(this.#year & ~had) * LACKING_YEAR_COST +
      (conflicts ? CONFLICT_COST : 0)
    );
  }

  /** Notes the parts that the words satisfy at each grade. Returns the terms that follow the one typed before them. */
  #satisfy(words: Int32Array, start: number, end: number): number {
    const phrases = this.#phrases;
    const starts = this.#starts;
    let inOrder = 1;
    for (let at = start; at < end; at++) {
      const word = words[at];
      if (starts[word] === 0) continue;
      const dueHere = this.#dueAt(at);
      for (let next = starts[word] - 1; next < phrases.length && phrases[next].first === word; next++) {
        const { rest, parts, grade, otherHalf } = phrases[next];
        const after = at + 1 + rest.length;
        let same = 0;
        while (same < rest.length && words[at + 1 + same] === rest[same]) same++;
        if (after > end || same < rest.length) continue;
        if (otherHalf && contradicts(words.subarray(start, end), otherHalf)) continue;
        this.#byGrade[grade] |= parts;
        inOrder |= parts & (dueHere | (parts << 1));
        this.#dueTerms[after % LOOKAHEAD] = this.#dueAt(after) | (parts << 1);
        this.#duePlaces[after % LOOKAHEAD] = after;
      }
    }
    return inOrder;
  }

  /** Places count through all documents, and each document ends in a word that no term has, so none is stale. */
  #dueAt(place: number): number {
    return this.#duePlaces[place % LOOKAHEAD] === place ? this.#dueTerms[place % LOOKAHEAD] : 0;
  }
}
