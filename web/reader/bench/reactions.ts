// Times what a relay can time of a reader, for pairs of documents, and prints how far apart each pair is.
//   node build.js --tests && LANTERNFOLD=… node build/reactions.js [ROUNDS]
//
// `query` runs from the pin's reply to the query's arrival. `next` runs from the fold's reply to the next pin of a caller
// that goes straight on. |z| above 4 tells the two apart. The last row is a control: its caller takes 2 ms more for one.

import { randomInt } from "node:crypto";
import { noise, prose, SLOT } from "../test/support/documents.ts";
import { Library } from "../test/support/library.ts";

const rounds = Number(process.argv[2] ?? 200);
const library = await Library.start(["--documents", "100", "--long-documents"]);
const documents = { full: noise(SLOT), empty: noise(0), expanding: prose(4 * SLOT), long: noise(2 * SLOT) };
for (const [name, bytes] of Object.entries(documents)) await library.put(name, bytes);
const cases = ["full", "empty", "expanding", "long", "missing", "spoiled", "control"];
const samples = new Map(cases.map((name) => [name, { query: [] as number[], next: [] as number[] }]));

const { reader, relays } = await library.reader();
let [current, replied] = ["", 0];
let previous: string | undefined;
relays[0].conduct = {
  Pin: async (exchange) => {
    samples.get(previous!)?.next.push(exchange.arrived - replied);
    exchange.reply(await exchange.honestBytes());
    replied = performance.now();
  },
  Retrieve: async (exchange) => {
    samples.get(current)!.query.push(exchange.arrived - replied);
    const folds = await exchange.honestBytes();
    folds[folds.length - 1] ^= Number(current === "spoiled");
    exchange.reply(folds);
    [previous, replied] = [current, performance.now()];
  },
};
for (let turn = 0; turn < rounds * cases.length; turn++) {
  current = cases[randomInt(cases.length)];
  await reader.get(current === "spoiled" || current === "control" ? "full" : current).catch((error) => {
    if (current !== "spoiled") throw error;
  });
  if (current === "control") for (const until = performance.now() + 2; performance.now() < until;);
}
await library.stop();

/** The Mann-Whitney statistic, which is about normal if both come from one distribution. */
function z(one: number[], other: number[]): number {
  const wins = one.reduce((sum, value) => sum + other.filter((rival) => rival < value).length, 0);
  const pairs = one.length * other.length;
  return (wins - pairs / 2) / Math.sqrt((pairs * (one.length + other.length + 1)) / 12);
}
const median = (values: number[]) => values.toSorted((a, b) => a - b)[values.length >> 1];

console.log("against full,samples,query_ms,query_z,next_ms,next_z");
const full = samples.get("full")!;
for (const [name, { query, next }] of samples) {
  const figures = [median(query), z(query, full.query), median(next), z(next, full.next)];
  console.log([name, query.length, ...figures.map((figure) => figure.toFixed(1))].join(","));
}
