/** A document's body, its footnotes and its heads, each as one text that runs on from page to page. */

import type { Parts } from "./parts.ts";
import { type Piece, type Span, lastUpTo, without } from "./pieces.ts";
import type { Stretch } from "./questions.ts";

export function flowsOf(parts: Parts[]): [body: Flow, notes: Flow, running: Flow] {
  const flow = (lines: (page: Parts) => Parts["body"]) =>
    new Flow(parts.flatMap((page) => lines(page).flatMap((line) => [...without(line, page.marks), { text: "\n" }])));
  return [flow(({ body }) => body), flow(({ notes }) => notes), flow(({ head, foot }) => [...head, ...foot])];
}

/** Pieces as one text. */
export class Flow {
  text: string;
  plain: string;
  #pieces: (Piece & { start: number })[];

  constructor(pieces: Piece[]) {
    let end = 0;
    this.#pieces = pieces.map(({ text, at }) => ({ text, at, start: (end += text.length) - text.length }));
    this.text = pieces.map(({ text }) => text).join("");
    this.plain = plainly(this.text);
  }

  spansOf(stretches: Stretch[]): Span[] {
    return stretches.flatMap(([from, to]) => {
      const [first, last] = [from, to - 1].map((place) => lastUpTo(this.#pieces, ({ start }) => start, place));
      return this.#pieces.slice(first, last + 1).flatMap(({ text, at, start }): Span[] => {
        return at === undefined ? [] : [[at + Math.max(0, from - start), at + Math.min(text.length, to - start)]];
      });
    });
  }
}

/** Without accents, and with raised digits lowered. Each character stays in its place. */
export const plainly = (text: string) => text.replace(/[À-ɏ²³¹⁰-⁹]/g, (character) => character.normalize("NFKD")[0]);
