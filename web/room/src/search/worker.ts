/** Holds the listing and its index, so that neither building nor searching holds up the page. It sends nothing. */

import { Listing, type ListingUpdate, type TextDelivery } from "@lanternfold/reader";
import { expose } from "comlink";
import { cut } from "./cutting.ts";
import { Index, type Query } from "./index.ts";
import { textPage } from "./text.ts";
import { keepChanges, keepTable, readKept } from "./keeping.ts";
import { Segment } from "./segment.ts";

/** A smaller table is cut about as quickly as it is read back. */
const FEWEST_ROWS_KEPT = 5000;
/** What can wait is done so long after the first results, which it would hold up. */
const AFTER_RESULTS_MS = 50;
/** Every update waits for what was kept, and a browser may never answer for its storage. */
const KEPT_PATIENCE_MS = 15_000;

let kept: ReturnType<typeof readKept> | undefined = readKept();
/** The library whose listing the device keeps, if it keeps any. */
let keptFor: string | undefined;
let listing = Listing.empty;
let base = new Segment(listing.table, cut(listing.table));
let index = new Index(listing, base);

function reindex() {
  index = new Index(listing, base);
  setTimeout(() => base.prepare(), AFTER_RESULTS_MS);
  return {
    snapshot: listing.snapshot,
    documents: index.size,
    courts: index.courts,
    checkpoint: listing.table.checkpoint,
  };
}

/** The caller waits for `restore` or `update` before it calls either again. */
const catalog = {
  /** Takes up the listing of the last visit, if that was kept, and has this visit's kept in turn. */
  async restore(library: string) {
    const tooLate = new Promise<undefined>((resolve) => setTimeout(resolve, KEPT_PATIENCE_MS));
    const earlier = await Promise.race([kept?.(library), tooLate]);
    [kept, keptFor] = [undefined, library];
    if (!earlier) return;
    [listing, base] = [earlier.listing, new Segment(earlier.listing.table, earlier.cut)];
    return reindex();
  },
  update(update: ListingUpdate) {
    const before = listing;
    const now = (listing = listing.updated(update));
    const isNewTable = now.table !== before.table;
    const { cut: ofTable } = isNewTable ? (base = new Segment(now.table, cut(now.table))) : base;
    if (keptFor && now.table.size >= FEWEST_ROWS_KEPT) {
      if (isNewTable) setTimeout(keepTable, 6 * AFTER_RESULTS_MS, keptFor, now, ofTable);
      if (isNewTable || now.snapshot !== before.snapshot) keepChanges(keptFor, now);
    }
    return reindex();
  },
  search: (query: Query) => index.search(query),
  rank: (delivery: TextDelivery, query: Omit<Query, "text">) => textPage(delivery, query, listing, index),
  get: (name: string) => index.get(name),
};

export type Catalog = typeof catalog;
expose(catalog);
