/** Finds words in a document, across the ends of its lines and pages. */

import type { Ask } from "./engine.ts";
import type { PageText, Parts } from "./parts.ts";
import { type Piece, type Span, lastUpTo, spotOf, without } from "./pieces.ts";
import type { Stretch } from "./questions.ts";

const MOST_MATCHES = 5000;
const ALIKE = ["'‘’", '"“”', "-‐–—\u00ad"];

export interface Matches {
  /** In order. One that crosses a line or a page has a span on each side. */
  all: Span[][];
  /** Whether the document has the words only as a search of the library's text takes them, such as in the plural. */
  areSimilar: boolean;
}

export class Matcher {
  /** The body runs on from page to page, and so do the footnotes. */
  #flows: Flow[];
  /** The pages as they stand, for words that run from one part into another. */
  #whole: Flow;

  constructor(pages: PageText[], parts: Parts[]) {
    const flow = (lines: (page: Parts) => Parts["body"]) =>
      new Flow(parts.flatMap((page) => lines(page).flatMap((line) => [...without(line, page.marks), { text: "\n" }])));
    this.#flows = [flow(({ body }) => body), flow(({ notes }) => notes), flow(({ head, foot }) => [...head, ...foot])];
    this.#whole = new Flow(pages.flatMap(({ text }, page) => [{ text, at: spotOf(page) }, { text: "\f" }]));
  }

  async find(query: string, ask: Ask): Promise<Matches> {
    const literal = async ({ plain }: Flow) => matchesIn(plain, pattern(plainly(query)));
    const similar = async ({ text }: Flow) => (await ask({ ask: "find", text, query, most: MOST_MATCHES })) ?? [];
    /** Such as `Weiß` for `Weiss`. Only the module knows how such letters are spelled. */
    const respelled = async (flow: Flow) => {
      if (!isForeign(query) && !isForeign(flow.plain)) return [];
      const taken = new Set((await literal(flow)).map(([[start]]) => start));
      const isRespelled = (one: Stretch[]) => isForeign(query) || one.some((it) => isForeign(flow.plain.slice(...it)));
      return (await similar(flow)).filter((one) => !taken.has(one[0][0]) && isRespelled(one));
    };
    const foundBy = async (search: (flow: Flow) => Promise<Stretch[][]>, flows: Flow[]) => {
      const found = await Promise.all(flows.map(async (flow) => (await search(flow)).map((one) => flow.spansOf(one))));
      return found.flat().filter((spans) => spans.length > 0);
    };
    for (const search of query.trim() ? [literal, similar] : []) {
      for (const flows of [this.#flows, [this.#whole]]) {
        const found = await foundBy(search, flows);
        if (found.length === 0) continue;
        const all = search === literal ? found.concat(await foundBy(respelled, flows)) : found;
        all.sort((one, other) => one[0][0] - other[0][0]);
        return { all: all.slice(0, MOST_MATCHES), areSimilar: search === similar };
      }
    }
    return { all: [], areSimilar: false };
  }
}

/** Pieces as one text. */
class Flow {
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
const plainly = (text: string) => text.replace(/[À-ɏ²³¹⁰-⁹]/g, (character) => character.normalize("NFKD")[0]);

/** Whether it has a letter that is not plain even without its accent. */
const isForeign = (text: string) => /[^\P{L}A-Za-z]/u.test(plainly(text));

/** Matches through a word that a line’s end or a bracket breaks, whichever way quotes are curled, and with `U. S.` for `U.S.` */
function pattern(query: string): RegExp {
  const one = (character: string, at: number, all: string[]) => {
    const alike = ALIKE.find((set) => set.includes(character));
    const own = alike ? `[${alike}]` : `\\u{${character.codePointAt(0)!.toString(16)}}`;
    if (at === all.length - 1) return own;
    if (/\p{L}/u.test(character)) return `${own}(?:[-\u00ad]?\\n|\u00ad|\\[\\]?|\\])?`;
    return /[.§¶]/.test(character) ? `${own}\\s{0,2}` : `${own}\\n?`;
  };
  const words = query.trim().split(/\s+/);
  const gap = (word: string, at: number) => (at === words.length - 1 ? "" : /[.§¶]$/.test(word) ? "\\s*" : "\\s+");
  return new RegExp(words.map((word, at) => [...word].map(one).join("") + gap(word, at)).join(""), "giu");
}

function matchesIn(text: string, pattern: RegExp): Stretch[][] {
  const matches: Stretch[][] = [];
  for (const { index, 0: found } of text.matchAll(pattern)) {
    if (matches.push([[index, index + found.length]]) === MOST_MATCHES) break;
  }
  return matches;
}
