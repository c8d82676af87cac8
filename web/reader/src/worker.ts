/** The worker that a page starts twice, once for each half. `zstd.wasm` must be served beside it. */

import { becomeHalf } from "./halves.ts";
import { IndexedDbStore } from "./network/indexed-db.ts";
import { MemoryStore } from "./network/store.ts";

self.onmessage = ({ data }) =>
  becomeHalf(data, async ({ state, config }) =>
    state === undefined ? new MemoryStore() : IndexedDbStore.open(`${state} ${config.library}`),
  );
