/** What the last commits did to each name, so that a document can be shown with the details that it had when it was read. */

import type { Details } from "../types.ts";
import type { Change } from "./listing.ts";
import { detailsOf } from "./names.ts";

/** The commits that came first are forgotten beyond this. */
const MOST_CHANGES = 50_000;

/** A document's details in the listing of some snapshot. */
export interface DetailsAt {
  snapshot: number;
  /** As the listing has it. */
  since?: number;
  details: Details;
}

export class RecentCommits {
  /** By snapshot, each changed name's line of details. */
  readonly #commits = new Map<number, Map<string, string>>();
  #changes = 0;
  readonly #since: number;

  /** They are of the history that the roster of this version endorsed, or with 0 of one that needed no endorsing. */
  constructor(since = 0) {
    this.#since = since;
  }

  note(snapshot: number, changes: Change[]) {
    this.#forget(snapshot);
    const commit = new Map(changes.map(({ name, details }) => [name, details]));
    this.#commits.set(snapshot, commit);
    this.#changes += 1 + commit.size;
    for (const first of this.#commits.keys()) {
      if (this.#changes <= MOST_CHANGES) break;
      this.#forget(first);
    }
  }

  /** Of a document that is in `snapshot`. It is `undefined` if commits are missing that could have changed them. */
  detailsAt(name: string, snapshot: number, listed?: DetailsAt): Details | undefined {
    // A listing from before a librarian was revoked may be a thief's, whatever its number.
    if ((listed?.since ?? 0) !== this.#since) listed = undefined;
    const leavesAlone = (number: number) => this.#commits.get(number)?.has(name) === false;
    // The listing may be newer than the snapshot. It speaks for earlier ones too, back to the name's last change.
    let from = listed?.snapshot ?? Infinity;
    while (from > snapshot && leavesAlone(from)) from--;
    for (let number = snapshot; ; number--) {
      if (number === from) return listed!.details;
      if (leavesAlone(number)) continue;
      const line = this.#commits.get(number)?.get(name);
      return line === undefined ? undefined : detailsOf(line);
    }
  }

  #forget(snapshot: number) {
    this.#changes -= 1 + (this.#commits.get(snapshot)?.size ?? -1);
    this.#commits.delete(snapshot);
  }
}
