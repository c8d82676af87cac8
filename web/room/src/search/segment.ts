/** Some documents in name order, each as a list of word numbers. A segment never changes once it is built. */

import type { Cut, Rows } from "./cutting.ts";
import { Matcher } from "./matcher.ts";
import { Postings } from "./postings.ts";
import type { Typed } from "./typed.ts";
import { Vocabulary } from "./words.ts";

/** Added to the cost of a near miss, so that every match comes before it. */
const NEAR_RANK = 1_000_000;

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
  best: { rank: number; row: number; near: number; unconfirmed: boolean }[];
}

export class Segment {
  readonly rows: Rows;
  readonly cut: Cut;
  #vocabulary: Vocabulary;
  #postings?: Postings;
  /** For each row, the last search's marks. See `Matcher.mark`. */
  #touched: Int32Array;
  #plain: Int32Array;
  #starts: Int32Array;

  constructor(rows: Rows, cut: Cut) {
    this.rows = rows;
    this.cut = cut;
    this.#vocabulary = new Vocabulary(cut.documents.vocabulary);
    this.#touched = new Int32Array(rows.size);
    this.#plain = new Int32Array(rows.size);
    this.#starts = new Int32Array(cut.documents.vocabulary.size);
  }

  /** Does now what the first search for a word would have to. */
  prepare(): Postings {
    return (this.#postings ??= new Postings(this.cut.documents));
  }

  /** Readies a pass over every row but the `hidden` ones, which are marked with 1. A lenient pass follows a strict one. */
  scan(typed: Typed, { court, years }: Filters, hidden: Uint8Array, wanted: Wanted): (isLenient: boolean) => Matches {
    const matcher = new Matcher(typed, this.#vocabulary, this.#starts);
    const courts = court && this.courtsThatPass(court);
    if (!matcher.listsAll) matcher.mark(this.prepare(), this.#touched.fill(0), this.#plain.fill(0));
    return (isLenient) => this.#pass(matcher, courts, years, hidden, wanted, isLenient);
  }

  #pass(
    matcher: Matcher,
    courts: boolean[] | undefined,
    years: Filters["years"],
    hidden: Uint8Array,
    wanted: Wanted,
    isLenient: boolean,
  ): Matches {
    const [{ documents, year, titleWords }, { court }] = [this.cut, this.rows];
    const { words, ends } = documents;
    const [touched, plain, { listsAll }] = [this.#touched, this.#plain, matcher];
    const matches: Matches = { total: 0, found: 0, left: 0, best: [] };
    let worstKept = 2 * NEAR_RANK;
    for (let row = 0; row < year.length; row++) {
      if (!listsAll && (touched[row] === 0 || !matcher.isEnough(touched[row], isLenient))) continue;
      if (hidden[row] === 1 || ends[row] === ends[row + 1]) continue;
      if (years && (year[row] < years[0] || year[row] > years[1])) continue;
      if (courts && (court[row] < 0 || !courts[court[row]])) continue;
      const least = listsAll ? -1 : matcher.leastCost(touched[row], plain[row]);
      if (least >= 0 && least + titleWords[row] + (least > 0 ? NEAR_RANK : 0) > worstKept) {
        matches.total++;
        matches.left++;
        if (least === 0) matches.found++;
        continue;
      }
      const cost = matcher.judge(words, ends[row], ends[row + 1], titleWords[row], isLenient);
      if (cost < 0) continue;
      const rank = matcher.near === 0 ? cost : cost + NEAR_RANK;
      matches.total++;
      if (matcher.near === 0) matches.found++;
      if (rank < wanted.rank || (rank === wanted.rank && row < wanted.row)) continue;
      matches.left++;
      const { near, unconfirmed } = matcher;
      if (rank < worstKept && matches.best.push({ rank, row, near, unconfirmed }) > 2 * wanted.most) {
        worstKept = keepBest(matches, wanted.most).best[wanted.most - 1].rank;
      }
    }
    return keepBest(matches, wanted.most);
  }

  /** For each of `cut.courtNames`. */
  courtsThatPass(court: Typed): boolean[] {
    const { words, ends, vocabulary } = this.cut.courts;
    const matcher = new Matcher(court, new Vocabulary(vocabulary));
    return this.cut.courtNames.map(
      (_, at) => matcher.judge(words, ends[at], ends[at + 1], 0, false) >= 0 && matcher.near <= 1,
    );
  }
}

/** The sort is stable, so equal ranks stay in name order. */
function keepBest(matches: Matches, most: number): Matches {
  matches.best = matches.best.sort((one, other) => one.rank - other.rank).slice(0, most);
  return matches;
}
