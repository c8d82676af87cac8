/** The text of the open document, apart from how it is laid out. */

import type { Ask } from "./engine.ts";
import { type Dictionary, Joiner } from "./joining.ts";
import { Matcher } from "./matching.ts";
import { type PageText, type Parts, partsOf } from "./parts.ts";
import { type Span, offsetOf, pageOf, spotOf } from "./pieces.ts";
import type { Citation, Row } from "./questions.ts";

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
    if (read && !this.texts[page] && this.#characters < MAX_CHARACTERS)
      this.#characters += (this.texts[page] = textOfRows(read.rows)).text.length;
    return read;
  }

  /** Those in each of some pages, with spots for their starts and ends. */
  async citations(pages: PageText[], firstPage: number, most: number): Promise<Citation[]> {
    const found = await this.ask({ ask: "citations", texts: pages.map(({ text }) => text), most });
    const placed = (all: Citation[], at: number) =>
      all.map((one) => ({ ...one, start: spotOf(firstPage + at, one.start), end: spotOf(firstPage + at, one.end) }));
    return found?.flatMap(placed) ?? [];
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
  return { head: [], body, notes: [], foot: [], marks: [], isStartSure: true, isEndSure: true };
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
