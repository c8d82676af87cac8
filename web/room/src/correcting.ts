/** The form in which a writer corrects a document's details. */

import type { Details } from "@lanternfold/reader";
import { byId, input, setText } from "./dom.ts";

const FIELDS = ["title", "citations", "docket", "court", "date"] as const;
const field = (name: (typeof FIELDS)[number]) => input(`correct-${name}`);

/** Resolves to all of the details as they should be, or to `undefined` if the writer cancels. */
export function askForDetails(name: string, details: Details): Promise<Details | undefined> {
  const dialog = byId<HTMLDialogElement>("correcting");
  const save = () => field("date").reportValidity() && dialog.close("save");
  setText("correcting-name", name);
  for (const one of FIELDS) {
    field(one).value = [details[one] ?? []].flat().join("; ");
    field(one).onkeydown = (event) => void (event.key === "Enter" && (event.preventDefault(), save()));
  }
  byId("correct-yes").onclick = save;
  byId("correct-no").onclick = () => dialog.close();
  dialog.returnValue = "";
  dialog.showModal();
  const given = () => {
    const [title, citations, docket, court, date] = FIELDS.map((one) => field(one).value.trim());
    return { title, citations: citations.split(";"), docket, court, date };
  };
  return new Promise(
    (resolve) => (dialog.onclose = () => resolve(dialog.returnValue === "save" ? given() : undefined)),
  );
}
