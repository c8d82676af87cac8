import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import type { Retrieved } from "../../src/types.ts";

export const SLOT = 256 << 10;
export const noise = (length: number) => new Uint8Array(randomBytes(length));
/** It compresses to about a fifth. */
export const prose = (length: number) =>
  new TextEncoder()
    .encode(Array.from({ length: length / 8 + 1 }, (_, at) => `the court finds ${(at * at) % 9973}.`).join(" "))
    .slice(0, length);

export function assertFound(retrieved: Retrieved, bytes: Uint8Array) {
  assert.equal(retrieved.outcome, "found");
  assert.ok(Buffer.from(retrieved.bytes).equals(bytes), "the bytes are not the document's");
}
