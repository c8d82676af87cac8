/** Whether a listed case may be taken for the one that a citation names. A wrong authority is worse than one more click. */

import type { Listed } from "@lanternfold/reader";
import { describe } from "./names.ts";
import type { Citation } from "./viewer/questions.ts";

type Cited = Pick<Citation, "parties" | "reported" | "reporter" | "year">;
export type Case = Pick<Listed, "name" | "details">;

/** They tell no party from another. */
const FILLERS = new Set("the of and inc co corp llc llp ltd lp et al".split(" "));

/**
 * The parties must agree side by side, and so must the year, and any page in the same reporter.
 * `own` are the listed case's citations. One without a page is never enough: a decree follows an opinion in its year.
 */
export function isSameCase({ parties, reported, reporter, year }: Cited, listed: Case, own: Cited[]) {
  if (!reported || !year || !listed.details.date?.startsWith(year) || !hasParties(listed, parties)) return false;
  // Had it been the same page, the case would have been found by it.
  return !own.some((other) => other.reporter === reporter);
}

export function hasParties({ name, details }: Case, parties: string | undefined): boolean {
  if (!parties) return false;
  const [cited, titled] = [parties, describe(name, details).title].map(sidesOf);
  const isSameSide = (words: string[], at: number) =>
    words.length === titled[at].length && words.every((word, place) => standsFor(word, titled[at][place]));
  return cited.length === titled.length && cited.every(isSameSide);
}

/** The words in which a document that is known to cite a case does so, given all of its citations. */
export function citedAs(listed: Case, citations: Cited[]): string {
  const { citations: own = [], date } = listed.details;
  const { title } = describe(listed.name, listed.details);
  const plain = (reported = "") => reported.toLowerCase().replace(/[^a-z\d]/g, "");
  const reported = own.find((one) => citations.some((cited) => plain(cited.reported) === plain(one)));
  const titled = sidesOf(title);
  const likeness = ({ parties = "", year }: Cited) => {
    const shares = sidesOf(parties).map((words, side) => {
      const full = titled[side] ?? [];
      const isIn = (word: string) =>
        full.some((other) => standsFor(word, other)) || (word.length > 2 && initialsOf(full).startsWith(word));
      return full.includes(initialsOf(words)) ? 1 : words.filter(isIn).length / (words.length || 1);
    });
    if (shares.length !== titled.length || shares.includes(0)) return 0;
    return shares.reduce((sum, share) => sum + share) + (year && date?.startsWith(year) ? 2 : year && date ? 0 : 1);
  };
  const [best] = citations
    .map((cited) => ({ ...cited, likeness: likeness(cited) }))
    .sort((one, other) => other.likeness - one.likeness);
  return reported ?? (best?.likeness ? best.parties! : (own[0] ?? title));
}

const initialsOf = (words: string[]) => words.map(([first]) => first).join("");

/** The words of each party. One that is cut short keeps its period or apostrophe. */
function sidesOf(title: string): string[][] {
  const plain = title.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase();
  const wordsOf = (side: string) => side.replace(/\bl\. ?l\. ?[cp]\./g, "").match(/[\p{L}\p{N}'’]+\.?/gu) ?? [];
  return plain.split(/ vs?\.? /).map((side) => wordsOf(side).filter((word) => !FILLERS.has(lettersOf(word))));
}

const lettersOf = (word: string) => word.replace(/[.'’]/g, "");

/** As `Assn.` or `Ass’n` does for `Association`, on either side. */
function standsFor(one: string, other: string): boolean {
  const shortens = (short: string, whole: string) => {
    let at = -1;
    return (
      short !== lettersOf(short) &&
      short[0] === whole[0] &&
      [...lettersOf(short)].every((letter) => (at = whole.indexOf(letter, at + 1)) >= 0)
    );
  };
  return lettersOf(one) === lettersOf(other) || shortens(one, other) || shortens(other, one);
}
