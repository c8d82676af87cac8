/** The worker thread that Node starts twice, once for each half. */

import { join } from "node:path";
import { parentPort } from "node:worker_threads";
import { becomeHalf } from "../halves.ts";
import { FolderStore } from "./folder.ts";

parentPort!.once("message", (start) =>
  becomeHalf(start, (state, library) => new FolderStore(join(state, `web-${library}`))),
);
