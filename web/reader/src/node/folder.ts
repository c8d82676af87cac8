/** A store in a folder, with a file for each key, which processes can share without locks. */

import { randomUUID } from "node:crypto";
import { mkdir, open, readdir, readFile, rename, rm, unlink, writeFile } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import type { Bytes } from "../bytes.ts";
import { newestOfEarlierHeads, type Store } from "../store.ts";

/** A file whose name begins so is being written. */
const DRAFT = ".";

export class FolderStore implements Store {
  readonly #folder: string;
  readonly #earlier?: FolderStore;

  /** It takes over what releases before it have left in the `earlier` folder. */
  constructor(folder: string, earlier?: string) {
    this.#folder = resolve(folder);
    this.#earlier = earlier === undefined ? undefined : new FolderStore(earlier);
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

  /** Any step may be taken twice, by two processes or after a crash. */
  async handOverEarlierHead(keep: (head: Uint8Array) => Promise<void>) {
    const earlier = this.#earlier;
    if (!earlier) return;
    // Today's keys all lie in folders, and none of format 3 did.
    const key = newestOfEarlierHeads(await earlier.#keys(""));
    const head = key && (await earlier.get(key));
    if (head) await keep(head);
    for (const prefix of ["marks/", "rosters/", "keyrings/"]) {
      for (const key of await earlier.#keys(prefix)) {
        const value = await earlier.get(key);
        if (value && !(await this.get(key))) await this.put(key, value as Bytes, true);
      }
    }
    // The catalog can be fetched again. In format 3 the command kept it in files of these names.
    for (const part of ["index", "listing"]) {
      await unlink(join(this.#folder, part)).catch(() => {});
      await rename(join(earlier.#folder, part), join(this.#folder, part)).catch(() => {});
    }
    await rm(earlier.#folder, { recursive: true, force: true });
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
