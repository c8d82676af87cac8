/** Asks for a document's new name and collection. */

import { readersOf, titleOf, whereIs } from "../collections.ts";
import { ask, byId, input, setText } from "../dom.ts";
import type { Library } from "../library.ts";
import type { Place } from "../search/index.ts";

/** The form begins with the place that was `tried`. A name that ends in `/` is a folder, in which the file keeps its own. */
export async function askForPlace(library: Library, held: Place, tried = held): Promise<Place | undefined> {
  const [name, chooser, yes] = [
    input("moving-name"),
    byId<HTMLSelectElement>("moving-collection"),
    byId<HTMLButtonElement>("moving-yes"),
  ];
  const titles = [null, ...library.about.collections.toSorted()];
  chooser.replaceChildren(...titles.map((title) => new Option(titleOf(title), title ?? "")));
  [name.value, chooser.value] = [tried.name, tried.collection ?? ""];
  byId("moving-where").hidden = titles.length === 1;

  function place(): Place {
    const typed = name.value.trim();
    const own = typed.endsWith("/") ? held.name.split("/").at(-1) : "";
    return { name: ((typed === "/" ? "" : typed) + own).normalize(), collection: chooser.value || null };
  }
  function show() {
    const to = place();
    const readers = to.collection === held.collection ? "" : ` It will then be for ${readersOf(to.collection)}.`;
    setText("moving-detail", `${held.name}${whereIs(held, library)} keeps its details and its history.${readers}`);
    // A collection that the person has left is not in the list, and must not turn into everybody's.
    yes.disabled = !to.name || chooser.selectedIndex < 0 || (to.name === held.name && !readers);
  }
  name.oninput = chooser.onchange = show;
  name.onkeydown = (event) => {
    if (event.key !== "Enter" || event.isComposing) return;
    event.preventDefault();
    yes.click();
  };
  show();
  if (await ask("moving")) return place();
}
