// Two attempts at one retrieval, which pin different snapshots.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { after, test } from "node:test";
import { assertFound, noise, SLOT } from "./support/documents.ts";
import { Library } from "./support/library.ts";

const library = await Library.start(["--documents", "100", "--relays", "2", "--long-documents"]);
after(() => library.stop());

test("a text is called a text although a later attempt, which lost the race, found the document short", async () => {
  const [{ reader: writer }, { reader, relays }] = [await library.reader("writer"), await library.reader()];
  await writer.put("raced.pdf", noise(2 * SLOT), { text: async () => "So ordered." });
  await reader.refresh();
  const story = new EventEmitter();
  const [replaced, hedged] = [once(story, "replaced"), once(story, "hedged")];
  let [pins, retrievals] = [0, 0];
  for (const relay of relays) {
    relay.conduct = {
      Pin: async (exchange) => {
        if (pins++ > 0) await replaced;
        await exchange.pass();
      },
      Retrieve: async (exchange) => {
        if (retrievals++ > 0) return void story.emit("hedged");
        const folds = await exchange.honestBytes();
        await writer.put("raced.pdf", noise(100));
        story.emit("replaced");
        await hedged;
        exchange.reply(folds);
      },
    };
  }
  const found = await reader.get("raced.pdf", { orText: true });
  assertFound(found, new TextEncoder().encode("So ordered."));
  assert.equal(found.outcome === "found" && found.isText, true);
});
