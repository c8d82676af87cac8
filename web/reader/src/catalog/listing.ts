/** Every document's name and details: what listing and searching need, and a retrieval does not. */

import { type Bytes, discardPosted, utf8 } from "../protocol/bytes.ts";
import type { Listed } from "../types.ts";
import type { Manifest } from "./manifest.ts";
import { detailsOf, PART_MARK } from "./names.ts";
import { compareBytes, Table, type TableData } from "./table.ts";

/** What leads from one listing to the next. It is plain data, fit for `postMessage(update, update.transfer)`. */
export interface ListingUpdate {
  snapshot: number;
  transfer: ArrayBuffer[];
  /** @internal */
  since?: number;
  /** @internal A checkpoint's listing, which replaces all that came before. */
  section?: Bytes;
  /** @internal */
  changes: Change[];
}

/** A listing as plain data, which a program may keep for its next start with the same version of this package. */
export interface ListingData {
  snapshot: number;
  since: number;
  table: TableData;
  changes: ReadonlyMap<string, Listed | undefined>;
  size: number;
}

/** A name as a manifest has it, which may be that of a part. Without an entry it is gone. */
export interface Change {
  name: string;
  entry?: { length: number; isText: boolean };
  details: string;
}

/** Those of documents come before those of their parts. */
export function changesOf({ names, details }: Manifest): Change[] {
  const changes = names.map(({ name, entry }, at) => ({ name, entry, details: details[at] ?? "" }));
  // Names that are not documents' begin with a control character.
  return changes
    .filter(({ name }) => name >= " ")
    .sort((a, b) => Number(a.name.includes(PART_MARK)) - Number(b.name.includes(PART_MARK)));
}

/** The documents at one snapshot: a large table that seldom changes, and the changes since. It never changes itself. */
export class Listing implements Iterable<Listed> {
  static readonly empty: Listing = new Listing(0, 0, new Table(), new Map(), 0);

  readonly snapshot: number;
  /** It rises when a librarian is revoked, after which a number may be that of another snapshot. */
  readonly since: number;
  /** The same object from one listing to the next, until a whole listing is fetched again. */
  readonly table: Table;
  /** What differs from the table, with `undefined` for a name that is gone. */
  readonly changes: ReadonlyMap<string, Listed | undefined>;
  /** How many documents there are. */
  readonly size: number;
  #changedInOrder?: { name: string; bytes: Bytes }[];

  private constructor(snapshot: number, since: number, table: Table, changes: Listing["changes"], size: number) {
    this.snapshot = snapshot;
    this.since = since;
    this.table = table;
    this.changes = changes;
    this.size = size;
  }

  /** A listing from its `data`. It is quicker than the first update, which must still be applied when it comes. */
  static from({ snapshot, since, table, changes, size }: ListingData): Listing {
    return new Listing(snapshot, since, new Table(table), changes, size);
  }

  get data(): ListingData {
    const { snapshot, since, table, changes, size } = this;
    return { snapshot, since, table: table.data, changes, size };
  }

  /** An update can be used once. If it is a whole listing, this takes a few tenths of a second at 400,000 names. */
  updated(update: ListingUpdate): Listing {
    const table = update.section ? this.table.replacedBy(update.section) : this.table;
    if (update.section) discardPosted(update.section);
    const changes = new Map(update.section ? [] : this.changes);
    let size = update.section ? table.size : this.size;
    for (const { name: stored, entry, details } of update.changes) {
      const [name, part] = stored.split(PART_MARK);
      const old = find(table, changes, name);
      if (part === undefined) {
        const [parts, bytes] = [old?.parts ?? 1, entry?.length ?? 0];
        changes.set(name, entry && { name, bytes, parts, isText: entry.isText, details: detailsOf(details) });
        size += Number(entry !== undefined) - Number(old !== undefined);
      } else if (old) {
        const number = parseInt(part, 16);
        changes.set(name, { ...old, parts: entry ? Math.max(old.parts, number + 1) : Math.min(old.parts, number) });
      }
    }
    return new Listing(update.snapshot, update.since ?? 0, table, changes, size);
  }

  get(name: string): Listed | undefined {
    return find(this.table, this.changes, name);
  }

  /** The documents whose names are `first` or come after it, in the order of the names' UTF-8 bytes. */
  *startingAt(first: string): Generator<Listed> {
    const { table, changes } = this;
    this.#changedInOrder ??= Array.from(changes.keys(), (name) => ({ name, bytes: utf8(name) })).sort((a, b) =>
      compareBytes(a.bytes, b.bytes),
    );
    const from = utf8(first);
    let row = table.position(first);
    for (const { name, bytes } of this.#changedInOrder) {
      if (compareBytes(bytes, from) < 0) continue;
      for (const until = table.position(name); row < until; row++) yield table.at(row);
      if (row < table.size && table.name(row) === name) row++;
      const changed = changes.get(name);
      if (changed) yield changed;
    }
    for (; row < table.size; row++) yield table.at(row);
  }

  [Symbol.iterator](): Generator<Listed> {
    return this.startingAt("");
  }
}

function find(table: Table, changes: Listing["changes"], name: string): Listed | undefined {
  if (changes.has(name)) return changes.get(name);
  const row = table.position(name);
  return row < table.size && table.name(row) === name ? table.at(row) : undefined;
}
