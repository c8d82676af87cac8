/** Cuts a page into its lines. It does no I/O. */

import { type Placed, spotOf } from "./pieces.ts";

export interface PageText {
  text: string;
  /** Of a PDF: the size of the type in each line that is not blank. */
  sizes?: number[];
}

export interface Line extends Placed {
  indent: number;
  followsBlank: boolean;
  size?: number;
}

const FEWEST_NUMBERED_LINES = 20;
const LONG_RULE = /^[—–_-]{12,40}$/;
export const SENTENCE_END = /[.:?!][”"’')\]]*[\d⁰¹²³⁴-⁹]{0,2}$/;

export function linesOf({ text: page, sizes }: PageText, number: number): Line[] {
  const lines: Line[] = [];
  let end = 0;
  for (const { 0: found, index } of page.matchAll(/\S[^\r\n]*/g)) {
    const [text, before] = [found.trimEnd(), page.slice(end, index).split(/\r?\n|\r/)];
    const [at, indent, size] = [spotOf(number, index), before.at(-1)!.length, sizes?.[lines.length]];
    const followsBlank = before.length > (end ? 2 : 1) || LONG_RULE.test(lines.at(-1)?.text ?? "");
    lines.push({ text, at, indent, size, followsBlank });
    end = index + text.length;
  }
  return withoutLineNumbers(lines.filter(({ text }) => !LONG_RULE.test(text)));
}

/** Pleading paper counts its lines from 1 in the margin. A numbered list has a period after each number. */
function withoutLineNumbers(lines: Line[]): Line[] {
  let count = 0;
  const numberless = lines.map((line) => {
    const [number] = line.text.match(/^\d+(?:\s+|$)/) ?? [""];
    if (Number(number) !== count + 1) return line;
    count++;
    const { length } = number;
    return { ...line, text: line.text.slice(length), at: line.at + length, indent: line.indent + length };
  });
  return count < FEWEST_NUMBERED_LINES ? lines : numberless.filter(({ text }) => text);
}
