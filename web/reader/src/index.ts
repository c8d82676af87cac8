/** A reader of a Lanternfold library, for a page. These are the declarations; the code follows. */

import type * as T from "./types.ts";

export * from "./error.ts";
export type * from "./types.ts";

/** Reads `config.json`, and makes its `via` absolute. */
export declare function loadConfig(url: string | URL): Promise<T.Config>;

/** Who the reader is. A session that came from the provider renews itself on a timer. */
export declare class Session {
  /**
   * The session of this tab, if there is one: that of `config.via`, of a `#key=…` fragment, of the provider's redirect,
   * or one kept from before a reload. Takes what it used out of the address. Throws if the provider refused.
   */
  static resume(config: T.Config): Promise<Session | undefined>;
  /** Leaves the page for the provider's. The present fragment is put back by `resume`. */
  static signIn(config: T.Config): Promise<void>;
  readonly role: T.Role;
  /** The person's name, if the provider gave one. */
  readonly person: string | undefined;
  /** Forgets the key and the tokens. */
  signOut(): Promise<void>;
}

export interface Options {
  config: T.Config;
  session: Session;
  /** Starts `@lanternfold/reader/worker`, for a program that bundles it under a name of its own. */
  worker?: () => Worker;
  onProgress?: (progress: T.Progress) => void;
}

export declare class Reader {
  /** Starts the network half. Sends nothing yet. */
  static open(options: Options): Promise<Reader>;
  readonly about: T.About;
  readonly canWrite: boolean;
  /** Retrieves a document. Never retry, prefetch or skip a call because of what an earlier one brought. */
  get(name: string, options?: { slots?: T.Slots }): Promise<T.Retrieved>;
  /** Brings the index, which is all that `get` needs, up to the newest snapshot. Call it early to speed the first `get`. */
  refresh(): Promise<number>;
  /**
   * The newest listing, as plain data that can be posted to a worker. The first update of a reader holds the whole
   * listing, and later ones only what has changed, so every one must be given to `Listing.updated`, in order.
   * With `stored`, it sends nothing and gives what the device has kept, or `undefined`.
   */
  updateListing(options?: { stored?: boolean }): Promise<ListingUpdate | undefined>;
  status(): Promise<T.LibraryStatus>;
  put(name: string, bytes: Uint8Array, options?: T.PutOptions): Promise<T.Receipt>;
  delete(name: string): Promise<T.Receipt>;
  close(): void;
}

/** Opaque, but fit for `postMessage(update, update.transfer)`. */
export interface ListingUpdate {
  snapshot: number;
  transfer: ArrayBuffer[];
}

/** Every document's name and details at one snapshot: a large table that seldom changes, and the changes since. */
export declare class Listing implements Iterable<T.Listed> {
  static readonly empty: Listing;
  readonly snapshot: number;
  /** How many documents there are. */
  readonly size: number;
  /** The same object from one listing to the next, until a whole listing is fetched again. */
  readonly table: Table;
  /** What differs from the table, with `undefined` for a name that is gone. */
  readonly changes: ReadonlyMap<string, T.Listed | undefined>;
  /** Takes a few tenths of a second at 400,000 names if the update is a whole listing. */
  updated(update: ListingUpdate): Listing;
  get(name: string): T.Listed | undefined;
  /** In the order of the names' UTF-8 bytes. */
  startingAt(first: string): Generator<T.Listed>;
  [Symbol.iterator](): Generator<T.Listed>;
}

/** Documents in name order, without an object for each. The hidden parts of long documents have no rows. */
export declare class Table {
  readonly size: number;
  /** UTF-8: each row's name, and then its details as `title ⇥ date ⇥ docket ⇥ court ⇥ citation ⇥ citation…`. */
  readonly text: Uint8Array;
  /** Row r's name is `text[bounds[2r]..bounds[2r+1]]`, and its details run on to `bounds[2r+2]`. */
  readonly bounds: Uint32Array;
  name(row: number): string;
  isText(row: number): boolean;
  at(row: number): T.Listed;
  /** The first row whose name is not before this one. */
  position(name: string): number;
}
