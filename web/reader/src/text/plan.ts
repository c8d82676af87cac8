/** From what was typed to the blocks that answer it. */

import { BLOCKS_IN_A_SEARCH } from "../limits.ts";
import { utf8 } from "../protocol/bytes.ts";
import type { BlockNumber, Subject } from "../types.ts";
import { pairOf, termOf } from "./hashes.ts";
import { blockOfPair, blockOfRoll, blockOfTerm, type Header } from "./header.ts";
import { BLANK, citationsIn, isCommon, split, stem } from "./words.ts";

const MOST_CHARACTERS = 1000;
const MOST_NEEDS = 48;
const WITHOUT_TEXT = "is:scan";

export interface Need {
  /**
   * The documents of a `case` come first. A `word` adds to the score, and so does a `quoted` one. Documents without
   * a quoted word or a `pair` are left out.
   */
  kind: "case" | "word" | "quoted" | "pair";
  hash: number;
  /** How the person knows it, should it be left out. */
  label: string;
  /** How often it was typed. */
  weight: number;
}

/** It is as secret as the words. */
export interface SearchPlan {
  /** The first two are the roll. */
  blocks: BlockNumber[];
  /** Each need that is met, and for each part of the index which of the blocks meets it. */
  needs: (Need & { places: number[] })[];
  leftOut: string[];
}

/** With how much it matters, 0 being the most. */
type Ranked = Omit<Need, "weight"> & { order: number };

export function plan(header: Header, subject: Subject): SearchPlan {
  const needs = needsOf(subject);
  const blocksOf = ({ kind, hash }: Pick<Need, "kind" | "hash">) =>
    header.parts.map((part, generation) => {
      const ofTerm = blockOfTerm(part, hash);
      return { generation, block: kind === "pair" ? blockOfPair(part, hash) : ofTerm };
    });
  // The same work for any number of words.
  const wanted = Array.from({ length: MOST_NEEDS }, (_, at) => blocksOf(needs[at] ?? { kind: "word", hash: at }));

  const roll = [0, 1].map((at) => ({ generation: 0, block: blockOfRoll(header) + at }));
  const made: SearchPlan = { blocks: roll, needs: [], leftOut: [] };
  const placeOf = ({ generation, block }: BlockNumber) =>
    made.blocks.findIndex((own) => own.generation === generation && own.block === block);
  needs.forEach((need, at) => {
    const more = wanted[at]?.filter((block) => placeOf(block) < 0);
    if (more && made.blocks.length + more.length <= BLOCKS_IN_A_SEARCH) {
      made.blocks.push(...more);
      made.needs.push({ ...need, places: wanted[at].map(placeOf) });
    } else if (!isCommon(need.label) && !made.leftOut.includes(need.label)) {
      made.leftOut.push(need.label);
    }
  });
  return made;
}

/** Those that matter most come first, and among equals the longer words, which tend to be the rarer. */
function needsOf(subject: Subject): Need[] {
  const all = "text" in subject ? ofTyped(subject.text) : ofCiting(subject.citing, subject.citations ?? []);
  all.sort((one, other) => one.order - other.order || utf8(other.label).length - utf8(one.label).length);
  const needs: Need[] = [];
  for (const { kind, hash, label } of all) {
    const same = needs.find((need) => need.kind === kind && need.hash === hash);
    if (same) same.weight++;
    else needs.push({ kind, hash, label, weight: 1 });
  }
  return needs;
}

function ofCiting(name: string, citations: string[]): Ranked[] {
  const keys = citations.flatMap((citation) => citationsIn(split(citation))).map(({ key }) => key);
  return [
    { order: 0, kind: "word", hash: termOf(">", name), label: name },
    ...keys.map((key): Ranked => ({ order: 1, kind: "word", hash: termOf("#", key), label: key })),
  ];
}

function ofTyped(text: string): Ranked[] {
  if (text.trim() === WITHOUT_TEXT) return [{ order: 0, kind: "word", hash: termOf("!", ""), label: WITHOUT_TEXT }];
  const runs = Array.from(text).slice(0, MOST_CHARACTERS).join("").split(/["“”]/);
  return runs.flatMap((run, at) => ofRun(run, at % 2 === 1));
}

/** The text within one pair of quotation marks, or between two. */
function ofRun(run: string, isQuoted: boolean): Ranked[] {
  const words = split(run);
  const [cited, stems, kind] = [citationsIn(words), words.map(stem), isQuoted ? "quoted" : "word"] as const;
  const needs: Ranked[] = [];
  for (const { key } of cited) {
    needs.push({ order: 0, kind: "case", hash: termOf("=", key), label: key });
    needs.push({ order: 0, kind, hash: termOf("#", key), label: key });
  }

  let lastUncommon: number | undefined;
  words.forEach((word, at) => {
    if (word === BLANK || cited.some(({ start, end }) => start <= at && at < end)) return (lastUncommon = undefined);
    needs.push({ order: isCommon(word) ? 4 : isQuoted ? 1 : 3, kind, hash: termOf("", stems[at]), label: word });
    if (!isQuoted || isCommon(word)) return;
    if (lastUncommon !== undefined) {
      const label = `"${words.slice(lastUncommon, at + 1).join(" ")}"`;
      needs.push({ order: 2, kind: "pair", hash: pairOf(stems.slice(lastUncommon, at + 1)), label });
    }
    lastUncommon = at;
  });
  return needs;
}
