// How long the reader takes to seal one set of queries at 400,000 documents: the least and the median of 16 sets.
// bench/sealing runs it in Node and in Chromium.

import { randomBytes } from "../src/protocol/bytes.ts";
import { seal, SEED_BYTES, SUITE } from "../src/secret/sealing.ts";

const newKey = async () =>
  new Uint8Array(await SUITE.SerializePublicKey((await SUITE.GenerateKeyPair(true)).publicKey));
const keys = await Promise.all(Array.from({ length: 40 }, newKey));
const [library, seed, query] = [32, SEED_BYTES, 1560].map(randomBytes);
const times: number[] = [];
while (times.length < 16) {
  const began = performance.now();
  const sealed = await Promise.all(keys.map((key, share) => seal(library, share, key, seed, query)));
  times.push(performance.now() - began);
  if (sealed.some(({ length }) => length === 0)) throw new Error("a query was not sealed");
}
times.sort((one, other) => one - other);
console.log(`${times[0].toFixed(1)} ${times[8].toFixed(1)}`);
