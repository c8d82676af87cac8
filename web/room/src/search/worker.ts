/** Holds the listing and its index, so that neither building nor searching holds up the page. It sends nothing. */

import { Finder, type ListingUpdate, loadModule, type TextDelivery } from "@lanternfold/reader";
import { expose } from "comlink";
import { type Collection, hitOf, pageOf, type Place, type Query, requestOf } from "./index.ts";
import { keep, readKept, removeKept } from "./keeping.ts";
import { textPageOf } from "./text.ts";

/** Fewer are indexed about as quickly as they are read back. */
const FEWEST_DOCUMENTS_KEPT = 5000;
/** Keeping is done so long after the first results, which it would hold up. */
const AFTER_RESULTS_MS = 300;
/** Every update waits for what was kept, and a browser may never answer for its storage. */
const KEPT_PATIENCE_MS = 15_000;

const finder = new Finder();
let keptAs: string | undefined;
/** The snapshot at which the finder last indexed everything. */
let made = 0;
let lastPurge = 0;
/** The collection that the finder has beside everybody's. */
let chosen: Collection = null;
/** A collection that has just been chosen is shown only after this, so that the person's next step does not tell its size. */
let opening: Promise<void> | undefined;

/** The caller waits for `restore` or `update` before it calls either again. */
const catalog = {
  /** Takes up the index of the last visit, if that was kept under this label, and has this visit's kept in turn. */
  async restore(label: string, module: WebAssembly.Module) {
    const tooLate = new Promise<undefined>((resolve) => setTimeout(resolve, KEPT_PATIENCE_MS));
    const [kept] = await Promise.all([Promise.race([readKept(label), tooLate]), loadModule(module)]);
    keptAs = label;
    if (kept) finder.restore(kept.data);
    made = kept?.made ?? 0;
  },
  /** For a library that has become large, of which no update will come. */
  async stopKeeping() {
    keptAs = undefined;
    await removeKept();
  },
  async update(update: ListingUpdate) {
    // A collection's names are not left on the device.
    if (update.collection !== null) keptAs = undefined;
    if (update.lastPurge > Math.max(lastPurge, made)) removeKept();
    lastPurge = update.lastPurge;
    if (finder.update(update, made < lastPurge && lastPurge <= update.snapshot)) {
      made = update.snapshot;
      const keepUnlessPurged = () => keptAs && made >= lastPurge && keep(keptAs, { data: finder.data!, made });
      if (finder.documents >= FEWEST_DOCUMENTS_KEPT) setTimeout(keepUnlessPurged, AFTER_RESULTS_MS);
    }
    if (chosen !== update.collection) opening = finder.endOfPause();
    chosen = update.collection;
    await opening;
    return { snapshot: finder.listing.snapshot, documents: finder.documents, courts: finder.courts };
  },
  async search(query: Query) {
    await opening;
    return pageOf(finder.search(requestOf(query)), finder.listing, chosen);
  },
  /** In the chosen collection alone. `others` is how many of everybody's match too. */
  async searchOwn(query: Query) {
    await opening;
    const own = finder.search(requestOf(query), chosen !== null);
    const others = chosen === null ? 0 : finder.search(requestOf(query)).total - own.total;
    return { ...pageOf(own, finder.listing, chosen), others };
  },
  rank: (delivery: TextDelivery, query: Omit<Query, "text">) =>
    textPageOf(finder.rank(delivery, requestOf(query)), finder.listing, chosen),
  displacedText: ({ collection, name }: Place) => finder.within(collection).displacedText(name),
  /** It opens nothing, and so finds nothing in a collection that is not chosen. */
  getIfAtHand({ collection, name }: Place) {
    const found = finder.get(name, collection === null);
    const hit = found && hitOf(found, finder.listing, chosen);
    return hit?.collection === collection ? hit : undefined;
  },
  get({ collection, name }: Place) {
    const found = finder.getWithin(collection, name);
    return found && hitOf(found, finder.within(collection), collection);
  },
};

export type Catalog = typeof catalog;
expose(catalog);
