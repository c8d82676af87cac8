/** What a writer is told of a change. */

import { type Tone, number, size } from "../dom.ts";
import type { Library } from "../library.ts";
import type { Place } from "../search/index.ts";
import type { Change, Outcome } from "./sending.ts";

/** It `wasInDoubt` if an earlier try may have been stored. */
export function wordsFor(
  { name, file, details, over }: Omit<Change, "collection">,
  outcome: Outcome,
  wasInDoubt = false,
): [Tone, string] {
  const verb = file ? "stored" : details ? "corrected" : "deleted";
  const not = `Not ${verb}${wasInDoubt ? " this time, though the earlier try may have been" : ""}`;
  // A file of another kind gets another name than the document that it replaces.
  const subject = (other: Place) => (other.name.normalize() === name.normalize() ? "it" : other.name);
  switch (outcome.is) {
    case "made": {
      const { receipt, cautions, isRepeat } = outcome;
      const [ifThere, ifNot] = file ? ["Replaced", "Added"] : [details ? "Corrected" : "Deleted", "Already gone"];
      const ifRepeat = file ? "Already there, byte for byte" : "Already corrected";
      const done = isRepeat ? ifRepeat : receipt.existed ? ifThere : ifNot;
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
      return ["warn", `${not}: ${subject(outcome.by)} has been changed since you looked, and is now ${holder}.`];
    }
    case "gone":
      return ["warn", `${not}: ${subject(outcome.was)} has been deleted.`];
    case "unplaced":
      return ["warn", `${not}: no collection was chosen.`];
    case "failed": {
      const { kind, message } = outcome.error;
      if (kind === "changed") return ["warn", `${not}: ${message}.`];
      if (kind !== "unknown-outcome") return ["bad", `${not}: ${message}`];
      const why = /\((.*)\)/.exec(message)?.[0];
      return ["warn", `${["Not acknowledged: it may or may not have been", verb, why].filter(Boolean).join(" ")}.`];
    }
  }
}

/** A name cut into its stem and its ending, such as `.pdf`, which may be empty. */
export function stemAndEnding(name: string): [string, string] {
  const [, stem, ending = ""] = /^(.*?)(\.[a-z][a-z0-9]{1,3})?$/is.exec(name)!;
  return [stem, ending];
}

/** For a file whose name is taken: that name below its folder's, or with a number. */
export async function freeName(library: Library, { collection, name, folder }: Change): Promise<string> {
  // If that cannot be told now, it is looked at again before the file is sent.
  const isFree = async (name: string) => !(await library.holderOf({ collection, name }).catch(() => undefined));
  if (folder && (await isFree(`${folder}/${name}`))) return `${folder}/${name}`;
  const [stem, ending] = stemAndEnding(name);
  for (let copy = 2; ; copy++) {
    const other = `${stem} (${copy})${ending}`;
    if (await isFree(other)) return other;
  }
}
