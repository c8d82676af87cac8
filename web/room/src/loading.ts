/**
 * Fetches the page's other files. Each is checked against the hash that this script was built with, so neither a
 * gateway's error page nor a file of another version is taken for it. Nothing here depends on a document.
 */

import { loadModule } from "@lanternfold/reader";
import { byId, setText, sleep } from "./dom.ts";
import { addressOf } from "./workers.ts";

type Name = "network.js" | "search.js" | "viewer.bin" | "reader.wasm";
/** build.js fills them in. */
declare const HASHES: Record<Name, string>;

const PAUSES_MS = [300, 1000, 3000];
const LONGEST_PAUSE_MS = 30_000;
/** A download that brings nothing for so long is begun again. */
const SILENCE_MS = 15_000;

/** What the workers are started from. */
export interface Programs {
  network: string;
  search: string;
  module: WebAssembly.Module;
  /** Changes whenever that module does. */
  version: string;
}

export async function loadPrograms(): Promise<Programs> {
  const fetched = (name: Name) => tryAFewTimes(() => fetchFile(name));
  const files = [fetched("network.js"), fetched("search.js"), loadModule(fetched("reader.wasm"))] as const;
  const [network, search, module] = await Promise.all(files);
  return { network: addressOf(network), search: addressOf(search), module, version: HASHES["reader.wasm"] };
}

/** It never gives up, since the person may have signed in by now, and a reload would sign them out. */
export async function loadViewerFiles(): Promise<ArrayBuffer> {
  let pack = await tryAFewTimes(() => fetchFile("viewer.bin")).catch((problem: Error) => problem);
  for (let pause = PAUSES_MS.at(-1)!; pack instanceof Error; pause = Math.min(2 * pause, LONGEST_PAUSE_MS)) {
    showDelay(`No document can be opened yet: ${pack.message}.`);
    await sleep(pause);
    pack = await fetchFile("viewer.bin").catch((problem: Error) => problem);
    showDelay(undefined);
  }
  return pack;
}

export async function tryAFewTimes<T>(load: () => Promise<T>): Promise<T> {
  for (const pause of PAUSES_MS) {
    try {
      return await load();
    } catch {
      await sleep(pause);
    }
  }
  return load();
}

/** Says what the page is still waiting for, or that it no longer is. */
export function showDelay(why: string | undefined) {
  byId("delay").classList.remove("late");
  byId("delay").hidden = !why;
  setText("delay", why ? `${why} The page is still trying. If this stays, reload it.` : "");
}

/** The browser may have kept a wrong copy of these. */
const failed = new Set<Name>();

async function fetchFile(name: Name): Promise<ArrayBuffer> {
  const bytes = await download(name).catch(() => undefined);
  const hash = bytes && new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));
  if (hash && Array.from(hash, (byte) => byte.toString(16).padStart(2, "0")).join("") === HASHES[name]) return bytes;
  failed.add(name);
  throw new Error(`${name} ${bytes ? "is damaged, or belongs to another version of the page" : "did not arrive"}`);
}

async function download(name: Name): Promise<ArrayBuffer | undefined> {
  const stalled = new AbortController();
  const watch = () => setTimeout(() => stalled.abort(), SILENCE_MS);
  let timer = watch();
  try {
    const [cache, priority] = [
      failed.has(name) ? "reload" : "default",
      name === "viewer.bin" ? "low" : "auto",
    ] as const;
    const reply = await fetch(name, { cache, priority, signal: stalled.signal });
    if (!reply.ok) return void stalled.abort();
    const [stream, chunks] = [reply.body!.getReader(), [] as Uint8Array[]];
    for (let chunk; (chunk = (await stream.read()).value); chunks.push(chunk)) timer = (clearTimeout(timer), watch());
    const whole = new Uint8Array(chunks.reduce((sum, { length }) => sum + length, 0));
    chunks.reduce((at, chunk) => (whole.set(chunk, at), at + chunk.length), 0);
    return whole.buffer;
  } finally {
    clearTimeout(timer);
  }
}
