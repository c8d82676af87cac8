/** Where a device remembers. It is the `Store` of `crates/client/src/store`, which says what each call must do. */

import type { Bytes } from "./bytes.ts";

export interface Store {
  get(key: string): Promise<Uint8Array | undefined>;
  /** The values under the keys that begin so, at one moment and in the order of those keys. */
  getAll(prefix: string): Promise<Uint8Array[]>;
  /** If it `isDurable`, the value outlasts a power cut once this has resolved. */
  put(key: string, value: Bytes, isDurable: boolean): Promise<void>;
  removeAll(prefix: string): Promise<void>;
}
