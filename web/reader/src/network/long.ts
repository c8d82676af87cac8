/**
 * The pace of a long retrieval. Each slot costs what a plain retrieval does, and counts against the person's rate.
 * All of it follows from the number of slots, from refusals and from the clock. This half never learns which are empty.
 */

import { ReaderError } from "../error.ts";
import {
  ATTEMPT_LATE_MS,
  CLIENT_DEADLINE_MS,
  LONGEST_OVERRUN_MS,
  LONG_CATCH_UP_MS,
  RETENTION_MS,
  RETRY_PAUSE_MS,
  WRITER_CALL_LIMIT_MS,
} from "../limits.ts";
import { errorOf, Refused } from "../protocol/refusal.ts";
import type { Attempt } from "./failover.ts";
import { type Lookout, untilOutage } from "./outage.ts";
import { now, type Queue, scoped, sleep } from "./waiting.ts";

/** Slots asked for at a time. Over HTTP/1.1 a browser has six connections, and asking for signs of life needs some. */
const AT_ONCE = 4;
const TOO_SLOW = "this device is too busy to make the queries for a long document in time";

/** Has `fetch` bring each slot, and returns them in order. `rate` is in retrievals a second. */
export function fetchAll<T>(
  attempt: Attempt,
  { slots, rate }: { slots: number; rate: number },
  outer: AbortSignal,
  fetch: (part: number, signal: AbortSignal) => Promise<T>,
): Promise<T[]> {
  // A little slower than the rate, so that every server has room at once although each counts for itself.
  const [began, gap] = [now(), Math.max(1100 / Math.max(rate, 1), RETRY_PAUSE_MS)];
  const [parts, fetched] = [Array(slots).keys(), [] as T[]];
  let [lastCame, nextTurn] = [began, undefined as number | undefined];
  // A slow device's second try begins past the deadline, and has only its progress to go on.
  const isSecondTry = attempt.progressedAt > -Infinity;
  if (isSecondTry) attempt.progressedAt = began;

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
        if (!isFull || now() - lastCame >= ATTEMPT_LATE_MS) throw error;
        nextTurn ??= now() + gap;
      }
    }
  };
  const work = async (signal: AbortSignal) => {
    for (const part of parts) {
      fetched[part] = await persist(part, signal);
      attempt.awaitedSince = lastCame = now();
      // Slots that come quickly need no more time. If the deadline is near, something else has used it up.
      if (isSecondTry || lastCame - began > ATTEMPT_LATE_MS) attempt.progressedAt = lastCame;
      if (lastCame - began < CLIENT_DEADLINE_MS) attempt.since = lastCame;
    }
  };
  return scoped(outer, Infinity, async (signal) => {
    await Promise.all(Array.from({ length: AT_ONCE }, () => work(signal)));
    return fetched;
  });
}

/** So long a try must have waited for its queries before the device can be blamed. */
export const SLOW_SEALING_MS = LONG_CATCH_UP_MS / 2;

/** How far a try has come that seals its sets as it goes. All of it shows in when its queries leave. */
export interface Pace {
  slots: number;
  /** The sets whose turn has come, and whether any slot has. */
  begun: number;
  hasASlot: boolean;
  /** How long it has waited for its queries. */
  sealedMs: number;
  /** For how long a later snapshot has been known, if one is. */
  supersededMs?: number;
}

/** Whether the try has run out of time for sealing, or at this pace will, or will outlast its snapshot. */
export function isTooSlow({ slots, begun, hasASlot, sealedMs, supersededMs = -Infinity }: Pace): boolean {
  const left = hasASlot && sealedMs > SLOW_SEALING_MS ? (sealedMs / begun) * Math.max(0, slots - begun) : 0;
  return sealedMs + left > LONGEST_OVERRUN_MS || (left > 0 && supersededMs + left > RETENTION_MS);
}

/**
 * On a slow device, has `seal` make every set, and then `fetch` use them. Retrievals take turns
 * in `queue`, or the sealing of one would hold up the aiming of another. The wait and the sealing end at an outage, and
 * after as long as an upload may take.
 */
export function sealFirst<T>(
  lookout: Lookout,
  queue: Queue,
  seal: (signal: AbortSignal) => Promise<void>,
  fetch: () => Promise<T>,
): Promise<T> {
  return new Promise((resolve, reject) => {
    const sealing = new AbortController();
    const { signal } = sealing;
    const giveUp = (error: unknown) => void (signal.aborted || (sealing.abort(), reject(error)));
    const limit = setTimeout(() => giveUp(new ReaderError("deadline", TOO_SLOW)), WRITER_CALL_LIMIT_MS);
    signal.addEventListener("abort", () => clearTimeout(limit));
    untilOutage(lookout, () => [], signal).then((outage) => outage && giveUp(errorOf(outage)), giveUp);
    const turn = async () => {
      await seal(signal);
      signal.throwIfAborted();
      sealing.abort();
      await fetch().then(resolve, reject);
    };
    queue.run(turn).catch(giveUp);
  });
}
