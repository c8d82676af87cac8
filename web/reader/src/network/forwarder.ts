/** Tells `lanternfold open` from whoever listens at its address once it has stopped (docs/web-api.md). */

import { type Bytes, fromHex, hex, randomBytes } from "../bytes.ts";

export type Fetch = (url: string, init: RequestInit) => Promise<Response>;

/** A `fetch` that fails, as if nobody listened, unless the response comes from someone who knows `secret`. */
export function fetchFromHolderOf(secret: string): Fetch {
  const key = crypto.subtle.importKey("raw", fromHex(secret), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  return async (url, init) => {
    const challenge = hex(randomBytes(16));
    const [proof, response] = await Promise.all([
      key.then((key) => crypto.subtle.sign("HMAC", key, new TextEncoder().encode(challenge))),
      fetch(url, { ...init, headers: { ...init.headers, "lanternfold-challenge": challenge } }),
    ]);
    if (response.headers.get("lanternfold-proof") === hex(new Uint8Array(proof))) return response;
    void response.body?.cancel().catch(() => {});
    throw new TypeError("someone else listens at the room's address");
  };
}

/** Gives a request that only the room can read, and the header that tells it how. */
export type Seal = (request: Bytes) => Promise<{ request: Bytes; headers: Record<string, string> }>;

/** The proof comes with the response, which is too late for an upload that has gone to someone else. */
export function sealWith(secret: string): Seal {
  const key = crypto.subtle.importKey("raw", fromHex(secret), "AES-GCM", false, ["encrypt"]);
  return async (request) => {
    const iv = randomBytes(12);
    const sealed = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, await key, request);
    return { request: new Uint8Array(sealed), headers: { "lanternfold-sealed": hex(iv) } };
  };
}
