/** Telling a slow line from a slow relay, by whether bytes keep coming. It goes by their number alone, which no name decides. */

import { LARGE_CALL_MS, LONGEST_OVERRUN_MS, SLOWEST_LINE } from "../limits.ts";
import type { Traffic } from "./front.ts";
import { now } from "./waiting.ts";

/** The deadline waits for only so long, and the rest of that is kept for another relay. */
const MOST_EXCUSED_MS = (LONGEST_OVERRUN_MS * 2) / 3;

/** What has come in during one operation. */
export class Line {
  readonly #traffic: Traffic;
  #looked: { at: number; received: number };
  /** The bytes that have been taken for folds, and how long they have filled the line. */
  #counted = 0;
  #filledMs = 0;

  constructor(traffic: Traffic) {
    this.#traffic = traffic;
    this.#looked = { at: now(), received: traffic.received };
  }

  get hasBeenFilled(): boolean {
    return this.#filledMs > 0;
  }

  /** How far the line puts off the deadline. On a quick one too, a reply falls between two looks. */
  get delayMs(): number {
    return Math.max(0, this.#filledMs - 2 * LARGE_CALL_MS);
  }

  /** If a look is due, gives how much of the time since the last one is put down to folds, of which `due` bytes are awaited. */
  look(due: number): number {
    const [span, bytes] = [now() - this.#looked.at, this.#traffic.received - this.#looked.received];
    if (span < LARGE_CALL_MS) return 0;
    this.#looked = { at: now(), received: this.#traffic.received };
    // Some more are allowed for, since pins share the line.
    const isFull = this.#counted + bytes <= 1.25 * due && bytes >= (SLOWEST_LINE * span) / 1000;
    if (isFull || this.#filledMs > 0) this.#counted += bytes;
    if (!isFull) return 0;
    const excused = Math.max(0, Math.min(span, MOST_EXCUSED_MS - this.#filledMs));
    this.#filledMs += span;
    return excused;
  }
}
