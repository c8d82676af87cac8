/** Searching a listing, by name or with the blocks that a search of the text has fetched. None of it sends anything. */

import type { Bytes } from "./bytes.ts";
import { ReaderError } from "./error.ts";
import { inSteps, Listing, type ListingUpdate } from "./listing.ts";
import { inModule, wasm } from "./module.ts";
import { endOfHiding, hidden, hiddenIfAny } from "./network/waiting.ts";
import type { Details, Hint, Listed, Subject, TextResults } from "./types.ts";

/** Nobody reads further. */
const MOST_RESULTS = 1000;
/** The pause that hides a search: so much, and more for each document and result. It is several times what one needs. */
const SEARCHING_MS = 50;
const A_DOCUMENT_MS = 0.003;
const A_RESULT_MS = 0.05;
/** And for each block that a search of the text may read, since a few long texts can fill those with runs of words. */
const A_BLOCK_MS = 10;

type Filter = (listed: Listed) => boolean;

/** What came back for a search. It is plain data, fit for `postMessage`, and as secret as the words and the reader's keys. */
export interface TextDelivery {
  subject: Subject;
  /** The snapshot that switched readers to the index, or 0 if the library has none. Rank with a listing that is no older. */
  switched: number;
  /** @internal `most` is how many blocks any search of this index could have brought. */
  fetched?: { searchable: Bytes; directories: Uint8Array; blocks: Bytes[]; most: number };
  /** @internal In a large library, where nothing is left to rank. */
  found?: Ranked;
}

interface Ranked {
  page: SearchTextPage;
  lacksCited: boolean;
  scores: number[];
  hints?: Hint[];
  /** In a large library, the last snapshot that gave the cited document's name other bytes or details. */
  citedWritten?: number;
  /** In a large library, the snapshot that the results' details are of. */
  described?: number;
}

/** A search and the page that is wanted, as for the local API of docs/search.md. */
export interface SearchRequest {
  q?: string;
  court?: string;
  year?: string;
  after?: string;
  offset?: number;
  limit?: number;
}

/** One page of results, likewise. */
export interface SearchPage {
  snapshot: number;
  total: number;
  found: number;
  next: string | null;
  documents: SearchHit[];
  not_understood?: string[];
  cut_short?: true;
}

export interface SearchHit extends Details {
  in_collection?: true;
  name: string;
  near: "beginning" | "spelling" | "details" | "words" | null;
  unconfirmed: boolean;
  inferred?: boolean;
  bytes: number;
  slots: number;
  text: string | null;
  /** In a large library: its details have changed since it was indexed, so none are given. */
  outdated?: true;
  /** In a large library, how the SHA-256 of the bytes that all this describes begins, and that of its text. */
  fingerprint?: string;
  text_fingerprint?: string;
}

export interface SearchTextPage extends SearchPage {
  indexed: number | null;
  without_text: number;
  unsearched: number;
  left_out: string[];
}

/**
 * Ranks on this thread, whose next call to the library waits until a moment that was set before. It can be called again
 * with another filter or a newer listing, and sends nothing.
 */
export function rankText(delivery: TextDelivery, listing: Listing, filter?: Filter): TextResults {
  return hidden(...ranking(delivery, listing, filter));
}

/**
 * @internal How long a pause the ranking needs, and the ranking. No pause could allow for a caller's filter, so that is
 * asked here, about every document, whatever was found.
 */
export function ranking(delivery: TextDelivery, listing: Listing, filter?: Filter): [number, () => TextResults] {
  const verdicts = filter && delivery.fetched && new wasm.Verdicts(listing.held, filter);
  const ranked = () => rank(delivery, listing, { limit: MOST_RESULTS }, filter, verdicts);
  return [
    allowance(listing, delivery.fetched ? MOST_RESULTS : 0) + forBlocks(delivery),
    () => resultsOf(ranked(), delivery, listing, filter),
  ];
}

const forBlocks = ({ fetched }: TextDelivery) => A_BLOCK_MS * (fetched?.most ?? 0);

function allowance({ size }: Listing, limit = 50): number {
  const documents = inSteps(size);
  return SEARCHING_MS + A_DOCUMENT_MS * documents + A_RESULT_MS * (limit > 0 ? Math.min(limit, documents) : 0);
}

function resultsOf(
  { page, lacksCited, scores, hints }: Ranked,
  delivery: TextDelivery,
  listing: Listing,
  filter?: Filter,
): TextResults {
  const { subject } = delivery;
  if (lacksCited && "citing" in subject && !subject.citations?.length) {
    const advice = "everybody's have no such document; for one of the chosen collection, add `inCollection: true`";
    throw new ReaderError("input", subject.inCollection ? "the chosen collection has no such document" : advice);
  }
  const { found, indexed, without_text: withoutText, unsearched, left_out: leftOut } = page;
  const [documents, near]: TextResults["documents"][] = [[], []];
  page.documents.forEach((hit, at) => {
    // A listing from before the library turned large may have another case under this name.
    const listed = listedOf(hit, delivery.found ? Listing.empty : listing);
    if (delivery.found && filter && !filter(listed)) return;
    const hint = hints && { hint: hints[at], fingerprint: hit.fingerprint };
    const { inferred = false, unconfirmed, outdated } = hit;
    const doubts = { ...(unconfirmed && { unconfirmed }), ...(outdated && { outdated }) };
    (hit.near ? near : documents).push({ ...listed, score: scores[at], inferred, ...doubts, ...hint });
  });
  // A large library brings one page, and the filter can say nothing of the others. A small one shows only what is listed.
  const isSifted = delivery.found && filter;
  const hasUnseen = delivery.found ? filter && page.total > page.documents.length : listing.snapshot < (indexed ?? 0);
  return {
    total: isSifted ? documents.length : found,
    documents,
    ...(near.length > 0 && { near }),
    ...(page.not_understood && { notUnderstood: page.not_understood }),
    ...((page.cut_short || hasUnseen) && { cutShort: true }),
    ...(indexed !== null && { indexed }),
    withoutText,
    unsearched,
    leftOut,
  };
}

/** A result as a listing has it, or would. */
export function listedOf(hit: SearchHit, listing: Listing): Listed {
  const { name, bytes, slots: parts, title, citations, docket, court, date, custom, guessed } = hit;
  const known = Object.entries({ title, citations, docket, court, date, custom, guessed }).filter(
    ([, value]) => value?.length,
  );
  const place = hit.in_collection && { inCollection: hit.in_collection };
  const listed = listing.get(name, !hit.in_collection);
  return listed ?? { name, bytes, parts, isText: false, details: Object.fromEntries(known), ...place };
}

function rank(
  { fetched, found, subject }: TextDelivery,
  { held, snapshot }: Listing,
  request: SearchRequest,
  filter?: Filter,
  verdicts?: wasm.Verdicts,
): Ranked {
  if (!fetched) return found ?? wasm.Search.withoutIndex(snapshot);
  const search = inModule(() => new wasm.Search(fetched.searchable, fetched.directories, subject, request));
  // What the filter throws cannot pass through WebAssembly.
  const thrown: unknown[] = [];
  const passes = (listed: Listed) => {
    try {
      return thrown.length === 0 && filter!(listed);
    } catch (error) {
      return void thrown.push(error);
    }
  };
  const ranked = inModule(() => search.rank(fetched.blocks, held, filter && passes, verdicts));
  if (thrown.length > 0) throw thrown[0];
  return ranked;
}

/** The newest listing with an index of its names. Indexing 400,000 takes seconds, so give it a worker of its own. */
export class Finder {
  #listing = Listing.empty;
  /** The same, unless the last update did not open. */
  #latest = Listing.empty;
  #names?: wasm.Names;
  /** The index of everybody's documents, which `#names` is or builds on. */
  #common?: wasm.Names;
  #openingMs = 0;
  #within?: { collection: string | null; listing: Listing };

  get listing(): Listing {
    return this.#listing;
  }

  /** How many documents can be found. The text of a long PDF does not count. */
  get documents(): number {
    return this.#names?.documents() ?? 0;
  }

  /** Each court once, in order. */
  get courts(): string[] {
    return this.#names?.courts() ?? [];
  }

  /** Its index of everybody's documents, which a program may keep for its next start with the same `reader.wasm`. */
  get data(): Uint8Array | undefined {
    return this.#names && this.#common!.bytes();
  }

  /** Before the first update, takes `data` that was kept. That update then indexes only what has changed since. */
  restore(data: Uint8Array) {
    if (!this.#names) this.#common = inModule(() => wasm.Names.kept(data));
  }

  /**
   * Takes the next of a reader's updates, and returns whether it has indexed all of it anew. The listing that it had until
   * then can no longer be used. An index that is only updated still has what was deleted, hidden, so after a purge do it `anew`.
   * It has the pause of `Listing.updated`.
   */
  update(update: ListingUpdate, anew = false): boolean {
    const [listing, latest, names, common] = [this.#listing, this.#latest, this.#names, this.#common];
    const everybodys = (this.#latest = latest.everybodysAfter(update));
    if (latest !== listing) latest.free();
    const next = (anew ? undefined : common?.updated(everybodys.held)) ?? new wasm.Names(everybodys.held);
    const earlier = anew || latest !== listing ? Listing.empty : listing;
    const isAnew = !common?.isBasedOn(next);
    this.#openingMs = everybodys.openingMs();
    hiddenIfAny(everybodys.openingMs(earlier), () => {
      const { held } = (this.#latest = everybodys.withChosen());
      if (update.collection === null) this.#names = next;
      else this.#names = earlier.chosen === update.collection ? names!.updated(held) : next.withACollection(held);
      [this.#listing, this.#common] = [this.#latest, next];
      // A collector does not know how much memory hangs on these.
      for (const old of new Set([names, common, listing, everybodys, this.#within?.listing])) old?.free();
      this.#within = undefined;
    });
    return isAnew;
  }

  /** Resolves when this thread's pause is over. A worker whose answer another thread acts on should wait for it. */
  async endOfPause(): Promise<void> {
    await endOfHiding();
  }

  /** The documents of one collection alone, until the next call or update. It has the pause of a first update. */
  within(collection: string | null): Listing {
    if (this.#within?.collection !== collection) {
      const listing = hiddenIfAny(this.#openingMs, () => this.#listing.within(collection));
      this.#within?.listing.free();
      this.#within = { collection, listing };
    }
    return this.#within.listing;
  }

  /** As `get`, `within` a collection. */
  getWithin(collection: string | null, name: string): SearchHit | undefined {
    return this.within(collection).held.hit(name, false);
  }

  /** The document of this name, as a search would give it. */
  get(name: string, isEverybodys = false): SearchHit | undefined {
    return this.#names && this.#listing.held.hit(name, isEverybodys);
  }

  /** By name, title, citation and docket number. With `isOwnOnly`, everybody's documents are left out. */
  search(request: SearchRequest, isOwnOnly = false): SearchPage {
    const names = inModule(() => (this.#names ??= new wasm.Names(this.#listing.held)));
    return hidden(allowance(this.#listing, request?.limit), () => inModule(() => names.search(request, isOwnOnly)));
  }

  /** A page of what a search of the text has found. */
  rank(delivery: TextDelivery, request: SearchRequest): SearchTextPage {
    const pause = allowance(this.#listing, MOST_RESULTS) + forBlocks(delivery);
    return hidden(pause, () => rank(delivery, this.#listing, request).page);
  }
}
