/** For each word, the rows that have it, so that a search reads only the rows that could match. */

import { FIRST_WORD, type Numbered } from "./cutting.ts";

/** A step of this size leads to no row. It only shortens the way to the next. */
const LONGEST_STEP = 0xffff;

export class Postings {
  /** The steps of word w run from `#starts[w]`. Each is the distance to the next row that has the word, from row 0. */
  #starts: Int32Array;
  #steps: Uint16Array;

  constructor(texts: Numbered) {
    // Counted two places on, and filled one place on, so that each start is in its own place at the end.
    const starts = new Int32Array(texts.vocabulary.size + 2);
    walk(texts, starts.subarray(2));
    for (let word = 1; word < starts.length; word++) starts[word] += starts[word - 1];
    this.#starts = starts;
    this.#steps = new Uint16Array(starts.at(-1)!);
    walk(texts, starts.subarray(1), this.#steps);
  }

  /** Of these words, the one that fewest rows have. The markers that nearly every row has are not listed. */
  rarest(first: number, rest: number[]): number {
    const count = (word: number) => (word < FIRST_WORD ? Infinity : this.#starts[word + 1] - this.#starts[word]);
    return rest.reduce((best, word) => (count(word) < count(best) ? word : best), first);
  }

  /** Sets these bits for every row that has the word. */
  mark(word: number, marks: Int32Array, bits: number) {
    const steps = this.#steps;
    for (let at = this.#starts[word], end = this.#starts[word + 1], row = 0; at < end; at++) {
      row += steps[at];
      if (steps[at] !== LONGEST_STEP) marks[row] |= bits;
    }
  }
}

/** Moves each word's place on by its steps, and writes those down if there is somewhere to. */
function walk({ words, ends }: Numbered, places: Int32Array, steps?: Uint16Array) {
  const lastRows = new Int32Array(places.length);
  for (let row = 0; row + 1 < ends.length; row++) {
    for (let at = ends[row], end = ends[row + 1]; at < end; at++) {
      const word = words[at];
      if (word < FIRST_WORD) continue;
      for (let left = row - lastRows[word]; left >= 0; left -= LONGEST_STEP) {
        if (steps) steps[places[word]] = Math.min(left, LONGEST_STEP);
        places[word]++;
      }
      lastRows[word] = row;
    }
  }
}
