/** The blocks of the index of the documents' text: what the catalog calls them, and which stripes hold them. */

import { answerBytes, forBlocks, type Scheme } from "../scheme/settings.ts";
import type { BlockNumber } from "../types.ts";
import type { Index } from "./index.ts";
import type { TextIndex } from "./manifest.ts";

const digits = (number: number, length: number) => number.toString(16).padStart(length, "0");

/** A number that is out of range, or none, gets a name that is not in the catalog. All names are of one length. */
export function nameOfBlock({ generations }: TextIndex, number?: BlockNumber): string {
  const { generation: position = -1, block = -1 } = number ?? {};
  const generation = generations[position];
  if (!generation || !Number.isInteger(block) || block < 0 || block >= generation.blocks)
    return `\x02${"f".repeat(32)}`;
  return `\x02${digits(generation.id.begun, 16)}${digits(generation.id.nonce, 8)}${digits(block, 8)}`;
}

/** The index as if the library had only the stripes that hold blocks, which is how a search's queries number them. */
export function indexOfBlocks(scheme: Scheme, index: Index): Index {
  const [width, words] = [answerBytes(forBlocks(scheme)!), 2 * scheme.seats];
  const numbers = Array.from({ length: index.stripes }, (_, at) => at).filter((at) => index.widths[at] === width);
  const [keys, digests] = [words, 8].map((each) => new Int32Array(each * numbers.length));
  numbers.forEach((number, at) => {
    keys.set(index.keys.subarray(words * number, words * (number + 1)), words * at);
    digests.set(index.digests.subarray(8 * number, 8 * (number + 1)), 8 * at);
  });
  return { ...index, stripes: numbers.length, keys, widths: new Int32Array(numbers.length).fill(width), digests };
}
