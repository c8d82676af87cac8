/** The text of the open document, apart from how it is laid out. */

import type { Ask } from "./engine.ts";
import { type Flow, flowsOf } from "./flows.ts";
import { Joiner } from "./joining.ts";
import type { PageText } from "./lines.ts";
import { Matcher } from "./matching.ts";
import { type Parts, partsOf } from "./parts.ts";
import { type Span, offsetOf, pageOf, spotOf } from "./pieces.ts";
import type { Citation, Row } from "./questions.ts";
import type { Dictionary } from "./spelling.ts";

export const MAX_LINKS = 4000;
const MAX_TEXT_PAGES = 2000;
/** Of all pages together. The longest real opinions have a tenth. */
const MAX_CHARACTERS = 5e6;
/** Beyond so many, lines are not told apart, since each takes an object and perhaps an element. */
const MAX_LINES = 100_000;
/** A PDF is read no further after so many pages that cannot be read, of which each may take seconds. */
const MAX_FAILURES = 3;
/** A page of a scan may have a clerk's stamp as text, but not as many characters as this. */
const FEWEST_CHARACTERS_A_PAGE = 200;

export class Source {
  /** A PDF's are read when they are first needed, since reading them all may outlast the quiet. */
  readonly texts: (PageText | undefined)[];
  readonly ask: Ask;
  #dictionary: Dictionary;
  #onGap: () => void;
  #whole?: Promise<Reading>;
  #characters = 0;
  #unreadable = new Set<number>();

  constructor(texts: (PageText | undefined)[], ask: Ask, dictionary: Dictionary, onGap: () => void) {
    [this.texts, this.ask, this.#dictionary, this.#onGap] = [texts, ask, dictionary, onGap];
  }

  whole(): Promise<Reading> {
    return (this.#whole ??= this.first(this.texts.length));
  }

  async first(count: number): Promise<Reading> {
    let failures = 0;
    const pages: PageText[] = [];
    for (let page = 0; page < Math.min(count, this.texts.length); page++) {
      const isToBeRead = !this.texts[page] && this.#characters < MAX_CHARACTERS && failures < MAX_FAILURES;
      if (isToBeRead && !(await this.read(page))) failures++;
      if (!this.texts[page]) this.#onGap();
      pages.push(this.texts[page] ?? { text: "" });
    }
    return new Reading(pages, this.#dictionary);
  }

  /** A PDF's page, whose text is kept while there is room. */
  async read(page: number) {
    const read = await this.ask({ ask: "read", page });
    if (!read) this.#unreadable.add(page);
    if (read && !this.texts[page] && this.#characters < MAX_CHARACTERS)
      this.#characters += (this.texts[page] = textOfRows(read.rows)).text.length;
    return read;
  }

  /**
   * Those in some pages, in order and with spots for their starts and ends. One that crosses a page's end is there for
   * each side of it.
   */
  async citations({ parts }: Reading, most: number, firstPage = 0): Promise<Citation[]> {
    const flows = flowsOf(parts).slice(0, 2);
    const found = await this.ask({ ask: "citations", texts: flows.map(({ text }) => text), most });
    const placed = (citation: Citation, flow: Flow) => {
      const sides = new Map<number, Citation>();
      for (const span of flow.spansOf([[citation.start, citation.end]])) {
        const [start, end] = span.map((spot) => spot + spotOf(firstPage));
        sides.set(pageOf(start), { ...citation, start: sides.get(pageOf(start))?.start ?? start, end });
      }
      return [...sides.values()];
    };
    const all = found?.flatMap((some, at) => some.flatMap((one) => placed(one, flows[at]))) ?? [];
    return all.sort((one, other) => one.start - other.start);
  }

  /** Those on a PDF's page. The pages around it show what its running head is, and where its sentences go on. */
  async citationsOn(page: number, own: PageText, most: number): Promise<Citation[]> {
    for (const near of [page - 1, page + 1])
      if (near in this.texts && !this.texts[near] && !this.#unreadable.has(near)) await this.read(near);
    const first = Math.max(0, page - 2);
    const pages = this.texts
      .slice(first, page + 3)
      .map((text, at) => (first + at === page ? own : (text ?? { text: "" })));
    const all = await this.citations(new Reading(pages, this.#dictionary), most * pages.length, first);
    return all.filter(({ start }) => pageOf(start) === page).slice(0, most);
  }

  /** The lines between two spots as they stand, but for words that a soft hyphen breaks. */
  between([from, to]: Span): string {
    const texts = this.texts.slice(pageOf(from), pageOf(to) + 1).map((page) => page?.text ?? "[…]\n");
    texts.push(texts.pop()!.slice(0, offsetOf(to)));
    return texts
      .join("\n")
      .slice(offsetOf(from))
      .replace(/\u00ad(?:[ \r]*\n\s*)?/g, "");
  }
}

/** Pages that are at hand, and what is worked out from them when it is first needed. */
export class Reading {
  readonly pages: PageText[];
  readonly lineCount: number;
  #dictionary: Dictionary;
  #parts?: Parts[];
  #joiner?: Joiner;
  #matcher?: Matcher;

  constructor(pages: PageText[], dictionary: Dictionary) {
    [this.pages, this.#dictionary] = [pages, dictionary];
    this.lineCount = pages.reduce((sum, { text }) => sum + text.split(/\r?\n|\r/, MAX_LINES).length, 0);
  }

  get parts() {
    return (this.#parts ??= this.lineCount < MAX_LINES ? partsOf(this.pages) : this.pages.map(undivided));
  }

  get joiner() {
    const lines = () => this.parts.flatMap(({ body, notes }) => [...body, ...notes]);
    return (this.#joiner ??= new Joiner(lines(), this.#dictionary));
  }

  get matcher() {
    return (this.#matcher ??= new Matcher(this.pages, this.parts));
  }
}

function undivided({ text }: PageText, page: number): Parts {
  const body = [{ text, at: spotOf(page), indent: 0, followsBlank: false }];
  const none = { head: [], notes: [], foot: [], footnotes: [], marks: [], doubtfulMarks: [] };
  return { ...none, body, isStartSure: true, isEndSure: true };
}

/** A form feed parts two pages. Blank pages within a text stay, so that its numbers are those of the PDF that it came from. */
export function pagesOf(text: string): PageText[] {
  const split = text.split("\f", MAX_TEXT_PAGES + 2);
  if (split.length > MAX_TEXT_PAGES + 1) return [{ text }];
  while (split.length > 1 && !split.at(-1)!.trim()) split.pop();
  return split.map((text) => ({ text }));
}

/** Whether these pages of a PDF have so little text that what they say must be in pictures. */
export const isScan = (pages: PageText[]) =>
  pages.reduce((sum, { text }) => sum + text.replace(/\s+/g, "").length, 0) < FEWEST_CHARACTERS_A_PAGE * pages.length;

/** What stands before a row in its page's text. */
export const leadOf = ({ followsBlank, indent }: Row) => (followsBlank ? "\n" : "") + " ".repeat(indent);

/** What stands after a word of a row. Two spaces part columns. */
export function gapAfter({ words, size }: Row, at: number): string {
  return at + 1 === words.length ? "" : words[at + 1][1] - words[at][2] > 2 * size ? "  " : " ";
}

/** The page as a text file would have it, with indents and blank lines. */
export function textOfRows(rows: Row[]): PageText {
  const written = rows.map((row) => leadOf(row) + row.words.map(([text], at) => text + gapAfter(row, at)).join(""));
  return { text: written.map((line) => `${line}\n`).join(""), sizes: rows.map(({ size }) => size) };
}
