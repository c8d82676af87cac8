/** Holds the listing and its index, so that neither building nor searching holds up the page. It sends nothing. */

import { Finder, type ListingUpdate, loadModule, type TextDelivery } from "@lanternfold/reader";
import { expose } from "comlink";
import { hitOf, pageOf, type Query, requestOf } from "./index.ts";
import { keep, readKept } from "./keeping.ts";
import { textPageOf } from "./text.ts";

/** Fewer are indexed about as quickly as they are read back. */
const FEWEST_DOCUMENTS_KEPT = 5000;
/** Keeping is done so long after the first results, which it would hold up. */
const AFTER_RESULTS_MS = 300;
/** Every update waits for what was kept, and a browser may never answer for its storage. */
const KEPT_PATIENCE_MS = 15_000;

const finder = new Finder();
let keptAs: string | undefined;

/** The caller waits for `restore` or `update` before it calls either again. */
const catalog = {
  /** Takes up the index of the last visit, if that was kept under this label, and has this visit's kept in turn. */
  async restore(label: string, module: WebAssembly.Module) {
    const tooLate = new Promise<undefined>((resolve) => setTimeout(resolve, KEPT_PATIENCE_MS));
    const [kept] = await Promise.all([Promise.race([readKept(label), tooLate]), loadModule(module)]);
    keptAs = label;
    if (kept) finder.restore(kept);
  },
  update(update: ListingUpdate) {
    // A collection's names are not left on the device.
    if (update.collection !== null) keptAs = undefined;
    if (finder.update(update) && keptAs && finder.documents >= FEWEST_DOCUMENTS_KEPT) {
      setTimeout(() => keptAs && keep(keptAs, finder.data!), AFTER_RESULTS_MS);
    }
    return { snapshot: finder.listing.snapshot, documents: finder.documents, courts: finder.courts };
  },
  search: (query: Query) => pageOf(finder.search(requestOf(query)), finder.listing),
  rank: (delivery: TextDelivery, query: Omit<Query, "text">) =>
    textPageOf(finder.rank(delivery, requestOf(query)), finder.listing),
  displacedText: (name: string) => finder.listing.displacedText(name),
  get(name: string, isEverybodys = false) {
    const hit = finder.get(name, isEverybodys);
    return hit && hitOf(hit, finder.listing);
  },
};

export type Catalog = typeof catalog;
expose(catalog);
