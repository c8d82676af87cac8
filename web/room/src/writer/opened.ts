/**
 * The versions that a writer has opened or saved, and may be working on. A colleague's later one must not be replaced or
 * deleted without a word.
 *
 * Nothing that is sent or stored tells which documents those are. In this visit they are in memory, and are compared on the
 * device. Of other visits only the number of a snapshot is kept, and it goes with a change of any document.
 */

import type { Library } from "../library.ts";
import type { Opened } from "../opening.ts";
import { type Place, type Version, keyOf } from "../search/index.ts";

/** A saved copy outlasts its tab. So long it is taken to be in work. */
const SAVED_FOR_MS = 7 * 86_400_000;
const PREFIX = "lanternfold opened ";

export class OpenedVersions {
  #library: Library;
  /** `null` if it can only have been in another visit, and has changed since. */
  #last = new Map<string, (Omit<Opened, keyof Place> & { isOnlyOffered?: boolean }) | null>();
  /** The snapshots of this person's changes at each place, and whether other visits no longer count there. */
  #own = new Map<string, { snapshots: number[]; isSettled: boolean }>();
  /** Where she has last offered bytes that were there already, and at which snapshot. The librarian knows that too. */
  #offered = new Map<string, number>();
  /** The keys that this visit has stored. */
  #kept = new Map<Storage, string>();

  constructor(library: Library) {
    this.#library = library;
  }

  /** For every retrieval, or a later change would tell the librarian whether one had found something to show. */
  noteAsked() {
    withStorage(() => this.#keep(sessionStorage, this.#library.fetchedAt));
  }

  note(opened: Opened, isSaved: boolean) {
    this.#last.set(keyOf(opened), opened);
    // No later start of `lanternfold open` could find or remove what outlasts the tab.
    if (isSaved && !this.#library.overview.command) withStorage(() => this.#keep(localStorage, opened.snapshot));
  }

  noteOwn(place: Place, snapshot: number, isOfBytes: boolean, isRepeat: boolean) {
    const { snapshots = [], isSettled = false } = this.#own.get(keyOf(place)) ?? {};
    this.#own.set(keyOf(place), { snapshots: [...snapshots, snapshot], isSettled: isSettled || isOfBytes });
    // She may go on editing the file that she has just stored, wherever her copy came from.
    const isOnlyOffered = isRepeat && !this.#last.has(keyOf(place));
    if (isOfBytes) this.#last.set(keyOf(place), { snapshot, isText: false, isOnlyOffered });
    if (isOfBytes && isRepeat) this.#offered.set(keyOf(place), snapshot);
    else if (isOfBytes) this.#offered.delete(keyOf(place));
  }

  /** The library has refused a change, perhaps for the snapshot of `asOfOtherVisits`. From now on this visit decides. */
  noteRefused(place: Place, isOfOtherVisit: boolean) {
    this.#own.set(keyOf(place), { snapshots: this.#own.get(keyOf(place))?.snapshots ?? [], isSettled: true });
    this.#offered.delete(keyOf(place));
    if (isOfOtherVisit && !this.#last.has(keyOf(place))) this.#last.set(keyOf(place), null);
  }

  /** Whether this version may have a colleague's work that the person's copy lacks. It sends nothing. */
  isBehind(held: Version): boolean {
    const opened = this.#last.get(keyOf(held));
    if (!opened) return opened === null;
    if (opened.hash !== undefined) {
      const print = opened.isText ? held.text_fingerprint : held.fingerprint;
      if (print && !held.outdated) return !opened.hash.startsWith(print);
    }
    const own = this.#own.get(keyOf(held))?.snapshots ?? [];
    const written = this.#library.writtenBetween(held, opened.snapshot, held.snapshot);
    // After an offer, the librarian is left to judge the commits that the page has not taken in.
    return written?.some((at) => !own.includes(at)) ?? !opened.isOnlyOffered;
  }

  /** This version, as of the earliest snapshot at which another visit may have taken a copy, if that is earlier. */
  asOfOtherVisits(held: Version): Version {
    if (this.#own.get(keyOf(held))?.isSettled) return held;
    const others = (storage: Storage) =>
      keysIn(storage).flatMap((key) => (key === this.#kept.get(storage) ? [] : Number(storage.getItem(key))));
    const snapshot = Math.min(...(withStorage(() => [sessionStorage, localStorage].flatMap(others)) ?? []));
    return snapshot < held.snapshot ? { ...held, snapshot } : held;
  }

  /** This version, as of her offer of bytes that were there already, if the page cannot tell what has been written since. */
  asOfHerOffer(held: Version): Version {
    const snapshot = this.#offered.get(keyOf(held)) ?? Infinity;
    const isInDoubt = snapshot < held.snapshot && !this.#library.writtenBetween(held, snapshot, held.snapshot);
    return isInDoubt ? { ...held, snapshot } : held;
  }

  #keep(storage: Storage, snapshot: number) {
    if (!this.#library.canWrite) return;
    if (!this.#kept.has(storage)) this.#kept.set(storage, PREFIX + Date.now());
    const key = this.#kept.get(storage)!;
    storage.setItem(key, `${Math.min(snapshot, Number(storage.getItem(key) ?? Infinity))}`);
  }
}

/** It removes those that are too old. */
function keysIn(storage: Storage): string[] {
  const keys = () => Object.keys(storage).filter((key) => key.startsWith(PREFIX));
  for (const key of keys()) if (Date.now() - Number(key.slice(PREFIX.length)) > SAVED_FOR_MS) storage.removeItem(key);
  return keys();
}

/** A browser may allow none. */
export function withStorage<T>(work: () => T): T | undefined {
  try {
    return work();
  } catch {
    return undefined;
  }
}
