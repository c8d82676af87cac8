/**
 * A reader of a Lanternfold library, for a page. README.md shows how to use it, and `@lanternfold/reader/node` is the
 * same for Node.
 *
 * The rule for all of this package: whatever leaves the device (bytes, sizes, counts, order, timing) may depend on the
 * snapshot, on fresh randomness and on what the network did, and never on the name asked for or on how decoding went.
 * It holds by structure. `secret.ts` knows the name and has no I/O, `network/` holds the connections, and each runs
 * `crates/client` as WebAssembly, in a worker of its own.
 */

import { ReaderError } from "./error.ts";
import type { Config } from "./types.ts";

export { hex, sha256 } from "./bytes.ts";
export { BLOCKS_IN_A_SEARCH, RESULTS_LOCATED } from "./limits.ts";
export { Listing, type ListingData, type ListingUpdate } from "./listing.ts";
export { type ErrorKind, inDoubt, type Problem, ReaderError } from "./error.ts";
export { loadModule, type ModuleSource } from "./module.ts";
export { type Fetch, fetchFromHolderOf } from "./network/forwarder.ts";
export { type Options, Reader, type Thread } from "./reader.ts";
export { beginSignIn, finishSignIn, type PendingSignIn, type SignedIn } from "./session/provider.ts";
export { type RenewalOptions, Session } from "./session/session.ts";
export * from "./search.ts";
export * from "./vetting.ts";
export type * from "./types.ts";

/** The file is small, but shares the line with the rest of a page. */
const CONFIG_PATIENCE_MS = 20_000;

/** Reads `config.json`, from a host that passes calls on at `nodes/` beside it. */
export async function loadConfig(url: string | URL): Promise<Config> {
  try {
    const response = await fetch(url, { cache: "no-cache", signal: AbortSignal.timeout(CONFIG_PATIENCE_MS) });
    const config: Config = await response.json();
    if (!response.ok || !config.library || !config.roster) throw new Error();
    const beside = (path: string) => new URL(path, response.url).href;
    return { ...config, host: beside("nodes/"), via: config.via ? beside(config.via) : undefined };
  } catch {
    throw new ReaderError("unavailable", "the library's config.json cannot be read");
  }
}
