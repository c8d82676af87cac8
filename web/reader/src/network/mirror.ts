/** Keeping one part of the catalog up to date. Every reader fetches all of the part, whatever it reads. */

import { Contents, joinBlobs, type Manifest, readHeader } from "../catalog/manifest.ts";
import type { Bytes } from "../protocol/bytes.ts";
import { isSame, type SnapshotId } from "../protocol/messages.ts";
import { decode, Input } from "../protocol/postcard.ts";
import { forked } from "../protocol/refusal.ts";
import type { Progress } from "../types.ts";
import { Copy } from "./copy.ts";
import type { Source } from "./history.ts";
import type { NewestHead } from "./newest.ts";
import type { Store } from "./store.ts";
import { unlessRefused, within } from "./waiting.ts";

/** From further behind than this, a checkpoint may be the shorter way, so that is found out before any log is fetched. */
const NEAR = 256;

/** What is made of the catalog. It begins from a section of a checkpoint, and then follows the manifests. */
export interface Part {
  name: "index" | "listing";
  begin(section: Bytes): void;
  apply(manifest: Manifest): void;
}

/** The way to a snapshot: from a checkpoint, or without one from the snapshot that we had. */
interface Update {
  checkpoint?: { section: Bytes; digests: Bytes[] };
  /** Oldest first. */
  manifests: Manifest[];
}

export class Mirror {
  /** The snapshot that the part is at. */
  id?: SnapshotId;
  readonly copy: Copy;
  readonly #part: Part;
  readonly #newest: NewestHead;
  readonly #onProgress: (progress: Progress) => void;
  #loading?: Promise<void>;
  /** The stored log was long, so the first catching up begins from a newer checkpoint if there is one. */
  #replaces?: number;
  /** Ends when whoever fetches for all is done, or has had its time. */
  #turn?: Promise<unknown>;

  constructor(part: Part, store: Store, newest: NewestHead, onProgress: (progress: Progress) => void) {
    this.#newest = newest;
    this.#part = part;
    this.copy = new Copy(store, part.name);
    this.#onProgress = onProgress;
  }

  /** Reads the device's copy, once. Everything else must wait for this. */
  load(): Promise<void> {
    const load = async () => {
      const section = await this.copy.section();
      if (!section) return;
      const base = this.#begin(section);
      (await this.copy.log(base)).forEach((manifest) => this.#apply(manifest));
      if (this.copy.isLong) this.#replaces = base.number;
    };
    // A copy in another version's format counts as none, and the next download takes its place.
    return (this.#loading ??= load().catch(() => (this.id = undefined)));
  }

  /** Whether reaching this snapshot takes more than a few commits. */
  isFarFrom(target: SnapshotId, few: number): boolean {
    return !this.id || target.number > this.id.number + (this.#replaces === undefined ? few : 0);
  }

  /**
   * Brings the part up to `target`, unless it is already there or beyond. Others who need the same wait for this fetch,
   * but no longer than `patience`: their relays may be quicker.
   */
  async advance(source: Source, target: SnapshotId, patience: number) {
    const isBehind = () => !this.id || this.id.number < target.number;
    while (isBehind() && this.#turn) await this.#turn;
    if (isBehind()) {
      const work = this.#fetch(source, target).then((update) => this.#take(update));
      this.#turn = within(
        patience,
        work.catch(() => {}),
      ).then(() => (this.#turn = undefined));
      await work;
    }
    if (this.id!.number === target.number && !isSame(this.id!, target)) throw forked(target.number);
  }

  /** Takes `manifests`, newest first, if they lead on from the snapshot that the part is at. It fetches nothing. */
  async follow(manifests: Manifest[]) {
    const leadsOn = this.id && manifests.length > 0 && manifests.at(-1)!.parentId.number <= this.id.number;
    if (leadsOn && this.#replaces === undefined) await this.#take({ manifests: manifests.toReversed() });
  }

  /** For a newcomer this takes two round trips: one for the outline, and one for the blobs and the manifests since. */
  async #fetch(source: Source, target: SnapshotId): Promise<Update> {
    const have = this.id;
    const known = have?.number ?? -Infinity;
    const outline = this.isFarFrom(target, NEAR) ? await source.outline(target) : undefined;
    const chain = outline ? [outline.manifest] : await source.manifests(target, known);
    const { checkpoint, earlierCheckpoints } = chain[0];
    const fromLog = async () => ({ manifests: (await source.extend(chain, known)).toReversed() });

    // Servers that themselves began from the checkpoint lack what came before it.
    const canFollow = known >= earlierCheckpoints.third;
    const update = known >= checkpoint.number ? await fromLog() : canFollow && (await unlessRefused(fromLog()));
    // Even a copy that is about to be replaced must be on the way to the target.
    if (update && !isSame(update.manifests[0].parentId, have!)) throw forked(known);
    if (update && (this.#replaces ?? Infinity) >= checkpoint.number) return update;

    const [log, fetched] = await Promise.all([
      source.extend(chain, checkpoint.number),
      this.#fetchSection(source, checkpoint, outline?.contents),
    ]);
    return { checkpoint: fetched, manifests: log.filter(({ number }) => number > checkpoint.number).reverse() };
  }

  async #fetchSection(source: Source, checkpoint: Manifest["checkpoint"], contents?: Contents) {
    contents ??= decode(Contents, (await source.blob(checkpoint.number, checkpoint.contents)).plain);
    const [of, digests] = [this.#part.name, contents[this.#part.name]];
    let done = 0;
    const fetchBlob = async (digest: Bytes) => {
      const { compressed, plain } = await source.blob(checkpoint.number, digest);
      this.copy.keepBlob(digest, compressed);
      return plain;
    };
    this.#onProgress({ of, done, total: digests.length });
    const section = await joinBlobs(digests, async (digest) => {
      const plain = (await this.copy.blob(digest)) ?? (await fetchBlob(digest));
      this.#onProgress({ of, done: ++done, total: digests.length });
      return plain;
    });
    return { section, digests };
  }

  /** Applies as much of an update as is still new. */
  async #take({ checkpoint, manifests }: Update) {
    await this.#newest.checkHistory(manifests, this.#part.name);
    if (this.id && this.id.number >= manifests.at(-1)!.number) return;
    this.#replaces = undefined;
    if (checkpoint) {
      // What we had is dropped only for a history that includes it, as far as the manifests at hand can show.
      const { id } = this;
      const next = manifests.find(({ parentId }) => parentId.number === id?.number);
      if (id && next && !isSame(next.parentId, id)) throw forked(id.number);
      this.#begin(checkpoint.section);
      this.copy.keepCheckpoint(checkpoint.digests);
    }
    const fresh = manifests.filter(({ number }) => number > this.id!.number);
    fresh.forEach((manifest) => this.#apply(manifest));
    this.copy.keepManifests(fresh);
  }

  #begin(section: Bytes): SnapshotId {
    const { id } = readHeader(new Input(section), 0);
    this.#part.begin(section);
    return (this.id = id);
  }

  #apply(manifest: Manifest) {
    if (!isSame(manifest.parentId, this.id!)) throw forked(this.id!.number);
    this.#part.apply(manifest);
    this.id = manifest.id;
  }
}
