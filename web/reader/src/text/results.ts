/** From the blocks of a search to its results, with the device's own listing. It does no I/O. */

import type { Listing } from "../catalog/listing.ts";
import { compareBytes, type Table } from "../catalog/table.ts";
import { type Bytes, utf8 } from "../protocol/bytes.ts";
import type { Listed, Subject, TextResults } from "../types.ts";
import { keyOf } from "./hashes.ts";
import type { Header } from "./header.ts";
import { numbering } from "./numbering.ts";
import type { SearchPlan } from "./plan.ts";
import { best, INFERRED, rank } from "./rank.ts";

/** Nobody reads further. */
const MOST_RESULTS = 1000;

/** What came back for a search. It is plain data, fit for `postMessage`, and as secret as the words. */
export interface TextDelivery {
  subject: Subject;
  /** The snapshot that switched readers to the index, or 0 if the library has none. Rank with a listing that is no older. */
  switched: number;
  /** @internal */
  fetched?: { header: Header; plan: SearchPlan; blocks: Bytes[] };
}

/**
 * Ranks on this thread, for a time that depends on the words. It can be called again with another filter or a newer
 * listing, and sends nothing.
 */
export function rankText(delivery: TextDelivery, listing: Listing, filter?: (listed: Listed) => boolean): TextResults {
  if (!delivery.fetched) return { total: 0, documents: [], withoutText: 0, unsearched: 0, leftOut: [] };
  const [{ header, plan, blocks }, { subject }, { keys, at }] = [delivery.fetched, delivery, inOrder(listing)];
  const numbered = numbering(header, blocks, keys);
  let found = rank(header, plan, blocks, numbered);
  if ("citing" in subject) found = found.filter(({ position }) => at(position).name !== subject.citing);
  if (filter) found = found.filter(({ position }) => filter(at(position)));
  const documents = best(found, MOST_RESULTS).map(({ position, score, identity }) => ({
    ...at(position),
    score,
    inferred: identity === INFERRED,
  }));
  const { snapshot: indexed, withoutText } = header;
  return {
    total: found.length,
    documents,
    indexed,
    withoutText,
    unsearched: numbered.unnumbered,
    leftOut: plan.leftOut,
  };
}

/** The listing's documents in name order, without an object for each. */
function inOrder({ table, changes }: Listing): { keys: Float64Array; at: (position: number) => Listed } {
  const changed = Array.from(changes, ([name, listed]) => ({ name, listed, bytes: utf8(name) }));
  changed.sort((one, other) => compareBytes(one.bytes, other.bytes));
  const most = table.size + changed.length;
  // A row of the table, or the complement of a position in `changed`.
  const [keys, sources, ofTable] = [new Float64Array(most), new Int32Array(most), keysOf(table)];
  let [row, size] = [0, 0];
  const add = (key: number, source: number) => {
    keys[size] = key;
    sources[size++] = source;
  };
  changed.forEach(({ name, listed, bytes }, at) => {
    for (const until = table.position(name); row < until; row++) add(ofTable[row], row);
    if (row < table.size && table.name(row) === name) row++;
    if (listed) add(keyOf(bytes), ~at);
  });
  for (; row < table.size; row++) add(ofTable[row], row);
  const at = (position: number) =>
    sources[position] < 0 ? changed[~sources[position]].listed! : table.at(sources[position]);
  return { keys: keys.subarray(0, size), at };
}

const tableKeys = new WeakMap<Table, Float64Array>();

function keysOf(table: Table): Float64Array {
  const { text, bounds, size } = table;
  if (!tableKeys.has(table))
    tableKeys.set(
      table,
      new Float64Array(size).map((_, row) => keyOf(text, bounds[2 * row], bounds[2 * row + 1])),
    );
  return tableKeys.get(table)!;
}
