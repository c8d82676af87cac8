/** Ways to wait. All times are in milliseconds. */

import { type Reason, reasonOf, Refused, refused } from "../protocol/refusal.ts";

export const now = () => performance.now();

export const sleep = (ms: number) => new Promise<void>((resolve) => setTimeout(resolve, ms));

/** Between three and five quarters of `ms`, by lot. A busy processor makes timers late, and this hides by how much. */
export function roughly(ms: number): number {
  const [random] = crypto.getRandomValues(new Uint32Array(1));
  return ms * (0.75 + random / 2 ** 33);
}

/** What `work` brings within `ms`, or else `undefined`. The work goes on. */
export async function within<T>(ms: number, work: Promise<T>): Promise<T | undefined> {
  let timer;
  try {
    return await Promise.race([work, new Promise<undefined>((resolve) => (timer = setTimeout(resolve, ms)))]);
  } finally {
    clearTimeout(timer);
  }
}

/** Runs `work` with a signal that is aborted when it ends, when `outer` is aborted, or after `limit`. */
export async function scoped<T>(
  outer: AbortSignal | undefined,
  limit: number,
  work: (signal: AbortSignal) => Promise<T>,
) {
  const scope = new AbortController();
  const end = () => scope.abort();
  const timer = limit < Infinity ? setTimeout(end, limit) : undefined;
  if (outer?.aborted) end();
  outer?.addEventListener("abort", end);
  try {
    return await work(scope.signal);
  } finally {
    clearTimeout(timer);
    outer?.removeEventListener("abort", end);
    end();
  }
}

/** What `call` brings, or `undefined` if it is refused. */
export function unlessRefused<T>(call: Promise<T>): Promise<T | undefined> {
  return call.catch((error) => void reasonOf(error));
}

/** The first good reply. Peers are asked in order, each once all before it have been refused or are late. */
export function firstOf<Peer, T>(
  peers: Peer[],
  outer: AbortSignal,
  isLate: (peer: Peer, waited: number) => boolean,
  ask: (peer: Peer, signal: AbortSignal) => Promise<T>,
): Promise<T> {
  return scoped(outer, Infinity, async (signal) => {
    const running = new Map<Peer, { since: number; outcome: Promise<{ value: T } | undefined> }>();
    const [untried, reasons] = [[...peers], [] as Reason[]];
    while (untried.length + running.size > 0) {
      if (untried.length > 0 && [...running].every(([peer, { since }]) => isLate(peer, now() - since))) {
        const peer = untried.shift()!;
        const fail = (error: unknown) => void (running.delete(peer), reasons.push(reasonOf(error)));
        running.set(peer, { since: now(), outcome: ask(peer, signal).then((value) => ({ value }), fail) });
      }
      const outcome = await within(10, Promise.race(Array.from(running.values(), ({ outcome }) => outcome)));
      if (outcome) return outcome.value;
    }
    throw reasons.length > 0 ? new Refused(reasons[0]) : refused("unreachable");
  });
}

/**
 * Lets one piece of work run at a time: the lowest `rank` first, and otherwise in the order of arrival. So that a stream
 * of low ranks starves nothing, the work that is `senior` by the lowest number is never passed over twice in a row.
 */
export class Queue {
  readonly #waiting: { rank: number; senior: number; begin: () => void }[] = [];
  #isBusy = false;
  #wasPassedOver = false;

  async run<T>(work: () => Promise<T>, { rank = 0, senior = Infinity } = {}): Promise<T> {
    await new Promise<void>((begin) => {
      this.#waiting.splice(this.#waiting.findLastIndex((other) => other.rank <= rank) + 1, 0, { rank, senior, begin });
      if (!this.#isBusy) this.#next();
    });
    try {
      return await work();
    } finally {
      this.#next();
    }
  }

  #next() {
    const waiting = this.#waiting;
    const eldest = waiting.reduce((best, { senior }, at) => (senior < waiting[best].senior ? at : best), 0);
    const turn = this.#wasPassedOver ? eldest : 0;
    [this.#isBusy, this.#wasPassedOver] = [waiting.length > 0, turn !== eldest];
    waiting.splice(turn, 1)[0]?.begin();
  }
}
