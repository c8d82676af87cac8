/** Compares what was typed with a vocabulary, once for each search, and lists the words that would satisfy it. */

import abbreviations from "../../../../crates/client/src/search/abbreviations.txt";
import { MAX_REFERENCES, MAX_TERMS, type Term, type Typed } from "./typed.ts";
import { type Vocabulary, isNumber, letters, marker } from "./words.ts";

/** A term shorter than this, mistyped, would resemble the beginning of too many words. */
const SHORTEST_MISTYPED_BEGINNING = 5;
/** The most terms that may spell one word or one abbreviation. */
const LONGEST_RUN = 8;

/** The forms that an abbreviation or its full words stand for, by their letters run together. */
const ABBREVIATIONS = new Map<string, string[]>();
for (const line of abbreviations.split("\n").filter((line) => !line.startsWith("#"))) {
  for (const form of line.split(", ")) {
    const key = form.replaceAll(" ", "");
    ABBREVIATIONS.set(key, [...(ABBREVIATIONS.get(key) ?? []), ...line.split(", ")]);
  }
}

/** How well a phrase fits, best first. `equivalent` is an abbreviation, or the same letters with other spaces. */
export const Grade = { exact: 0, equivalent: 1, beginning: 2, oneSlip: 3, rough: 4 } as const;

/** Words that satisfy some parts of what was typed, if a document has them in a row. */
export interface Phrase {
  first: number;
  rest: number[];
  /** One bit for each term, then one for each reference, then one for each reference's kind. */
  parts: number;
  grade: number;
  /** The other half of a citation such as `5 U.S. (1 Cranch) 137`, which a document must not contradict. */
  otherHalf?: number[];
}

/** Whether the document has a citation in the reporter of `half`, and not that one. */
export function contradicts(document: Int32Array, half: number[]): boolean {
  return document.includes(half[1]) && !document.some((_, at) => half.every((word, i) => document[at + i] === word));
}

export function phrasesOf({ terms, references, interrupted }: Typed, vocabulary: Vocabulary): Phrase[] {
  const phrases: Phrase[] = [];
  const idsOf = (words: string[]) => words.map((word) => vocabulary.id(word));
  const add = (words: string[], parts: number, grade: number, other?: string[]) => {
    const ids = idsOf(words);
    if (ids.includes(-1)) return;
    phrases.push({ first: ids[0], rest: ids.slice(1), parts, grade, otherHalf: other && idsOf(other) });
  };
  references.forEach(({ spellings, kind }, at) => {
    const part = 1 << (MAX_TERMS + at);
    // What was read as "5 U.S. 1", "Cranch" and "137" is in the index as "5 U.S. 137" and "1 Cranch 137".
    const next = interrupted.find(([one]) => one === at)?.[1];
    const rest = next !== undefined && restOfCitation(terms, next);
    if (rest) {
      const [volume, , oldVolume] = spellings[0];
      const modern = [volume, kind, ...rest.page];
      const old = [oldVolume, rest.reporter, ...rest.page];
      add(old, rest.parts | part, Grade.exact, modern);
      if (rest.page.length > 0) add(modern, rest.parts | part, Grade.exact, old);
      // The index reads it as "5 U.S. 1" too, if it is spelled so that it cannot be taken apart.
      add(spellings[0], part, Grade.exact, old);
    }
    for (const words of spellings.slice(rest ? 1 : 0)) add(words, part, Grade.exact);
    add([kind], part << MAX_REFERENCES, Grade.exact);
  });
  terms.forEach(({ text, page }, first) => {
    if (page) return add([page, text], 1 << first, Grade.exact);
    add([text], 1 << first, Grade.exact);
    // One term may be two words: "walmart" for Wal-Mart. That "10209" means 10-209 is only a guess.
    for (let middle = 1; middle < text.length; middle++) {
      const halves = [text.slice(0, middle), text.slice(middle)];
      if (isNumber(text)) add(halves, 1 << first, Grade.oneSlip);
      else if (!halves.includes("v")) add(halves, 1 << first, Grade.equivalent);
    }
    // The index takes any words between two numbers of a citation for a reporter, also those that `understand` does not.
    const rest = isNumber(text) && restOfCitation(terms, first + 1);
    if (rest && rest.page.length > 0) add([text, rest.reporter, ...rest.page], rest.parts | (1 << first), Grade.exact);
    // Several terms may be one word, as "de shaney" is, and one or several may have an abbreviation.
    let [joined, parts] = ["", 0];
    for (let at = first; at < Math.min(terms.length, first + LONGEST_RUN) && !isNumber(terms[at].text); at++) {
      joined += terms[at].text;
      parts |= 1 << at;
      for (const form of [...(ABBREVIATIONS.get(joined) ?? []), joined]) {
        const isAsTyped = form === text && at === first;
        if (!isAsTyped) add(form.split(" "), parts, Grade.equivalent);
        // A document's initials are separate words.
        if (form.length > 1) add([...form], parts, isAsTyped ? Grade.exact : Grade.equivalent);
      }
    }
  });
  terms.forEach((term, at) => {
    const [slips, typed] = [allowedSlips(term.text), letters(term.text)];
    // A lone letter begins too many words, unless the rest of it is still being typed.
    if (term.isOptional || term.page || typed === 0 || (term.text.length === 1 && at + 1 < terms.length)) return;
    const { size, letters: all } = vocabulary.data;
    for (let first = 0; first < size; first++) {
      // Each letter that the word lacks takes a slip, which rules out most words at once.
      let lacking = typed & ~all[first];
      if (slips > 0) lacking &= lacking - 1;
      if (slips > 1) lacking &= lacking - 1;
      if (lacking !== 0 || all[first] === 0) continue;
      const grade = looseGrade(term, vocabulary.word(first), slips);
      if (grade !== undefined) phrases.push({ first, rest: [], parts: 1 << at, grade });
    }
  });
  return phrases;
}

function looseGrade({ text, isShortened }: Term, word: string, slips: number): number | undefined {
  if (word === text) return;
  if (word.startsWith(text)) return isShortened ? Grade.equivalent : Grade.beginning;
  if (slips === 0) return;
  if (within(text, 0, word, 0, 1, true)) return Grade.oneSlip;
  const isUnfinished = text.length >= SHORTEST_MISTYPED_BEGINNING && within(text, 0, word, 0, 1, false);
  if (isUnfinished || (slips > 1 && within(text, 0, word, 0, slips, true))) return Grade.rough;
}

/** In a short term, a slip would match almost anything. */
const allowedSlips = (term: string) => (term.length <= 3 ? 0 : term.length <= 7 ? 1 : 2);

/** Whether at most `slips` wrong, extra, missing or swapped characters turn the term into the word, or its beginning. */
function within(term: string, t: number, word: string, w: number, slips: number, isWhole: boolean): boolean {
  while (t < term.length && w < word.length && term.charCodeAt(t) === word.charCodeAt(w)) (t++, w++);
  if (t === term.length) return !isWhole || word.length - w <= slips;
  if (w === word.length) return term.length - t <= slips;
  if (slips-- === 0) return false;
  const isSwapped = term[t] === word[w + 1] && term[t + 1] === word[w];
  return (
    (isSwapped && within(term, t + 2, word, w + 2, slips, isWhole)) ||
    within(term, t + 1, word, w + 1, slips, isWhole) ||
    within(term, t + 1, word, w, slips, isWhole) ||
    within(term, t, word, w + 1, slips, isWhole)
  );
}

export function countBits(bits: number): number {
  let count = 0;
  for (; bits !== 0; bits &= bits - 1) count++;
  return count;
}

/** The terms that are the rest of a citation: "Cranch" and "137", or a page's letter. */
export function citedTerms({ terms, interrupted }: Typed): number {
  const rests = interrupted.map(([, next]) => restOfCitation(terms, next));
  const letters = terms.reduce((all, { page }, at) => all | (page ? 1 << at : 0), 0);
  return rests.reduce((all, rest) => all | (rest?.page.length ? rest.parts : 0), letters);
}

/** Reads the terms from `first` on as a reporter's marker and a page. The parts are those, and the pin pages after them. */
function restOfCitation(terms: Term[], first: number) {
  const texts = terms.map((term) => term.text);
  let page = first;
  while (page < texts.length && !isNumber(texts[page])) page++;
  let end = page;
  while (end < texts.length && isNumber(texts[end])) end++;
  if (page === first) return;
  const reporter = marker.reporter(texts.slice(first, page).join(""));
  return { reporter, page: texts.slice(page, page + 1), parts: (1 << end) - (1 << first) };
}
