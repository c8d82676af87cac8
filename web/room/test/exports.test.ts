import assert from "node:assert/strict";
import { test } from "node:test";

import { privilegedAmong } from "../src/writer/exports.ts";

test("a folder is not taken for an export's by its name alone", () => {
  for (const [files, isLeftOut] of [
    ["collections/2024-Okafor/documents/a", false],
    ["collections/17-Okafor/documents/a housing/b", false],
    ["collections/17-Okafor/documents/a collections/17-Okafor/note.txt", false],
    ["collections/17-Okafor/index.html", false],
    ["data/a data/versions.jsonl.sha256", false],
    ["collections/1-Housing/documents/a documents/b .DS_Store", true],
    ["collections/2000-Housing/documents/a collections/2000-Housing/index.jsonl.sha256 notes.txt", true],
    ["history/versions/1 history/cover.jsonl.sha256 notes.txt", true],
    ["documents/a .lanternfold-export", true],
  ] as const) {
    const paths = files.split(" ");
    for (const folder of [undefined, "office"]) {
      assert.equal(privilegedAmong(paths, folder).has(paths[0]!), isLeftOut, files);
    }
  }
});
