/** A page's store. All tabs of an origin share it. A browser may evict it, and the page is then a new reader. */

import { type IDBPDatabase, openDB } from "idb";
import type { Bytes } from "../protocol/bytes.ts";
import type { Held, Store, Versioned } from "./store.ts";

export class IndexedDbStore implements Store {
  readonly #name: string;
  #opening?: Promise<IDBPDatabase>;

  private constructor(name: string) {
    this.#name = name;
  }

  static async open(name: string): Promise<Store> {
    return new IndexedDbStore(name);
  }

  async raise(name: string, offered: Versioned): Promise<Held> {
    // Heads have an object store to themselves, so that they never wait behind megabytes of catalog.
    const transaction = (await this.#database()).transaction("newest", "readwrite", { durability: "strict" });
    const choose = async () => {
      const held: Versioned | undefined = await transaction.store.get(name);
      if (held && held.version >= offered.version) return held;
      await transaction.store.put(offered, name);
      return { ...offered, replaced: held?.bytes };
    };
    return (await Promise.all([choose(), transaction.done]))[0];
  }

  async held(name: string): Promise<Bytes | undefined> {
    const transaction = (await this.#database()).transaction("newest");
    const reading = Promise.all([transaction.store.get(name), transaction.done]);
    // Or a tab that is frozen now would hold up the heads of the others.
    transaction.commit();
    return (await reading)[0]?.bytes;
  }

  async get(key: string): Promise<Bytes | undefined> {
    return (await this.#database()).get("catalog", key);
  }

  async put(key: string, bytes: Bytes, isDurable = false) {
    const durability = isDurable ? "strict" : "relaxed";
    const transaction = (await this.#database()).transaction("catalog", "readwrite", { durability });
    await Promise.all([transaction.store.put(bytes, key), transaction.done]);
  }

  async delete(key: string) {
    await (await this.#database()).delete("catalog", key);
  }

  async keys(prefix: string): Promise<string[]> {
    return (await (await this.#database()).getAllKeys("catalog", IDBKeyRange.bound(prefix, `${prefix}~`))) as string[];
  }

  /** Opens it anew after it has been cleared or deleted under us. */
  #database(): Promise<IDBPDatabase> {
    const forget = () => (this.#opening = undefined);
    if (!this.#opening) {
      const opening = openDB(this.#name, 1, {
        upgrade: (database) => ["newest", "catalog"].forEach((name) => database.createObjectStore(name)),
        blocking: () => opening.then((database) => database.close()).finally(forget),
        terminated: forget,
      });
      (this.#opening = opening).catch(forget);
    }
    return this.#opening;
  }
}
