/** Shows a document the way a lawyer would cite it. */

import type { Details } from "@lanternfold/reader";

export interface Caption {
  title: string;
  /** Citations, docket number, court and year, as far as they are known. */
  facts: string[];
  /** The end of its name, such as `PDF`. */
  kind: string;
}

/** A document without a title is shown by its name, such as `housing/Reyes-v-Alder-Court_2021_No-20-418.pdf`. */
export function describe(name: string, { title, citations = [], docket, court, date }: Details = {}): Caption {
  const [, folder, stem, kind = ""] = name.match(/^(?:(.*)\/)?(.*?)(?:\.([a-z][a-z0-9]{1,3}))?$/is)!;
  const [parties, ...rest] = stem.split("_");
  const isCase = /-vs?\.?-/i.test(parties);
  const known = [...citations, docket && `No. ${docket}`, court, date?.slice(0, 4)].filter(Boolean);
  const inName = isCase ? rest.map((part) => part.replace(/^No-/, "No. ")) : [];
  return {
    title: title || (isCase ? parties.replaceAll("-", " ").replace(/ vs? /i, " v. ") : stem) || name,
    facts: (known.length > 0 ? known : [folder, ...inName]).filter((fact): fact is string => Boolean(fact)),
    kind: kind.toUpperCase(),
  };
}
