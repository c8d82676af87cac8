/** The worker thread that Node starts twice, once for each half. */

import { parentPort } from "node:worker_threads";
import { becomeHalf } from "../halves.ts";
import { storeIn } from "./state.ts";

parentPort!.once("message", (start) => becomeHalf(start, storeIn));
