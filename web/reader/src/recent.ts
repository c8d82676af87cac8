/** What the last commits did to each name, so that a document can be shown with the details that it had when it was read. */

import type { Details } from "./types.ts";

/** The commits that came first are forgotten beyond this. */
const MOST_CHANGES = 50_000;

/** What one commit did to each document that it touched. */
export interface Commit {
  snapshot: number;
  changes: Change[];
  /** The same for the collection that is chosen. */
  inCollection?: Change[];
}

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

export class RecentCommits {
  /** By snapshot, what became of each changed name. */
  readonly #commits = new Map<number, Map<string, Change>>();
  #changes = 0;
  readonly since: number;

  /** They are of the history that the roster of this version endorsed, or with 0 of one that needed no endorsing. */
  constructor(since = 0) {
    this.since = since;
  }

  note({ snapshot, changes }: Commit) {
    this.#forget(snapshot);
    const commit = new Map(changes.map((change) => [change.name, change]));
    this.#commits.set(snapshot, commit);
    this.#changes += 1 + commit.size;
    for (const first of this.#commits.keys()) {
      if (this.#changes <= MOST_CHANGES) break;
      this.#forget(first);
    }
  }

  /** Of a document that is in `snapshot`. It is `undefined` if commits are missing that could have changed them. */
  detailsAt(name: string, snapshot: number, listed?: DetailsAt): Details | undefined {
    const source = this.#sourceOf(name, snapshot, listed);
    return source === "listing" ? listed!.details : source?.details;
  }

  /** Whether `name`, which was a long PDF's text in the listing, is that in `snapshot`. It is `undefined` as above. */
  isTextAt(name: string, snapshot: number, listed?: ListedAt): boolean | undefined {
    const source = this.#sourceOf(name, snapshot, listed);
    return source === "listing" || source?.isText;
  }

  /** What speaks for a name as it is in `snapshot`, if anything does. */
  #sourceOf(name: string, snapshot: number, listed?: ListedAt): Change | "listing" | undefined {
    // A listing from before a librarian was revoked may be a thief's, whatever its number.
    if ((listed?.since ?? 0) !== this.since) listed = undefined;
    const leavesAlone = (number: number) => this.#commits.get(number)?.has(name) === false;
    // The listing may be newer than the snapshot. It speaks for earlier ones too, back to the name's last change.
    let from = listed?.snapshot ?? Infinity;
    while (from > snapshot && leavesAlone(from)) from--;
    for (let number = snapshot; ; number--) {
      if (number === from) return "listing";
      if (!leavesAlone(number)) return this.#commits.get(number)?.get(name);
    }
  }

  #forget(snapshot: number) {
    this.#changes -= 1 + (this.#commits.get(snapshot)?.size ?? -1);
    this.#commits.delete(snapshot);
  }
}
