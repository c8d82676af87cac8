/** Where a device remembers. It is the `Store` of `crates/client/src/store`, which says what each call must do. */

import type { Bytes } from "./bytes.ts";

export interface Store {
  get(key: string): Promise<Uint8Array | undefined>;
  /** The values under the keys that begin so, at one moment and in the order of those keys. */
  getAll(prefix: string): Promise<Uint8Array[]>;
  /** If it `isDurable`, the value outlasts a power cut once this has resolved. */
  put(key: string, value: Bytes, isDurable: boolean): Promise<void>;
  removeAll(prefix: string): Promise<void>;
  /** Gives `keep` the newest head that the release before format 4 left here, if any, and then removes what that left. */
  handOverEarlierHead(keep: (head: Uint8Array) => Promise<void>): Promise<void>;
}

/** That release had `head`, and `since-N-head` after a revocation by roster N, which ended the ones before. */
export function newestOfEarlierHeads(keys: string[]): string | undefined {
  const since = (key: string) => Number(/^since-(\d+)/.exec(key)?.[1] ?? 0);
  const heads = keys.filter((key) => /^(since-\d+-)?head(\.\d+)?$/.test(key)).sort();
  return heads.sort((one, other) => since(one) - since(other)).at(-1);
}
