/** The rules for names and details. */

import { sha256 } from "@noble/hashes/sha2.js";
import { ReaderError } from "../error.ts";
import { HEADING_BYTES, MOST_CITATIONS } from "../limits.ts";
import { type Bytes, utf8 } from "../protocol/bytes.ts";
import type { Details } from "../types.ts";

/** Stands between a long document's name and the number of a part. */
export const PART_MARK = "\x01";

const CONTROL = /\p{Cc}/u;

function demand(holds: boolean, rule: string) {
  if (!holds) throw new ReaderError("input", rule);
}

export function checkName(name: string) {
  const { length } = utf8(name);
  demand(length > 0, "a name cannot be empty");
  demand(length <= 1024, `the name has ${length} bytes, and the limit is 1024`);
  demand(!CONTROL.test(name), "a name cannot hold control characters, such as a tab or a line break");
  demand(name.isWellFormed(), "a name must be Unicode");
}

/** The hash that stands for one part of a document. The first part has the document's own name. */
export function nameKey(name: string, part = 0): Bytes {
  return sha256(utf8(part === 0 ? name : name + PART_MARK + part.toString(16))) as Bytes;
}

/** Checks details, and makes the line `title ⇥ date ⇥ docket ⇥ court ⇥ citation…` that they are stored as. */
export function lineOf(details: Details): string {
  return fieldsOf(details).join("\t").replace(/\t+$/, "");
}

/** As much of a heading as a librarian reads. */
export function startOf(text: string): string {
  const { read } = new TextEncoder().encodeInto(text, new Uint8Array(HEADING_BYTES));
  return text.slice(0, read).toWellFormed();
}

function fieldsOf({ title, date = "", docket, court, citations = [] }: Details): string[] {
  const tidy = (field: string, text = "", limit: number) => {
    const tidied = text
      .split(/\p{White_Space}+/u)
      .filter(Boolean)
      .join(" ")
      .toWellFormed();
    const { length } = utf8(tidied);
    demand(length <= limit, `the ${field} has ${length} bytes, and the limit is ${limit}`);
    demand(!CONTROL.test(tidied), `the ${field} cannot hold control characters`);
    return tidied;
  };
  const cited = citations.map((citation) => tidy("citation", citation, 64)).filter(Boolean);
  demand(cited.length <= MOST_CITATIONS, `there are ${cited.length} citations, and the limit is ${MOST_CITATIONS}`);
  demand(!date || isDate(date), "a date is written as 2012-03-21, or as 2012");
  return [
    tidy("title", title, 400),
    date,
    tidy("docket number", docket, 64),
    tidy("court", court, 128),
    cited.join("\t"),
  ];
}

export function detailsOf(line: string): Details {
  const [title, marked = "", docket, court, ...citations] = line.split("\t");
  const [date] = marked.split("?");
  const details: Details = {};
  if (title) details.title = title;
  if (date) details.date = date;
  if (docket) details.docket = docket;
  if (court) details.court = court;
  if (citations.length > 0) details.citations = citations;
  return details;
}

function isDate(text: string): boolean {
  return /^[1-9]\d{3}(-\d\d-\d\d)?$/.test(text) && Boolean(new Date(text).toJSON()?.startsWith(text));
}
