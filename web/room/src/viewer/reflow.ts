/**
 * Turns pages of lines, as a PDF or a text file breaks them, into paragraphs that flow at any width. It does no I/O.
 *
 * No word is added or dropped: running heads and footnotes stay on their page, and are only marked as what they are.
 */

import type { Joiner } from "./joining.ts";
import { type Line, SENTENCE_END } from "./lines.ts";
import { type Parts, quantile } from "./parts.ts";
import { type Piece, type Placed, within } from "./pieces.ts";

export interface Block {
  kind: "running" | "heading" | "paragraph" | "quotation" | "note";
  pieces: Piece[];
}

/** Text with longer lines than this has a paragraph to a line, and text with shorter ones is a list. */
const WIDEST_WRAPPED = 132;
const NARROWEST_WRAPPED = 40;
const ENDS_CAPTION = /Decided \w+ \d+, \d{4}\W?$/;

export function reflow(pages: Parts[], joiner: Joiner): Block[][] {
  const lengths = pages.flatMap(({ body, notes }) => [...body, ...notes]).map(({ text }) => text.length);
  const width = quantile(lengths, 0.9);
  const running = (lines: Line[]): Block[] =>
    lines.length > 0 ? [{ kind: "running", pieces: lines.flatMap((line) => [{ text: " · " }, line]).slice(1) }] : [];
  const blocks = pages.map(({ head, body, footnotes, foot }) => [
    ...running(head),
    ...bodyOf(body, width, joiner),
    ...footnotes.map(({ lines }): Block => ({ kind: "note", pieces: joiner.join(lines) })),
    ...running(foot),
  ]);
  blocks.forEach((page, at) => at > 0 && carryOver(blocks[at - 1], page, joiner));
  return blocks;
}

const isInCapitals = ({ text }: { text: string }) =>
  /\p{Lu}{4}/u.test(text) && !/\p{Ll}/u.test(text.replace(/ v\.|Mc/g, ""));

function bodyOf(lines: Line[], width: number, joiner: Joiner): Block[] {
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
    const pieces = joiner.join(group);
    if (group.length === 1 ? isHeading(group[0]) : group.every(isInCapitals)) return { kind: "heading", pieces };
    const isSetIn = group.length > 1 && group.every(({ indent }) => indent > margin + 2);
    return { kind: isSetIn ? "quotation" : "paragraph", pieces };
  });
}

/** Moves the rest of a word that the end of a page broke to where the word begins. */
function carryOver(earlier: Block[], later: Block[], joiner: Joiner) {
  const isBody = ({ kind }: Block) => kind === "paragraph" || kind === "quotation";
  const isInText = ({ kind }: Block) => kind !== "running" && kind !== "note";
  const [last, first] = [earlier.findLast(isInText), later.find(isInText)];
  if (!last || !first || !isBody(last) || !isBody(first)) return;
  // A block begins and ends with a line.
  const [end, start] = [last.pieces.at(-1), first.pieces[0]] as Placed[];
  const ended = joiner.ended(end, start.text);
  if (ended.at(-1)!.text.endsWith(" ") || !start.text.includes(" ")) return;
  const space = start.at + start.text.indexOf(" ");
  last.pieces.splice(-1, 1, ...ended, within(start, [start.at, space]));
  first.pieces[0] = within(start, [space + 1, Infinity]);
}
