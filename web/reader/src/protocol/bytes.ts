/** Small helpers for bytes, and the hashes and signatures that everything else is checked with. */

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

export type Bytes = Uint8Array<ArrayBuffer>;

/** Bytes that do not decode or do not verify. */
export class Malformed extends Error {}

export function check(holds: unknown): asserts holds {
  if (!holds) throw new Malformed();
}

export const hex: (bytes: Uint8Array) => string = bytesToHex;
export const fromHex = hexToBytes as (text: string) => Bytes;

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
export const utf8 = (text: string) => encoder.encode(text) as Bytes;
export const fromUtf8 = (bytes: Uint8Array) => decoder.decode(bytes);

/** Takes either alphabet, with or without padding. */
export function fromBase64(text: string): Bytes {
  return Uint8Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), (digit) => digit.charCodeAt(0));
}

export function base64url(bytes: Uint8Array): string {
  const padded = btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
  return padded.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

export function concat(parts: readonly Uint8Array[]): Bytes {
  const whole = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let at = 0;
  for (const part of parts) {
    whole.set(part, at);
    at += part.length;
  }
  return whole;
}

/** Frees the whole buffer now, where the engine can. Its collector is in no hurry, and a catalog has tens of megabytes. */
export function discard({ buffer }: Bytes) {
  buffer.transfer?.(0);
}

/** The same for bytes that came in a message. Chromium keeps those until a collection, unless they leave in another. */
export function discardPosted({ buffer }: Bytes) {
  const { port1, port2 } = new MessageChannel();
  port2.close();
  port1.postMessage(null, [buffer]);
  port1.close();
}

/** It reads every byte, wherever the first difference is. */
export function equal(one: Uint8Array, other: Uint8Array): boolean {
  let difference = one.length ^ other.length;
  for (let at = 0; at < one.length; at++) difference |= one[at] ^ other[at];
  return difference === 0;
}

/** Four bytes, little-endian. */
export const u32 = (value: number): Bytes => Uint8Array.of(value, value >>> 8, value >>> 16, value >>> 24);

export function readU32(bytes: Uint8Array, at: number): number {
  return (bytes[at] | (bytes[at + 1] << 8) | (bytes[at + 2] << 16) | (bytes[at + 3] << 24)) >>> 0;
}

export function randomBytes(length: number): Bytes {
  const [bytes, mostAtOnce] = [new Uint8Array(length), 1 << 16];
  for (let at = 0; at < length; at += mostAtOnce) crypto.getRandomValues(bytes.subarray(at, at + mostAtOnce));
  return bytes;
}

export async function sha256(bytes: Bytes): Promise<Bytes> {
  return new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));
}

/** Whether `signer` made this Ed25519 signature. */
export async function isSigned(signer: Bytes, message: Bytes, signature: Bytes): Promise<boolean> {
  const key = await crypto.subtle.importKey("raw", signer, "Ed25519", false, ["verify"]).catch(() => undefined);
  return key !== undefined && crypto.subtle.verify("Ed25519", key, signature, message);
}
