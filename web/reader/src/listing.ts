/** Every document's name and details: what listing and searching need, and a retrieval does not. */

import type { Bytes } from "./bytes.ts";
import { ReaderError } from "./error.ts";
import { inModule, useModule, wasm } from "./module.ts";
import type { Caution, Listed } from "./types.ts";

/** So many documents are taken out of WebAssembly at a time. */
const AT_ONCE = 1000;

/** What leads from one listing to the next. It is fit for `postMessage(update, update.transfer)`. */
export interface ListingUpdate {
  snapshot: number;
  /** The title of the collection whose documents it lists beside everybody's. */
  collection: string | null;
  /** What a program has kept of a snapshot before this one may have a purged title. */
  lastPurge: number;
  transfer: ArrayBuffer[];
  /** @internal */
  since: number;
  /** @internal */
  bytes: Bytes;
  /** @internal For a worker that has no instance yet. */
  module: WebAssembly.Module;
}

/** A listing as plain data, which a program may keep for its next start with the same version of this package. */
export interface ListingData {
  snapshot: number;
  since: number;
  bytes: Uint8Array;
}

/** The documents at one snapshot. It never changes, and shares most of its memory with the one that it was made from. */
export class Listing implements Iterable<Listed> {
  static readonly empty: Listing = new Listing(0, 0, () => new wasm.Listing());

  readonly snapshot: number;
  /** It rises when the tenant sets a part of the history aside, after which a number may be that of another snapshot. */
  readonly since: number;
  #held: wasm.Listing | (() => wasm.Listing);
  #size?: number;

  private constructor(snapshot: number, since: number, held: unknown) {
    [this.snapshot, this.since, this.#held] = [snapshot, since, held as wasm.Listing];
  }

  /** A listing from its `data`. It is quicker than the first update, which must still be applied when it comes. */
  static from({ snapshot, since, bytes }: ListingData): Listing {
    return new Listing(snapshot, since, () => wasm.Listing.kept(bytes));
  }

  /** @internal */
  get held(): wasm.Listing {
    const problem = this.#built().problem();
    if (problem) throw new ReaderError("unavailable", problem);
    return this.#built();
  }

  #built(): wasm.Listing {
    return typeof this.#held === "function" ? (this.#held = inModule(this.#held)) : this.#held;
  }

  /** @internal A collector does not know how much memory hangs on it. */
  free() {
    if (this !== Listing.empty) this.#built().free();
  }

  get data(): ListingData {
    return { snapshot: this.snapshot, since: this.since, bytes: this.held.whole() };
  }

  /** How many documents there are. */
  get size(): number {
    return (this.#size ??= this === Listing.empty ? 0 : this.held.size());
  }

  /**
   * Opens the update, which takes longer for a larger collection. So let nothing that is sent wait for it. If it does not
   * open, reading the result throws, and the result still takes the next update.
   */
  updated({ snapshot, since, bytes, module }: ListingUpdate): Listing {
    useModule(module);
    const held = inModule(() => this.#built().updated(bytes));
    return new Listing(snapshot, since, held);
  }

  /** @internal The documents of one collection alone, at the same snapshot. */
  within(collection: string | null): Listing {
    return new Listing(
      this.snapshot,
      this.since,
      inModule(() => this.held.within(collection)),
    );
  }

  /** Of two with one name it gives the chosen collection's, unless `isEverybodys`. */
  get(name: string, isEverybodys = false): Listed | undefined {
    return this === Listing.empty ? undefined : this.held.get(name, isEverybodys);
  }

  /** The caution for a long PDF whose text was not stored, since somebody had uploaded a document of that name. */
  displacedText(name: string): Caution | undefined {
    return this === Listing.empty ? undefined : inModule(() => this.held.displacedText(name));
  }

  /** The documents whose names are `first` or come after it, in the order of the names' UTF-8 bytes. */
  *startingAt(first: string): Generator<Listed> {
    for (let next = this === Listing.empty ? undefined : first; next !== undefined;) {
      const page: Listed[] = this.held.page(next, AT_ONCE + 1);
      next = page[AT_ONCE]?.name;
      yield* page.filter(({ name }) => name !== next);
    }
  }

  [Symbol.iterator](): Generator<Listed> {
    return this.startingAt("");
  }
}
