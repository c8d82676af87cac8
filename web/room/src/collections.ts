/** The chooser of a collection. Choosing sends nothing, and the choice is kept nowhere. */

import { byId, input } from "./dom.ts";
import type { Library } from "./library.ts";

export function startCollections(library: Library) {
  const chooser = byId("collection") as HTMLSelectElement;
  async function choose() {
    await library.choose(chooser.value || null);
    for (const id of ["query", "change-query"]) input(id).dispatchEvent(new Event("input", { bubbles: true }));
  }
  chooser.addEventListener("change", choose);

  let shown = "";
  library.watch(() => {
    const { collections } = library.about;
    // One that the person has just lost stays chosen, or their next upload would go to everybody.
    const titles = [...new Set([...collections, library.collection ?? ""])].filter(Boolean).sort();
    if (titles.join() === shown) return;
    shown = titles.join();
    const options = titles.map((title) => new Option(title, title));
    chooser.replaceChildren(new Option("Everybody’s", ""), ...options);
    chooser.value = library.collection ?? "";
    byId("collections").hidden = titles.length === 0;
  });
}
