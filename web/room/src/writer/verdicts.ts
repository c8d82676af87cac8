/** What a writer is told of a change. */

import { type Tone, number, size } from "../dom.ts";
import type { Place } from "../search/index.ts";
import type { Change, Outcome } from "./sending.ts";

const SINCE = {
  opening: " at it in the Library, as far as this page can tell",
  "another visit": ", if you opened or saved it before this page was loaded",
};
const COMPARE = "Open it again, to see what would be lost.";

/** It `wasInDoubt` if an earlier try may have been stored. */
export function wordsFor(
  { name, file, details, over, to }: Omit<Change, "collection">,
  outcome: Outcome,
  wasInDoubt = false,
): [Tone, string] {
  const verb = to ? "moved" : file ? "stored" : details ? "corrected" : "deleted";
  const not = `Not ${verb}${wasInDoubt ? " this time, though the earlier try may have been" : ""}`;
  // A file of another kind gets another name than the document that it replaces.
  const subject = (other: Place) => (other.name.normalize() === name.normalize() ? "it" : other.name);
  switch (outcome.is) {
    case "made": {
      const { receipt, cautions, isRepeat } = outcome;
      const [ifThere, ifNot] = file ? ["Replaced", "Added"] : [details ? "Corrected" : "Deleted", "Already gone"];
      const ifRepeat = file ? "Already there, byte for byte" : "Already corrected";
      const done = to ? `Moved to ${to.name}` : isRepeat ? ifRepeat : receipt.existed ? ifThere : ifNot;
      const acknowledged = `${done}. Acknowledged at snapshot ${number(receipt.snapshot)}.`;
      if (cautions.length === 0) return ["good", `✓ ${acknowledged}`];
      return ["warn", `${acknowledged} But ${cautions.map(({ message }) => message).join(". Also, ")}.`];
    }
    case "defective":
      return ["bad", `${not}: ${outcome.caution.message}.`];
    case "taken": {
      const { details, bytes, outdated } = outcome.by;
      const known = `${details.title ? `“${details.title}”` : "a document"}, of ${size(bytes)}`;
      const holder = outdated ? "a document that the index cannot describe yet" : known;
      if (!over && subject(outcome.by) === "it")
        return ["warn", `Not stored: this name is taken by ${holder}, which is a different file.`];
      const changed = `${not}: ${subject(outcome.by)} has been changed since you looked`;
      if (outcome.since) return ["warn", `${changed}${SINCE[outcome.since]}, and is now ${holder}. ${COMPARE}`];
      const isNew = over && !outdated && !over.outdated && over.bytes !== bytes ? "is" : "may be";
      return ["warn", `${changed}, and is now ${holder}.${file ? "" : ` The file itself ${isNew} new.`}`];
    }
    case "gone":
      return ["warn", `${not}: ${subject(outcome.was)} has been deleted${to ? " or moved" : ""}.`];
    case "unplaced":
      return ["warn", `${not}: no collection was chosen.`];
    case "failed": {
      const { kind, message } = outcome.error;
      if (kind === "changed" || kind === "exists") return ["warn", `${not}: ${message}.`];
      if (kind !== "unknown-outcome") return ["bad", `${not}: ${message}`];
      const why = /\((.*)\)/.exec(message)?.[0];
      return ["warn", `${["Not acknowledged: it may or may not have been", verb, why].filter(Boolean).join(" ")}.`];
    }
  }
}
