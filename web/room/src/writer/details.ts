/** Comparing and merging documents' details. */

import type { Details } from "@lanternfold/reader";

export const FIELDS = ["title", "citations", "docket", "court", "date", "custom"] as const;
export type Field = (typeof FIELDS)[number];

export const textOf = (details: Details, field: Field) => [details[field] ?? []].flat().join("; ");
export const differIn = (field: Field, one: Details, other: Details) => textOf(one, field) !== textOf(other, field);
export const isGuessed = (details: Details, field: Field) => Boolean(details.guessed?.includes(field));

export const only = (details: Details, fields: Field[]): Details =>
  Object.fromEntries(fields.map((field) => [field, details[field]]));

/** Those that a writer gave, without the guesses. */
export const givenIn = (details: Details) =>
  only(
    details,
    FIELDS.filter((field) => textOf(details, field) && !isGuessed(details, field)),
  );

export const areSame = (one: Details, other: Details) =>
  FIELDS.every((field) => !differIn(field, one, other) && isGuessed(one, field) === isGuessed(other, field));

/** What the library now `holds`, with no more changed than the writer changed from what was `shown` to what they `typed`. */
export function merged(shown: Details, typed: Details, holds: Details): Details {
  const both = {
    ...holds,
    ...only(
      typed,
      FIELDS.filter((field) => differIn(field, shown, typed)),
    ),
  };
  for (const field of ["citations", "custom"] as const) {
    if (!differIn(field, shown, typed)) continue;
    const [before, mine, theirs] = [shown, typed, holds].map((details) => details[field] ?? []);
    const stays = (one: string) => !before.includes(one) || (mine.includes(one) && theirs.includes(one));
    both[field] = [...new Set([...mine, ...theirs])].filter(stays);
  }
  return both;
}
