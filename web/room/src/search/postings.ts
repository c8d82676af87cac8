/** For each word, the rows that have it, so that a search reads only the rows that could match. */

import { FIRST_WORD, type Numbered } from "./cutting.ts";

export class Postings {
  /** The rows of word w run from `#starts[w]`. A row is there once for each time that it has the word. */
  #starts: Int32Array;
  #rows: Int32Array;

  constructor({ words, ends, vocabulary }: Numbered) {
    // Counted two places on, and filled one place on, so that each start is in its own place at the end.
    const starts = new Int32Array(vocabulary.size + 2);
    for (let at = 0; at < words.length; at++) starts[words[at] + 2]++;
    starts.fill(0, 0, FIRST_WORD + 2);
    for (let word = 1; word < starts.length; word++) starts[word] += starts[word - 1];
    const rows = new Int32Array(starts.at(-1)!);
    for (let row = 0; row + 1 < ends.length; row++) {
      for (let at = ends[row], end = ends[row + 1]; at < end; at++) {
        const word = words[at];
        if (word >= FIRST_WORD) rows[starts[word + 1]++] = row;
      }
    }
    [this.#starts, this.#rows] = [starts, rows];
  }

  /** Of these words, the one that fewest rows have. The markers that nearly every row has are not listed. */
  rarest(first: number, rest: number[]): number {
    const count = (word: number) => (word < FIRST_WORD ? Infinity : this.#starts[word + 1] - this.#starts[word]);
    return rest.reduce((best, word) => (count(word) < count(best) ? word : best), first);
  }

  /** Sets these bits for every row that has the word. */
  mark(word: number, marks: Int32Array, bits: number) {
    const rows = this.#rows;
    for (let at = this.#starts[word], end = this.#starts[word + 1]; at < end; at++) marks[rows[at]] |= bits;
  }
}
