/** Finds words in a document, across the ends of its lines and pages. */

import COMMON from "../../../../crates/text/src/common.txt";
import type { Ask } from "./engine.ts";
import { Flow, flowsOf, plainly } from "./flows.ts";
import type { PageText } from "./lines.ts";
import type { Parts } from "./parts.ts";
import { type Span, spotOf } from "./pieces.ts";
import type { Stretch } from "./questions.ts";

const MOST_MATCHES = 5000;
/** Of a search of the library's text: a quoted phrase, a citation or a word. */
const TERM = /["“]([^"”]+)["”]?|\d+ (?:[A-Z][A-Za-z’']*\.? ?|[a-z]{1,4}\. ?|us ){1,4}(?:\d[a-z]{1,2} )?\d+|[^\s"“”]+/g;
const MOST_TERMS = 12;
const COMMON_WORDS = new Set(COMMON.split(/\s+/));
const WORD_START = String.raw`(?<![\p{L}\d]|\p{L}[-\u00ad]\n)`;
const WORD_END = String.raw`(?=(?:e?s|e?d|ing)?(?![\p{L}\d]|[-\u00ad]\n\p{L}))`;
/** A soft hyphen, spaces and joiners of no width, and the marks of a text's direction. */
const UNSEEN = String.raw`[\u00ad\u200b-\u200f\u202a-\u202e\u2060-\u2069\u061c\ufeff]`;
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
    this.#flows = flowsOf(parts);
    this.#whole = new Flow(pages.flatMap(({ text }, page) => [{ text, at: spotOf(page) }, { text: "\f" }]));
  }

  /** What a search of the library's text has listed the document for: its phrases, all its words in a row, or each. */
  async findSearched(query: string, ask: Ask): Promise<Matches> {
    const terms = [...query.matchAll(TERM)].filter(([term]) => !/^(?:-|is:)/.test(term));
    const phrases = terms.flatMap(([, phrase]) => phrase ?? []);
    const words = terms.flatMap(([term, phrase]) => phrase?.split(/\s+/) ?? term);
    const telling = words
      .map((word) => word.replace(/^[([]+|[,;:?!)\]]+$/g, ""))
      .filter((word) => /[\p{L}\d]/u.test(word) && !COMMON_WORDS.has(word.toLowerCase()));
    for (const sought of [phrases, [words.join(" ")], telling]) {
      const each = await Promise.all([...new Set(sought)].slice(0, MOST_TERMS).map((one) => this.find(one, ask, true)));
      const all = [...new Map(each.flatMap(({ all }) => all).map((spans) => [spans[0][0], spans])).values()];
      if (all.length > 0) return { all: inOrder(all), areSimilar: each.every((one) => one.areSimilar || !one.all[0]) };
    }
    return { all: [], areSimilar: false };
  }

  async find(query: string, ask: Ask, areWholeWords = false): Promise<Matches> {
    const literal = async ({ text, plain }: Flow) => {
      const sought = pattern(plainly(query), areWholeWords);
      // A raised digit ends a word, which it no longer does once it is lowered.
      const readings = areWholeWords ? [plain, text.replace(/[À-ɏ]+/g, plainly)] : [plain];
      return [...new Map(readings.flatMap((one) => matchesIn(one, sought)).map((one) => [one[0][0], one])).values()];
    };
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
        return { all: inOrder(all), areSimilar: search === similar };
      }
    }
    return { all: [], areSimilar: false };
  }
}

const inOrder = (all: Span[][]) => all.sort((one, other) => one[0][0] - other[0][0]).slice(0, MOST_MATCHES);

/** Whether it has a letter that is not plain even without its accent. */
const isForeign = (text: string) => /[^\P{L}A-Za-z]/u.test(plainly(text));

/** Matches through a word that a line’s end or a bracket breaks, whichever way quotes are curled, and with `U. S.` for `U.S.` */
function pattern(query: string, areWholeWords: boolean): RegExp {
  const one = (character: string, at: number, all: string[]) => {
    const alike = ALIKE.find((set) => set.includes(character));
    const own = alike ? `[${alike}]` : `\\u{${character.codePointAt(0)!.toString(16)}}`;
    if (at === all.length - 1) return own;
    if (/\p{L}/u.test(character)) return `${own}(?:[-\u00ad]?\\n|${UNSEEN}+|\\[\\]?|\\])?`;
    return /[.§¶]/.test(character) ? `${own}\\s{0,2}` : `${own}\\n?`;
  };
  const words = query.trim().split(/\s+/);
  const gap = (word: string, at: number) => (at === words.length - 1 ? "" : /[.§¶]$/.test(word) ? "\\s*" : "\\s+");
  const letters = words.map((word, at) => [...word].map(one).join("") + gap(word, at)).join("");
  // Chinese and Japanese have no spaces, and no capitals.
  const start = areWholeWords && /^[\p{LC}\d]/u.test(words[0]) ? WORD_START : "";
  const end = areWholeWords && /[\p{LC}\d]$/u.test(words.at(-1)!) ? WORD_END : "";
  return new RegExp(start + letters + end, "giu");
}

function matchesIn(text: string, pattern: RegExp): Stretch[][] {
  const matches: Stretch[][] = [];
  for (const { index, 0: found } of text.matchAll(pattern)) {
    if (matches.push([[index, index + found.length]]) === MOST_MATCHES) break;
  }
  return matches;
}
