/**
 * Where new files go. The page keeps no choice from one visit to the next, since the next person at the computer would find
 * it. So in a library with collections nothing is added until the person has chosen in this visit, also if they are in none:
 * they may have been until a moment ago.
 */

import type { ReaderError } from "@lanternfold/reader";
import { chooseCollection, readersOf, titleOf } from "../collections.ts";
import { ask, byId, setText } from "../dom.ts";
import type { Library } from "../library.ts";
import type { Collection } from "../search/index.ts";

/** A collection, or else how to learn it. That gives `undefined` if the person will not say. */
export interface Destination {
  collection?: Collection;
  decide?: () => Promise<Collection | undefined | ReaderError>;
}

const audienceOf = (collection: Collection) =>
  `Files go to ${titleOf(collection)}, where ${readersOf(collection)} can read them.`;

/** Returns a function that gives the destination of the files that are added at that moment. */
export function startDestination(library: Library): () => Destination {
  /** All files that are added before the answer share one question. */
  let open: { answer?: Promise<Collection | undefined> } = {};
  library.watch(() => {
    const audience = library.hasChosen ? audienceOf(library.collection) : "You will be asked for their collection.";
    const removed = `No file can be added to ${titleOf(library.collection)}. Choose another collection.`;
    setText(
      "audience",
      library.isMember(library.collection) ? (library.about.hasCollections ? audience : "") : removed,
    );
  });

  return () => {
    if (library.hasChosen) return { collection: library.collection };
    const question = open;
    const decide = async () => {
      // The roster that the page starts with may be older than the first collection.
      const problem = library.overview.hasRefreshed ? undefined : await library.refresh();
      if (problem) return problem;
      if (!library.about.hasCollections) return null;
      return (question.answer ??= askWhere(library).finally(() => question === open && (open = {})));
    };
    return { decide };
  };
}

async function askWhere(library: Library): Promise<Collection | undefined> {
  const [field, yes] = [byId<HTMLSelectElement>("placing-collection"), byId<HTMLButtonElement>("placing-yes")];
  const collections = [...library.about.collections.toSorted(), null];
  const chosen = (): Collection | undefined => collections[field.selectedIndex];
  const explain = () => {
    const collection = chosen();
    yes.disabled = collection === undefined;
    yes.textContent = collection === undefined ? "Add" : `Add to ${titleOf(collection)}`;
    const only = collections.length === 1 ? "You are a member of no other collection. " : "";
    setText("placing-detail", collection === undefined ? "Nothing has been sent yet." : only + audienceOf(collection));
  };
  field.replaceChildren(...collections.map((collection) => new Option(titleOf(collection), collection ?? "")));
  field.selectedIndex = collections.length === 1 ? 0 : -1;
  field.onchange = explain;
  explain();
  const collection = (await ask("placing")) ? chosen() : undefined;
  if (collection !== undefined) void chooseCollection(library, collection);
  return collection;
}
