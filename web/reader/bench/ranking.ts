// Times a search's work on the device, from the sample that the example `layouts` of crates/text writes:
//   node build.js --tests && node build/ranking.js SAMPLE

import { readFileSync } from "node:fs";
import { fromHex, utf8 } from "../src/protocol/bytes.ts";
import { keyOf } from "../src/text/hashes.ts";
import { parseHeader } from "../src/text/header.ts";
import { numbering } from "../src/text/numbering.ts";
import { plan } from "../src/text/plan.ts";
import { best, rank } from "../src/text/rank.ts";

const sample = JSON.parse(readFileSync(process.argv[2], "utf8"));
const [header, blocks] = [parseHeader(fromHex(sample.header)), sample.blocks.map(fromHex)];
const keys = Float64Array.from(sample.names, (name: string) => keyOf(utf8(name)));
for (let round = 0; round < 3; round++) {
  const began = performance.now();
  const made = plan(header, { text: sample.text });
  const chosen = performance.now();
  const found = rank(header, made, blocks, numbering(header, blocks, keys));
  best(found, 1000);
  const [choosingMs, rankingMs] = [chosen - began, performance.now() - chosen].map((ms) => Number(ms.toFixed(1)));
  console.log(JSON.stringify({ round, documents: keys.length, found: found.length, choosingMs, rankingMs }));
}
