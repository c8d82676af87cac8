/**
 * The pace of a long retrieval. Each slot costs what a plain retrieval does, and counts against the person's rate.
 * All of it follows from the number of slots, from refusals and from the clock. This half never learns which are empty.
 */

import { BENEFIT_OF_THE_DOUBT_MS, SHORTEST_GAP_MS, STANDSTILL_MS } from "../limits.ts";
import { Refused } from "../protocol/refusal.ts";
import { type Attempt, BETWEEN_SLOTS_MS } from "./failover.ts";
import { now, scoped, sleep } from "./waiting.ts";

/** Slots asked for at a time. Over HTTP/1.1 a browser has six connections, and asking for signs of life needs some. */
const AT_ONCE = 4;

/** Has `fetch` bring each slot, and returns them in order. `rate` is in retrievals a second. */
export function fetchAll<T>(
  attempt: Attempt,
  { slots, rate }: { slots: number; rate: number },
  outer: AbortSignal,
  fetch: (part: number, signal: AbortSignal) => Promise<T>,
): Promise<T[]> {
  // A little slower than the rate, so that every server has room at once although each counts for itself.
  const [began, gap] = [now(), Math.max(1100 / Math.max(rate, 1), SHORTEST_GAP_MS)];
  const [parts, fetched] = [Array(slots).keys(), [] as T[]];
  let [lastCame, nextTurn] = [began, undefined as number | undefined];

  const persist = async (part: number, signal: AbortSignal): Promise<T> => {
    for (;;) {
      if (nextTurn !== undefined) {
        const turn = Math.max(nextTurn, now());
        nextTurn = turn + gap;
        await sleep(turn - now());
      }
      try {
        return await fetch(part, signal);
      } catch (error) {
        const isFull = error instanceof Refused && ["throttled", "busy"].includes(error.reason.kind);
        if (!isFull || now() - lastCame >= STANDSTILL_MS) throw error;
        nextTurn ??= now() + gap;
      }
    }
  };
  const work = async (signal: AbortSignal) => {
    for (const part of parts) {
      fetched[part] = await persist(part, signal);
      lastCame = now();
      // Slots that come quickly need no more time. If the deadline is near, something else has used it up.
      if (lastCame - began > BETWEEN_SLOTS_MS) attempt.progressedAt = lastCame;
      if (lastCame - began < BENEFIT_OF_THE_DOUBT_MS) attempt.since = lastCame;
    }
  };
  return scoped(outer, Infinity, async (signal) => {
    await Promise.all(Array.from({ length: AT_ONCE }, () => work(signal)));
    return fetched;
  });
}
