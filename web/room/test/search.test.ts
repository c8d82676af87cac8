// The search itself is that of crates/client/src/search, and is tested there.

import assert from "node:assert/strict";
import { test } from "node:test";
import { requestOf } from "../src/search/index.ts";
import { parseYears } from "../src/search/years.ts";

test("years that are no years or run backwards are refused", () => {
  for (const text of ["12", "soon", "2014-2010", "2010-2012-2014"]) assert.equal(parseYears(text), null, text);
});

test("years reach the search as it spells them", () => {
  const spelled = (text: string) => requestOf({ years: parseYears(text)!, limit: 1 }).year;
  assert.deepEqual(["", "2012", "2010–2014", "2010-", "..2014"].map(spelled), [
    undefined,
    "2012-2012",
    "2010-2014",
    "2010-9999",
    "-2014",
  ]);
});
