/** The chooser of a collection, and the words for one. Choosing sends nothing, and the choice is kept nowhere. */

import { byId, input, setText } from "./dom.ts";
import type { Library } from "./library.ts";
import type { Collection, Place } from "./search/index.ts";

/** A tenant may have given a collection the same title. */
export const titleOf = (collection: Collection) =>
  /^everybody\W?s$/i.test(collection ?? "") ? `${collection} (members only)` : (collection ?? "Everybody’s");

/** Who can read it. */
export const readersOf = (collection: Collection) => (collection ? `the members of ${collection}` : "every reader");

/** To follow a document's name. In a library without collections there is nothing to say. */
export const whereIs = ({ collection }: Pick<Place, "collection">, library: Library) =>
  library.about.hasCollections ? ` in ${titleOf(collection)}` : "";

export async function chooseCollection(library: Library, collection: Collection) {
  byId<HTMLSelectElement>("collection").value = collection ?? "";
  await library.choose(collection);
  input("query").dispatchEvent(new Event("input", { bubbles: true }));
}

export function startCollections(library: Library) {
  const chooser = byId<HTMLSelectElement>("collection");
  chooser.addEventListener("change", () => chooseCollection(library, chooser.value || null));

  let shown = "";
  library.watch(() => {
    const { collection, about } = library;
    const isMember = (byId("removed").hidden = library.isMember(collection));
    setText("removed", isMember ? "" : `You are no longer a member of ${collection}.`);
    // One that the person has just lost stays chosen, or their next upload would go to everybody.
    const titles = [...new Set([...about.collections, collection ?? ""])].filter(Boolean).sort();
    if (titles.join() === shown) return;
    shown = titles.join();
    chooser.replaceChildren(...[null, ...titles].map((title) => new Option(titleOf(title), title ?? "")));
    chooser.value = collection ?? "";
    byId("collections").hidden = titles.length === 0;
  });
}
