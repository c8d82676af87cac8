// A document's details are those of the snapshot that it was read at, or unknown.

import assert from "node:assert/strict";
import { test } from "node:test";
import { lineOf } from "../src/catalog/names.ts";
import { RecentCommits } from "../src/catalog/recent.ts";

test("details are those of the snapshot that was read, whichever snapshot was listed and whichever commits are known", () => {
  const titles = ["first", "first", "second", "second", "second", "third", "third"];
  for (let known = 0; known < 2 ** titles.length; known += 2) {
    const recent = new RecentCommits();
    titles.forEach((title, at) => {
      const name = title === titles[at - 1] ? "other" : "order";
      if (known & (1 << at)) recent.note(at, [{ name, details: lineOf({ title }) }]);
    });
    for (const [listed, read] of titles.flatMap((_, listed) => titles.map((_, read) => [listed, read]))) {
      const details = recent.detailsAt("order", read, { snapshot: listed, details: { title: titles[listed] } });
      const mustKnow = listed === read || (known === 2 ** titles.length - 2 && read >= Math.min(listed, 2));
      if (details || mustKnow) assert.equal(details?.title, titles[read], `${known}: ${listed}, ${read}`);
    }
  }
});

test("only so many changes are remembered", () => {
  const recent = new RecentCommits();
  for (let snapshot = 1; snapshot <= 60_000; snapshot++) recent.note(snapshot, []);
  const since = (snapshot: number) => recent.detailsAt("order", 60_000, { snapshot, details: {} });
  assert.deepEqual([since(1), since(20_000)], [undefined, {}]);
});
