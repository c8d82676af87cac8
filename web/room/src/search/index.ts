/** What the page asks of a search and what it shows, in terms of the reader's `Finder`. */

import {
  type Hint,
  type Listed,
  type Listing,
  type SearchHit,
  type SearchPage,
  type SearchRequest,
  listedOf,
} from "@lanternfold/reader";

/** Nobody reads further. */
const MOST_RESULTS = 1000;

export interface Query {
  text: string;
  court?: string;
  /** Ends included. */
  years?: [number, number];
  /** Where the page before this one ended. */
  after?: string;
  limit: number;
}

export interface Page {
  /** How many documents are listed on all pages together. */
  total: number;
  /** How many of those match what was typed. They come first, and the rest are near misses. */
  found: number;
  next?: string;
  documents: Hit[];
  /** Citations whose reporter or form is not known. */
  notUnderstood?: string[];
  /** Whether more documents may match than were looked at. */
  cutShort?: boolean;
}

/** A collection's title, or `null` for everybody's. */
export type Collection = string | null;

/** Where a document lies. A name is another document in each collection. */
export interface Place {
  collection: Collection;
  name: string;
}

export const keyOf = ({ collection, name }: Place) => JSON.stringify([collection, name.normalize()]);

/** What a place held at one snapshot. A change carries this whole, from where it was shown to the commit. */
export interface Version
  extends Place, Pick<Listed, "bytes" | "details">, Pick<SearchHit, "fingerprint" | "text_fingerprint"> {
  snapshot: number;
  /** In a large library: the index is behind, so neither its size nor its details are known. */
  outdated?: true;
  /** The writer has been told that it may be newer than what they had. */
  isToldOf?: boolean;
}

export interface Hit extends Version, Listed {
  near: SearchHit["near"];
  /** Whether a typed citation, docket number or year is not among its details, and no other typed number singles it out. */
  unconfirmed: boolean;
  /** In a search of the text: whether it is the case of a typed citation, which only other documents' text says. */
  inferred?: boolean;
  /** For a long PDF, the name of the document that holds its text. */
  text?: string;
  /** Of the listing that it is from. */
  since?: number;
  /** In a large library, what opens it in one round trip. */
  hint?: Hint;
}

export function requestOf({ text, court, years, after, limit }: Partial<Query> & Pick<Query, "limit">): SearchRequest {
  const year = years?.map((end) => (end < 1000 ? "" : end)).join("-");
  return { q: text, court, year, after, limit: Number.isFinite(limit) ? limit : MOST_RESULTS };
}

/** `chosen` is the collection that was searched beside everybody's. */
export function pageOf(page: SearchPage, listing: Listing, chosen: Collection = null): Page {
  const { total, found, next, documents, not_understood: notUnderstood } = page;
  return {
    total,
    found,
    next: next ?? undefined,
    documents: documents.map((hit) => hitOf(hit, listing, chosen)),
    notUnderstood,
    cutShort: page.cut_short,
  };
}

/** Sentences to follow a summary, on what a search may have missed. */
export function gapsOf({ notUnderstood = [], unsearched = 0, cutShort }: Partial<Page> & { unsearched?: number }) {
  const cut = cutShort ? " Cut short: not every document that may match was looked at." : "";
  const unknown = notUnderstood.map((citation) => ` Not a known form of citation, so it may be missed: ${citation}.`);
  const newer = unsearched === 1 ? "1 new document" : `${unsearched.toLocaleString("en")} new documents`;
  return unknown.join("") + cut + (unsearched > 0 ? ` Not searched until the index is updated: ${newer}.` : "");
}

export function hitOf({ text, ...hit }: SearchHit, listing: Listing, chosen: Collection): Hit {
  const collection = hit.in_collection ? chosen : null;
  const { snapshot, since } = listing;
  return { ...hit, ...listedOf({ ...hit, text }, listing), text: text ?? undefined, collection, snapshot, since };
}
