/** Holds the listing and its index, so that neither building nor searching holds up the page. It sends nothing. */

import { Finder, type ListingUpdate, type TextDelivery } from "@lanternfold/reader";
import { expose } from "comlink";
import { hitOf, pageOf, type Query, requestOf } from "./index.ts";
import { textPageOf } from "./text.ts";

const finder = new Finder();

const catalog = {
  update(update: ListingUpdate) {
    finder.update(update);
    return { snapshot: finder.listing.snapshot, documents: finder.documents, courts: finder.courts };
  },
  search: (query: Query) => pageOf(finder.search(requestOf(query)), finder.listing),
  rank: (delivery: TextDelivery, query: Omit<Query, "text">) =>
    textPageOf(finder.rank(delivery, requestOf(query)), finder.listing),
  displacedText: (name: string) => finder.listing.displacedText(name),
  get(name: string) {
    const hit = finder.get(name);
    return hit && hitOf(hit, finder.listing);
  },
};

export type Catalog = typeof catalog;
expose(catalog);
