/** `reader.wasm`, which is `crates/wasm`. It is compiled once, and each thread that needs it has an instance of its own. */

import { initSync } from "../wasm/lanternfold_wasm.js";
import { errorOf, ReaderError } from "./error.ts";
import { sleep } from "./network/waiting.ts";

export * as wasm from "../wasm/lanternfold_wasm.js";

/** The bytes of `reader.wasm`, or what `loadModule` gave another thread. */
export type ModuleSource = BufferSource | WebAssembly.Module;

const PAUSES_BEFORE_TRIES_MS = [0, 300, 3000];
const PATIENCE_MS = 60_000;

let loading: Promise<WebAssembly.Module> | undefined;
let loaded: WebAssembly.Module | undefined;

/**
 * Gives this thread its instance, from `source` or else from the file beside this script. Only the first call counts.
 * `Reader.open` calls it, so a program need do so only to use a `Listing` that it kept before it has a reader.
 */
export function loadModule(source?: ModuleSource | Promise<ModuleSource>): Promise<WebAssembly.Module> {
  const load = async () => {
    const given = await (source ?? fetchModule());
    return useModule(given instanceof WebAssembly.Module ? given : await WebAssembly.compile(given));
  };
  return (loading ??= load().catch((error) => ((loading = undefined), Promise.reject(errorOf(error)))));
}

/** @internal The same for a module that is at hand. */
export function useModule(module: WebAssembly.Module): WebAssembly.Module {
  if (!loaded) initSync({ module });
  loading ??= Promise.resolve(module);
  return (loaded ??= module);
}

/** @internal Calls into this thread's instance. */
export function inModule<T>(work: () => T): T {
  if (!loaded) throw new ReaderError("input", "reader.wasm has not been loaded; await loadModule() first");
  try {
    return work();
  } catch (error) {
    throw errorOf(error);
  }
}

async function fetchModule(): Promise<ArrayBuffer> {
  for (const pause of PAUSES_BEFORE_TRIES_MS) {
    await sleep(pause);
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const arriving = fetch(new URL("./reader.wasm", import.meta.url), { signal }).then((reply) => reply.arrayBuffer());
    const bytes = await arriving.catch(() => undefined);
    if (bytes && WebAssembly.validate(bytes)) return bytes;
  }
  throw new ReaderError("unavailable", "reader.wasm could not be loaded");
}
