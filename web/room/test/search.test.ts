import assert from "node:assert/strict";
import { test } from "node:test";
import type { Details, Listed } from "@lanternfold/reader";
import cases from "../../../crates/client/src/search/cases.json" with { type: "json" };
import { type Cursor, Index, rowsOf } from "../src/search/index.ts";
import { parseYears } from "../src/search/years.ts";

const listed = (name: string, details: Details = {}): Listed => ({ name, details, bytes: 1, parts: 1, isText: false });

function index(documents: Listed[], changes = new Map<string, Listed | undefined>()) {
  const get = (name: string) => (changes.has(name) ? changes.get(name) : documents.find((one) => one.name === name));
  return new Index({ table: rowsOf(documents), changes, get });
}

type Case = {
  q: string;
  court?: string;
  year?: string;
  offset?: number;
  limit?: number;
  results: unknown;
  unconfirmed?: string[];
};
const documents = cases.documents.map(({ name, ...details }) => listed(name, details));

for (const [behaviour, searches] of Object.entries<Case[]>(cases.searches)) {
  test(behaviour, () => {
    // The same documents, half of which were written after the table was made.
    const later = new Map(documents.filter((_, at) => at % 2).map((one) => [one.name, one]));
    for (const one of [
      index(documents),
      index(
        documents.filter((_, at) => at % 4 !== 1),
        later,
      ),
    ]) {
      for (const { q, court, year = "", offset = 0, limit = 50, results, unconfirmed = [] } of searches) {
        const page = one.search({ text: q, court, years: parseYears(year)!, limit: offset + limit });
        assert.deepEqual(
          page.documents.slice(offset).map(({ name, near }) => [name, near]),
          results,
          q,
        );
        const doubted = page.documents.slice(offset).filter((hit) => hit.unconfirmed);
        assert.deepEqual(
          doubted.map(({ name }) => name),
          unconfirmed,
          q,
        );
      }
    }
  });
}

test("pages neither repeat nor skip a document, and a deleted one is on none", () => {
  const many = Array.from({ length: 300 }, (_, at) =>
    listed(`${at}.pdf`, { title: `Doe v. Roe${" Jr".repeat(at % 7)}` }),
  );
  const changed = index(
    many,
    new Map([
      ["7.pdf", undefined],
      ["70x.pdf", listed("70x.pdf", { title: "Doe" })],
    ]),
  );
  const paged = [];
  let after: Cursor | undefined;
  do {
    const page = changed.search({ text: "doe", after, limit: 13 });
    paged.push(...page.documents);
    after = page.next;
  } while (after);
  assert.deepEqual(paged, changed.search({ text: "doe", limit: 1000 }).documents);
  assert.deepEqual([paged.length, changed.size, paged[0].name], [300, 300, "70x.pdf"]);
});

test("a long PDF is listed once, and names its text", () => {
  const long = index([
    { ...listed("a.pdf"), parts: 3 },
    { ...listed("a.pdf.txt"), isText: true },
  ]);
  assert.deepEqual(
    long.search({ text: "", limit: 5 }).documents.map(({ name, text }) => [name, text]),
    [["a.pdf", "a.pdf.txt"]],
  );
});

test("years that are no years or run backwards are refused", () => {
  for (const text of ["12", "soon", "2014-2010", "2010-2012-2014"]) assert.equal(parseYears(text), null, text);
});

test("a word is found in rows that lie far apart, and a common one is counted in all", () => {
  const rare = [0, 65_535, 131_070, 131_071, 199_999];
  const name = (at: number) => `${`${at}`.padStart(6, "0")} common ${rare.includes(at) ? "quagga" : "zebra"}`;
  const many = index(Array.from({ length: 200_000 }, (_, at) => listed(name(at))));
  const { documents } = many.search({ text: "quagga", limit: 9 });
  assert.deepEqual(
    documents.map((one) => one.name),
    rare.map(name),
  );
  const counts = (text: string) => (({ total, found }) => [total, found])(many.search({ text, limit: 3 }));
  assert.deepEqual(
    [counts("common"), counts("common zeb")],
    [
      [200_000, 200_000],
      [199_995, 0],
    ],
  );
});
