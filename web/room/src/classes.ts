/** The choice of a class for a long retrieval. A person makes it: one that followed from the document would tell its length. */

import type { LongClass, Slots } from "@lanternfold/reader";
import { counted, make } from "./dom.ts";

/** The same for every document. */
const OFFERED_FIRST = 16;

export function classChooser(classes: LongClass[]) {
  const select = make("select", { name: "class", autocomplete: "off" });
  for (const { slots, documents } of classes) {
    const words = `Up to ${slots / 4} MiB, like ${counted(documents, "document")}`;
    select.add(new Option(words, String(slots), false, slots === OFFERED_FIRST));
  }
  const field = make("label", { class: "class-chooser" });
  field.append("Size to ask for, which the servers see ", select);
  return { field, slots: () => Number(select.value) as Slots };
}
