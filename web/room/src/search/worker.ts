/** Holds the listing and its index, so that neither building nor searching holds up the page. It sends nothing. */

import { Listing, type ListingUpdate, type TextDelivery } from "@lanternfold/reader";
import { expose } from "comlink";
import { openDB } from "idb";
import { type Cut, cut } from "./cutting.ts";
import { Index, type Query } from "./index.ts";
import { textPage } from "./text.ts";

/** A hash of the code that cuts, which build.js fills in, so that a new page never uses an old page's cut. */
declare const SEARCH_VERSION: string;
/** A smaller table is cut about as quickly as it is read back. */
const FEWEST_ROWS_KEPT = 5000;

let listing = Listing.empty;
let ofTable = cut(listing.table);
let index = new Index(listing, ofTable);

/** The device keeps one cut table, which every reader of that checkpoint has alike. Losing it costs a second. */
type Kept = { of: string; cut: Cut };
const withCuts = <T>(work: (cuts: Awaited<ReturnType<typeof openDB>>) => Promise<T>) =>
  openDB("lanternfold search", 1, { upgrade: (database) => database.createObjectStore("cuts") })
    .then((database) => work(database).finally(() => database.close()))
    .catch(() => undefined);
let kept: Promise<Kept | undefined> | undefined = withCuts((database) => database.get("cuts", "table"));

const catalog = {
  /** The caller waits for one update before it gives the next. */
  async update(library: string, update: ListingUpdate) {
    const earlier = await kept;
    kept = undefined;
    const { table } = listing;
    listing = listing.updated(update);
    if (listing.table !== table) {
      const of = [SEARCH_VERSION, library, listing.table.checkpoint, listing.table.text.length].join();
      const fresh = (ofTable = earlier?.of === of ? earlier.cut : cut(listing.table));
      const keep = () => withCuts((database) => database.put("cuts", { of, cut: fresh }, "table"));
      // After the first results, which it would hold up.
      if (earlier?.of !== of && fresh.size >= FEWEST_ROWS_KEPT) setTimeout(keep, 300);
    }
    index = new Index(listing, ofTable);
    return { snapshot: listing.snapshot, documents: index.size, courts: index.courts };
  },
  search: (query: Query) => index.search(query),
  rank: (delivery: TextDelivery, query: Omit<Query, "text">) => textPage(delivery, query, listing, index),
  get: (name: string) => index.get(name),
};

export type Catalog = typeof catalog;
expose(catalog);
