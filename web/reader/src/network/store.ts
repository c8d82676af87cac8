/** What a device keeps: the newest head and roster, which must never go down, and copies of the catalog, which may be lost. */

import type { Bytes } from "../protocol/bytes.ts";

export interface Versioned {
  version: number;
  bytes: Bytes;
}

export interface Held extends Versioned {
  /** What was held before, if the call replaced it. */
  replaced?: Bytes;
}

export interface Store {
  /**
   * Keeps `offered` if its version is higher than the one held, and returns the one held afterwards. This is atomic
   * among all who share the store, and durable before it returns.
   */
  raise(name: string, offered: Versioned): Promise<Held>;
  /** The bytes that `raise` has kept, if any. */
  held(name: string): Promise<Bytes | undefined>;
  get(key: string): Promise<Bytes | undefined>;
  /** Most of what is put need not be durable, since it is checked against a hash when it is read back. */
  put(key: string, bytes: Bytes, isDurable?: boolean): Promise<void>;
  delete(key: string): Promise<void>;
  /** In order. */
  keys(prefix: string): Promise<string[]>;
}

/** Lasts as long as the reader. The reader has the catalog in memory already, so no second copy is kept. */
export class MemoryStore implements Store {
  readonly #newest = new Map<string, Versioned>();

  async raise(name: string, offered: Versioned) {
    const held = this.#newest.get(name);
    if (held && held.version >= offered.version) return held;
    this.#newest.set(name, offered);
    return { ...offered, replaced: held?.bytes };
  }

  held = async (name: string) => this.#newest.get(name)?.bytes;
  get = async () => undefined;
  put = async () => {};
  delete = async () => {};
  keys = async () => [];
}

/**
 * The part of a store for the time since the tenant last endorsed a snapshot, in the roster of this version. It does so
 * on revoking a librarian, and the head and the catalog from before may be a thief's.
 */
export function storeSince(store: Store, version: number): Store {
  if (version === 0) return store;
  const prefix = `since-${version}-`;
  return {
    raise: (name, offered) => store.raise(prefix + name, offered),
    held: (name) => store.held(prefix + name),
    get: (key) => store.get(prefix + key),
    put: (key, bytes, isDurable) => store.put(prefix + key, bytes, isDurable),
    delete: (key) => store.delete(prefix + key),
    keys: async (start) => (await store.keys(prefix + start)).map((key) => key.slice(prefix.length)),
  };
}
