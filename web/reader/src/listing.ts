/** Every document's name and details: what listing and searching need, and a retrieval does not. */

import type { Bytes } from "./bytes.ts";
import { ReaderError } from "./error.ts";
import { inModule, useModule, wasm } from "./module.ts";
import { hiddenIfAny } from "./network/waiting.ts";
import type { Caution, Listed } from "./types.ts";

/** So many documents are taken out of WebAssembly at a time. */
const AT_ONCE = 1000;
/** Several times what it takes to open and index a name, and to pass over one. */
const AN_OPENED_NAME_MS = 0.03;
const A_PASSED_NAME_MS = 0.001;
/** A listing counts as having a multiple of this many documents, so that no pause shows its exact length. */
const DOCUMENTS_IN_A_STEP = 4096;

export const inSteps = (documents: number) => Math.ceil(documents / DOCUMENTS_IN_A_STEP) * DOCUMENTS_IN_A_STEP;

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
  /** @internal The collection of the update that it was made by. */
  readonly chosen?: string | null;
  #held: wasm.Listing | (() => wasm.Listing);
  #size?: number;

  private constructor(snapshot: number, since: number, held: unknown, chosen?: string | null) {
    this.chosen = chosen;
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
   * Opens the update. The thread's next call to the library waits as long as the largest collection would need. If it does
   * not open, reading the result throws, and the result still takes the next update.
   */
  updated(update: ListingUpdate): Listing {
    const everybodys = this.everybodysAfter(update);
    const both = hiddenIfAny(everybodys.openingMs(this), () => everybodys.withChosen());
    everybodys.free();
    return both;
  }

  /** @internal The part of that which takes every device as long. */
  everybodysAfter({ snapshot, since, bytes, module, collection }: ListingUpdate): Listing {
    useModule(module);
    const held = inModule(() => this.#built().updated(bytes));
    return new Listing(snapshot, since, held, collection);
  }

  /** @internal The rest. */
  withChosen(): Listing {
    const held = inModule(() => this.#built().withChosen());
    return new Listing(this.snapshot, this.since, held, this.chosen);
  }

  /** @internal The pause in which any collection is opened and indexed beside these, or brought up from the `earlier`. */
  openingMs(earlier = Listing.empty): number {
    const [most, changed] = Array.from(this.#built().mostNames(), inSteps);
    const opened = earlier.chosen === this.chosen ? changed : most;
    return most && AN_OPENED_NAME_MS * opened + A_PASSED_NAME_MS * (most + inSteps(this.#built().size()));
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
