/**
 * Which relays a reader uses, and what it remembers of each.
 *
 * A relay that returns well-formed rubbish cannot be told from an honest one here, since this half never learns how
 * decoding went. So a reader takes a few relays in turn: one of them can spoil only its own turns, and a person who
 * tries again gets another.
 */

import {
  ATTEMPT_LATE_MS,
  FIRST_PATIENCE_MS,
  IN_TURN,
  LONGEST_UNSERVED_MS,
  MOST_UNSERVED,
  QUICK_CALL_MS,
  SLOW_MS,
} from "../limits.ts";
import type { Front } from "./front.ts";
import { now } from "./waiting.ts";

/** A relay that fails is passed over for the first of these, and each further time in a row for the next. */
const PASSED_OVER_MS = [2000, 8000, 30_000, 120_000];

class History {
  /** How long its last retrieval took, or had taken when it was dropped. */
  wait?: number;
  passedOver?: { until: number; times: number };
  /** Retrievals in a row that it turned away or held to the end. */
  unserved?: { count: number; since: number };

  get isPassedOver(): boolean {
    return this.passedOver !== undefined && now() < this.passedOver.until;
  }

  get servesNothing(): boolean {
    const { unserved } = this;
    return unserved !== undefined && unserved.count >= MOST_UNSERVED && now() - unserved.since >= LONGEST_UNSERVED_MS;
  }

  passOver() {
    if (this.isPassedOver) return;
    const times = Math.min((this.passedOver?.times ?? -1) + 1, PASSED_OVER_MS.length - 1);
    this.passedOver = { until: now() + PASSED_OVER_MS[times], times };
  }
}

export class Relays {
  readonly #home: number;
  readonly #listed: () => Front[];
  readonly #histories = new WeakMap<Front, History>();
  #turns = 0;
  /** Falls to a quicker pin at once and rises slowly, so it follows the reader's link rather than a relay's queue. */
  #quickPin?: number;

  /** `home` decides which relay comes first. `listed` gives those of the newest roster. */
  constructor(home: number, listed: () => Front[]) {
    this.#home = home;
    this.#listed = listed;
  }

  /** The turn of the next retrieval. */
  get turn(): number {
    return this.#turns;
  }

  takeTurn(): number {
    return this.#turns++;
  }

  isListed(relay: Front): boolean {
    return this.#listed().includes(relay);
  }

  /** Every relay, in the order in which to try them at this turn. */
  inOrder(turn: number): Front[] {
    const listed = this.#listed();
    const all = listed.map((_, rank) => listed[this.#position(rank, listed.length)]);
    const sound = all.filter((relay) => !this.#of(relay).isPassedOver);
    const inTurn = sound.slice(0, IN_TURN).map((_, at, few) => few[(at + turn) % few.length]);
    return [...new Set([...inTurn, ...sound, ...all])];
  }

  /** The best two besides `relay`. */
  others(relay: Front): Front[] {
    return this.inOrder(0)
      .filter((other) => other !== relay)
      .slice(0, IN_TURN - 1);
  }

  /** How long a pin may take before another relay is asked too. */
  get patience(): number {
    if (this.#quickPin === undefined) return FIRST_PATIENCE_MS;
    return Math.min(2 * this.#quickPin + QUICK_CALL_MS, ATTEMPT_LATE_MS);
  }

  notePin(took: number) {
    this.#quickPin = Math.min(took, ((this.#quickPin ?? took) * 15 + took) / 16);
  }

  /** The relay returned something of the right shape. */
  noteServed(relay: Front, took: number) {
    const history = this.#of(relay);
    history.unserved = undefined;
    if (!this.noteWait(relay, took)) history.passedOver = undefined;
  }

  /** The relay said that it was full, or had not finished when the retrieval ended. */
  noteUnserved(relay: Front) {
    const history = this.#of(relay);
    (history.unserved ??= { count: 0, since: now() }).count++;
    if (history.servesNothing) history.passOver();
  }

  /** The relay broke, fell silent, or said something that an honest relay in good order does not. */
  noteFault(relay: Front) {
    this.#of(relay).passOver();
  }

  /** Passes the relay over if a wait of at least this long makes it slow, and returns whether it does. */
  noteWait(relay: Front, wait: number): boolean {
    const others = this.#listed().filter((other) => other !== relay && !this.#of(other).isPassedOver);
    const waits = others.flatMap((other) => this.#of(other).wait ?? []);
    const isSlow = wait > SLOW_MS && waits.length > 0 && wait > 3 * Math.max(...waits);
    this.#of(relay).wait = wait;
    if (isSlow) this.#of(relay).passOver();
    return isSlow;
  }

  servesNothing(relay: Front): boolean {
    return this.#of(relay).servesNothing;
  }

  /**
   * The rest of `home` decides which comes second, so the readers of a failing relay do not all go to its neighbour.
   * The later ones lie far apart, because relays that are listed together often stand together and use the same replicas.
   */
  #position(rank: number, count: number): number {
    const step = rank === 0 ? 0 : 1 + ((Math.floor(this.#home / count) + rank * stride(count - 1)) % (count - 1));
    return (this.#home + step) % count;
  }

  #of(relay: Front): History {
    if (!this.#histories.has(relay)) this.#histories.set(relay, new History());
    return this.#histories.get(relay)!;
  }
}

/** A step that visits each of `count` places in a circle once, and spreads any few successive visits evenly. */
function stride(count: number): number {
  const commonFactor = (a: number, b: number): number => (b === 0 ? a : commonFactor(b, a % b));
  let step = Math.max(1, Math.floor((count * 3) / 8));
  while (commonFactor(count, step) !== 1) step++;
  return step;
}
