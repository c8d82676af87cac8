/** The results of a search of the text, as a page like those of a search by name. */

import { type Listed, type Listing, rankText, type TextDelivery } from "@lanternfold/reader";
import type { Index, Page, Query } from "./index.ts";

export interface TextPage extends Page {
  hasIndex: boolean;
  withoutText: number;
  unsearched: number;
  leftOut: string[];
}

export function textPage(delivery: TextDelivery, query: Omit<Query, "text">, listing: Listing, index: Index): TextPage {
  const { total, documents, indexed, withoutText, unsearched, leftOut } = rankText(
    delivery,
    listing,
    filterOf(query, index),
  );
  const start = query.after?.rank ?? 0;
  const end = start + query.limit;
  return {
    total,
    found: total,
    next: end < documents.length ? { rank: end, name: "" } : undefined,
    documents: documents.slice(start, end).map(({ name, inferred }) => ({ ...index.get(name)!, inferred })),
    hasIndex: indexed !== undefined,
    withoutText,
    unsearched,
    leftOut,
  };
}

function filterOf({ court, years }: Pick<Query, "court" | "years">, index: Index) {
  const courts = court?.trim() ? index.courtsLike(court) : undefined;
  if (!courts && !years) return;
  return ({ details }: Listed) => {
    const year = parseInt(details.date ?? "");
    return (!courts || courts.has(details.court ?? "")) && (!years || (years[0] <= year && year <= years[1]));
  };
}
