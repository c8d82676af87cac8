/** Finds the citations of cases in a text. It does no I/O, and looks nothing up. */

import { reporterOf } from "@lanternfold/reader";

export interface Citation {
  /** Where it stands in the text, from the name of the case if it has one. */
  start: number;
  end: number;
  /** Such as `566 U. S. 156`. A case that is not yet reported has none. */
  reported?: string;
  /** Such as `Lafler v. Cooper`. */
  parties?: string;
  year?: string;
}

/** A volume, up to five words that may name a reporter, and a page or the blank that stands for one. */
const REPORTED =
  /(?<!\w)(\d{1,4})(?=(\s+((?:(?:[A-Za-z'’]{1,8}|\d(?:d|th))(?:\.\s*|\s+)){1,5})(\d{1,8}(?!\w)|_{2,})))/g;
/** After the page: pages that are pointed at, parallel citations, and a parenthesis that ends in the year. */
const YEAR = /^(?:,\s+(?:\d+\s+[A-Z][\w.\s]{1,14}\s)?(?:and\s+)?(?:nn?\.\s*)?[\d_–-]+){0,5}\s+\([^()]{0,40}?(\d{4})\)/;
/** In one paragraph or one page. */
const MOST_FOUND = 300;
const CONNECTIVES = new Set("of the and for de ex rel. & v. re parte".split(" "));
const SIGNALS =
  /^(?:See|Cf\.|Compare|But|Accord|In|Under|Like|As|Since|Although|Because|After|Before|When|While|And|Thus,|Id\.,?|Ibid\.)$/;

export function findCitations(text: string): Citation[] {
  const found: Citation[] = [];
  for (const { 1: volume, 2: rest, 3: reporter, 4: page, index } of text.matchAll(REPORTED)) {
    // Statutes and journals have the same shape. The indexer knows the same reporters.
    if (index < (found.at(-1)?.end ?? 0) || !reporterOf(reporter.toLowerCase().replace(/\W/g, ""))) continue;
    const end = index + volume.length + rest.length;
    const before = text.slice(Math.max(found.at(-1)?.end ?? 0, index - 200), index);
    const named = partiesEnding(before);
    const reported = page.startsWith("_") ? undefined : tidy(`${volume} ${reporter} ${page}`);
    if (found.length === MOST_FOUND) break;
    if (!named && !reported) continue;
    found.push({
      start: index - (named?.length ?? 0),
      end,
      reported,
      parties: named && tidy(named).replace(/,$/, ""),
      year: text.slice(end, end + 160).match(YEAR)?.[1],
    });
  }
  return found;
}

/** The end of `text`, if that is a case's name and a comma. It takes words from the end for as long as they could be. */
function partiesEnding(text: string): string | undefined {
  if (!/,\s+$/.test(text)) return;
  const words = [...text.matchAll(/[^\s([—]+(?:(?<=[-\u00ad])\n\s*\S+)?/g)].reverse();
  let [start, hasVersus] = [undefined as number | undefined, false];
  for (const [at, { 0: word, index }] of words.entries()) {
    const next = words[at - 1]?.[0];
    if (/^(?:In re|Ex parte)$/.test(`${word} ${next}`)) return text.slice(index);
    const isName = /^(?:\p{Lu}|\p{Ll}{1,3}-?\p{Lu})/u.test(word);
    // A long word with a period ends a sentence, and a short one is an abbreviation.
    const endsSomething =
      /[;:”)]$|\p{Ll}{6}\.$/u.test(word) || (word.endsWith(",") && !/^(?:Inc|LLC|Ltd|L\.|N\.)/.test(next));
    if ((!isName && !CONNECTIVES.has(word)) || (hasVersus && (SIGNALS.test(word) || endsSomething))) break;
    if (hasVersus && isName) start = index;
    hasVersus ||= word === "v.";
  }
  return start === undefined ? undefined : text.slice(start);
}

const tidy = (text: string) =>
  text
    .replace(/[-\u00ad]\n\s*(?=\p{Ll})|\u00ad\s*/gu, "")
    .replace(/\s+/g, " ")
    .trim();
