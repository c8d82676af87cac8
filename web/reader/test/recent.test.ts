// A document's details are those of the snapshot that it was read at, or unknown.

import assert from "node:assert/strict";
import { test } from "node:test";
import { RecentCommits } from "../src/recent.ts";

test("details are those of the snapshot that was read, whichever snapshot was listed and whichever commits are known", () => {
  const titles = ["first", "first", "second", "second", "second", "third", "third"];
  for (let known = 0; known < 2 ** titles.length; known += 2) {
    const recent = new RecentCommits();
    titles.forEach((title, at) => {
      const name = title === titles[at - 1] ? "other" : "order";
      if (known & (1 << at)) recent.note({ snapshot: at, changes: [{ name, isText: false, details: { title } }] });
    });
    for (const [listed, read] of titles.flatMap((_, listed) => titles.map((_, read) => [listed, read]))) {
      const details = recent.detailsAt("order", read, { snapshot: listed, details: { title: titles[listed] } });
      const mustKnow = listed === read || (known === 2 ** titles.length - 2 && read >= Math.min(listed, 2));
      if (details || mustKnow) assert.equal(details?.title, titles[read], `${known}: ${listed}, ${read}`);
    }
  }
});

test("a listed text is one for as long as no other upload has taken its name, and unknown across a gap", () => {
  const recent = new RecentCommits();
  const put = (at: number, name: string, isText: boolean) =>
    recent.note({ snapshot: at, changes: [{ name, isText, details: {} }] });
  [put(2, "other", false), put(3, "a.pdf.txt", false), put(4, "a.pdf.txt", true), put(6, "other", false)];
  assert.deepEqual(
    [1, 2, 3, 4, 6].map((read) => recent.isTextAt("a.pdf.txt", read, { snapshot: 1 })),
    [true, true, false, true, undefined],
  );
});

test("only so many changes are remembered", () => {
  const recent = new RecentCommits();
  for (let snapshot = 1; snapshot <= 60_000; snapshot++) recent.note({ snapshot, changes: [] });
  const since = (snapshot: number) => recent.detailsAt("order", 60_000, { snapshot, details: {} });
  assert.deepEqual([since(1), since(20_000)], [undefined, {}]);
});
