/** Zstandard, by the reference library as WebAssembly. Relays and writers choose these bytes, so expanding is bounded. */

import * as zstd from "@bokuweb/zstd-wasm";
import { type Bytes, check, Malformed, readU32 } from "./bytes.ts";

let loading: Promise<void> | undefined;

/** Called at the start: loading it on need would tell of a document. In Node the library reads `wasm` by itself. */
export function loadZstd(wasm?: ArrayBuffer): Promise<void> {
  return (loading ??= (zstd.init as (wasm?: ArrayBuffer) => Promise<void>)(wasm));
}

export const compress = (plain: Uint8Array, level: number) => zstd.compress(plain, level) as Bytes;

/** Throws `Malformed` if the bytes are damaged or would expand to more than `most`. */
export function decompress(compressed: Bytes, most: number): Bytes {
  check(declaredLength(compressed) <= most);
  try {
    return zstd.decompress(compressed, { defaultHeapSize: most }) as Bytes;
  } catch {
    throw new Malformed();
  }
}

/** What the first frame's header says (RFC 8878, 3.1.1.1), which is the room that the library will reserve. */
function declaredLength(frame: Bytes): number {
  check(readU32(frame, 0) === 0xfd2fb528);
  const [sizeFlag, isOneSegment, dictionaryFlag] = [frame[4] >> 6, (frame[4] >> 5) & 1, frame[4] & 3];
  check(dictionaryFlag === 0);
  const field = frame.subarray(6 - isOneSegment).subarray(0, [isOneSegment, 2, 4, 8][sizeFlag]);
  return field.reduceRight((length, byte) => 256 * length + byte, 0) + (sizeFlag === 1 ? 256 : 0);
}
