/** Understands what was typed: which of it is words of a name, and which a citation, a docket number or a year. */

import { type Token, isNumber, marker, tokens } from "./words.ts";

/** Terms and references beyond these are ignored. By then the others have long singled out a case. */
export const MAX_TERMS = 16;
export const MAX_REFERENCES = 8;
const MAX_CHARACTERS = 1100;

const set = (list: string) => new Set(list.split(/\s+/));
/** Words that one writer puts in a case's name and another leaves out. */
const OPTIONAL = set(`v of the and for in re ex rel parte matter et al ux vir no nos docket case see cf eg city town
  inc incorporated co company corp corporation llc llp lp ltd na plc petitioner petitioners respondent respondents
  plaintiff plaintiffs defendant defendants appellant appellants appellee appellees`);
/** Short words that stand between two numbers without being part of a citation or a docket number. */
const NEVER_IN_A_REFERENCE = set("v no nos at and of to in");
/** Words in a reporter's name that have over three letters. Others count only when they are typed with a period. */
const LONG_REPORTER_WORDS = set(
  "supp fsupp appx fappx lexis rptr dist misc mass wash mich conn minn ohio iowa utah idaho",
);
/** Reporters that are recognised without a page, as in `566 U.S. ___`. */
const WELL_KNOWN_REPORTERS = set("#us #sct #led2d #f2d #f3d #f4th");

export interface Typed {
  terms: Term[];
  references: Reference[];
  /** Each citation whose last number opens a parenthesis, as in `5 U.S. (1 Cranch) 137`, and the term after it, by their places. */
  interrupted: [number, number][];
}

/** A word of a name. */
export interface Term {
  text: string;
  /** It was typed with a period, so it may stand for a longer word. */
  isShortened: boolean;
  /** A document without it is still found. */
  isOptional: boolean;
  /** The citation's page that it is the letter of, as in `1201(A)` and `110001-U`. */
  page?: string;
}

/** A citation, a docket number or a year. It is never matched loosely, since the next number is another case. */
export interface Reference {
  /** A document holds the reference if it has the words of one of these in a row. */
  spellings: string[][];
  /** The marker in a document that has a reference of this kind, whether this one or another. */
  kind: string;
  /** Whether it names one case, as a year or a whole volume does not. */
  identifies: boolean;
}

export function understand(whole: string): Typed {
  const text = [...whole].slice(0, MAX_CHARACTERS).join("");
  const typed: Typed = { terms: [], references: [], interrupted: [] };
  const dated = aroundYear(text);
  add(typed, tokens(dated?.before ?? text), false);
  if (dated) {
    // What follows the year is a parallel citation or a remark, such as "(per curiam)".
    add(typed, tokens(dated.after), true);
    typed.references.push({ spellings: [[dated.year]], kind: marker.YEAR, identifies: false });
  }
  const [terms, references] = [typed.terms.slice(0, MAX_TERMS), typed.references.slice(0, MAX_REFERENCES)];
  // Something must be left to look for, so a search for "in re" alone finds those words.
  const isTelling = (term: Term) => !term.isOptional && !OPTIONAL.has(term.text);
  if (terms.some(isTelling) || references.some(({ kind }) => kind !== marker.YEAR)) {
    for (const term of terms) term.isOptional = !isTelling(term);
  }
  return { ...typed, terms, references };
}

function add({ terms, references, interrupted }: Typed, rest: Token[], isRemark: boolean) {
  let [followsCitation, followsNo] = [false, false];
  let letteredPage: string | undefined;
  while (rest.length > 0) {
    const { word, gap } = rest[0];
    let length = 1;
    const pageBefore = letteredPage;
    letteredPage = undefined;
    let found = citation(rest);
    if (found) {
      if (found.reference.identifies && rest[found.length - 2].gap.includes("(")) {
        interrupted.push([references.length, terms.length]);
      }
      const [page, letter] = [rest[found.length - 1], rest[found.length]];
      const isJoined = page.gap === "-" || (page.gap.trim() === "(" && letter?.gap.startsWith(")"));
      if (found.reference.identifies && isJoined) letteredPage = page.word;
      followsCitation = true;
    } else if (followsCitation && ((isNumber(word) && !isYear(word)) || ["at", "n", "nn"].includes(word))) {
      // The page that a citation points at, as in "566 U.S. 156, 162-63", is of no use here.
    } else if (!(found = docket(rest, followsNo))) {
      // Initials in a row are one term: "U. S." is "us".
      const initials = leading(rest, (token) => isInitial(token.word));
      length = Math.max(initials, 1);
      const isShortened = initials === 0 && gap.startsWith(".");
      const page = initials === 1 ? pageBefore : undefined;
      terms.push({ text: wordsOf(rest.slice(0, length)).join(""), isShortened, isOptional: isRemark, page });
      followsCitation = false;
    }
    if (found) references.push(found.reference);
    followsNo = word === "no" || word === "nos";
    rest = rest.slice(found?.length ?? length);
  }
}

/** Splits at the first parenthesis that follows a word and ends in a year: `(2012)`, `(9th Cir. 2012)`, `(03/21/12)`. */
function aroundYear(text: string) {
  for (const { 0: whole, 1: inside, index } of text.matchAll(/\(([^()]*)\)/g)) {
    const parts = inside.trim().split(/\s+/).at(-1)!.split(/[/-]/);
    const isDate = parts.length === 3 && parts.slice(0, 2).every((part) => /^\d+$/.test(part) && Number(part) < 256);
    if (parts.length !== 1 && !isDate) continue;
    const last = parts.at(-1)!;
    const year = isDate && last.length === 2 ? (last < "50" ? "20" : "19") + last : last;
    const before = text.slice(0, index);
    if (isYear(year) && tokens(before).length > 0) return { before, year, after: text.slice(index + whole.length) };
  }
}

/** A reference at the start of some tokens, and how many of them it takes. */
type Found = { length: number; reference: Reference } | undefined;

/** A volume, a reporter and a page. */
function citation(all: Token[]): Found {
  const [volume, ...rest] = all;
  if (!isNumber(volume.word)) return;
  const isPiece = ({ word, gap }: Token) => {
    const isShort = word.length <= 3 || (word.length <= 6 && gap.startsWith("."));
    return (isShort || LONG_REPORTER_WORDS.has(word)) && !isNumber(word) && !NEVER_IN_A_REFERENCE.has(word);
  };
  const pieces = wordsOf(rest.slice(0, leading(rest, isPiece)));
  const [reporter, after] = [pieces.join(""), rest[pieces.length]];
  const kind = marker.reporter(reporter);
  const page = after && isNumber(after.word) && !all[pieces.length].gap.includes(",") ? [after.word] : [];
  // "19-cv-1234" is a docket number, and in "162 n. 3" the first number is a page.
  const isBroken = all.slice(0, pieces.length).some(({ gap }) => /[-:,]/.test(gap)) || reporter === "n";
  if (pieces.length === 0 || isBroken || (page.length === 0 && !WELL_KNOWN_REPORTERS.has(kind))) return;
  // The first is how the index keeps a citation. The others are for a citation within a name or a title.
  const spellings = [[kind], pieces, [reporter], [...reporter]].map((middle) => [volume.word, ...middle, ...page]);
  return { length: 1 + pieces.length + page.length, reference: { spellings, kind, identifies: page.length > 0 } };
}

/** Numbers and short words that are joined without spaces, such as `10-209` or `1:19-cv-01234`, or a number after "No.". */
function docket(all: Token[], followsNo: boolean): Found {
  const first = all[0].word;
  if (!isNumber(first)) return;
  const goesOn = ({ word }: Token, at: number) =>
    ["", "-", ":", "/"].includes(all[at].gap) &&
    (isNumber(word) || (word.length <= 4 && !NEVER_IN_A_REFERENCE.has(word)));
  const whole = wordsOf(all.slice(0, 1 + leading(all.slice(1), goesOn)));
  const numbered = whole.slice(0, 1 + whole.findLastIndex(isNumber));
  let spellings = [numbered];
  if (numbered.length === 1) {
    if (!followsNo) return;
    // "No. 20418" may be 20-418 without its hyphen.
    const numbers = first.length >= 5 ? [[first], [first.slice(0, 2), first.slice(2)]] : [[first]];
    spellings = numbers.flatMap((one) => [
      ["no", ...one],
      ["nos", ...one],
      [marker.DOCKET, ...one, marker.END],
    ]);
  } else if (numbered.length === 3 && !isNumber(numbered[1])) {
    // Some states cite their cases as "2012-Ohio-1234".
    spellings.push([first, marker.reporter(numbered[1]), numbered[2]]);
  }
  // A district court's number may end in its judge's initials, which are often left out.
  const length = numbered.length > 2 ? whole.length : numbered.length;
  return { length, reference: { spellings, kind: marker.DOCKET, identifies: true } };
}

/** How many at the start pass. */
function leading(all: Token[], passes: (token: Token, at: number) => boolean): number {
  const first = all.findIndex((token, at) => !passes(token, at));
  return first < 0 ? all.length : first;
}

const wordsOf = (all: Token[]) => all.map(({ word }) => word);
const isInitial = (word: string) => word.length === 1 && word !== "v" && !isNumber(word);
const isYear = (word: string) => /^(1[6-9]|20)\d\d$/.test(word);
