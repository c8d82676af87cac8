/** The reader for Node. It is the page's, with worker threads for its halves and a folder for its state. */

import { readFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { resolve } from "node:path";
import { Worker } from "node:worker_threads";
import { type Config, type Options, Reader, ReaderError, Session, type Thread } from "../index.ts";
import { useModule } from "../module.ts";
import { dataFolder } from "./state.ts";

export * from "../index.ts";

useModule(new WebAssembly.Module(readFileSync(new URL("./reader.wasm", import.meta.url))));

/** As `Reader.open`. Unless `state` says otherwise, it remembers in the folder that the command uses too. */
export function openReader({ state = dataFolder(), ...options }: Options): Promise<Reader> {
  // The program may have changed its directory by the time that the worker starts.
  return Reader.open({ worker: startThread, ...options, state: state && resolve(state) });
}

/** Reads a profile that the tenant issued, such as `reader.toml`. */
export async function loadProfile(path: string): Promise<{ config: Config; session: Session }> {
  const text = await readFile(path, "utf8").catch((error) => {
    throw new ReaderError("input", `cannot read the profile ${path}: ${error.code}`);
  });
  // A profile is TOML, but only ever as the tenant's command writes it.
  const field = (name: string, otherwise?: string) => {
    const value = text.match(new RegExp(`^${name} *= *"([^"]*)"`, "m"))?.[1] ?? otherwise;
    if (!value) throw new ReaderError("input", `the profile ${path} has no ${name}; ask the tenant for a new one`);
    return value;
  };
  // A migrated profile has an empty keyring. With the secret key the reader can store newer ones, and take its spare.
  const given = [field("credential"), field("keys", "AAA=")].map((part) => Buffer.from(part, "base64"));
  const voucher = Buffer.concat([Buffer.of(0), ...given, Buffer.from(field("secret_key"), "hex")]).toString("base64");
  const session = await Session.ofCredential(field("secret_key"), voucher);
  return { config: { library: field("library"), roster: field("roster") }, session };
}

function startThread(): Thread {
  const worker = new Worker(new URL("./node-worker.js", import.meta.url));
  const thread: Thread = {
    postMessage: (message, transfer) => worker.postMessage(message, transfer as ArrayBuffer[]),
    terminate: () => worker.terminate(),
    onerror: null,
  };
  worker.on("error", (error) => thread.onerror?.(error as unknown as ErrorEvent));
  return thread;
}
