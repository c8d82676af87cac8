/** What keeps a relay blind: queries sealed to their share (HPKE, RFC 9180), and answers masked for the reader. */

import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { AEAD_AES_128_GCM, CipherSuite, KDF_HKDF_SHA256, KEM_DHKEM_X25519_HKDF_SHA256 } from "hpke";
import { type Bytes, concat, u32, utf8 } from "../protocol/bytes.ts";
import { type Fold, SnapshotId, Span } from "../protocol/messages.ts";
import { encode, type Of, uint } from "../protocol/postcard.ts";
import { foldStep } from "../scheme/retrieval.ts";
import { answerBytes, interference, type Scheme } from "../scheme/settings.ts";

export const SEED_BYTES = 16;

export const SUITE = new CipherSuite<CryptoKey>(KEM_DHKEM_X25519_HKDF_SHA256, KDF_HKDF_SHA256, AEAD_AES_128_GCM);

/** Seals one share's prepared query, with the seed of its answers' masks. None of the work involves the name. */
export async function seal(library: Bytes, share: number, key: Bytes, seed: Bytes, query: Bytes, suite = SUITE) {
  // A relay can withhold every share's key. Anyone could open what was sealed to the zeros that stand for one, and only
  // the platform would refuse to do it.
  if (key.every((byte) => byte === 0)) return new Uint8Array();
  const info = concat([utf8("lanternfold query 3"), library, encode(uint, share)]);
  try {
    const sealed = await suite.Seal(await suite.DeserializePublicKey(key), concat([seed, query]), { info });
    return concat([key, sealed.encapsulatedSecret, sealed.ciphertext]);
  } catch {
    // Nothing can be sealed to a key of low order. That share counts as silent, and the others are still asked.
    return new Uint8Array();
  }
}

/** Each share's mask. A relay that alters the snapshot, span or aim spoils them all, and so fails every target alike. */
export function masksOf(seeds: Bytes[], snapshot: SnapshotId, span: Of<typeof Span>, aim: Bytes): Bytes[] {
  const aimed = sha256(concat([encode(SnapshotId, snapshot), encode(Span, span), aim]));
  return seeds.map((seed) => hmac(sha256, seed, aimed));
}

/** Folds the masks as the relay folded the masked sums, and takes them off. None of the work involves the name. */
export async function unmask(scheme: Scheme, masks: Bytes[], slice: number, { steps, masked }: Fold): Promise<Bytes> {
  const zeros = new Uint8Array(answerBytes(scheme));
  let unsettled = scheme.lanes;
  const rows = steps.map(async (step) => {
    // A mask is bound to its sum's width, which must be worked out here. A relay that could pass narrow sums off as
    // wide ones would find that they verify only for short or missing documents.
    const label = concat([u32(slice), u32(unsettled)]);
    unsettled -= step.length - interference(scheme);
    const streams = step.map(({ share, nonce }) => keystream(masks[share], concat([label, nonce]), zeros));
    const shares = step.map(({ share }) => share);
    return foldStep(scheme, shares, await Promise.all(streams));
  });
  const fold = concat(await Promise.all(rows));
  for (let at = 0; at < fold.length; at++) fold[at] ^= masked[at];
  return fold;
}

/** AES-128-CTR, under a key that serves this once. The counter starts at 2, as GCM's does. */
async function keystream(mask: Bytes, label: Bytes, zeros: Bytes): Promise<Bytes> {
  const secret = hmac(sha256, mask, label).slice(0, 16);
  const key = await crypto.subtle.importKey("raw", secret, "AES-CTR", false, ["encrypt"]);
  const counter = new Uint8Array(16).fill(2, 15);
  return new Uint8Array(await crypto.subtle.encrypt({ name: "AES-CTR", counter, length: 64 }, key, zeros));
}
