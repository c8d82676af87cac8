/** Zstandard, by the reference library as WebAssembly. Relays and writers choose these bytes, so expanding is bounded. */

import * as zstd from "@bokuweb/zstd-wasm";
import { type Bytes, concat, Malformed } from "./bytes.ts";

let loading: Promise<void> | undefined;

/** Called at the start: loading it on need would tell of a document. In Node the library reads `wasm` by itself. */
export function loadZstd(wasm?: ArrayBuffer): Promise<void> {
  return (loading ??= (zstd.init as (wasm?: ArrayBuffer) => Promise<void>)(wasm));
}

export const compress = (plain: Uint8Array, level: number) => zstd.compress(plain, level) as Bytes;

/**
 * A frame of no bytes that does not say how long it is. The library reserves the room that the first frame asks for, so
 * this one goes first. No header need then be read here, and whatever frame a relay has found good opens.
 */
const EMPTY_FRAME = Uint8Array.of(0x28, 0xb5, 0x2f, 0xfd, 0, 0, 1, 0, 0);

/** Throws `Malformed` if the bytes are damaged or would expand to more than `most`. */
export function decompress(compressed: Bytes, most: number): Bytes {
  try {
    return zstd.decompress(concat([EMPTY_FRAME, compressed]), { defaultHeapSize: most }) as Bytes;
  } catch {
    throw new Malformed();
  }
}
