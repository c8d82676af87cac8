/** The worker that a page starts twice, once for each half. Unless it is given `zstd.wasm`, that must be served beside it. */

import { ReaderError } from "./error.ts";
import { becomeHalf } from "./halves.ts";
import { IndexedDbStore } from "./network/indexed-db.ts";
import { MemoryStore } from "./network/store.ts";
import { loadZstd } from "./protocol/zstd.ts";

const PAUSES_BEFORE_TRIES_MS = [0, 300, 3000];
const PATIENCE_MS = 60_000;

self.onmessage = ({ data }) =>
  becomeHalf(data, Promise.resolve(data.zstd ?? fetchZstd()).then(loadZstd), async ({ state, config }) =>
    state === undefined ? new MemoryStore() : IndexedDbStore.open(`${state} ${config.library}`),
  );

/** Left to fetch this by itself, the library waits for ever after one failure. No document has been asked for yet. */
async function fetchZstd(): Promise<ArrayBuffer> {
  for (const pause of PAUSES_BEFORE_TRIES_MS) {
    await new Promise((wake) => setTimeout(wake, pause));
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const arriving = fetch(new URL("./zstd.wasm", import.meta.url), { signal }).then((reply) => reply.arrayBuffer());
    const wasm = await arriving.catch(() => undefined);
    if (wasm && WebAssembly.validate(wasm)) return wasm;
  }
  throw new ReaderError("unavailable", "zstd.wasm could not be loaded");
}
