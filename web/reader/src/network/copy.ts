/**
 * The device's copy of one part of the catalog: a checkpoint's blobs as they were sent, and the manifests since.
 * Tabs share it without locks, and any of it may be lost. That costs a download, since all is checked when it is read.
 */

import { joinBlobs, type Manifest, openBlob, openChain } from "../catalog/manifest.ts";
import { type Bytes, discard, hex } from "../protocol/bytes.ts";
import { digest, isSame, SnapshotId } from "../protocol/messages.ts";
import { bytes, decode, encode, list, struct } from "../protocol/postcard.ts";
import type { Store } from "./store.ts";
import { Queue } from "./waiting.ts";

/** Past so many changes, which each start must read, it is quicker to begin from a newer checkpoint. */
const LONGEST_LOG = 16_384;
/** Each may be a file, and a process may open only so many. */
const ENTRIES_AT_ONCE = 64;

const Blobs = list(digest);
/** The manifests of one update, newest first. */
const Entry = struct({ newest: SnapshotId, page: list(bytes) });

export class Copy {
  readonly #store: Store;
  readonly #part: string;
  readonly #writes = new Queue();
  /** Changes in the log. */
  #changes = 0;

  constructor(store: Store, part: string) {
    this.#store = store;
    this.#part = part;
  }

  get isLong(): boolean {
    return this.#changes > LONGEST_LOG;
  }

  /** The checkpoint's section, if all of it is here. */
  async section(): Promise<Bytes | undefined> {
    try {
      const digests = decode(Blobs, (await this.#store.get(`${this.#part}.blobs`))!);
      return await joinBlobs(digests, async (digest) => (await this.blob(digest)) ?? Promise.reject());
    } catch {
      return undefined;
    }
  }

  /** The manifests that follow on from `id` without a gap, oldest first. */
  async log(id: SnapshotId): Promise<Manifest[]> {
    const manifests: Manifest[] = [];
    const read = async (key: string) => {
      const { newest, page } = decode(Entry, (await this.#store.get(key))!);
      return (await openChain(newest, page)).reverse();
    };
    const keys = await this.#store.keys(`${this.#part}.log.`).catch(() => []);
    for (let at = 0; at < keys.length; at += ENTRIES_AT_ONCE) {
      const entries = await Promise.all(keys.slice(at, at + ENTRIES_AT_ONCE).map((key) => read(key).catch(() => [])));
      for (const manifest of entries.flat()) {
        if (isSame(manifest.parentId, manifests.at(-1)?.id ?? id)) manifests.push(manifest);
      }
    }
    this.#changes = countChanges(manifests);
    return manifests;
  }

  /** A blob's plain bytes, perhaps from a download that was cut short. */
  async blob(digest: Bytes): Promise<Bytes | undefined> {
    try {
      const compressed = await this.#store.get(this.#keyOf(digest));
      return compressed && (await openBlob(digest, compressed).finally(() => discard(compressed)));
    } catch {
      return undefined;
    }
  }

  /** The caller gives up `compressed`. */
  keepBlob(digest: Bytes, compressed: Bytes) {
    this.#write(() => this.#store.put(this.#keyOf(digest), compressed).finally(() => discard(compressed)));
  }

  /** Makes these blobs the copy's checkpoint, and drops all else. */
  keepCheckpoint(digests: Bytes[]) {
    this.#changes = 0;
    this.#write(async () => {
      const kept = new Set([`${this.#part}.blobs`, ...digests.map((digest) => this.#keyOf(digest))]);
      await this.#store.put(`${this.#part}.blobs`, encode(Blobs, digests));
      for (const key of await this.#store.keys(`${this.#part}.`)) if (!kept.has(key)) await this.#store.delete(key);
    });
  }

  /** `manifests` are oldest first. Even a long log grows, since the next start shows it before it can replace it. */
  keepManifests(manifests: Manifest[]) {
    if (manifests.length === 0) return;
    this.#changes += countChanges(manifests);
    const [newest, page] = [manifests.at(-1)!.id, manifests.map(({ bytes }) => bytes).reverse()];
    const key = `${this.#part}.log.${String(newest.number).padStart(16, "0")}.${manifests.length}`;
    this.#write(() => this.#store.put(key, encode(Entry, { newest, page })));
  }

  /** Waits for the writes so far. */
  flush(): Promise<void> {
    return this.#writes.run(async () => {});
  }

  /** Nobody waits for it. A catalog that cannot be stored costs the next start a download, and this one nothing. */
  #write(write: () => Promise<void>) {
    this.#writes.run(write).catch(() => {});
  }

  #keyOf(digest: Bytes): string {
    return `${this.#part}.blob.${hex(digest)}`;
  }
}

const countChanges = (manifests: Manifest[]) => manifests.reduce((sum, { names }) => sum + (names.length || 1), 0);
