/** What the last commits did to each name, so that a document can be shown with the details that it had when it was read. */

import type { Details } from "./types.ts";

/** The commits that came first are forgotten beyond this, which is about 50,000 changed names. */
const MOST_BYTES = 1_500_000;

/** The names that one commit changed, in all collections. */
export interface Commit {
  snapshot: number;
  sealed: Uint8Array;
}

/** A collection's title, or `null` for everybody's. */
type Title = string | null;
/** Gives `undefined` if it lacks the keys. */
type Opener = (commit: Commit, collection: Title) => Change[] | undefined;

interface Change {
  name: string;
  isText: boolean;
  details: Details;
}

/** Which listing something is from. */
export interface ListedAt {
  snapshot: number;
  /** As the listing has it. */
  since?: number;
}

/** A document's details in the listing of some snapshot. */
export interface DetailsAt extends ListedAt {
  details: Details;
}

/** A commit is opened only when it is asked about, after a retrieval. Before one, that would show which collection it is in. */
export class RecentCommits {
  /** By snapshot. `opened` has what became of each changed name. */
  readonly #commits = new Map<number, Commit & { opened?: Map<Title, Map<string, Change>> }>();
  #bytes = 0;
  readonly #open: Opener;
  readonly since: number;

  /** They are of the history that the roster of this version endorsed, or with 0 of one that needed no endorsing. */
  constructor(open: Opener, since = 0) {
    [this.#open, this.since] = [open, since];
  }

  note(commit: Commit) {
    this.#forget(commit.snapshot);
    this.#commits.set(commit.snapshot, commit);
    this.#bytes += commit.sealed.length;
    for (const first of this.#commits.keys()) {
      if (this.#bytes <= MOST_BYTES) break;
      this.#forget(first);
    }
  }

  /** Of a document that is in `snapshot`. It is `undefined` if commits are missing that could have changed them. */
  detailsAt(name: string, snapshot: number, listed?: DetailsAt, collection: Title = null): Details | undefined {
    const source = this.#sourceOf(name, collection, snapshot, listed);
    return source === "listing" ? listed!.details : source?.details;
  }

  /** Whether `name`, which was a long PDF's text in the listing, is that in `snapshot`. It is `undefined` as above. */
  isTextAt(name: string, snapshot: number, listed?: ListedAt, collection: Title = null): boolean | undefined {
    const source = this.#sourceOf(name, collection, snapshot, listed);
    return source === "listing" || source?.isText;
  }

  /** The snapshots after `from`, and up to `to`, that changed a name. It is `undefined` if one of them is missing. */
  writtenBetween(name: string, from: number, to: number, collection: Title = null): number[] | undefined {
    const written = [];
    for (let number = from + 1; number <= to; number++) {
      const changes = this.#changes(number, collection);
      if (!changes) return;
      if (changes.has(name)) written.push(number);
    }
    return written;
  }

  /** What speaks for a name as it is in `snapshot`, if anything does. */
  #sourceOf(name: string, collection: Title, snapshot: number, listed?: ListedAt): Change | "listing" | undefined {
    // A listing from before a librarian was revoked may be a thief's, whatever its number.
    if ((listed?.since ?? 0) !== this.since) listed = undefined;
    const leavesAlone = (number: number) => this.#changes(number, collection)?.has(name) === false;
    // The listing may be newer than the snapshot. It speaks for earlier ones too, back to the name's last change.
    let from = listed?.snapshot ?? Infinity;
    while (from > snapshot && leavesAlone(from)) from--;
    for (let number = snapshot; ; number--) {
      if (number === from) return "listing";
      if (!leavesAlone(number)) return this.#changes(number, collection)?.get(name);
    }
  }

  #changes(snapshot: number, collection: Title): Map<string, Change> | undefined {
    const commit = this.#commits.get(snapshot);
    if (commit && !commit.opened?.has(collection)) {
      const changes = this.#open(commit, collection);
      if (changes) (commit.opened ??= new Map()).set(collection, new Map(changes.map((it) => [it.name, it])));
    }
    return commit?.opened?.get(collection);
  }

  #forget(snapshot: number) {
    this.#bytes -= this.#commits.get(snapshot)?.sealed.length ?? 0;
    this.#commits.delete(snapshot);
  }
}
