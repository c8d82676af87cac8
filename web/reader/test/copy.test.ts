import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { openChain } from "../src/catalog/manifest.ts";
import { Copy } from "../src/network/copy.ts";
import type { Store } from "../src/network/store.ts";
import { type Bytes, fromHex } from "../src/protocol/bytes.ts";
import { Head } from "../src/protocol/messages.ts";
import { decode } from "../src/protocol/postcard.ts";

test("a long log is not read all at once, which could use up the files that a process may open", async () => {
  let [open, most] = [0, 0];
  const store = {
    keys: async () => Array.from({ length: 1500 }, (_, at) => `listing.log.${at}`),
    get: async () => {
      most = Math.max(most, ++open);
      await new Promise(setImmediate);
      open--;
    },
  };
  await new Copy(store as unknown as Store, "listing").log({ number: 0, manifest: new Uint8Array(32) });
  assert.ok(most > 0 && most <= 64, `${most} at once`);
});

test("the stored list does not fall behind the one in memory, however long its log has grown", async () => {
  const known = JSON.parse(readFileSync(new URL("../../../docs/vectors/standard.json", import.meta.url), "utf8"));
  const { id } = decode(Head, fromHex(known.head));
  const [first, ...later] = (await openChain(id, known.manifests.map(fromHex).reverse())).reverse();
  const files = new Map<string, Bytes>();
  const store: Store = {
    held: () => Promise.reject(),
    raise: () => Promise.reject(),
    get: async (key) => files.get(key),
    put: async (key, bytes) => void files.set(key, bytes),
    delete: async (key) => void files.delete(key),
    keys: async (prefix) => [...files.keys()].filter((key) => key.startsWith(prefix)).sort(),
  };
  const copy = new Copy(store, "listing");
  copy.keepManifests([{ ...first, names: Array(20_000).fill(first.names[0]) }]);
  assert.ok(copy.isLong);
  copy.keepManifests(later);
  await copy.flush();
  assert.equal((await new Copy(store, "listing").log(first.parentId)).at(-1)!.number, id.number);
});
