/**
 * Turns pages of lines, as a PDF or a text file breaks them, into paragraphs that flow at any width. It does no I/O.
 *
 * No word is added or dropped: running heads and footnotes stay on their page, and are only marked as what they are.
 */

export interface Block {
  kind: "running" | "heading" | "paragraph" | "quotation" | "note";
  text: string;
}

interface Line {
  text: string;
  indent: number;
  followsBlank: boolean;
}

/** Text with longer lines than this has a paragraph to a line, and text with shorter ones is a list. */
const WIDEST_WRAPPED = 132;
const NARROWEST_WRAPPED = 40;
/** Left and right pages may have different heads, and the first page of a chapter has none. */
const NEAR_PAGES = 4;
const SENTENCE_END = /[.:?!][”"’')\]]*\d{0,2}$/;
const ENDS_CAPTION = /Decided \w+ \d+, \d{4}\W?$/;
const RULE = /^[—–_-]{5,40}$/;
/** The start of a footnote, or a line that is only its number. */
const NOTE_MARK = /^(?:\d{1,3}|[*†‡]{1,3})(?: ?[A-Z“"‘(§]|$)/;
const WORD = /\p{L}+(?:-\p{L}+)*/gu;

export function reflow(pages: string[]): Block[][] {
  const lines = pages.map(linesOf);
  const lengths = lines.flat().map(({ text }) => text.length);
  const width = quantile(lengths, 0.9);
  const words = new Words(lines.flat());
  const [tops, bottoms] = [lines.map((page) => page.slice(0, 3)), lines.map((page) => page.slice(-1))];
  // Many documents have no foot, so that their pages end in lines of the body, of which two may well be alike.
  const [isHead, isFoot] = [runningAmong(tops, 2), runningAmong(bottoms, 3)];
  const blocks = lines.map((page, number) => {
    const headLines = leading(page.slice(0, 4), (line) => isHead(line, number));
    const head = page.splice(0, headLines);
    const foot = page.splice(page.length - leading(page.slice(-2).reverse(), (line) => isFoot(line, number)));
    const rule = page.findLastIndex(({ text }, at) => RULE.test(text) && at > 0 && text.length < 12);
    const notes = rule < 0 ? [] : page.splice(rule).slice(1);
    const body = page.filter(({ text }) => !RULE.test(text));
    const running = (lines: Line[]): Block[] =>
      lines.length > 0 ? [{ kind: "running", text: lines.map(({ text }) => text).join(" · ") }] : [];
    return [...running(head), ...bodyOf(body, width, words), ...notesOf(notes, words), ...running(foot)];
  });
  blocks.forEach((page, at) => at > 0 && carryOver(blocks[at - 1], page, words));
  return blocks;
}

/** Lines that a person has selected from a document, as one run of text. */
export function unwrap(selected: string, document: string): string {
  return new Words(linesOf(document)).join(linesOf(selected));
}

function linesOf(page: string): Line[] {
  const raw = page.split(/\r?\n|\r/);
  const line = (text: string, at: number) => ({
    text: text.trim().replace(/\s+/g, " "),
    indent: text.search(/\S/),
    followsBlank: at > 0 && !raw[at - 1].trim(),
  });
  return raw.map(line).filter(({ text }) => text);
}

/**
 * A line is a running head if, but for its numbers, it is at the same edge of several pages that are near each other.
 * `edges` has the lines at that edge of each page. A page's number alone needs only two.
 */
function runningAmong(edges: Line[][], fewestPages: number): (line: Line, page: number) => boolean {
  const key = ({ text }: Line) => text.replace(/[\d\s]+/g, "");
  const keys = edges.map((lines) => lines.map(key));
  const isRepeated = (one: string, page: number) => {
    const near = keys.slice(Math.max(0, page - NEAR_PAGES), page + NEAR_PAGES + 1);
    return near.filter((edge) => edge.includes(one)).length >= (one ? fewestPages : 2);
  };
  // A sentence that happens to end two pages does not make a footer.
  const looksLikeOne = ({ text }: Line) => text.length < 100 && !/\p{Ll}{2}\.$|^\p{Ll}.*\s.*\s|^[IVXA-F]+$/u.test(text);
  return (line, page) => isRepeated(key(line), page) && looksLikeOne(line) && !RULE.test(line.text) && !isCourt(line);
}

const isInCapitals = ({ text }: { text: string }) =>
  /\p{Lu}{4}/u.test(text) && !/\p{Ll}/u.test(text.replace(/ v\.|Mc/g, ""));
const isCourt = ({ text }: Line) => /\bCOURT OF\b/.test(text);

function bodyOf(lines: Line[], width: number, words: Words): Block[] {
  const full = lines.filter(({ text }) => text.length > 0.75 * width);
  const margin = quantile(
    full.map(({ indent }) => indent),
    0.15,
  );
  const isWrapped = width >= NARROWEST_WRAPPED && width <= WIDEST_WRAPPED;
  // In double-spaced text a blank line means nothing.
  const isDoubleSpaced = lines.length > 8 && lines.filter((line) => line.followsBlank).length > 0.7 * lines.length;
  const isHeading = ({ text, indent }: Line) =>
    (text.length < 0.8 * width && indent > margin + 9 && !/^\p{Ll}/u.test(text)) ||
    (isInCapitals({ text }) && !/[\d.,;)”]$/.test(text)) ||
    /^(?:[IVX]+|[A-F])$/.test(text);

  const groups: Line[][] = [];
  lines.forEach((line, at) => {
    const [before, after] = [lines[at - 1], lines[at + 1]];
    // A caption in capitals that takes several lines.
    if (
      before &&
      !line.followsBlank &&
      isInCapitals(before) &&
      isInCapitals(line) &&
      before.text.length > 0.6 * width
    ) {
      return void groups.at(-1)!.push(line);
    }
    if (!before || !isWrapped || isHeading(line) || isHeading(before)) return void groups.push([line]);
    const endsSentence = SENTENCE_END.test(before.text);
    // The next word would have fitted on the line before, so somebody ended that on purpose.
    const wasCutShort = before.text.length + line.text.search(/\s|$/) < (endsSentence ? 0.8 : 0.55) * width;
    // In a block that hangs, a paragraph's first line is set in from the next alone.
    const isSetInFromNext =
      line.indent > margin + 1 && line.indent !== before.indent && after?.indent < line.indent - 1;
    const isIndented = line.indent > before.indent + 1 || isSetInFromNext;
    const leavesQuotation = line.indent < before.indent - 1 && groups.at(-1)!.length > 1;
    const isNew =
      (line.followsBlank && !isDoubleSpaced) ||
      wasCutShort ||
      ENDS_CAPTION.test(before.text) ||
      (endsSentence && (isIndented || leavesQuotation));
    const isMidSentence = !endsSentence && /^\p{Ll}/u.test(line.text) && before.text.length > 0.5 * width;
    if (isNew && !isMidSentence) groups.push([line]);
    else groups.at(-1)!.push(line);
  });
  return groups.map((group): Block => {
    const text = words.join(group);
    if (group.length === 1 ? isHeading(group[0]) : group.every(isInCapitals)) return { kind: "heading", text };
    const isSetIn = group.length > 1 && group.every(({ indent }) => indent > margin + 2);
    return { kind: isSetIn ? "quotation" : "paragraph", text };
  });
}

function notesOf(lines: Line[], words: Words): Block[] {
  const groups: Line[][] = [];
  lines.forEach((line, at) => {
    const before = lines[at - 1];
    const isNew =
      !before || (NOTE_MARK.test(line.text) && SENTENCE_END.test(before.text) && line.indent >= before.indent);
    if (isNew) groups.push([line]);
    else groups.at(-1)!.push(line);
  });
  return groups.map((group) => ({ kind: "note", text: words.join(group) }));
}

/** Moves the rest of a word that the end of a page broke to where the word begins. */
function carryOver(earlier: Block[], later: Block[], words: Words) {
  const isBody = ({ kind }: Block) => kind === "paragraph" || kind === "quotation";
  const isInText = ({ kind }: Block) => kind !== "running" && kind !== "note";
  const [last, first] = [earlier.findLast(isInText), later.find(isInText)];
  if (!last || !first || !isBody(last) || !isBody(first) || SENTENCE_END.test(last.text)) return;
  const [rest] = first.text.match(/^\S*/)!;
  const joined = words.join([last, { text: rest }]);
  if (joined.endsWith(` ${rest}`)) return;
  [last.text, first.text] = [joined, first.text.slice(rest.length + 1)];
}

/** What a document's own words say of how its lines should be joined. There is no dictionary. */
class Words {
  /** Those that no end of a line can have broken, and each pair of neighbours, with a space between. */
  #whole = new Set<string>();
  /** The first 3 to 12 letters of each. */
  #beginnings = new Set<string>();
  /** Some programs drop the hyphen of a broken word when they extract a text: "interro" at the end, then "gation". */
  #hasLostHyphens = false;
  /** If it breaks words with those, then any other hyphen is meant to stay. */
  #hasSoftHyphens = false;

  constructor(lines: { text: string }[]) {
    for (const { text } of lines) {
      const inner = (text.toLowerCase().replace(/[[\]]/g, "").match(WORD) ?? []).slice(/^\p{Ll}/u.test(text) ? 1 : 0);
      this.#hasSoftHyphens ||= text.endsWith("\u00ad");
      if (/[\p{L}\u00ad-]$/u.test(text)) inner.pop();
      inner.forEach((word, at) => this.#whole.add(word).add(`${inner[at - 1]} ${word}`));
    }
    for (const word of this.#whole) {
      if (word.includes(" ")) continue;
      for (let end = 3; end <= Math.min(12, word.length); end++) this.#beginnings.add(word.slice(0, end));
    }
    const isSurelyBroken = ({ text }: { text: string }, at: number) => {
      const [start, rest] = halves(text, lines[at + 1]?.text ?? "");
      return start && rest && this.#whole.has(start + rest) && !this.#whole.has(start) && !this.#whole.has(rest);
    };
    this.#hasLostHyphens = lines.filter(isSurelyBroken).length > lines.length / 300;
  }

  join(lines: { text: string }[]): string {
    const ends = lines.map(({ text }, at) => (at + 1 < lines.length ? this.#ended(text, lines[at + 1].text) : text));
    return ends.join("").replace(/\u00ad(?!$)/g, "");
  }

  /** A line, with whatever belongs between it and the next. */
  #ended(line: string, next: string): string {
    const hyphen = /\S[\u00ad-]$/.test(line.slice(-2)) ? line.at(-1) : undefined;
    if (!hyphen && /\S[—–/]$/.test(line.slice(-2))) return line;
    const bare = hyphen ? line.slice(0, -1) : line;
    const [start, rest] = halves(bare, next);
    const has = (word: string) => this.#whole.has(word);
    if (!start || !rest) return hyphen === "\u00ad" ? bare : hyphen ? line : `${line} `;

    if (hyphen) {
      if (has(`${start}-${rest}`)) return `${bare}-`;
      if (has(start + rest)) return bare;
      const isCompound = `${start}${rest}`.includes("-") || (has(start) && has(rest) && start.length > 3);
      return isCompound || (hyphen === "-" && this.#hasSoftHyphens) ? `${bare}-` : bare;
    }
    if (!this.#hasLostHyphens || has(`${start} ${rest}`) || LATIN.test(rest)) return `${line} `;
    if (has(`${start}-${rest}`)) return `${line}-`;
    const beginsAlike = this.#beginnings.has((start + rest.slice(0, 3)).slice(0, 12));
    const isBroken =
      has(start + rest) || (!has(rest) && (ENDING.test(rest) || (!has(start) && beginsAlike) || PREFIX.test(start)));
    return isBroken ? line : `${line} `;
  }
}

/** Parts of English words that are not words themselves. */
const ENDING =
  /^(?:[a-z]{0,3}(?:[ts]ion(?:s|al|ally|ed)?|cial(?:ly)?|tial(?:ly)?)|[^aeiou]?ings?|ments?|ly|ness|[^aeiou]?it(?:y|ies)|t(?:y|ies)|bl[ey]|[ts]ives?|tures?|[^aeiou]?[ae]nces?|[^aeiou]?ous(?:ly)?|tor(?:y|s)?|ers?|ed)$/;
const LATIN = /^(?:novo|minimis|facto|jure|banc|la|parte|rel|post|ante|hoc|se|rata|forma|bono|tanto)$/;
const PREFIX =
  /^(?:re|con|com|de|dis|ex|pre|pro|un|im|ap|ac|ad|en|ob|sub|inter|af|ef|ar|al|su|sug|sup|rea|col|cir|se)$/;

/** The last word of a line and the first of the next, in lower case, if the next could be the rest of that word. */
function halves(line: string, next: string): [string | undefined, string | undefined] {
  const start = line.slice(-60).match(/\p{L}+(?:-\p{L}+)*$/u)?.[0];
  return [start?.toLowerCase(), next.match(/^\p{Ll}+(?:-\p{L}+)*/u)?.[0].toLowerCase()];
}

const quantile = (values: number[], part: number) =>
  values.toSorted((a, b) => a - b)[Math.floor(part * values.length)] ?? 0;

function leading<T>(all: T[], holds: (one: T) => boolean): number {
  const at = all.findIndex((one) => !holds(one));
  return at < 0 ? all.length : at;
}
