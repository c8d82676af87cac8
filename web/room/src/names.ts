/** Shows a document the way a lawyer would cite it. */

import type { Details } from "@lanternfold/reader";

export interface Caption {
  title: string;
  /** Citations, docket number, court and year, as far as they are known, and then which are only guesses. */
  facts: string[];
  /** The end of its name, such as `PDF`. */
  kind: string;
}

/** A document without a title is shown by its name, such as `housing/Reyes-v-Alder-Court_2021_No-20-418.pdf`. */
export function describe(name: string, details: Details = {}): Caption {
  const { title, citations = [], docket, court, date, custom = [] } = details;
  const [, folder, stem, kind = ""] = name.match(/^(?:(.*)\/)?(.*?)(?:\.([a-z][a-z0-9]{1,3}))?$/is)!;
  const [parties, ...rest] = stem.split("_");
  const isCase = /-vs?\.?-/i.test(parties);
  const known = [...citations, docket && numbered(docket), court, date?.slice(0, 4)].filter(Boolean);
  const inName = isCase ? rest.map((part) => part.replace(/^No-/, "No. ")) : [];
  return {
    title: title || (isCase ? parties.replaceAll("-", " ").replace(/ vs? /i, " v. ") : stem) || name,
    facts: [...(known.length > 0 ? known : [folder, ...inName]), ...custom, guessesIn(details)].filter(
      (fact): fact is string => Boolean(fact),
    ),
    kind: kind.toUpperCase(),
  };
}

/** A writer may have typed the `No.` too. */
const numbered = (docket: string) => `No. ${docket.replace(/^(?:(?:case|docket) )?(?:nos?(?:\.|(?= ))|#)\s*/i, "")}`;

function guessesIn({ guessed = [], ...fields }: Details): string | undefined {
  if (guessed.length === 0) return;
  if (Object.entries(fields).every(([field, value]) => !value || guessed.includes(field))) return "details guessed";
  return `${new Intl.ListFormat("en-GB").format(guessed.map((field) => field.replace(/s$/, "")))} guessed`;
}

/** For a saved copy. A name that does not tell the case, such as `10-209.pdf`, gives way to the title. */
export function fileName(name: string, { title, date }: Details = {}): string {
  const [, own, ending] = name.match(/([^/]*?)((?:\.pdf)?\.[a-z][a-z0-9]{1,3})?$/i)!;
  const word = title?.match(/\p{L}{3,}/u)?.[0].toLowerCase();
  // Without an ending of its own, the title would choose one.
  if (!word || !ending || own.toLowerCase().includes(word)) return own + (ending ?? "");
  const safe = title!.replace(/[\\/:*?"<>|\p{C}]/gu, " ").slice(0, 120);
  return `${safe.trim()}${date ? ` (${date.slice(0, 4)})` : ""}${ending.replace(/^\.pdf(?=\.)/i, "")}`;
}

const MONTHS = "Jan. Feb. Mar. Apr. May June July Aug. Sept. Oct. Nov. Dec.".split(" ");

/**
 * As a brief would cite it: `Lafler v. Cooper, 566 U.S. 156 (2012)`, or by its docket number, court and day.
 * Cases that are decided together go by the first one's number. `slipPage` is a page of the court's own print, which is not the reporter's.
 */
export function citationOf(name: string, details: Details = {}, slipPage?: string): string {
  const { citations: [reported] = [], docket, court, date } = details;
  const [year, month, day] = date?.split("-") ?? [];
  const when = day && !reported ? `${MONTHS[Number(month) - 1]} ${Number(day)}, ${year}` : year;
  const where = court === "Supreme Court of the United States" ? !reported && "U.S." : court;
  const remarks = [[where, when].filter(Boolean).join(" "), reported && slipPage].filter(Boolean);
  const known = [
    describe(name, details).title,
    ...(reported ? [reported] : [docket && numbered(docket.replace(/(?<=\d-\d+)(?:, \d+-\d+)+$/, "")), slipPage]),
  ];
  return [known.filter(Boolean).join(", "), ...remarks.map((remark) => `(${remark})`)].join(" ");
}
