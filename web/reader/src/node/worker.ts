/** The worker thread that Node starts twice, once for each half. */

import { join } from "node:path";
import { parentPort } from "node:worker_threads";
import { becomeHalf } from "../halves.ts";
import { MemoryStore } from "../network/store.ts";
import { loadZstd } from "../protocol/zstd.ts";
import { FolderStore } from "./folder.ts";

parentPort!.once("message", (start) =>
  becomeHalf(start, loadZstd(), async ({ state, config }) =>
    state === undefined ? new MemoryStore() : new FolderStore(join(state, `web-${config.library}`)),
  ),
);
