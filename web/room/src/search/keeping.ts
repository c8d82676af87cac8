/**
 * Keeps a large index on the device as it is in memory, so that a later visit need not make it again. It follows from the
 * listing alone, and tells nothing of any search. It may be lost, which costs that visit some seconds.
 */

import { type IDBPDatabase, openDB } from "idb";

interface Kept {
  data: Uint8Array;
  /** The snapshot at which all of it was made. It may have any title that there has been since. */
  made: number;
}

/** What is kept is used only under the `label` that it was kept with, and is otherwise removed. */
export async function readKept(label: string): Promise<Kept | undefined> {
  return withStore(async (database) => {
    const kept: { label: string; blob: Blob; made: number } | undefined = await database.get("names", "index");
    if (kept?.label !== label) return void (kept && (await database.clear("names")));
    return { data: new Uint8Array(await kept.blob.arrayBuffer()), made: kept.made };
  });
}

/** An array that is stored as itself is copied twice on each way. A blob is read straight into place. */
export async function keep(label: string, { data, made }: Kept) {
  await withStore((database) => database.put("names", { label, blob: new Blob([data as BlobPart]), made }, "index"));
}

export const removeKept = () => withStore((database) => database.clear("names"));

function upgrade(database: IDBPDatabase) {
  for (const earlier of database.objectStoreNames) database.deleteObjectStore(earlier);
  database.createObjectStore("names");
}

const withStore = <T>(work: (database: IDBPDatabase) => Promise<T>) =>
  openDB("lanternfold search", 2, { upgrade })
    .then((database) => work(database).finally(() => database.close()))
    .catch(() => undefined);
