/** Which key speaks for the tenant: the chain that leads from the library's key to the root key in force. */

import { VERSIONS_OF_AN_ERA } from "../limits.ts";
import { type Bytes, check, equal, hex, isSigned } from "./bytes.ts";
import { Charter, type Charters, Recovery, statement } from "./messages.ts";
import { encode, uint } from "./postcard.ts";

/** How often the root key has been replaced. */
export const era = (charters: Charters) => Math.max(0, charters.length - 1);

/** The era in which a roster of this version is signed. */
export const eraOf = (version: number) => Math.floor(version / VERSIONS_OF_AN_ERA);

/** Whether a roster of this version can only have been a thief's. */
export function disown(charters: Charters, version: number): boolean {
  return version > (charters[eraOf(version) + 1]?.charter.after ?? Infinity);
}

/** The root key. Throws `Malformed` unless each charter is signed by those whom the one before names. */
export async function rootOf(library: Bytes, charters: Charters): Promise<Bytes> {
  let last = { root: library, recovery: { keys: [library], threshold: 1 } };
  for (const [at, { charter, signatures }] of charters.entries()) {
    const { keys, threshold } = charter.recovery;
    check(new Set(keys.map(hex)).size === keys.length && threshold >= 1 && threshold <= keys.length);
    check(signatures.length === last.recovery.threshold);

    const message = statement("lanternfold charter 1", library, encode(uint, at), encode(Charter, charter));
    let before = -1;
    for (const { signer, signature } of signatures) {
      check(signer > before && signer < last.recovery.keys.length);
      check(await isSigned(last.recovery.keys[signer], message, signature));
      before = signer;
    }
    last = charter;
  }
  return last.root;
}

/** Whether `charters` name the root key that `known` does, or a successor that its recovery keys chose. */
export function follow(charters: Charters, known: Charters): boolean {
  if (known.length === 0) return true;
  const [last, ours] = [known.at(-1)!.charter, charters.at(known.length - 1)?.charter];
  if (!ours || !equal(encode(Recovery, ours.recovery), encode(Recovery, last.recovery))) return false;
  return charters.length > known.length || equal(ours.root, last.root);
}
