/**
 * Keeps a large listing on the device as it is in memory, so that a later visit can search before it has unpacked or cut
 * anything. All readers of one snapshot keep the same. Any of it may be lost, which costs that visit a second.
 */

import { Listing, type ListingData } from "@lanternfold/reader";
import { type IDBPDatabase, openDB } from "idb";
import type { Cut } from "./cutting.ts";

/** A hash of this worker's code, which build.js fills in, so that a new page never uses what an old page kept. */
declare const SEARCH_VERSION: string;

/** The three records are used only if they are of the same table. Other tabs may write them too. */
const labelOf = (library: string, checkpoint: string) => [SEARCH_VERSION, library, checkpoint].join();

export async function keepTable(library: string, { data: { table } }: Listing, cut: Cut) {
  const of = labelOf(library, table.checkpoint);
  await withStore(async (database) => {
    await database.put("cuts", { of, table: toBlobs(table) }, "rows");
    await database.put("cuts", { of, cut: toBlobs(cut) }, "table");
  });
}

export async function keepChanges(library: string, { data: { table, ...rest } }: Listing) {
  await withStore((database) => database.put("cuts", { of: labelOf(library, table.checkpoint), ...rest }, "changes"));
}

/** It starts to read at once. What it gives is called when the library is known. */
export function readKept(): (library: string) => Promise<{ listing: Listing; cut: Cut } | undefined> {
  const reading = withStore(async (database) => {
    const records = await Promise.all(["rows", "table", "changes"].map((key) => database.get("cuts", key)));
    if (!records.every((record) => record?.of === records[0].of && record.of.startsWith(SEARCH_VERSION))) return;
    const [table, cut] = await Promise.all([fromBlobs(records[0].table), fromBlobs(records[1].cut)]);
    return { ...records[2], table, cut } as ListingData & { of: string; cut: Cut };
  });
  return async (library) => {
    const kept = await reading;
    return kept && kept.of === labelOf(library, kept.table.checkpoint)
      ? { listing: Listing.from(kept), cut: kept.cut }
      : undefined;
  };
}

const withStore = <T>(work: (database: IDBPDatabase) => Promise<T>) =>
  openDB("lanternfold search", 1, { upgrade: (database) => database.createObjectStore("cuts") })
    .then((database) => work(database).finally(() => database.close()))
    .catch(() => undefined);

const ARRAYS = { Uint8Array, Uint16Array, Uint32Array, Int32Array };

/** An array that is stored as itself is copied twice on each way, in this process. A blob is read straight into place. */
function toBlobs(value: unknown): unknown {
  if (ArrayBuffer.isView(value)) return { blob: new Blob([value as BlobPart]), kind: value.constructor.name };
  if (typeof value !== "object" || Array.isArray(value)) return value;
  return Object.fromEntries(Object.entries(value!).map(([key, one]) => [key, toBlobs(one)]));
}

async function fromBlobs(value: unknown): Promise<unknown> {
  if (typeof value !== "object" || Array.isArray(value)) return value;
  const { blob, kind } = value as { blob?: Blob; kind: keyof typeof ARRAYS };
  if (blob) return new ARRAYS[kind](await blob.arrayBuffer());
  const entries = Object.entries(value!).map(async ([key, one]) => [key, await fromBlobs(one)]);
  return Object.fromEntries(await Promise.all(entries));
}
