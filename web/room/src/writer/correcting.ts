/** The form in which a writer corrects a document's details. */

import { type Details, readDetails } from "@lanternfold/reader";
import { byId, input, setText } from "../dom.ts";

const FIELDS = ["title", "citations", "docket", "court", "date", "custom"] as const;
type Field = (typeof FIELDS)[number];
const field = (name: Field) => input(`correct-${name}`);
const textOf = (details: Details, name: Field) => [details[name] ?? []].flat().join("; ");

/**
 * Resolves to all of the details as they should be, or to `undefined` if the writer cancels. `held` are the library's,
 * and `typed` those of an earlier try. A guess stays one until somebody changes it, or says that it is right.
 */
export function askForDetails(name: string, held: Details, typed = held) {
  const dialog = byId<HTMLDialogElement>("correcting");
  const isGuess = (one: Field) => Boolean(held.guessed?.includes(one)) && field(one).value === textOf(held, one);
  let details: Details | undefined;

  function save() {
    try {
      details = readDetails(Object.fromEntries(FIELDS.map((one) => [one, field(one).value])));
    } catch (problem) {
      return setText("correct-problem", `Not saved: ${(problem as Error).message}.`);
    }
    details.guessed = input("correct-checked").checked ? [] : FIELDS.filter(isGuess);
    dialog.close();
  }

  function annotate() {
    for (const one of FIELDS) {
      const isOther = typed !== held && textOf(typed, one) !== textOf(held, one);
      const note = isOther ? `The library now has: ${textOf(held, one) || "nothing"}` : "";
      setText(`correct-${one}-note`, isGuess(one) ? "Guessed from the document" : note);
    }
    byId("correct-guesses").hidden = !FIELDS.some(isGuess);
  }

  setText("correcting-name", name);
  setText("correct-problem", "");
  input("correct-checked").checked = false;
  for (const one of FIELDS) {
    field(one).value = textOf(typed, one);
    field(one).oninput = annotate;
    field(one).onkeydown = (event) => void (event.key === "Enter" && (event.preventDefault(), save()));
  }
  annotate();
  byId("correct-yes").onclick = save;
  byId("correct-no").onclick = () => dialog.close();
  dialog.showModal();
  return new Promise<Details | undefined>((resolve) => (dialog.onclose = () => resolve(details)));
}
