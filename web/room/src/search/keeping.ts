/**
 * Keeps a large index on the device as it is in memory, so that a later visit need not make it again. It follows from the
 * listing alone, and tells nothing of any search. It may be lost, which costs that visit some seconds.
 */

import { type IDBPDatabase, openDB } from "idb";

/** What is kept is used only under the `label` that it was kept with. */
export async function readKept(label: string): Promise<Uint8Array | undefined> {
  return withStore(async (database) => {
    const kept: { label: string; blob: Blob } | undefined = await database.get("names", "index");
    return kept?.label === label ? new Uint8Array(await kept.blob.arrayBuffer()) : undefined;
  });
}

/** An array that is stored as itself is copied twice on each way. A blob is read straight into place. */
export async function keep(label: string, data: Uint8Array) {
  await withStore((database) => database.put("names", { label, blob: new Blob([data as BlobPart]) }, "index"));
}

function upgrade(database: IDBPDatabase) {
  for (const earlier of database.objectStoreNames) database.deleteObjectStore(earlier);
  database.createObjectStore("names");
}

const withStore = <T>(work: (database: IDBPDatabase) => Promise<T>) =>
  openDB("lanternfold search", 2, { upgrade })
    .then((database) => work(database).finally(() => database.close()))
    .catch(() => undefined);
