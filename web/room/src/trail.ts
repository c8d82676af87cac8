/**
 * The documents of this visit in the order of Back and Forward. The browser writes its history to disk, so an entry
 * there holds only a number. What the number stands for is here, in memory, and ends with the page.
 */

export class Trail<Step> {
  #steps = new Map<number, Step>();
  /** The numbers of this visit's entries, in the browser's order. */
  #order: number[] = [];
  /** From the clock, so that an entry from before a reload stands for nothing. */
  #next = Date.now();

  /** `onArrival` is given `undefined` for an entry that stands for no document. */
  constructor(onArrival: (step: Step | undefined) => void) {
    addEventListener("popstate", () => onArrival(this.current));
  }

  get current(): Step | undefined {
    return this.#steps.get(history.state);
  }

  /** Where Back leads. */
  get previous(): Step | undefined {
    return this.#steps.get(this.#order[this.#order.indexOf(history.state) - 1]);
  }

  /** Every step that Back or Forward can still reach. */
  get steps(): Step[] {
    return [...this.#steps.values()];
  }

  /** Goes on to a new step. It takes the place of one that was closed, where Back would otherwise show nothing twice. */
  add(step: Step) {
    if (history.state !== null && !this.current) return this.replace(step);
    for (const ahead of this.#order.splice(this.#order.indexOf(history.state) + 1)) this.#steps.delete(ahead);
    history.pushState(this.#number(step), "");
    this.#order.push(history.state);
  }

  replace(step: Step) {
    if (this.#order.includes(history.state)) return void this.#steps.set(history.state, step);
    history.replaceState(this.#number(step), "");
    this.#order.push(history.state);
  }

  /** Forgets the current step. */
  close() {
    this.#steps.delete(history.state);
  }

  #number(step: Step): number {
    this.#steps.set(this.#next, step);
    return this.#next++;
  }
}
