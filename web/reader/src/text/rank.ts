/** Ranks documents from a search's blocks by BM25. It does no I/O. */

import type { Bytes } from "../protocol/bytes.ts";
import { findList, type List, mayHoldPair, readList } from "./blocks.ts";
import type { Header } from "./header.ts";
import { GONE, type Numbering } from "./numbering.ts";
import type { SearchPlan } from "./plan.ts";

/** How it is known that a typed citation is a document's own. A higher one comes first. */
export const [NOT_THE_CASE, INFERRED, GIVEN] = [0, 1, 2];

export interface Found {
  /** Among the listing's names. */
  position: number;
  score: number;
  identity: number;
}

/** The documents that are still listed and answer the question, in no order. */
export function rank(header: Header, plan: SearchPlan, blocks: Bytes[], { numbers }: Numbering): Found[] {
  const terms = plan.needs.filter(({ kind }) => kind !== "pair");
  const pairs = plan.needs.filter(({ kind }) => kind === "pair");
  const lists = terms.map(({ hash, places }) => places.map((at) => findList(blocks[at], hash)));

  const found: Found[] = [];
  header.parts.forEach((_, part) => {
    const { length } = numbers[part];
    const scores = new Float64Array(length);
    const [isListed, met, identities] = Array.from({ length: 3 }, () => new Uint8Array(length));
    let [required, ofAll] = [0, 0];
    terms.forEach(({ kind, weight: times }, term) => {
      const [list, weight] = [lists[term][part], times * rarity(header, lists[term])];
      // A list that was cut short cannot show that a document lacks its word.
      const isRequired = Number(kind === "quoted" && !list?.unlisted);
      required += isRequired;
      if (!list) return;
      const rest = list.scoreOfRest / 256;
      ofAll += weight * rest;
      readList(list, length, (document, score) => {
        if (kind === "case")
          return (identities[document] = Math.max(identities[document], score > 0.5 ? GIVEN : INFERRED));
        scores[document] += weight * (score - rest);
        met[document] += isRequired;
        isListed[document] = 1;
      });
    });

    numbers[part].forEach((position, document) => {
      const answers =
        isListed[document] === 1 &&
        met[document] === required &&
        pairs.every(({ hash, places }) => mayHoldPair(blocks[places[part]], hash, document));
      if (position !== GONE && (answers || identities[document] !== NOT_THE_CASE))
        found.push({ position, score: ofAll + scores[document], identity: identities[document] });
    });
  });
  return found;
}

/** BM25's inverse document frequency. */
function rarity({ withWords }: Header, lists: (List | undefined)[]): number {
  const withTerm = Math.min(withWords, (lists[0]?.documents ?? 0) + (lists[1]?.documents ?? 0));
  return Math.log(1 + (withWords - withTerm + 0.5) / (withTerm + 0.5));
}

/** The best `most` in order: the cited case itself, then by score, then by name. Few of the others are ever compared. */
export function best(found: Found[], most: number): Found[] {
  const scores = new Float64Array(found.length).map((_, at) => found[at].score);
  const least = scores.sort().at(-most) ?? -Infinity;
  return found
    .filter(({ score, identity }) => score >= least || identity !== NOT_THE_CASE)
    .sort((one, other) => other.identity - one.identity || other.score - one.score || one.position - other.position)
    .slice(0, most);
}
