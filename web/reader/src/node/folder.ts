/** A store in a folder, which processes can share without locks. */

import { randomUUID } from "node:crypto";
import { link, mkdir, open, readdir, readFile, rename, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { Held, Store, Versioned } from "../network/store.ts";
import type { Bytes } from "../protocol/bytes.ts";

export class FolderStore implements Store {
  readonly #folder: string;

  constructor(folder: string) {
    this.#folder = folder;
  }

  /** Each version is a file that is made once and never changed, and one is removed only when a later one is durable. */
  async raise(name: string, offered: Versioned): Promise<Held> {
    const wanted = `${name}.${String(offered.version).padStart(16, "0")}`;
    let replaced: Bytes | undefined;
    for (;;) {
      const held = await this.keys(`${name}.`);
      const newest = held.at(-1);
      if (!newest || newest < wanted) {
        if (newest) replaced = await this.get(newest);
        await this.#create(wanted, offered.bytes);
        continue;
      }
      // Whoever made that file may not have synced the folder yet.
      await this.#syncFolder();
      const bytes = await this.get(newest);
      await Promise.all(held.slice(0, -1).map((older) => this.delete(older)));
      if (bytes) return { version: Number(newest.slice(name.length + 1)), bytes, replaced };
    }
  }

  async held(name: string): Promise<Bytes | undefined> {
    const newest = (await this.keys(`${name}.`)).at(-1);
    return newest === undefined ? undefined : this.get(newest);
  }

  async get(key: string): Promise<Bytes | undefined> {
    const bytes = await readFile(join(this.#folder, key)).catch(unless("ENOENT"));
    return bytes && new Uint8Array(bytes);
  }

  async put(key: string, bytes: Bytes, isDurable = false) {
    await rename(await this.#draft(bytes, isDurable), join(this.#folder, key));
    if (isDurable) await this.#syncFolder();
  }

  async delete(key: string) {
    await rm(join(this.#folder, key), { force: true });
  }

  async keys(prefix: string): Promise<string[]> {
    const names = (await readdir(this.#folder).catch(unless("ENOENT"))) ?? [];
    return names.filter((name) => name.startsWith(prefix)).sort();
  }

  /** Of two who create one file, the first wins. */
  async #create(key: string, bytes: Bytes) {
    const draft = await this.#draft(bytes, true);
    await link(draft, join(this.#folder, key))
      .catch(unless("EEXIST"))
      .finally(() => rm(draft));
  }

  async #draft(bytes: Bytes, flush: boolean): Promise<string> {
    await mkdir(this.#folder, { recursive: true, mode: 0o700 });
    const path = join(this.#folder, `draft.${randomUUID()}`);
    await writeFile(path, bytes, { flush });
    return path;
  }

  async #syncFolder() {
    // Windows cannot open a folder, and journals its entries anyway.
    if (process.platform === "win32") return;
    const folder = await open(this.#folder);
    await folder.sync().finally(() => folder.close());
  }
}

function unless(code: string) {
  return (error: NodeJS.ErrnoException) => {
    if (error.code !== code) throw error;
    return undefined;
  };
}
