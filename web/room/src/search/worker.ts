/** Holds the listing and its index, so that neither building nor searching holds up the page. It sends nothing. */

import { Listing, type ListingUpdate } from "@lanternfold/reader";
import { expose } from "comlink";
import { Index, type Query } from "./index.ts";

let listing = Listing.empty;
let index = new Index(listing);

const catalog = {
  update(update: ListingUpdate) {
    listing = listing.updated(update);
    index = new Index(listing, index);
    return { snapshot: listing.snapshot, documents: index.size, courts: index.courts };
  },
  search: (query: Query) => index.search(query),
  get: (name: string) => index.get(name),
};

export type Catalog = typeof catalog;
expose(catalog);
