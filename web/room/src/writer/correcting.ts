/** The form in which a writer corrects a document's details. */

import { type Details, readDetails } from "@lanternfold/reader";
import { readersOf } from "../collections.ts";
import { byId, input, setText, showQuestion } from "../dom.ts";
import type { Version } from "../search/index.ts";
import { FIELDS, type Field, differIn, isGuessed, merged, only, textOf } from "./details.ts";
import type { Change } from "./sending.ts";

const field = (name: Field) => input(`correct-${name}`);

/**
 * Resolves to all of the details as they should be, or to `undefined` if the writer cancels. The form has what they changed
 * in a try that was `refused`. A guess stays one until somebody changes it, or says that it is right.
 */
export function askForDetails(subject: string, { collection, details: held }: Version, refused?: Change) {
  const shown = refused?.over?.details ?? held;
  const typed = merged(shown, refused?.details ?? held, held);
  const isAsHeld = (one: Field) => field(one).value === textOf(held, one);
  const isGuess = (one: Field) => isGuessed(held, one) && isAsHeld(one);

  function save() {
    let details: Details;
    // Reading a field that was left alone could split its citations anew.
    const changed = FIELDS.filter((one) => !isAsHeld(one)).map((one) => [one, field(one).value]);
    try {
      details = { ...readDetails(Object.fromEntries(changed)), ...only(held, FIELDS.filter(isAsHeld)) };
    } catch (problem) {
      return setText("correct-problem", `Not saved: ${(problem as Error).message}.`);
    }
    details.guessed = input("correct-checked").checked ? [] : FIELDS.filter(isGuess);
    answer(details);
  }

  function annotate() {
    for (const one of FIELDS) {
      const isContested = differIn(one, shown, held) && !isAsHeld(one);
      const note = isContested ? `The library now has: ${textOf(held, one) || "nothing"}` : "";
      setText(`correct-${one}-note`, isGuess(one) ? "Guessed from the document" : note);
      const { dataset } = byId(`correct-${one}-note`);
      if (isContested) dataset.tone = "warn";
      else delete dataset.tone;
    }
    byId("correct-guesses").hidden = !FIELDS.some(isGuess);
  }

  setText("correcting-name", subject);
  setText("correct-yes", `Save for ${readersOf(collection)}`);
  setText("correct-problem", "");
  input("correct-checked").checked = false;
  for (const one of FIELDS) {
    field(one).value = textOf(typed, one);
    field(one).oninput = annotate;
    field(one).onkeydown = (event) => void (event.key === "Enter" && (event.preventDefault(), save()));
  }
  annotate();
  const { answer, answered } = showQuestion<Details>("correcting");
  byId("correct-yes").onclick = save;
  byId("correct-no").onclick = () => answer();
  return answered;
}
