/** The worker thread that Node starts twice, once for each half. */

import { createCipheriv } from "node:crypto";
import { parentPort } from "node:worker_threads";
import { becomeHalf } from "../halves.ts";
import type { Cipher } from "../secret.ts";
import { storeIn } from "./state.ts";

/** Node's WebCrypto hands each call to another thread, which on a busy machine takes far longer than the work. */
const cipher: Cipher = (key, counter, plain) => createCipheriv("aes-128-ctr", key, counter).update(plain);

parentPort!.once("message", (start) => becomeHalf(start, storeIn, cipher));
