/**
 * What a tab keeps of its sign-in across redirects and reloads.
 *
 * A key that cannot be extracted can be kept only in IndexedDB, which outlasts the tab. So the key lies there, and all
 * else, without which the key is useless, lies in `sessionStorage`. Closing the tab therefore signs the person out.
 */

import { openDB } from "idb";
import { base64url, type Bytes, fromBase64 } from "../protocol/bytes.ts";

/** No sign-in lasts this long, so older keys are those of tabs that have gone. */
const KEY_LIFE_MS = 24 * 3600 * 1000;

interface Keyed {
  secretKey: CryptoKey;
  publicKey: Bytes;
}

async function withKeys<T>(work: (keys: Awaited<ReturnType<typeof openDB>>) => Promise<T>): Promise<T> {
  const database = await openDB("lanternfold keys", 1, { upgrade: (database) => database.createObjectStore("keys") });
  return work(database).finally(() => database.close());
}

export class Tab<T extends Keyed> {
  readonly #name: string;

  constructor(name: string) {
    this.#name = `lanternfold ${name}`;
  }

  async keep({ secretKey, publicKey, ...rest }: T) {
    const name = base64url(publicKey);
    sessionStorage.setItem(this.#name, JSON.stringify({ ...rest, publicKey: name }));
    await withKeys(async (keys) => {
      await keys.put("keys", { secretKey, keptAt: Date.now() }, name);
      for (const other of await keys.getAllKeys("keys")) {
        if ((await keys.get("keys", other))?.keptAt < Date.now() - KEY_LIFE_MS) await keys.delete("keys", other);
      }
    });
  }

  async read(): Promise<T | undefined> {
    const kept = JSON.parse(sessionStorage.getItem(this.#name) ?? "null");
    const key = kept && (await withKeys((keys) => keys.get("keys", kept.publicKey)));
    return key ? { ...kept, secretKey: key.secretKey, publicKey: fromBase64(kept.publicKey) } : undefined;
  }

  async forget() {
    const kept = JSON.parse(sessionStorage.getItem(this.#name) ?? "null");
    sessionStorage.removeItem(this.#name);
    if (kept) await withKeys((keys) => keys.delete("keys", kept.publicKey));
  }
}
