/**
 * Search over a library's names, titles, citations and docket numbers, as docs/search.md describes it. This is a port
 * of crates/client/src/search, and both are held to that folder's `cases.json`. It does no I/O.
 */

import type { Listed } from "@lanternfold/reader";
import { type Rows, cut } from "./cutting.ts";
import { NEAR, type Near } from "./matcher.ts";
import { Segment } from "./segment.ts";
import { understand } from "./typed.ts";

export interface Query {
  text: string;
  court?: string;
  /** Ends included. */
  years?: [number, number];
  /** Where the page before this one ended. */
  after?: Cursor;
  limit: number;
}

export interface Cursor {
  rank: number;
  name: string;
}

export interface Page {
  /** How many documents are listed on all pages together. */
  total: number;
  /** How many of those match what was typed. They come first, and the rest are near misses. */
  found: number;
  next?: Cursor;
  documents: Hit[];
}

export interface Hit extends Listed {
  near: Near;
  /** Whether a typed citation, docket number or year is not among its details, and no other typed number singles it out. */
  unconfirmed: boolean;
  /** In a search of the text: whether it is the case of a typed citation, which only other documents' text says. */
  inferred?: boolean;
  /** For a long PDF, the name of the document that holds its text. */
  text?: string;
  /** Of the listing that it is from. */
  snapshot?: number;
  since?: number;
}

/** What an index needs of a listing. */
export interface Source {
  snapshot?: number;
  since?: number;
  table: Rows;
  changes: ReadonlyMap<string, Listed | undefined>;
  get(name: string): Listed | undefined;
}

export class Index {
  readonly size: number;
  #listing: Source;
  /** The listing's table, and the documents that were written since. */
  #segments: Segment[];
  /** For each segment, a 1 in the rows that are outdated. */
  #hidden: Uint8Array[];

  /** `base` is of the listing's table. It lasts from one index to the next. */
  constructor(listing: Source, base = new Segment(listing.table, cut(listing.table))) {
    const { table, changes } = listing;
    const written = rowsOf([...changes.values()].filter((listed) => listed !== undefined));
    const recent = new Segment(written, cut(written));
    this.#listing = listing;
    this.#segments = [base, recent];
    this.#hidden = this.#segments.map(({ rows }) => new Uint8Array(rows.size));
    this.size = base.cut.size + recent.cut.size;
    for (const name of changes.keys()) {
      const row = table.position(name);
      if (row === table.size || table.name(row) !== name || table.isText(row)) continue;
      this.#hidden[0][row] = 1;
      this.size--;
    }
  }

  get courts(): string[] {
    return [...new Set(this.#segments.flatMap(({ cut }) => cut.courtNames))].sort();
  }

  /** Those that pass the court filter. */
  courtsLike(court: string): Set<string> {
    const passing = (segment: Segment) => {
      const passes = segment.courtsThatPass(understand(court));
      return segment.cut.courtNames.filter((_, at) => passes[at]);
    };
    return new Set(this.#segments.flatMap(passing));
  }

  get(name: string): Hit | undefined {
    const listed = this.#listing.get(name);
    return listed && this.#hit(listed, null, false);
  }

  search({ text, court, years, after, limit }: Query): Page {
    const typed = understand(text);
    const filters = { court: court?.trim() ? understand(court) : undefined, years };
    const scans = this.#segments.map((segment, at) => {
      const wanted = { rank: after?.rank ?? 0, row: after ? countUpTo(segment.rows, after.name) : 0, most: limit };
      return segment.scan(typed, filters, this.#hidden[at], wanted);
    });
    const pass = (isLenient: boolean) =>
      scans.map((scan, at) => ({ rows: this.#segments[at].rows, ...scan(isLenient) }));
    let matches = pass(false);
    // A wrong word among several should not hide a case. Beside better results, such matches would only be noise.
    if (typed.terms.length >= 3 && matches.every(({ total }) => total === 0)) matches = pass(true);

    const shown = matches
      .flatMap(({ rows, best }) => best.map(({ row, ...verdict }) => ({ ...verdict, listed: rows.at(row) })))
      .sort((one, other) => one.rank - other.rank || compareNames(one.listed.name, other.listed.name))
      .slice(0, limit);
    const sum = (what: "total" | "found" | "left") => matches[0][what] + matches[1][what];
    const last = shown.at(-1);
    return {
      total: sum("total"),
      found: sum("found"),
      next: last && limit < sum("left") ? { rank: last.rank, name: last.listed.name } : undefined,
      documents: shown.map(({ listed, near, unconfirmed }) => this.#hit(listed, NEAR[near], unconfirmed)),
    };
  }

  #hit(listed: Listed, near: Near, unconfirmed: boolean): Hit {
    const text = `${listed.name}.txt`;
    return {
      ...listed,
      snapshot: this.#listing.snapshot,
      since: this.#listing.since,
      near,
      unconfirmed,
      text: this.#listing.get(text)?.isText && listed.parts > 1 ? text : undefined,
    };
  }
}

function countUpTo(rows: Rows, name: string): number {
  const row = rows.position(name);
  return row < rows.size && rows.name(row) === name ? row + 1 : row;
}

/** By code points, which is the order of UTF-8. */
function compareNames(one: string, other: string): number {
  let at = 0;
  while (at < one.length && one[at] === other[at]) at++;
  return (one.codePointAt(at) ?? -1) - (other.codePointAt(at) ?? -1);
}

/** Lays documents out as a listing's table does. */
export function rowsOf(documents: Listed[]): Rows {
  const sorted = documents.toSorted((one, other) => compareNames(one.name, other.name));
  const encoder = new TextEncoder();
  const pieces = sorted.flatMap(({ name, details: { title, date, docket, citations = [] } }) =>
    [name, [title, date, docket, "", ...citations].join("\t")].map((piece) => encoder.encode(piece)),
  );
  const bounds = new Uint32Array(pieces.length + 1);
  pieces.forEach((piece, at) => (bounds[at + 1] = bounds[at] + piece.length));
  const text = new Uint8Array(bounds[pieces.length]);
  pieces.forEach((piece, at) => text.set(piece, bounds[at]));
  const courts = [...new Set(sorted.flatMap(({ details }) => details.court ?? []))];
  const places = new Map(courts.map((court, at) => [court, at]));
  return {
    size: sorted.length,
    text,
    bounds,
    court: Int32Array.from(sorted, ({ details }) => places.get(details.court!) ?? -1),
    courts,
    name: (row) => sorted[row].name,
    isText: (row) => sorted[row].isText,
    at: (row) => sorted[row],
    position: (name) => sorted.findLastIndex((listed) => compareNames(listed.name, name) < 0) + 1,
  };
}
