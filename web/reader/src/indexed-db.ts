/** A page's store. All tabs of an origin share it. A browser may evict it, and the page is then a new reader. */

import { type IDBPDatabase, type IDBPObjectStore, openDB } from "idb";
import type { Bytes } from "./bytes.ts";
import { newestOfEarlierHeads, type Store } from "./store.ts";

const startingWith = (prefix: string) => IDBKeyRange.bound(prefix, `${prefix}\uffff`);
/** What must never be lost has an object store to itself, so that it never waits behind megabytes of catalog. */
const shelfOf = (key: string) => (/^(index|listing)/.test(key) ? "parts" : "memory");

export class IndexedDbStore implements Store {
  readonly #name: string;
  #opening?: Promise<IDBPDatabase>;

  constructor(name: string) {
    this.#name = name;
  }

  get(key: string): Promise<Bytes | undefined> {
    return this.#request(key, "readonly", (shelf) => shelf.get(key));
  }

  getAll(prefix: string): Promise<Bytes[]> {
    return this.#request(prefix, "readonly", (shelf) => shelf.getAll(startingWith(prefix)));
  }

  async put(key: string, value: Bytes, isDurable: boolean) {
    await this.#request(key, "readwrite", (shelf) => shelf.put(value, key), isDurable ? "strict" : "relaxed");
  }

  removeAll(prefix: string): Promise<void> {
    return this.#request(prefix, "readwrite", (shelf) => shelf.delete(startingWith(prefix)));
  }

  async handOverEarlierHead(keep: (head: Uint8Array) => Promise<void>) {
    const database = await this.#database();
    if (!database.objectStoreNames.contains("newest")) return;
    const key = newestOfEarlierHeads((await database.getAllKeys("newest")) as string[]);
    const stored = key && (await database.get("newest", key));
    if (stored) await keep(stored.bytes).then(() => database.clear("newest"));
  }

  /** One request, committed at once. Otherwise a tab that is frozen now would hold up all the others. */
  async #request<Mode extends "readonly" | "readwrite", T>(
    key: string,
    mode: Mode,
    ask: (shelf: IDBPObjectStore<unknown, [string], string, Mode>) => Promise<T>,
    durability?: IDBTransactionDurability,
  ): Promise<T> {
    const transaction = (await this.#database()).transaction<string, Mode>(shelfOf(key), mode, { durability });
    const asked = Promise.all([ask(transaction.store), transaction.done]);
    transaction.commit();
    return (await asked)[0];
  }

  /** Opens it anew after it has been cleared or deleted under us. */
  #database(): Promise<IDBPDatabase> {
    const forget = () => (this.#opening = undefined);
    if (!this.#opening) {
      const opening = openDB(this.#name, 2, {
        upgrade(database, earlier) {
          if (earlier === 1) database.deleteObjectStore("catalog");
          for (const shelf of ["memory", "parts"]) database.createObjectStore(shelf);
        },
        blocking: () => opening.then((database) => database.close()).finally(forget),
        terminated: forget,
      });
      (this.#opening = opening).catch(forget);
    }
    return this.#opening;
  }
}
