/**
 * When a request may leave. The client decides what to send, and two rules here hold it back in a page's way:
 *
 * - Nothing leaves during a [quiet](./quiet.ts). While that holds an operation up, the client's clock stands still.
 * - What nobody waits for leaves at the ticks of a clock, so a relay cannot choose a moment for it by when it replies.
 */

import { NEWS_PAUSE_MS } from "../limits.ts";
import { wasm } from "../module.ts";
import { Quiet } from "./quiet.ts";
import { now, roughly, sleep, sleepOrWake } from "./waiting.ts";

/** The client makes these at ticks of its own. */
const AT_TICKS = ["GetNews", "Prepare"];

export class Pace {
  readonly quiet: Quiet;
  #operations = 0;
  #hold?: wasm.ClockHold;
  #holdTimer?: ReturnType<typeof setTimeout>;
  #nextTick = now();
  #waiting = new Set<() => void>();

  constructor(quietMs: number) {
    this.quiet = new Quiet(quietMs, () => this.#holdClock());
  }

  /** Whether somebody is waiting for the library. */
  get isAwaited(): boolean {
    return this.#operations > 0;
  }

  /** Runs something that the caller or its `keepCurrent` has asked for. */
  async awaiting<T>(operation: () => Promise<T>): Promise<T> {
    this.#operations++;
    this.#holdClock();
    for (const wake of this.#waiting) wake();
    try {
      return await operation();
    } finally {
      this.#operations--;
      this.#holdClock();
    }
  }

  /** Resolves when a request of this kind may leave. */
  async turnOf(kind: string) {
    // A busy processor makes timers late, and the lot hides by how much.
    if (AT_TICKS.includes(kind)) await sleep(roughly(NEWS_PAUSE_MS / 2) - (3 * NEWS_PAUSE_MS) / 8);
    else if (!this.isAwaited) await this.#tick();
    await this.quiet.pass();
  }

  #tick(): Promise<void> {
    while (this.#nextTick <= now()) this.#nextTick += roughly(NEWS_PAUSE_MS);
    return sleepOrWake(this.#nextTick - now(), this.#waiting);
  }

  #holdClock() {
    clearTimeout(this.#holdTimer);
    const left = this.isAwaited ? this.quiet.until - now() : 0;
    if (left > 0) {
      this.#hold ??= new wasm.ClockHold();
      this.#holdTimer = setTimeout(() => this.#holdClock(), left);
    } else {
      this.#hold?.free();
      this.#hold = undefined;
    }
  }
}
