/** Cuts typed text into words and citations as crates/text does. Both are held to that folder's `cases.json`. */

import { stem as snowball } from "porter2";
import common from "../../../../crates/text/src/common.txt";
import reporters from "../../../../crates/text/src/reporters.txt";

const MOST_CHARACTERS = 40;
const MOST_REPORTER_WORDS = 5;
const COMMON = new Set(common.trim().split(/\s+/));
const REPORTERS = new Set(reporters.trim().split(/\s+/));
const SHORTER = Object.entries({ supct: "sct", fedapp: "fapp", fedsupp: "fsupp", lawed: "led" });

/** Stands for the blank in `566 U. S. ___`. */
export const BLANK = "_";

export interface Cited {
  /** The same for all its spellings: `566 us 156`. */
  key: string;
  /** The words that it takes. */
  start: number;
  end: number;
}

/** Runs of letters and digits, in lower case and without accents or soft hyphens. */
export function split(text: string): string[] {
  const plain = text.normalize("NFKD").replace(/[\p{M}\u00ad]/gu, "");
  const lower = (run: string) => Array.from(run, (letter) => letter.toLowerCase()).slice(0, MOST_CHARACTERS);
  return (plain.match(/[\p{Alphabetic}\p{N}]+|_+/gu) ?? []).map((run) =>
    run[0] === BLANK ? BLANK : lower(run).join(""),
  );
}

export const stem = (word: string): string => (/^[a-z]+$/.test(word) ? snowball(word) : word);

export const isCommon = (word: string): boolean => COMMON.has(word);

const isNumber = (word: string) => /^\d+$/.test(word) && Number(word) < 2 ** 32;

/** Each volume, known reporter and page among the words. */
export function citationsIn(words: string[]): Cited[] {
  const found = [];
  for (let start = 0; start < words.length; start++) {
    if (!isNumber(words[start])) continue;
    const next = words.slice(start + 1, start + 2 + MOST_REPORTER_WORDS);
    const length = next.findIndex((word) => word === BLANK || isNumber(word));
    const reporter = length > 0 && reporterOf(next.slice(0, length).join(""));
    if (!reporter) continue;
    const [page, end] = [next[length], start + length + 2];
    if (page !== BLANK) found.push({ key: `${Number(words[start])} ${reporter} ${Number(page)}`, start, end });
    start = end - 1;
  }
  return found;
}

/** One spelling for a reporter whose words are run together in lower case, or `undefined` if it is not a known one. */
export function reporterOf(joined: string): string | undefined {
  const [long, short] = SHORTER.find(([long]) => joined.startsWith(long)) ?? ["", ""];
  const reporter = short + joined.slice(long.length);
  return REPORTERS.has(reporter.replace(/(2d|3d|4th|5th)$/, "")) ? reporter : undefined;
}
