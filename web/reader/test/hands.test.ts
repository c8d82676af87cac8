// Searching an index that is dealt into hands, in a small library and in a large one.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Listing } from "../src/node/index.ts";
import { Library } from "./support/library.ts";

const textOf = (text: number) => Array.from({ length: 250 }, (_, word) => `t${text}w${word}`).join(" ");

for (const [largeFrom, calls] of [
  ["600000", 6],
  ["0", 10],
] as const) {
  test(`each word is found or named as left out, with the same ${calls} calls`, async (context) => {
    const library = await Library.start(["--servers", "10", "--slot-bytes", "2400", "--large-from", largeFrom]);
    context.after(() => library.stop());
    const lines = Array.from({ length: 200 }, (_, text) => JSON.stringify({ name: `${text}`, text: textOf(text) }));
    writeFileSync(join(library.dir, "texts.jsonl"), lines.join("\n"));
    await library.command("import", join(library.dir, "texts.jsonl"));
    await library.index("--dealt-from", "1");

    const { reader, relays } = await library.reader("reader", { isPatient: true });
    const listing = largeFrom === "0" ? Listing.empty : Listing.empty.updated(await reader.updateListing());
    // This one also fetches the directory.
    await reader.searchText({ text: "absent" }, listing);
    for (const count of [1, 2, 12, 12]) {
      const [before, first] = [relays[0].count("Retrieve"), relays[0].seen.length];
      const names = Array.from({ length: count }, (_, at) => `${100 + 7 * at}`);
      const wordOf = (name: string) => `t${name}w${first % 250}`;
      const { documents, leftOut } = await reader.searchText({ text: names.map(wordOf).join(" ") }, listing);
      assert.deepEqual([...documents.map(({ name }) => wordOf(name)), ...leftOut].toSorted(), names.map(wordOf));
      assert.ok(documents.length >= Math.min(count, 2));
      assert.equal(relays[0].count("Retrieve") - before, calls);
    }

    // A dealt block has two hands.
    const index = await reader.textIndex();
    const numbers = Array.from({ length: 16 }, () => ({ generation: 0, block: index.generations[0].blocks >> 1 }));
    assert.equal((await reader.getBlocks(index, numbers)).filter((block) => block.length > 0).length, 2);
  });
}
