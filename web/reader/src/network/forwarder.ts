/** Tells `lanternfold open` from whoever listens at its address once it has stopped (docs/web-api.md). */

import { fromHex, hex, randomBytes } from "../protocol/bytes.ts";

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
