/** A key, and somebody's word for whose it is. */

import { ReaderError } from "../error.ts";
import { type Bytes, concat, fromHex } from "../bytes.ts";
import { loadModule, wasm } from "../module.ts";
import type { Role } from "../types.ts";

/** It can be posted to a worker, without the secret key ever being readable. */
export interface Identity {
  secretKey: CryptoKey;
  publicKey: Bytes;
  /** An encoded `Voucher`, or the provider's tokens that make one. */
  voucher: Bytes | { idToken: string; renewal?: string };
  /** For showing the right things. The nodes decide for themselves. */
  role: Role;
  person?: string;
  /** Retrievals a second, if the voucher says. */
  rate?: number;
}

/** How PKCS #8 begins for an Ed25519 seed. */
const PKCS8 = "302e020100300506032b657004220420";

/** From the seed of a key, and a voucher that holds the tenant's credential for it. */
export async function identityOfCredential(seed: () => Bytes, voucher: () => Bytes): Promise<Identity> {
  await loadModule();
  try {
    const { key, role, person, rate } = wasm.readCredential(voucher());
    const secretKey = await crypto.subtle.importKey("pkcs8", concat([fromHex(PKCS8), seed()]), "Ed25519", false, [
      "sign",
    ]);
    const known = { role: role === "writer" ? role : ("reader" as const), person, rate };
    return { secretKey, publicKey: fromHex(key), voucher: voucher(), ...known };
  } catch {
    throw new ReaderError("input", "the credential is damaged; ask the library's tenant for a new one");
  }
}
