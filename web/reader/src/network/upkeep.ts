/**
 * Keeps the catalog and the status current, by the clock. It runs in the network half's worker and never waits for the
 * caller, so nothing that the caller's thread does with a document can delay or stop it.
 */

import { type Problem, problemOf } from "../error.ts";
import type { LibraryStatus } from "../types.ts";
import { now, roughly, sleep, sleepOrWake } from "./waiting.ts";

/** Until there is a listing nothing can be searched, so the first one is tried for more often. */
const FIRST_LISTING_RETRY_MS = 5000;
/** So that a page does not go on reporting an outage long after its end. */
const OUTAGE_RETRY_MS = 30_000;

/** What was found. After a listing with no problem, `updateListing({ stored: true })` has the changes. */
export type Check = { of: "listing"; problem?: Problem } | { of: "status"; status?: LibraryStatus; problem?: Problem };

export interface Chores {
  hasListing(): Promise<boolean>;
  refreshListing(): Promise<unknown>;
  refreshIndex(): Promise<unknown>;
  status(): Promise<LibraryStatus>;
}

export class Upkeep {
  readonly #chores: Chores;
  readonly #tell: (check: Check) => void;
  #isHeld = false;
  #round?: Promise<unknown>;
  #nextRound = Infinity;
  readonly #sleeping = new Set<() => void>();

  constructor(chores: Chores, tell: (check: Check) => void) {
    this.#chores = chores;
    this.#tell = tell;
  }

  async run(everyMs: number): Promise<never> {
    for (;;) {
      while (this.#isHeld) await sleep(roughly(Math.min(OUTAGE_RETRY_MS, everyMs)));
      let wait = (await (this.#round = this.#checkAll())) ? everyMs : OUTAGE_RETRY_MS;
      if (!(await this.#chores.hasListing())) wait = FIRST_LISTING_RETRY_MS;
      this.#nextRound = now() + roughly(Math.min(wait, everyMs));
      while (now() < this.#nextRound) await sleepOrWake(this.#nextRound - now(), this.#sleeping);
    }
  }

  noteOutage() {
    this.#nextRound = Math.min(this.#nextRound, now() + roughly(OUTAGE_RETRY_MS));
    for (const wake of this.#sleeping) wake();
  }

  /** While it is held the clock starts nothing. Resolves once what it had started is over. */
  async hold(isHeld: boolean) {
    this.#isHeld = isHeld;
    await this.#round;
  }

  /** Returns whether all is well. */
  async #checkAll(): Promise<boolean> {
    const isFirstVisit = !(await this.#chores.hasListing());
    const listing = this.checkListing();
    // On a first visit the index, which only retrievals need, leaves the line to the listing.
    const index = (isFirstVisit ? listing : Promise.resolve()).then(() => this.#chores.refreshIndex());
    const [isCurrent, isAnswering] = await Promise.all([listing, this.#checkStatus(), index.catch(() => {})]);
    return isCurrent && isAnswering;
  }

  /** Returns whether the listing is now current. */
  async checkListing(): Promise<boolean> {
    const problem = await this.#chores.refreshListing().then(() => undefined, problemOf);
    this.#tell({ of: "listing", problem });
    return !problem;
  }

  /** Returns whether the library can answer. */
  async #checkStatus(): Promise<boolean> {
    try {
      const status = await this.#chores.status();
      this.#tell({ of: "status", status });
      return status.sharesUp >= status.sharesNeeded;
    } catch (error) {
      this.#tell({ of: "status", problem: problemOf(error) });
      return false;
    }
  }
}
