// A document's details are those of the snapshot that it was read at, or unknown.

import assert from "node:assert/strict";
import { test } from "node:test";
import { RecentCommits } from "../src/recent.ts";

const sealed = new Uint8Array(30);

test("details are those of the snapshot that was read, whichever snapshot was listed and whichever commits are known", () => {
  const titles = ["first", "first", "second", "second", "second", "third", "third"];
  for (let known = 0; known < 2 ** titles.length; known += 2) {
    const recent = new RecentCommits(({ snapshot: at }) => [
      { name: titles[at] === titles[at - 1] ? "other" : "order", isText: false, details: { title: titles[at] } },
    ]);
    titles.forEach((_, snapshot) => known & (1 << snapshot) && recent.note({ snapshot, sealed }));
    for (const [listed, read] of titles.flatMap((_, listed) => titles.map((_, read) => [listed, read]))) {
      const details = recent.detailsAt("order", read, { snapshot: listed, details: { title: titles[listed] } });
      const mustKnow = listed === read || (known === 2 ** titles.length - 2 && read >= Math.min(listed, 2));
      if (details || mustKnow) assert.equal(details?.title, titles[read], `${known}: ${listed}, ${read}`);
    }
  }
});

test("a listed text is one for as long as no other upload has taken its name, and unknown across a gap", () => {
  const puts: { name: string; isText: boolean }[] = [];
  const recent = new RecentCommits(({ snapshot }) => [{ ...puts[snapshot], details: {} }]);
  const put = (snapshot: number, name: string, isText: boolean) => {
    puts[snapshot] = { name, isText };
    recent.note({ snapshot, sealed });
  };
  [put(2, "other", false), put(3, "a.pdf.txt", false), put(4, "a.pdf.txt", true), put(6, "other", false)];
  assert.deepEqual(
    [1, 2, 3, 4, 6].map((read) => recent.isTextAt("a.pdf.txt", read, { snapshot: 1 })),
    [true, true, false, true, undefined],
  );
});

test("the snapshots that wrote a name are known exactly, or not at all", () => {
  const recent = new RecentCommits(({ snapshot }) => [{ name: `${snapshot % 2}`, isText: false, details: {} }]);
  for (const snapshot of [2, 3, 4, 5, 7]) recent.note({ snapshot, sealed });
  const between = (from: number, to: number) => recent.writtenBetween("0", from, to);
  assert.deepEqual([between(1, 5), between(2, 4), between(4, 5), between(9, 5)], [[2, 4], [4], [], []]);
  assert.deepEqual([between(0, 3), between(4, 7)], [undefined, undefined]);
});

test("a commit is opened only for the collection that is asked about, and says nothing while its key is lacking", () => {
  const opened: (string | null)[] = [];
  const recent = new RecentCommits((_, collection) => (opened.push(collection) > 1 ? [] : undefined));
  recent.note({ snapshot: 2, sealed });
  assert.equal(opened.length, 0);
  const ask = () => recent.detailsAt("order", 2, { snapshot: 1, details: {} }, "Housing");
  assert.deepEqual([ask(), ask(), ask(), opened], [undefined, {}, {}, ["Housing", "Housing"]]);
});

test("only so many changes are remembered", () => {
  const recent = new RecentCommits(() => []);
  for (let snapshot = 1; snapshot <= 60_000; snapshot++) recent.note({ snapshot, sealed });
  const since = (snapshot: number) => recent.detailsAt("order", 60_000, { snapshot, details: {} });
  assert.deepEqual([since(1), since(20_000)], [undefined, {}]);
});
