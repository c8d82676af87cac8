/** A store in a folder, with a file for each key, which processes can share without locks. */

import { randomUUID } from "node:crypto";
import { mkdir, open, readdir, readFile, rename, rm, writeFile } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import type { Bytes } from "../bytes.ts";
import { newestOfEarlierHeads, type Store } from "../store.ts";

/** A file whose name begins so is being written. */
const DRAFT = ".";

export class FolderStore implements Store {
  readonly #folder: string;

  constructor(folder: string) {
    this.#folder = resolve(folder);
  }

  get(key: string): Promise<Uint8Array | undefined> {
    return readFile(join(this.#folder, key)).catch(unlessAbsent);
  }

  async getAll(prefix: string): Promise<Uint8Array[]> {
    for (;;) {
      const values = [];
      for (const key of await this.#keys(prefix)) values.push(await this.get(key));
      // One that has gone meanwhile was replaced by another, which the list lacked.
      if (values.every((value) => value !== undefined)) return values;
    }
  }

  async put(key: string, value: Bytes, isDurable: boolean) {
    const path = join(this.#folder, key);
    const firstMade = await mkdir(dirname(path), { recursive: true, mode: 0o700 });
    const draft = join(dirname(path), DRAFT + randomUUID());
    try {
      await writeFile(draft, value, { flush: isDurable, mode: 0o600 });
      await rename(draft, path);
    } catch (error) {
      await rm(draft, { force: true });
      throw error;
    }
    // Windows cannot open a folder, and journals its entries anyway.
    if (!isDurable || process.platform === "win32") return;
    const last = dirname(firstMade && firstMade.length < this.#folder.length ? firstMade : this.#folder);
    for (let at = path; at !== last;) {
      const folder = await open((at = dirname(at)));
      await folder.sync().finally(() => folder.close());
    }
  }

  async removeAll(prefix: string) {
    for (const key of await this.#keys(prefix)) await rm(join(this.#folder, key), { force: true });
  }

  /** Today's keys all lie in folders, and none of that release's did. */
  async handOverEarlierHead(keep: (head: Uint8Array) => Promise<void>) {
    const key = newestOfEarlierHeads(await this.#keys(""));
    const head = key && (await this.get(key));
    if (head) await keep(head).then(() => this.removeAll(""));
  }

  async #keys(prefix: string): Promise<string[]> {
    const within = prefix.slice(0, prefix.lastIndexOf("/") + 1);
    const entries = (await readdir(join(this.#folder, within), { withFileTypes: true }).catch(unlessAbsent)) ?? [];
    const files = entries.filter((entry) => entry.isFile() && !entry.name.startsWith(DRAFT));
    return files
      .map(({ name }) => within + name)
      .filter((key) => key.startsWith(prefix))
      .sort();
  }
}

function unlessAbsent(error: NodeJS.ErrnoException): undefined {
  if (error.code !== "ENOENT") throw error;
}
