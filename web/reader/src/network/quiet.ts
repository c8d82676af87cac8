/**
 * Keeps sending and drawing apart. They share no thread, but they share the processors. A relay that holds a reply
 * back until a document is being drawn, and times the request that follows, can tell a PDF from a text.
 *
 * So once a document's answers have come, no tab of this origin sends anything for a while. The length of that while
 * is chosen beforehand. Waiting for the drawing to end would tell the relay exactly how long it took.
 */

import { now, roughly, sleepOrWake } from "./waiting.ts";

export class Quiet {
  readonly #ms: number;
  readonly #onChange: () => void;
  readonly #otherTabs?: BroadcastChannel;
  /** Until when this tab may be drawing, and until when another may. */
  #own = -Infinity;
  #others = -Infinity;
  readonly #waiting = new Set<() => void>();

  /** `ms` is how long a document is given to be drawn. With 0, nothing is ever held back. */
  constructor(ms: number, onChange: () => void) {
    [this.#ms, this.#onChange] = [ms, onChange];
    if (ms === 0) return;
    this.#otherTabs = new BroadcastChannel("lanternfold drawing");
    this.#otherTabs.onmessage = () => {
      this.#others = Math.max(this.#others, now() + roughly(ms));
      onChange();
    };
  }

  /** When the latest quiet ends, or ended. */
  get until(): number {
    return Math.max(this.#own, this.#others);
  }

  /**
   * Keeps the quiet while `opening` runs, and for the whole length after it, as long as the document `willBeDrawn`. A
   * relay chooses how many sums there are to unmask, and could otherwise use the quiet up before the drawing begins.
   */
  async around(opening: () => Promise<void>, willBeDrawn: () => boolean) {
    if (this.#ms === 0) return opening();
    const begin = () => {
      if (!willBeDrawn()) return;
      this.#otherTabs?.postMessage(null);
      this.#own = now() + roughly(this.#ms);
      this.#onChange();
    };
    begin();
    const renewing = setInterval(begin, this.#ms / 4);
    try {
      await opening();
    } finally {
      clearInterval(renewing);
      begin();
    }
  }

  /** The person has asked for another document in this tab, which ends the drawing of the last. */
  end() {
    this.#own = Math.min(this.#own, now());
    this.#onChange();
    for (const wake of this.#waiting) wake();
  }

  /** Waits until sending is allowed. */
  async pass() {
    while (this.until > now()) await sleepOrWake(this.until - now(), this.#waiting);
  }
}
