/** Marks what is found in the open document, and goes from one match to the next. */

import { type Layout, type Place, pageAt } from "./layout.ts";
import type { Matches } from "./matching.ts";
import { rangesIn } from "./nodes.ts";
import { pageOf } from "./pieces.ts";
import type { Source } from "./source.ts";

export interface Sought {
  query: string;
  /** Whether it is meant as a search of the library's text means it, and not letter by letter. */
  isOfSearch?: boolean;
  /** The match that the person was at, from 0. */
  current?: number;
}

export class Finding {
  #source: Source;
  #layout: Layout;
  #place: Place;
  #matches: Matches["all"] = [];
  #areSimilar = false;
  #current = 0;
  /** Counts searches, so that a slow one does not replace a later one. */
  #turn = 0;
  /** Whether the current match is still to be brought into sight, since its page has not been drawn. */
  #isOnItsWay = false;

  constructor(source: Source, layout: Layout, place: Place) {
    [this.#source, this.#layout, this.#place] = [source, layout, place];
    layout.onWords = () => this.#matches.length > 0 && this.#mark();
    place.signal.addEventListener("abort", () => CSS.highlights?.clear());
  }

  /** Starts at the first match from the top of the desk on. If the desk `stays`, that match is only marked. */
  async start({ query, isOfSearch, current }: Sought, stays = false) {
    const [turn, { desk, signal }] = [++this.#turn, this.#place];
    let matches: Matches = { all: [], areSimilar: false };
    if (query.trim()) {
      const [{ matcher }] = await Promise.all([this.#source.whole(), this.#layout.complete?.()]);
      matches = await matcher[isOfSearch ? "findSearched" : "find"](query, this.#source.ask);
    }
    if (turn !== this.#turn || signal.aborted) return;
    const [ranges, { top }] = [rangesIn(desk), desk.getBoundingClientRect()];
    const page = pageAt(this.#layout.sheets, desk.scrollTop);
    const isAhead = ([span]: Matches["all"][number]) =>
      pageOf(span[0]) === page ? (ranges(span)[0]?.getBoundingClientRect().top ?? top) >= top : pageOf(span[0]) > page;
    [this.#matches, this.#areSimilar] = [matches.all, matches.areSimilar];
    this.#go(current ?? Math.max(0, matches.all.findIndex(isAhead)), stays);
  }

  step(step: 1 | -1) {
    this.#go((this.#current + step + this.#matches.length) % Math.max(1, this.#matches.length));
  }

  #go(current: number, stays = false) {
    const match = this.#matches[current];
    [this.#current, this.#isOnItsWay] = [current, Boolean(match) && !stays];
    this.#place.onMatches(current + 1, this.#matches.length, this.#areSimilar);
    this.#mark();
    if (this.#isOnItsWay) this.#place.desk.scrollTop = this.#layout.sheets[pageOf(match[0][0])].offsetTop;
  }

  #mark() {
    const { desk } = this.#place;
    const ranges = rangesIn(desk);
    const [all, chosen] = [new Highlight(), new Highlight(...(this.#matches[this.#current] ?? []).flatMap(ranges))];
    for (const range of this.#matches.flat().flatMap(ranges)) all.add(range);
    CSS.highlights?.set("match", all);
    CSS.highlights?.set("chosen-match", chosen);
    const [first] = this.#isOnItsWay ? ranges(this.#matches[this.#current][0]) : [];
    if (!first) return;
    this.#isOnItsWay = false;
    const [words, frame] = [first.getBoundingClientRect(), desk.getBoundingClientRect()];
    const isBeside = words.left < frame.left || words.right > frame.left + desk.clientWidth;
    desk.scrollBy(
      isBeside ? words.left - frame.left - desk.clientWidth / 4 : 0,
      words.top - frame.top - desk.clientHeight / 4,
    );
  }
}
